//! Recalls how a slice of accounts stood at a past time, by undoing their entries since, newest first. Accounts that are
//! neighbours in key order share their row groups, so each file is read once for the whole slice.
//!
//! **Invariant:** an account's `past` is what its statement would show as the newest entry before that time, or it is None. An entry
//! is undone only if it is the newest that is left, so this does not assume that dates rise.

use std::collections::BTreeMap;

use super::{Errand, FindProgress, MAX_COST, PASSED_PER_COST};
use crate::{
    AccountId, AccountSlice, Day, Excerpt, FileId, FindAnswer, Key, KeyRange, Link, ListCursor, Period, Record, Shard,
    Standing, Timestamp, Wanted,
};

/// A statement reads some dozens of row groups to find one entry. So undoing more records than this for each account is slower.
const MAX_RECORDS_PER_ACCOUNT: u64 = 256;
/// The most unarchived records of one bucket that are walked. A busier one is left to statements.
const MAX_WALKED: u64 = (MAX_COST * PASSED_PER_COST / 2) as u64;
/// The forks, and the files of rows, that are read at once.
const ROUND_FORKS: usize = 512;
const ROUND_FILES: usize = 16;

#[derive(Debug)]
pub struct Recall {
    at: Timestamp,
    slice: AccountSlice,
    /// The buckets that need the archive, in key order.
    buckets: Vec<Trail>,
    /// The accounts that need it.
    open: BTreeMap<AccountId, Undoing>,
    /// What is left to read once every fork has been, the newest last.
    files: Vec<(Timestamp, FileId, KeyRange)>,
}

/// The way to one bucket's archived records from the time on.
#[derive(Debug)]
struct Trail {
    bucket: Key,
    /// Those of its accounts that need the archive.
    accounts: Vec<AccountId>,
    /// Each with the position at which it ends.
    links: Vec<(Link, u64)>,
}

#[derive(Debug)]
struct Undoing {
    /// Before the entries that have been undone.
    standing: Standing,
    /// Runs of entries from the time on that cannot be undone yet: how the account stood before each, and its last sequence number.
    runs: Vec<(Standing, u64)>,
}

impl Recall {
    pub(super) fn begin(shard: &Shard, slice: AccountSlice, at: Timestamp, cost: &mut u32) -> FindProgress {
        let mut recall = Recall { at, slice, buckets: Vec::new(), open: BTreeMap::new(), files: Vec::new() };
        let (mut done, budget) = (0, *cost + MAX_COST);
        while let Some(first) = recall.slice.accounts.get(done).map(|it| it.account.id) {
            if *cost >= budget {
                recall.slice.accounts.truncate(done);
                recall.slice.next = Some(ListCursor::of(first));
                break;
            }
            let prefix = shard.store.prefix_of(first.key());
            let count = recall.slice.accounts[done..].partition_point(|it| prefix.contains(it.account.id.key()));
            recall.undo_unarchived(shard, prefix.first(), done..done + count, cost);
            done += count;
        }
        recall.plan();
        if recall.is_done() {
            return FindProgress::Done(recall.finish());
        }
        FindProgress::Unfinished(Errand::Recall(recall.into()))
    }

    /// For the accounts in these places of the slice, which are those of one bucket.
    fn undo_unarchived(&mut self, shard: &Shard, key: Key, places: std::ops::Range<usize>, cost: &mut u32) {
        let bucket = shard.store.bucket(key).expect("a listed account is in no bucket");
        let unarchived = bucket.header.archived..bucket.history.positions().end;
        let (listed, walked) = (&mut self.slice.accounts[places], unarchived.end.saturating_sub(unarchived.start));
        let links = Vec::from_iter(reaching(&bucket.catalogue, bucket.header.archived, self.at));
        let mut trail = Trail { bucket: key, accounts: Vec::new(), links };
        if walked > MAX_WALKED {
            return self.buckets.push(trail);
        }
        *cost += 1 + (walked as u32 + bucket.catalogue.len() as u32) / 2 + listed.len() as u32 / 2;
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for (position, stored, _) in bucket.history.range(unarchived).filter(|(_, stored, _)| stored.is_entry()) {
            entries.entry(stored.account()).or_default().push(bucket.history.record(position, &stored));
        }
        for listed in listed {
            let (id, own) = (listed.account.id, entries.remove(&listed.account.id).unwrap_or_default());
            let undone = own.iter().rev().take_while(|entry| entry.at >= self.at).last();
            let now = Standing { balance: listed.account.balance, sequence: listed.account.sequence };
            let standing = undone.and_then(before).unwrap_or(now);
            // A file's rows are all of its day.
            let is_idle =
                || shard.store.account(id).and_then(|it| it.file).is_none_or(|it| it.day() < Day::of(self.at));
            if trail.links.is_empty() || own.iter().any(|entry| entry.at < self.at) || is_idle() {
                listed.past = Some(standing);
            } else {
                trail.accounts.push(id);
                self.open.insert(id, Undoing { standing, runs: Vec::new() });
            }
        }
        self.buckets.push(trail);
    }

    /// What it needs next. The parts may be read in any order, or all at once.
    pub fn wants(&self) -> Vec<(FileId, Wanted)> {
        let fork = |(trail, place): (usize, usize)| {
            (self.buckets[trail].links[place].0.file, Wanted::Fork(self.buckets[trail].bucket))
        };
        let period = Period { since: self.at, ..Period::ALL };
        let rows = self.files.iter().rev().take(ROUND_FILES).map(|&(_, file, keys)| (file, Wanted::Keys(keys, period)));
        self.forks().into_iter().map(fork).chain(rows).collect()
    }

