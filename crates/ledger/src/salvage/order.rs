//! Recovers the order of each account's commits from archived files, which come in any order and may overlap.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use super::WholeFile;
use crate::{Fact, FeedTime, Record};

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

/// Each event of these files once, in an order in which they could happen again: each account's own, with every debit before its credits.
/// Dates alone do not give that, since many records share one, and two shards' clocks differ.
pub fn in_causal_order(files: Vec<WholeFile>) -> Vec<Record> {
    let timed = |WholeFile { era, mark, rows }| {
        rows.into_iter().map(move |crate::Row { record, .. }| (mark, (FeedTime::new(era, record.at), record)))
    };
    let joined = join(files.into_iter().flat_map(timed).collect());
    let mut pending = VecDeque::from_iter(for_replay(joined.iter().collect()).into_iter().map(|(_, record)| record));
    let payment = |record: &Record| (record.transfer.from, record.transfer.id);
    let is_debit = |record: &Record| matches!(record.fact, Fact::Debited(..));
    let mut undebited = BTreeSet::from_iter(pending.iter().copied().filter(|it| is_debit(it)).map(payment));
    let (mut waiting, mut ordered) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    while let Some(record) = pending.pop_front() {
        let is_early = matches!(record.fact, Fact::Credited(_)) && undebited.contains(&payment(record));
        if is_early || waiting.contains_key(&record.account()) {
            waiting.entry(record.account()).or_default().push(record);
            continue;
        }
        ordered.push(record);
        if is_debit(record) && undebited.remove(&payment(record)) {
            let freed = record.terms().legs(record.transfer).filter_map(|leg| waiting.remove(&leg.to));
            freed.flat_map(|records| records.into_iter().rev()).for_each(|record| pending.push_front(record));
        }
    }
    ordered.into_iter().chain(waiting.into_values().flatten()).cloned().collect()
}
