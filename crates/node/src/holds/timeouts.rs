//! The timeouts of holds. Those of the clocks are in `time::limits`.

use std::time::Duration;

/// A request waits no longer for a check of the clocks. A hold then gets a timer.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(200);
/// The pause between two passes over the timers, and so about how late such a hold expires.
pub(super) const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// A lap may lose the millisecond by which the cluster's time wavers, so it is long beside that.
pub(super) const LAP: Duration = Duration::from_secs(5);
/// A hold's age is logged this often, so that the next leader loses no more.
pub(super) const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Among many holds it is logged this much less often for each, so that a shard logs a thousand ages a second at most.
pub(super) const LOG_INTERVAL_PER_HOLD: Duration = Duration::from_millis(1);
/// A deadline may follow a hold's date by what is left of its lifetime, and this much more. A hold that is later still keeps
/// its timer, since the clocks may all be ahead, and it would then stay open for years after they were set right.
pub(super) const MAX_EXTRA_DELAY: Duration = Duration::from_secs(10);

const _: () = {
    // Only a pass logs an age, or ends a lap.
    assert!(PASS_INTERVAL.as_millis() < LOG_INTERVAL.as_millis() && PASS_INTERVAL.as_millis() < LAP.as_millis());
};
