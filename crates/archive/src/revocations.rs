//! The revoked tokens: empty objects under `revoked/`, each named for a token's fingerprint. A backup has the tokens as they
//! were at its cut, and these keep a restore, or an old copy of a node's folder, from bringing back one that was revoked later.
//!
//! **Invariant:** a revocation is confirmed only once it has been stored at the fence's place, and the fence has *then* been found
//! open. A restore closes the fence, and *then* lists that place. So it sees every revocation that is ever confirmed.
//!
//! Revocations are handed on by listing one place and writing to the next, so a write counts only once it is listed.
//!
//! And an archive never loses its way to one. A restored cluster has all that its ancestors had before it gives a lease, and a
//! fence is changed only once its own archive holds all the revocations that it led to. No link leads to a rehearsal.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use hex::FromHex;
use object_store::path::Path;
use tokio::time::timeout;
use wire::Fingerprint;

use crate::{
    Archive, Error, Fence, Location, lineage::Ancestors, listings::await_listing, reel::Reel, store::Overwrite::Same,
};

const FOLDER: &str = "revoked";
/// At once, for new revocations.
const MAX_WRITES: usize = 16;
/// The same, for those that are handed on. A restore copies every one that was ever made, twice, while nothing serves.
const MAX_COPIES: usize = 256;
/// Says that the revocations here include those of every ancestor. It is beside the links, where every node may write.
const INHERITED: &str = "leases/revocations-inherited";
const TRIAL: Reel = Reel("leases/trial-write");
/// An earlier place may be gone for good, and must not use up the time of a node's look at its fence.
pub(crate) const LINEAGE_TIMEOUT: Duration = Duration::from_secs(10);

impl Fence {
    /// Stores these, and gives all those that any restore is now sure to see. It fails if the fence is closed.
    pub async fn keep_revocations(&mut self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        loop {
            let (place, link) = (self.place(), self.state().number);
            let stored = async {
                place.add_revocations(revoked, MAX_WRITES, |path| place.put_revocation(path)).await?;
                // A restore goes by a listing, which a gateway that has swallowed a write cannot fake.
                let listed = place.own_revocations().await?;
                place.store.sync(&FOLDER.into()).await.map(|()| listed)
            };
            let stored = stored.await;
            self.refresh().await?;
            self.check_open()?;
            // Otherwise the fence may have moved.
            if self.state().number == link {
                return stored;
            }
        }
    }

    /// Fails unless the place takes a write, as a revocation and a restore need, and can store these.
    pub async fn try_writes(&self, unstored: &[Fingerprint]) -> Result<(), Error> {
        TRIAL.write(self.place(), format!("{:016x}\n", rand::random::<u64>()).into(), true).await?;
        self.place().add_revocations(unstored, MAX_WRITES, |path| self.place().put_revocation(path)).await.map(drop)
    }
}

