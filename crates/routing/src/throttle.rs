//! Holds back the calls for a node that has said it is overloaded.
//!
//! If each call backed off by itself, a caller with a million open calls would still send a million retries a
//! second, and the node would spend itself on refusing them. So they queue here, and only a few go as a trial. Each
//! answer lets two more through, which finds the node's pace within a few round trips, in ever larger batches.

use std::{collections::VecDeque, time::Duration};

use wire::{TokenId, Unavailable};

/// Calls let through after each pause.
const TRIAL: usize = 4;

/// Whether a refusal for this reason means that more calls would be refused too.
pub(crate) fn is_full(reason: Unavailable) -> bool {
    matches!(reason, Unavailable::Overloaded | Unavailable::SearchesFull)
}

/// Which of a node's calls a throttle holds. A node refuses each token beyond its own share, so each has its own queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    All(TokenId),
    /// Only those that found no room for a search. They queue apart, so that no payment waits behind them.
    Searches(TokenId),
}

#[derive(Default)]
pub(crate) struct Throttle {
    waiting: VecDeque<u64>,
    allowed: usize,
    /// Whether the node has refused a call since the last trial.
    has_refused: bool,
    pub pauses: u8,
    pub next_trial: Duration,
}

impl Throttle {
    /// Whether this call may go now. If not, it is queued.
    pub fn admit(&mut self, call: u64) -> bool {
        let is_allowed = self.allowed > 0;
        if is_allowed {
            self.allowed -= 1;
        } else {
            self.waiting.push_back(call);
        }
        is_allowed
    }

    /// The next queued call, if one may go.
    pub fn next(&mut self) -> Option<u64> {
        self.waiting.pop_front_if(|_| self.allowed > 0)
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns whether this is the first refusal since the last trial, which starts a longer pause.
    pub fn refused(&mut self) -> bool {
        self.allowed = 0;
        !std::mem::replace(&mut self.has_refused, true)
    }

    pub fn answered(&mut self) {
        self.allowed += if self.has_refused { 1 } else { 2 };
    }

    pub fn begin_trial(&mut self) {
        (self.allowed, self.has_refused) = (TRIAL, false);
    }
}
