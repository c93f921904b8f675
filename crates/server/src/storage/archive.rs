//! The threads that wait for the archive. Whatever happens to a task, the node hears how it ended, and it has only a
//! few open at a time.
//!
//! Anybody who may pay can cause searches. So they have a few threads and connections of their own.
//! Their priority is not lowered: they share queues with the event loop, which
//! would wait for any that a crowded machine starved.

mod shipped_log;

use std::{
    collections::BTreeSet,
    io,
    ops::RangeInclusive,
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard, Once, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use archive::{Archive, LOG_BLOCK, Location, WRITE_TIMEOUT};
use ledger::{
    Bookmark, Errand, Excerpt, FeedAnswer, FileId, FindAnswer, Key, Place, Prefix, Query, Replay, Timestamp, Wanted,
};
use monitor::LogMarkOutcome;
use node::{ArchiveResult, ArchiveTask, Event, Founding, LogEnd};
use tokio::{
    runtime::{Builder, Runtime},
    sync::{Notify, OnceCell, watch},
    time::{sleep, timeout},
};
use wire::{BackupName, ClusterConfig, ClusterId, Origin};

use super::errands::{self, Indexing};
use crate::{
    inbox::{InboxSender, Message},
    net::fd_budget::max_links,
};

/// A write that has taken this long is overdue, and checks then try a file too.
const OVERDUE_AFTER: Duration = Duration::from_secs(5);
/// Between checks that nobody asked for. Without them, a node with nothing to write would never notice an outage.
pub(crate) const WATCH_INTERVAL: Duration = Duration::from_secs(3);
/// Between looks for a move of the archive. Nodes are stopped for one, so this is for any that was overlooked.
const MOVE_INTERVAL: Duration = Duration::from_secs(30);
/// The longest pause before the archives of this ledger's other clusters are asked again. One may be gone for good.
const MAX_LINEAGE_PAUSE: Duration = Duration::from_secs(60);
/// The archive limits the time of most requests. This ends a task whose others hang, and leaves a slow store time for dozens.
const TASK_TIMEOUT: Duration = Duration::from_secs(300);
/// A copy's first part takes three requests: a check of the owner, and the two of any write.
const PART_TIMEOUT: Duration = Duration::from_secs(WRITE_TIMEOUT.as_secs() * 3 / 2);
/// Making `origin-links` reads a whole backup, so only one node tries in each such span of time.
const ORIGIN_TURN: Duration = Duration::from_secs(600);
/// A roll can go back so far. Older parts of the shipped log are deleted.
const LOG_KEPT: Duration = Duration::from_secs(7 * 86_400);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// For compression and local files.
const BLOCKING_THREADS: usize = 8;
/// In a folder, each shard that lacks a voter keeps a thread waiting for its log mark, and another for a moment.
const LOG_MARK_THREADS: RangeInclusive<usize> = BLOCKING_THREADS..=256;
/// Such a thread holds up to four descriptors, and they may take half of those that are kept for files.
const FILES_PER_LOG_MARK_THREAD: usize = 8;
/// Blocking threads take tasks in turn. With a longer wait, a quiet node's few tasks would keep them all alive.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(500);
/// Searches decode on one thread for this many cores, and on four at most.
const CORES_PER_SEARCH_THREAD: usize = 4;

/// Where a node keeps its cluster's history.
#[derive(Clone, Debug)]
pub enum ArchivePlace {
    At(Location),
    /// A folder named for the cluster, beside this data folder. Nodes on one machine then share it unasked.
    Beside(PathBuf),
}

impl ArchivePlace {
    /// For founding and restoring, which outlast brief errors.
    pub(crate) fn connect(&self, cluster: ClusterId) -> Result<Archive, archive::Error> {
        Ok(self.connect_promptly(cluster)?.patient())
    }

    pub(crate) fn connect_promptly(&self, cluster: ClusterId) -> Result<Archive, archive::Error> {
        Archive::new(self.location(cluster)?, cluster.0)
    }

    /// As another program would name it. None if that depends on a cluster which the node has yet to join.
    pub(crate) fn address(&self, cluster: Option<ClusterId>) -> Option<String> {
        let location =
            if let ArchivePlace::At(location) = self { location.clone() } else { self.location(cluster?).ok()? };
        Some(match location {
            Location::Folder(folder) => std::path::absolute(folder).ok()?.display().to_string(),
            bucket => bucket.to_string(),
        })
    }

    pub(crate) fn location(&self, cluster: ClusterId) -> io::Result<Location> {
        Ok(match self {
            ArchivePlace::At(location) => location.clone(),
            ArchivePlace::Beside(data) => {
                Location::Folder(data.canonicalize()?.with_file_name(format!("archive-{:016x}", cluster.0)))
            }
        })
    }
}

pub struct Archiver {
    writing: WorkerPool,
    /// Payments wait for log marks, so those queue neither behind files of history nor behind each other.
    marking: WorkerPool,
    searching: WorkerPool,
    /// It shares the searches' threads, but has its own cache and its own limit on requests, which a replay of the feed fills.
    replaying: WorkerPool,
    watching: Once,
    noting: Once,
    /// Whether the cluster was restored, and this node has not yet begun to check the history from before that.
    is_unchecked: AtomicBool,
}

/// Threads with their own connections to the archive.
struct WorkerPool {
    /// Never shut down: that would wait for a folder that hangs.
    runtime: &'static Runtime,
    store: Arc<Store>,
}

/// The archive as one pool reaches it.
struct Store {
    place: ArchivePlace,
    archive: OnceLock<Archive>,
    /// The same archive, for backups.
    patient: OnceLock<Archive>,
    /// The same archive, for work on the index of payments.
    indexer: OnceLock<Arc<Archive>>,
    /// The archive that the cluster was restored from.
    parent: OnceLock<Archive>,
    /// The archive of the cluster that last welcomed this node, which may yet join another. It remembers how slow the store is.
    welcoming: Mutex<Option<Arc<Archive>>>,
    to_loop: InboxSender,
    /// When it last logged a failure, unless it has written a file since.
    last_warning: Mutex<Option<Instant>>,
    /// From this time a check must also try a file, since the last write or listing has failed or is overdue. None once a write
    /// succeeds.
    probe_from: Mutex<Option<Instant>>,
    /// Signalled when the archive has revocations that the fence's place may lack.
    has_revocations: Notify,
    whereabouts: watch::Sender<Whereabouts>,
    /// No roll to an earlier time need be possible. It moves when this node begins a block of waybills.
    trimmable: watch::Sender<Timestamp>,
    /// None unless this node writes the waybills.
    log_end: watch::Sender<Option<LogEnd>>,
    /// Set once the store has refused a second write of one name. The node's address for it may have changed since the last run.
    is_fit: OnceCell<()>,
    /// In microseconds.
    slowest_mark: AtomicU64,
    /// All the pools share it.
    indexing: Arc<Indexing>,
}

/// What the fence's place has said of the archive that this node was given.
#[derive(Clone, Copy, PartialEq)]
enum Whereabouts {
    Unasked,
    Unknown,
    Here,
    Moved,
}

impl Archiver {
    pub fn spawn(place: ArchivePlace, to_loop: InboxSender) -> io::Result<Archiver> {
        let [mut writing, mut marking, mut searching] = [(); 3].map(|()| Builder::new_multi_thread());
        let searchers = (std::thread::available_parallelism()?.get() / CORES_PER_SEARCH_THREAD).clamp(1, 4);
        let markers =
            (max_links() / FILES_PER_LOG_MARK_THREAD).clamp(*LOG_MARK_THREADS.start(), *LOG_MARK_THREADS.end());
        writing.thread_name("archive").worker_threads(1).max_blocking_threads(BLOCKING_THREADS);
        marking.thread_name("log-marks").worker_threads(1).max_blocking_threads(markers);
        searching.thread_name("search").worker_threads(searchers).max_blocking_threads(BLOCKING_THREADS);
        let (writing, searching) = (spawn(writing)?, spawn(searching)?);
        let indexing = Arc::<Indexing>::default();
        let [writing, searching, replaying] = [writing, searching, searching]
            .map(|runtime| WorkerPool::new(runtime, place.clone(), indexing.clone(), to_loop.clone()));
        let marking = WorkerPool { runtime: spawn(marking)?, store: writing.store.clone() };
        Ok(Archiver {
            writing,
            marking,
            searching,
            replaying,
            watching: Once::new(),
            noting: Once::new(),
            is_unchecked: false.into(),
        })
    }

    /// From format 7 on, the indexer asks the shards for their files, as a caller of the node at this address.
    pub fn note_format(&self, format: wire::Format, door: &(wire::Addr, client::Credentials)) {
        if format >= wire::Format::V7 {
            self.writing.store.indexing.door.get_or_init(|| door.clone());
        }
    }

    pub fn note_log_end(&self, end: Option<LogEnd>) {
        self.writing.store.log_end.send_if_modified(|known| std::mem::replace(known, end) != end);
    }

    /// Sees to it, once, that a restored cluster's archive has `origin-links`.
    pub fn note_origin(&self, ClusterConfig { cluster, origin, .. }: ClusterConfig) {
        self.noting.call_once(|| {
            self.is_unchecked.store(origin != Origin::Empty, Ordering::Relaxed);
            self.writing.runtime.spawn(self.writing.store.clone().note_origin(cluster, origin));
        });
    }

    pub fn start(&self, cluster: ClusterId, task: ArchiveTask) {
        // A node's first task of any other kind comes as soon as it has joined its cluster.
        if !matches!(task, ArchiveTask::FindOwner) {
            self.watching.call_once(|| {
                self.writing.runtime.spawn(self.writing.store.clone().watch(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().test_store(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().watch_moves(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().gather_revocations(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().mirror_revocations(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().tidy_history(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().trim_log(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().note_idleness(cluster));
                self.writing.runtime.spawn(self.writing.store.clone().check_log(cluster));
                self.searching.runtime.spawn(self.searching.store.clone().watch_lost_files(cluster));
            });
        }
        let pool = match task {
            ArchiveTask::Read { .. } => &self.searching,
            ArchiveTask::Replay { .. } | ArchiveTask::Find { .. } => &self.replaying,
            ArchiveTask::ReadLogMark(_) | ArchiveTask::WriteLogMark(..) => &self.marking,
            _ => &self.writing,
        };
        match &task {
            ArchiveTask::Write { mark, date, .. } | ArchiveTask::WriteMark { mark, date, .. } => {
                self.tend(cluster, mark.prefix, *date)
            }
            ArchiveTask::ReadMarks(_, query, _) if query.keys.contains(Key(0)) => self.check_inheritance(cluster),
            ArchiveTask::Read { .. } => self.summarise(cluster),
            _ => {}
        }
        pool.start(cluster, task);
    }

    /// Starts the archive's background work that falls to the leader of these keys.
    fn tend(&self, cluster: ClusterId, keys: Prefix, now: Timestamp) {
        let (_context, writing) = (self.replaying.runtime.enter(), self.writing.store.clone());
        let Ok(archive) = self.replaying.store.indexer(cluster) else { return };
        if keys.contains(Key(0)) {
            errands::tend_index(archive.clone(), writing.indexing.clone());
        }
        tokio::spawn(async move {
            if writing.check_whereabouts(cluster).await.is_ok()
                && let Err(reason) = archive.keep_up(keys, now).await
            {
                tracing::warn!(event = "upkeep_failed", "old files or marks are left as they are for now: {reason}");
            }
        });
    }

    /// Stores what the last round of a refund's look-up has lacked. If that fails, a later look-up asks again.
    fn summarise(&self, cluster: ClusterId) {
        let WorkerPool { store, runtime, .. } = &self.searching;
        if store.archive.get().is_some_and(Archive::lacks_summaries) {
            let (store, writing) = (store.clone(), self.writing.store.clone());
            runtime.spawn(async move {
                writing.check_whereabouts(cluster).await?;
                store.archive(cluster)?.summarise().await
            });
        }
    }

    fn check_inheritance(&self, cluster: ClusterId) {
        let store = &self.replaying.store;
        if self.is_unchecked.load(Ordering::Relaxed)
            && let Ok(archive) = store.indexer(cluster)
        {
            self.is_unchecked.store(false, Ordering::Relaxed);
            self.replaying.runtime.spawn(errands::check_inherited_history(archive, store.indexing.clone()));
        }
    }

    /// The longest that the store has taken for a log mark, of those that have ended since the last call.
    pub fn take_slowest_mark(&self) -> Duration {
        Duration::from_micros(self.marking.store.slowest_mark.swap(0, Ordering::Relaxed))
    }
}

fn broken_link(file: FileId) -> archive::Error {
    archive::Error::Damaged(file, "it lacks what its link promises".into())
}

fn spawn(mut threads: Builder) -> io::Result<&'static Runtime> {
    let runtime = threads.thread_keep_alive(IDLE_THREAD_TIMEOUT).enable_all().build()?;
    Ok(Box::leak(Box::new(runtime)))
}

impl WorkerPool {
    fn new(
        runtime: &'static Runtime,
        place: ArchivePlace,
        indexing: Arc<Indexing>,
        to_loop: InboxSender,
    ) -> WorkerPool {
        let store = Arc::new(Store {
            place,
            archive: OnceLock::new(),
            patient: OnceLock::new(),
            indexer: OnceLock::new(),
            parent: OnceLock::new(),
            welcoming: Mutex::default(),
            to_loop,
            last_warning: Mutex::default(),
            probe_from: Mutex::default(),
            has_revocations: Notify::new(),
            whereabouts: watch::Sender::new(Whereabouts::Unasked),
            trimmable: watch::Sender::new(Timestamp(0)),
            log_end: watch::Sender::new(None),
            is_fit: OnceCell::new(),
            slowest_mark: AtomicU64::new(0),
            indexing,
        });
        WorkerPool { runtime, store }
    }

    fn start(&self, cluster: ClusterId, task: ArchiveTask) {
        let store = self.store.clone();
        self.runtime.spawn(async move {
            let began = Instant::now();
            let result = store.run(cluster, task).await;
            store.note_log_mark(&result, began.elapsed());
            store.to_loop.post(Message::Event(Event::Archive(result)));
        });
    }
}

impl Store {
    /// Tells the node of a fence. Or of a failure, after which the node checks for itself until the archive is back.
    async fn watch(self: Arc<Store>, cluster: ClusterId) {
        loop {
            sleep(WATCH_INTERVAL).await;
            if let failed @ (ArchiveResult::Checked(Err(_)) | ArchiveResult::Fenced | ArchiveResult::Foreign(_)) =
                self.check(cluster).await
            {
                self.to_loop.post(Message::Event(Event::Archive(failed)));
            }
        }
    }

    /// An outage of the fence leaves the last answer standing, so it stops no history at a node that runs.
    async fn watch_moves(self: Arc<Store>, cluster: ClusterId) {
        loop {
            let is_left = async { self.connected(cluster)?.is_left().await }.await;
            let found = match (is_left, *self.whereabouts.borrow()) {
                (Ok(true), _) => Whereabouts::Moved,
                (Ok(false), _) => Whereabouts::Here,
                (Err(_), Whereabouts::Unasked) => Whereabouts::Unknown,
                (Err(_), last) => last,
            };
            self.whereabouts.send_replace(found);
            sleep(if found == Whereabouts::Here { MOVE_INTERVAL } else { WATCH_INTERVAL }).await;
        }
    }

    /// It comes before each write that must not replace another.
    async fn check_fitness(&self, cluster: ClusterId) -> Result<(), archive::Error> {
        let test = async || {
            let archive = self.archive(cluster)?;
            // The test writes, so it must not be made at a wrong address.
            archive.verify().await?;
            archive.check_conditional_writes().await
        };
        self.is_fit.get_or_try_init(test).await.copied()
    }

    /// So no log mark waits for the test, and status shows a failure though the node has nothing to write.
    async fn test_store(self: Arc<Store>, cluster: ClusterId) {
        if let Err(archive::Error::Overwrites(_)) = self.check_fitness(cluster).await {
            *self.probe_from() = Some(Instant::now());
        }
    }

    /// It comes before each write that would be lost with a place that the archive has left.
    async fn check_whereabouts(&self, cluster: ClusterId) -> Result<(), archive::Error> {
        self.check_fitness(cluster).await?;
        let mut whereabouts = self.whereabouts.subscribe();
        match whereabouts.wait_for(|&it| it != Whereabouts::Unasked).await.as_deref() {
            Ok(Whereabouts::Here) => Ok(()),
            Ok(Whereabouts::Moved) => Err(archive::Error::Moved),
            _ => Err(archive::Error::MayHaveMoved),
        }
    }

    /// Tells the node what this ledger's other clusters have revoked, until all their archives have been read. The restore
    /// may have missed some. An attempt has no time limit, so a folder that hangs holds one thread and no more.
    async fn gather_revocations(self: Arc<Store>, cluster: ClusterId) {
        let mut pause = WATCH_INTERVAL;
        loop {
            let mut revoked = BTreeSet::new();
            let result = async { self.archive(cluster)?.gather_revocations(&mut revoked).await }.await;
            self.to_loop.post(Message::Event(Event::Archive(ArchiveResult::Revoked(revoked))));
            let Err(reason) = result else { return };
            if pause == WATCH_INTERVAL {
                tracing::warn!(event = "revocations_unread", "some revocations cannot be read yet: {reason}");
            }
            sleep(pause).await;
            pause = MAX_LINEAGE_PAUSE.min(2 * pause);
        }
    }

    /// This brings the fence those that were never confirmed, since it was away.
    async fn mirror_revocations(self: Arc<Store>, cluster: ClusterId) {
        loop {
            self.has_revocations.notified().await;
            while async { self.archive(cluster)?.mirror_revocations().await }.await.is_err() {
                sleep(WATCH_INTERVAL).await;
            }
        }
    }

    /// Runs at each start, so the last node of a rolling upgrade clears up after all the others.
    async fn tidy_history(self: Arc<Store>, cluster: ClusterId) {
        while let Err(error) = async { self.patient(cluster)?.tidy_history().await }.await {
            if matches!(error, archive::Error::Denied(_)) {
                return;
            }
            sleep(MAX_LINEAGE_PAUSE).await;
        }
    }

    async fn note_origin(self: Arc<Store>, cluster: ClusterId, origin: Origin) {
        let caller = rand::random();
        let attempt = async || {
            let (archive, turn) =
                (self.patient(cluster)?, crate::clock::since_1970().as_secs() / ORIGIN_TURN.as_secs());
            crate::origin::note_missing_origin(archive, origin, archive.take_origin_turn(turn, caller)).await
        };
        let mut pause = WATCH_INTERVAL;
        while origin != Origin::Empty && !attempt().await.unwrap_or(false) {
            sleep(pause).await;
            pause = ORIGIN_TURN.min(2 * pause);
        }
    }

    /// Tells the node which files are lost, and reads each again until it has been restored.
    async fn watch_lost_files(self: Arc<Store>, cluster: ClusterId) {
        loop {
            sleep(WATCH_INTERVAL).await;
            if let Ok(archive) = self.archive(cluster)
                && let Some(files) = self.indexing.lost.review(archive).await
            {
                self.to_loop.post(Message::Event(Event::Archive(ArchiveResult::Lost(files))));
            }
        }
    }

    async fn read(
        &self,
        cluster: ClusterId,
        parts: Vec<(FileId, Wanted)>,
        of_cursor: Option<FileId>,
    ) -> Result<Vec<Excerpt>, archive::Error> {
        let result = self.archive(cluster)?.read_unless_given_up(parts.clone()).await;
        result.inspect_err(|error| self.indexing.lost.note_failure(&parts, error, of_cursor))
    }

    async fn replay(&self, cluster: ClusterId, mut replay: Box<Replay>) -> Result<FeedAnswer, archive::Error> {
        loop {
            let excerpts = self.read(cluster, replay.wants(), None).await?;
            if let Some(answer) = replay.absorb(excerpts).map_err(broken_link)? {
                return Ok(answer);
            }
        }
    }

    async fn run_errand(&self, cluster: ClusterId, errand: Errand) -> Result<FindAnswer, archive::Error> {
        match errand {
            Errand::Search(search, depth) => {
                let (archive, indexer) = (self.archive(cluster)?, self.indexer(cluster)?);
                errands::find_payments(archive, indexer, self.indexing.clone(), &search, depth)
                    .await
                    .map(FindAnswer::Archived)
            }
            Errand::Recall(mut recall) => loop {
                let excerpts = self.read(cluster, recall.wants(), None).await?;
                if let Some(answer) = recall.absorb(excerpts).map_err(broken_link)? {
                    return Ok(answer);
                }
            },
        }
    }

    async fn run(&self, cluster: ClusterId, task: ArchiveTask) -> ArchiveResult {
        match task {
            ArchiveTask::Check => self.check(cluster).await,
            ArchiveTask::LookAtFence { .. } | ArchiveTask::KeepAtFence(_) => {
                unreachable!("a task at the fence was given to the archive's threads")
            }
            ArchiveTask::RecordRebuilds(rebuilds) => {
                let record = async {
                    self.check_whereabouts(cluster).await?;
                    self.archive(cluster)?.record_rebuilds(&rebuilds).await.map(|()| rebuilds)
                };
                ArchiveResult::RebuildsRecorded(self.within(TASK_TIMEOUT, record).await)
            }
            ArchiveTask::FindRebuilds { since } => {
                let find = async { self.archive(cluster)?.rebuilds().await };
                ArchiveResult::Rebuilds { since, found: self.within(TASK_TIMEOUT, find).await.ok() }
            }
            ArchiveTask::FindClaim | ArchiveTask::ClaimFounding(_) => {
                let ask = async {
                    let archive = self.archive(cluster)?;
                    archive.verify().await?;
                    Ok(match task {
                        ArchiveTask::ClaimFounding(boot) if archive.claim_founding(boot).await? => Founding::Claimed,
                        ArchiveTask::FindClaim if archive.is_founding_unclaimed().await? => Founding::Unclaimed,
                        _ => Founding::Taken,
                    })
                };
                ArchiveResult::Founding(self.within(TASK_TIMEOUT, ask).await.ok())
            }
            ArchiveTask::FindOwner => {
                let find = async { self.welcoming(cluster)?.owner().await };
                ArchiveResult::Owner(self.report(find.await).ok().map(ClusterId))
            }
            ArchiveTask::Write { files, mark, .. } => {
                let file = files[0].0;
                self.probe_from().get_or_insert(Instant::now() + OVERDUE_AFTER);
                let write = async {
                    let archive = self.archive(cluster)?;
                    archive.put_mark(mark).await?;
                    self.check_whereabouts(cluster).await?;
                    archive.write_all(files).await.map(|()| self.indexing.lost.note_written(file))
                };
                ArchiveResult::Written(file, self.note_write(self.within(TASK_TIMEOUT, write).await))
            }
            ArchiveTask::WriteMark { mark, term, .. } => {
                self.probe_from().get_or_insert(Instant::now() + OVERDUE_AFTER);
                let write = async { self.archive(cluster)?.put_idle_mark(mark, term).await };
                ArchiveResult::MarkWritten(mark, self.note_write(self.report(write.await)))
            }
            ArchiveTask::ReadMarks(group, query, newest_files) => {
                self.indexing.lost.expect(newest_files);
                let marks = async { self.archive(cluster)?.marks(query).await };
                ArchiveResult::Marks(group, self.probe_if_failed(self.report(marks.await)))
            }
            ArchiveTask::ReadLogMark(office) => {
                let read = async { self.archive(cluster)?.newest_log_mark(office.group).await };
                let read = read.await;
                let ruined = if let Err(archive::Error::RuinedLogMark(number, _)) = read { Some(number) } else { None };
                match (ruined, self.probe_if_failed(self.report(read))) {
                    (Some(number), Err(reason)) => ArchiveResult::LogMarkRuined(office, number, reason),
                    (_, read) => ArchiveResult::LogMarkRead(office, read),
                }
            }
            ArchiveTask::WriteLogMark(office, mark) => {
                let write = async {
                    self.check_fitness(cluster).await?;
                    self.archive(cluster)?.put_log_mark(office.group, &mark).await
                };
                ArchiveResult::LogMarkWritten(office, self.probe_if_failed(self.report(write.await)))
            }
            ArchiveTask::WritePart(part, slices) => {
                let write = async {
                    self.check_whereabouts(cluster).await?;
                    self.patient(cluster)?.write_part(part, slices).await
                };
                ArchiveResult::PartWritten(part, self.probe_if_failed(self.within(PART_TIMEOUT, write).await))
            }
            ArchiveTask::ReadPart(part) => {
                let read = async { self.parent(cluster, part.backup).await?.read_part(part).await };
                ArchiveResult::PartRead(part, self.within(TASK_TIMEOUT, read).await.ok().map(|(slices, _)| slices))
            }
            ArchiveTask::WriteManifest(manifest) => {
                let write = async {
                    self.check_whereabouts(cluster).await?;
                    match self.patient(cluster)?.write_manifest(&manifest).await {
                        Err(archive::Error::NameTaken(_)) => Ok(false),
                        written => written.map(|()| true),
                    }
                };
                ArchiveResult::ManifestWritten(self.probe_if_failed(self.within(TASK_TIMEOUT, write).await))
            }
            ArchiveTask::WriteSegment(segment, contents) => {
                let write = async {
                    self.check_whereabouts(cluster).await?;
                    self.archive(cluster)?.write_segment(segment, contents).await
                };
                ArchiveResult::SegmentWritten(
                    segment,
                    self.probe_if_failed(self.within(PART_TIMEOUT, write).await).is_ok(),
                )
            }
            ArchiveTask::WriteWaybill(waybill) => {
                let write = async {
                    self.check_whereabouts(cluster).await?;
                    self.archive(cluster)?.write_waybill(&waybill).await
                };
                let is_ours = self.probe_if_failed(self.within(PART_TIMEOUT, write).await).ok();
                if is_ours == Some(true) && waybill.number.is_multiple_of(LOG_BLOCK) {
                    self.trimmable.send_replace(waybill.time.minus(LOG_KEPT));
                }
                ArchiveResult::WaybillWritten(is_ours)
            }
            ArchiveTask::ReadWaybill => {
                let newest = self.within(TASK_TIMEOUT, async { self.archive(cluster)?.newest_waybill().await }).await;
                ArchiveResult::WaybillRead(newest.ok().map(|(number, waybill)| (number, waybill.map(Arc::new))))
            }
            ArchiveTask::WriteRevocations(revoked) => {
                let write = async { self.archive(cluster)?.write_revocations(&revoked).await };
                let stored = self.report(write.await);
                if stored.as_ref().is_ok_and(|stored| !stored.is_empty() || !revoked.is_empty()) {
                    self.has_revocations.notify_one();
                }
                ArchiveResult::RevocationsWritten(stored)
            }
            ArchiveTask::FindBackup(until) => {
                let find = async { self.archive(cluster)?.newest_backup(until).await };
                ArchiveResult::BackupFound(self.report(find.await))
            }
            ArchiveTask::Replay { query, replay } => {
                let answer = self.within(TASK_TIMEOUT, self.replay(cluster, replay)).await;
                ArchiveResult::Replayed(Box::new((query, answer.ok())))
            }
            ArchiveTask::Find { query, errand } => {
                let answer = self.within(TASK_TIMEOUT, self.run_errand(cluster, errand)).await;
                ArchiveResult::Found(Box::new((*query, answer.ok())))
            }
            ArchiveTask::Read { query, parts } => {
                let of_cursor = match query {
                    Query::Statement { from: Some(Bookmark { place: Place::Archive(file), .. }), .. } => Some(file),
                    _ => None,
                };
                // The reader limits and times its own requests, so that what it has cached waits for none of them.
                ArchiveResult::Read(query, self.report(self.read(cluster, parts, of_cursor).await).ok())
            }
        }
    }

    /// `/readyz` lets a machine go on the word of this check, so it makes the requests by which the archive would stand in.
    async fn check(&self, cluster: ClusterId) -> ArchiveResult {
        let must_write = self.probe_from().is_some_and(|from| from <= Instant::now());
        let check = async {
            let archive = self.archive(cluster)?;
            if must_write {
                archive.probe(rand::random()).await?;
                self.check_whereabouts(cluster).await?;
            } else {
                archive.verify().await?;
            }
            // A store that takes writes slowly, or none, is still this cluster's, so the node may be given replicas.
            self.to_loop.post(Message::Event(Event::Archive(ArchiveResult::Owner(Some(cluster)))));
            tokio::try_join!(self.check_fitness(cluster), archive.try_log_mark()).map(drop)
        };
        match check.await {
            Err(archive::Error::Fenced(_)) => ArchiveResult::Fenced,
            Err(error @ archive::Error::Foreign(_)) => {
                let reason = error.summary().into();
                _ = self.report::<()>(Err(error));
                ArchiveResult::Foreign(reason)
            }
            result if must_write => ArchiveResult::Checked(self.note_write(self.report(result))),
            result => ArchiveResult::Checked(self.report(result)),
        }
    }

    fn archive(&self, cluster: ClusterId) -> Result<&Archive, archive::Error> {
        if *self.whereabouts.borrow() == Whereabouts::Moved {
            Err(archive::Error::Moved)
        } else {
            self.connected(cluster)
        }
    }

    fn connected(&self, cluster: ClusterId) -> Result<&Archive, archive::Error> {
        if let Some(archive) = self.archive.get() {
            return Ok(archive);
        }
        let archive = self.place.connect_promptly(cluster)?;
        Ok(self.archive.get_or_init(|| archive))
    }

    fn patient(&self, cluster: ClusterId) -> Result<&Archive, archive::Error> {
        self.archive(cluster).map(|archive| self.patient.get_or_init(|| archive.patient()))
    }

    fn indexer(&self, cluster: ClusterId) -> Result<Arc<Archive>, archive::Error> {
        self.archive(cluster).map(|archive| self.indexer.get_or_init(|| archive.patient().into()).clone())
    }

    async fn parent(&self, cluster: ClusterId, backup: BackupName) -> Result<&Archive, archive::Error> {
        if let Some(parent) = self.parent.get() {
            return Ok(parent);
        }
        let unknown = || archive::Error::BadBackup(backup, "is in no archive that this cluster's descends from".into());
        let parent = self.archive(cluster)?.parent().await?.ok_or_else(unknown)?;
        Ok(self.parent.get_or_init(|| parent))
    }

    fn welcoming(&self, cluster: ClusterId) -> Result<Arc<Archive>, archive::Error> {
        let mut kept = self.welcoming.lock().expect("a thread panicked while it held this lock");
        let archive = match kept.take().filter(|archive| archive.cluster() == cluster.0) {
            Some(archive) => archive,
            None => Arc::new(self.place.connect_promptly(cluster)?),
        };
        Ok(kept.insert(archive).clone())
    }

    async fn within<T>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, archive::Error>>,
    ) -> Result<T, String> {
        self.report(timeout(limit, work).await.unwrap_or(Err(archive::Error::TimedOut(limit))))
    }

    fn note_log_mark(&self, result: &ArchiveResult, took: Duration) {
        use ArchiveResult::{LogMarkRead, LogMarkRuined, LogMarkWritten};
        let outcome = match result {
            LogMarkRead(_, Ok(_)) => LogMarkOutcome::Read,
            LogMarkWritten(_, Ok(true)) => LogMarkOutcome::Stored,
            LogMarkWritten(_, Ok(false)) => LogMarkOutcome::Taken,
            LogMarkRead(..) | LogMarkWritten(..) | LogMarkRuined(..) => LogMarkOutcome::Failed,
            _ => return,
        };
        monitor::count_log_mark(outcome, took);
        self.slowest_mark.fetch_max(took.as_micros() as u64, Ordering::Relaxed);
    }

    /// Logs a failure in full, and gives only its summary: whoever can reach the node may be shown that.
    fn report<T>(&self, result: Result<T, archive::Error>) -> Result<T, String> {
        // An outage fails every retry alike, and must not flood the log.
        let mut last_warning = self.last_warning.lock().expect("a thread panicked while it held this lock");
        if let Err(reason) = &result
            && last_warning.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL)
        {
            tracing::warn!(event = "archive_failed", "{reason}");
            *last_warning = Some(Instant::now());
        }
        result.map_err(|error| error.summary().into())
    }

    /// Only a write shows that the archive works again: a store that is full or read-only can still be read.
    fn note_write(&self, result: Result<(), String>) -> Result<(), String> {
        *self.probe_from() = result.is_err().then(Instant::now);
        if result.is_ok()
            && self.last_warning.lock().expect("a thread panicked while it held this lock").take().is_some()
        {
            tracing::info!(event = "archive_works", "the archive takes files again");
        }
        result
    }

    /// After a failure the next check must try a file, so that a node finds out even if its shards are idle.
    fn probe_if_failed<T>(&self, result: Result<T, String>) -> Result<T, String> {
        result.inspect_err(|_| *self.probe_from() = Some(Instant::now()))
    }

    fn probe_from(&self) -> MutexGuard<'_, Option<Instant>> {
        self.probe_from.lock().expect("a thread panicked while it held this lock")
    }
}

#[cfg(test)]
mod tests {
    use ledger::GroupId;
    use node::Office;
    use rustix::fs::{CWD, Mode, mkfifoat};
    use wire::{LogMark, ReplicaId};

    use super::*;

    /// Bug 803. A request for a named pipe never ends.
    #[test]
    fn a_log_mark_waits_for_no_other_shards() {
        let (folder, cluster, poll) = (tempfile::tempdir().unwrap(), ClusterId(1), mio::Poll::new().unwrap());
        let (to_loop, inbox) = InboxSender::new(poll.registry()).unwrap();
        let place = ArchivePlace::At(Location::Folder(folder.path().into()));
        let archiver = Archiver::spawn(place.clone(), to_loop).unwrap();
        archiver.writing.runtime.block_on(place.connect(cluster).unwrap().claim()).unwrap();
        archiver.watching.call_once(|| ());

        let office = |group| Office { group: GroupId(group), leader: ReplicaId(1), term: 1 };
        for group in 1..=BLOCKING_THREADS as u64 + 2 {
            let marks = folder.path().join(format!("marks/logs/{group:016x}"));
            std::fs::create_dir_all(&marks).unwrap();
            mkfifoat(CWD, marks.join("ffffffffffffffff"), Mode::RWXU).unwrap();
            archiver.start(cluster, ArchiveTask::ReadLogMark(office(group)));
        }
        for number in 0..10 {
            let mark = LogMark { number, term: 1, leader: ReplicaId(1), ..LogMark::default() };
            archiver.start(cluster, ArchiveTask::WriteLogMark(office(0), mark));
            let result = inbox.iter().find_map(|message| match message {
                Message::Event(Event::Archive(ArchiveResult::LogMarkWritten(_, result))) => Some(result),
                _ => None,
            });
            assert_eq!(result, Some(Ok(true)));
        }
    }
}
