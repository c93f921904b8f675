//! What the archive keeps when it stands in for a voter.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use types::GroupId;

use super::member::ReplicaId;

/// Names a log up to one of its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub term: u64,
    pub index: u64,
    /// It tells apart two logs that have other entries in the same term. None if only a snapshot holds them.
    pub digest: Option<u64>,
}

/// The archive's vote for a leader, and its acknowledgement of a log. A group's marks are numbered, and each number is taken once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    pub number: u64,
    pub term: u64,
    pub leader: ReplicaId,
    /// It covers every entry that was committed with the archive's help.
    pub tip: Tip,
}

types::extensible! {
    /// The record of a rebuild. The tip is committed, and its roster has a voter that joined after the survivor began to lead alone.
    /// So a log that lacks it must never lead again, however many voters it has.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Rebuilt {
        pub group: GroupId,
        pub tip: Tip,
    }
}

impl Rebuilt {
    /// Keeps each group's latest tip. Returns whether that is this one, and is new.
    pub fn add_to(self, tips: &mut BTreeMap<GroupId, Tip>) -> bool {
        let is_news = tips.get(&self.group).is_none_or(|known| known.index < self.tip.index);
        tips.extend(is_news.then_some((self.group, self.tip)));
        is_news
    }
}
