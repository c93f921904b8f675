//! Sends the calls that an [outage](super::outage) has held, a window at a time.
//!
//! **Invariant:** no new call waits behind a backlog, and every backlog drains: its window never shrinks, and no call keeps a place
//! in it for longer than [`MAX_STAY`].
//!
//! If each of a crowd of callers sent all that it held at once, that would delay their calls to every other shard. So the window grows
//! only with prompt answers, as in TCP's slow start.

use std::{collections::VecDeque, time::Duration};

use super::{Calls, timeouts::SILENCE};
use crate::Routes;

/// So many of an outage's calls leave as soon as it ends, and the window of the rest begins as wide.
pub(super) const FIRST_WINDOW: usize = 32;

/// A call that takes longer may be waiting for something else, such as the archive. It widens the window like a prompt one.
const MAX_STAY: Duration = Duration::from_secs(1);

const REVIEW_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Backlog {
    /// The oldest first. Some may have ended.
    waiting: VecDeque<u64>,
    /// Each with the time at which it left.
    under_way: Vec<(u64, Duration)>,
    window: usize,
    /// The least time that any has taken.
    quickest: Duration,
    next_review: Duration,
}

impl<T> Calls<T> {
    pub(super) fn begin_backlog(&mut self, now: Duration, waiting: VecDeque<u64>) {
        if !waiting.is_empty() {
            let (window, quickest) = (FIRST_WINDOW, MAX_STAY);
            self.backlogs.push(Backlog { waiting, under_way: Vec::new(), window, quickest, next_review: now });
        }
    }

    pub(super) fn next_backlog_review(&self) -> Option<Duration> {
        self.backlogs.iter().map(|backlog| backlog.next_review).min()
    }

    pub(super) fn review_backlogs(&mut self, now: Duration, routes: &Routes) {
        let (open, mut released) = (&self.open, Vec::new());
        for backlog in self.backlogs.iter_mut().filter(|backlog| backlog.next_review <= now) {
            let Backlog { waiting, under_way, window, quickest, next_review } = backlog;
            *next_review = now + REVIEW_INTERVAL;
            for (_, left) in under_way.extract_if(.., |(id, left)| open.get(*id).is_none() || now >= *left + MAX_STAY) {
                let took = now - left;
                *quickest = took.min(*quickest);
                *window += usize::from(took <= SILENCE.max(2 * *quickest) || took >= MAX_STAY);
            }
            let held = std::iter::from_fn(|| waiting.pop_front()).filter(|id| open.get(*id).is_some());
            for id in held.take(*window - under_way.len()) {
                under_way.push((id, now));
                released.push(id);
            }
        }
        self.backlogs.retain(|backlog| !backlog.waiting.is_empty());
        self.send_held(now, routes, released);
    }
}
