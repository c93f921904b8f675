//! Finishes an answer from the archive. It goes down the first few buckets' catalogues, and then reads each of their files once.
//!
//! It reads only files, which never change, so it needs the shard no more and can run on any thread.

use std::collections::{BTreeMap, BTreeSet};

use super::share::{Lead, MAX_ANSWER_BYTES, Room, Share};
use crate::{Excerpt, FeedAnswer, FeedTime, FileId, Head, Key, KeyRange, Period, Stretch, Wanted};

/// The files of one bucket that an answer reads, and of all its buckets. Each may take three requests to the store.
const MAX_BUCKET_FILES: usize = 16;
const MAX_FILES: usize = 32;
/// A window has about this many files of each bucket. A file's row group has many buckets, and is fetched once if it stays cached
/// while the reader passes them.
const WINDOW_FILES: usize = 8;
/// The buckets by which a window is chosen.
pub(super) const SAMPLED_BUCKETS: usize = 8;
/// A busy bucket's file is read in slices of time, with about this many records each, which fill an answer.
const SLICE_RECORDS: u64 = 1024;

#[derive(Debug)]
pub struct Replay {
    pub(super) stretch: Stretch,
    /// The last key that the shares answer for.
    pub(super) last: Key,
    /// None if a window is wanted.
    pub(super) limit: Option<usize>,
    /// In key order.
    pub(super) shares: Vec<Share>,
    /// Whether it has passed over a file that a salvage has given up.
    pub(super) has_gap: bool,
}

impl Replay {
    /// What it needs next, which may be nothing. The parts may be read in any order, or all at once.
    pub fn wants(&mut self) -> Vec<(FileId, Wanted)> {
        let forks = self.forks();
        if forks.is_empty() {
            self.trim();
            return Vec::from_iter(
                self.parts().into_iter().map(|((file, period), keys)| (file, Wanted::Keys(keys, period))),
            );
        }
        let fork = |(share, place): (usize, usize)| {
            let Share { bucket, leads, .. } = &self.shares[share];
            (leads[place].link.file, Wanted::Fork(*bucket))
        };
        forks.into_iter().map(fork).collect()
    }

    /// Takes an excerpt for each part that it has just wanted, in order. None if it wants more.
    /// An error names a file that lacks what its link promises.
    pub fn absorb(&mut self, excerpts: Vec<Excerpt>) -> Result<Option<FeedAnswer>, FileId> {
        self.has_gap |= excerpts.contains(&Excerpt::GivenUp);
        let forks = self.forks();
        for (&(share, place), excerpt) in forks.iter().zip(&excerpts) {
            match excerpt {
                Excerpt::Fork(fork) if !fork.is_empty() => self.shares[share].descend(place, fork),
                Excerpt::GivenUp => self.shares[share].descend(place, &[]),
                _ => return Err(self.shares[share].leads[place].link.file),
            }
        }
        if !forks.is_empty() {
            return Ok(None);
        }
        let parts = BTreeMap::from_iter(self.parts().into_keys().zip(excerpts));
        for share in self.shares.iter_mut().filter(|share| self.limit.is_some() && !share.leads.is_empty()) {
            let own = |lead: &Lead| {
                let rows = match parts.get(&(lead.link.file, share.period_in(lead))) {
                    Some(Excerpt::Rows(rows)) => &rows[..],
                    Some(Excerpt::GivenUp) => &[],
                    _ => return Err(lead.link.file),
                };
                let rows = rows[rows.partition_point(|row| row.record.account().key() < share.keys.first)..].iter();
                let records = rows.map(|row| &row.record).take_while(|it| share.keys.contains(it.account().key()));
                Ok(records.cloned().collect())
            };
            let files = share.leads.iter().map(own).collect::<Result<_, FileId>>()?;
            share.add_archived(files);
        }
        Ok(Some(match self.finish() {
            FeedAnswer::Events { events, rest } if self.has_gap => FeedAnswer::EventsPastGap { events, rest },
            answer => answer,
        }))
    }

