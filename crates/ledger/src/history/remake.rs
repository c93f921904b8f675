//! Makes a lost fork again from the files that were below it, so that a lost file hides no other.
//!
//! Files do not store positions, and a record may be in several. But a bucket's feed times never fall, so the fork's link says by its
//! times which records were below it, and by its positions how many.
//!
//! **Invariant:** a remade fork leads to every intact file that was below the lost one, and to no record from after it was folded.
//! Unless the count proves that nothing else was there, it also links to the lost file, so that no reader takes it for whole.

use std::collections::BTreeSet;

use super::{Link, Row, catalogue::hull};
use crate::{FeedTime, FileId, Key, Record, Timestamp, digest};

/// A link, with what the links around it say.
#[derive(Clone, Copy, Debug)]
pub struct PlacedLink {
    /// The bucket's lowest key.
    pub bucket: Key,
    pub link: Link,
    /// The position after its records.
    end: Option<u64>,
    /// The times of the records just before and after its own.
    before: Option<FeedTime>,
    after: Option<FeedTime>,
}

impl PlacedLink {
    /// The links of a bucket's catalogue, or of the fork that `above` leads to.
    pub fn all(bucket: Key, links: &[Link], above: Option<PlacedLink>) -> impl Iterator<Item = PlacedLink> {
        links.iter().enumerate().map(move |(place, &link)| {
            let before = match place.checked_sub(1) {
                Some(previous) => links[previous].feed_times().map(|(_, latest)| latest),
                None => above.map_or((link.start == 0).then_some(FeedTime(0)), |it| it.before),
            };
            let (end, after) = match links.get(place + 1) {
                Some(next) => (Some(next.start), next.feed_times().map(|(earliest, _)| earliest)),
                None => above.map_or((None, None), |it| (it.end, it.after)),
            };
            PlacedLink { bucket, link, end, before, after }
        })
    }

    /// Whether this link of the same bucket starts among its records.
    pub fn covers(&self, other: &Link) -> bool {
        (self.link.start..self.end.unwrap_or(u64::MAX)).contains(&other.start)
    }

    /// How many records have one of its times, if those are just its own.
    fn records(&self) -> Option<u64> {
        let (earliest, latest) = self.link.feed_times()?;
        (earliest.era() > 0 && self.before? < earliest && latest < self.after?).then_some(self.end? - self.link.start)
    }
}

/// A fork whose file is lost, while the files of the cluster that folded it are searched.
pub struct LostFork {
    pub place: PlacedLink,
    /// The links below it that this cluster had from its backup.
    inherited: Vec<Link>,
    found: Vec<Holding>,
}

/// The records below the fork that one file has.
struct Holding {
    file: FileId,
    records: u64,
    times: (FeedTime, FeedTime),
    dates: Option<(Timestamp, Timestamp)>,
    /// The digests of the records of its first and last times, which are all that the next file can share unnoticed.
    edges: BTreeSet<u64>,
}

impl LostFork {
    pub fn new(place: PlacedLink, inherited: Vec<Link>) -> LostFork {
        LostFork { place, inherited, found: Vec::new() }
    }

    /// A span that covers the dates of its records. It has no such bounds in era 0, where a link has only its entries' dates.
    pub fn dates(&self) -> (Timestamp, Timestamp) {
        self.place.link.entry_times().filter(|_| !self.reaches_era_0()).unwrap_or((Timestamp(0), Timestamp(u64::MAX)))
    }

    pub fn reaches_era_0(&self) -> bool {
        self.place.link.feed_times().is_none_or(|(earliest, _)| earliest.era() == 0)
    }

    /// Takes all of the bucket's rows in one file. Those of era 0 must be known to be this ledger's.
    pub fn see(&mut self, file: FileId, era: u16, rows: &[Row]) {
        let (link, time) = (self.place.link, |record: &Record| FeedTime::new(era, record.at));
        let records = || rows.iter().map(|row| &row.record);
        let goes_by_keys = era == 0 && self.reaches_era_0() && records().all(|it| it.sequence().is_none());
        let below = || {
            records().filter(|it| {
                link.feed_times().is_some_and(|(earliest, latest)| (earliest..=latest).contains(&time(it)))
                    || goes_by_keys && it.is_keyed() && link.may_hold(it.transfer.id.date())
            })
        };
        let Some((first, last)) = below().map(time).min().zip(below().map(time).max()) else { return };
        // Only a file that was collected before the fold is known to have no record that a restore has lost.
        if era > 0 && link.feed_times().is_some_and(|(_, it)| first == it) && records().any(|it| time(it) > first) {
            return;
        }
        self.found.push(Holding {
            file,
            records: below().count() as u64,
            times: (first, last),
            dates: hull(records().filter(|it| it.is_keyed()).map(|it| (it.transfer.id.date(), it.transfer.id.date()))),
            edges: below().filter(|it| [first, last].contains(&time(it))).map(digest).collect(),
        });
    }

    /// The links to read in the fork's place. Those that it has found all lead straight to records.
    pub fn remake(mut self) -> Vec<Link> {
        self.found.sort_by_key(|it| (it.times.0, std::cmp::Reverse(it.records), it.file));
        let PlacedLink { link: lost, end, .. } = self.place;
        let mut apart: Vec<&Holding> = Vec::new();
        for next in &self.found {
            let mut touching = apart.iter().rev().take_while(|it| it.times.1 >= next.times.0);
            if touching.all(|it| it.times.1 == next.times.0 && it.edges.is_disjoint(&next.edges)) {
                apart.push(next);
            }
        }
        // A fork has eight records at least.
        let last = end.unwrap_or(lost.start + 8) - 1;
        if self.inherited.is_empty() && self.place.records() == Some(apart.iter().map(|it| it.records).sum()) {
            return links(apart, lost, lost.start, last).collect();
        }

        // A look-up passes over the links before the last that starts where it does, so the doubt about keys comes first. A statement
        // goes backwards, so the doubt about times comes last.
        let (start, since) = match self.inherited.last() {
            Some(link) => (link.start + 1, link.times.map(|(_, latest)| latest)),
            None => (lost.start, lost.times.map(|(earliest, _)| earliest)),
        };
        let (last, gap) = (last.max(start), Link { level: 0, ..lost });
        let keys = Link { start, times: since.zip(since), ..gap };
        let times =
            Link { start: last, dates: None, times: since.zip(lost.times).map(|(since, it)| (since, it.1)), ..gap };
        self.inherited
            .iter()
            .copied()
            .chain([keys])
            .chain(links(&self.found, lost, start + 1, last))
            .chain([times])
            .collect()
    }
}

/// Numbers the files' records from `start`, but lets no link start beyond `last`, or have a time that the `lost` one had not.
fn links<'a>(
    files: impl IntoIterator<Item = &'a Holding>,
    lost: Link,
    start: u64,
    last: u64,
) -> impl Iterator<Item = Link> {
    files.into_iter().scan(start, move |next, &Holding { file, records, times: (first, latest), dates, .. }| {
        let start = std::mem::replace(next, *next + records).min(last);
        let times = lost.times.map(|(low, high)| [first, latest].map(|it| Timestamp(it.0).clamp(low, high)).into());
        Some(Link { file, level: 0, start, dates, times })
    })
}
