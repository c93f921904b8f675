//! Times that run on by a node's own two clocks, either of which may have the wrong rate.
//!
//! Every time is held as its *origin*: what it would have been when this run's monotonic clock read zero. So the origin of
//! the node's own wall clock, `own`, moves only when its two clocks part.

use std::time::Duration;

use ledger::{Millis, Timestamp};

/// An origin, and what `own` was when it was noted.
#[derive(Clone, Copy)]
pub(super) struct Running {
    pub origin: Timestamp,
    pub own: Timestamp,
}

/// The least and the most that an origin may be.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub low: Timestamp,
    pub high: Timestamp,
}

impl Running {
    /// Where the slower of the node's clocks has taken it, and where the faster has.
    pub fn at(self, own: Timestamp) -> Bounds {
        Bounds { low: self.origin.minus(lead(self.own, own)), high: self.origin.plus(lead(own, self.own)) }
    }

    /// Keeps it from following a step of the wall clock.
    pub fn skip_step(&mut self, before: Timestamp, after: Timestamp) {
        self.own = self.own.plus(lead(after, before)).minus(lead(before, after));
    }
}

impl Bounds {
    pub fn exactly(origin: Timestamp) -> Bounds {
        Bounds { low: origin, high: origin }
    }

    pub fn is_near(self, other: Bounds, margin: Duration) -> bool {
        self.low <= other.high.plus(margin) && other.low <= self.high.plus(margin)
    }
}

/// By how much one time is ahead of another. Zero if it is not.
pub(crate) fn lead(one: Timestamp, other: Timestamp) -> Duration {
    Duration::from_millis(one.0.saturating_sub(other.0))
}

pub(crate) fn millis(span: Duration) -> Millis {
    span.as_millis() as Millis
}
