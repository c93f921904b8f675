//! The object store. Tasks take time, end in any order, and are lost with the process that started them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use client::{Commit, PayError};
use ledger::{
    ArchiveMark, Contents, Day, Excerpt, FileId, GroupId, MarkQuery, Query, Rejection, Row, Rows, Terms, Transfer,
    Wanted,
};
use node::{ArchiveResult, ArchiveTask, Event, Founding};
use rand::{Rng, rngs::SmallRng};
use wire::{BackupName, LogMark, Manifest, PartId};

use super::{Fault, Party, World, network::up_to, slow_store};
use crate::Path;

/// The simulator makes no Parquet, so it takes each row to be about as large as in a real file.
const ROW_BYTES: u64 = 40;

/// Each part of a read fetches one group of rows, which has this many at most. That is the worst case, in which no filter
/// or cache helps.
const GROUP_ROWS: usize = 4096;

/// The server gives an upload up after this long.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(30);

pub type Files = BTreeMap<FileId, Contents>;

#[derive(Clone, Default)]
pub struct Backups {
    pub parts: BTreeMap<PartId, Vec<Bytes>>,
    pub manifests: BTreeMap<BackupName, Manifest>,
    pub salvaged: BTreeSet<BackupName>,
    /// The parts in the archive that this world was restored from.
    pub inherited: BTreeMap<PartId, Vec<Bytes>>,
}

impl Backups {
    fn complete(&mut self, manifest: Manifest) {
        for part in manifest.shards.iter().flat_map(|shard| manifest.parts(shard)) {
            assert!(self.parts.contains_key(&part), "a manifest names {part:?}, which has not been written");
        }
        self.manifests.insert(manifest.name, manifest);
    }
}

/// One request to the store. The parts of a read are fetched one after another, as the busiest driver would.
pub struct ArchiveRequest {
    task: ArchiveTask,
    part: usize,
    /// It is an upload that the link is too narrow to carry in time.
    times_out: bool,
}

/// The queries that files were read for, and which of them a first attempt has been committed after.
#[derive(Default)]
pub struct LookUps {
    asked: BTreeSet<Query>,
    late: BTreeSet<Query>,
    refunded: BTreeSet<Query>,
}

/// As the server's first.
const LOOK_TIMEOUT: Duration = Duration::from_secs(20);

impl World {
    pub(super) fn count_late_key(&mut self, transfer: Transfer, replayed: bool) {
        let (LookUps { asked, late, .. }, query) =
            (&mut self.look_ups, Query::Outcome { payer: transfer.from, id: transfer.id });
        self.coverage.count_if(replayed && late.contains(&query), Path::LateKeyReplayed);
        self.coverage.count_if(!replayed && asked.contains(&query) && late.insert(query), Path::LateFirstAttempt);
    }

    pub(super) fn count_terms(&mut self, transfer: Transfer, terms: &Terms, paid: &Result<Commit, PayError>) {
        let mark = |id| Query::RefundMark { refunder: transfer.from, payer: transfer.to, id };
        let was_looked_up = terms.refund_of.is_some_and(|id| self.look_ups.asked.contains(&mark(id)));
        if let Ok(commit) = paid {
            let (rules, paid) = (terms.rules(), commit.paid(transfer.amount));
            self.coverage.count_if(
                rules.up_to && commit.unpaid > 0,
                if commit.replayed { Path::RulingReplayed } else { Path::PaidInPart },
            );
            self.coverage.count_if(rules.closes, if paid > 0 { Path::Swept } else { Path::NothingSwept });
            let effects = commit.effects();
            let is_pocketed = effects.credited.named().next().is_some();
            self.coverage.count_if(effects.drawn.iter().count() > 1, Path::DrewOnSeveralPockets);
            self.coverage.count_if(is_pocketed && terms.refund_of.is_some(), Path::RefundedToAPocket);
            self.coverage.count_if(is_pocketed && rules.closes, Path::SweptPockets);
            self.coverage.count_if(effects.owed > 0, Path::FareOwed);
            self.coverage.count_if(effects.still_held > 0, Path::CapturedInPart);
            let is_another =
                !commit.replayed && terms.refund_of.is_some_and(|id| !self.look_ups.refunded.insert(mark(id)));
            self.coverage.count_if(is_another && was_looked_up, Path::RefundedAgainAfterALookUp);
        }
        match paid {
            Ok(Commit { receipt, replayed: false, .. }) => {
                let fees = if receipt.is_some() { Path::FeesOnReceipts } else { Path::FeesInOneStep };
                self.coverage.count_if(!terms.fees.is_empty(), fees);
                self.coverage.count_if(terms.refund_of.is_some(), Path::Refunded);
                self.coverage.count_if(was_looked_up, Path::RefundedAfterALookUp);
            }
            Err(PayError::Rejected { reason: Rejection::AlreadyRefunded, .. }) => {
                self.coverage.count_if(was_looked_up, Path::MarkFoundInArchive)
            }
            _ => {}
        }
    }

