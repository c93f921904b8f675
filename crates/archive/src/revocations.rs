//! The revoked tokens: empty objects under `revoked/`, each named for a token's fingerprint. A backup has the tokens as they
//! were at its cut, and these keep a restore, or an old copy of a node's folder, from bringing back one that was revoked later.
//!
//! **Invariant:** an archive never loses its way to a revocation. Readers follow every link, to ancestors and along fences, and
//! a fence is changed only once its own archive holds all the revocations that it led to. No link leads to a rehearsal.

use std::collections::BTreeSet;

use bytes::Bytes;
use hex::FromHex;
use wire::Fingerprint;

use crate::{Archive, Error, lineage::Ancestors};

const FOLDER: &str = "revoked";

impl Archive {
    /// Stores those that the archive does not have yet, and returns those that it had.
    pub async fn write_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        self.verify().await?;
        self.store_revocations(revoked).await
    }

    /// A restore does this in archives that are fenced.
    pub(crate) async fn store_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        let stored = self.own_revocations().await?;
        for fingerprint in revoked.iter().filter(|fingerprint| !stored.contains(fingerprint)) {
            self.store.create(&format!("{FOLDER}/{}", hex::encode(fingerprint.0)).into(), Bytes::new()).await?;
        }
        Ok(stored)
    }

    /// What a restore from this archive must revoke. It does without an ancestor that cannot be read, which the new
    /// cluster's nodes go on asking.
    pub async fn revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let mut revoked = self.revocations_along_fences().await?;
        _ = self.gather_revocations(&mut revoked).await;
        Ok(revoked)
    }

    /// Adds what has been revoked in every archive to which any path of ancestors and fences leads. If one of them cannot be
    /// read, it fails, after it has read the others. It writes nothing.
    pub async fn gather_revocations(&self, revoked: &mut BTreeSet<Fingerprint>) -> Result<(), Error> {
        let (mut locations, mut read, mut result) = (vec![self.location.clone()], 0, Ok(()));
        while let Some(location) = locations.get(read).cloned() {
            let mut links = Vec::new();
            let visit = async {
                let archive = Archive::open_with(location, &self.variables).await?;
                links = Ancestors::list(&archive.store).await?;
                revoked.extend(archive.own_revocations().await?);
                links.extend(archive.successor().await?.map(|successor| successor.location));
                Ok(())
            };
            result = result.and(visit.await);
            links.retain(|link| !locations.contains(link));
            locations.extend(links);
            read += 1;
        }
        result
    }

    /// What this archive's cluster has revoked, and what every cluster that has replaced it has, unless that one's
    /// archive is gone.
    pub(crate) async fn revocations_along_fences(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let (mut revoked, mut next) = (self.own_revocations().await?, self.successor().await);
        loop {
            let archive = match next {
                Ok(Some(archive)) => archive,
                Ok(None) | Err(Error::NoArchive(_)) => return Ok(revoked),
                Err(error) => return Err(error),
            };
            revoked.extend(archive.own_revocations().await?);
            next = archive.successor().await;
        }
    }

    pub(crate) async fn own_revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
        let names = self.store.names(&FOLDER.into()).await?;
        Ok(names.iter().filter_map(|name| FromHex::from_hex(name).ok()).map(Fingerprint).collect())
    }
}
