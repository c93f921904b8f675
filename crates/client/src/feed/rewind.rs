//! What a consumer must undo after a restore or a salvage.
//!
//! Beyond the cut the two ledgers differ. A payment from there may be lost, or be made again with another date, sequence number and
//! balance. No id can make up for either, so the consumer goes back to a time that both ledgers share.
//!
//! **Invariant:** of the events that the old chain gave, those dated before their range's `since` are exactly the events before
//! the new cursor. A chain from `now` is given none of the old ledger's events from before
//! its start, and all that the new ledger has made, whatever their dates.

use types::{FeedAnswer, FeedQuery, FeedTime, Key, KeyRange, Prefix, Stretch, Timestamp, Want};

use super::{
    cursor::{FeedCursor, Source},
    reading::{MAX_GAPS, join},
};
use crate::{Error, Unknown};

/// A cursor has room for as many ranges that are behind as for those that are down.
const MAX_RANGES: usize = 2 * MAX_GAPS + 1;

/// Takes a consumer from the feed of an ended cluster to that of the one that was restored from it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rewind {
    /// What to drop or undo, and where to go on. It takes back no more than it must, since a salvage may have lacked a file, and
    /// this ledger cannot give that file's events again.
    pub by_range: RewindByRange,
    /// If one date does for every key, as is usual after a plain restore: the events from this date on are withdrawn.
    pub since: Option<Timestamp>,
    cuts: Vec<Cut>,
}

/// One shard's keys, and up to when it has the old ledger's records.
type Cut = (KeyRange, FeedTime);

/// A rewind that takes back only the keys which were read beyond their own cut.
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

    /// The one that withdraws what this cursor gives.
    fn to(cursor: FeedCursor) -> RewindByRange {
        RewindByRange { ranges: cursor.stretches.iter().map(|it| (it.keys, it.since.date())).collect(), cursor }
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
        let rewind = Rewind::to_cuts(old, cluster, cuts, &mut ask).await?;
        if rewind.by_range.cursor.stretches.iter().all(|stretch| stretch.since >= old.start) {
            return Ok(Some(rewind));
        }
        let mut floors = rewind.cuts.clone();
        for (keys, floor) in &mut floors {
            if *floor < old.start {
                let stretch = Stretch { keys: *keys, ..whole(prefix, FeedTime::START, FeedTime::START) };
                let FeedAnswer::Inherited(end) =
                    ask(FeedQuery { cluster: ancestor, stretch, want: Want::Inherited }).await?
                else {
                    return Err(Unknown::Misunderstood.into());
                };
                *floor = end.max(*floor);
            }
            *floor = old.start.min(*floor);
        }
        let cursor = raised(&rewind.by_range.cursor, &floors, cluster);
        // After a rewind to the beginning, dates do not show which events are withdrawn.
        Ok(Some(match rewind.by_range.is_to_the_beginning() {
            true => Rewind { by_range: RewindByRange { cursor, ..rewind.by_range }, ..rewind },
            false => Rewind {
                since: rewind.since.map(|_| cursor.start.date()),
                by_range: RewindByRange::to(cursor),
                ..rewind
            },
        }))
    }

    /// The rewind of a chain from the beginning, to this `cluster`.
    async fn to_cuts<F: Future<Output = Result<FeedAnswer, Error>>>(
        old: &FeedCursor,
        cluster: u64,
        cuts: Vec<Cut>,
        mut ask: impl FnMut(FeedQuery) -> F,
    ) -> Result<Rewind, Error> {
        let (prefix, places) = (old.prefix, places(&old.stretches, &cuts));
        let time = places.iter().map(|it| it.since).min().expect("a cursor has no stretch");

        // An event shows its date and not its era. If some date is on the wrong side of this one, only the beginning is safe.
        let by_range = RewindByRange::to(FeedCursor::beginning(prefix));
        let to_the_beginning = Ok(Rewind { since: Some(Timestamp(0)), by_range, cuts: cuts.clone() });
        if time.era() == 0 || old.stretches.iter().any(|stretch| stretch.reach().era() > time.era()) {
            return to_the_beginning;
        }
        for era in 0..time.era() {
            let mut unread = Some(whole(prefix, FeedTime::new(era, time.date()), FeedTime::new(era + 1, Timestamp(0))));
            while let Some(stretch) = unread {
                unread = match ask(FeedQuery { cluster, stretch, want: Want::Events { limit: 1 } }).await? {
                    FeedAnswer::Events { events, rest } if events.is_empty() => rest,
                    FeedAnswer::Events { .. } | FeedAnswer::EventsPastGap { .. } => return to_the_beginning,
                    // That leader is behind.
                    _ => return Err(Unknown::Silence.into()),
                };
            }
        }
        let stretches = if places.len() <= MAX_RANGES { places } else { vec![whole(prefix, time, time)] };
        let since = (stretches.len() == 1).then_some(time.date());
        Ok(Rewind { since, by_range: RewindByRange::to(FeedCursor { era: time.era(), stretches, ..*old }), cuts })
    }
}

/// Where each range of keys goes on. If all were read beyond their cuts, as after a plain restore, they go back to one time, which
/// is simpler to undo.
fn places(read: &[Stretch], cuts: &[Cut]) -> Vec<Stretch> {
    let parts =
        Vec::from_iter(divided(read, cuts).into_iter().map(|(it, cut)| (it, Some(cut).filter(|&cut| cut < it.since))));
    let common = parts.iter().map(|&(_, passed)| passed).min().flatten();
    let mut places = Vec::from_iter(parts.into_iter().map(|(part, passed)| {
        let time = common.or(passed).unwrap_or(part.since);
        Stretch { keys: part.keys, since: time, until: time, head: None }
    }));
    places.dedup_by(|next, one| join(one, *next));
    places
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

/// The cursor with no key before its floor. A floor may be beyond the cut, so the cursor is the new `cluster`'s.
fn raised(cursor: &FeedCursor, floors: &[Cut], cluster: u64) -> FeedCursor {
    let mut stretches = Vec::from_iter(divided(&cursor.stretches, floors).into_iter().map(|(part, floor)| {
        let time = part.since.max(floor);
        Stretch { since: time, until: time, ..part }
    }));
    stretches.dedup_by(|next, one| join(one, *next));
    // If they are too many for a cursor, neighbours share the earliest of their places.
    let earliest = |run: &[Stretch]| {
        let keys = KeyRange { last: run[run.len() - 1].keys.last, ..run[0].keys };
        Some(Stretch { keys, ..*run.iter().min_by_key(|it| it.since)? })
    };
    let stretches = Vec::from_iter(stretches.chunks(stretches.len().div_ceil(MAX_RANGES)).filter_map(earliest));
    let start = stretches.iter().map(|it| it.since).min().expect("a cursor has no stretch");
    let era = stretches.iter().map(|it| it.since.era()).fold(cursor.era, u16::max);
    FeedCursor { prefix: cursor.prefix, source: Source::Cluster(cluster), era, start, passes_gaps_of: None, stretches }
}

fn whole(prefix: Prefix, since: FeedTime, until: FeedTime) -> Stretch {
    Stretch { keys: prefix.into(), since, until, head: None }
}
