//! A restore's side of the fence: the order in which it founds the new cluster's, and closes the old one's.
//!
//! **Invariant:** a takeover succeeds only once the cluster that it replaces has been fenced. The replacement's own fence then names
//! every lease that it must wait for. It may stop after any request, and be run again, and that request may arrive at any later time.
//! So each attempt can only lengthen the wait, and only the link that has closed the old fence shortens it. A rehearsal only reads
//! its source.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tokio::time::timeout;
use wire::{BackupName, ClusterId, Fingerprint, Format, Origin};

use crate::{Archive, Error, Fence, FenceState, Location};

/// The fence's place may be in a region that answers nothing.
const FENCE_TIMEOUT: Duration = Duration::from_secs(60);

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
    pub async fn claim(&self, archive: Location, cluster: ClusterId) -> Result<Archive, Error> {
        let archive = Archive::new(archive, cluster.0)?.patient();
        archive.check_unfounded().await?;
        if let Some(place) = &self.place {
            archive.vacant_place(place).await?;
        }
        archive.claim().await.map(|()| archive)
    }
}

/// A backup's name, and the format and the origin of the cluster that made it.
type BackupLabel = (BackupName, Format, Origin);

/// The cluster that a restore founds, and what its operator has declared.
pub struct Succession<'a> {
    pub archive: Location,
    pub fence: &'a FencePlan,
    pub cluster: ClusterId,
    /// The cluster that holds the ledger now, and is to stop. With none, this is a rehearsal.
    pub replaces: Option<ClusterId>,
    /// The clusters of which the operator has declared that no node runs, or will. Only one from before leases needs that, and it
    /// shortens no wait.
    pub stopped: &'a [ClusterId],
    /// The operator's word that the replaced cluster's fence is gone for good, or never existed, and that no restore from
    /// another copy of its archive has replaced it.
    pub without_fence: bool,
    /// The operator's word that no lease from that fence, or from an earlier cluster's, is longer.
    pub longest_lease: Option<Duration>,
    /// For a planned switch-over: the [drained](FenceState::is_drained) link after which the backup's cut began. No other may be closed.
    pub drained_link: Option<u64>,
}

/// The cluster that a restore replaces.
struct Replaced {
    /// Its archive, or a copy of that.
    archive: Archive,
    /// None if that cannot be closed, and the operator's word must do.
    fence: Option<Fence>,
    /// The latest that is known of its fence.
    state: Option<FenceState>,
    /// The longest lease that may still run, in it and in each cluster that it has replaced.
    awaited: BTreeMap<u64, Duration>,
}

