//! From when an exposed range's answers may be lost.
//!
//! **Invariant:** a window starts no later than the date of a key that the range is known to have committed. That key was made before
//! any lost answer was given, and its caller dated it. So no clock of the cluster can make a window too short.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use crate::{FeedTime, Key, Prefix, Shard, Timestamp};

/// The median date of this many of a range's latest keys is taken, so that a few callers with wrong clocks or old keys do not count.
const SAMPLED_KEYS: usize = 15;

/// A range of keys whose latest state no surviving majority vouches for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposure {
    pub keys: Prefix,
    /// Answers may be lost from when the callers' clocks first reached this. It is 0 if no date can be relied on.
    pub since: Timestamp,
    /// The feed time of its latest record that is known to be committed.
    pub latest: FeedTime,
    /// A key that is dated before this may have paid without leaving a trace, so it is never judged afresh.
    pub undecided_before: Option<Timestamp>,
    /// The committed present of its keys.
    present: FeedTime,
}

impl Exposure {
    /// The window that is printed is wider by this at both ends, which is more than clocks that are kept right can differ.
    pub const MAX_DATE_ERROR: Duration = Duration::from_secs(5);

    /// No leader takes a new key that is dated further ahead of its time.
    pub const MAX_KEY_LEAD: Duration = Duration::from_secs(10);

    /// The start of the window that is printed.
    pub fn start(&self) -> Timestamp {
        self.since.minus(Exposure::MAX_DATE_ERROR)
    }

    /// Gives up the start if the clocks have stepped back since the range's state, for a lost answer may then have any date.
    /// `era` is the latest that any shard or file has.
    pub(super) fn allow_for_steps(&mut self, era: u16, now: Timestamp) {
        if era > self.present.era().max(1) || self.since > now {
            self.since = Timestamp(0);
        }
    }

    /// Leaves this key's date undecided, and every earlier one.
    pub(super) fn leave_undecided(&mut self, date: Timestamp) {
        self.undecided_before = self.undecided_before.max(Some(Timestamp(date.0 + 1)));
    }

    /// Leaves every key undecided that may have been credited by this date of another shard, or by `now` if no date can be relied on.
    pub(super) fn allow_for_credits_until(&mut self, date: Timestamp, now: Timestamp) {
        let date = if self.since == Timestamp(0) { date.max(now) } else { date };
        self.leave_undecided(date.plus(Exposure::MAX_DATE_ERROR + Exposure::MAX_KEY_LEAD));
    }

    /// Whether the range's committed state surely has its records of this time. The dates of era 0 are in no order.
    pub(super) fn has_passed(&self, time: FeedTime) -> bool {
        self.latest.era() > 0 && time < self.latest
    }
}

/// The dates in a remnant's committed state, which are noted before its tail is applied.
pub(super) struct Dates {
    /// For each bucket: the feed times of its latest records, each with its key's date if it has a key.
    buckets: BTreeMap<Key, Vec<(FeedTime, Option<Timestamp>)>>,
}

impl Dates {
    pub fn of(shard: &Shard) -> Dates {
        let buckets = shard.store.keyed_buckets().map(|(key, bucket)| {
            let held = bucket.history.positions();
            let last = held.end.saturating_sub(SAMPLED_KEYS as u64).max(held.start)..held.end;
            let remembered = bucket.history.range(last).map(|(_, record, _)| {
                (record.time(), (record.is_keyed() || record.is_entry()).then(|| record.id().date()))
            });
            let forgotten = bucket.catalogue.iter().rev().filter(|link| link.start < held.start);
            let forgotten = forgotten.filter_map(|link| Some((link.feed_times()?.1, link.dates.map(|dates| dates.1))));
            (key, remembered.chain(forgotten).take(SAMPLED_KEYS).collect())
        });
        Dates { buckets: buckets.collect() }
    }

    /// `present` is that of these keys. A giver's own goes on after it has sealed them.
    pub fn expose(&self, keys: Prefix, present: FeedTime) -> Exposure {
        let mut records = Vec::from_iter(self.buckets.range(keys.first()..=keys.last()).flat_map(|(_, it)| it));
        records.sort_by_key(|(time, _)| Reverse(*time));
        let latest = records.first().map_or(FeedTime::START, |(time, _)| *time);
        let mut dates = Vec::from_iter(records.iter().filter_map(|(_, date)| *date).take(SAMPLED_KEYS));
        dates.sort_by_key(|&date| Reverse(date));
        let (by_callers, present) = (dates.get(dates.len() / 2).copied().unwrap_or_default(), present.max(latest));
        Exposure {
            keys,
            since: by_callers.min(latest.date()).min(present.date()),
            latest,
            undecided_before: None,
            present,
        }
    }
}
