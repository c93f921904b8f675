//! What nodes leave at their fence, so that a standby can tell a ledger that is idle or lost from one that serves and ships nothing.
//!
//! | object | says that at its time a node had a lease, and |
//! | --- | --- |
//! | `leases/shipping` | knew that the log had all but the last seconds |
//! | `leases/serving` | did not |
//!
//! Only a fence with a second place gets them. They decide nothing but whether a promotion needs the operator's word, so one that is
//! missing or damaged counts as none.

use std::time::Duration;

use ledger::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinHandle, time::Instant};

use crate::{Archive, Error, Fence, store::Store};

const SHIPPING: &str = "leases/shipping";
const SERVING: &str = "leases/serving";
/// Between a node's signs. A cut that is older than this is not kept up.
const INTERVAL: Duration = Duration::from_secs(5);

/// What a node has heard of the shipped log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCover {
    /// The waybills before `next_waybill` have a whole cut with all that was confirmed before this time.
    pub until: Timestamp,
    pub next_waybill: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SignOfLife {
    pub at: Timestamp,
    pub cover: Option<LogCover>,
}

impl SignOfLife {
    /// The latest that either says.
    pub fn with(self, other: SignOfLife) -> SignOfLife {
        SignOfLife { at: self.at.max(other.at), cover: self.cover.max(other.cover) }
    }
}

/// Writes one node's signs. No look waits for that.
#[derive(Default)]
pub(crate) struct Signer(Option<(Instant, &'static str, JoinHandle<()>)>);

impl Signer {
    pub fn sign(&mut self, place: &Archive, sign: SignOfLife) {
        let cover = sign.cover.filter(|cover| sign.at < cover.until.plus(INTERVAL));
        let name = if cover.is_some() { SHIPPING } else { SERVING };
        let is_due = |(at, last, task): &(Instant, _, JoinHandle<_>)| {
            at.elapsed() >= INTERVAL || (*last, name) == (SERVING, SHIPPING) && task.is_finished()
        };
        if self.0.as_ref().is_none_or(is_due) {
            let place = place.through(Store::prompt);
            let task = tokio::spawn(async move { _ = place.write_note(name, &SignOfLife { cover, ..sign }).await });
            self.0.replace((Instant::now(), name, task)).into_iter().for_each(|(.., last)| last.abort());
        }
    }
}

impl Fence {
    /// The latest at either place.
    pub async fn sign_of_life(&self) -> Result<SignOfLife, Error> {
        let Some(second) = &self.state().second else { return Ok(SignOfLife::default()) };
        let at_second = async { self.place().second_place(second).await?.sign_of_life().await };
        let (first, second) = tokio::try_join!(self.place().sign_of_life(), at_second)?;
        Ok(first.with(second))
    }
}

impl Archive {
    async fn sign_of_life(&self) -> Result<SignOfLife, Error> {
        let read = async |name| match self.read_note(name).await {
            Err(Error::DamagedNote(..)) => Ok(SignOfLife::default()),
            read => read,
        };
        let (shipping, serving) = tokio::try_join!(read(SHIPPING), read(SERVING))?;
        Ok(shipping.with(serving))
    }
}
