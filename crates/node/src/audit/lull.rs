//! A *lull*: a moment in which a leader seals nothing, so that an audit can find a cut in which every key is served.
//!
//! **Invariant:** however many audits ask, a seal waits for [`LULL`] at most, and may be made most of the time.

use std::time::Duration;

/// It covers an audit's three round trips, and an election among them.
const LULL: Duration = Duration::from_millis(1_500);
/// The least time between the beginnings of two lulls.
const MIN_LULL_INTERVAL: Duration = Duration::from_secs(4);

/// When the last one began.
#[derive(Default)]
pub(crate) struct Lull(Option<Duration>);

impl Lull {
    pub fn ask(&mut self, now: Duration) {
        self.0 = self.0.filter(|&began| now < began + MIN_LULL_INTERVAL).or(Some(now));
    }

    pub fn is_on(&self, now: Duration) -> bool {
        self.0.is_some_and(|began| now < began + LULL)
    }
}
