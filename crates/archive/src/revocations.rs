//! The revoked tokens: empty objects under `revoked/`, each named for a token's fingerprint. A backup has the tokens as they
//! were at its cut, and these keep a restore, or an old copy of a node's folder, from bringing back one that was revoked later.

use std::collections::BTreeSet;

use bytes::Bytes;
use hex::FromHex;
use wire::Fingerprint;

use crate::{Archive, Error};

const FOLDER: &str = "revoked";

impl Archive {
    /// Stores those that the archive does not have yet, and returns those that it had.
    pub async fn write_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        self.verify().await?;
        self.store_revocations(revoked).await
    }

    /// A restore does this though a later one may have fenced the archive already.
    pub(crate) async fn store_revocations(&self, revoked: &[Fingerprint]) -> Result<BTreeSet<Fingerprint>, Error> {
        let stored = self.own_revocations().await?;
        for fingerprint in revoked.iter().filter(|fingerprint| !stored.contains(fingerprint)) {
            self.store.create(&format!("{FOLDER}/{}", hex::encode(fingerprint.0)).into(), Bytes::new()).await?;
        }
        Ok(stored)
    }

    /// What this archive's cluster has revoked, and what every cluster that has replaced it has, unless that one's
    /// archive is gone. It writes nothing.
    pub async fn revocations(&self) -> Result<BTreeSet<Fingerprint>, Error> {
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
