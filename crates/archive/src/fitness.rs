//! Tests that a store does what safety needs of it. Each way into a store calls one of these, since a copy can bring a cluster's
//! claim to a store that was never tried, and an address can come to lead to another server.
//!
//! **Invariant:** no claim, link, log mark or file of history is created at a store that has not just been seen to refuse a second
//! write of one name. A folder needs no test, as its files are created by hard links, which never replace.

use bytes::Bytes;

use crate::{Archive, Error, Location, probe_path};

impl Archive {
    /// For a place that is about to be given a job. It also shows that "absent" is no stale answer, since a lease rests on that.
    pub async fn check_store(&self) -> Result<(), Error> {
        if let Location::Bucket { .. } = self.location {
            let path = probe_path(rand::random());
            self.store.get(&path).await?;
            self.store.probe(&path, self.owner.clone()).await?;
            if self.store.get(&path).await?.is_none() {
                return Err(Error::StaleReads(self.location.clone()));
            }
            // No command needs the right to delete.
            _ = self.store.delete(&path).await;
        }
        self.check_conditional_writes().await
    }

    /// Some servers ignore the condition of a write. On those a file, a claim or a link could replace another.
    pub async fn check_conditional_writes(&self) -> Result<(), Error> {
        if let Location::Bucket { .. } = self.location {
            // One refusal is enough, and after the first test here the first write gets it.
            let write = async || {
                let unique = Bytes::from(format!("{:016x}\n", rand::random::<u64>()));
                self.store.probe(&probe_path(self.cluster), unique).await
            };
            if write().await? && write().await? {
                return Err(Error::Overwrites(self.location.clone()));
            }
        }
        Ok(())
    }
}
