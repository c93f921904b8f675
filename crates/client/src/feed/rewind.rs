//! What a consumer must undo after a restore or a salvage.
//!
//! Beyond the cut the two ledgers differ. A payment from there may be lost, or be made again with another date, sequence number and
//! balance. No id can make up for either, so the consumer goes back to a time that both ledgers share.
//!
//! **Invariant:** of the events that the old chain gave, those before their range's time are exactly the events before
//! the new cursor. A chain from `now` is given none of the old ledger's events from before
//! its start, and all that the new ledger has made, whatever their dates.

use types::{FeedAnswer, FeedQuery, FeedTime, Key, KeyRange, Prefix, Stretch, Timestamp, Want};

use super::{
    cursor::{FeedCursor, Rewinding, Source},
    reading::{MAX_RANGES, join},
    unplaced::at,
};
use crate::{Error, Unknown};

/// Takes a consumer from the feed of an ended cluster to that of the one that was restored from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// What to drop or undo, and where to go on. It takes back no more than it must, since a salvage may have lacked a file, and
    /// this ledger cannot give that file's events again.
    pub exact: ExactRewind,
    /// The same for events whose eras are not known. It may take back more, and all if wrong clocks have left dates out of order.
    pub by_range: RewindByRange,
    /// If one date does for every key, as is usual after a plain restore: the events from this date on are withdrawn.
    pub since: Option<Timestamp>,
    cuts: Vec<Cut>,
}

/// One shard's keys, and up to when it has the old ledger's records.
type Cut = (KeyRange, FeedTime);

/// A rewind that takes each key back to its own cut, if it was read beyond that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExactRewind {
    /// They cover the prefix in key order, each with the feed time from which its accounts' events are withdrawn.
    pub ranges: Vec<(KeyRange, FeedTime)>,
    /// It gives what this ledger has in their place, and no event that is kept.
    pub cursor: FeedCursor,
}

impl ExactRewind {
    /// Whether it withdraws the events of the account with this key that have this [era](crate::Changes::era) and date.
    /// An event with no era is judged by its date, which is right unless [`Rewind::by_range`] is to the beginning.
    pub fn withdraws(&self, key: Key, era: Option<u16>, date: Timestamp) -> bool {
        let range = self.ranges.get(self.ranges.partition_point(|(keys, _)| keys.last < key));
        range.is_some_and(|&(keys, since)| {
            keys.contains(key) && FeedTime::new(era.unwrap_or(since.era()), date) >= since
        })
    }

    /// Takes the old cursor back to these places in the ledger of this `cluster`.
    fn to(mut places: Vec<Stretch>, old: &FeedCursor, ancestor: u64, cluster: u64) -> ExactRewind {
        places.dedup_by(|next, one| join(one, *next));
        let mut ranges = Vec::from_iter(places.iter().map(|it| (it.keys, it.since.max(old.start))));
        ranges.dedup_by(|next, one| {
            one.0.last = if one.1 == next.1 { next.0.last } else { one.0.last };
            one.1 == next.1
        });
        let era = places.iter().map(|it| it.since.era()).min().expect("a cursor has no stretch");
        if places.len() <= MAX_RANGES && places.iter().all(|it| it.since >= old.start) {
            return ExactRewind { ranges, cursor: FeedCursor { era, stretches: places, ..old.clone() } };
        }
        // A reader finds the cuts again, so it is enough that each key stays at its cut or beyond.
        let read = old.stretches.iter().map(|it| at(it.keys, it.since));
        let mut stretches = if places.len() <= MAX_RANGES { places } else { read.collect() };
        stretches.dedup_by(|next, one| join(one, *next));
        let all = Rewinding { first: old.prefix.first(), ancestor, start: old.start };
        let rewinding = Vec::from_iter([all].into_iter().chain(old.rewinding.iter().copied()));
        let (source, passes_gaps_of) = (Source::Cluster(cluster), None);
        ExactRewind { ranges, cursor: FeedCursor { source, era, passes_gaps_of, rewinding, stretches, ..*old } }
    }
}

/// A rewind that goes by dates alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RewindByRange {
    /// They cover the prefix in key order, each with the date from which its accounts' events are withdrawn.
    pub ranges: Vec<(KeyRange, Timestamp)>,
    /// It gives what this ledger has in their place, and no event that is kept.
    pub cursor: FeedCursor,
}

impl RewindByRange {
    /// Whether it withdraws the events of this date of the account with this key.
    pub fn withdraws(&self, key: Key, date: Timestamp) -> bool {
        self.ranges.iter().any(|&(keys, since)| keys.contains(key) && date >= since)
    }

