//! A node's side of the fence: what each look there entitles it to. The server only supplies the thread and the clocks.
//!
//! **Invariant:** a look gives a lease only if the last link was open, and awaited no other cluster, at some moment during the look.
//! And a wait is ended only by a run that has seen all of it pass since it first read that link.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::{
    FutureExt, StreamExt,
    future::{BoxFuture, OptionFuture},
    stream::FuturesOrdered,
};
use ledger::Leap;
use tokio::{
    sync::{OnceCell, watch},
    task::JoinHandle,
    time::{Instant, timeout},
};
use wire::{Fingerprint, Format};

use crate::{
    Archive, Error, Fence, FenceState, Location,
    clock::Shown,
    compute,
    second::{Cue, Understudy},
    signs_of_life::{SignOfLife, Signer},
};

/// A look needs one round trip, or three if it starts afresh. The timeout doubles whenever it passes, so that a slow store gives a
/// lease too.
pub(crate) const FIRST_LOOK_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_LOOK_TIMEOUT: Duration = Duration::from_secs(160);
/// The first way to the fence has this long to itself, so that an ordinary look makes no other requests.
pub(crate) const HEAD_START: Duration = Duration::from_secs(2);

/// What a node knows of its fence before it has looked.
#[derive(Clone)]
pub struct Bearings {
    pub cluster: u64,
    pub archive: Location,
    /// Where the fence was when the operator last said so.
    pub hint: Option<Location>,
    /// Whether the cluster was founded from a backup.
    pub is_restored: bool,
    /// Whether the cluster is older than fences, and may not have one yet.
    pub may_lack_fence: bool,
}

impl Bearings {
    /// The places from which the fence may be found, the best first.
    pub fn ways(&self) -> impl Iterator<Item = Location> + use<> {
        self.hint.clone().into_iter().chain([self.archive.clone()])
    }

    /// It makes no folder, since a hint may be wrong.
    pub async fn connect(&self, place: Location) -> Result<Archive, Error> {
        let cluster = self.cluster;
        compute(move || Ok(Archive::existing(place, cluster)?.patient())).await
    }
}

/// The state of the fence, as it bears on a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It counts from before the look.
    Lease(Duration),
    /// The leases of a replaced cluster may run for so much longer.
    Wait(Duration),
    /// An operator has suspended the cluster. The leases that have been given run to their ends.
    Suspended,
    /// A salvage has ended the cluster.
    Halted,
    /// A restore has replaced the cluster.
    Closed,
}

/// What one run of a node remembers between its looks.
pub struct Lookout {
    archive: Arc<OnceCell<Archive>>,
    fence: Option<Fence>,
    timeout: Duration,
    /// The fence's last link, and when this run first saw it. A fence that is made anew may use a number again.
    seen: Option<(FenceState, Instant)>,
    /// Reconciles that link's place with the archive. No look waits for it.
    copying: Option<(Instant, JoinHandle<Result<(), Error>>)>,
    /// The revocations at the fence's place that the node has yet to be told. None until they have been read.
    inherited: Option<BTreeSet<Fingerprint>>,
    second: Understudy,
    signer: Signer,
    /// Ends the wait for longer leases, if that needs a second place. No look waits for it, since that place may be away.
    shortening: Option<JoinHandle<Result<(), Error>>>,
}

impl Default for Lookout {
    fn default() -> Lookout {
        let (archive, timeout) = (Arc::default(), FIRST_LOOK_TIMEOUT);
        let (second, signer, shortening) = Default::default();
        Lookout {
            archive,
            fence: None,
            timeout,
            seen: None,
            copying: None,
            inherited: None,
            second,
            signer,
            shortening,
        }
    }
}

impl Lookout {
    /// As of the last look. None until one has found it.
    pub fn fence(&self) -> Option<&Fence> {
        self.fence.as_ref()
    }

    /// The link at which a look last found the fence open.
    pub fn last_read(&self) -> Option<&FenceState> {
        self.second.answered_by().or(self.seen.as_ref().map(|(link, _)| link))
    }

    /// Whether the last look has got its lease from the fence's second place.
    pub fn is_at_second_place(&self) -> bool {
        self.second.answered_by().is_some()
    }

    /// As [`Fence::read_clock`], at the place that the last look has relied on. None until one has found the fence.
    pub fn read_clock(&self) -> Option<impl Future<Output = Option<Shown>> + use<>> {
        Some(self.place()?.store.clone().read_clock())
    }

