//! What nodes leave at their fence, so that a standby can tell a ledger that is idle or lost from one that serves and ships nothing.
//!
//! | object | says that at its time a node had a lease, and |
//! | --- | --- |
//! | `leases/shipping` | knew that the log had all but the last seconds |
//! | `leases/serving` | did not |
//! | `leases/stalled` | had counted that time from the date of `leases/shipping`, which had not changed. The clocks may have stepped back since |
//!
//! Only a fence with a second place gets them, the first two at both. Each is a [`Reel`]. One that is missing or damaged counts as none.
//!
//! **Invariant:** such a fence gives a node a lease only if one place has taken its sign during that look, or within [`VALIDITY`]
//! before it. So the cluster serves for no longer than that and a lease beyond its last sign.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use ledger::Timestamp;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Mutex, OnceCell},
    task::JoinSet,
    time::{Instant, timeout},
};
use wire::Format;

use crate::{Archive, Error, Fence, HeldCut, fence::Place, notes::encode_note, reel::Reel};

const SHIPPING: Reel = Reel("leases/shipping");
const SERVING: Reel = Reel("leases/serving");
const STALLED: Reel = Reel("leases/stalled");
/// Between a node's signs. A cut that is older than this is not kept up.
const INTERVAL: Duration = Duration::from_secs(5);
/// This leaves the next sign an interval in which no look waits for it.
const VALIDITY: Duration = INTERVAL.saturating_mul(2);
/// A standby has a gap once the primary has served for longer beyond its cut. A sign, and its cut, may each be an interval old.
pub const MAX_UNCOVERED: Duration = INTERVAL.saturating_mul(3);
/// For a sign that a look waits for. A store that is slower gives no lease.
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// What a node has heard of the shipped log. The later of two is told by its number, since dates can fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogCover {
    pub next_waybill: u64,
    /// The waybills before `next_waybill` have a whole cut with all that was confirmed before this time.
    pub until: Timestamp,
    /// An earlier `next_waybill`, and how long before `until` the node had it, by its monotonic clock.
    #[serde(default)]
    earlier: Option<(u64, Duration)>,
}

impl LogCover {
    pub fn new(next_waybill: u64, until: Timestamp) -> LogCover {
        LogCover { next_waybill, until, earlier: None }
    }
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

    /// For how long the primary has served beyond this cut, which has all that was confirmed before `covered`. It goes by the dates, or by
    /// what the nodes have counted if that is longer: every clock may have stepped back since the cut.
    pub fn served_beyond(&self, held: HeldCut, covered: Timestamp) -> Duration {
        let by_dates = between(covered, self.at);
        let Some(cover) = self.cover.filter(|it| it.next_waybill > held.waybill) else { return by_dates };
        let lacks = |next_waybill: u64| next_waybill - 1 - held.waybill;
        let shipped = cover.earlier.filter(|&(next_waybill, _)| next_waybill > held.waybill + 1);
        let by_counts = shipped.map_or(Duration::ZERO, |(_, span)| span) + between(cover.until, self.at);
        // A node that has just started has counted nothing. But a busy ledger writes a waybill each second, and more only while no
        // cut is whole. And if a later waybill seems older than the cut, nothing bounds the time between them.
        let has_fallen = lacks(cover.next_waybill) > 0 && self.at.plus(INTERVAL) < held.began;
        let unbounded = if has_fallen { MAX_UNCOVERED + between(self.at, held.began) } else { Duration::ZERO };
        by_dates.max(by_counts).max(Duration::from_secs(lacks(cover.next_waybill))).max(unbounded)
    }
}

fn between(earlier: Timestamp, later: Timestamp) -> Duration {
    Duration::from_millis(later.0.saturating_sub(earlier.0))
}

/// What [`STALLED`] holds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Stall {
    /// The date of the sign under [`SHIPPING`]. The stall is over once that has another.
    after: Timestamp,
    /// That date plus the time that has passed, or a later sign's date.
    at: Timestamp,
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
    /// Each `next_waybill` of late, and when it was first heard. Only the first is older than [`MAX_UNCOVERED`].
    waybills: VecDeque<(u64, Instant)>,
    /// How far it has counted, and when. The lock is held while it counts on.
    stall: Arc<Mutex<Option<(Stall, Instant)>>>,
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
        let cover = cover.map(|cover| self.with_earlier(cover, between(cover.until, sign.at)));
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

    /// `age` is that of its cut.
    fn with_earlier(&mut self, cover: LogCover, age: Duration) -> LogCover {
        if self.waybills.back().is_none_or(|&(last, _)| last != cover.next_waybill) {
            self.waybills.push_back((cover.next_waybill, Instant::now()));
        }
        while self.waybills.get(1).is_some_and(|(_, heard)| heard.elapsed() > MAX_UNCOVERED) {
            self.waybills.pop_front();
        }
        let earlier = self.waybills.front().map(|&(number, heard)| (number, heard.elapsed().saturating_sub(age)));
        LogCover { earlier, ..cover }
    }

    /// Counts a stall on, beside the write of a sign that has no cover. No lease waits for that.
    fn count_stall(&self, answered: &Archive, sign: SignOfLife, format: Format) {
        let Ok(mut last) = self.stall.clone().try_lock_owned() else { return };
        if sign.cover.is_some() {
            return *last = Some((Stall { after: sign.at, at: sign.at }, Instant::now()));
        }
        let place = answered.patient();
        tokio::spawn(async move { place.count_stall(&mut last, sign.at, format).await });
    }

    fn begin(&mut self, answered: &Archive, second: Option<&Place>, name: Reel, sign: SignOfLife, format: Format) {
        (self.last, self.writes) = (Some((Instant::now(), name)), JoinSet::new());
        self.served_at = if name == SERVING { sign.at } else { self.served_at };
        self.count_stall(answered, sign, format);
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

    /// Goes on from the `last` count of this node, or from another's. `at` is the date of its sign.
    async fn count_stall(
        &self,
        last: &mut Option<(Stall, Instant)>,
        at: Timestamp,
        format: Format,
    ) -> Result<(), Error> {
        let (SignOfLife { at: after, .. }, stored) = self.shipping_and_stall().await?;
        let own = last.filter(|(it, _)| it.after == after).map(|(it, counted)| it.at.plus(counted.elapsed()));
        let stall = Stall { after, at: stored.max(at).max(own.unwrap_or_default()) };
        *last = Some((stall, Instant::now()));
        if after == Timestamp::default() || between(after, stall.at) < VALIDITY {
            return Ok(());
        }
        STALLED.write(self, encode_note(&stall), format >= Format::V7).await
    }

    /// The sign under [`SHIPPING`], and the time until which nodes have counted on from it.
    async fn shipping_and_stall(&self) -> Result<(SignOfLife, Timestamp), Error> {
        let (shipping, stall): (SignOfLife, Stall) =
            tokio::try_join!(self.read_sign(SHIPPING), self.read_sign(STALLED))?;
        Ok((shipping, if stall.after == shipping.at { stall.at } else { shipping.at }))
    }

    async fn read_sign<T: DeserializeOwned + Default>(&self, name: Reel) -> Result<T, Error> {
        match name.read(self).await {
            Err(Error::DamagedNote(..)) => Ok(T::default()),
            read => read,
        }
    }

    async fn sign_of_life(&self) -> Result<SignOfLife, Error> {
        let ((shipping, counted), serving) = tokio::try_join!(self.shipping_and_stall(), self.read_sign(SERVING))?;
        let latest = shipping.with(serving);
        Ok(SignOfLife { at: latest.at.max(counted), ..latest })
    }
}
