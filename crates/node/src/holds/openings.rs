//! Keeps the opening of a hold until a check of the clocks has confirmed the time.
//!
//! **Invariant:** a hold goes without a timer only if such a check began after its request came. A machine that has been frozen
//! with all of its clocks cannot otherwise tell that its date is early.

use std::{collections::VecDeque, time::Duration};

use super::{timeouts::OPENING_TIMEOUT, timers::jumps_since};
use crate::{context::PendingRequest, env::Env, time::Clock};

#[derive(Default)]
pub(crate) struct Openings(VecDeque<Opening>);

struct Opening {
    request: PendingRequest,
    /// The number of the first check that can confirm it.
    check: u64,
    deadline: Duration,
}

impl Openings {
    pub fn push(&mut self, request: PendingRequest, clock: &Clock, env: &mut Env) {
        env.wake_by(env.now);
        self.0.push_back(Opening { request, check: clock.next_check(), deadline: env.now + OPENING_TIMEOUT });
    }

    /// Gives the next request that waits no longer, and whether its hold can do without a timer.
    pub fn pop(&mut self, clock: &mut Clock, env: &mut Env) -> Option<(PendingRequest, bool)> {
        let first = self.0.front()?;
        let is_confirmed = clock.confirm(first.check, env).or_else(|| env.is_due(first.deadline).then_some(false))?;
        let request = self.0.pop_front()?.request;
        // Only a timer shows that a hold is younger than a jump of the clocks, if its key is older.
        let has_old_key = request.op.payment().is_some_and(|(transfer, _)| jumps_since(transfer.id, clock).is_some());
        Some((request, is_confirmed && !has_old_key))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.0.into_iter().map(|opening| opening.request)
    }
}