    /// Every row of every file, whether or not a shard ever named it.
    pub(crate) fn archived_rows(&self) -> impl Iterator<Item = &Row> {
        self.archive.values().flat_map(Contents::rows)
    }

    /// The rows of the largest file.
    pub fn most_rows_in_a_file(&self) -> usize {
        self.archive.values().map(|file| file.rows().count()).max().unwrap_or(0)
    }

    pub(super) fn start_archive_task(&mut self, node: usize, task: ArchiveTask) {
        // Every run makes this claim, so a store that has no fault answers it at once, and no seed's course depends on it.
        if let ArchiveTask::ClaimFounding(boot) = task
            && self.archive_trouble(node, &task).is_none()
        {
            let result = ArchiveResult::Founding(Some(self.claim_founding(boot)));
            return self.hosts[node].tell(self.now, Event::Archive(result));
        }
        self.start_archive_request(node, ArchiveRequest { task, part: 0, times_out: false });
    }

    fn claim_founding(&mut self, boot: wire::Boot) -> Founding {
        if *self.founding_boot.get_or_insert(boot) == boot { Founding::Claimed } else { Founding::Taken }
    }

    fn start_archive_request(&mut self, node: usize, mut request: ArchiveRequest) {
        let slowest = self.archive_trouble(node, &request.task).map_or(self.shape.disk_latency, |(delay, _)| delay);
        let (queued, deadline) = (self.archive_pipe, self.now + UPLOAD_TIMEOUT);
        let mut carried = self.shape.capacity.archive_bandwidth.map_or(self.now, |bandwidth| {
            self.archive_pipe.carry(self.now, self.rows_moved(&request) as u64 * ROW_BYTES, bandwidth)
        });
        if carried > deadline
            && matches!(
                request.task,
                ArchiveTask::Write { .. } | ArchiveTask::WritePart(..) | ArchiveTask::WriteSegment(..)
            )
        {
            (self.archive_pipe, carried, request.times_out) = (queued.busy_until(deadline), deadline, true);
        }
        if self.has_slow_store {
            let parts =
                if let ArchiveTask::Read { parts, .. } = &request.task { parts.len() - request.part } else { 1 };
            let together = 0..parts.clamp(1, self.parts_at_once());
            carried += together.map(|_| slow_store::latency(&request.task, self.rng_for(&request.task))).max().unwrap();
        }
        let mut due = carried + self.shape.network_latency + up_to(self.rng_for(&request.task), slowest);
        if matches!(request.task, ArchiveTask::LookAtFence { .. }) && due > self.now + LOOK_TIMEOUT {
            (due, request.times_out) = (self.now + LOOK_TIMEOUT, true);
        }
        if self.verbosity > 1 {
            let task = match &request.task {
                ArchiveTask::Read { query, parts } => format!("Read {} of {} for {query:?}", request.part, parts.len()),
                task => format!("{task:?}").chars().take(120).collect(),
            };
            self.trace(|| format!("  n{node} > store, for {:?}: {task}", due - self.now));
        }
        self.hosts[node].process.as_mut().expect("it has just had its turn").start_archive_task(due, request);
    }

    /// The archive's reader has eight of a round's parts under way. Here the next eight wait for the slowest of those.
    fn parts_at_once(&self) -> usize {
        if self.has_slow_store { 8 } else { 1 }
    }