    /// How many of the shares it takes to fill the answer, as far as it can tell.
    fn needed_shares(&self) -> usize {
        let Some(limit) = self.limit else { return self.shares.len().min(SAMPLED_BUCKETS) };
        let (mut records, mut files) = (0, BTreeSet::new());
        let fills = |share: &Share| {
            let leads = &share.leads[..self.needed_leads(share)];
            records += share.remembered.len() as u64 + leads.iter().map(Lead::least_records).sum::<u64>();
            files.extend(leads.iter().map(|lead| lead.link.file));
            records >= limit as u64 || files.len() >= MAX_FILES || leads.len() < share.leads.len()
        };
        self.shares.iter().position(fills).map_or(self.shares.len(), |last| last + 1)
    }

    /// Likewise of one share's leads. The next starts after the share does, so cutting it short there leaves it something.
    fn needed_leads(&self, share: &Share) -> usize {
        let (limit, mut records) = (self.limit.map_or(u64::MAX, |limit| limit as u64), 0);
        let is_spare = |(place, lead): (usize, &Lead)| {
            let has_enough = records >= limit || place >= MAX_BUCKET_FILES;
            records += lead.least_records();
            has_enough && lead.earliest() > share.start.time
        };
        share.leads.iter().enumerate().position(is_spare).unwrap_or(share.leads.len())
    }

    /// The first fork among the needed leads of each needed share, by the places of both.
    fn forks(&self) -> Vec<(usize, usize)> {
        let first = |share: &Share| share.leads[..self.needed_leads(share)].iter().position(|it| it.link.level > 0);
        let needed = self.shares[..self.needed_shares()].iter().enumerate();
        needed.filter_map(|(place, share)| Some((place, first(share)?))).collect()
    }

    /// Drops what the answer will not reach.
    fn trim(&mut self) {
        self.keep(self.needed_shares());
        for place in (0..self.shares.len()).filter(|_| self.limit.is_some()) {
            let share = &self.shares[place];
            let (needed, spare) = share.leads.split_at(self.needed_leads(share));
            let busy = needed.iter().find(|lead| lead.records() > 2 * SLICE_RECORDS).map(|lead| {
                let slice = (lead.latest().0 - lead.earliest().0) / (lead.records() / SLICE_RECORDS);
                FeedTime(lead.earliest().max(share.start.time).0.saturating_add(slice + 1))
            });
            let until = busy.into_iter().chain(spare.first().map(Lead::earliest)).min();
            if let Some(until) = until.filter(|&until| until < share.until) {
                self.shares[place].cut_short(until);
                return self.keep(place + 1);
            }
        }
    }

    fn keep(&mut self, shares: usize) {
        if let Some(dropped) = self.shares.drain(shares..).next() {
            self.last = Key(dropped.keys.first.0 - 1);
        }
    }

    /// The keys that it needs, of each file and period.
    fn parts(&self) -> BTreeMap<(FileId, Period), KeyRange> {
        let mut parts = BTreeMap::new();
        for share in self.shares.iter().filter(|_| self.limit.is_some()) {
            for lead in &share.leads {
                parts.entry((lead.link.file, share.period_in(lead))).or_insert(share.keys).last = share.keys.last;
            }
        }
        parts
    }

    pub(super) fn finish(&mut self) -> FeedAnswer {
        let Some(limit) = self.limit else { return FeedAnswer::Window(self.window()) };
        let mut events = Vec::with_capacity(limit.min(self.shares.iter().map(|share| share.remembered.len()).sum()));
        let mut room = Room { events: limit, bytes: MAX_ANSWER_BYTES };
        for share in self.shares.drain(..) {
            let keys = KeyRange { first: share.keys.first, ..self.stretch.keys };
            let cut = (share.until < self.stretch.until).then_some(Head { time: share.until, passed: 0 });
            if let head @ Some(_) = share.give(&mut events, &mut room).or(cut) {
                return FeedAnswer::Events { events, rest: Some(Stretch { keys, head, ..self.stretch }) };
            }
        }
        FeedAnswer::Events { events, rest: self.stretch.split_after(self.last).1 }
    }

    /// It goes by the median bucket, since one with a busy account has far more files than the others.
    fn window(&self) -> FeedTime {
        let end = |share: &Share| {
            let mut later = share.leads.iter().skip(WINDOW_FILES).map(Lead::earliest);
            later.find(|&time| time > share.start.time).unwrap_or(self.stretch.until)
        };
        let mut ends = Vec::from_iter(self.shares.iter().map(end));
        ends.sort();
        ends.get(ends.len() / 2).copied().unwrap_or(self.stretch.until)
    }
}
