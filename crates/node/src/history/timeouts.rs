//! The timeouts of a shard's history. The times between files and between passes are fractions of `Limits::retry_window`.

use std::time::Duration;

/// The pause before the marks are read again, when they could not be.
pub(super) const MARKS_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Rounds of marks are as far apart as one shard's files, but at least this far, since every node hears of each.
pub(super) const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// How long a committed command waits for the last voter, before the archive is asked to stand in. It is several syncs of a sound disk.
pub(super) const VOTER_TIMEOUT: Duration = Duration::from_millis(12);

/// The same for an erratic voter, for which no command waits. It bounds a shard's marks to ten a second.
pub(super) const ERRATIC_VOTER_TIMEOUT: Duration = Duration::from_millis(100);

/// An idle shard stores its mark when a voter has been silent this long, so that its next payment need not wait.
pub(super) const SILENT_VOTER_TIMEOUT: Duration = Duration::from_secs(1);

/// A leader forgets how often its voters were late, once none has been for this long.
pub(super) const LATENESS_MEMORY: Duration = Duration::from_secs(1);

/// How long a command waits for a mark. A shard must serve without its archive, so it then goes on without one.
pub(super) const STAND_IN_TIMEOUT: Duration = Duration::from_millis(300);

/// How long a winner waits for the marks. With the wait above and an election, that keeps a failover within its second.
pub(super) const ACCESSION_TIMEOUT: Duration = Duration::from_millis(200);
