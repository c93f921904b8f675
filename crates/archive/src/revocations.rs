//! The revoked tokens: empty objects under `revoked/`, each named for a token's fingerprint. A backup has the tokens as they
//! were at its cut, and these keep a restore, or an old copy of a node's folder, from bringing back one that was revoked later.
//!
//! **Invariant:** an archive never loses its way to a revocation. Readers follow every link, to ancestors and along fences, and
//! a fence is changed only once its own archive holds all the revocations that it led to. No link leads to a rehearsal.
//! A copy of the archive lacks the later ones. So they are kept at the fence's place too, where every replacement goes:
//! when it closes the fence, and again when the old leases have ended.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use hex::FromHex;
use object_store::path::Path;
use tokio::time::timeout;
use wire::Fingerprint;

use crate::{Archive, Declared, Error, Fence, Location, lineage::Ancestors};

const FOLDER: &str = "revoked";
/// An earlier archive may be gone for good, and must not use up the time of a node's look at its fence.
const LINEAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// The place of a replaced cluster's fence may be in a region that answers nothing.
const PLACE_TIMEOUT: Duration = Duration::from_secs(60);

impl Archive {
    /// Stores those that the archive does not have yet, and returns those that it had. A fenced archive takes them too, since its
    /// nodes confirm revocations until they have seen that.
    pub async fn write_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        self.check_owner().await?;
        self.add_revocations(revoked, async |path| self.store.create(&path, Bytes::new()).await.map(drop)).await
    }

    /// Gives the fence's place this archive's revocations.
    pub async fn mirror_revocations(&self) -> Result<(), Error> {
        Fence::find(self).await?.place().take_revocations(self).await
    }

    /// Adds those at the place that this archive last knew its fence to be. It writes nothing.
    pub async fn gather_at_fence(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<(), Error> {
        if let Some(place) = self.latest_link().await?.and_then(|link| link.address().parse().ok()) {
            revoked.extend(self.other(place).await?.own_revocations().await?);
        }
        Ok(())
    }

    /// Stores here, and at the place of this archive's `fence`, what a replaced cluster has revoked since the restore. Every end of a
    /// wait needs that.
    pub async fn take_late_revocations(&self, replaced: u64, fence: Option<&Fence>) -> Result<(), Error> {
        let take = async {
            let at_fence = async { revocations_at(self.closed_fence(replaced).await?).await };
            let in_archive = async { revocations_at(self.replaced_archive(replaced).await?).await };
            let mut revoked = match timeout(LINEAGE_TIMEOUT, in_archive).await {
                // Nodes write there first, so the new ones need no right to read the old fence.
                Ok(Ok(Some(revoked))) => match timeout(LINEAGE_TIMEOUT, at_fence).await {
                    Ok(Ok(Some(mirrored))) => &revoked | &mirrored,
                    _ => revoked,
                },
                _ => at_fence.await?.unwrap_or_default(),
            };
            // The old nodes may have reached their archive, and not their fence.
            _ = timeout(LINEAGE_TIMEOUT, self.gather_revocations(&mut revoked)).await;
            self.store_revocations(&Vec::from_iter(revoked)).await?;
            fence.map_or(self, Fence::place).take_revocations(self).await
        };
        take.await.map_err(|why| Error::RevocationsUnread(why.into()))
    }

    /// The same, for a wait that an operator ends. A cluster that is declared destroyed need not be read, and the reason is then given.
    pub async fn take_last_revocations(
        &self,
        (cluster, word): (u64, Declared),
        fence: Option<&Fence>,
    ) -> Result<Option<Error>, Error> {
        let taken = timeout(PLACE_TIMEOUT, self.take_late_revocations(cluster, fence)).await;
        match taken.unwrap_or(Err(Error::TimedOut(PLACE_TIMEOUT))) {
            Err(why) if word == Declared::Destroyed => Ok(Some(why)),
            taken => taken.map(|()| None),
        }
    }

    /// What this archive leads to. It fails unless every ancestor can be read.
    pub async fn ancestors_revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let mut revoked = BTreeSet::new();
        for location in Ancestors::list(&self.store).await? {
            let read = async { Archive::open_with(location, &self.variables).await?.own_revocations().await };
            revoked.extend(read.await.map_err(|why| Error::RevocationsUnread(why.into()))?);
        }
        // An ancestor's fence may lead to a restore that was abandoned and deleted.
        _ = self.gather_revocations(&mut revoked).await;
        Ok(revoked)
    }

    pub(crate) async fn check_owner(&self) -> Result<(), Error> {
        (self.owner().await? == self.cluster).then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// Stores here all that another place of this cluster has.
    pub async fn take_revocations(&self, other: &Archive) -> Result<(), Error> {
        self.store_revocations(&Vec::from_iter(other.own_revocations().await?)).await.map(drop)
    }

    /// A restore does this in archives that are fenced, and in copies, which refuse a node's way of writing.
    pub(crate) async fn store_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        self.add_revocations(revoked, async |path| self.store.replace(&path, Bytes::new()).await).await
    }

    async fn add_revocations<F: Future<Output = Result<(), Error>>>(
        &self,
        revoked: &[Fingerprint],
        write: impl Fn(Path) -> F,
    ) -> Result<BTreeSet<Fingerprint>, Error> {
        let stored = self.own_revocations().await?;
        for fingerprint in revoked.iter().filter(|fingerprint| !stored.contains(fingerprint)) {
            write(format!("{FOLDER}/{}", hex::encode(fingerprint.0)).into()).await?;
        }
        if revoked.iter().any(|fingerprint| stored.contains(fingerprint)) {
            self.store.sync(&FOLDER.into()).await?;
        }
        Ok(stored)
    }

    /// What a restore from this archive must revoke. It fails if a fence leads to no archive, as that may only be unmounted.
    /// It does without an ancestor that cannot be read, which the new cluster's nodes go on asking.
    pub async fn revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let mut revoked = BTreeSet::new();
        self.gather_along_fences(&mut revoked).await?;
        _ = self.gather_revocations(&mut revoked).await;
        Ok(revoked)
    }

    /// Adds what has been revoked in every archive to which any path of ancestors and fences leads. If one of them cannot be
    /// read, it fails, after it has read the others. It writes nothing.
    pub async fn gather_revocations(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<(), Error> {
        self.check_owner().await?;
        let mut locations = vec![self.location.clone()];
        let (mut result, mut read) = (self.gather_own(revoked, &mut locations).await, 1);
        while let Some(location) = locations.get(read).cloned() {
            let gather = async {
                Archive::open_with(location, &self.variables).await?.gather_own(revoked, &mut locations).await
            };
            result = result.and(gather.await);
            read += 1;
        }
        result
    }

    /// Adds this archive's revocations, and those of its links that are new.
    async fn gather_own(&self, revoked: &mut BTreeSet<Fingerprint>, links: &mut Vec<Location>) -> Result<(), Error> {
        let mut add = |link| links.extend((!links.contains(&link)).then_some(link));
        Ancestors::list(&self.store).await?.into_iter().for_each(&mut add);
        revoked.extend(self.own_revocations().await?);
        self.successor().await?.into_iter().for_each(|successor| add(successor.location));
        Ok(())
    }

    /// Adds what this archive's cluster has revoked, and what every cluster that has replaced it has.
    pub(crate) async fn gather_along_fences(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<(), Error> {
        revoked.extend(self.own_revocations().await?);
        let mut next = self.successor().await?;
        while let Some(archive) = next {
            revoked.extend(archive.own_revocations().await?);
            next = archive.successor().await?;
        }
        Ok(())
    }

    pub async fn own_revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let names = self.store.names(&FOLDER.into()).await?;
        Ok(names.iter().filter_map(|name| FromHex::from_hex(name).ok()).map(Fingerprint).collect())
    }
}

async fn revocations_at(place: Option<Archive>) -> Result<Option<BTreeSet<Fingerprint>>, Error> {
    let Some(place) = place else { return Ok(None) };
    place.check_owner().await?;
    place.own_revocations().await.map(Some)
}
