//! Stops a cluster from serving, in a way that can be undone. A planned switch-over begins with that.
//!
//! A suspension is a lease of no length. So it needs no rule of its own: it is a shortened lease, and the longer ones count until
//! they have been seen to end. Nodes serve until then.
//!
//! **Invariant:** while a [drained](FenceState::is_drained) link is the last, no node of the cluster answers anything about money.

use std::time::Duration;

use tokio::time::sleep;

use crate::{Error, Fence, FenceChange, FenceState};

impl FenceState {
    /// Whether it gives no lease, and none still runs.
    pub fn is_drained(&self) -> bool {
        self.longest.is_zero() && self.awaited.is_empty()
    }
}

impl Fence {
    /// Returns once the [state](Fence::state) is drained. It fails if somebody gives the cluster leases again meanwhile.
    pub async fn drain(&mut self) -> Result<(), Error> {
        self.change(&FenceChange { lease: Some(Duration::ZERO), ..FenceChange::default() }).await?;
        while let Some(wait) = self.state().wait() {
            let watched = self.state().number;
            sleep(wait).await;
            self.refresh().await?;
            self.check_open()?;
            if !self.state().lease.is_zero() || !self.state().awaited.is_empty() {
                return Err(Error::FenceChanged(self.place().location.clone()));
            }
            // A node may be writing the same link.
            if self.state().number == watched {
                self.end_wait().await?;
            }
        }
        Ok(())
    }

    /// Undoes a switch-over or a promotion that has been given up. It takes the next number, so no suspension or closing that is
    /// still on its way can arrive. A cluster that is suspended gets leases of the length `resume_with` again, if that is given.
    ///
    /// That needs only the first place. The lease is not announced, since the cluster has had it before.
    pub async fn call_off(&mut self, resume_with: Option<Duration>) -> Result<(), Error> {
        self.refresh().await?;
        let lease = resume_with.filter(|_| self.state().lease.is_zero());
        self.add_link(self.state().clone().changed(&FenceChange { lease, ..FenceChange::default() })).await
    }
}