    pub(super) fn finish_archive_task(&mut self, node: usize) {
        let ArchiveRequest { task, part, times_out } =
            self.hosts[node].process.as_mut().expect("it was due").finish_archive_task();
        let failing = self.archive_trouble(node, &task).map_or(0.0, |(_, failing)| failing);
        let result = if self.rng_for(&task).random_bool(failing) || times_out {
            Err("the store is down".to_string())
        } else {
            Ok(())
        };
        let part = part + self.parts_at_once();
        if result.is_ok() && matches!(&task, ArchiveTask::Read { parts, .. } if part < parts.len()) {
            return self.start_archive_request(node, ArchiveRequest { task, part, times_out });
        }
        if let ArchiveTask::LookAtFence { since, leaps } = task {
            if let Some(errand) = leaps.filter(|_| result.is_ok()) {
                errand.new.into_iter().for_each(|it| it.add_to(&mut self.leases.leaps));
                self.hosts[node].tell(self.now, Event::Archive(ArchiveResult::Leaps(self.leases.leaps.clone())));
            }
            let shown = result.is_ok().then(|| self.read_store_clock());
            self.hosts[node].tell(self.now, Event::Archive(ArchiveResult::StoreTime { since, shown }));
            let found = result.is_ok().then(|| self.leases.rebuilds());
            self.hosts[node].tell(self.now, Event::Archive(ArchiveResult::Rebuilds { since: since.elapsed, found }));
        }
        if let Some(refusal) = refusal(&task).filter(|_| result.is_ok() && self.fence.is_some()) {
            return self.hosts[node].tell(self.now, Event::Archive(refusal));
        }
        let result = match task {
            ArchiveTask::Check => ArchiveResult::Checked(result),
            ArchiveTask::LookAtFence { .. } if result.is_ok() && self.leases.is_halted => ArchiveResult::Halted,
            ArchiveTask::LookAtFence { since, .. } => {
                ArchiveResult::Lease(result.map(|()| self.grant_lease(node, since)))
            }
            ArchiveTask::RecordRebuilds(rebuilds) => {
                if result.is_ok() || self.rng.random() {
                    rebuilds.iter().for_each(|it| _ = it.add_to(&mut self.leases.rebuilt));
                }
                ArchiveResult::RebuildsRecorded(result.map(|()| rebuilds))
            }
            ArchiveTask::FindRebuilds { since } => {
                ArchiveResult::Rebuilds { since, found: result.is_ok().then(|| self.leases.rebuilds()) }
            }
            ArchiveTask::FindOwner => ArchiveResult::Owner(result.is_ok().then_some(self.cluster)),
            ArchiveTask::FindClaim => ArchiveResult::Founding(
                result.ok().map(|()| self.founding_boot.map_or(Founding::Unclaimed, |_| Founding::Taken)),
            ),
            ArchiveTask::ClaimFounding(boot) => {
                ArchiveResult::Founding(result.ok().map(|()| self.claim_founding(boot)))
            }
            // A reverted machine draws the same names again. The real store refuses one that is taken by other contents.
            ArchiveTask::Write { files, .. }
                if (self.invariants.are_void || self.harm.was_reverted(node))
                    && files.iter().any(|(file, _)| self.archive.contains_key(file)) =>
            {
                ArchiveResult::Written(files[0].0, Err("the name is taken".into()))
            }
            ArchiveTask::Write { files, mark, .. } => {
                self.coverage.count(if result.is_ok() { Path::FileWritten } else { Path::FileNotWritten });
                let (file, stored_before) = (files[0].0, self.archive.len());
                for (file, contents) in files {
                    let stray = contents.rows().find(|row| Day::of(row.record.at) != file.day());
                    assert!(stray.is_none(), "file {file} is of another day than its {stray:?}");
                    // It may be only the answer that is lost.
                    if result.is_ok() || self.rng.random() {
                        assert!(self.archive.insert(file, contents).is_none(), "file {file} was written twice");
                        self.unsynced.files.extend(result.is_err().then_some(file));
                    }
                }
                // The mark is stored first, so it may be there without its files.
                if self.archive.len() > stored_before || self.rng.random() {
                    self.store_mark(mark, result.is_ok());
                }
                ArchiveResult::Written(file, result)
            }
            ArchiveTask::WriteMark { mark, .. } => {
                if result.is_ok() || self.rng.random() {
                    self.store_mark(mark, result.is_ok());
                }
                ArchiveResult::MarkWritten(mark, result)
            }
            ArchiveTask::ReadMarks(group, query, _) => {
                ArchiveResult::Marks(group, result.map(|()| self.marks_for(query)))
            }
            ArchiveTask::ReadLogMark(office) if result.is_ok() && self.damaged_log_marks.contains(&office.group) => {
                let number = self.log_mark(office.group).map_or(0, |it| it.number);
                ArchiveResult::LogMarkRuined(office, number, "a log mark is damaged".into())
            }
            ArchiveTask::ReadLogMark(office) => {
                ArchiveResult::LogMarkRead(office, result.map(|()| self.log_mark(office.group)))
            }
            ArchiveTask::WriteLogMark(office, mark) => {
                let is_newest = self.log_mark(office.group).is_none_or(|it| it.number < mark.number || it == mark);
                if is_newest && (result.is_ok() || self.may_failed_marks_land && self.rng.random()) {
                    self.log_marks.iter_mut().for_each(|marks| _ = marks.insert(office.group, mark.clone()));
                    self.damaged_log_marks.retain(|&group| group != office.group);
                }
                ArchiveResult::LogMarkWritten(office, result.map(|()| is_newest))
            }
            ArchiveTask::WritePart(part, slices) => {
                if result.is_ok() || self.rng.random() {
                    assert!(self.backups.parts.insert(part, slices).is_none(), "{part:?} was written twice");
                    self.unsynced.parts.extend(result.is_err().then_some(part));
                }
                ArchiveResult::PartWritten(part, result)
            }
            ArchiveTask::ReadPart(part) => {
                ArchiveResult::PartRead(part, result.ok().and(self.backups.inherited.get(&part).cloned()))
            }
            ArchiveTask::WriteManifest(manifest) if self.backups.manifests.contains_key(&manifest.name) => {
                ArchiveResult::ManifestWritten(result.map(|()| false))
            }
            ArchiveTask::WriteManifest(manifest) => {
                if result.is_ok() || self.rng.random() {
                    self.unsynced.manifests.extend(result.is_err().then_some(manifest.name));
                    self.backups.complete(*manifest);
                }
                ArchiveResult::ManifestWritten(result.map(|()| true))
            }
            ArchiveTask::WriteSegment(..) | ArchiveTask::WriteWaybill(_) | ArchiveTask::ReadWaybill => {
                self.shipped.carry_out(task, result.is_ok())
            }
            ArchiveTask::KeepAtFence(revoked) => ArchiveResult::KeptAtFence(
                result.ok().filter(|()| !self.fence_refuses_revocations).map(|()| self.keep_at_fence(revoked)),
            ),
            // Only the fence has them.
            ArchiveTask::WriteRevocations(_) => ArchiveResult::RevocationsWritten(result.map(|()| Default::default())),
            ArchiveTask::FindBackup(until) => {
                let newest = self.backups.manifests.range(..=BackupName(until)).next_back();
                let newest = newest.map(|(&name, it)| (name, it.format));
                newest.filter(|_| result.is_ok()).inspect(|&(name, _)| self.sync_manifest(name));
                ArchiveResult::BackupFound(result.map(|()| newest))
            }
            ArchiveTask::Replay { query, mut replay } => {
                let answer = loop {
                    let parts = replay.wants();
                    self.coverage.count_if(matches!(parts[..], [(_, Wanted::Fork(_)), ..]), Path::FeedForkRead);
                    self.coverage.count_if(matches!(parts[..], [(_, Wanted::Keys(..)), ..]), Path::FeedFileRead);
                    let excerpts = parts.into_iter().map(|(file, wanted)| self.archive[&file].excerpt(wanted));
                    if let Some(answer) = replay.absorb(excerpts.collect()).expect("a file lacks a fork") {
                        break answer;
                    }
                };
                ArchiveResult::Replayed(Box::new((query, result.is_ok().then_some(answer))))
            }
            ArchiveTask::Find { query, errand } => {
                let answer = self.run_errand(errand);
                ArchiveResult::Found(Box::new((*query, result.is_ok().then_some(answer))))
            }
            ArchiveTask::Read { query, parts } => {
                self.coverage.count_if(result.is_ok(), Path::FileRead);
                self.look_ups.asked.insert(query);
                self.coverage.count_if(result.is_ok() && parts.len() > 1, Path::FilesReadTogether);
                let is_sought = |(_, wanted): &(FileId, Wanted)| matches!(wanted, Wanted::Rows(_, Rows::Newest(..)));
                self.coverage.count_if(parts.iter().any(is_sought), Path::PeriodSought);
                let read = |(file, wanted): (FileId, Wanted)| match self.archive.get(&file) {
                    Some(contents) => contents.excerpt(wanted),
                    None => panic!("a link names the missing file {file}"),
                };
                let excerpts = Vec::from_iter(parts.into_iter().map(read));
                self.coverage.count_if(excerpts.contains(&Excerpt::Inactive), Path::IdleTimeSkipped);
                ArchiveResult::Read(query, result.is_ok().then_some(excerpts))
            }
        };
        self.hosts[node].tell(self.now, Event::Archive(result));
    }

