//! A leader's copies of its shard for backups, which it streams to the archive in parts. `backup::coordinator` asks for them.
//!
//! **Invariant:** a copy is reported as stored for a cut only once every part up to that cut's ending is durable.
//!
//! A copy is a low-priority job of the node's budget, like a checkpoint's, but all of a backup's copies keep one pace. It
//! is lost with the leadership, and the next leader starts another.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use ledger::{BACKUP_CUT_STRIDE, BackupCut, BackupSlice, CopyId, Shard};
use rand::Rng;
use wire::{BackupName, CopyProgress, PartId, ShardCopy};

use super::timeouts::{ABANDONED_TIMEOUT, STEP_INTERVAL};
use crate::{
    ArchiveTask,
    env::Env,
    flow::{
        budget::{CopyJob, Priority, Slots},
        upload_size::PartLimit,
    },
    group::Group,
};

/// A part is closed at this many bytes for each record that a slice may hold, which makes it 4 MB, if not sooner.
const PART_BYTES_PER_RECORD: usize = 1600;
/// The walk waits while this many parts are not durable yet. Changes cannot wait, and go on filling parts.
const WINDOW: usize = 2;
/// A copy with this many parts in memory is dropped: the archive is slower than the shard changes.
const MAX_WAITING_PARTS: usize = 64;
/// A backup may lose this many cuts before handoffs wait for it. Most lose none, so they hold up no split.
const MAX_LOST_CUTS: u32 = 8;

#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<BackupName, Upload>);

struct Upload {
    copy: CopyId,
    job: CopyJob,
    /// The first part that is not durable yet.
    next: PartId,
    /// The closed parts from that one on. The first is with the driver.
    waiting: VecDeque<Vec<Bytes>>,
    open: Vec<Bytes>,
    open_bytes: usize,
    /// When the first of the waiting parts went to the driver, and the size that the link is thought to carry in good time.
    sent: Duration,
    part_limit: PartLimit,
    /// Each with the number of the part that holds its ending. None is ever dropped, since the backup may be about to ask
    /// for it. A run of cuts that end in one part is kept as one.
    cuts: Vec<(BackupCut, u32)>,
    asked: Duration,
    /// The latest cut that was asked for, and how many were before it.
    wanted: u64,
    lost_cuts: u32,
    failure: Option<String>,
}

impl Uploads {
    /// Starts this backup's copy if need be, and says how it stands.
    pub fn ask(&mut self, backup: BackupName, cut: u64, group: &mut Group, env: &mut Env) -> CopyProgress {
        let upload = self.0.entry(backup).or_insert_with(|| Upload::new(backup, group, env));
        upload.asked = env.now;
        upload.lost_cuts += u32::from(0 < upload.wanted && upload.wanted < cut);
        upload.wanted = upload.wanted.max(cut);
        upload.gather(&mut group.shard, env);
        let Some(reason) = upload.failure.take() else { return upload.progress(cut, &group.shard, env) };
        self.end(backup, &mut group.shard);
        CopyProgress::Failed(reason)
    }

    /// Whether a backup keeps losing its cut. Each handoff makes a shard with no copy, or keys with no owner, so among
    /// enough shards it would never find one unless they began none for a moment.
    pub fn need_a_lull(&self) -> bool {
        self.0.values().any(|upload| upload.lost_cuts >= MAX_LOST_CUTS)
    }

    pub fn end(&mut self, backup: BackupName, shard: &mut Shard) {
        if let Some(upload) = self.0.remove(&backup) {
            shard.cancel_copy(upload.copy);
        }
    }

    pub fn end_all(self, shard: &mut Shard) {
        self.0.into_values().for_each(|upload| shard.cancel_copy(upload.copy));
    }

    pub fn advance(&mut self, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        for (_, abandoned) in self.0.extract_if(.., |_, upload| env.now - upload.asked > ABANDONED_TIMEOUT) {
            group.shard.cancel_copy(abandoned.copy);
        }
        self.0
            .values_mut()
            .filter(|upload| upload.failure.is_none())
            .for_each(|upload| upload.advance(group, slots, env));
    }

