//! What a reader of the change feed asks one shard, and the answers.
//!
//! A shard gives events by bucket, then by feed time, then by account, and then in the order of their commits. Memory and the
//! archive both yield that order, so a place in it stays good when the records move.

use serde::{Deserialize, Serialize};

use crate::{FeedTime, Key, Prefix, Record};

/// The keys from one to another, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    pub first: Key,
    pub last: Key,
}

/// The events of some keys, from `since`, which is included, to `until`, which is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    pub keys: KeyRange,
    pub since: FeedTime,
    pub until: FeedTime,
    /// Where it starts in the first key's bucket, if some of that has been read.
    pub head: Option<Head>,
}

/// A place among one bucket's events: after so many of those that have this feed time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Head {
    pub time: FeedTime,
    pub passed: u32,
}

/// The owner of the first key answers, for as many of the keys as it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeedQuery {
    /// The cluster in which the reader has come as far as the stretch.
    pub cluster: u64,
    pub stretch: Stretch,
    pub want: Want,
}

/// Each is answered by the [`FeedAnswer`] of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Want {
    /// A linearizable read.
    Present,
    /// The shard holds the query for a moment, unless it has a record from `since` on.
    News,
    Window,
    Events {
        limit: u32,
    },
    /// Since format 6.
    Inherited,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedAnswer {
    Present(Present),
    /// Whether there may be events from `since` on. It is only a hint.
    News(bool),
    /// An `until` that keeps the stretch within a few files of the archive. Only speed depends on it.
    Window(FeedTime),
    /// The stretch's first events, and what is left of it.
    Events {
        events: Vec<Record>,
        rest: Option<Stretch>,
    },
    /// In place of `Events`: the query's cluster is another, or its stretch ends after the present, so the reader must first have its cursor judged.
    OtherCluster,
    /// `Events`, less any of a file that a salvage has given up. Since format 6, which every cluster that has such files is in.
    EventsPastGap {
        events: Vec<Record>,
        rest: Option<Stretch>,
    },
    /// What the keys up to `last` have from the query's cluster.
    Inherited {
        last: Key,
        /// As in [`Present`].
        shared: FeedTime,
        /// Every record before this was made by that cluster, though some of that one's may be missing.
        end: FeedTime,
    },
}

/// How some keys stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Present {
    /// The last of the keys that it is about.
    pub last: Key,
    pub cluster: u64,
    /// No record will ever be added before this.
    pub time: FeedTime,
    /// No record so far is after this.
    pub latest: FeedTime,
    /// Before this, the keys have the same records as they had in the query's cluster, if that is another.
    pub shared: FeedTime,
}

impl KeyRange {
    pub fn contains(self, key: Key) -> bool {
        (self.first..=self.last).contains(&key)
    }

    /// The narrowest prefix that has them all.
    pub fn cover(self) -> Prefix {
        Prefix::of(self.first, (self.first.0 ^ self.last.0).leading_zeros() as u8)
    }
}

impl From<Prefix> for KeyRange {
    fn from(prefix: Prefix) -> KeyRange {
        KeyRange { first: prefix.first(), last: prefix.last() }
    }
}

impl Stretch {
    /// Its part up to this key, which must not be before its first, and the rest if there is any.
    pub fn split_after(self, key: Key) -> (Stretch, Option<Stretch>) {
        if key >= self.keys.last {
            return (self, None);
        }
        let rest = Stretch { keys: KeyRange { first: Key(key.0 + 1), ..self.keys }, head: None, ..self };
        (Stretch { keys: KeyRange { last: key, ..self.keys }, ..self }, Some(rest))
    }

    /// Where it starts in the first key's bucket.
    pub fn start(self) -> Head {
        self.head.unwrap_or(Head { time: self.since, passed: 0 })
    }

    /// Every event that has been passed is before this.
    pub fn reach(self) -> FeedTime {
        self.head.map_or(self.since, |head| head.time.next())
    }

    /// Whether a reader could have made it. One that comes from a caller is not trusted.
    pub fn is_possible(self) -> bool {
        self.keys.first <= self.keys.last && self.since <= self.start().time && self.reach() <= self.until
    }
}