impl Succession<'_> {
    /// Gives how long the new nodes wait for the leases of the old ones, and the tokens that they must refuse.
    pub async fn take_over(&self, source: &Archive, backup: BackupLabel) -> Result<(Duration, BTreeSet<Fingerprint>)> {
        let mut revoked = source.revocations().await?;
        let wait = match self.replaces {
            Some(cluster) => self.replace(source, backup, cluster).await?,
            None => self.found_archive(source, None, BTreeMap::new()).await.map(|_| Duration::ZERO)?,
        };
        let inherit = async {
            if let Some(ClusterId(replaced)) = self.replaces {
                // The new cluster reads its backup and its history there, and it may have been copied a moment ago.
                // An earlier cluster's copy keeps its mark, or it could pass for that one's fence at the end of the wait.
                if source.cluster() == replaced { source.adopt_copy().await } else { source.sync_copy().await }?;
                // The fence is closed, so none that comes later is confirmed.
                revoked.extend(source.revocations().await?);
            }
            let archive = Archive::new(self.archive.clone(), self.cluster.0)?.patient();
            archive.inherit(&revoked).await?;
            archive.mirror_revocations().await
        };
        inherit.await.with_context(|| self.half_done())?;
        Ok((wait, revoked))
    }

    /// Founds the new archive, and fences `cluster`. Returns the wait for its leases.
    async fn replace(&self, source: &Archive, backup: BackupLabel, cluster: ClusterId) -> Result<Duration> {
        let holder = holder(source).await?;
        if holder.0.cluster() == self.cluster.0 {
            // An earlier attempt of this restore has got that far.
            holder.0.check_unfounded().await?;
            return Ok(holder.1?.state().wait().unwrap_or_default());
        }
        let Replaced { archive: old, fence, state, awaited } =
            self.replaceable(source, holder, backup, cluster).await?;
        let last = fence.as_ref().map(Fence::state).filter(|link| link.is_drained());
        ensure!(
            self.drained_link.is_none_or(|number| last.is_some_and(|link| link.number == number)),
            "the fence has changed since the cluster was suspended, so it may have confirmed more; try again"
        );
        old.check_fenceable().await?;
        // Of two restores at once, only a conditional write there refuses one.
        fence.as_ref().map_or(&old, Fence::place).check_store().await?;
        match (&fence, &state) {
            (Some(fence), _) => fence.place().finish_move().await?,
            (None, Some(state)) => old.shut_second(state).await?,
            (None, None) => {}
        }
        let wait = wire::time_to_outlast(awaited.values().copied().max().unwrap_or_default());

        let (archive, mut earlier) = self.found_archive(source, state.map(|state| state.lease), awaited).await?;
        let take_over = async {
            archive.note_replaced(&old, fence.as_ref().map(Fence::place)).await?;
            if let Some(mut fence) = fence {
                fence.close(&archive).await?;
                old.take_revocations(fence.place()).await?;
                if let Some(new) = &mut earlier {
                    new.await_only(cluster.0, fence.state()).await?;
                }
            }
            old.fence(&archive).await
        };
        take_over.await.with_context(|| self.half_done())?;
        Ok(earlier.and_then(|it| it.state().wait()).unwrap_or(wait))
    }

    /// Also gives the new fence, if an earlier attempt has begun it.
    async fn found_archive(
        &self,
        source: &Archive,
        old_lease: Option<Duration>,
        awaited: BTreeMap<u64, Duration>,
    ) -> Result<(Archive, Option<Fence>), Error> {
        let archive = self.fence.claim(self.archive.clone(), self.cluster).await?;
        archive.descend_from(source).await?;
        let lease = self.fence.lease.or(old_lease.filter(|lease| !lease.is_zero())).unwrap_or(wire::DEFAULT_LEASE);
        let place = self.fence.place.as_ref();
        let earlier = match self.replaces {
            Some(_) => Fence::found_replacement(&archive, place, lease, awaited).await?,
            None => Fence::found(&archive, place, lease, awaited).await.map(|()| None)?,
        };
        Ok((archive, earlier))
    }

    /// What to tell the operator of a failure from the first write on.
    pub fn half_done(&self) -> String {
        let fenced = self.replaces.map(|ClusterId(old)| format!(", and cluster {old:016x} may be fenced already"));
        format!("the restore has failed half way{}. Mend the cause, and run it again", fenced.unwrap_or_default())
    }

    /// Fails unless `cluster` is the one that holds the backup's ledger now, and something will keep it from spending.
    async fn replaceable(
        &self,
        source: &Archive,
        (archive, fence): (Archive, Result<Fence, Error>),
        backup: BackupLabel,
        cluster: ClusterId,
    ) -> Result<Replaced> {
        let ((name, format, origin), id) = (backup, format!("{:016x}", cluster.0));
        ensure!(
            !matches!(origin, Origin::Rehearsal(_)),
            "backup {name} is of a rehearsal, whose money is only a copy; restore one of the live ledger's"
        );
        ensure!(
            archive.cluster() == cluster.0,
            "this ledger is held by cluster {0:016x}, not {id}. To stop that one for good, give --replace {0:016x}",
            archive.cluster()
        );
        let holds_leases = format >= Format::V4;
        ensure!(
            holds_leases || self.stopped.contains(&cluster),
            "backup {name} is of format {}, so the nodes of cluster {id} may hold no lease, and no wait is sure to stop them. \
             Stop each for good, and give --stopped {id}",
            format
        );
        // The backup's format says nothing of a later cluster.
        let began_late = cluster.0 != source.cluster() && fence.as_ref().is_ok_and(|it| it.state().began_late);
        ensure!(
            !began_late || self.stopped.contains(&cluster),
            "cluster {id} was founded by an earlier version, so its nodes may hold no lease. Stop each for good, and give \
             --stopped {id}"
        );
        let why = match fence {
            Ok(fence) => {
                let (state, awaited) = (Some(fence.state().clone()), fence.state().leases(cluster.0));
                return Ok(Replaced { archive, fence: Some(fence), state, awaited });
            }
            Err(why) => why,
        };
        // The fence is all that the old nodes, and restores from different copies of an archive, have in common.
        ensure!(
            self.without_fence,
            "the fence of cluster {id} cannot be closed, so its nodes, or a restore from another copy of its archive, could make a \
             second live ledger. If the fence can come back, wait for it. If no node can ever reach it again, and no other restore has \
             replaced this cluster, give --without-fence: {why}"
        );
        let state = archive.presumed_link(self.longest_lease.unwrap_or_default()).await?;
        let awaited = match (self.longest_lease, &state) {
            (Some(_), Some(state)) => state.leases(cluster.0),
            (Some(longest), None) => [(cluster.0, longest)].into(),
            // Its nodes have been declared stopped, and nothing shows that they ever had a fence.
            (None, None) if !holds_leases => BTreeMap::new(),
            (None, _) => archive.ask_for_longest_lease().await?,
        };
        Ok(Replaced { archive, fence: None, state, awaited })
    }
}

/// The archive of the cluster that holds this ledger now, and the fence that its nodes read.
async fn holder(source: &Archive) -> Result<(Archive, Result<Fence, Error>)> {
    loop {
        let archive = source.current().await?;
        let fence = timeout(FENCE_TIMEOUT, Fence::find_original(&archive)).await;
        let fence = fence.unwrap_or(Err(Error::TimedOut(FENCE_TIMEOUT)));
        match &fence {
            Ok(fence) => archive.take_revocations(fence.place()).await?,
            // A restore without the fence has written no link, but has named itself at the original.
            Err(Error::Fenced(place)) if archive.point_like(place.clone()).await? => continue,
            Err(_) => {}
        }
        // A restore from another copy of the archive, or one that failed half way, has closed only the fence.
        match fence.as_ref().ok().and_then(|fence| fence.state().successor.as_ref()) {
            Some((successor, address)) => _ = archive.point_to(*successor, address).await?,
            None => return Ok((archive, fence)),
        }
    }
}
