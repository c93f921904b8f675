//! The timeouts of a shard's history. The times between files and between passes are fractions of `Limits::retry_window`.

use std::{ops::RangeInclusive, time::Duration};

/// The pause before the marks are read again, when they could not be.
pub(super) const MARKS_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Rounds of marks are as far apart as one shard's files, but at least this far, since every node hears of each.
pub(super) const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// How long a leader waits for the last voter, before it asks the archive to stand in. It is several syncs of a sound disk.
pub(super) const VOTER_TIMEOUT: Duration = Duration::from_millis(12);

/// The pause before the archive is asked to stand in again. It grows with the outage.
pub(super) const STAND_IN_PAUSES: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_secs(1);

/// A leader that the archive has failed for this long lets another try. A winner that has waited this long says so in its status.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_millis(500);