    pub fn written(&mut self, part: PartId, result: &Result<(), String>, env: &mut Env) {
        let Some(upload) = self.0.get_mut(&part.backup).filter(|upload| upload.next == part) else { return };
        if let Err(reason) = result {
            upload.failure = Some(reason.clone());
        } else {
            let bytes = upload.waiting.pop_front().iter().flatten().map(Bytes::len).sum();
            upload.part_limit.note(bytes, env.now.saturating_sub(upload.sent));
            upload.next.number += 1;
            upload.write_next(env);
        }
    }
}

impl Upload {
    fn new(backup: BackupName, group: &mut Group, env: &mut Env) -> Upload {
        Upload {
            copy: group.shard.start_backup(BACKUP_CUT_STRIDE),
            job: CopyJob::new(group.inflow()),
            next: PartId { backup, copy: env.rng.random(), number: 0 },
            waiting: VecDeque::new(),
            open: Vec::new(),
            open_bytes: 0,
            sent: env.now,
            part_limit: PartLimit::default(),
            cuts: Vec::new(),
            asked: env.now,
            wanted: 0,
            lost_cuts: 0,
            failure: None,
        }
    }

    fn advance(&mut self, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        if let Some(records) = slots.next_step(&mut self.job, Priority::Low, group.inflow(), env) {
            let is_walking = self.waiting.len() < WINDOW && !group.shard.is_ready_for_cut(self.copy);
            group.shard.step_backup(self.copy, if is_walking { records } else { 0 });
            self.job.job.rest(env.now + STEP_INTERVAL);
        }
        self.gather(&mut group.shard, env);
    }

    /// Puts the shard's new slices into parts.
    fn gather(&mut self, shard: &mut Shard, env: &mut Env) {
        for BackupSlice { contents, ends } in shard.take_backup_slices(self.copy) {
            if let Some(cut) = ends {
                self.note_cut(cut);
            }
            self.open_bytes += contents.len();
            self.open.push(contents);
            // While the walk waits only changes come, and a busy shard's would soon fill too many small parts.
            let fills_link = self.open_bytes >= self.part_limit.bytes() && self.waiting.len() < WINDOW;
            if fills_link || self.open_bytes >= env.config.limits.slice_records as usize * PART_BYTES_PER_RECORD {
                self.close_part(env);
            }
        }
        if self.waiting.len() > MAX_WAITING_PARTS {
            self.failure = Some("the archive is slower than a shard changes".into());
        }
    }

    fn note_cut(&mut self, cut: BackupCut) {
        let open = self.open_part();
        match self.cuts.last_mut() {
            Some((run, part))
                if (*part, run.marker, run.numbers.end() + 1) == (open, cut.marker, *cut.numbers.start()) =>
            {
                run.numbers = *run.numbers.start()..=*cut.numbers.end();
            }
            _ => self.cuts.push((cut, open)),
        }
    }

    fn progress(&mut self, cut: u64, shard: &Shard, env: &mut Env) -> CopyProgress {
        let Some(&(BackupCut { marker, .. }, last)) = self.cuts.iter().find(|(it, _)| it.numbers.contains(&cut)) else {
            return if shard.is_ready_for_cut(self.copy) { CopyProgress::Ready } else { CopyProgress::Copying };
        };
        if last < self.next.number {
            return CopyProgress::Stored(ShardCopy { marker, id: self.next.copy, parts: last + 1 });
        }
        if last == self.open_part() {
            self.close_part(env);
        }
        CopyProgress::Storing(marker)
    }

    fn open_part(&self) -> u32 {
        self.next.number + self.waiting.len() as u32
    }

    fn close_part(&mut self, env: &mut Env) {
        self.waiting.push_back(std::mem::take(&mut self.open));
        self.open_bytes = 0;
        if self.waiting.len() == 1 {
            self.write_next(env);
        }
    }

    fn write_next(&mut self, env: &mut Env) {
        self.sent = env.now;
        if let Some(slices) = self.waiting.front() {
            env.use_archive(ArchiveTask::WritePart(self.next, slices.clone()));
        }
    }
}
