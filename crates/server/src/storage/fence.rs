//! The thread that looks at the fence for the node. It is apart from the archive's, so that an archive which hangs cannot
//! keep a node from a fence in another place.

use std::{
    convert::Infallible,
    io,
    ops::RangeInclusive,
    sync::mpsc::{Sender, channel},
    thread,
    time::{Duration, Instant},
};

use archive::{Bearings, Error, Fence, FenceState, Location, LogCover, Lookout, SignOfLife, Verdict};
use disk::{KeptLease, LocalFile};
use futures_util::future::join_all;
use ledger::Timestamp;
use node::{ArchiveResult, Event, LeapErrand, Lease, Now};
use tokio::{
    runtime::Builder,
    task::JoinHandle,
    time::{sleep, timeout},
};
use wire::{ClusterId, Format, Rebuilt};

use super::{revocations::RevocationKeeper, unfenced::Unfenced};
use crate::{
    ArchivePlace,
    inbox::{InboxSender, Message},
};

/// A folder's clock is read by a write, which may hang while reads do not. It may take this much longer than they did.
const CLOCK_TIMEOUT: Duration = Duration::from_millis(400);
/// The pause before each request that asks whether a bucket refuses a look. Nearly every other look has ended by then.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The store's clock and this machine's agree if they differ by no more.
const MAX_SKEW: Duration = Duration::from_secs(1);
/// Between warnings in the log while looks fail.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// See [`node::ArchiveTask::LookAtFence`].
pub struct Look {
    pub cluster: ClusterId,
    pub format: Format,
    pub since: Now,
    /// See [`node::Node::date`].
    pub date: Option<Timestamp>,
    pub leaps: Option<LeapErrand>,
    /// What the node's clocks are [read](crate::clock::read) with.
    pub clocks: (Instant, i64),
    /// Whether the cluster was founded from a backup.
    pub is_restored: bool,
    /// See [`node::Node::polled_cut`].
    pub cut: Option<(Duration, u64)>,
}

struct Watch {
    /// Where the fence was when the operator last said so.
    hint: Option<Location>,
    archive: ArchivePlace,
    lookout: Lookout,
    /// Set while the node may have to found the fence.
    unfenced: Option<Unfenced>,
    /// Reads the store's clock. One that hangs is not joined by another.
    reading: Option<JoinHandle<Option<RangeInclusive<Timestamp>>>>,
    /// Whether that clock differed from this machine's when it was last read.
    do_clocks_differ: bool,
    /// With the id of the machine's boot.
    witness: Option<(LocalFile, u64)>,
    /// The last lease that a look has given.
    lease: Lease,
    last_warning: Option<Instant>,
}