    /// Whether it withdraws all the events of some range.
    pub fn is_to_the_beginning(&self) -> bool {
        self.ranges.iter().any(|&(_, since)| since == Timestamp(0))
    }
}

impl Rewind {
    /// Whether this ledger may lack the old one's events of this date of the account with this key. It withdraws some others too.
    pub fn is_beyond_cut(&self, key: Key, date: Timestamp) -> bool {
        self.cuts.iter().any(|&(keys, cut)| keys.contains(key) && date >= cut.date())
    }

    /// [`Client::rewind`](crate::Client::rewind), with no sockets. `ask` has each query answered by its shard.
    pub async fn find<F: Future<Output = Result<FeedAnswer, Error>>>(
        old: &FeedCursor,
        mut ask: impl FnMut(FeedQuery) -> F,
    ) -> Result<Option<Rewind>, Error> {
        let (prefix, Source::Cluster(ancestor)) = (old.prefix, old.source) else { return Ok(None) };
        let (mut cluster, mut cuts) = (ancestor, Vec::new());
        let mut unasked = Some(whole(prefix, FeedTime::START, FeedTime::START));
        while let Some(stretch) = unasked {
            let query = FeedQuery { cluster: ancestor, stretch, want: Want::Present };
            let FeedAnswer::Present(present) = ask(query).await? else { return Err(Unknown::Misunderstood.into()) };
            if present.shared == FeedTime::START {
                return Ok(None);
            }
            cluster = present.cluster;
            cuts.push((KeyRange { last: present.last, ..stretch.keys }, present.shared));
            unasked = stretch.split_after(present.last).1;
        }
        let rewind_to = |places| ExactRewind::to(places, old, ancestor, cluster);
        let parts = divided(&old.stretches, &cuts);
        let exact = rewind_to(parts.iter().map(|&(it, cut)| at(it.keys, it.since.min(cut))).collect());
        let time = parts.iter().map(|&(it, cut)| it.since.min(cut)).min().expect("a cursor has no stretch");

        let is_in_order = has_dates_in_order(old, cluster, time, &mut ask).await?;
        // After a plain restore every key was read beyond its cut, and one time is simpler to undo.
        let ExactRewind { ranges, cursor } = match is_in_order {
            true if parts.iter().all(|&(it, cut)| cut < it.since) => rewind_to(vec![at(prefix.into(), time)]),
            true => exact.clone(),
            false => ExactRewind {
                ranges: vec![(prefix.into(), FeedTime::START)],
                ..rewind_to(vec![at(prefix.into(), FeedTime::START)])
            },
        };
        let ranges = Vec::from_iter(ranges.into_iter().map(|(keys, since)| (keys, since.date())));
        let since = (ranges.len() == 1).then(|| ranges[0].1);
        Ok(Some(Rewind { exact, by_range: RewindByRange { ranges, cursor }, since, cuts }))
    }
}

/// Whether the events that the old chain has from this time on are just those that are dated from then on.
async fn has_dates_in_order<F: Future<Output = Result<FeedAnswer, Error>>>(
    old: &FeedCursor,
    cluster: u64,
    time: FeedTime,
    mut ask: impl FnMut(FeedQuery) -> F,
) -> Result<bool, Error> {
    if time.era() == 0 || old.stretches.iter().any(|stretch| stretch.reach().era() > time.era()) {
        return Ok(false);
    }
    for era in 0..time.era() {
        let mut unread = Some(whole(old.prefix, FeedTime::new(era, time.date()), FeedTime::new(era + 1, Timestamp(0))));
        while let Some(stretch) = unread {
            unread = match ask(FeedQuery { cluster, stretch, want: Want::Events { limit: 1 } }).await? {
                FeedAnswer::Events { events, rest } if events.is_empty() => rest,
                FeedAnswer::Events { .. } | FeedAnswer::EventsPastGap { .. } => return Ok(false),
                // That leader is behind.
                _ => return Err(Unknown::Silence.into()),
            };
        }
    }
    Ok(true)
}

/// The stretches, parted where the ranges end, each with its range's time.
fn divided(stretches: &[Stretch], ranges: &[Cut]) -> Vec<(Stretch, FeedTime)> {
    let mut parts = Vec::new();
    for mut rest in stretches.iter().copied().map(Some) {
        while let Some(stretch) = rest {
            let (keys, time) = ranges[ranges.partition_point(|(keys, _)| keys.last < stretch.keys.first)];
            let part;
            (part, rest) = stretch.split_after(keys.last);
            parts.push((part, time));
        }
    }
    parts
}

fn whole(prefix: Prefix, since: FeedTime, until: FeedTime) -> Stretch {
    Stretch { keys: prefix.into(), since, until, head: None }
}
