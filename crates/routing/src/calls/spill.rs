//! When one leader has a long queue, its callers spread their frames over its followers, which relay them.
//!
//! A node must serve each caller's frame once in every round, so no pause helps once a round takes seconds. A follower
//! that leads nothing has time for as many frames as the leader, and passes their calls on in a few packets. It acts as a
//! [`gateway`](super::gateway), so only a call's first attempt goes this way.
//!
//! When many leaders have long queues, their followers lead too. The calls for those leaders are then *diverted* to the caller's
//! own gateway, where they share one frame however seldom the caller calls.

use std::{collections::BTreeMap, time::Duration};

use rand::rngs::SmallRng;
use wire::{Addr, Route};

use super::{
    spell::{Spell, Stay},
    timeouts::SILENCE,
};
use crate::Routes;

/// How long calls go by way of followers after the last sign of congestion. It is two of the longest pauses, so it
/// outlasts the wait for the next sign. Relaying adds about 10 ms, so it should last no longer.
const SPILL_LASTS: Duration = Duration::from_secs(4);

/// With fewer leaders swamped, a caller's trouble is with those, and a gateway would save it few frames.
const MIN_SWAMPED: usize = 4;

/// The longest that a leader's calls stay diverted.
const MAX_DIVERSION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Spill {
    /// The leaders that have had a long queue, and until when their followers are used.
    swamped: BTreeMap<Addr, Duration>,
    /// The leaders whose calls are diverted.
    diverted: BTreeMap<Addr, Stay>,
    spell: Spell,
}

impl Spill {
    /// `leader` has asked for a pause of this length, or is said to be so far behind. The caller makes `rate` calls a second.
    pub fn note_wait(&mut self, now: Duration, leader: &Addr, wait: Duration, rate: f32, rng: &mut SmallRng) {
        if 2 * wait >= SILENCE {
            self.swamped.retain(|_, until| now < *until);
            self.swamped.insert(leader.clone(), now + SPILL_LASTS);
            self.diverted.retain(|leader, stay| stay.lasts(now, rate) || self.swamped.contains_key(leader));
            let others = self.swamped.keys().filter(|node| !self.diverted.contains_key(node)).count();
            if others + self.diverted.len() >= MIN_SWAMPED {
                self.diverted.insert(leader.clone(), self.spell.begin_stay(now, rate, MAX_DIVERSION, rng));
            }
        }
    }

    /// A leader's backlog outlasts the load that made it, so a fall of the caller's `rate` ends no diversion from a swamped one.
    pub fn is_diverted(&self, now: Duration, leader: &Addr, rate: f32) -> bool {
        let is_swamped = || self.swamped.get(leader).is_some_and(|until| now < *until);
        self.diverted.get(leader).is_some_and(|stay| stay.lasts(now, rate) || is_swamped())
    }

    /// The node that relays is congested too, so the leader alone would do worse.
    pub fn renew(&mut self, now: Duration) {
        self.swamped.values_mut().filter(|until| now < **until).for_each(|until| *until = now + SPILL_LASTS);
    }

    /// The follower that is to relay this caller's calls on `route`, if any. `pick` spreads callers evenly over the
    /// voters. Those that draw a node which leads, this shard or another, stay with the leader. So do those that lack
    /// some routes, and cannot tell.
    pub fn relay<'a>(&self, now: Duration, routes: &Routes, route: &'a Route, pick: usize) -> Option<&'a Addr> {
        self.swamped.get(&route.leader()?.addr).filter(|until| now < **until)?;
        let voter = &route.roster.voters[pick % route.roster.voters.len()].addr;
        let leads = routes.spans().any(|(_, route)| route.leader().is_some_and(|leader| leader.addr == *voter));
        (!leads && routes.is_complete()).then_some(voter)
    }
}
