//! The thread that looks at the fence for the node. It is apart from the archive's, so that an archive which hangs cannot
//! keep a node from a fence in another place.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    io,
    ops::RangeInclusive,
    sync::{
        Arc,
        mpsc::{Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use archive::{Archive, Error, Fence, FenceState, Location};
use disk::{KeptLease, LocalFile};
use futures_util::future::{OptionFuture, join_all};
use ledger::Timestamp;
use node::{ArchiveResult, Event, Lease, Now};
use tokio::{
    runtime::Builder,
    sync::OnceCell,
    task::{JoinHandle, spawn_blocking},
    time::{sleep, timeout},
};
use wire::{ClusterId, Fingerprint};

use super::{revocations::RevocationKeeper, unfenced::Unfenced};
use crate::{
    ArchivePlace,
    inbox::{InboxSender, Message},
};

/// For one way to the fence. A look needs one round trip, or three if it starts afresh. The timeout doubles whenever
/// it passes, so that a slow store gives a lease too.
const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_LOOK_TIMEOUT: Duration = Duration::from_secs(160);
/// A folder's clock is read by a write, which may hang while reads do not. It may take this much longer than they did.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(400);
/// The pause before each request that asks whether a bucket refuses a look. Nearly every other look has ended by then.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The store's clock and this machine's agree if they differ by no more.
const MAX_SKEW: Duration = Duration::from_secs(1);
/// Between warnings in the log while looks fail.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What the operator has said of a new cluster's fence.
#[derive(Default)]
pub struct FencePlan {
    /// With none, it is in the archive.
    pub place: Option<Location>,
    /// With none, the length of a lease is that of the replaced cluster, or else the default.
    pub lease: Option<Duration>,
}

impl FencePlan {
    /// Claims a new cluster's archive, unless its fence could not be founded. A claim is for good.
    pub(crate) async fn claim(&self, archive: &ArchivePlace, cluster: ClusterId) -> Result<Archive, Error> {
        let archive = archive.connect(cluster)?;
        if let Some(place) = &self.place {
            archive.vacant_place(place).await?;
        }
        archive.claim().await.map(|()| archive)
    }
}

/// See [`node::ArchiveTask::LookAtFence`].
pub struct Look {
    pub cluster: ClusterId,
    pub since: Now,
    /// What the node's clocks are [read](crate::clock::read) with.
    pub clocks: (Instant, i64),
    /// Whether the cluster was founded from a backup.
    pub is_restored: bool,
}

struct Lookout {
    /// Where the fence was when the operator last said so.
    hint: Option<Location>,
    archive: ArchivePlace,
    connected: Arc<OnceCell<Archive>>,
    fence: Option<Fence>,
    /// Set while the node may have to found the fence.
    unfenced: Option<Unfenced>,
    timeout: Duration,
    /// The fence's last link, and when this run first saw it. A fence that is made anew may use a number again.
    seen: (Option<FenceState>, Instant),
    /// Reconciles that link's place with the archive. No look waits for it.
    copying: Option<JoinHandle<Result<(), Error>>>,
    /// Reads the store's clock. One that hangs is not joined by another.
    reading: Option<JoinHandle<Option<RangeInclusive<Timestamp>>>>,
    /// Whether that clock differed from this machine's when it was last read.
    do_clocks_differ: bool,
    /// With the id of the machine's boot.
    witness: Option<(LocalFile, u64)>,
    /// The last lease that a look has given.
    lease: Lease,
    last_warning: Option<Instant>,
    /// The revocations at the fence's place that the node has yet to be told. None until they have been read.
    inherited: Option<BTreeSet<Fingerprint>>,
}

/// `cluster` is the one that the node's folder belongs to, if it has joined any.
pub fn spawn(
    hint: Option<Location>,
    archive: ArchivePlace,
    (witness, cluster): (Option<LocalFile>, Option<ClusterId>),
    unfenced: Unfenced,
    to_loop: InboxSender,
) -> io::Result<(Sender<Look>, RevocationKeeper)> {
    let runtime = Builder::new_multi_thread().worker_threads(1).thread_name("fence").enable_all().build()?;
    let keeper = RevocationKeeper::new(runtime.handle().clone(), to_loop.clone());
    let follower = keeper.clone();
    let tell = move |result| to_loop.post(Message::Event(Event::Archive(result)));
    let witness = witness.zip(*crate::clock::MACHINE_BOOT);
    let kept =
        witness.as_ref().zip(cluster).and_then(|((file, boot), cluster)| KeptLease::new(cluster, *boot).read(file));
    if let Some((file, boot)) = &witness {
        let first = KeptLease::first_start(file, *boot, crate::clock::now(Duration::ZERO, 0));
        first.into_iter().for_each(|clocks| tell(ArchiveResult::FirstStart(clocks)));
    }
    kept.into_iter().for_each(|lease| tell(ArchiveResult::KeptLease(lease)));
    let (seen, lease) = ((None, Instant::now()), kept.unwrap_or_default());
    let mut lookout = Lookout {
        hint,
        archive,
        connected: Arc::default(),
        fence: None,
        unfenced: Some(unfenced).filter(Unfenced::is_set),
        timeout: FIRST_LOOK_TIMEOUT,
        seen,
        copying: None,
        reading: None,
        do_clocks_differ: false,
        witness,
        lease,
        last_warning: None,
        inherited: None,
    };
    let (sender, looks) = channel();
    thread::Builder::new().name("fence".into()).spawn(move || {
        for look in looks {
            let Look { since, .. } = look;
            let (found, ways, (cluster, clocks)) =
                (lookout.fence.as_ref().map(Fence::for_task), lookout.ways(), (look.cluster, look.clocks));
            let refusals = async {
                match found {
                    Some(fence) => report_refusals(fence, clocks, &tell).await,
                    None => report_refused_ways(ways, cluster, since, &tell).await,
                }
            };
            let result = runtime.block_on(async {
                tokio::select! {
                    biased;
                    result = lookout.look(look) => result,
                    never = refusals => match never {},
                }
            });
            let has_read = matches!(result, ArchiveResult::Lease(Ok(_)));
            lookout.fence.iter().for_each(|fence| follower.follow(fence, has_read));
            let found = lookout.fence.as_ref().filter(|_| has_read).map(|fence| fence.state().rebuilds());
            tell(ArchiveResult::Rebuilds { since: since.elapsed, found });
            tell(ArchiveResult::StoreTime { since, shown: runtime.block_on(lookout.read_clock(since, has_read)) });
            if let Some(revoked) = lookout.inherited.as_mut().filter(|it| !it.is_empty()) {
                tell(ArchiveResult::Revoked(std::mem::take(revoked)));
            }
            tell(result);
        }
    })?;
    Ok((sender, keeper))
}

/// Runs beside a look, which retries a bucket's errors until it times out. A check of the clocks may be waiting for that look,
/// so this tells the node the time in each refusal, or that there is none.
async fn report_refusals(fence: Fence, (start, skew_ms): (Instant, i64), tell: impl Fn(ArchiveResult)) -> Infallible {
    sleep(PROBE_INTERVAL).await;
    // A store that is only slow must keep the time that it has shown to the look.
    if fence.is_refused().await {
        loop {
            let since = crate::clock::read(start, skew_ms);
            fence.forget_clock();
            let is_refused = fence.is_refused().await;
            let shown = fence.read_clock().await;
            if is_refused || shown.is_some() {
                tell(ArchiveResult::StoreTime { since, shown });
            }
            if !is_refused {
                break;
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
    std::future::pending().await
}

/// The same, for a look that has yet to find the fence. No bucket on the way is known to be the fence's, so none tells the time.
async fn report_refused_ways(
    ways: Vec<ArchivePlace>,
    cluster: ClusterId,
    since: Now,
    tell: impl Fn(ArchiveResult),
) -> Infallible {
    loop {
        sleep(PROBE_INTERVAL).await;
        let is_refused = async |way| Ok::<_, Error>(connect(way, cluster).await?.is_way_to_fence_refused().await);
        let verdicts = join_all(ways.iter().cloned().map(is_refused)).await;
        if verdicts.iter().all(|it| matches!(it, Ok(true))) {
            tell(ArchiveResult::StoreTime { since, shown: None });
            return std::future::pending().await;
        }
    }
}

impl Lookout {
    /// The places from which the fence may be found.
    fn ways(&self) -> Vec<ArchivePlace> {
        self.hint.clone().map(ArchivePlace::At).into_iter().chain([self.archive.clone()]).collect()
    }

    async fn look(&mut self, look: Look) -> ArchiveResult {
        let rebuilds = |it: &Lookout| it.seen.0.as_ref().map(FenceState::rebuilds).unwrap_or_default();
        let told = rebuilds(self);
        let read = self.read(&look).await;
        if read.is_ok() {
            self.copy_link(&look);
        }
        let trouble = match read {
            _ if self.fence.as_ref().is_some_and(|it| it.state().is_halted && it.check_open().is_ok()) => {
                return ArchiveResult::Halted;
            }
            Ok(Ok(length)) => {
                self.lease = Lease::new(look.since, length);
                // A lease must not outlast a crash that the news of a rebuild does not.
                if let Some((file, boot)) = self.witness.as_ref().filter(|_| rebuilds(self) == told) {
                    // Without it a restart only loses the lease.
                    _ = KeptLease::new(look.cluster, *boot).write(file, self.lease);
                }
                if self.last_warning.take().is_some() {
                    tracing::info!(event = "lease_renewed", "the fence has given this node a lease of {length:?}");
                }
                return ArchiveResult::Lease(Ok(self.lease));
            }
            Err(Error::Fenced(_)) => return ArchiveResult::FenceClosed,
            Ok(Err(wait)) => {
                let trouble = format!("the leases of the replaced cluster may run for {} s more", wait.as_secs() + 1);
                if self.may_warn() {
                    tracing::warn!(event = "lease_awaited", "this cluster does not serve yet: {trouble}");
                }
                trouble
            }
            Err(error) => {
                if self.may_warn() {
                    let left_s = self.lease.left(crate::clock::now(Duration::ZERO, 0)).as_secs();
                    tracing::warn!(
                        event = "lease_not_renewed",
                        left_s,
                        "the fence cannot be read, so payments stop in {left_s} s unless another node reads it; see \
                         `pennyrail fence`: {error}"
                    );
                }
                match error {
                    Error::CopiedFence(..) => "the node may reach only a copy of the fence".into(),
                    Error::RevocationsUnread(_) | Error::LateRevocationsUnread(..) => error.summary().into(),
                    _ => "the fence cannot be read".into(),
                }
            }
        };
        ArchiveResult::Lease(Err(trouble))
    }

    /// What the store's clock has shown during the look that began at `since`.
    async fn read_clock(&mut self, since: Now, has_read: bool) -> Option<RangeInclusive<Timestamp>> {
        if self.reading.as_ref().is_some_and(|it| !it.is_finished()) {
            return None;
        }
        let reading = self.reading.insert(tokio::spawn(self.fence.as_ref()?.read_clock()));
        let took = || crate::clock::now(Duration::ZERO, 0).uptime.saturating_sub(since.uptime);
        let patience = if has_read { took() } else { Duration::ZERO };
        let shown = timeout(CLOCK_TIMEOUT + patience, reading).await.ok()?.ok()??;
        let differ = shown.end().plus(MAX_SKEW) < since.wall || *shown.start() > since.wall.plus(took() + MAX_SKEW);
        if !std::mem::replace(&mut self.do_clocks_differ, differ) && differ {
            let lead_ms = shown.start().0.wrapping_sub(since.wall.0) as i64;
            tracing::warn!(
                event = "store_clock_differs",
                lead_ms,
                "the clock of the fence's store differs from this machine's; set the wrong one, or new transfers may wait \
                 after a restart of all nodes"
            );
        }
        Some(shown)
    }

    /// If it fails, the next look tries again.
    fn copy_link(&mut self, &Look { cluster, .. }: &Look) {
        if let Some(fence) = &self.fence
            && self.copying.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let (place, archive, fence) = (self.archive.clone(), self.connected.clone(), fence.for_task());
            self.copying = Some(tokio::spawn(async move {
                let archive = archive.get_or_try_init(|| connect(place, cluster)).await?;
                fence.reconcile(archive).await?;
                fence.note_archive(archive).await
            }));
        }
    }

    fn may_warn(&mut self) -> bool {
        let is_due = self.last_warning.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL);
        if is_due {
            self.last_warning = Some(Instant::now());
        }
        is_due
    }

    /// The length of the lease that the fence gives, or else how long the cluster must still wait for one.
    /// The first node that has seen a wait pass writes that down, so no later start of any node waits again.
    async fn read(&mut self, look: &Look) -> Result<Result<Duration, Duration>, Error> {
        self.follow(look).await?;
        self.unfenced.take().map_or(Ok(()), Unfenced::clear)?;
        let fence = self.fence.as_mut().expect("a fence was followed and not kept");
        fence.check_open()?;
        if self.seen.0.as_ref() != Some(fence.state()) {
            self.seen = (Some(fence.state().clone()), Instant::now());
        }
        let wait = fence.state().wait().map(|wait| wait.saturating_sub(self.seen.1.elapsed()));
        let archive = || self.connected.get_or_try_init(|| connect(self.archive.clone(), look.cluster));
        let end_wait = (wait == Some(Duration::ZERO)).then_some(async {
            if !fence.state().awaited.is_empty() {
                fence.take_late_revocations(archive().await?).await?;
            }
            fence.end_wait().await
        });
        let ended = OptionFuture::from(end_wait.map(|it| within(&mut self.timeout, it))).await.unwrap_or(Ok(()));
        if fence.state().awaited.is_empty() {
            // The place has what the restore could not apply, and what this node may have confirmed before it went back to an old folder.
            if self.inherited.is_none() && (look.is_restored || fence.state().number > 1) {
                let list = async {
                    if look.is_restored && !fence.place().has_inherited().await? {
                        let archive = archive().await?;
                        archive.inherit_revocations().await?;
                        fence.place().take_revocations(archive).await?;
                    }
                    fence.place().own_revocations().await
                };
                self.inherited = Some(within(&mut self.timeout, list).await?);
            }
            return Ok(Ok(fence.state().lease));
        }
        ended.map(|()| Err(wait.unwrap_or_default()))
    }

    /// Finds the fence's last link: from the one that it knows, or else from the hint, or else from the archive.
    async fn follow(&mut self, look: &Look) -> Result<(), Error> {
        let mut failure = None;
        if let Some(fence) = &mut self.fence {
            match within(&mut self.timeout, fence.refresh()).await {
                Err(error) if !matches!(error, Error::Fenced(_)) => failure = Some(error),
                followed => return followed,
            }
        }
        // A node that has been told of another place must not begin a second chain in the archive.
        let may_found = self.unfenced.is_some() && self.hint.is_none() && self.fence.is_none();
        for start in self.ways() {
            match within(&mut self.timeout, find(start, look.cluster, may_found)).await {
                Err(error) if !matches!(error, Error::Fenced(_)) => _ = failure.get_or_insert(error),
                found => return found.map(|fence| self.fence = Some(fence)),
            }
        }
        // An old folder may have been started with the archive of its replacement, which knows where its fence is.
        if failure.as_ref().is_some_and(|it| !matches!(it, Error::TimedOut(_) | Error::Unreachable(_)))
            && let Ok(Err(fenced @ Error::Fenced(_))) =
                timeout(self.timeout, check_unreplaced(&self.archive, look.cluster)).await
        {
            return Err(fenced);
        }
        Err(failure.expect("no way to the fence was tried"))
    }
}

/// It makes no folder, since a hint may be wrong.
async fn connect(place: ArchivePlace, cluster: ClusterId) -> Result<Archive, Error> {
    let connect = move || Ok(Archive::existing(place.location(cluster)?, cluster.0)?.patient());
    spawn_blocking(connect).await.expect("connecting has panicked")
}

async fn find(start: ArchivePlace, cluster: ClusterId, may_found: bool) -> Result<Fence, Error> {
    let start = connect(start, cluster).await?;
    if may_found && start.latest_link().await?.is_none() {
        Fence::found_late(&start).await?;
    }
    Fence::find(&start).await
}

async fn check_unreplaced(archive: &ArchivePlace, cluster: ClusterId) -> Result<(), Error> {
    let place = Archive::open(archive.location(cluster)?).await?.replaced_fence(cluster.0).await?;
    if let Some(place) = place { Fence::find(&place).await?.check_open() } else { Ok(()) }
}

async fn within<T>(limit: &mut Duration, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let result = timeout(*limit, work).await;
    result.unwrap_or_else(|_| Err(Error::TimedOut(std::mem::replace(limit, MAX_LOOK_TIMEOUT.min(2 * *limit)))))
}