impl Archive {
    /// Stores those that the archive does not have yet, and returns those that it had. A fenced archive takes them too.
    pub async fn write_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        self.check_owner().await?;
        self.add_revocations(revoked, MAX_WRITES, async |path| self.store.create(&path, Bytes::new()).await.map(drop))
            .await
    }

    /// Gives the fence's place this archive's revocations.
    pub async fn mirror_revocations(&self) -> Result<(), Error> {
        Fence::find(self).await?.place().take_revocations(self).await
    }

    /// Adds those at the last place of this archive's fence. If that is closed, it gives the archive of the cluster that has
    /// replaced this one. A promotion, or a restore from a replica, says that nowhere else. It writes nothing.
    async fn gather_at_fence(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<Option<Location>, Error> {
        let Some(mut link) = self.latest_link().await? else { return Ok(None) };
        loop {
            let place = self.other(self.parse(link.address())?).await?;
            if let Some(next) = place.link(link.number + 1).await? {
                link = next;
                continue;
            }
            revoked.extend(place.own_revocations().await?);
            // An operator edits the object `fence` if that archive moves.
            let named = link.successor.map(|(_, address)| self.parse(&address)).transpose()?;
            return Ok(place.successor().await?.map(|it| it.location).or(named));
        }
    }

    /// Whether this place has been given the revocations of every ancestor.
    pub async fn has_inherited(&self) -> Result<bool, Error> {
        self.read_note(INHERITED).await
    }

    /// `revoked` must include those of every ancestor.
    pub async fn inherit(&self, revoked: &BTreeSet<Fingerprint>) -> Result<(), Error> {
        self.store_revocations(&Vec::from_iter(revoked.iter().copied())).await?;
        self.write_note(Same, INHERITED, &true).await
    }

    /// For a cluster that an earlier version has restored.
    pub async fn inherit_revocations(&self) -> Result<(), Error> {
        self.check_owner().await?;
        self.inherit(&self.ancestors_revocations().await?).await
    }

    /// What this archive may have missed. It fails unless it can read each ancestor up to one that has missed nothing.
    async fn ancestors_revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let read = async {
            let mut revoked = BTreeSet::new();
            if !self.has_missed_none().await? {
                for location in Ancestors::list(&self.store).await? {
                    let ancestor = self.ancestor(location).await?;
                    revoked.extend(ancestor.own_revocations().await?);
                    if ancestor.has_missed_none().await? {
                        break;
                    }
                }
                // An ancestor's fence may lead to a restore that was abandoned and deleted.
                _ = timeout(LINEAGE_TIMEOUT, self.gather_revocations(&mut revoked)).await;
            }
            Ok(revoked)
        };
        read.await.map_err(|why: Error| Error::RevocationsUnread(why.into()))
    }

    /// A restore that founded a fence has applied all that its own source had, but before format 6 it could pass over an older archive.
    async fn has_missed_none(&self) -> Result<bool, Error> {
        Ok(self.has_inherited().await?
            || match Ancestors::list(&self.store).await?.len() {
                0 => true,
                1 => self.presumed_link(Duration::ZERO).await?.is_some_and(|link| !link.began_late),
                _ => false,
            })
    }

    pub(crate) async fn check_owner(&self) -> Result<(), Error> {
        (self.owner().await? == self.cluster).then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// Stores here all that another place of this cluster has.
    pub async fn take_revocations(&self, other: &Archive) -> Result<(), Error> {
        let has_inherited = other.has_inherited().await?;
        let revoked = other.own_revocations().await?;
        if has_inherited && !self.has_inherited().await? {
            return self.inherit(&revoked).await;
        }
        self.store_revocations(&Vec::from_iter(revoked)).await
    }

    /// Returns once a listing shows them all.
    pub(crate) async fn store_revocations(&self, revoked: &[Fingerprint]) -> Result<(), Error> {
        let lacks_some = |listed: &BTreeSet<Fingerprint>| !revoked.iter().all(|it| listed.contains(it));
        if lacks_some(&self.add_revocations(revoked, MAX_COPIES, |path| self.put_revocation(path)).await?)
            && lacks_some(&await_listing(|| self.own_revocations(), |it| it.as_ref().is_ok_and(lacks_some)).await?)
        {
            return Err(Error::Unreachable("a revocation was acknowledged, and is not listed".into()));
        }
        Ok(())
    }

    /// A restore does this in archives that are fenced, and in copies, which refuse a node's way of writing.
    async fn put_revocation(&self, path: Path) -> Result<(), Error> {
        self.store.replace(Same, &path, Bytes::new()).await
    }

    /// Gives those that were there before.
    async fn add_revocations<F: Future<Output = Result<(), Error>>>(
        &self,
        revoked: &[Fingerprint],
        at_once: usize,
        write: impl Fn(Path) -> F,
    ) -> Result<BTreeSet<Fingerprint>, Error> {
        let stored = self.own_revocations().await?;
        let new = revoked.iter().filter(|it| !stored.contains(it));
        let paths = Vec::from_iter(new.map(|it| Path::from(format!("{FOLDER}/{}", hex::encode(it.0)))));
        // A folder's writes each take a thread.
        let at_once = if self.store.is_bucket() { at_once } else { MAX_WRITES };
        stream::iter(paths).map(write).buffer_unordered(at_once).try_collect::<()>().await?;
        if revoked.iter().any(|fingerprint| stored.contains(fingerprint)) {
            self.store.sync(&FOLDER.into()).await?;
        }
        Ok(stored)
    }

    /// What a restore from this archive must revoke. It fails if a fence leads to no archive, as that may only be unmounted.
    /// It also fails without an ancestor whose revocations this archive may have missed.
    pub async fn revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let mut revoked = self.ancestors_revocations().await?;
        self.gather_along_fences(&mut revoked).await?;
        _ = self.gather_revocations(&mut revoked).await;
        Ok(revoked)
    }

    /// Adds what has been revoked in every archive to which any path of ancestors and fences leads. If one of them cannot be
    /// read, it fails, after it has read the others. It writes nothing.
    pub async fn gather_revocations(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<(), Error> {
        self.check_owner().await?;
        let locations = &mut vec![self.location.clone()];
        let (mut result, mut read) = (self.gather_own(revoked, locations).await, 1);
        while let Some(location) = locations.get(read).cloned() {
            let gather =
                async { Archive::open_with(location, &self.variables).await?.gather_own(revoked, locations).await };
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
        let successor = match self.successor().await? {
            Some(successor) => Some(successor.location),
            None => {
                let at_fence = timeout(LINEAGE_TIMEOUT, self.gather_at_fence(revoked)).await;
                at_fence.unwrap_or(Err(Error::TimedOut(LINEAGE_TIMEOUT)))?
            }
        };
        successor.into_iter().for_each(add);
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
