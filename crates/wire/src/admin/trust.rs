//! An operator's word that a shard is to go on without some of its disks.

use serde::{Deserialize, Serialize};
use types::Prefix;

use crate::DiskId;

/// Lets a node's leaderless replicas vote again, though nothing vouches for its disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trust {
    /// Only groups whose lowest key is under this are meant.
    pub prefix: Prefix,
    /// Whether that includes replicas whose log ended in a broken record.
    pub broken_logs: bool,
    /// The disks of their missing voters. The node gives them up if it trusts any replica.
    pub lost: Vec<DiskId>,
}

/// Whether a disk has been given up. Of two such words about one disk, the higher version holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskFate {
    /// Its lowest bit means nothing.
    pub disk: DiskId,
    /// It rises to an odd number when the disk is given up, and to an even one when it is taken back.
    pub version: u64,
}
