//! Holds back the calls for a node that is congested, or that has refused one for lack of room.
//!
//! A congested node sets the caller's [`Pace`], which says *when* the next frame may leave. Calls gather until then,
//! and share it. A refusal closes the [`Window`], which says *how many* calls may leave.

use std::{collections::VecDeque, time::Duration};

use types::Prefix;
use wire::{TokenId, Unavailable};

/// Calls let through after each backoff.
const TRIAL: usize = 4;

/// A window grows by this many calls at most in each `GROWTH_INTERVAL`.
const MAX_GROWTH: usize = 64;
const GROWTH_INTERVAL: Duration = Duration::from_millis(10);

/// During a backoff, one answer in so many lets no call through. That leaves room in the node's queue for other callers' trials.
const SHRINK_DIVISOR: usize = 4;

/// A pace is forgotten this long after its next frame could have left.
const PACE_LASTS: Duration = Duration::from_secs(5);

/// The longest that calls wait for the answer to the frame before.
const MAX_ANSWER_TIMEOUT: Duration = Duration::from_secs(4);

/// Whether a refusal for this reason means that more calls would be refused too.
pub(crate) fn is_full(reason: Unavailable) -> bool {
    use Unavailable::*;
    matches!(reason, Overloaded | SearchesFull | Unreachable | Paused)
}

/// Which of a node's calls a throttle holds. A node paces and refuses each token by itself, so each has its own queues.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    All(TokenId),
    /// Only those that found no room for a search. They queue apart, so that no payment waits behind them.
    Searches(TokenId),
    /// Only those that it refused because another shard cannot be reached, by their payee's shard if they have a payee.
    Unreachable(TokenId, Option<Prefix>),
    /// Only those whose payers are paused, by their shard.
    Paused(TokenId, Option<Prefix>),
}

/// One frame at a time: each waits for the answer to the last, and then for the pause that came with that answer.
struct Pace {
    next_frame: Duration,
    /// When the frame that is not answered yet was sent.
    unanswered: Option<Duration>,
    /// How long the next frame would wait for that answer. It doubles with each frame that gets none.
    timeout: Duration,
}

/// If each refused call backed off by itself, a caller with a million open calls would still send a million retries a
/// second. So only a few go as a trial, and each answer lets two more through, as in TCP's slow start.
///
/// Beyond a small size every window grows by the same number of calls, and after a refusal it shrinks by a share of its size. So busy
/// callers get equal parts of it. One that fell far behind the others would need the archive for each of its keys.
#[derive(Default)]
struct Window {
    allowed: usize,
    /// Whether the node has refused a call since the last trial.
    has_refused: bool,
    backoffs: u8,
    next_trial: Duration,
    /// The calls that the node has taken since the last backoff began.
    taken: usize,
    /// Its growth so far has used up the time until then.
    grown_until: Duration,
}

#[derive(Default)]
pub(crate) struct Throttle {
    waiting: VecDeque<u64>,
    pace: Option<Pace>,
    window: Option<Window>,
}

impl Throttle {
    /// Whether this call may go now. If not, it is queued. One that `is_exempt` waits for no pause.
    pub fn admit(&mut self, call: u64, is_exempt: bool, now: Duration) -> bool {
        if !self.has_room() || !is_exempt && !self.is_time(now) {
            self.waiting.push_back(call);
            return false;
        }
        if let Some(window) = &mut self.window {
            window.allowed -= 1;
        }
        if let Some(pace) = self.pace.as_mut().filter(|pace| !is_exempt && pace.unanswered != Some(now)) {
            pace.unanswered = Some(now);
            pace.timeout = (2 * pace.timeout).min(MAX_ANSWER_TIMEOUT);
            pace.next_frame = now + pace.timeout;
        }
        true
    }

    /// Moves this call to the front, if it is the last in the queue.
    pub fn keep_place(&mut self, call: u64) {
        if self.waiting.back() == Some(&call) {
            self.waiting.rotate_right(1);
        }
    }

    fn has_room(&self) -> bool {
        self.window.as_ref().is_none_or(|window| window.allowed > 0)
    }

    /// Calls that leave at the same instant share a frame.
    fn is_time(&self, now: Duration) -> bool {
        self.pace.as_ref().is_none_or(|pace| pace.next_frame <= now || pace.unanswered == Some(now))
    }

    /// The next queued call, if one may go.
    pub fn next(&mut self, now: Duration) -> Option<u64> {
        (self.has_room() && self.is_time(now)).then(|| self.waiting.pop_front())?
    }

    pub fn is_paced(&self) -> bool {
        self.pace.is_some()
    }

    /// Whether it has nothing left to hold back, and can be dropped.
    pub fn is_spent(&self) -> bool {
        self.waiting.is_empty() && self.pace.is_none() && self.window.is_none()
    }

    /// When it must next be ticked.
    pub fn due(&self) -> Duration {
        let for_pace = match &self.pace {
            Some(pace) if self.has_room() && !self.waiting.is_empty() => pace.next_frame,
            Some(pace) => pace.next_frame + PACE_LASTS,
            None if self.is_spent() || self.has_room() && !self.waiting.is_empty() => Duration::ZERO,
            None => Duration::MAX,
        };
        self.window.as_ref().map_or(for_pace, |window| window.next_trial.min(for_pace))
    }

    /// `backoff` gives the length of a backoff that follows so many others.
    pub fn tick(&mut self, now: Duration, backoff: impl FnOnce(u8) -> Duration) {
        self.pace.take_if(|pace| pace.next_frame + PACE_LASTS <= now);
        self.window.take_if(|window| window.next_trial <= now && self.waiting.is_empty());
        if let Some(window) = self.window.as_mut().filter(|window| window.next_trial <= now) {
            window.allowed = window.allowed.max(TRIAL);
            window.has_refused = false;
            window.next_trial = now + backoff(window.backoffs);
        }
    }

    /// Takes the pause that came with an answer. Only the first answer to a frame starts one, or later answers could
    /// extend it again and again.
    pub fn pause(&mut self, pause: Duration, now: Duration) {
        if pause.is_zero() {
            self.pace = None;
        } else if self.pace.as_ref().is_none_or(|pace| pace.unanswered.is_some()) {
            self.pace = Some(Pace { next_frame: now + pause, unanswered: None, timeout: pause });
        }
    }

    /// Only the first refusal since the last trial starts a backoff. That is longer than the last, unless a whole trial got through.
    pub fn refused(&mut self, now: Duration, backoff: impl FnOnce(u8) -> Duration) {
        let window = self.window.get_or_insert_default();
        window.allowed = 0;
        if !std::mem::replace(&mut window.has_refused, true) {
            if std::mem::take(&mut window.taken) >= TRIAL {
                window.backoffs = 0;
            }
            window.next_trial = now + backoff(window.backoffs);
            window.grown_until = window.next_trial;
            window.backoffs = window.backoffs.saturating_add(1);
        }
    }

    /// The node has taken a call.
    pub fn answered(&mut self, now: Duration) {
        self.window.take_if(|_| self.waiting.is_empty());
        if let Some(window) = &mut self.window {
            let grows = !window.has_refused && window.grown_until < now + GROWTH_INTERVAL;
            if grows {
                window.grown_until += GROWTH_INTERVAL / MAX_GROWTH as u32;
            }
            window.taken += 1;
            let shrinks = window.has_refused && window.taken.is_multiple_of(SHRINK_DIVISOR);
            window.allowed += usize::from(!shrinks) + usize::from(grows);
        }
    }
}
