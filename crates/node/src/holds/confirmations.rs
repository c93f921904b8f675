//! Keeps a request until a check of the clocks has confirmed the time. So wait the opening of a hold, and a key that is dated
//! ahead of the node's time, since its caller's clock may be the only one that has not been frozen.
//!
//! **Invariant:** a hold goes without a timer only if such a check began after its request came. A machine that has been frozen
//! with all of its clocks cannot otherwise tell that its date is early.

use std::{collections::VecDeque, time::Duration};

use ledger::TransferId;

use super::{timeouts::CONFIRMATION_TIMEOUT, timers::jumps_since};
use crate::{
    context::PendingRequest,
    env::Env,
    time::{Clock, MAX_SKEW, lead},
};

/// In a cluster of up to so many nodes, which may all share one host, each opening waits for the store's clock too.
/// The looks of a larger one could get the fence throttled, and so end its leases.
const MAX_NODES_THAT_LOOK: usize = 7;

#[derive(Default)]
pub(crate) struct Confirmations(VecDeque<Waiting>);

struct Waiting {
    request: PendingRequest,
    id: TransferId,
    /// The number of the first check that can confirm it.
    check: u64,
    since: Duration,
    /// Whether its key does not bear out the node's time, so that the store's clock must.
    needs_store: bool,
    /// Whether it waits for that clock, if only because its caller may have been frozen too.
    awaits_store: bool,
}

#[inline]
pub(crate) fn is_ahead(id: TransferId, clock: &Clock) -> bool {
    clock.latest().is_some_and(|latest| lead(id.date(), latest) > MAX_SKEW)
}

impl Confirmations {
    pub fn push(&mut self, id: TransferId, request: PendingRequest, nodes: usize, clock: &Clock, env: &mut Env) {
        env.wake_by(env.now);
        let needs_store = is_ahead(id, clock) || lead(clock.time(env.now), id.date()) > MAX_SKEW;
        let awaits_store = needs_store || nodes <= MAX_NODES_THAT_LOOK;
        self.0.push_back(Waiting { request, id, check: clock.next_check(), since: env.now, needs_store, awaits_store });
    }

    /// Gives the next request that waits no longer, and whether its hold can do without a timer.
    pub fn pop(&mut self, clock: &mut Clock, env: &mut Env) -> Option<(PendingRequest, bool)> {
        let first = self.0.front()?;
        let has_witness = !first.awaits_store
            || clock.hear_store_after(first.since)
            || !first.needs_store && env.now >= first.since + CONFIRMATION_TIMEOUT;
        let verdict = clock.confirm(first.check, env).filter(|_| has_witness);
        let is_confirmed = verdict.or_else(|| env.is_due(first.since + CONFIRMATION_TIMEOUT).then_some(false))?;
        let Waiting { request, id, .. } = self.0.pop_front()?;
        // Only a timer shows that a hold is younger than a jump of the clocks, if its key is older.
        Some((request, is_confirmed && jumps_since(id, clock).is_none()))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.0.into_iter().map(|waiting| waiting.request)
    }
}