    /// From now on each task takes as long as at a real object store, besides any fault's delay.
    pub fn use_slow_store(&mut self) {
        self.has_slow_store = true;
    }

    pub(super) fn log_mark(&self, group: GroupId) -> Option<LogMark> {
        self.log_marks.as_ref()?.get(&group).cloned()
    }

    /// Ruins the contents of each group's newest log mark.
    pub fn damage_log_marks(&mut self) {
        self.damaged_log_marks = self.log_marks.iter().flat_map(|marks| marks.keys().copied()).collect();
    }

    pub fn log_marks_written(&self) -> u64 {
        self.log_marks.iter().flat_map(BTreeMap::values).map(|newest| newest.number + 1).sum()
    }

    pub fn has_damaged_log_mark(&self) -> bool {
        !self.damaged_log_marks.is_empty()
    }

    /// From now on the archive takes every log mark at once, whatever its other faults, and keeps none. A bare majority then
    /// goes on and leaves no trace, as under a leader of the version before. That lets a story test the other defences.
    pub fn discard_log_marks(&mut self) {
        self.log_marks = None;
    }

    fn store_mark(&mut self, mark: ArchiveMark, is_synced: bool) {
        for marks in [&mut self.marks].into_iter().chain(is_synced.then_some(&mut self.unsynced.synced_marks)) {
            marks.retain(|old| !mark.prefix.covers(old.prefix) || old.number > mark.number);
            marks.insert(mark);
        }
    }

