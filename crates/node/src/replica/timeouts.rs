//! The timeouts of a replica.

use std::time::Duration;

/// The pause between a new group's words to its giver, while its roster stays the same.
pub(super) const TELLING_INTERVAL: Duration = Duration::from_millis(200);

/// A copy that has stood still for this long no longer keeps others away from its nodes.
pub(super) const COPY_STALL: Duration = Duration::from_secs(5);
