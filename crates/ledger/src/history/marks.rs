//! Marks, by which a shard can tell that it has been put back to an older state than its archive has seen.
//!
//! Every key has a number, which moves with the key in handoffs. Before a file is written, the numbers of its shard's
//! keys are raised through the log, and an [`ArchiveMark`] that says so is stored in the archive.
//!
//! **Invariant:** a mark is stored only after it is committed, and it is committed after every record of its file. So
//! a state that lacks any record of the archive is behind one of its marks, and a shard's latest state is behind none,
//! whether or not the file was ever written or named.
//!
//! An old copy's log may end in a mark that was never committed, and that the copy commits when it is put back. So a
//! number must not merely be higher than those committed: it is also higher than any that it overwrote. Whoever overwrote
//! an entry led in a later term of the same epoch, or in a later epoch, and [`Shard::next_mark`] grows with both.

use serde::{Deserialize, Serialize};

use crate::{Applied, Epoch, Key, Prefix, Refusal, Shard, Stream};

/// The numbers are kept as this stream's cursor. No shard has this as its lowest key, so it carries no receipts.
pub const MARKS: Stream = Stream(Key(u64::MAX));

/// Each epoch's numbers begin at the epoch, shifted by this many bits. That leaves room for 16 million epochs, and in each
/// for ten million files at a term of 100,000.
const EPOCH_SHIFT: u32 = 40;

/// "Every key under this prefix has reached this number."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveMark {
    pub prefix: Prefix,
    pub number: u64,
}

impl ArchiveMark {
    /// The epoch of the shard that made it.
    pub fn epoch(self) -> Epoch {
        Epoch(self.number >> EPOCH_SHIFT)
    }
}

/// Which marks a shard must be compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkQuery {
    /// Those of any of these keys.
    pub keys: Prefix,
    /// One of them with this number, or a higher, fails the comparison whatever the others say.
    pub decisive: u64,
}

impl MarkQuery {
    pub const ALL: MarkQuery = MarkQuery { keys: Prefix::ROOT, decisive: u64::MAX };
}

impl Shard {
    /// A split's new group asks about the keys that it waits for.
    pub fn mark_query(&self) -> MarkQuery {
        let own = self.marker().map(|marker| (marker.prefix, marker.epoch));
        let awaited = self.taking().map(|taking| taking.handoff()).map(|it| (it.moving(), it.giver.epoch));
        own.or(awaited).map_or(MarkQuery::ALL, |(keys, epoch)| MarkQuery {
            keys,
            decisive: ((epoch.0 + 1) << EPOCH_SHIFT).max(self.cursors.highest(MARKS, keys) + 1),
        })
    }

    /// The mark that the leader of a Raft term commits before its next file. None unless the shard serves.
    pub fn next_mark(&self, term: u64) -> Option<ArchiveMark> {
        let (prefix, epoch) = (self.served()?, self.marker()?.epoch);
        Some(ArchiveMark { prefix, number: self.cursors.highest(MARKS, prefix).max(epoch.0 << EPOCH_SHIFT) + term })
    }

    /// Whether it serves all of the mark's keys, and all have reached it.
    pub fn has_committed(&self, mark: ArchiveMark) -> bool {
        self.served().is_some_and(|served| served.covers(mark.prefix)) && !self.is_behind(mark)
    }

    /// Whether any key that it serves has yet to reach the mark. That is true of a replica that merely lags, too.
    pub fn is_behind(&self, mark: ArchiveMark) -> bool {
        let keys = self.served().or(self.loading().map(|loading| loading.plan.marker.prefix));
        keys.is_some_and(|keys| self.lacks(keys, mark))
    }

    /// Whether it has sealed all of its keys for a merge, and one of them has since reached the mark elsewhere.
    pub fn is_overtaken(&self, mark: ArchiveMark) -> bool {
        self.served().is_none() && self.marker().is_some_and(|marker| self.lacks(marker.prefix, mark))
    }

    /// Whether it is a split's new group that waits for its keys, and one of them has reached the mark after that split ended.
    /// It is then an old copy, or the split was aborted. Marks of formats 1 and 2 may name no epoch, and so never show this.
    pub fn has_missed_its_split(&self, mark: ArchiveMark) -> bool {
        self.taking().map(|taking| taking.handoff()).is_some_and(|handoff| {
            handoff.is_split()
                && handoff.moving().intersection(mark.prefix).is_some()
                && mark.epoch() > handoff.giver.epoch
        })
    }

    fn lacks(&self, keys: Prefix, mark: ArchiveMark) -> bool {
        keys.intersection(mark.prefix).is_some_and(|shared| self.cursors.lowest(MARKS, shared) < mark.number)
    }

    /// Whether its log has been shown to lack what the archive holds. It then refuses every command, for ever.
    pub fn is_outdated(&self) -> bool {
        self.is_outdated
    }

    pub(crate) fn mark(&mut self, mark: ArchiveMark) -> Result<Applied, Refusal> {
        self.served().filter(|served| served.covers(mark.prefix)).ok_or(Refusal::NotOwner)?;
        self.cursors.raise(MARKS, mark.prefix, mark.number);
        Ok(Applied::Done)
    }

    /// The mark was read from the archive before this command was proposed, so a sound log has it earlier.
    pub(crate) fn compare(&mut self, mark: ArchiveMark) -> Result<Applied, Refusal> {
        self.is_outdated = self.is_behind(mark);
        Ok(Applied::Done)
    }
}
