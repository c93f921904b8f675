//! What nodes leave at their fence, so that a standby can tell a ledger that is idle or lost from one that serves and ships nothing.
//!
//! | object | says that at its time a node had a lease, and |
//! | --- | --- |
//! | `leases/shipping` | knew that the log had all but the last seconds |
//! | `leases/serving` | did not |
//!
//! Only a fence with a second place gets them, at both. Each is a [`Reel`]. One that is missing or damaged counts as none.
//!
//! **Invariant:** such a fence gives a node a lease only if one place has taken its sign during that look, or within [`VALIDITY`]
//! before it. So the cluster serves for no longer than that and a lease beyond its last sign.

use std::{sync::Arc, time::Duration};

use ledger::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::OnceCell,
    task::JoinSet,
    time::{Instant, timeout},
};
use wire::Format;

use crate::{Archive, Error, Fence, fence::Place, notes::encode_note, reel::Reel};

const SHIPPING: Reel = Reel("leases/shipping");
const SERVING: Reel = Reel("leases/serving");
/// Between a node's signs. A cut that is older than this is not kept up.
const INTERVAL: Duration = Duration::from_secs(5);
/// This leaves the next sign an interval in which no look waits for it.
const VALIDITY: Duration = INTERVAL.saturating_mul(2);
/// For a sign that a look waits for. A store that is slower gives no lease.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// What a node has heard of the shipped log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCover {
    /// The waybills before `next_waybill` have a whole cut with all that was confirmed before this time.
    pub until: Timestamp,
    pub next_waybill: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SignOfLife {
    /// By the clocks that date the log, if the node knows that time.
    pub at: Timestamp,
    pub cover: Option<LogCover>,
    /// The tag of the node's secrets, which a standby compares with its own.
    pub secrets: Option<u32>,
}

impl SignOfLife {
    /// The latest that either says.
    pub fn with(self, other: SignOfLife) -> SignOfLife {
        SignOfLife { cover: self.cover.max(other.cover), ..std::cmp::max_by_key(self, other, |it| it.at) }
    }
}

/// Writes one node's signs.
#[derive(Default)]
pub(crate) struct Signer {
    /// When the last sign was begun, and its name.
    last: Option<(Instant, Reel)>,
    /// Those of that sign, one for each place.
    writes: JoinSet<Result<(), Error>>,
    /// The end of the validity of the last sign that a place has taken.
    valid_until: Option<Instant>,
    /// The time of its last sign under [`SERVING`]. A healthy cluster leaves those alone, so one that a wrong clock has dated would stay.
    served_at: Timestamp,
    /// Keeps the connection to the second place.
    second: Option<(Place, Arc<OnceCell<Archive>>)>,
}

impl Signer {
    /// Writes a sign if one is due, at the place that has `answered` the look, and at the `second` if that is another. It waits only if
    /// no earlier sign is valid, and then fails unless a place takes this one.
    pub async fn sign(
        &mut self,
        answered: &Archive,
        second: Option<&Place>,
        sign: SignOfLife,
        format: Format,
    ) -> Result<(), Error> {
        while let Some(written) = self.writes.try_join_next() {
            _ = self.note(written.expect("the write of a sign has panicked"));
        }
        let cover = sign.cover.filter(|cover| sign.at < cover.until.plus(INTERVAL));
        let name = if cover.is_some() && sign.at >= self.served_at { SHIPPING } else { SERVING };
        let is_valid = self.valid_until.is_some_and(|until| Instant::now() < until);
        let is_due = |(began, last): (Instant, _)| {
            began.elapsed() >= INTERVAL || (last, name) == (SERVING, SHIPPING) && self.writes.is_empty()
        };
        if !is_valid || self.last.is_none_or(is_due) {
            self.begin(answered, second, name, SignOfLife { cover, ..sign }, format);
        }
        if is_valid {
            return Ok(());
        }
        let written = timeout(WRITE_TIMEOUT, self.await_either()).await;
        written.unwrap_or(Err(Error::TimedOut(WRITE_TIMEOUT))).map_err(|why| Error::NoSignOfLife(why.into()))
    }

    fn begin(&mut self, answered: &Archive, second: Option<&Place>, name: Reel, sign: SignOfLife, format: Format) {
        (self.last, self.writes) = (Some((Instant::now(), name)), JoinSet::new());
        self.served_at = if name == SERVING { sign.at } else { self.served_at };
        let place = answered.patient();
        self.writes.spawn(async move { place.write_sign(name, sign, format).await });
        if let Some(named) = second {
            self.second.take_if(|(known, _)| known != named);
            let (named, connection) = self.second.get_or_insert_with(|| (named.clone(), Arc::default())).clone();
            let first = answered.patient();
            self.writes.spawn(async move {
                connection
                    .get_or_try_init(|| first.second_place(&named))
                    .await?
                    .patient()
                    .write_sign(name, sign, format)
                    .await
            });
        }
    }

    async fn await_either(&mut self) -> Result<(), Error> {
        loop {
            let written = self.writes.join_next().await.expect("no sign is being written");
            match self.note(written.expect("the write of a sign has panicked")) {
                Err(_) if !self.writes.is_empty() => {}
                last => return last,
            }
        }
    }

    fn note(&mut self, written: Result<(), Error>) -> Result<(), Error> {
        written.map(|()| self.valid_until = self.last.map(|(began, _)| began + VALIDITY))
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
    async fn write_sign(&self, name: Reel, sign: SignOfLife, format: Format) -> Result<(), Error> {
        name.write(self, encode_note(&sign), format >= Format::V7).await
    }

    async fn sign_of_life(&self) -> Result<SignOfLife, Error> {
        let read = async |name: Reel| match name.read(self).await {
            Err(Error::DamagedNote(..)) => Ok(SignOfLife::default()),
            read => read,
        };
        let (shipping, serving) = tokio::try_join!(read(SHIPPING), read(SERVING))?;
        Ok(shipping.with(serving))
    }
}