/// `cluster` is the one that the node's folder belongs to, if it has joined any.
pub fn spawn(
    hint: Option<Location>,
    archive: ArchivePlace,
    (witness, cluster): (Option<LocalFile>, Option<ClusterId>),
    unfenced: Unfenced,
    secrets_tag: u32,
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
    let lease = kept.unwrap_or_default();
    let mut watch = Watch {
        hint,
        archive,
        lookout: Lookout::default(),
        unfenced: Some(unfenced).filter(Unfenced::is_set),
        reading: None,
        do_clocks_differ: false,
        witness,
        lease,
        last_warning: None,
    };
    let (sender, looks) = channel();
    thread::Builder::new().name("fence".into()).spawn(move || {
        // One that hangs is not joined by another.
        let mut sharing = None::<(Option<ledger::Leap>, JoinHandle<()>)>;
        for look in looks {
            let Look { since, clocks, cut, .. } = look;
            let (found, bearings) = (watch.lookout.fence().map(Fence::for_task), watch.bearings(&look).ok());
            let refusals = async {
                match (found, bearings) {
                    (Some(fence), _) => report_refusals(fence, clocks, &tell).await,
                    (None, Some(bearings)) => report_refused_ways(bearings, since, &tell).await,
                    (None, None) => std::future::pending().await,
                }
            };
            let told = watch.rebuilds();
            let mut verdict = runtime.block_on(async {
                tokio::select! {
                    biased;
                    verdict = watch.read(&look) => verdict,
                    never = refusals => match never {},
                }
            });
            let has_lease = matches!(verdict, Ok(Verdict::Lease(_)));
            let has_read = has_lease && !watch.lookout.is_at_second_place();
            watch.lookout.fence().into_iter().for_each(|fence| follower.follow(fence, has_read));
            if watch.lookout.is_at_second_place() {
                follower.miss_first_place();
            }
            let link = watch.lookout.fence().filter(|_| has_read).map(Fence::state).or(watch.lookout.last_read());
            let found = link.filter(|_| has_lease).map(FenceState::rebuilds);
            tell(ArchiveResult::Rebuilds { since: since.elapsed, found });
            // A new note must not wait behind a read of a place that hangs.
            let is_due = |new: &_| sharing.as_ref().is_none_or(|(old, task)| task.is_finished() || old != new);
            if let Some(new) = look.leaps.map(|it| it.new).filter(|new| verdict.is_ok() && is_due(new))
                && let Some(shared) = watch.lookout.share_leaps(new)
            {
                let tell = tell.clone();
                let task = runtime.spawn(async move { _ = shared.await.map(ArchiveResult::Leaps).map(tell) });
                sharing = Some((new, task));
            }
            let shown = runtime.block_on(watch.read_clock(since, has_read));
            // A standby compares it with the log's dates. One node's wrong clock must not vouch for the future.
            let at = look.date.or(shown.as_ref().map(|it| *it.start())).unwrap_or(since.wall);
            tell(ArchiveResult::StoreTime { since, shown });
            if has_lease {
                let cover = cut.map(|(age, next_waybill)| LogCover::new(next_waybill, at.minus(age)));
                verdict = runtime
                    .block_on(
                        watch.lookout.leave_sign(SignOfLife { at, cover, secrets: Some(secrets_tag) }, look.format),
                    )
                    .and(verdict);
            }
            let revoked = watch.lookout.take_revoked();
            if !revoked.is_empty() {
                tell(ArchiveResult::Revoked(revoked));
            }
            tell(watch.conclude(&look, verdict, &told));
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
async fn report_refused_ways(bearings: Bearings, since: Now, tell: impl Fn(ArchiveResult)) -> Infallible {
    loop {
        sleep(PROBE_INTERVAL).await;
        let is_refused = async |way| Ok::<_, Error>(bearings.connect(way).await?.is_way_to_fence_refused().await);
        let verdicts = join_all(bearings.ways().map(is_refused)).await;
        if verdicts.iter().all(|it| matches!(it, Ok(true))) {
            tell(ArchiveResult::StoreTime { since, shown: None });
            return std::future::pending().await;
        }
    }
}

impl Watch {
    fn bearings(&self, look: &Look) -> io::Result<Bearings> {
        Ok(Bearings {
            cluster: look.cluster.0,
            archive: self.archive.location(look.cluster)?,
            hint: self.hint.clone(),
            is_restored: look.is_restored,
            may_lack_fence: self.unfenced.is_some(),
        })
    }

    async fn read(&mut self, look: &Look) -> Result<Verdict, Error> {
        let bearings = self.bearings(look)?;
        let verdict = self.lookout.look(&bearings).await;
        self.unfenced.take_if(|_| self.lookout.fence().is_some()).map_or(Ok(()), Unfenced::clear)?;
        verdict
    }

    fn rebuilds(&self) -> Vec<Rebuilt> {
        self.lookout.last_read().map(FenceState::rebuilds).unwrap_or_default()
    }

    /// `told` has the rebuilds that were known before the look.
    fn conclude(&mut self, look: &Look, verdict: Result<Verdict, Error>, told: &[Rebuilt]) -> ArchiveResult {
        let trouble = match verdict {
            Ok(Verdict::Halted) => return ArchiveResult::Halted,
            Ok(Verdict::Lease(length)) => {
                self.lease = Lease::new(look.since, length);
                // A lease must not outlast a crash that the news of a rebuild does not.
                if let Some((file, boot)) = self.witness.as_ref().filter(|_| self.rebuilds() == told) {
                    // Without it a restart only loses the lease.
                    _ = KeptLease::new(look.cluster, *boot).write(file, self.lease);
                }
                if self.lookout.is_at_second_place() {
                    if self.may_warn() {
                        tracing::warn!(
                            event = "lease_from_second_place",
                            "the fence's first place is away, so this node has its lease from the second"
                        );
                    }
                } else if self.last_warning.take().is_some() {
                    tracing::info!(event = "lease_renewed", "the fence has given this node a lease of {length:?}");
                }
                return ArchiveResult::Lease(Ok(self.lease));
            }
            Ok(Verdict::Closed) => return ArchiveResult::FenceClosed,
            Ok(Verdict::Suspended) => {
                let trouble = "the cluster is suspended for a switch-over; `pennyrail fence --lease TIME` ends that";
                if self.may_warn() {
                    tracing::warn!(event = "lease_suspended", "{trouble}");
                }
                trouble.into()
            }
            Ok(Verdict::Wait(wait)) => {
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
                        "the fence cannot be used, so payments stop in {left_s} s unless another node reaches it; see \
                         `pennyrail fence`: {error}"
                    );
                }
                match error {
                    Error::CopiedFence(..) => "the node may reach only a copy of the fence".into(),
                    Error::RevocationsUnread(_) | Error::LateRevocationsUnread(..) | Error::NoSignOfLife(_) => {
                        error.summary().into()
                    }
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
        let reading = self.reading.insert(tokio::spawn(self.lookout.read_clock()?));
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

    fn may_warn(&mut self) -> bool {
        let is_due = self.last_warning.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL);
        if is_due {
            self.last_warning = Some(Instant::now());
        }
        is_due
    }
}
