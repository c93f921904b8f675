//! Raft's `Storage`: the latest entries of one replica's log, in memory. The disk is read only at start-up.
//!
//! **Invariant:** the applied entries that all of a node's replicas keep for lagging members, or until they are shipped, fit in one
//! budget, however long a member or the archive is away. Replicas divide it by the rule of [`Share`]. A member that is further behind gets
//! a snapshot, and so does the archive.

use std::collections::VecDeque;

use raft::{
    GetEntriesContext, RaftState, Storage, StorageError,
    eraftpb::{Entry, Snapshot},
};

use wire::{Claim, Share, Tip};

use super::digest::Digest;
use crate::env::Env;

/// The budget is one part in this many of the node's memory, or what one replica may keep if that is more.
const MEMORY_PER_BUDGET: u64 = 8;

/// A leader may keep so many times as much for the archive. A new group imports a whole shard within seconds.
const UNSHIPPED_PER_LIMIT: usize = 4;

/// A tail keeps room for so many entries, which is more than it holds while every member keeps up.
const MIN_SLOTS: usize = 256;

pub(super) type Raft = raft::Raft<Tail>;

/// A place in a group's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Position {
    pub index: u64,
    pub term: u64,
}

pub(super) struct Tail {
    initial: RaftState,
    /// The entry before the first that is held.
    trimmed: Position,
    trimmed_digest: Digest,
    /// Boxed, since a queue has up to four slots for each entry, and one large block is seldom of use again once it is freed.
    entries: VecDeque<Box<(Entry, Digest)>>,
    bytes: usize,
    /// Its part of the node's budget.
    claim: Option<Claim>,
    /// The archive needs no entry up to this one.
    pub shipped: u64,
}

impl Tail {
    pub fn new(initial: RaftState, trimmed: Position) -> Tail {
        Tail {
            initial,
            trimmed,
            trimmed_digest: Digest::default(),
            entries: VecDeque::new(),
            bytes: 0,
            claim: None,
            shipped: 0,
        }
    }

    /// Appends an entry, first truncating any entries at or after its index.
    pub fn push(&mut self, entry: Entry) {
        self.truncate(entry.index);
        assert_eq!(entry.index, self.last() + 1, "an appended entry would leave a gap in the log");
        self.bytes += size(&entry);
        let digest = self.digest_at(self.last()).expect("a log has no end").then(&entry);
        self.entries.push_back(Box::new((entry, digest)));
    }

    /// Drops the entry at this index, and all that follow it.
    pub fn truncate(&mut self, index: u64) {
        while let Some(dropped) = self.entries.pop_back_if(|last| last.0.index >= index) {
            self.bytes -= size(&dropped.0);
        }
    }

    /// Drops applied entries from the front: those that every member and the archive have, and then any that exceed its share of the budget.
    pub fn trim(&mut self, applied: u64, replicated: u64, leads: bool, env: &Env) {
        self.claim = None;
        let (most, memory) = (env.config.limits.tail_bytes, env.config.memory_bytes);
        let capacity = Share::capacity_for(most).max((memory / MEMORY_PER_BUDGET) as usize);
        let share = Share::max_alone(capacity.saturating_sub(env.kept_log.held()));
        let shipped = if env.ships_log() { self.shipped } else { u64::MAX };
        while let Some(first) = self.entries.pop_front_if(|first| {
            let index = first.0.index;
            let most = if leads && index > shipped { most.saturating_mul(UNSHIPPED_PER_LIMIT) } else { most };
            index <= applied && (index <= replicated.min(shipped) || self.bytes > most.min(share))
        }) {
            let (entry, digest) = *first;
            self.bytes -= size(&entry);
            self.trimmed = Position { index: entry.index, term: entry.term };
            self.trimmed_digest = digest;
        }
        // The slots of a long tail would otherwise outlast its entries, outside any budget.
        if self.entries.capacity() > MIN_SLOTS.max(4 * self.entries.len()) {
            self.entries.shrink_to(MIN_SLOTS.max(2 * self.entries.len()));
        }
        self.claim = (self.trimmed.index < applied).then(|| env.kept_log.claim(self.bytes));
    }

    /// The digest up to this entry, if it is held or is the one before the first.
    pub fn digest_at(&self, index: u64) -> Option<Digest> {
        match index.checked_sub(self.trimmed.index)? {
            0 => Some(self.trimmed_digest),
            place => self.entries.get(place as usize - 1).map(|it| it.1),
        }
    }

    pub fn learn_trimmed_digest(&mut self, tip: Tip) {
        if self.trimmed_digest.encode().is_none() && tip.digest.is_some() && tip.index == self.trimmed.index {
            self.trimmed_digest = Digest::decode(tip.digest);
            let mut before = self.trimmed_digest;
            for (entry, digest) in self.entries.iter_mut().map(Box::as_mut) {
                *digest = before.then(entry);
                before = *digest;
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.trimmed.index + 1)? as usize).map(|it| &it.0)
    }

    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.trimmed.index) as usize..).map(|it| &it.0)
    }

    fn last(&self) -> u64 {
        self.trimmed.index + self.entries.len() as u64
    }
}

fn size(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl Storage for Tail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.trimmed.index {
            return Err(StorageError::Compacted.into());
        }
        // Raft wants at least one entry, so the one that crosses the limit is included.
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let fits = |entry: &&Entry| {
            let had_room = bytes <= max_bytes;
            bytes += size(entry) as u64;
            had_room && entry.index < high
        };
        Ok(self.after(low - 1).take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.trimmed.index).ok_or(StorageError::Compacted)? {
            0 => Ok(self.trimmed.term),
            ahead => Ok(self.entries.get(ahead as usize - 1).ok_or(StorageError::Unavailable)?.0.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    /// Snapshots are streamed beside Raft, not through it: see `replica::snapshot`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{env::wal::Wal, testing};

    #[test]
    fn a_tail_that_was_long_gives_back_its_slots() {
        let env = Env::new(testing::config("a"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
        let mut tail = Tail::new(RaftState::default(), Position::default());
        (1..=100_000).for_each(|index| tail.push(Entry { index, term: 1, ..Entry::default() }));
        for (replicated, most) in [(90_000, 40_000), (100_000, MIN_SLOTS)] {
            tail.shipped = replicated;
            tail.trim(100_000, replicated, false, &env);
            assert!(tail.entries.capacity() <= most, "it keeps {} slots", tail.entries.capacity());
        }
    }
}
