//! Lets a caller leave a failed leader within a second, even when an overload has stretched its timeouts.
//!
//! The caller goes on waiting, but sends a copy of the call to another node to learn who leads. Any node can tell, so
//! it picks one that has been answering promptly. The copy is never relayed, so it costs a leader that is only slow
//! nothing.

use std::time::Duration;

use wire::{Addr, Answer, Unavailable};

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
            self.outgoing.push((node.clone(), call.request(false)));
            call.leader_probe = Some(node.clone());
        }
    }

    /// If the answer shows that the leader has been replaced, every call stops waiting for that node.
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
