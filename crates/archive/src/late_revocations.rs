//! What a replaced cluster revokes after the restore has closed its fence. Nodes of format 5's program confirm such a revocation, and any
//! node puts it in force and archives it.
//!
//! | object | at | says |
//! | --- | --- | --- |
//! | `leases/archive` | a fence's place | which archive the cluster's nodes write |
//! | `leases/replaced` | a replacement's archive | where the fences are of the clusters that it has replaced |
//! | `leases/replaced-archives` | the same | their archives, where the restore was not given a copy |
//!
//! **Invariant:** the wait for a replaced cluster's leases ends only once its archive or its fence's place has been read, after the last
//! of those leases. A copy of either does not count.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::timeout;
use wire::Fingerprint;

use crate::{Archive, Error, Fence, Location, fence::Place, revocations::LINEAGE_TIMEOUT, store::Overwrite::Unordered};

const LIVE_ARCHIVE: &str = "leases/archive";
const REPLACED: &str = "leases/replaced";
const REPLACED_ARCHIVES: &str = "leases/replaced-archives";

impl Fence {
    /// Stores at the place, and in its `archive`, what the awaited clusters have revoked since the restore.
    pub async fn take_late_revocations(&self, archive: &Archive) -> Result<(), Error> {
        let mut revoked = BTreeSet::new();
        for &replaced in self.state().awaited.keys() {
            let unread = |why: Error| Error::LateRevocationsUnread(archive.location.clone(), REPLACED, why.into());
            revoked.extend(archive.revocations_of(replaced).await.map_err(unread)?);
        }
        // The old nodes may have reached their archive, and not their fence.
        _ = timeout(LINEAGE_TIMEOUT, archive.gather_revocations(&mut revoked)).await;
        archive.store_revocations(&Vec::from_iter(revoked)).await?;
        self.place().take_revocations(archive).await
    }

    /// Notes which archive the nodes write, so that a restore can tell that one from its copies.
    pub async fn note_archive(&self, archive: &Archive) -> Result<(), Error> {
        if self.place().names_archive(archive).await.unwrap_or(false) {
            return Ok(());
        }
        // Nodes write it again whenever it differs.
        self.place().write_note(Unordered, LIVE_ARCHIVE, &archive.describe().await?).await
    }
}

impl Archive {
    /// Notes where the replaced clusters write revocations: `old`, whose fence is at `place`, and those that it has replaced.
    pub async fn note_replaced(&self, old: &Archive, place: Option<&Archive>) -> Result<(), Error> {
        let mut places: BTreeMap<u64, String> = old.read_note(REPLACED).await?;
        let mut archives: BTreeMap<u64, Place> = old.read_note(REPLACED_ARCHIVES).await?;
        if let Some(place) = place {
            places.insert(old.cluster, place.location.absolute()?.to_string());
            if place.names_archive(old).await.unwrap_or(false) {
                archives.insert(old.cluster, old.describe().await?);
            }
            // It is the original, but its mark may be missing or stale, and the end of the wait goes by that.
            place.adopt_copy().await?;
        }
        // Attempts differ only if the old fence has moved between them. An earlier value then names a place that is not closed, which
        // does not count.
        self.write_note(Unordered, REPLACED, &places).await?;
        self.write_note(Unordered, REPLACED_ARCHIVES, &archives).await
    }

    /// The place of a replaced cluster's fence. None if it was gone, or an earlier version made the restore.
    pub async fn replaced_fence(&self, cluster: u64) -> Result<Option<Archive>, Error> {
        let places: BTreeMap<u64, String> = self.read_note(REPLACED).await?;
        self.connect_to(cluster, places.get(&cluster))
    }

    /// The archives of the clusters that this one, or one before it, has replaced, as far as the restores knew them.
    pub async fn replaced_archives(&self) -> Result<BTreeMap<u64, Archive>, Error> {
        let noted: BTreeMap<u64, Place> = self.read_note(REPLACED_ARCHIVES).await?;
        let connect = |(cluster, place): (u64, Place)| {
            self.connect_to(cluster, Some(&place.address)).transpose().map(|it| Ok((cluster, it?)))
        };
        noted.into_iter().filter_map(connect).collect()
    }

    /// Either place will do, so the new nodes need no right to read the old fence.
    async fn revocations_of(&self, replaced: u64) -> Result<BTreeSet<Fingerprint>, Error> {
        let at_fence = async { revocations_at(self.closed_fence(replaced).await?).await };
        let in_archive = async { revocations_at(self.replaced_archive(replaced).await?).await };
        let Ok(Ok(Some(mut revoked))) = timeout(LINEAGE_TIMEOUT, in_archive).await else {
            return Ok(at_fence.await?.unwrap_or_default());
        };
        if let Ok(Ok(Some(kept))) = timeout(LINEAGE_TIMEOUT, at_fence).await {
            revoked.extend(kept);
        }
        Ok(revoked)
    }

    /// It fails if a copy is there: one from before the restore is open, and a later one is known by its mark.
    async fn closed_fence(&self, cluster: u64) -> Result<Option<Archive>, Error> {
        let Some(place) = self.replaced_fence(cluster).await? else { return Ok(None) };
        let is_closed = match place.verify().await {
            Err(Error::Fenced(_)) => true,
            Err(error) => return Err(error),
            // A restore that failed half way may have written only the link.
            Ok(()) => place.latest_link().await?.is_some_and(|link| link.successor.is_some()),
        };
        if !is_closed || place.store.is_original().await? == Some(false) {
            return Err(Error::CopiedFence(place.location.clone(), place.location.to_string()));
        }
        Ok(Some(place))
    }

    /// The archive that a replaced cluster's nodes write. None if the restore, or this machine, may have only a copy of it.
    async fn replaced_archive(&self, cluster: u64) -> Result<Option<Archive>, Error> {
        let noted = self.read_note::<BTreeMap<u64, Place>>(REPLACED_ARCHIVES).await?.remove(&cluster);
        let Some(archive) = self.connect_to(cluster, noted.as_ref().map(|it| &it.address))? else { return Ok(None) };
        let is_same = match archive.location {
            // Fencing it has changed the inode that was noted.
            Location::Folder(_) => archive.store.is_original().await? == Some(true),
            Location::Bucket { .. } => Some(archive.describe().await?) == noted,
        };
        Ok((is_same && matches!(archive.verify().await, Err(Error::Fenced(_)))).then_some(archive))
    }

    async fn names_archive(&self, archive: &Archive) -> Result<bool, Error> {
        Ok(Some(archive.describe().await?) == self.read_note(LIVE_ARCHIVE).await?)
    }

    fn connect_to(&self, cluster: u64, address: Option<&String>) -> Result<Option<Archive>, Error> {
        let place = address.and_then(|address| address.parse().ok());
        place.map(|place| Archive::connect(place, cluster, self.variables.clone())).transpose()
    }
}

async fn revocations_at(place: Option<Archive>) -> Result<Option<BTreeSet<Fingerprint>>, Error> {
    let Some(place) = place else { return Ok(None) };
    place.check_owner().await?;
    place.own_revocations().await.map(Some)
}
