//! Finds out how far away the other zones are, and whether this node has lost all of them.
//!
//! Among three zones or more, no shard has a majority in one. So a node that hears no other zone can get nothing done, and its
//! HTTP callers are better sent away than kept waiting. Heartbeats give the first sign, and unanswered calls the proof.

use std::{collections::BTreeSet, time::Duration};

use placement::params::SLOW_ROUND_TRIP;
use routing::Target;
use wire::{Addr, Answer, Op, PeerOp, Spread};

use crate::{
    context::{Context, RPC_TIMEOUT, RpcTag},
    replica::set::Replicas,
};

/// A node is cut off after so many rounds of calls in which no other zone has been heard. That is half a second.
const MAX_SILENT_ROUNDS: u32 = 2;

/// Three heartbeats. A caller that is sent away after this can still be answered within a tap's 300 ms.
const MAX_QUIET: Duration = Duration::from_millis(150);
/// A longer span between two ticks was a pause of this node, in which the others may have been paused too.
const MAX_TICK_SPAN: Duration = Duration::from_millis(70);

#[derive(Default)]
pub(super) struct OtherZones {
    ticked: Duration,
    /// For how long it has run without hearing another zone, though it votes beside them.
    quiet: Duration,
    round_trip: Duration,
    /// When the last round of calls began, unless it had nobody to call.
    called: Option<Duration>,
    silent_rounds: u32,
    /// The first node that the last round called, and whether it answered quickly. If so, no other zone could change the distance.
    first: Option<(Addr, bool)>,
}

impl OtherZones {
    pub fn are_lost(&self) -> bool {
        self.silent_rounds >= MAX_SILENT_ROUNDS
    }

    /// This is also true for a while if only the nodes that vote beside this one have died.
    pub fn may_be_lost(&self) -> bool {
        self.are_lost() || self.quiet >= MAX_QUIET + 2 * self.round_trip
    }

    fn listen(&mut self, heard: Option<Duration>, replicas: &Replicas, cx: &Context) {
        let now = cx.env.now;
        let ran = MAX_TICK_SPAN.min(now - std::mem::replace(&mut self.ticked, now));
        let has_partners = replicas.values().any(|it| it.group.consensus.roster().voters.len() >= Spread::MIN_ZONES);
        let expects_word = has_partners && cx.hints.zones.count() >= Spread::MIN_ZONES;
        self.quiet =
            if expects_word { (self.quiet + ran).min(now - heard.unwrap_or_default()) } else { Duration::ZERO };
    }

    /// Calls a node that votes beside this one in each of two other zones, or in one while that is near. A node that holds
    /// nothing calls the voters of some shard, but only while it `has_http_callers`.
    pub fn tick(&mut self, has_http_callers: bool, replicas: &Replicas, cx: &mut Context) {
        let (now, own) = (cx.env.now, cx.env.config.domain.zone());
        if own.is_none() {
            return;
        }
        let is_elsewhere = |peer: &Addr| cx.hints.node_records().get(peer).is_none_or(|it| it.domain.zone() != own);
        let heard = cx.peers.last_heard_of(is_elsewhere);
        self.listen(heard, replicas, cx);
        if !cx.load.health.begin_round_trips(now) {
            return;
        }
        let is_silent = self.called.take().is_some_and(|called| heard <= Some(called));
        self.silent_rounds = if is_silent { self.silent_rounds.saturating_add(1) } else { 0 };
        if cx.hints.zones.count() < Spread::MIN_ZONES {
            return;
        }

        // Its own partners may have died, so after a silence it tries the voters of one shard after another.
        let turn = (cx.env.config.entropy as u32 as usize) + self.silent_rounds as usize;
        let other = cx.hints.routes().pick(turn).filter(|_| has_http_callers).map(|route| &route.roster);
        let held = replicas.values().map(|replica| replica.group.consensus.roster());
        // A call to its leader shares a packet with the answer to a heartbeat.
        let leaders = replicas.values().map(|it| &it.group.consensus).filter_map(|it| it.roster().member(it.leader()?));
        let voters = other.filter(|_| is_silent).into_iter().chain(held).chain(other).flat_map(|roster| &roster.voters);
        let voters = leaders.filter(|_| !is_silent).chain(voters);
        let calls = if matches!(self.first.take(), Some((_, true))) { 1 } else { 2 };
        let mut zones = BTreeSet::from([own]);
        for voter in voters.filter(|voter| zones.insert(cx.hints.domain_of(voter).zone())).take(calls) {
            self.first.get_or_insert((voter.addr.clone(), false));
            let (op, target) = (Op::Peer(PeerOp::Capacity), Target::Node(voter.addr.clone()));
            cx.calls.start(now, cx.hints.routes(), op, target, now + RPC_TIMEOUT, RpcTag::RoundTrip(now));
            self.called = Some(now);
        }
    }

    /// A question waits for the end of this node's turn, and its answer for the start of another. Neither is the network's doing.
    pub fn note_round_trip(&mut self, began: Duration, answer: Answer, cx: &mut Context) {
        if let Answer::Capacity(node) = answer {
            let took = (cx.env.now - began).saturating_sub(2 * cx.delay.standing());
            if let Some((_, is_near)) = self.first.as_mut().filter(|(first, _)| *first == node.addr) {
                *is_near = took < SLOW_ROUND_TRIP / 2;
            }
            self.round_trip = took;
            cx.load.health.note_round_trip(node.addr, took, cx.env.now);
        }
    }
}
