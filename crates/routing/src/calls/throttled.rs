//! Calls that wait in a [`Throttle`].
//!
//! Such a call has no attempt, so the time that it waits here is never taken for a node's silence. Its own timer is its
//! deadline. It is not forgotten, because a throttle has a timer too, and is dropped only when it is empty.

use std::{collections::BTreeMap, time::Duration};

use wire::{Addr, Relay, TokenId};

use super::{
    Call, Calls,
    timeouts::{OVERLOAD_BACKOFF, backoff},
};
use crate::{
    Routes,
    throttle::{Queue, Throttle},
};

/// Whether `node` paces the caller's own calls.
pub(super) fn is_paced(throttles: &BTreeMap<(Addr, Queue), Throttle>, node: &Addr) -> bool {
    throttles.get(&(node.clone(), Queue::All(TokenId::NONE))).is_some_and(Throttle::is_paced)
}

impl<T> Calls<T> {
    /// `node` had no room for the call. It is queued, and so is every later one of its kind for that node.
    pub(super) fn throttle(&mut self, now: Duration, node: &Addr, call: Box<Call<T>>) {
        let (id, which) = (call.id, (node.clone(), call.queue_at(node)));
        let throttle = self.throttles.entry(which.clone()).or_default();
        throttle.refused(now, |backoffs| backoff(OVERLOAD_BACKOFF, backoffs, &mut self.rng));
        self.send_to(now, node.clone(), Relay::No, call);
        // In the other queues, a call may have been refused for a reason of its own, and must let others be tried.
        if let (Queue::All(_), Some(throttle)) = (which.1, self.throttles.get_mut(&which)) {
            throttle.keep_place(id);
        }
    }

    /// Another node has refused this call for a dead or paused shard, and `node` would too. So it is queued there at once, or
    /// a new leader would be sent all that had gathered during the outage.
    pub(super) fn follow_with_queue(&mut self, now: Duration, node: &Addr, call: &mut Call<T>) {
        let Some((refuser, queue @ (Queue::Unreachable(..) | Queue::Paused(..)))) = call.apart.as_mut() else { return };
        if refuser != node {
            *refuser = node.clone();
            self.throttles.entry((node.clone(), *queue)).or_insert_with(|| {
                let mut throttle = Throttle::default();
                throttle.refused(now, |backoffs| backoff(OVERLOAD_BACKOFF, backoffs, &mut self.rng));
                throttle
            });
        }
    }

    /// Takes the pause that `node` asks for before the next frame. Zero ends its pacing.
    pub(super) fn pace(&mut self, now: Duration, node: &Addr, token: TokenId, pause_ms: u16) {
        if pause_ms > 0 || !self.throttles.is_empty() {
            let which = (node.clone(), Queue::All(token));
            if pause_ms > 0 || self.throttles.contains_key(&which) {
                self.throttles.entry(which).or_default().pause(Duration::from_millis(pause_ms.into()), now);
            }
        }
    }

    /// There is evidence that `node` will never answer the last frame, so no call is to wait for that.
    pub(super) fn end_pacing(&mut self, node: &Addr, now: Duration) {
        let throttles = self.throttles.iter_mut().filter(|((paced_by, _), _)| paced_by == node);
        throttles.for_each(|(_, throttle)| throttle.pause(Duration::ZERO, now));
    }

    pub(super) fn is_throttled(&self, node: &Addr, call: &Call<T>) -> bool {
        self.throttles.contains_key(&(node.clone(), call.queue_at(node)))
    }

    /// Whether the call may go to `node` now. If not, it is queued. A question about the cluster is never paused.
    pub(super) fn admit(&mut self, now: Duration, node: &Addr, call: &Call<T>) -> bool {
        if self.throttles.is_empty() {
            return true;
        }
        let throttle = self.throttles.get_mut(&(node.clone(), call.queue_at(node)));
        throttle.is_none_or(|throttle| throttle.admit(call.id, call.op.key().is_none(), now))
    }

    /// The node has taken a call from this queue, so more may follow.
    pub(super) fn ease(&mut self, now: Duration, routes: &Routes, which: &(Addr, Queue)) {
        if let Some(throttle) = self.throttles.get_mut(which) {
            throttle.answered(now);
            self.release(now, routes, which);
        }
    }

    pub(super) fn retry_throttled(&mut self, now: Duration, routes: &Routes) {
        while let Some((which, throttle)) = self.throttles.iter_mut().find(|(_, throttle)| throttle.due() <= now) {
            throttle.tick(now, |backoffs| backoff(OVERLOAD_BACKOFF, backoffs, &mut self.rng));
            let which = which.clone();
            self.release(now, routes, &which);
        }
    }

    /// Sends what a throttle lets through. Calls that now belong elsewhere all leave.
    fn release(&mut self, now: Duration, routes: &Routes, which: &(Addr, Queue)) {
        while let Some(id) = self.throttles.get_mut(which).and_then(|throttle| throttle.next(now)) {
            // A late answer may have ended it, or sent it on.
            if self.open.get(id).is_some_and(|call| call.attempt.is_none()) {
                let call = self.open.remove(id).expect("an open call is missing from the timer queue");
                self.send(now, routes, call);
            }
        }
        if self.throttles.get(which).is_some_and(|throttle| throttle.is_spent()) {
            self.throttles.remove(which);
        }
    }
}