    /// Stores the `new` leap at that place first, and gives all that are kept at either. It fails while one is away.
    pub fn share_leaps(&self, new: Option<Leap>) -> Option<impl Future<Output = Result<Vec<Leap>, Error>> + use<>> {
        let place = self.place()?.patient();
        let other = match self.second.answered_by() {
            Some(link) => Some(link.place.clone()),
            None => self.fence()?.state().second.clone(),
        };
        Some(async move { within(&mut { FIRST_LOOK_TIMEOUT }, place.share_leaps(new, other)).await })
    }

    fn place(&self) -> Option<&Archive> {
        self.second.place().or(self.fence().map(Fence::place))
    }

    /// Comes after a look that has given a lease. If it fails, the node must not take that lease.
    pub async fn leave_sign(&mut self, sign: SignOfLife, format: Format) -> Result<(), Error> {
        let Some(second) = self.last_read().and_then(|link| link.second.clone()) else { return Ok(()) };
        let (answered, other) = match self.second.place() {
            Some(place) => (place, None),
            None => (self.fence.as_ref().expect("a link was read and its fence not kept").place(), Some(&second)),
        };
        self.signer.sign(answered, other, sign, format).await
    }

    /// The node must take these in before it uses a lease.
    pub fn take_revoked(&mut self) -> BTreeSet<Fingerprint> {
        let mut revoked = self.second.take_revoked();
        revoked.extend(self.inherited.as_mut().map(std::mem::take).unwrap_or_default());
        revoked
    }

    pub async fn look(&mut self, bearings: &Bearings) -> Result<Verdict, Error> {
        let known = self.fence().map(|fence| fence.state().clone());
        let renewal = known.as_ref().and_then(FenceState::lease_given).map(wire::renewal_interval);
        let cue = Cue {
            known,
            head_start: renewal.map_or(HEAD_START, |renewal| renewal.min(HEAD_START)),
            lacks_revocations: self.inherited.is_none(),
            is_restored: bearings.is_restored,
            connect_to_archive: async || bearings.connect(bearings.archive.clone()).await,
        };
        let mut second = std::mem::take(&mut self.second);
        let verdict = second.cover(self.look_at_first_place(bearings), cue, Verdict::Lease).await;
        self.second = second;
        verdict
    }

    async fn look_at_first_place(&mut self, bearings: &Bearings) -> Result<Verdict, Error> {
        let read = self.read(bearings).await;
        if read.is_ok() {
            self.copy_link(bearings);
        }
        match read {
            _ if self.fence().is_some_and(|it| it.state().is_halted && it.check_open().is_ok()) => Ok(Verdict::Halted),
            Err(Error::Fenced(_)) => Ok(Verdict::Closed),
            read => read,
        }
    }

    /// The first node that has seen a wait pass writes that down, so no later start of any node waits again.
    async fn read(&mut self, bearings: &Bearings) -> Result<Verdict, Error> {
        self.follow(bearings).await?;
        let fence = self.fence.as_mut().expect("a fence was followed and not kept");
        fence.check_open()?;
        self.seen.take_if(|(link, _)| link != fence.state());
        let (_, first_seen) = self.seen.get_or_insert_with(|| (fence.state().clone(), Instant::now()));
        let wait = fence.state().wait().map(|wait| wait.saturating_sub(first_seen.elapsed()));
        let archive = || self.archive.get_or_try_init(|| bearings.connect(bearings.archive.clone()));
        let (is_over, may_hang) = (wait == Some(Duration::ZERO), fence.state().second.is_some());
        let is_in_background = may_hang && fence.state().awaited.is_empty();
        if is_over && is_in_background && self.shortening.as_ref().is_none_or(JoinHandle::is_finished) {
            let mut fence = fence.for_task();
            self.shortening = Some(tokio::spawn(async move { fence.end_wait().await }));
        }
        let end_wait = (is_over && !is_in_background).then_some(async {
            if !fence.state().awaited.is_empty() {
                fence.take_late_revocations(archive().await?).await?;
            }
            fence.end_wait().await
        });
        let ended = OptionFuture::from(end_wait.map(|it| within(&mut self.timeout, it))).await.unwrap_or(Ok(()));
        if !fence.state().awaited.is_empty() {
            return ended.map(|()| Verdict::Wait(wait.unwrap_or_default()));
        }
        // The place has what the restore could not apply, and what this node may have confirmed before it went back to an old folder.
        if self.inherited.is_none() && (bearings.is_restored || fence.state().number > 1) {
            let list = async {
                if bearings.is_restored && !fence.place().has_inherited().await? {
                    let archive = archive().await?;
                    archive.inherit_revocations().await?;
                    fence.place().take_revocations(archive).await?;
                }
                fence.place().own_revocations().await
            };
            self.inherited = Some(within(&mut self.timeout, list).await?);
        }
        Ok(fence.state().lease_given().map_or(Verdict::Suspended, Verdict::Lease))
    }

