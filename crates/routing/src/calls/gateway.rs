//! When many nodes pace a caller, it sends their calls through one node, its *gateway*.
//!
//! A pause makes payments cheaper only if several gather during it, and a caller that spreads its calls over a hundred
//! nodes has too few for each. All of them together do fill a frame. The gateway relays them through the overlay, where
//! they share packets with everybody else's. That adds some tens of milliseconds, and saves most of the packets.
//!
//! **Invariant:** only a call's first attempt goes this way. After a silence, a refusal or a broken connection it goes
//! straight to its leader, so no call depends on a gateway for long.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rand::Rng;
use wire::Addr;

use super::{Call, Calls, call::Attempt, doubt::Path, retry::SILENCE};
use crate::Routes;

/// With fewer nodes pacing it, a caller's trouble is with those nodes, and a pause gathers its calls well enough.
const MIN_PACING_NODES: usize = 4;

/// How long a node's calls stay diverted. Callers return at random times, so its packets grow back slowly.
const DIVERSION: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(60);

/// The least pause before the next frame to a gateway, in milliseconds. An idle gateway asks for none.
const MIN_PAUSE_MS: u16 = 4;

pub(super) struct Gateway {
    /// Picks the shard whose leader is the gateway. So it is never a node that is known to be dead, slow or idle.
    pick: u16,
    /// The node that was last sent a diverted call.
    current: Option<Addr>,
    /// The nodes whose calls are diverted, and until when.
    diverted: BTreeMap<Addr, Duration>,
}

impl Gateway {
    pub fn new(pick: u16) -> Gateway {
        Gateway { pick, current: None, diverted: BTreeMap::new() }
    }
}

impl<T> Calls<T> {
    /// `node` has answered, and asked for this pause. Returns the pause to keep.
    pub(super) fn review_diversion(&mut self, now: Duration, node: &Addr, pause_ms: u16) -> u16 {
        let Gateway { diverted, current, .. } = &mut self.gateway;
        self.spill.note_wait(now, node, Duration::from_millis(pause_ms.into()));
        if pause_ms > 0 && diverted.get(node).is_none_or(|until| *until <= now) {
            diverted.retain(|_, until| now < *until);
            let pacing = self.throttles.iter().filter(|(_, throttle)| throttle.is_paced()).map(|((node, _), _)| node);
            let mut others = Vec::from_iter(pacing.filter(|&other| other != node && !diverted.contains_key(other)));
            others.dedup();
            if 1 + others.len() + diverted.len() >= MIN_PACING_NODES {
                diverted.insert(node.clone(), now + self.rng.random_range(DIVERSION));
            }
        }
        if current.as_ref() != Some(node) {
            return pause_ms;
        }
        if pause_ms > 0 {
            self.spill.renew(now);
        }
        if diverted.values().all(|until| *until <= now) {
            *current = None;
            return pause_ms;
        }
        pause_ms.max(MIN_PAUSE_MS)
    }

    /// The gateway, if a call that is about to go to `leader` should go there instead.
    pub(super) fn diversion(&mut self, now: Duration, routes: &Routes, leader: &Addr, call: &Call<T>) -> Option<Addr> {
        if call.was_sent || !call.may_relay || !call.op.is_routine() {
            return None;
        }
        let doubt = call.route_id().and_then(|which| self.doubts.get(&which));
        let pick = self.gateway.pick.into();
        let gateway = if self.gateway.diverted.get(leader).is_some_and(|until| now < *until) && doubt.is_none() {
            &routes.pick(pick)?.leader()?.addr
        } else if doubt.is_none_or(|doubt| doubt.path == Path::Direct) {
            self.spill.relay(now, routes, call.route.as_ref()?, pick)?
        } else {
            return None;
        };
        self.gateway.current = Some(gateway.clone());
        Some(gateway.clone())
    }

    /// The timer of a call that is with a gateway has fired. The gateway sees to the leader's failures itself.
    pub(super) fn wake_diverted(&mut self, now: Duration, routes: &Routes, call: Box<Call<T>>) {
        let Attempt { node, sent, .. } = call.attempt.as_ref().expect("a diverted call has an attempt");
        let contact = self.health.of(node);
        let patience = self.patience(now).max(2 * contact.round_trip);
        let (silent_at, lost_at) = (contact.heard.max(*sent) + patience, *sent + patience.max(4 * SILENCE));
        if silent_at <= now {
            self.leave_gateway(now, node);
        }
        match silent_at.min(lost_at) {
            due if due <= now => self.send(now, routes, call),
            due => self.park(due, call),
        }
    }

    /// Picks another gateway, if `node` is the present one. Calls that wait for its next frame leave at once.
    pub(super) fn leave_gateway(&mut self, now: Duration, node: &Addr) {
        if self.gateway.current.take_if(|current| current == node).is_some() {
            self.gateway.pick = self.rng.random();
            self.end_pacing(node, now);
        }
    }
}