    /// Takes an excerpt for each part that it has just wanted, in order. None if it wants more.
    /// An error names a file that lacks what its link promises.
    pub fn absorb(&mut self, excerpts: Vec<Excerpt>) -> Result<Option<FindAnswer>, FileId> {
        let forks = self.forks();
        if excerpts.contains(&Excerpt::GivenUp) {
            // Each statement says for itself whether it needs that file.
            (self.buckets, self.open, self.files) = Default::default();
        } else if forks.is_empty() {
            for excerpt in excerpts {
                let (_, file, _) = self.files.pop().expect("more was read than was wanted");
                let Excerpt::Rows(rows) = excerpt else { return Err(file) };
                for record in rows.iter().map(|row| &row.record) {
                    self.open.get_mut(&record.account()).into_iter().for_each(|it| it.add(record));
                }
            }
            self.open.values_mut().for_each(Undoing::undo);
        } else {
            // The last first, so that the other places stay as they are.
            for ((trail, place), excerpt) in forks.into_iter().zip(excerpts).rev() {
                let links = &mut self.buckets[trail].links;
                let (link, end) = links[place];
                match excerpt {
                    Excerpt::Fork(fork) if !fork.is_empty() => {
                        drop(links.splice(place..=place, reaching(&fork, end, self.at)))
                    }
                    _ => return Err(link.file),
                }
            }
            self.plan();
        }
        Ok(self.is_done().then(|| self.finish()))
    }

    /// Ends it with the past balances that an earlier recall of the same time has found. All else in the answer is as fresh as this one.
    pub fn finish_from(mut self, earlier: &FindAnswer) -> FindAnswer {
        let FindAnswer::Accounts(earlier) = earlier else { unreachable!("a recall ended with no accounts") };
        let found = BTreeMap::from_iter(earlier.accounts.iter().filter_map(|it| Some((it.account.id, it.past?))));
        for listed in &mut self.slice.accounts {
            listed.past = listed.past.or(found.get(&listed.account.id).copied());
        }
        FindAnswer::Accounts(self.slice)
    }

    /// The next forks to read, by the places of their trails and their own.
    fn forks(&self) -> Vec<(usize, usize)> {
        let forks = self.buckets.iter().enumerate().flat_map(|(trail, Trail { links, .. })| {
            links.iter().enumerate().filter(|(_, (link, _))| link.level > 0).map(move |(place, _)| (trail, place))
        });
        forks.take(ROUND_FORKS).collect()
    }

    /// Leaves the buckets with too many records to statements. Once no fork is left, it lists the files.
    fn plan(&mut self) {
        for trail in &mut self.buckets {
            // Only a little of the first fork may be from the time on.
            let counted = trail.links.iter().enumerate().filter(|(place, (link, _))| *place > 0 || link.level == 0);
            let records: u64 = counted.map(|(_, (link, end))| end - link.start).sum();
            if trail.accounts.is_empty() || records > MAX_RECORDS_PER_ACCOUNT * trail.accounts.len() as u64 {
                trail.accounts.drain(..).for_each(|account| _ = self.open.remove(&account));
                trail.links.clear();
            }
        }
        if !self.forks().is_empty() {
            return;
        }
        // A file's keys are read as one range, unless that would take in a bucket that is not needed, and may be busy.
        for trails in std::mem::take(&mut self.buckets).split(|trail| trail.accounts.is_empty()) {
            let mut files = BTreeMap::new();
            for Trail { accounts, links, .. } in trails {
                let keys = KeyRange { first: accounts[0].key(), last: accounts[accounts.len() - 1].key() };
                for (link, _) in links {
                    let latest = link.entry_times().map_or(self.at, |(_, latest)| latest);
                    files.entry(link.file).or_insert((latest, link.file, keys)).2.last = keys.last;
                }
            }
            self.files.extend(files.into_values());
        }
        self.files.sort();
    }

    fn is_done(&self) -> bool {
        self.buckets.is_empty() && self.files.is_empty()
    }

    fn finish(&mut self) -> FindAnswer {
        let mut accounts = std::mem::take(&mut self.slice.accounts);
        for listed in &mut accounts {
            listed.past = listed.past.or(self.open.get(&listed.account.id).map(|it| it.standing));
        }
        FindAnswer::Accounts(AccountSlice { accounts, ..self.slice })
    }
}

impl Undoing {
    /// The record must be from the time on.
    fn add(&mut self, record: &Record) {
        let Some(before) = before(record) else { return };
        match self.runs.last_mut() {
            Some((_, last)) if *last == before.sequence => *last += 1,
            _ => self.runs.push((before, before.sequence + 1)),
        }
    }

    fn undo(&mut self) {
        self.runs.sort_unstable_by_key(|&(_, last)| last);
        while let Some((before, _)) = self.runs.pop_if(|(_, last)| *last >= self.standing.sequence) {
            if before.sequence < self.standing.sequence {
                self.standing = before;
            }
        }
    }
}

/// How its account stood just before this record, if that is an entry.
fn before(record: &Record) -> Option<Standing> {
    let entry = record.entry()?;
    let balance = entry.balance.checked_add_signed(-record.signed_amount())?;
    Some(Standing { balance, sequence: entry.sequence.checked_sub(1)? })
}

/// Those of these links that may lead to an entry from this time on, each with the position at which it ends.
fn reaching(links: &[Link], end: u64, at: Timestamp) -> impl Iterator<Item = (Link, u64)> {
    let ends = links.iter().skip(1).map(|next| next.start).chain([end]);
    links.iter().copied().zip(ends).filter(move |(link, _)| link.entry_times().is_some_and(|(_, latest)| latest >= at))
}
