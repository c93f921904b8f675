//! The rebuilds that a fence records. They are part of its links, so that every look finds them, and every move takes them along.

use wire::Rebuilt;

use crate::{Archive, Error, Fence, FenceState};

impl FenceState {
    pub fn rebuilds(&self) -> Vec<Rebuilt> {
        self.rebuilt.iter().map(|&(group, tip)| Rebuilt { group, tip }).collect()
    }

    pub(crate) fn with_rebuilds(mut self, rebuilds: &[Rebuilt]) -> FenceState {
        let mut tips = self.rebuilt.into_iter().collect();
        rebuilds.iter().for_each(|rebuilt| _ = rebuilt.add_to(&mut tips));
        self.rebuilt = tips.into_iter().collect();
        self
    }
}

impl Archive {
    /// Once it succeeds, both the fence and this archive have the records, which take one link. It is safe to repeat.
    pub async fn record_rebuilds(&self, rebuilds: &[Rebuilt]) -> Result<(), Error> {
        let mut fence = Fence::find(self).await?;
        loop {
            let known = fence.state().number;
            match fence.add_rebuilds(rebuilds, self).await {
                // Other survivors' nodes may be doing the same.
                Err(Error::FenceChanged(_)) if fence.refresh().await.is_ok() && fence.state().number > known => {}
                result => return result,
            }
        }
    }

    /// All whose recording has succeeded. It does not need the fence's place.
    pub async fn rebuilds(&self) -> Result<Vec<Rebuilt>, Error> {
        let no_fence = || Error::NoFence(self.location.clone());
        let listed = self.link_numbers().await?.pop_last().ok_or_else(no_fence)?;
        let (last, mut next) = tokio::try_join!(self.link(listed), self.link(listed + 1))?;
        let mut last = last.ok_or_else(no_fence)?;
        // A listing may lack the newest.
        while let Some(link) = next {
            (next, last) = (self.link(link.number + 1).await?, link);
        }
        Ok(last.rebuilds())
    }
}
