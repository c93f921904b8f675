//! Hedged requests: a question that any replica can answer goes to the next one as soon as its answer is late. The first answer ends it.
//!
//! So a payee check waits for no election and no majority, and one slow machine delays only the first few that meet it.
//!
//! **Invariant:** a question is late only by comparison with the median, so slowness that all nodes share makes few copies. Once every
//! replica is silent, it is a matter for [`suspicion`](super::suspicion), like any other call.

use std::time::Duration;

use wire::Addr;

use super::{
    Call, Calls,
    call::RouteId,
    timeouts::{MAX_NODES_PATIENCE, MIN_HEDGING_DELAY, SILENCE},
};
use crate::{Routes, target::voters};

/// An answer is late once it has taken so many times the median.
const LATE_FACTOR: u32 = 3;

impl<T> Calls<T> {
    pub(super) fn hedging_delay(&self, now: Duration) -> Duration {
        (LATE_FACTOR * self.health.usual_latency(now)).clamp(MIN_HEDGING_DELAY, MAX_NODES_PATIENCE)
    }

    /// The leader, or else another replica that has left no question unanswered, or else the one that did so longest ago.
    /// A congested one comes last among equals.
    pub(super) fn likeliest_replica<'a>(&self, call: &'a Call<T>) -> Option<&'a Addr> {
        let replicas = call.leader().into_iter().chain(voters(call.route.as_ref()));
        replicas.min_by_key(|node| (self.health.of(node).silent, self.is_throttled(node, call)))
    }

    /// `node` has failed the call. Returns whether some other replica is not known to be silent.
    pub(super) fn pass_over(&mut self, now: Duration, node: &Addr, call: &Call<T>) -> bool {
        self.health.note_silence(now, node);
        self.likeliest_replica(call).is_some_and(|next| self.health.of(next).silent.is_none())
    }

    /// The timer has fired of a question that went to `node` at `sent`.
    pub(super) fn hedge(&mut self, now: Duration, routes: &Routes, node: Addr, sent: Duration, mut call: Box<Call<T>>) {
        let is_last_resort = self.health.of(&node).silent.is_some_and(|at| at <= sent);
        let delay = self.hedging_delay(now).max(if is_last_resort { SILENCE } else { Duration::ZERO });
        if now < sent + delay {
            return self.park(sent + delay, call);
        }
        // The median would otherwise hear only of the answers that were in time, and could never rise to meet the rest.
        if call.timeouts == 0 && !is_last_resort {
            self.health.note_latency(now, delay);
        }
        if !self.pass_over(now, &node, &call) && delay >= SILENCE {
            self.note_failure(now, routes, None, &mut call);
            let heard = call.leader().map(|leader| self.health.of(leader).heard).unwrap_or_default();
            self.suspect(now, routes, &call).into_iter().for_each(|it| it.note_quiet(sent, heard));
        }
        self.resend(now, routes, call);
    }

    /// Whether calls by this route go round its leader, by way of another node.
    pub(super) fn is_detoured(&self, which: RouteId) -> bool {
        self.suspicions.get(&which).is_some_and(|it| it.next_hop() != it.leader())
    }
}
