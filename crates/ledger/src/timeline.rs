//! Time as a shard has logged it. Holds end by that, and not by the dates of entries.
//!
//! A *timeline* is a count of milliseconds that have surely passed. It is not logged as it runs. Its *anchor* gives one reading
//! of the stopwatch of each of a few nodes, with the count at that moment, so any leader can work out the count from new readings.
//! The ledger only keeps timelines. What readings prove is the leader's business.
//!
//! **Invariant:** each counted hold ends on a timeline that covers its account's key. Timelines move with their keys, and one is
//! dropped only while it has no hold.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Applied, Invalid, Millis, Prefix, Reading, Refusal, Shard, Timestamp, TransferId, extensible};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TimelineId(pub NonZeroU32);

impl Default for TimelineId {
    fn default() -> TimelineId {
        TimelineId(NonZeroU32::MIN)
    }
}

extensible! {
    /// One node's part of an anchor.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Timekeeper {
        pub node: String,
        pub reading: Reading,
        /// The timeline had come at least this far at that reading.
        pub count: Millis,
    }
}

extensible! {
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Anchor {
        /// The timeline has come at least this far.
        pub count: Millis,
        pub timekeepers: Vec<Timekeeper>,
        /// What the clock of the fence's store shows, less the count.
        pub store_origin: Millis,
        /// Whether that clock has been read since each hold on the timeline was opened. If not, the machines may have been frozen
        /// before an opening, which would pass for part of their next reboot. `store_origin` may then come from the date.
        pub has_read_store: bool,
    }
}

extensible! {
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Timeline {
        pub id: TimelineId,
        pub anchor: Anchor,
        /// The anchor from before an outage that may yet be proved longer than `anchor` allows for.
        pub earlier: Option<Anchor>,
    }
}

/// A count of one timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    pub timeline: TimelineId,
    pub count: Millis,
}

/// From when a new hold is counted: no less than its timeline had reached at this date, which came after its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldStart {
    pub moment: Moment,
    pub date: Timestamp,
}

/// What a leader logs about time. Each passes over the keys that the shard does not serve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeStep {
    /// Begins this timeline for these keys, or replaces its anchors.
    Anchor(Prefix, Timeline),
    /// Drops this timeline for these keys, unless a hold ends on it.
    Retire(Prefix, TimelineId),
    /// Closes these holds.
    Expire(Vec<(AccountId, TransferId)>),
    /// Gives each of these holds an end, in place of its deadline, its timer, or its end on another timeline.
    Count(Vec<(AccountId, TransferId, Moment)>),
}

impl TimeStep {
    /// How many holds it changes at most.
    pub fn holds(&self) -> usize {
        match self {
            TimeStep::Anchor(..) | TimeStep::Retire(..) => 0,
            TimeStep::Expire(holds) => holds.len(),
            TimeStep::Count(ends) => ends.len(),
        }
    }
}

/// A shard's timelines, each with its keys. Two of one id have no key in common.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timelines(Vec<(Prefix, Timeline)>);

impl Timelines {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that have keys under `prefix`, with those keys.
    pub fn under(&self, prefix: Prefix) -> impl DoubleEndedIterator<Item = (Prefix, &Timeline)> {
        self.0.iter().filter_map(move |(keys, timeline)| Some((keys.intersection(prefix)?, timeline)))
    }

    pub fn set(&mut self, keys: Prefix, timeline: Timeline) {
        self.remove(keys, timeline.id);
        self.0.push((keys, timeline));
    }

    pub fn remove(&mut self, keys: Prefix, id: TimelineId) {
        let removed = Vec::from_iter(self.0.extract_if(.., |(others, it)| it.id == id && others.overlaps(keys)));
        for (others, timeline) in removed {
            self.0.extend(others.without(&[keys]).into_iter().map(|rest| (rest, timeline.clone())));
        }
    }

    pub(crate) fn covers(&self, account: AccountId, id: TimelineId) -> bool {
        self.0.iter().any(|(keys, timeline)| timeline.id == id && keys.contains(account.key()))
    }

    pub(crate) fn clipped(&self, prefix: Prefix) -> Timelines {
        Timelines(self.under(prefix).map(|(keys, timeline)| (keys, timeline.clone())).collect())
    }

    /// Takes over those of keys that were served elsewhere.
    pub(crate) fn adopt(&mut self, other: Timelines) {
        other.0.into_iter().for_each(|(keys, timeline)| self.set(keys, timeline));
    }

    /// They follow all that an earlier format has in a handoff's last parcel, and take no bytes if there are none.
    pub(crate) fn append_to(&self, bytes: bytes::Bytes) -> bytes::Bytes {
        if self.is_empty() {
            return bytes;
        }
        postcard::to_extend(&(self, crate::digest(self)), Vec::from(bytes))
            .expect("timelines could not be encoded")
            .into()
    }

    /// Reads what [`Timelines::append_to`] has added.
    pub(crate) fn from_rest(rest: &[u8]) -> Result<Timelines, Invalid> {
        if rest.is_empty() {
            return Ok(Timelines::default());
        }
        let read = postcard::from_bytes::<(Timelines, u64)>(rest).ok();
        let sound = read.filter(|(timelines, sum)| crate::digest(timelines) == *sum);
        sound.map(|(timelines, _)| timelines).ok_or(Invalid("a copy's timelines are damaged"))
    }
}

impl Shard {
    pub fn timelines(&self) -> &Timelines {
        &self.timelines
    }

    /// Whether any hold of these keys ends on this timeline.
    pub fn has_holds_on(&self, keys: Prefix, timeline: TimelineId) -> bool {
        self.ended_holds(keys, Moment { timeline, count: Millis::MAX }).next().is_some()
    }

    pub(crate) fn take_time_step(&mut self, step: TimeStep, at: Timestamp) -> Result<Applied, Refusal> {
        let served = self.served().ok_or(Refusal::NotOwner)?;
        match step {
            TimeStep::Anchor(keys, timeline) => {
                self.timelines.set(keys.intersection(served).ok_or(Refusal::NotOwner)?, timeline)
            }
            TimeStep::Retire(keys, id) => {
                let keys = keys.intersection(served).ok_or(Refusal::NotOwner)?;
                if self.has_holds_on(keys, id) {
                    return Err(Refusal::Busy);
                }
                self.timelines.remove(keys, id)
            }
            TimeStep::Expire(holds) => self.books(at)?.expire(&holds),
            TimeStep::Count(ends) => self.books(at)?.count_holds(&ends),
        }
        Ok(Applied::Done)
    }
}
