//! Tells an archive from the folder or bucket that it has been moved from.
//!
//! Each move gives the archive a higher *generation*, and then notes that at the fence's place, which all nodes share.
//!
//! **Invariant:** once a move has succeeded, every earlier place of the archive has a lower generation than the fence's note.
//!
//! These notes have no versions, since nodes of earlier formats read them. A write that arrives only after the next move to the same
//! place undoes that move's note.

use std::time::Duration;

use crate::{Archive, Error, Fence, HISTORY, Location, fence::Place, store::Overwrite::Unordered, vacancy::is_same};

/// Both are beside the links, which every node may read.
const OWN: &str = "leases/generation";
const LATEST: &str = "leases/latest-generation";
/// The place that the fence has come from, until its last revocations have been copied.
const MOVING_FROM: &str = "leases/moving-from";
/// The fence's first place has this long to say so, before the second is asked too.
const HEAD_START: Duration = Duration::from_secs(2);
/// Nodes give it to an archive that has none, which tells that from the copies that were made under an earlier version.
const FIRST: u64 = 1;

impl Archive {
    /// Whether the archive has been moved away from here. It fails while no place of the fence can say.
    pub async fn is_left(&self) -> Result<bool, Error> {
        let by_second = async |head_start| {
            tokio::time::sleep(head_start).await;
            self.is_left_by_second_place().await.ok().flatten()
        };
        let said = tokio::select! {
            biased;
            said = self.is_left_by_first_place() => said,
            Some(said) = by_second(HEAD_START) => Ok(said),
        };
        match said {
            Err(error) => by_second(Duration::ZERO).await.ok_or(error),
            said => said,
        }
    }

    /// None unless there is one, and it has been the second place at every move.
    async fn is_left_by_second_place(&self) -> Result<Option<bool>, Error> {
        let Some(link) = self.latest_link().await? else { return Ok(None) };
        let Some(named) = &link.second else { return Ok(None) };
        let place = self.other(self.parse(&named.address)?).await?;
        if place.generation(LATEST).await? > self.generation(OWN).await? {
            return Ok(Some(true));
        }
        Ok(place.vouches_for(&link, named).await?.then_some(false))
    }

    /// Gives these second places the note that the `first` has.
    pub(crate) async fn note_generation_at(
        &self,
        seconds: impl Iterator<Item = &Place>,
        first: &Place,
    ) -> Result<(), Error> {
        for second in Vec::from_iter(seconds) {
            let latest = self.other(self.parse(&first.address)?).await?.generation(LATEST).await?;
            let note = async { self.second_place(second).await?.write_note(Unordered, LATEST, &latest).await };
            note.await.map_err(|why| Error::SecondPlaceUnreached(second.address.clone(), why.into()))?;
        }
        Ok(())
    }

    async fn is_left_by_first_place(&self) -> Result<bool, Error> {
        let fence = match Fence::find(self).await {
            Err(Error::CopiedFence(copy @ Location::Folder(_), _)) if is_same(&copy, &self.location) => {
                return Ok(true);
            }
            // No move leaves these, and history must not wait for an operator to mend the fence.
            Err(Error::NoFence(_) | Error::CopiedFence(..) | Error::DamagedLink(..)) => return Ok(false),
            found => found?,
        };
        // They are read in the opposite order to their writes, so a move of the fence alone never shows.
        let latest = fence.place().generation(LATEST).await?;
        // A fence in an archive already tells that one from its copies.
        if latest < FIRST && !fence.place().is_an_archive().await? {
            // A folder of format 4 or earlier has no mark, so only an operator can say that it is no stale copy.
            let is_unmarked = matches!(self.location, Location::Folder(_)) && self.store.is_original().await?.is_none();
            if is_unmarked && !is_same(&fence.place().location, &self.location) {
                return Ok(true);
            }
            if self.store.create(&OWN.into(), format!("{FIRST}\n").into()).await.is_ok() {
                _ = fence.place().store.create(&LATEST.into(), format!("{FIRST}\n").into()).await;
            }
        }
        Ok(latest > self.generation(OWN).await?)
    }

    /// Claims the fence's new place. A move of the fence is also how an operator says that the archive has moved: to here, or to
    /// the new place if that is a copy of it. `present` is the fence's place, unless that is gone.
    pub(crate) async fn prepare_move(&self, location: &Location, present: Option<&Archive>) -> Result<Archive, Error> {
        self.check_store().await?;
        let place = self.claim_for_fence(location).await?;
        self.adopt_copy().await?;
        place.take_revocations(self).await?;
        place.adopt_copy().await?;
        let own = self.generation(OWN).await?;
        let mut latest = own.max(FIRST).max(place.generation(LATEST).await?);
        let mut is_copy = place.is_an_archive().await? && place.generation(OWN).await? >= own;
        if let Some(present) = present {
            present.finish_move().await?;
            place.take_revocations(present).await?;
            place.take_leaps(present).await?;
            latest = latest.max(present.generation(LATEST).await?);
            is_copy &= present.describe().await? != place.describe().await?;
        }
        let from = present.filter(|present| !is_same(&present.location, location));
        let from = from.map(|from| from.location.absolute()).transpose()?;
        place.write_note(Unordered, MOVING_FROM, &from.map(|from| from.to_string())).await?;
        for (keeper, name) in [(if is_copy { &place } else { self }, OWN), (&place, LATEST)] {
            keeper.write_note(Unordered, name, &(latest + 1)).await?;
        }
        Ok(place)
    }

    /// Nodes keep revocations at the old place until the link that leads here exists, so those are copied once more after that.
    /// The command may have stopped in between, so whoever needs them all calls this.
    pub async fn finish_move(&self) -> Result<(), Error> {
        let Some(from) = self.read_note::<Option<String>>(MOVING_FROM).await? else { return Ok(()) };
        let take = async {
            let from = self.other(self.parse(&from)?).await?;
            from.check_owner().await?;
            self.take_revocations(&from).await
        };
        take.await.map_err(|why| Error::MoveUnfinished(self.location.clone(), MOVING_FROM, why.into()))?;
        self.write_note(Unordered, MOVING_FROM, &None::<String>).await
    }

    /// Whether it is more than a fence's place.
    async fn is_an_archive(&self) -> Result<bool, Error> {
        Ok(!self.store.names(&HISTORY.into()).await?.is_empty() || !self.backups().await?.is_empty())
    }

    async fn generation(&self, name: &'static str) -> Result<u64, Error> {
        self.read_note(name).await
    }
}