    /// Finds the fence's last link: from the one that it knows, or else from the hint, or else from the archive.
    async fn follow(&mut self, bearings: &Bearings) -> Result<(), Error> {
        // A node that has been told of another place must not begin a second chain in the archive.
        let may_found = bearings.may_lack_fence && bearings.hint.is_none() && self.fence.is_none();
        let known = self.fence.as_mut().map(|fence| fence.refresh().map(|it| it.map(|()| None)).boxed());
        let afresh = bearings.ways().map(|start| find(bearings, start, may_found).map(|it| it.map(Some)).boxed());
        match best_of(known.into_iter().chain(afresh).collect(), &mut self.timeout).await {
            Ok(found) => {
                self.fence = found.or(self.fence.take());
                Ok(())
            }
            Err(error @ (Error::Fenced(_) | Error::TimedOut(_) | Error::Unreachable(_))) => Err(error),
            // An old folder may have been started with the archive of its replacement, which knows where its fence is.
            Err(error) => match timeout(self.timeout, check_unreplaced(bearings)).await {
                Ok(Err(fenced @ Error::Fenced(_))) => Err(fenced),
                _ => Err(error),
            },
        }
    }

    /// Most looks are only for the store's clock. So this is done for each new link, and otherwise once in a renewal of the lease.
    fn copy_link(&mut self, bearings: &Bearings) {
        let is_due = |began: Instant, fence: &Fence| {
            self.seen.as_ref().is_some_and(|(_, at)| began < *at)
                || began.elapsed() >= wire::renewal_interval(fence.state().lease)
        };
        if let Some(fence) = &self.fence
            && self.copying.as_ref().is_none_or(|(began, task)| task.is_finished() && is_due(*began, fence))
        {
            let (bearings, archive, fence) = (bearings.clone(), self.archive.clone(), fence.for_task());
            let task = tokio::spawn(async move {
                let archive = archive.get_or_try_init(|| bearings.connect(bearings.archive.clone())).await?;
                fence.reconcile(archive).await?;
                fence.note_archive(archive).await
            });
            self.copying = Some((Instant::now(), task));
        }
    }
}

/// The result of the first way that finds the fence, open or closed, or else the first failure. The ways run side by side, so those
/// that hang cost one wait in all. They are judged in order, since a later one may begin at a stale copy.
async fn best_of<T>(ways: Vec<BoxFuture<'_, Result<T, Error>>>, limit: &mut Duration) -> Result<T, Error> {
    let (failed, allowed, mut failure) = (watch::Sender::new(0), *limit, None);
    let mut results = FuturesOrdered::new();
    for (place, way) in ways.into_iter().enumerate() {
        let mut failed = failed.subscribe();
        results.push_back(async move {
            _ = timeout(HEAD_START, failed.wait_for(|&failed| failed >= place).map(drop)).await;
            timeout(allowed, way).await
        });
    }
    while let Some(result) = results.next().await {
        match result.unwrap_or_else(|_| Err(time_out(allowed, limit))) {
            Err(error) if !matches!(error, Error::Fenced(_)) => _ = failure.get_or_insert(error),
            found => return found,
        }
        failed.send_modify(|failed| *failed += 1);
    }
    Err(failure.expect("no way to the fence was tried"))
}

async fn find(bearings: &Bearings, start: Location, may_found: bool) -> Result<Fence, Error> {
    let start = bearings.connect(start).await?;
    if may_found && start.latest_link().await?.is_none() {
        Fence::found_late(&start).await?;
    }
    Fence::find(&start).await
}

async fn check_unreplaced(bearings: &Bearings) -> Result<(), Error> {
    let place = Archive::open(bearings.archive.clone()).await?.replaced_fence(bearings.cluster).await?;
    if let Some(place) = place { Fence::find(&place).await?.check_open() } else { Ok(()) }
}

async fn within<T>(limit: &mut Duration, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(*limit, work).await.unwrap_or_else(|_| Err(time_out(*limit, limit)))
}

fn time_out(allowed: Duration, next: &mut Duration) -> Error {
    *next = MAX_LOOK_TIMEOUT.min(2 * allowed);
    Error::TimedOut(allowed)
}
