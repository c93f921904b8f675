//! Calls that wait in a [`Throttle`].
//!
//! Such a call has no attempt, and its own timer is its deadline. It is not forgotten, because a throttle has a timer
//! too, and is dropped only when it is empty.

use std::time::Duration;

use wire::Addr;

use super::{
    Call, Calls,
    retry::{OVERLOAD_BACKOFF, backoff},
};
use crate::{
    Routes,
    throttle::{Queue, Throttle},
};

impl<T> Calls<T> {
    /// `node` had no room for the call. It is queued, and so is every later one of its kind for that node.
    pub(super) fn throttle(&mut self, now: Duration, node: &Addr, call: Box<Call<T>>) {
        let throttle = self.throttles.entry((node.clone(), call.queue_at(node))).or_default();
        if throttle.refused() {
            throttle.next_trial = now + backoff(OVERLOAD_BACKOFF, throttle.pauses, &mut self.rng);
            throttle.pauses = throttle.pauses.saturating_add(1);
        }
        self.send_to(now, node.clone(), false, call);
    }

    /// Whether the call may go to `node` now. If not, it is queued.
    pub(super) fn admit(&mut self, node: &Addr, call: &Call<T>) -> bool {
        self.throttles.is_empty()
            || self.throttles.get_mut(&(node.clone(), call.queue_at(node))).is_none_or(|it| it.admit(call.id))
    }

    /// Makes a trial of each throttle whose pause is over.
    pub(super) fn retry_throttled(&mut self, now: Duration, routes: &Routes) {
        while let Some((which, throttle)) = self.throttles.iter_mut().find(|(_, throttle)| throttle.next_trial <= now) {
            throttle.next_trial = now + backoff(OVERLOAD_BACKOFF, throttle.pauses, &mut self.rng);
            let which = which.clone();
            self.ease(now, routes, &which, Throttle::begin_trial);
        }
    }

    /// Lets more calls through a throttle, if there is one. Those that now belong elsewhere all leave.
    pub(super) fn ease(&mut self, now: Duration, routes: &Routes, which: &(Addr, Queue), by: fn(&mut Throttle)) {
        let Some(throttle) = self.throttles.get_mut(which) else { return };
        if throttle.is_empty() {
            self.throttles.remove(which);
            return;
        }
        by(throttle);
        while let Some(id) = self.throttles.get_mut(which).and_then(Throttle::next) {
            // A late answer may have ended it, or sent it on.
            if self.open.get(id).is_some_and(|call| call.attempt.is_none()) {
                let call = self.open.remove(id).expect("an open call is missing from the timer queue");
                self.send(now, routes, call);
            }
        }
    }
}
