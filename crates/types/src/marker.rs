//! Who owns a prefix, and the plan by which that changes.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Prefix;

/// One consensus group. Drawn at random, and never used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Default, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl fmt::Debug for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "g{:06x}", self.0 >> 40)
    }
}

/// Counts changes of ownership. For any one key, epochs only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }
}

/// "This group owns this prefix in this epoch." A marker exists only once it is committed in that group's log,
/// so any marker, however it was heard of, is a fact about the past.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Marker {
    pub prefix: Prefix,
    pub epoch: Epoch,
    pub group: GroupId,
}

impl fmt::Debug for Marker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}@{}/{:?}", self.prefix, self.epoch.0, self.group)
    }
}

/// One split or merge. However it ends, the moving prefix passes to a higher epoch, so no marker gives twice
/// and a handoff is its own id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handoff {
    /// The giver's marker when it began.
    pub giver: Marker,
    pub receiver: Receiver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Receiver {
    /// A split: a group made for the purpose takes the giver's 1-half.
    New(GroupId),
    /// A merge: the giver's 0-sibling takes all of it.
    Sibling(Marker),
}

/// A slice of the moving records and of the changes to them. The giver's log decides what each holds, so every
/// replica packs the same, and a new leader carries on where the last one stopped.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parcel {
    /// From 0, without gaps, and rising across a `Repack`.
    pub number: u64,
    /// Opens a copy: the receiver empties its staging and needs no earlier parcel.
    pub opens: bool,
    /// Packed after the seal, with nothing left to follow.
    pub closes: bool,
    pub contents: Bytes,
}

impl Handoff {
    /// The keys that change hands.
    pub fn moving(&self) -> Prefix {
        match (self.receiver, self.giver.prefix.halves()) {
            (Receiver::New(_), Some([_, upper])) => upper,
            _ => self.giver.prefix,
        }
    }

    pub fn receiving_group(&self) -> GroupId {
        match self.receiver {
            Receiver::New(group) => group,
            Receiver::Sibling(marker) => marker.group,
        }
    }

    pub fn is_split(&self) -> bool {
        matches!(self.receiver, Receiver::New(_))
    }

    /// Whether `prefix` overlaps either group.
    pub fn touches(&self, prefix: Prefix) -> bool {
        self.giver.prefix.overlaps(prefix)
            || matches!(self.receiver, Receiver::Sibling(marker) if marker.prefix.overlaps(prefix))
    }

    /// Whether `marker` proves that this handoff has been activated or aborted: nothing else raises the epoch
    /// of a moving key.
    pub fn is_ended_by(&self, marker: Marker) -> bool {
        marker.prefix.overlaps(self.moving()) && marker.epoch > self.giver.epoch
    }
}
