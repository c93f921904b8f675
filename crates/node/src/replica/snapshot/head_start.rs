//! Lets a rebooted node make a replacement's snapshot from what its own disk held, so that the leader sends only the entries since.
//!
//! The shard of the unvouched replica is the replacement's *head start*. The replacement copies it, applies the leader's entries
//! to the copy, and writes the result as a snapshot. The unvouched replica is left as it is, since an election may still need it.
//!
//! **Invariant:** a head start is used only if its log shares an entry with the leader's, and if the entries bring it to the
//! leader's digest. Until then the replacement is blank: it has logged, acknowledged and published nothing of it. So a disk that is
//! old, or has lost writes, gives a shorter head start at most, and one from another history gives none.

use std::collections::VecDeque;

use bytes::Bytes;
use ledger::{CopyId, Garbage, Restore, Shard, Slice};
use serde::{Deserialize, Serialize};
use wire::{RaftEntry, SnapshotEnd};

use super::file::{File, WINDOW};
use crate::{
    consensus::Position,
    env::{Env, wal::encode},
    group::{Change, Group},
};

/// The most entries in one slice. A step of a handoff is a short entry, and a millisecond's work.
const MAX_SLICE_ENTRIES: usize = 32;
/// A slice of entries has about so many bytes for each record that a slice of the shard would have.
const BYTES_PER_RECORD: usize = 16;
/// A slice may have so many bytes, however few records it stands for.
const MIN_SLICE_BYTES: usize = 2 << 10;
/// So many times a copy goes on to the entries that have come meanwhile. Raft sends whatever is left in one unpaced burst.
const MAX_EXTENSIONS: u32 = 2;

/// The contents of a slice of entries.
#[derive(Serialize, Deserialize)]
struct Entries {
    after: u64,
    entries: Vec<RaftEntry>,
    /// That of the leader's shard at the end of the copy. It counts only in the last slice.
    digest: u64,
}

/// The entries that a leader has yet to send. Their end moves on only a few times, so the copy ends under any load.
pub(super) struct Missing {
    after: u64,
    /// How often the end has moved on.
    extensions: u32,
    pub end: SnapshotEnd,
    digest: u64,
}

impl Missing {
    /// The member's log has entries of these `terms` from `index` on. None unless the leader still has one of them, and has applied
    /// it. By Raft's log matching, the member's earlier entries are then committed too.
    pub fn after(index: u64, terms: &[u64], group: &Group) -> Option<Missing> {
        let mut offered = (index..=group.applied.index).zip(terms);
        let (after, _) = offered.find(|&(index, &term)| group.consensus.term_at(index) == Some(term))?;
        Some(Missing::up_to_now(after, 0, group))
    }

    fn up_to_now(after: u64, extensions: u32, group: &Group) -> Missing {
        Missing { after, extensions, end: group.snapshot_end(), digest: group.shard.digest() }
    }

    pub fn is_trimmed(&self, group: &Group) -> bool {
        group.consensus.term_at(self.after).is_none()
    }

    /// The entries must not have been [trimmed](Missing::is_trimmed).
    pub fn next_slice(&mut self, records: u32, group: &Group) -> Slice {
        let (max_bytes, mut bytes) = (MIN_SLICE_BYTES.max(records as usize * BYTES_PER_RECORD), 0);
        let fits = |entry: &RaftEntry| {
            let had_room = bytes < max_bytes;
            bytes += entry.data.len();
            had_room && entry.index <= self.end.index
        };
        let entries = Vec::from_iter(group.consensus.iter_after(self.after).take(MAX_SLICE_ENTRIES).take_while(fits));
        let after = self.after;
        self.after += entries.len() as u64;
        if self.after == self.end.index && self.extensions < MAX_EXTENSIONS {
            *self = Missing::up_to_now(self.after, self.extensions + 1, group);
        }
        Slice {
            contents: encode(&Entries { after, entries, digest: self.digest }).into(),
            last: self.after == self.end.index,
        }
    }
}

/// An unvouched replica's part: the copy of its shard that its replacement takes.
pub(super) struct Donation {
    /// The leader's name for the copy that this one serves.
    nonce: u64,
    copy: CopyId,
    at: Position,
}

/// An unvouched replica, as its replacement sees it.
pub(crate) struct Donor<'a> {
    pub(super) group: &'a mut Group,
    pub(super) donation: &'a mut Option<Donation>,
}

impl Donor<'_> {
    fn begin(&mut self, nonce: u64) {
        self.cancel();
        *self.donation = Some(Donation { nonce, copy: self.group.shard.start_copy(), at: self.group.applied });
    }

    fn next_slice(&mut self, nonce: u64, records: u32) -> Option<Bytes> {
        let copy = self.donation.as_ref().filter(|it| it.nonce == nonce)?.copy;
        let slice = self.group.shard.next_slice(copy, records);
        self.donation.take_if(|_| slice.last);
        Some(slice.contents)
    }

    /// A replacement does not say when it gives up, and a copy gathers the changes of a shard that follows a leader again.
    pub fn cancel_if_changed(&mut self) {
        if self.donation.as_ref().is_some_and(|it| it.at != self.group.applied) {
            self.cancel();
        }
    }

    pub(super) fn cancel(&mut self) {
        if let Some(donation) = self.donation.take() {
            self.group.shard.cancel_copy(donation.copy);
        }
    }
}

/// A replacement's work on its head start.
pub(super) struct HeadStart {
    /// The leader's slices that are not applied yet. Its window bounds them.
    slices: VecDeque<(Bytes, Option<SnapshotEnd>)>,
    /// The entries that the donor had not applied. The leader may have dropped those that it acknowledged.
    unapplied: Vec<RaftEntry>,
    stage: Stage,
}