    /// As few as the archive may give.
    fn marks_for(&self, MarkQuery { keys, decisive }: MarkQuery) -> Vec<ArchiveMark> {
        let marks = self.marks.iter().copied().filter(|mark| mark.prefix.overlaps(keys));
        marks.clone().find(|mark| mark.number >= decisive).map_or_else(|| marks.collect(), |mark| vec![mark])
    }

    fn rows_moved(&self, ArchiveRequest { task, part, .. }: &ArchiveRequest) -> usize {
        match task {
            ArchiveTask::Check
            | ArchiveTask::FindOwner
            | ArchiveTask::FindClaim
            | ArchiveTask::ClaimFounding(_)
            | ArchiveTask::LookAtFence { .. }
            | ArchiveTask::WriteMark { .. }
            | ArchiveTask::ReadMarks(..)
            | ArchiveTask::ReadLogMark(_)
            | ArchiveTask::WriteLogMark(..)
            | ArchiveTask::WriteManifest(_)
            | ArchiveTask::WriteWaybill(_)
            | ArchiveTask::ReadWaybill
            | ArchiveTask::WriteRevocations(_)
            | ArchiveTask::KeepAtFence(_)
            | ArchiveTask::RecordRebuilds(_)
            | ArchiveTask::FindRebuilds { .. }
            | ArchiveTask::FindBackup(_) => 0,
            ArchiveTask::Replay { .. } | ArchiveTask::Find { .. } => self.archived_rows().take(GROUP_ROWS).count(),
            ArchiveTask::ReadPart(part) => {
                self.backups.inherited[part].iter().map(Bytes::len).sum::<usize>() / ROW_BYTES as usize
            }
            ArchiveTask::WritePart(_, slices) | ArchiveTask::WriteSegment(_, slices) => {
                slices.iter().map(Bytes::len).sum::<usize>() / ROW_BYTES as usize
            }
            ArchiveTask::Write { files, .. } => files.iter().map(|(_, contents)| contents.rows().count()).sum(),
            ArchiveTask::Read { parts, .. } => {
                self.archive.get(&parts[*part].0).map_or(0, |contents| contents.rows().take(GROUP_ROWS).count())
            }
        }
    }

