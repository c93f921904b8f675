//! Which file holds a bucket's record, given its position, its time or its id's date, in a few reads however many
//! files there are.
//!
//! Each file that has records of the bucket adds a link to its catalogue. Once eight links have the same level, the
//! next file stores them as a *fork*, and one link to that fork, a level higher, takes their place. So the catalogue
//! is the top of a tree whose lower parts are in the archive. Ten years of a file every ten seconds make it 8 deep.
//!
//! **Invariant:** the links, in order, cover every archived position of the bucket once. A link's dates cover the id of
//! every outcome and refund's mark under it, and its times cover every entry. A fold keeps this because it applies only to
//! the very links that its file stores.

use serde::{Deserialize, Serialize};

use crate::{FeedTime, FileId, Key, Timestamp, digest, store::Store};

const FAN_OUT: usize = 8;
/// From this level up, a file lists the accounts that are active under its forks. Listing takes a pass over all of a
/// bucket's accounts, which is too much for every eighth file. Stored data depends on this: it can never be lowered.
pub(super) const MIN_LISTED_LEVEL: u8 = 2;

/// Leads to a bucket's records from `start` up to where the next link starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub file: FileId,
    /// At 0 the file has the records. Above, it has a fork of links that are one level lower.
    pub level: u8,
    pub start: u64,
    /// The earliest and the latest date among the ids of the outcomes and refunds' marks, if there are any.
    pub dates: Option<(Timestamp, Timestamp)>,
    /// The bits of its feed times, which in era 0 are plain dates.
    pub times: Option<(Timestamp, Timestamp)>,
}

/// Says that a file stores the fork that was due in this key's bucket when it was collected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fold {
    pub(super) key: Key,
    digest: u64,
}

impl Link {
    /// The earliest and the latest among its records. In era 0 only entries count, and after a wrong clock these need not be the
    /// times of the first entry and the last.
    pub(crate) fn feed_times(&self) -> Option<(FeedTime, FeedTime)> {
        self.times.map(|(earliest, latest)| (FeedTime(earliest.0), FeedTime(latest.0)))
    }

    /// A span that covers the time of each of its entries. A fork across eras may have any time.
    pub(crate) fn entry_times(&self) -> Option<(Timestamp, Timestamp)> {
        let (earliest, latest) = self.feed_times()?;
        let is_one_era = earliest.era() == latest.era();
        Some(if is_one_era { (earliest.date(), latest.date()) } else { (Timestamp(0), Timestamp(u64::MAX)) })
    }

    /// Whether it may lead to the outcome of a key of this date.
    pub fn may_hold(&self, date: Timestamp) -> bool {
        self.dates.is_some_and(|(oldest, newest)| (oldest..=newest).contains(&date))
    }
}

impl Fold {
    /// With the links that the file must store.
    pub(super) fn due(key: Key, catalogue: &[Link]) -> Option<(Fold, &[Link])> {
        let fork = catalogue.chunk_by(|a, b| a.level == b.level).rfind(|links| links.len() >= FAN_OUT)?;
        Some((Fold { key, digest: digest(&fork) }, fork))
    }

    /// If another file has changed the links meanwhile, a later one folds them.
    pub(super) fn apply(self, file: FileId, store: &mut Store) {
        let due = Fold::due(self.key, store.catalogue(self.key)).filter(|(due, _)| *due == self);
        let Some(fork) = due.map(|(_, fork)| fork.to_vec()) else { return };
        let dates = hull(fork.iter().filter_map(|link| link.dates));
        let times = hull(fork.iter().filter_map(|link| link.times));
        let mut editor = store.edit(self.key);
        editor.link(Link { file, level: fork[0].level + 1, start: fork[0].start, dates, times });
        fork[1..].iter().for_each(|link| editor.unlink(link.start));
    }
}

/// Enters the bucket's next archived records, the first of which is at `start`. `dates` cover their outcomes' ids,
/// and `times` are as a link has them.
pub(super) fn extend(
    store: &mut Store,
    key: Key,
    file: FileId,
    start: u64,
    dates: Option<(Timestamp, Timestamp)>,
    times: Option<(Timestamp, Timestamp)>,
) {
    let last = store.catalogue(key).last().filter(|last| (last.file, last.level) == (file, 0));
    let link = last.copied().unwrap_or(Link { file, level: 0, start, dates: None, times: None });
    let times = hull(times.into_iter().chain(link.times));
    store.edit(key).link(Link { dates: hull(dates.into_iter().chain(link.dates)), times, ..link });
}

/// The link that leads to this position.
pub(super) fn towards(links: &[Link], position: u64) -> Option<Link> {
    links.iter().rfind(|link| link.start <= position).copied()
}

/// The shortest span that covers all of these.
pub(super) fn hull(dates: impl Iterator<Item = (Timestamp, Timestamp)>) -> Option<(Timestamp, Timestamp)> {
    dates.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
}
