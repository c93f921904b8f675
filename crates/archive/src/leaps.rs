//! The [leaps](Leap) that nodes have watched, in one object at each of the fence's places. A listing may lack a new object, but a read does not.
//!
//! **Invariant:** a node is told of the leaps only once it has read every place, since a watcher may have reached just one.

use ledger::Leap;

use crate::{Archive, Error, fence::Place, store::Overwrite::Unordered};

const LEAPS: &str = "leases/leaps";

impl Archive {
    /// Stores the `new` one here and at the fence's `other` place, and gives those that either keeps.
    pub(crate) async fn share_leaps(&self, new: Option<Leap>, other: Option<Place>) -> Result<Vec<Leap>, Error> {
        let mut leaps = self.keep_leaps(new.as_slice()).await?;
        if let Some(other) = other {
            let other = self.other(self.parse(&other.address)?).await?.patient();
            other.check_owner().await?;
            leaps.extend(other.keep_leaps(new.as_slice()).await?);
        }
        Ok(leaps)
    }

    /// For the fence's new place.
    pub(crate) async fn take_leaps(&self, from: &Archive) -> Result<(), Error> {
        self.keep_leaps(&from.keep_leaps(&[]).await?).await.map(drop)
    }

    /// Gives those that it keeps, which lack the `new` ones if the write fails. A place that takes no writes, or whose object is
    /// damaged, must not keep every outage from counting.
    async fn keep_leaps(&self, new: &[Leap]) -> Result<Vec<Leap>, Error> {
        let kept: Vec<Leap> = match self.read_note(LEAPS).await {
            Err(Error::DamagedNote(..)) => Vec::new(),
            read => read?,
        };
        let mut all = kept.clone();
        new.iter().rev().filter(|it| !kept.contains(it)).for_each(|it| it.add_to(&mut all));
        // Nodes that write together lose each other's notes, but those are of one leap.
        Ok(if all != kept && self.write_note(Unordered, LEAPS, &all).await.is_ok() { all } else { kept })
    }
}
