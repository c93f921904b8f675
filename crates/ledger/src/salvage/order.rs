//! Recovers the order of each account's commits from archived files, which come in any order and may overlap.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{FeedTime, Record};

pub(super) type Timed = (FeedTime, Record);

/// Puts records that each come with their file's [mark](crate::Contents::mark) in the order of those, with each event once.
/// A file goes on from where the files with lower marks have left each bucket, or from earlier.
pub(super) fn join(mut records: Vec<(u64, Timed)>) -> Vec<Timed> {
    records.sort_by_key(|(mark, _)| *mark);
    let mut seen = BTreeSet::new();
    records
        .into_iter()
        .map(|(_, timed)| timed)
        .filter(|(_, it)| it.event_id().is_none_or(|id| seen.insert(id)))
        .collect()
}

/// Sorts joined records by feed time. Where a clock has stepped back in era 0, an entry takes the time of its account's last.
pub(super) fn for_replay(mut records: Vec<&Timed>) -> Vec<(FeedTime, &Record)> {
    records.sort_by_key(|(time, record)| (record.account(), *time));
    let mut timed = Vec::with_capacity(records.len());
    for own in records.chunk_by(|a, b| a.1.account() == b.1.account()) {
        let mut entries = Vec::from_iter(own.iter().copied().filter(|it| it.1.entry().is_some()));
        entries.sort_by_key(|(_, entry)| Reverse(entry.sequence()));
        let mut latest = FeedTime::START;
        for (time, record) in own.iter().map(|&it| it.1.entry().and_then(|_| entries.pop()).unwrap_or(it)) {
            latest = latest.max(*time);
            timed.push((latest, record));
        }
    }
    timed.sort_by_key(|&(time, _)| time);
    timed
}
