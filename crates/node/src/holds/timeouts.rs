//! The timeouts of holds. Those of the clocks are in `time::limits`.

use std::time::Duration;

use ledger::Millis;

/// A request waits no longer for a check of the clocks, or for the store's clock.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(200);
/// A key that is ahead of the node's time may be the first sign of a freeze, so it waits this long for the store's clock.
/// A longer wait could not be answered within a second.
pub(super) const EARLY_KEY_TIMEOUT: Duration = Duration::from_millis(900);
/// A new hold waits no longer for a quorum's stopwatches. A shard cannot work with a longer round trip.
pub(super) const READINGS_TIMEOUT: Duration = Duration::from_secs(1);
/// A clock that is further than this from a timeline's count gets a new anchor. It is about how late drift can make a hold.
pub(super) const MAX_DEPARTURE_MS: Millis = 25;
/// A timeline's count is logged this often. No more is lost with all of its timekeepers, while the store is away.
pub(super) const MAX_ANCHOR_AGE_MS: Millis = 60_000;
/// A leader carries a count no further than this beyond its poll. It polls every second while holds are ending.
pub(super) const MAX_POLL_AGE_MS: Millis = 2000;
/// A hold that is over waits this long at most for its date. Two leaders' dates may differ by as much.
pub(super) const MAX_DATE_WAIT: Duration = Duration::from_secs(3);
/// After a start, the holds of earlier formats wait this long for most clocks to show how long the outage was.
pub(super) const MAX_CONFIRMATION_WAIT: Duration = Duration::from_secs(10);
