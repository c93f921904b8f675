//! What other nodes' wall clocks say of this node's lease.
//!
//! A virtual machine may be frozen with all of its clocks. So a lease goes by the latest wall clock that the node has heard, and
//! ends before such a node can commit with another, or lend to it.
//!
//! **Invariant:** a peer's lead is taken for an *error* of its clock only on proof that so much of the lease has not passed.
//! Either the peer had it before the lease began. Or its own node has not counted that time, and a quorum of some shard has
//! since shown clocks that lack it too: the lease assumes that some clock of each quorum has run on.
//!
//! A node whose lease has ended by its uptime vouches for no time, and then its lead is never excused. So a node that was
//! paused or down cannot pass for one whose wall clock has stepped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::Timestamp;
use rand::Rng;
use wire::{Addr, PeerMessage, Route};

use crate::{
    cluster::gossip::Hints,
    env::Env,
    time::{MAX_SKEW, lead},
};

#[derive(Default)]
pub(super) struct PeerClocks {
    /// The node's own wall clock, as it was last read.
    own: Timestamp,
    /// The peers that have shown a later time than that.
    ahead: BTreeMap<Addr, Peer>,
    /// By how much some peers' wall clocks have been behind their own counts: the most during this lease, and lately.
    lags: BTreeMap<Addr, (Duration, Duration)>,
    poll: Option<Poll>,
}

#[derive(Default)]
struct Peer {
    /// The latest that its wall clock has shown, and the latest that its kept time has borne out.
    shown: Timestamp,
    counted: Timestamp,
    error: Duration,
    /// Whether it may have seen time pass that this node has not. It stays so though most nodes, frozen too, talk it out of that.
    has_counted_more: bool,
}

/// By how much the peers' clocks were ahead at some moment, at least.
#[derive(Clone, Default)]
pub(super) struct Leads(BTreeMap<Addr, Duration>);

/// Asks the voters of this node's shards whether these leads are errors.
struct Poll {
    question: u64,
    leads: Leads,
    routes: Vec<Arc<Route>>,
    answered: BTreeSet<Addr>,
}

impl Peer {
    fn time(&self) -> Timestamp {
        self.shown.minus(self.error)
    }
}

impl PeerClocks {
    pub fn hear(&mut self, from: &Addr, wall: Timestamp, kept: Option<Timestamp>) {
        let wall = wall.plus(self.lag_of(from, lead(kept.unwrap_or_default(), wall)));
        let peer = match self.ahead.get_mut(from) {
            Some(peer) => peer,
            None if wall > self.own => self.ahead.entry(from.clone()).or_default(),
            None => return,
        };
        // A clock that has gone back may have been set right.
        if wall.plus(MAX_SKEW) < peer.shown {
            (peer.shown, peer.counted, peer.error) = (peer.time(), peer.counted.minus(peer.error), Duration::ZERO);
        }
        peer.shown = peer.shown.max(wall);
        peer.counted = peer.counted.max(wall.min(kept.unwrap_or(wall)));
    }

    /// A clock that is behind still shows how much time has passed, once this is added.
    fn lag_of(&mut self, node: &Addr, lag: Duration) -> Duration {
        if let Some((most, last)) = self.lags.get_mut(node) {
            (*most, *last) = (lag.max(*most), lag);
            *most
        } else if lag > MAX_SKEW {
            self.lags.entry(node.clone()).or_insert((lag, lag)).0
        } else {
            Duration::ZERO
        }
    }

    /// Takes the node's own wall clock, and gives the latest time that any clock proves or shows.
    pub fn read(&mut self, own: Timestamp) -> Timestamp {
        self.own = own;
        self.ahead.retain(|_, peer| {
            peer.has_counted_more |= peer.counted.minus(peer.error) > own.plus(MAX_SKEW);
            peer.shown > own
        });
        self.ahead.values().map(Peer::time).fold(own, Timestamp::max)
    }

    pub fn leads(&self) -> Leads {
        Leads(self.ahead.iter().map(|(node, peer)| (node.clone(), lead(peer.shown, self.own))).collect())
    }

    /// Goes by a new lease, which is counted from the moment of these leads.
    pub fn begin_lease(&mut self, leads: &Leads) {
        self.poll = None;
        self.lags.retain(|_, (most, last)| {
            *most = *last;
            *last > MAX_SKEW
        });
        for (node, peer) in &mut self.ahead {
            (peer.error, peer.has_counted_more) = (leads.0.get(node).copied().unwrap_or_default(), false);
        }
    }

    /// Begins or repeats a poll, if some peer's clock seems to have jumped.
    pub fn ask_voters(&mut self, hints: &Hints, env: &mut Env) {
        let has_jumped = |peer: &Peer| !peer.has_counted_more && peer.time() > self.own.plus(MAX_SKEW);
        if !self.ahead.values().any(has_jumped) {
            return self.poll = None;
        }
        let (leads, own) = (self.leads(), &env.config.addr);
        let poll = self.poll.get_or_insert_with(|| Poll {
            question: env.rng.random(),
            leads,
            routes: Vec::new(),
            answered: [own.clone()].into(),
        });
        let routes = hints.routes().spans().map(|(_, route)| route);
        poll.routes = routes.filter(|it| it.roster.voters.iter().any(|voter| voter.addr == *own)).cloned().collect();
        let voters = BTreeSet::from_iter(poll.routes.iter().flat_map(|it| &it.roster.voters).map(|it| it.addr.clone()));
        voters.difference(&poll.answered).for_each(|node| env.output.send(node, PeerMessage::WhatTime(poll.question)));
    }

    /// The clocks in its packet must have been heard.
    pub fn hear_answer(&mut self, from: &Addr, question: u64) {
        if let Some(poll) = self.poll.as_mut().filter(|poll| poll.question == question) {
            poll.answered.insert(from.clone());
        }
    }

    /// Ends the poll, once a quorum has answered with clocks that agree with this node's.
    pub fn conclude(&mut self) {
        let Some(Poll { leads, routes, answered, .. }) = &self.poll else { return };
        let lead_of = |node| self.ahead.get(node).map_or(Duration::ZERO, |peer| lead(peer.time(), self.own));
        let agreeing = BTreeMap::from_iter(answered.iter().map(|it| (it, lead_of(it))).filter(|it| it.1 <= MAX_SKEW));
        let has_quorum = |route: &Arc<Route>| {
            route.roster.is_quorum(|voter| route.roster.member(voter).is_some_and(|it| agreeing.contains_key(&it.addr)))
        };
        if !routes.iter().any(has_quorum) {
            return;
        }
        // So much may really have passed.
        let quorums_lead = agreeing.into_values().max().unwrap_or_default();
        for (node, lead) in &leads.0 {
            if let Some(peer) = self.ahead.get_mut(node).filter(|peer| !peer.has_counted_more) {
                peer.error = peer.error.max(lead.saturating_sub(quorums_lead));
            }
        }
        self.poll = None;
    }
}
