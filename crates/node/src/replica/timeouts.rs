//! The timeouts of a replica.

use std::time::Duration;

/// The pause between a new group's words to its giver, while its roster stays the same.
pub(super) const TELLING_INTERVAL: Duration = Duration::from_millis(200);

/// A copy that has stood still for this long no longer keeps others away from its nodes.
pub(super) const COPY_STALL: Duration = Duration::from_secs(5);

/// How long a snapshot waits for the look-up of the state that it displaces. The shard may need this voter, so it is part of a failover.
pub(super) const DISPLACED_LOOK_UP_TIMEOUT: Duration = Duration::from_millis(300);

/// A survivor waits this long before it is examined. By then a leader that has lost its majority has stepped down, and a majority
/// that is left has elected one.
pub(super) const REBUILD_DELAY: Duration = Duration::from_secs(1);

/// The pause before a survivor reads the archive again, when it could not.
pub(super) const REBUILD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How long an order to rebuild, or its end, is kept for the operator's next request. A later one means another rebuild.
pub(super) const REBUILD_RESULT_TTL: Duration = Duration::from_secs(5);

/// How long a survivor waits for all of its scribes, before it goes by those that have answered.
pub(super) const SCRIBES_TIMEOUT: Duration = Duration::from_millis(500);

/// A stranded replica reads the newest log mark once a voter has been silent for this long, and again this often until that succeeds.
pub(super) const SELF_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// How often a replica looks whether the entries that it has lent are applied. A busy node's turns come sooner anyway.
pub(super) const LOAN_INTERVAL: Duration = Duration::from_millis(1);
