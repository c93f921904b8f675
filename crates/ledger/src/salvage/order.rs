//! Recovers the order of each account's commits from archived files, which come in any order and may overlap.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
};

use super::WholeFile;
use crate::{AccountId, Fact, FeedTime, Record, TransferId};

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

type Payment = (AccountId, TransferId);

fn payment(record: &Record) -> Payment {
    (record.transfer.from, record.transfer.id)
}

/// Gives each event once, in an order in which they could happen again: each account's own, with every debit before whatever follows
/// its credits. Dates alone do not give that, since many records share one, and two shards' clocks differ. A credit itself is given only if
/// its debit never comes.
///
/// It holds only what later files may have to precede, and the payments in flight. So its memory does not grow with their number.
#[derive(Default)]
pub struct CausalOrder {
    /// Each with its file's mark.
    unsorted: Vec<(u64, Timed)>,
    /// How many of those were left when they were last sorted.
    left: usize,
    /// For each debit that has been given and each of its payees, how many credits are still to come.
    in_flight: BTreeMap<(Payment, AccountId), u8>,
    /// Each account's records, from a credit on whose debit has not been given.
    waiting: BTreeMap<AccountId, VecDeque<(FeedTime, Record)>>,
}

impl CausalOrder {
    /// Takes a file, after which no other has a record from before `complete`. Gives those whose turn has come.
    pub fn add(&mut self, WholeFile { era, mark, rows }: WholeFile, complete: FeedTime) -> Vec<Record> {
        self.unsorted.extend(rows.into_iter().map(|row| (mark, (FeedTime::new(era, row.record.at), row.record))));
        // The dates of era 0 are in no order.
        if complete.era() == 0 || self.unsorted.len() < 2 * self.left {
            return Vec::new();
        }
        let records = Vec::from_iter(self.unsorted.extract_if(.., |(_, (time, _))| *time < complete));
        self.left = self.unsorted.len();
        self.sort(records)
    }

    /// Gives the rest.
    pub fn finish(mut self) -> Vec<Record> {
        let records = std::mem::take(&mut self.unsorted);
        let mut given = self.sort(records);
        let mut rest = Vec::from_iter(std::mem::take(&mut self.waiting).into_values().flatten());
        rest.sort_by_key(|(time, _)| *time);
        let debits = rest.iter().filter(|(_, it)| matches!(it.fact, Fact::Debited(..)));
        let debits = BTreeSet::from_iter(debits.map(|(_, it)| payment(it)));
        rest.into_iter().for_each(|timed| self.offer(timed, &|it| debits.contains(&it), &mut given));
        given.extend(self.waiting.into_values().flatten().map(|(_, record)| record));
        given
    }

    /// How many records and payments it holds.
    pub fn weight(&self) -> usize {
        self.unsorted.len() + self.in_flight.len() + self.waiting.values().map(VecDeque::len).sum::<usize>()
    }

    fn sort(&mut self, records: Vec<(u64, Timed)>) -> Vec<Record> {
        let (joined, mut given) = (join(records), Vec::new());
        for (time, record) in for_replay(joined.iter().collect()) {
            self.offer((time, record.clone()), &|_| true, &mut given);
        }
        given
    }

    /// A credit waits while its debit `may_come`.
    fn offer(&mut self, timed: Timed, may_come: &impl Fn(Payment) -> bool, given: &mut Vec<Record>) {
        let mut accounts = vec![timed.1.account()];
        self.waiting.entry(accounts[0]).or_default().push_back(timed);
        while let Some(account) = accounts.pop() {
            let Entry::Occupied(mut queue) = self.waiting.entry(account) else { continue };
            while let Some((time, record)) = queue.get_mut().pop_front() {
                match record.fact {
                    Fact::Credited(_)
                        if let Entry::Occupied(mut due) = self.in_flight.entry((payment(&record), account)) =>
                    {
                        *due.get_mut() -= 1;
                        if *due.get() == 0 {
                            due.remove();
                        }
                        continue;
                    }
                    Fact::Credited(_) if may_come(payment(&record)) => {
                        queue.get_mut().push_front((time, record));
                        break;
                    }
                    Fact::Debited(..) => record.terms().legs(record.transfer).for_each(|leg| {
                        *self.in_flight.entry((payment(&record), leg.to)).or_default() += 1;
                        accounts.push(leg.to);
                    }),
                    _ => {}
                }
                given.push(record);
            }
            if queue.get().is_empty() {
                queue.remove();
            }
        }
    }
}
