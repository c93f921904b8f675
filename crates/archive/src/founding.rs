//! Which data folder has founded a cluster. A founding that has failed is repeated with the same id, so an old copy of the
//! founder's folder would found the cluster again, with other groups for the same keys.
//!
//! **Invariant:** a node runs on a founded folder only once `leases/founded` names that founding. The note is created once.
//!
//! **Invariant:** if there is such a note, no second node gets a replica before `leases/joined` names a boot of the founder. It is created once too.

use wire::Boot;

use crate::{Archive, Error};

const FOUNDED: &str = "leases/founded";
const JOINED: &str = "leases/joined";
/// What only nodes write. These show a cluster that an earlier version has founded, which left no note.
const TRACES: [&str; 4] = ["backups", "history", "log", "marks"];

impl Archive {
    /// Fails with [`Error::Founded`] if another founding has won. It is safe to repeat.
    pub async fn note_founding(&self, founding: u64) -> Result<(), Error> {
        self.check_owner().await?;
        let is_ours = self.store.create(&FOUNDED.into(), format!("{founding:016x}\n").into()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::Founded(self.location.clone()))
    }

    /// Whether no node but its founder has ever had a replica. That is unknown of one that an earlier version has founded.
    pub async fn is_founding_unclaimed(&self) -> Result<bool, Error> {
        let (founded, joined) = (FOUNDED.into(), JOINED.into());
        let (founded, joined) = tokio::try_join!(self.store.get(&founded), self.store.get(&joined))?;
        Ok(founded.is_some() && joined.is_none())
    }

    /// Returns whether this boot of the founder's folder is the one that may take in other nodes. It is safe to repeat.
    pub async fn claim_founding(&self, boot: Boot) -> Result<bool, Error> {
        self.store.create(&JOINED.into(), format!("{:016x}\n", boot.0).into()).await
    }

    /// Fails with [`Error::Founded`] if this is the cluster's archive, and a node may have run.
    pub(crate) async fn check_unfounded(&self) -> Result<(), Error> {
        if !self.is_claimed().await? {
            return Ok(());
        }
        let (note, top) = (FOUNDED.into(), Default::default());
        let (note, names) = tokio::try_join!(self.store.get(&note), self.store.names(&top))?;
        let is_founded = note.is_some() || names.iter().any(|name| TRACES.contains(&name.as_str()));
        if is_founded { Err(Error::Founded(self.location.clone())) } else { Ok(()) }
    }
}
