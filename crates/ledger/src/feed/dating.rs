//! Dates the records so that one [`FeedTime`] can say how far a consumer has read, for any keys in any shards.
//!
//! **Invariant:** a key's *present* never falls, and every record has the present as its feed time. So the records before the
//! present are all there, and no later leader or owner can add to them. The present moves with the key, as a cursor does.

use std::{collections::BTreeMap, time::Duration};

use crate::{Applied, FeedTime, Key, KeyRange, Prefix, Refusal, Shard, Stream, Timestamp};

/// The present is kept as this stream's cursor.
const PRESENT: Stream = Stream(Key(u64::MAX - 2));

/// An entry that is dated up to this far before the present gets the present's date, which covers two leaders whose clocks are each
/// a second off. An earlier one begins an era, or a clock that was once a year ahead would date a year of records.
const MAX_DATE_CORRECTION: Duration = Duration::from_secs(3);

/// The present at which the keys left this cluster in a backup is kept as this stream's cursor.
fn ending(cluster: u64) -> Stream {
    Stream(Key(cluster | 1))
}

/// The time before which all of the keys' records were made by this cluster is kept as this stream's cursor.
fn inheritance(cluster: u64) -> Stream {
    Stream(Key(types::mix(cluster) | 1))
}

fn has_stepped_back(at: Timestamp, present: Timestamp) -> bool {
    at != Timestamp(0) && at.plus(MAX_DATE_CORRECTION) < present
}

impl Shard {
    /// The date that the records of an entry dated `at` get, if the present has that date when it is applied.
    pub fn corrected_date(at: Timestamp, present: Timestamp) -> Timestamp {
        if has_stepped_back(at, present) { at } else { at.max(present) }
    }

    /// No record of the keys that it serves will ever be added before this. It is [`FeedTime::START`] until the feed has begun.
    pub fn present(&self) -> FeedTime {
        self.present
    }

    /// The date of the present, or of the present of a range that it has sealed, which a cut may take from it.
    pub fn latest_date(&self) -> Timestamp {
        let sealed = self.giving().filter(|giving| giving.is_sealed()).map(|giving| giving.handoff().moving());
        sealed
            .map(|keys| FeedTime(self.cursors.highest(PRESENT, keys)).date())
            .unwrap_or_default()
            .max(self.present.date())
    }

    pub(crate) fn begin_era(&mut self, era: u16, at: Timestamp) -> Result<Applied, Refusal> {
        if self.present.era() < era {
            self.set_present(FeedTime::new(era, at.max(self.present.date())));
        }
        Ok(Applied::Done)
    }

    /// Lets a record that is made again have the era that it first had.
    pub(crate) fn enter_era_of(&mut self, time: FeedTime) {
        if self.present.era() < time.era() {
            self.set_present(time);
        }
    }

    /// The feed time for the records of an entry with this date. An entry dated 0 has no date of its own, and takes the present's.
    #[inline(always)]
    pub(crate) fn date(&mut self, at: Timestamp) -> FeedTime {
        if self.present.date() == at { self.present } else { self.move_present(at) }
    }

    #[inline(never)]
    fn move_present(&mut self, at: Timestamp) -> FeedTime {
        let era = self.present.era();
        if era == 0 {
            return FeedTime::new(0, at);
        }
        let time = FeedTime::new(era.saturating_add(has_stepped_back(at, self.present.date()).into()), at);
        if time > self.present {
            self.set_present(time);
        }
        self.present
    }

    fn set_present(&mut self, time: FeedTime) {
        if let Some(served) = self.served() {
            self.cursors.raise(PRESENT, served, time.0);
            self.present = time;
        }
    }

    /// Follows a change of the served keys. After a merge, the present has the later era and the later date of the two halves.
    pub(crate) fn adopt_present(&mut self) {
        self.present = FeedTime::START;
        let Some(served) = self.served() else { return };
        let [low, high] = [self.cursors.lowest(PRESENT, served), self.cursors.highest(PRESENT, served)].map(FeedTime);
        self.present = high;
        if low != high {
            self.set_present(FeedTime::new(high.era(), high.date().max(low.date())));
        }
    }

    /// Notes that the shard has all that this cluster recorded before the present, and may lack the rest. A restore does so
    /// for the cluster of its backup. Only the first call for a cluster counts.
    pub fn end_feed(&mut self, cluster: u64) {
        if let Some(served) = self.served()
            && self.present != FeedTime::START
            && self.cursors.highest(ending(cluster), served) == 0
        {
            self.cursors.raise(ending(cluster), served, self.present.0);
        }
    }

    /// The same, for a shard that has yet to be loaded, and a cluster that it does not descend from.
    pub fn begin_sharing_with(&mut self, cluster: u64, until: FeedTime) {
        let keys = self.loading().expect("the shard has been loaded").plan.marker.prefix;
        self.cursors.raise(ending(cluster), keys, until.0);
    }

    /// The same for a salvaged shard, whose records are that cluster's only up to the present that these cursors have.
    pub(crate) fn end_feed_at(&mut self, cluster: u64, committed: &crate::Cursors) {
        if let Some(served) = self.served() {
            self.cursors.raise(ending(cluster), served, committed.lowest(PRESENT, served).max(1));
        }
    }

    /// Notes that every record so far was made by that cluster, and moves the present past them all.
    pub fn end_inheritance(&mut self, cluster: u64) {
        if let Some(served) = self.served().filter(|_| self.present != FeedTime::START) {
            self.set_present(self.present.next());
            self.cursors.raise(inheritance(cluster), served, self.present.0);
        }
    }

    /// Ends the inheritance of each of these keys at its own, earlier time.
    pub(crate) fn end_inheritance_of(&mut self, cluster: u64, keys: &BTreeMap<Key, FeedTime>) {
        self.cursors.lower(inheritance(cluster), keys.iter().map(|(&key, time)| (key, time.0)));
    }

    /// Every record of the key before this was made by that cluster. After a salvage, some of that one's may be missing.
    pub(crate) fn inherited_from(&self, cluster: u64, key: Key) -> FeedTime {
        self.shared_with(cluster, Prefix::of(key, 64)).max(FeedTime(self.cursors.get(inheritance(cluster), key)))
    }

    /// The first of these keys, as far as they left that cluster at one time. A merge may have joined ranges that did not.
    pub(crate) fn with_one_ending(&self, cluster: u64, keys: KeyRange) -> KeyRange {
        self.with_one_cursor(ending(cluster), keys)
    }

    /// The first of these keys, as far as they have the same inheritance too.
    pub(crate) fn with_one_inheritance(&self, cluster: u64, keys: KeyRange) -> KeyRange {
        self.with_one_cursor(inheritance(cluster), self.with_one_ending(cluster, keys))
    }

    fn with_one_cursor(&self, stream: Stream, keys: KeyRange) -> KeyRange {
        KeyRange { last: keys.last.min(self.cursors.end_of_step(stream, keys.first)), ..keys }
    }

    /// Up to when these keys have the same records as they had in another cluster.
    pub fn shared_with(&self, cluster: u64, keys: Prefix) -> FeedTime {
        FeedTime(self.cursors.lowest(ending(cluster), keys))
    }
}
