//! The timeouts of a shard's history. The times between files and between passes are fractions of `Limits::retry_window`.

use std::time::Duration;

/// The pause before the marks are read again, when they could not be.
pub(super) const MARKS_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Rounds of marks are as far apart as one shard's files, but at least this far, since every node hears of each.
pub(super) const MIN_ROUND_INTERVAL: Duration = Duration::from_secs(1);

/// How long a committed command waits for the last voter, before the archive is asked to stand in. A sound disk seldom takes as
/// long, and an object store seldom takes less.
pub(super) const VOTER_TIMEOUT: Duration = Duration::from_millis(30);

/// How long such a command waits in all. A shard must serve without its archive, so it then goes on without a mark.
pub(super) const STAND_IN_TIMEOUT: Duration = Duration::from_millis(300);

/// How long a winner waits for the marks. With the wait above and an election, that keeps a failover within its second.
pub(super) const ACCESSION_TIMEOUT: Duration = Duration::from_millis(200);
