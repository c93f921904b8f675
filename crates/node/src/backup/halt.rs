//! A node that a salvage has halted, and the copies that it makes of its replicas.
//!
//! **Invariant:** a halted node never logs, applies or acknowledges another entry, in this run or any later one. It says that it
//! has halted only once that is on its disk. So its replicas hold all that it has ever acknowledged, and every copy is the same.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use ledger::CopyId;
use rand::Rng;
use wire::{Answer, BackupName, Format, LogEnd, Note, PartId, ReplicaId, SalvageAnswer, StoredCopy, TokenId};

use crate::{
    ArchiveTask,
    env::{Env, wal::Record},
    flow::upload_size::PartLimit,
    group::{Change, Group},
};

/// As large as a backup's parts grow.
const MAX_PART_BYTES: usize = 4 << 20;

/// What a node keeps for a salvage.
#[derive(Default)]
pub(crate) struct Salvage {
    pub halt: Option<Halt>,
    /// The tokens that have asked for a step while a quorum could still say that they were valid.
    pub operators: BTreeSet<TokenId>,
    /// Where the driver reaches the archive.
    pub archive: Option<Arc<str>>,
}

pub(crate) struct Halt {
    /// The one in which the cluster has served.
    pub format: Format,
    /// The write to the log that holds the halt.
    write: u64,
    /// Each run of a salvage has copies of its own, so that two at once do not disturb each other.
    uploads: BTreeMap<(ReplicaId, BackupName), Upload>,
}

/// One part is with the driver at a time, unless it has failed or is complete.
struct Upload {
    /// None once the shard's last slice has been cut.
    copy: Option<CopyId>,
    tail: VecDeque<Bytes>,
    /// The first part that is not durable yet.
    next: PartId,
    /// When that part went to the driver, and its size. None if no part is left.
    sent: Option<(Duration, usize)>,
    part_limit: PartLimit,
    failure: Option<String>,
}

impl Halt {
    pub fn begin(format: Format, env: &mut Env) -> Halt {
        Halt { write: env.wal.append(&Record::Halted(format)), ..Halt::recalled(format, env) }
    }

    /// For a node that finds the halt in its log.
    pub fn recalled(format: Format, env: &mut Env) -> Halt {
        env.output.note(Note::Halted);
        // The driver then watches the archive, and so sees a restore replace the cluster.
        env.use_archive(ArchiveTask::Check);
        Halt { format, write: 0, uploads: BTreeMap::new() }
    }

    pub fn is_durable(&self, env: &Env) -> bool {
        env.wal.is_synced(self.write)
    }

    /// Starts the replica's copy if need be, and says how it stands.
    pub fn copy(&mut self, backup: BackupName, group: &mut Group, env: &mut Env) -> Answer {
        let name = (group.consensus.id(), backup);
        if let Some((_, Upload { copy, failure: Some(reason), .. })) =
            self.uploads.extract_if(name..=name, |_, upload| upload.failure.is_some()).next()
        {
            copy.into_iter().for_each(|copy| group.shard.cancel_copy(copy));
            return Answer::Conflict(reason);
        }
        let upload = self.uploads.entry(name).or_insert_with(|| Upload::start(backup, group, env));
        let copied = StoredCopy { backup, id: upload.next.copy, parts: upload.next.number };
        Answer::Salvage(if upload.sent.is_some() { SalvageAnswer::Copying } else { SalvageAnswer::Copied(copied) })
    }

    pub fn part_written(&mut self, part: PartId, result: &Result<(), String>, group: &mut Group, env: &mut Env) {
        let Some(upload) = self.uploads.get_mut(&(group.consensus.id(), part.backup)).filter(|it| it.next == part)
        else {
            return;
        };
        upload.failure = result.clone().err();
        if let Some((sent, bytes)) = upload.sent.filter(|_| result.is_ok()) {
            upload.part_limit.note(bytes, env.now.saturating_sub(sent));
            upload.next.number += 1;
            upload.write_next(group, env);
        }
    }
}

impl Upload {
    fn start(backup: BackupName, group: &mut Group, env: &mut Env) -> Upload {
        let entries = group.consensus.entries_after(group.applied.index).into_iter();
        let mut upload = Upload {
            copy: Some(group.shard.start_copy()),
            tail: entries
                .filter(|it| !it.changes_roster && !it.data.is_empty() && !crate::is_about_backing(&it.data))
                .map(|it| it.data)
                .collect(),
            next: PartId { backup, copy: env.rng.random(), number: 0 },
            sent: None,
            part_limit: PartLimit::default(),
            failure: None,
        };
        upload.write_next(group, env);
        upload
    }

    fn write_next(&mut self, group: &mut Group, env: &mut Env) {
        let (mut slices, mut bytes) = (Vec::new(), 0);
        while bytes < self.part_limit.bytes().min(MAX_PART_BYTES) {
            let slice = self.copy.map(|copy| group.shard.next_slice(copy, env.config.limits.slice_records));
            self.copy.take_if(|_| slice.as_ref().is_some_and(|slice| slice.last));
            let Some(slice) = slice.map(|slice| slice.contents).or_else(|| self.tail.pop_front()) else { break };
            bytes += slice.len();
            slices.push(slice);
        }
        self.sent = (bytes > 0).then_some((env.now, bytes));
        if bytes > 0 {
            env.use_archive(ArchiveTask::WritePart(self.next, slices));
        }
    }
}

pub(crate) fn log_end(group: &Group) -> LogEnd {
    let entries = group.consensus.entries_after(group.applied.index);
    let last = entries.last().map_or((group.applied.term, group.applied.index), |entry| (entry.term, entry.index));
    let changes = entries.iter().filter(|entry| entry.changes_roster).flat_map(Change::of);
    let rosters = changes.filter_map(|change| if let Change::Roster(roster) = change { Some(roster) } else { None });
    LogEnd { last, rosters: rosters.collect() }
}
