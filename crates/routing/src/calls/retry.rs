//! What follows a redirect, a refusal or a silence.
//!
//! There are no hot loops. A call is sent again at once only for a later route, for a node newly found silent
//! or back, or to turn a plain attempt into a relayed one. Anything else waits for the timer.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};
use wire::{Addr, Unavailable};

use super::{Call, Calls};
use crate::{
    Routes,
    attempt::{SILENCE, Verdict},
    throttle::is_full,
};

/// The first and the longest pause after "try again".
pub(super) const BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(100)];

/// The same after "overloaded". Retries are load too.
pub(super) const OVERLOAD_BACKOFF: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(1000)];

impl<T> Calls<T> {
    pub(super) fn redirected(&mut self, now: Duration, routes: &Routes, from: &Addr, mut call: Box<Call<T>>) {
        let has_moved = call.search.follow(routes);
        let is_cut_off = call.search.leader().is_some_and(|leader| self.health.note_named(now, leader));
        let is_relayed = call.attempt.as_ref().is_some_and(|attempt| attempt.relay);
        let is_back = !is_cut_off && std::mem::take(&mut call.has_passed_leader);
        if has_moved || is_back {
            self.send(now, routes, call);
        } else if is_cut_off && call.may_relay && !is_relayed {
            self.send_to(now, from.clone(), true, call);
        } else if call.is_asking(from) {
            call.search.move_on_from(from);
            self.pause(now, BACKOFF, call);
        } else {
            self.park(call.timer, call);
        }
    }

    pub(super) fn refused(
        &mut self,
        now: Duration,
        routes: &Routes,
        from: &Addr,
        reason: Unavailable,
        mut call: Box<Call<T>>,
    ) {
        call.reason = Some(reason);
        call.searches_full = (reason == Unavailable::SearchesFull).then(|| from.clone());
        if !call.is_asking(from) {
            self.park(call.timer, call);
        } else if call.search.follow(routes) {
            self.send(now, routes, call);
        } else if is_full(reason) {
            self.throttle(now, from, call);
        } else {
            if matches!(reason, Unavailable::NoOwner | Unavailable::TooFewNodes) {
                call.search.move_on_from(from);
            }
            let is_lasting = matches!(
                reason,
                Unavailable::ArchiveUnreadable
                    | Unavailable::Searching
                    | Unavailable::ArchiveBehind
                    | Unavailable::Crowded
                    | Unavailable::TooFast
                    | Unavailable::OutOfMemory
            );
            self.pause(now, if is_lasting { OVERLOAD_BACKOFF } else { BACKOFF }, call);
        }
    }

    /// The call's timer has fired.
    pub(super) fn wake(&mut self, now: Duration, routes: &Routes, mut call: Box<Call<T>>) {
        let Some(attempt) = &call.attempt else { return self.send(now, routes, call) };
        match attempt.judge(now, call.timeouts, &self.health) {
            Verdict::Silent => {
                self.health.note_overdue(now, &attempt.node);
                call.search.move_on_from(&attempt.node);
            }
            Verdict::WaitUntil(due) => {
                // A later route with the same leader is no reason to ask again, which would start this wait afresh.
                let former = call.search.leader().cloned();
                let has_moved = call.search.follow(routes)
                    && call.search.leader() != Some(&attempt.node)
                    && call.search.leader() != former.as_ref();
                let is_back = call.search.leader().is_some_and(|leader| !self.health.is_silent(leader));
                if !(has_moved || is_back && call.has_passed_leader) {
                    self.probe_leader(now, routes, &mut call);
                    // Looks again soon, in case another call learns something.
                    return self.park(due.min(now + SILENCE), call);
                }
            }
            Verdict::Lost if attempt.is_held => call.search.move_on_from(&attempt.node),
            Verdict::Lost => {}
        }
        if call.timeouts == 0 {
            call.first_overdue = call.attempt.take();
        }
        call.timeouts = call.timeouts.saturating_add(1);
        self.send(now, routes, call);
    }

    pub(super) fn pause(&mut self, now: Duration, range: [Duration; 2], mut call: Box<Call<T>>) {
        let span = backoff(range, call.pauses, &mut self.rng);
        (call.attempt, call.pauses) = (None, call.pauses.saturating_add(1));
        self.park(now + span, call);
    }
}

pub(super) fn backoff([first, longest]: [Duration; 2], pauses: u8, rng: &mut SmallRng) -> Duration {
    (first * (1 << pauses.min(8))).min(longest) * rng.random_range(50..=100) / 100
}
