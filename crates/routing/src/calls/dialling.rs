//! Keeps a new connection's handshake out of a payment's way.
//!
//! When a shard gets a new leader, each of its callers needs a connection there with its next call. A TLS handshake costs as
//! much as twenty payments, so thousands of them would queue for most of a second. Instead a node that the caller is connected to, the
//! *carrier*, passes the call on. With one such call in [`CALLS_PER_DIAL`], at random, the caller also asks the leader a question
//! for which nothing waits. That makes the driver connect, and once the answer has come calls go straight there. So a busy caller
//! connects at once, a crowd over seconds, and one that seldom calls perhaps never.
//!
//! Leaders change, and followers are asked about them, just when a cluster has the least time for handshakes. So a caller that
//! keeps calling also *dials ahead*: every few seconds it connects to one more node that it knows of, up to a limit.
//!
//! **Invariant:** a call is carried once at most. After a silence, a refusal or a broken connection it goes straight to its leader.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng, seq::IteratorRandom};
use types::Key;
use wire::{Addr, Op, Relay, Route};

use super::{Call, Calls};
use crate::{Routes, target::voters};

/// A new leader's handshakes come at the rate of its calls, divided by this.
const CALLS_PER_DIAL: u32 = 8;

/// The mean time between a caller's dials ahead.
const DIAL_AHEAD_INTERVAL: Duration = Duration::from_secs(2);

/// A caller with so many connections makes no more ahead of need.
const MAX_CONNECTIONS_AHEAD: usize = 16;

/// When a caller connects to a leader.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Dialling {
    /// With its first call there. This suits connections that are cheap, as without TLS.
    #[default]
    AtOnce,
    /// Ahead of need, or else beside its first few calls, which go through a node that it is connected to.
    Aside,
    /// At once, until it is connected to so many nodes. Calls for any other go through `gateway`, and so through the overlay.
    /// This is for a node's own relay, which gathers its calls itself, and never chooses another gateway for that.
    UpTo { nodes: usize, gateway: Addr },
}

/// Spaces a caller's dials ahead, in time and in calls.
#[derive(Default)]
pub(super) struct DialsAhead {
    /// None until the first call.
    due: Option<Duration>,
    calls_left: u32,
}

impl DialsAhead {
    /// Returns whether a dial may go with this call.
    fn count_call(&mut self, now: Duration, rng: &mut SmallRng) -> bool {
        self.calls_left = self.calls_left.saturating_sub(1);
        if self.calls_left > 0 || self.due.is_some_and(|due| now < due) {
            return false;
        }
        self.calls_left = CALLS_PER_DIAL;
        self.due.replace(now + DIAL_AHEAD_INTERVAL.mul_f32(rng.random_range(0.5..1.5))).is_some()
    }
}

impl<T> Calls<T> {
    pub fn set_dialling(&mut self, dialling: Dialling) {
        self.gathering.is_ruled_out = matches!(dialling, Dialling::UpTo { .. });
        self.dialling = dialling;
    }

    /// Whether a call for this leader should be carried, if it can be.
    pub(super) fn is_cold(&self, leader: &Addr) -> bool {
        matches!(self.dialling, Dialling::Aside) && !self.health.of(leader).is_connected
    }

    /// The gateway for a leader that is beyond the limit on connections, or is not known once the limit has been reached.
    /// A retry may connect beyond the limit. First attempts leave that connection alone, so that it falls idle.
    pub(super) fn gateway_beyond_limit(&self, route: Option<&Route>) -> Option<&Addr> {
        let Dialling::UpTo { nodes, gateway } = &self.dialling else { return None };
        let is_within_limit = || {
            let contact = route.and_then(Route::leader).map(|leader| self.health.of(&leader.addr));
            contact.is_some_and(|contact| contact.is_connected && contact.connected_after < *nodes)
        };
        (self.health.connections() >= *nodes && !is_within_limit()).then_some(gateway)
    }

    /// The node that is to carry a call whose next attempt would go to `node`, if any.
    pub(super) fn carrier(&self, node: &Addr, call: &Call<T>) -> Option<Addr> {
        let is_suspected = call.route_id().is_some_and(|which| self.suspicions.contains_key(&which));
        if !self.is_cold(node) || !call.may_gather() || call.was_carried || !call.is_for(node) || is_suspected {
            return None;
        }
        let is_uncongested = |node: &Addr| !self.throttles.contains_key(&(node.clone(), call.queue_at(node)));
        self.health.last_heard(|node| self.health.of(node).silent.is_none() && is_uncongested(node)).cloned()
    }

    /// To the carrier it is a detour, which it passes on at once. Here it counts as a call that is with a gateway.
    pub(super) fn send_through(&mut self, now: Duration, carrier: Addr, leader: Addr, mut call: Box<Call<T>>) {
        call.was_carried = true;
        self.outgoing.push((carrier.clone(), call.request(Relay::Detour)));
        if let Some(key) = call.key.filter(|_| self.rng.random_ratio(1, CALLS_PER_DIAL)) {
            self.dial(now, leader, key);
        }
        self.wait_for(now, carrier, Relay::Gateway, call);
    }

    /// Beside a new call for `key`, connects to one more node if that is due: a voter of the key's shard, or else a seed.
    pub(super) fn dial_ahead(&mut self, now: Duration, routes: &Routes, op: &Op) {
        let has_room = self.dialling == Dialling::Aside && self.health.connections() < MAX_CONNECTIONS_AHEAD;
        let is_due = has_room && self.dials_ahead.count_call(now, &mut self.rng);
        let Some(key) = is_due.then(|| op.key()).flatten() else { return };
        let is_new = |node: &&Addr| !self.health.has_met(node);
        let voter = voters(routes.get(key)).filter(is_new).choose(&mut self.rng);
        if let Some(node) = voter.or_else(|| self.seeds.iter().filter(is_new).choose(&mut self.rng)) {
            self.dial(now, node.clone(), key);
        }
    }

    fn dial(&mut self, now: Duration, node: Addr, key: Key) {
        if self.health.dial(now, &node) {
            let question = self.route_question(key);
            self.outgoing.push((node, question));
        }
    }
}
