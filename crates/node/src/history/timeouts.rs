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

/// A voter that has been silent for this long is out. Sound machines stall for a tenth of it.
pub(super) const OUT_TIMEOUT: Duration = Duration::from_secs(1);

/// No crew is recorded while a member has been silent, or has synced nothing, for this long. It is four heartbeats.
pub(super) const MEMBER_TIMEOUT: Duration = Duration::from_millis(200);

/// How long a voter's word holds that its node is about to stop. It repeats that at each tick.
pub(super) const STOPPING_TTL: Duration = Duration::from_millis(200);

/// The pause before a leader that waits for a crew reads the newest mark again, in case that crew has been dropped. It grows with the wait.
pub(super) const CREW_PAUSES: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(2);

/// A leader that lacks its scribes lets another voter try, but no more often than this.
pub(super) const SCRIBES_TURN: Duration = Duration::from_secs(10);

/// How long requests wait for a comparison that is repeated after a gap. The pause that looks the same may be part of a failover.
pub(super) const RECHECK_TIMEOUT: Duration = Duration::from_millis(400);
