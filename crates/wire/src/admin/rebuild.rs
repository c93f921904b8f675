//! How the rebuild of a shard from its survivor stands.

use serde::{Deserialize, Serialize};

/// A survivor's answer to [`AdminOp::Rebuild`](crate::AdminOp::Rebuild).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RebuildProgress {
    /// It is waiting to be sure that the shard has no leader, or for the archive.
    Examining,
    /// The archive has just failed it. It keeps asking.
    AwaitsArchive,
    /// It leads, and has found no node for another replica yet.
    AwaitsPlace,
    Copying,
    /// The shard has a leader with a majority.
    Done,
    /// The node has deleted the replica, since its group has ended or has gone on without it.
    Gone,
    Refused(Incomplete),
    /// None of the shard's scribes answers, and one must. It keeps asking.
    AwaitsScribe,
}

impl RebuildProgress {
    /// Whether another request would begin another rebuild.
    pub fn has_ended(self) -> bool {
        matches!(self, RebuildProgress::Done | RebuildProgress::Gone | RebuildProgress::Refused(_))
    }
}

/// Why a replica cannot be shown to hold all that its shard has confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Incomplete {
    #[error(
        "it was late: the archive or a scribe shows that the shard went on without it, so it may lack confirmed payments"
    )]
    Late,
    #[error("the shard may have served on `trust --without-archive`, so the archive cannot show what was confirmed")]
    Overruled,
    #[error("it is an old copy: the archive or another node knows of later entries that it must once have had")]
    OldCopy,
    #[error("its log ended in a broken record, which may have been a confirmed payment")]
    BrokenLog,
    #[error("it was still joining the shard, or had been replaced, so the shard could confirm payments without it")]
    NoVoter,
    #[error("the shard's log has forked, or is older than the archive")]
    Outdated,
    #[error("the shard's newest log mark in the archive is damaged, so nothing shows what was confirmed")]
    RuinedMark,
    #[error("it was recorded as out, so the other replicas may have confirmed payments without it")]
    Out,
}
