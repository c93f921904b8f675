//! A call's first attempt may go through a node that relays it, a *gateway*, where it shares packets with others' calls.
//!
//! [`gathering`](super::gathering) sends all of a caller's calls through one gateway when the whole cluster is short of
//! packets. [`spill`](super::spill) sends one shard's calls through a follower when only its leader is, and through the gateway
//! when many leaders have long queues.
//!
//! **Invariant:** only a call's first attempt goes this way. After a silence, a refusal or a broken connection it goes
//! straight to its leader, so no call depends on a gateway for long.

use std::time::Duration;

use rand::Rng;
use types::Key;
use wire::{Addr, DataOp, Op, Request, Route, RouteVersion};

use super::{Call, Calls, call::Attempt, suspicion::Path};
use crate::Routes;

/// The least pause before the next frame to a gateway, in milliseconds. An idle gateway asks for none.
const MIN_PAUSE_MS: u16 = 4;
/// How often a gateway is drawn, in search of one in another zone.
const MAX_GATEWAY_DRAWS: usize = 8;

impl<T> Calls<T> {
    /// Counts a new call towards the choice between a gateway and the leaders.
    pub(super) fn review_gathering(&mut self, now: Duration, routes: &Routes) {
        // No redirect reaches a caller that gathers. So it asks who owns its key, and callers spread out as shards split.
        if self.gathering.count_call(now, routes.spans().len(), &mut self.rng)
            && let Some(gateway) = owner(routes, self.gateway_key)
        {
            self.last_id += 1;
            let op = Op::Data(DataOp::WhoLeads { key: self.gateway_key, known: RouteVersion::NONE });
            self.route_fetch = Some((gateway.clone(), Request::new(self.last_id, false, op)));
        }
    }

    /// `node` has answered `call`, and asked for this pause. Returns the pause to keep.
    pub(super) fn review_pause(&mut self, now: Duration, node: &Addr, call: &Call<T>, pause_ms: u16) -> u16 {
        self.spill.note_wait(now, node, Duration::from_millis(pause_ms.into()), self.gathering.rate(), &mut self.rng);
        if !call.is_with_gateway() || !call.is_asking(node) {
            return pause_ms;
        }
        if pause_ms > 0 {
            self.spill.renew(now);
        }
        if self.gathering.is_on() { pause_ms.max(MIN_PAUSE_MS) } else { pause_ms }
    }

    /// The gateway that this call should go through, if any.
    pub(super) fn gateway(&self, now: Duration, routes: &Routes, call: &Call<T>) -> Option<Addr> {
        if call.attempts > 0 || !call.may_gather() {
            return None;
        }
        self.gateway_for(now, routes, call.route.as_deref())
    }

    /// The same, for any first attempt by this route that may go through one.
    pub(super) fn gateway_for(&self, now: Duration, routes: &Routes, route: Option<&Route>) -> Option<Addr> {
        if self.gathering.is_on() {
            return owner(routes, self.gateway_key).cloned();
        }
        let Some(route) = route else { return self.gateway_beyond_limit(None).cloned() };
        let leader = &route.leader()?.addr;
        match self.suspicions.get(&(route.marker.prefix, route.version())) {
            Some(suspicion) if suspicion.path != Path::Direct => return None,
            None if let Some(gateway) = self.gateway_beyond_limit(Some(route)) => return Some(gateway.clone()),
            None if !self.gathering.is_heavy() && self.spill.is_diverted(now, leader, self.gathering.rate()) => {
                return owner(routes, self.gateway_key).cloned();
            }
            _ => {}
        }
        self.spill.relay(now, routes, route, self.gateway_key.0 as u16 as usize).cloned()
    }

    /// The timer of a call that is with a gateway has fired. The gateway sees to the leader's failures itself.
    pub(super) fn wake_at_gateway(&mut self, now: Duration, routes: &Routes, call: Box<Call<T>>) {
        let Attempt { node, sent, .. } = call.attempt.as_ref().expect("a call with a gateway has an attempt");
        let contact = self.health.of(node);
        let patience = self.patience(now).max(2 * contact.round_trip);
        let (silent_at, lost_at) = (contact.heard.max(*sent) + patience, *sent + 4 * self.patience(now));
        if silent_at <= now {
            self.leave_gateway(now, routes, node);
        }
        match silent_at.min(lost_at) {
            due if due <= now => self.send(now, routes, call),
            due => self.park(due, call),
        }
    }

    /// `node` is silent or unreachable. Calls that wait for its next frame leave at once, and find another gateway.
    /// Its whole zone may have failed, so the next is in another.
    pub(super) fn leave_gateway(&mut self, now: Duration, routes: &Routes, node: &Addr) {
        self.end_pacing(node, now);
        self.health.note_silence(now, node);
        if !self.gathering.is_on() || owner(routes, self.gateway_key) == Some(node) {
            let failed = leader(routes, self.gateway_key).filter(|gateway| gateway.addr == *node);
            for _ in 0..MAX_GATEWAY_DRAWS {
                self.gateway_key = Key(self.rng.random());
                if failed
                    .zip(leader(routes, self.gateway_key))
                    .is_none_or(|(old, new)| !old.domain.shares_zone(&new.domain))
                {
                    break;
                }
            }
        }
    }
}

/// A leader is never a node that is known to be dead, slow or idle.
fn owner(routes: &Routes, key: Key) -> Option<&Addr> {
    Some(&leader(routes, key)?.addr)
}

fn leader(routes: &Routes, key: Key) -> Option<&wire::Member> {
    routes.get(key).or_else(|| routes.pick(key.0 as usize))?.leader()
}
