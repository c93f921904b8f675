//! The timeouts of a shard's history. The times between files and between passes are fractions of `Limits::retry_window`.

use std::time::Duration;

/// The pause before the marks are read again, when they could not be.
pub(super) const MARKS_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Rounds of marks are as far apart as one shard's files, but at least this far, since every node hears of each.
pub(super) const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);
