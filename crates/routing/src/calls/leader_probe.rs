//! How a caller that an overload has made patient still leaves a failed leader within a second.
//!
//! It goes on waiting, but asks another node who leads. Any node can tell, so it asks one that has time. The copy is
//! never relayed, and so costs a leader that is only slow nothing.

use std::time::Duration;

use wire::{Addr, Answer, Request, Unavailable};

use super::{Call, Calls};
use crate::Routes;

/// A leader that failed this long ago has been replaced, and every node has heard so.
const PROBE_LEADER_AFTER: Duration = Duration::from_millis(600);

impl<T> Calls<T> {
    pub(super) fn probe_leader(&mut self, now: Duration, routes: &Routes, call: &mut Call<T>) {
        let Some(attempt) = call.attempt.as_ref().filter(|it| call.search.leader() == Some(&it.node)) else { return };
        if now < attempt.quiet_since(&self.health) + PROBE_LEADER_AFTER || !self.health.take_leader_probe(now) {
            return;
        }
        let others = call.search.other_choices(routes, &self.seeds, &self.health);
        let other = others.into_iter().find(|node| !self.health.is_silent(node));
        if let Some(node) = self.health.last_prompt(now, &attempt.node).or(other) {
            self.outgoing.push((node.clone(), Request { id: call.id, relay: false, op: call.op.clone() }));
            call.leader_probe = Some(node.clone());
        }
    }

    /// If the leader has lost its place, no call is patient with its node any longer.
    pub(super) fn end_leader_probe(&mut self, call: &Call<T>, answer: &Answer) {
        if let Some(attempt) = call.attempt.as_ref().filter(|attempt| deposes(answer, &attempt.node)) {
            self.health.note_deposed(&attempt.node);
        }
    }
}

fn deposes(answer: &Answer, leader: &Addr) -> bool {
    match answer {
        Answer::Redirect(route) => route.leader().is_none_or(|named| named.addr != *leader),
        Answer::Retry(reason) => *reason == Unavailable::NoOwner,
        _ => true,
    }
}
