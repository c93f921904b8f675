//! Keeps a request until the clocks have been checked. So wait the opening of a hold, and a key that is dated ahead of the
//! node's time, since its caller's clock may be the only one that has not been frozen.
//!
//! **Invariant:** a hold starts from readings of the stopwatches that were asked for after its request came. A machine that has been
//! frozen with all of its clocks cannot otherwise tell that its count is behind.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use ledger::TransferId;
use wire::{Addr, Format};

use super::{
    older::jumps_since,
    timeouts::{CONFIRMATION_TIMEOUT, READINGS_TIMEOUT},
};
use crate::{
    context::PendingRequest,
    env::Env,
    time::{Clock, MAX_SKEW, lead},
};

/// In a cluster of up to so many nodes, which may all have been frozen on one host, each opening waits for the store's clock too.
/// Otherwise a power cut just after it would pass that freeze off as part of the outage.
/// The looks of a larger one could get the fence throttled, and so end its leases.
const MAX_NODES_THAT_LOOK: usize = 7;

#[derive(Default)]
pub(crate) struct Confirmations(VecDeque<Waiting>);

struct Waiting {
    request: PendingRequest,
    /// The number of the first check that can confirm it.
    check: u64,
    since: Duration,
    /// Whether its key does not bear out the node's time, so that the store's clock must.
    needs_store: bool,
    /// Whether it waits for that clock, if only because its caller may have been frozen too.
    awaits_store: bool,
}

/// A request that waits no longer.
pub(crate) struct Checked {
    pub request: PendingRequest,
    pub since: Duration,
    /// Whether it needed the store's clock, and has waited for that in vain.
    pub lacks_store: bool,
    /// In format 5, whether its hold can do without a timer.
    pub is_date_confirmed: bool,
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
        self.0.push_back(Waiting { request, check: clock.next_check(), since: env.now, needs_store, awaits_store });
    }

    /// Gives the next request that waits no longer. `nodes` are those to ask for their stopwatches, if no check does.
    pub fn pop(&mut self, nodes: impl FnOnce() -> BTreeSet<Addr>, clock: &mut Clock, env: &mut Env) -> Option<Checked> {
        let first = self.0.front()?;
        let (transfer, terms) = first.request.op.payment().expect("an opening is not a payment");
        let has_witness = !first.awaits_store
            || clock.hear_store_after(first.since)
            || !first.needs_store && env.now >= first.since + CONFIRMATION_TIMEOUT;
        let verdict = clock.confirm(first.check, env).filter(|_| has_witness);
        let is_confirmed = verdict.or_else(|| env.is_due(first.since + CONFIRMATION_TIMEOUT).then_some(false))?;
        if terms.opens_hold().is_some() && env.format >= Format::V6 && !clock.is_tied() {
            let has_readings =
                clock.has_readings_since(first.since, nodes, env) || env.is_due(first.since + READINGS_TIMEOUT);
            clock.date(env.now).filter(|_| has_readings)?;
        }
        // Only a timer shows that a hold is younger than a jump of the clocks, if its key is older.
        let is_date_confirmed = is_confirmed && jumps_since(transfer.id, clock).is_none();
        let Waiting { request, since, .. } = self.0.pop_front()?;
        Some(Checked { request, since, lacks_store: !has_witness, is_date_confirmed })
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.0.into_iter().map(|waiting| waiting.request)
    }
}