    fn rng_for(&mut self, task: &ArchiveTask) -> &mut SmallRng {
        if matches!(
            task,
            ArchiveTask::LookAtFence { .. }
                | ArchiveTask::KeepAtFence(_)
                | ArchiveTask::FindRebuilds { .. }
                | ArchiveTask::FindClaim
                | ArchiveTask::ClaimFounding(_)
        ) {
            &mut self.leases.rng
        } else if matches!(
            task,
            ArchiveTask::WriteSegment(..) | ArchiveTask::WriteWaybill(_) | ArchiveTask::ReadWaybill
        ) {
            &mut self.shipped.rng
        } else {
            &mut self.rng
        }
    }

    fn archive_trouble(&self, node: usize, task: &ArchiveTask) -> Option<(Duration, f64)> {
        let is_spared = match task {
            ArchiveTask::LookAtFence { .. } | ArchiveTask::KeepAtFence(_) if self.leases.is_away => {
                return Some((Duration::from_millis(1), 1.0));
            }
            ArchiveTask::LookAtFence { .. } | ArchiveTask::KeepAtFence(_) => self.leases.is_apart,
            ArchiveTask::ReadLogMark(_) | ArchiveTask::WriteLogMark(..) => self.log_marks.is_none(),
            _ => false,
        };
        if is_spared {
            return None;
        }
        self.faults().find_map(|fault| match fault {
            Fault::Archive { nodes, delay, failing } if nodes.contains(Party::Node(node)) => Some((delay, failing)),
            _ => None,
        })
    }
}

/// What a fenced archive answers, unless the task only reads history. A log mark does not ask whether it is fenced.
fn refusal(task: &ArchiveTask) -> Option<ArchiveResult> {
    let fenced = || "the archive is fenced".to_string();
    Some(match *task {
        ArchiveTask::Check => ArchiveResult::Fenced,
        ArchiveTask::LookAtFence { .. } => ArchiveResult::FenceClosed,
        ArchiveTask::Write { ref files, .. } => ArchiveResult::Written(files[0].0, Err(fenced())),
        ArchiveTask::WriteMark { mark, .. } => ArchiveResult::MarkWritten(mark, Err(fenced())),
        ArchiveTask::WritePart(part, _) => ArchiveResult::PartWritten(part, Err(fenced())),
        ArchiveTask::WriteManifest(_) => ArchiveResult::ManifestWritten(Err(fenced())),
        ArchiveTask::WriteWaybill(_) => ArchiveResult::WaybillWritten(None),
        ArchiveTask::WriteRevocations(_) => ArchiveResult::RevocationsWritten(Err(fenced())),
        ArchiveTask::KeepAtFence(_) => ArchiveResult::KeptAtFence(None),
        ArchiveTask::FindBackup(_) => ArchiveResult::BackupFound(Err(fenced())),
        ArchiveTask::RecordRebuilds(_) => ArchiveResult::RebuildsRecorded(Err(fenced())),
        ArchiveTask::FindOwner
        | ArchiveTask::FindClaim
        | ArchiveTask::ClaimFounding(_)
        | ArchiveTask::FindRebuilds { .. }
        | ArchiveTask::ReadMarks(..)
        | ArchiveTask::ReadLogMark(_)
        | ArchiveTask::WriteLogMark(..)
        | ArchiveTask::ReadPart(_)
        | ArchiveTask::WriteSegment(..)
        | ArchiveTask::ReadWaybill
        | ArchiveTask::Read { .. }
        | ArchiveTask::Find { .. }
        | ArchiveTask::Replay { .. } => {
            return None;
        }
    })
}
