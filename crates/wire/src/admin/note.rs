//! What a node reports as it happens. Logs print notes, drills time handoffs by them, and the simulator counts them.

use serde::{Deserialize, Serialize};
use types::{GroupId, Handoff, Marker, Prefix};

use crate::{BackupName, ReplicaId, Roster};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// A leader saw a handoff reach a stage. The next leader may say it again.
    Handoff {
        handoff: Handoff,
        stage: Stage,
    },
    /// Why a leader began or aborted a handoff, or changed its group. The reason reads "what it does: why".
    Decided {
        group: GroupId,
        shard: Option<Prefix>,
        reason: String,
    },
    /// A replica here leads, and has committed in its term. `unanimous`: it needed unvouched votes.
    Leads {
        group: GroupId,
        marker: Option<Marker>,
        term: u64,
        unanimous: bool,
    },
    /// A leader applied a change of members.
    Roster {
        group: GroupId,
        roster: Roster,
    },
    Created {
        group: GroupId,
        replica: ReplicaId,
    },
    /// The replica left a tombstone.
    Dropped {
        group: GroupId,
        replica: ReplicaId,
    },
    Vouched {
        group: GroupId,
        replica: ReplicaId,
    },
    /// The replica took its state from a snapshot of the leader's shard.
    Restored {
        group: GroupId,
        replica: ReplicaId,
    },
    /// Every replica here has a new snapshot, and the older log is gone.
    Checkpointed,
    /// A backup that this node was taking is complete, or has been given up for this reason.
    BackedUp {
        name: BackupName,
        trouble: Option<String>,
    },
    /// The clocks in reach have come to differ with nothing to decide between them, or that has ended.
    ClocksTied(bool),
    /// A salvage has ended the cluster.
    Halted,
    /// A new replica has applied its leader's entries to the shard that its node held before a reboot. If the result `matches`
    /// the leader's shard, it becomes the replica's snapshot.
    HeadStart {
        group: GroupId,
        replica: ReplicaId,
        matches: bool,
    },
    /// A leader's log mark has recorded the voters on these nodes as out. If there are none, it has taken them back.
    Crew {
        group: GroupId,
        out: Vec<std::sync::Arc<str>>,
    },
}

/// How far a handoff has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// The giver is busy.
    Begun,
    /// Both groups are busy, and the giver serves.
    Copying,
    /// Nobody serves.
    Sealed,
    /// The receiver serves.
    Activated,
    /// The giver has dropped its frozen records.
    Released,
    Aborted,
}

/// For drills: keeps any handoff that touches `prefix` from going past `stage` (`Copying`, `Sealed` or `Activated`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failpoint {
    pub prefix: Prefix,
    pub stage: Stage,
}
