//! One bucket's share of an answer: its remembered events, and the links to its archived ones.
//!
//! The dates of era 0 are in no order, so there a record's feed time is that of its link: the latest date up to and in that link,
//! plus a millisecond for each position before it. That rises from link to link, and no fold changes it.

use std::collections::BTreeSet;

use crate::{Fact, FeedTime, Head, Key, KeyRange, Link, Period, Record, Timestamp};

/// An answer ends with the event that takes it to so many bytes. A full one of ordinary payments has half of that.
pub(super) const MAX_ANSWER_BYTES: usize = 512 << 10;

/// What an answer can still take.
pub(super) struct Room {
    pub events: usize,
    pub bytes: usize,
}

impl Room {
    /// Says whether it had room for the event.
    fn take(&mut self, event: &Record) -> bool {
        let fits = self.events > 0 && self.bytes > 0;
        (self.events, self.bytes) = (self.events.saturating_sub(1), self.bytes.saturating_sub(event.bytes()));
        fits
    }
}

#[derive(Debug)]
pub(super) struct Share {
    /// The bucket's lowest key, and those of its keys that are wanted.
    pub bucket: Key,
    pub keys: KeyRange,
    pub start: Head,
    /// It is before the stretch's own if the share has been cut short, and always after `start`.
    pub until: FeedTime,
    /// In the order of their positions.
    pub leads: Vec<Lead>,
    pub remembered: Vec<(FeedTime, Record)>,
}

/// A link, with what its neighbours say of it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lead {
    pub link: Link,
    /// Where the next link starts.
    end: u64,
    /// The latest time of the links before it, and of those and itself.
    before: FeedTime,
    after: FeedTime,
}

impl Lead {
    /// `before` is the latest time before these links, and `end` is the position after them.
    pub fn all(links: &[Link], before: FeedTime, end: u64) -> impl Iterator<Item = Lead> {
        let ends = links.iter().skip(1).map(|next| next.start).chain([end]);
        links.iter().zip(ends).scan(before, |latest, (&link, end)| {
            let after = link.feed_times().map_or(*latest, |(_, last)| last.max(*latest));
            Some(Lead { link, end, before: std::mem::replace(latest, after), after })
        })
    }

    pub fn records(&self) -> u64 {
        self.end.saturating_sub(self.link.start)
    }

    /// A fork counts as one, since only a little of it may be wanted.
    pub fn least_records(&self) -> u64 {
        if self.link.level == 0 { self.records() } else { 1 }
    }

    /// No record under it is before this.
    pub fn earliest(&self) -> FeedTime {
        match self.link.feed_times() {
            // The events of era 0 are entries, and holds of what earlier entries have paid in. So it has none.
            Some((first, _)) if first.era() > 0 && self.before == FeedTime::START => first,
            _ if self.link.level > 0 && self.before.era() == 0 => at_position(self.before, self.link.start),
            Some((first, _)) if first.era() > 0 => first,
            _ => at_position(self.after, self.link.start),
        }
    }

    /// Nor is any after this.
    pub fn latest(&self) -> FeedTime {
        match (self.after.era(), self.link.level) {
            (0, 0) => self.earliest(),
            (0, _) => at_position(self.after, self.end),
            _ => self.after,
        }
    }
}

fn at_position(latest: FeedTime, position: u64) -> FeedTime {
    FeedTime::new(0, Timestamp(latest.0 + position))
}

impl Share {
    pub fn overlaps(&self, lead: &Lead) -> bool {
        self.start.time <= lead.latest() && lead.earliest() < self.until
    }

    /// Puts a fork's links in the place of the lead to it.
    pub fn descend(&mut self, place: usize, fork: &[Link]) {
        let Lead { before, end, .. } = self.leads[place];
        let below = Vec::from_iter(Lead::all(fork, before, end).filter(|lead| self.overlaps(lead)));
        self.leads.splice(place..=place, below);
    }

    pub fn cut_short(&mut self, until: FeedTime) {
        self.until = self.until.min(until);
        self.leads.retain(|lead| lead.earliest() < until);
    }

    /// The dates that it needs of this lead's file.
    pub fn period_in(&self, lead: &Lead) -> Period {
        let date = |time: FeedTime| (time.era() > 0 && time.era() == lead.after.era()).then(|| time.date());
        let (since, until) = (date(self.start.time), date(self.until));
        Period { since: since.unwrap_or(Period::ALL.since), until: until.unwrap_or(Period::ALL.until) }
    }

    /// Takes in the bucket's records from the file of each lead.
    pub fn add_archived(&mut self, files: Vec<Vec<Record>>) {
        let mut events = Vec::new();
        for (lead, mut records) in std::mem::take(&mut self.leads).into_iter().zip(files) {
            records.retain(|record| record.event_id().is_some());
            match lead.after.era() {
                0 => events.extend(in_likely_order(records).map(|record| (lead.earliest(), record))),
                era => events.extend(records.into_iter().map(|record| (FeedTime::new(era, record.at), record))),
            }
        }
        events.append(&mut self.remembered);
        // A file may have more of a bucket's records than its link covers, and memory may still have those of a file.
        let mut seen = BTreeSet::new();
        events.retain(|(time, record)| seen.insert((*time, record.event_id())));
        self.remembered = events;
    }

    /// Adds its events to `page`, as far as there is `room`. If some are left over, returns where they start.
    pub fn give(self, page: &mut Vec<Record>, room: &mut Room) -> Option<Head> {
        let mut events = self.remembered;
        events.retain(|(time, _)| (self.start.time..self.until).contains(time));
        events.sort_by_key(|(time, record)| (*time, record.account()));
        let first_at = |time: FeedTime| events.partition_point(|event| event.0 < time);
        let passed = first_at(self.start.time.next()).min(self.start.passed as usize);
        let end = passed + events[passed..].iter().take_while(|(_, event)| room.take(event)).count();
        let rest = events.get(end).map(|&(time, _)| Head { time, passed: (end - first_at(time)) as u32 });
        page.extend(events.drain(passed..end).map(|(_, record)| record.without_breakdown()));
        rest
    }
}

/// Programs of formats 1 to 3 filed an account's holds before all its entries. This puts each before the first entry that is no
/// earlier or that captures it.
fn in_likely_order(mut records: Vec<Record>) -> impl Iterator<Item = Record> {
    records.sort_by_key(|record| (record.account(), record.sequence(), record.at, record.transfer.id));
    let mut places = Vec::with_capacity(records.len());
    for own in records.chunk_by(|one, next| one.account() == next.account()) {
        let (holds, entries) = own.split_at(own.partition_point(|record| record.fact == Fact::Held));
        let captures = BTreeSet::from_iter(
            entries.iter().enumerate().filter_map(|(place, entry)| Some((entry.terms().captures_hold()?, place))),
        );
        let before = |hold: &Record| {
            let by_date = entries.partition_point(|entry| entry.at < hold.at);
            captures.range((hold.transfer.id, 0)..(hold.transfer.id, by_date)).next().map_or(by_date, |it| it.1)
        };
        places.extend(holds.iter().map(before).chain(0..entries.len()));
    }
    let mut placed = Vec::from_iter(places.into_iter().zip(records));
    placed.sort_by_key(|(place, record)| (record.account(), *place));
    placed.into_iter().map(|(_, record)| record)
}
