//! The times of a lease on the fence, on which nodes, restores and monitors must agree.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

/// A busy shard fills its budget for an outage of the archive in about this time anyway.
pub const DEFAULT_LEASE: Duration = Duration::from_secs(15 * 60);
pub const LEASES: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(7 * 86_400);
/// At three requests a look, 1,000 nodes then make 100 a second.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(30);

/// The time between a node's looks at the fence.
pub fn renewal_interval(lease: Duration) -> Duration {
    MAX_RENEWAL_INTERVAL.min(lease / 10)
}

/// A lease has ended after this time on any clock that runs at most a tenth faster than its holder's.
pub fn time_to_outlast(lease: Duration) -> Duration {
    lease + lease / 10
}

/// What one node knows of its lease.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseStatus {
    /// Zero if it has none, and so answers nothing about money.
    pub left: Duration,
    /// Zero if it has had none since it started.
    pub length: Duration,
    /// What fails between it and the fence: its last look, or else its last write. It may still have a lease.
    pub trouble: Option<String>,
}

impl LeaseStatus {
    /// The trouble of a node whose looks succeed.
    pub const UNWRITABLE: &str = "the fence's place takes no writes";

    /// Whether it has missed several renewals, from the fence and from other nodes alike.
    pub fn is_running_out(&self) -> bool {
        self.length.saturating_sub(self.left) > 4 * renewal_interval(self.length)
    }
}