enum Stage {
    Unbegun,
    Copying(Box<Restore>),
    /// The shard is as of this index.
    Applying(Box<Shard>, u64),
    /// The shard is the leader's.
    Writing {
        shard: Box<Shard>,
        end: SnapshotEnd,
        copy: CopyId,
        written: u64,
    },
}

/// What one step has done.
pub(super) enum Step {
    GoesOn,
    /// It has applied one of the leader's slices, other than the last.
    Applied,
    /// The file has its last slice.
    Whole(Box<Shard>, Box<SnapshotEnd>),
    /// The donor has gone or changed, or a slice is unreadable.
    Lost,
    /// The entries did not lead to the leader's shard.
    Differs,
}

impl HeadStart {
    pub fn new() -> HeadStart {
        HeadStart { slices: VecDeque::new(), unapplied: Vec::new(), stage: Stage::Unbegun }
    }

    pub fn push(&mut self, contents: Bytes, end: Option<SnapshotEnd>) {
        self.slices.push_back((contents, end));
    }

    pub fn size(&self) -> u64 {
        match &self.stage {
            Stage::Unbegun => 0,
            Stage::Copying(restore) => restore.size(),
            Stage::Applying(shard, _) | Stage::Writing { shard, .. } => shard.size(),
        }
    }

    pub fn into_garbage(self) -> Option<Garbage> {
        match self.stage {
            Stage::Unbegun => None,
            Stage::Copying(restore) => Some(restore.into_garbage()),
            Stage::Applying(shard, _) | Stage::Writing { shard, .. } => Some(shard.into_garbage()),
        }
    }

    pub fn awaits_write(&self, file: &File) -> bool {
        matches!(self.stage, Stage::Writing { written, .. } if written < file.appended)
    }

    pub fn appended(&mut self) {
        if let Stage::Writing { written, .. } = &mut self.stage {
            *written += 1;
        }
    }

    pub fn can_step(&self, file: &File) -> bool {
        match self.stage {
            Stage::Unbegun | Stage::Copying(_) => true,
            Stage::Applying(..) => !self.slices.is_empty(),
            Stage::Writing { written, .. } => file.appended < written + WINDOW,
        }
    }

    /// It must [be able to](HeadStart::can_step). `nonce` names the leader's copy.
    pub fn step(&mut self, records: u32, nonce: u64, donor: Option<Donor>, file: &mut File, env: &mut Env) -> Step {
        let (stage, step) = match (std::mem::replace(&mut self.stage, Stage::Unbegun), donor) {
            (Stage::Unbegun, Some(mut donor)) => {
                donor.begin(nonce);
                let restore = Restore::new(env.cluster_config().max_depth, env.config.hash_secret);
                (Stage::Copying(Box::new(restore)), Step::GoesOn)
            }
            (Stage::Copying(mut restore), Some(mut donor)) => {
                match donor.next_slice(nonce, records).map(|slice| restore.absorb(&slice)) {
                    Some(Ok(Some(shard))) => {
                        self.unapplied = donor.group.consensus.entries_after(donor.group.applied.index);
                        (Stage::Applying(Box::new(shard), donor.group.applied.index), Step::GoesOn)
                    }
                    Some(Ok(None)) => (Stage::Copying(restore), Step::GoesOn),
                    Some(Err(_)) => (Stage::Copying(restore), Step::Differs),
                    None => (Stage::Copying(restore), Step::Lost),
                }
            }
            (stage @ (Stage::Unbegun | Stage::Copying(_)), None) => (stage, Step::Lost),
            (Stage::Applying(mut shard, mut index), _) => {
                let (contents, end) = self.slices.pop_front().expect("a head start took a step with no slice to apply");
                match (apply(&contents, std::mem::take(&mut self.unapplied), &mut shard, &mut index), end) {
                    (Ok(_), None) => (Stage::Applying(shard, index), Step::Applied),
                    (Ok(digest), Some(end)) if shard.digest() == digest => {
                        (Stage::Writing { copy: shard.start_copy(), shard, end, written: 0 }, Step::GoesOn)
                    }
                    (Ok(_), Some(_)) => (Stage::Applying(shard, index), Step::Differs),
                    (Err(failure), _) => (Stage::Applying(shard, index), failure),
                }
            }
            (Stage::Writing { mut shard, end, copy, written }, _) => {
                let Slice { contents, last } = shard.next_slice(copy, records);
                file.append(contents, last, env);
                if last {
                    return Step::Whole(shard, end.into());
                }
                (Stage::Writing { shard, end, copy, written }, Step::GoesOn)
            }
        };
        self.stage = stage;
        step
    }
}

/// Applies a slice to a shard that is as of `index`, after those of the donor's `own` entries that lead up to it. Returns the
/// leader's digest.
fn apply(contents: &[u8], mut own: Vec<RaftEntry>, shard: &mut Shard, index: &mut u64) -> Result<u64, Step> {
    let Entries { after, entries, digest } = postcard::from_bytes(contents).map_err(|_| Step::Lost)?;
    own.retain(|entry| entry.index <= after);
    if *index + own.len() as u64 != after {
        return Err(Step::Lost);
    }
    for entry in own.into_iter().chain(entries) {
        *index = entry.index;
        if let Change::Batch(batch) = Change::of(&entry).map_err(|_| Step::Lost)? {
            shard.apply_all(batch.at, batch.commands, drop);
        }
        if shard.is_broken() {
            return Err(Step::Differs);
        }
    }
    shard.sweep();
    Ok(digest)
}
