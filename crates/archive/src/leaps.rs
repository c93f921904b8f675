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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::tests::archive;

    fn leap(watch: u32) -> Leap {
        Leap { watch, jumped: 60_000, jumped_lately: 60_000, at: 1 }
    }

    /// Bug 2371.
    #[tokio::test]
    async fn a_note_that_has_reached_one_place_is_never_missed_at_the_other() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (first, second) = (archive(folders[0].path()).await, archive(folders[1].path()).await);
        let (named, away) = (Some(second.describe().await.unwrap()), folders[0].path().join("away"));
        second.share_leaps(Some(leap(1)), None).await.unwrap();
        assert_eq!(first.share_leaps(None, named.clone()).await.unwrap(), [leap(1)]);

        std::fs::rename(folders[1].path(), &away).unwrap();
        assert!(first.share_leaps(Some(leap(2)), named.clone()).await.is_err());
        std::fs::rename(&away, folders[1].path()).unwrap();
        assert_eq!(first.share_leaps(None, named).await.unwrap(), [leap(2), leap(1)]);
    }

    /// No outage counts for a hold until this succeeds.
    #[tokio::test]
    #[should_panic(expected = "no outage can count")]
    async fn known_bug_2481_an_outage_counts_while_one_place_of_the_fence_is_away() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (first, second) = (archive(folders[0].path()).await, archive(folders[1].path()).await);
        let named = Some(second.describe().await.unwrap());
        std::fs::rename(folders[1].path(), folders[0].path().join("away")).unwrap();
        assert!(first.share_leaps(None, named).await.is_ok(), "no outage can count");
    }
}
