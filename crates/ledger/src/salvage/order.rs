//! Recovers the order of each account's commits from archived files, which come in any order and may overlap.

use std::{cmp::Reverse, collections::BTreeSet};

use crate::{AccountId, Fact, FeedTime, Record};

pub(super) type Timed = (FeedTime, Record);

/// One account's records in one file, in the order of their commits. It is not empty.
type Run = [Timed];

/// Puts the runs one after another, with each event once. A file may end in the middle of a millisecond, and the next go on from there.
pub(super) fn join(mut runs: Vec<Box<Run>>) -> Vec<Timed> {
    runs.sort_by_cached_key(|run| (span(run), likely_place(run)));
    for tied in runs.chunk_by_mut(|a, b| span(a) == span(b)) {
        for done in 0..tied.len() - 1 {
            let left = &mut tied[done..];
            let next = left.iter().position(|run| !left.iter().any(|other| must_precede(other, run)));
            left[..=next.unwrap_or(0)].rotate_right(1);
        }
    }
    let mut seen = BTreeSet::new();
    runs.into_iter().flatten().filter(|(_, record)| record.event_id().is_none_or(|id| seen.insert(id))).collect()
}

fn span(run: &Run) -> (FeedTime, FeedTime, AccountId) {
    (run[0].0, run[run.len() - 1].0, run[0].1.account())
}

/// Orders the runs of one millisecond where nothing else does. An account spends after a thaw and before a freeze.
fn likely_place(run: &Run) -> u8 {
    match run[run.len() - 1].1.fact {
        Fact::Thawed => 0,
        Fact::Frozen | Fact::HoldClosed(_) => 2,
        _ => 1,
    }
}

/// Whether `one` has a record that `other` lacks, and that comes before one that `other` has.
fn must_precede(one: &Run, other: &Run) -> bool {
    let is_lower = |number: fn(&Record) -> Option<u64>| {
        let first = |run: &Run| run.iter().find_map(|(_, record)| number(record));
        first(one).zip(first(other)).is_some_and(|(one, other)| one < other)
    };
    let opens_account = |run: &Run| matches!(run[0].1.fact, Fact::Opened(_));
    let holds =
        |run: &Run| BTreeSet::from_iter(run.iter().filter(|it| it.1.fact == Fact::Held).map(|it| it.1.transfer.id));
    let opened = &holds(one) - &holds(other);
    is_lower(Record::sequence)
        || is_lower(Record::version)
        || opens_account(one) && !opens_account(other)
        || other.iter().any(|(_, it)| matches!(it.fact, Fact::HoldClosed(_)) && opened.contains(&it.transfer.id))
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
