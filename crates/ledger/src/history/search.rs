//! Statements and look-ups. A search starts in the shard, and goes on in the archive: down its bucket's catalogue
//! to a file, and for a statement along the account's chain from there. When the chain leaves the statement's period, a
//! [`Seek`] finds where it enters it next.
//!
//! Once it has left the shard it reads only files, which never change, so no later handoff can disturb it.

use super::{
    Absence, Excerpt, Link, Rows, Wanted, catalogue,
    look_up::{BrokenLink, LookUp},
    seek::{Seek, Start},
};
use crate::{
    AccountId, Bookmark, FileId, Invalid, Key, KeyRange, Mark, Page, Period, Place, Query, QueryResult, Record,
    Refusal, Shard, Stamp, Timestamp, TransferId, Unused, undecided::Certainty,
};

/// Files of rows that a page may read. Each but the first gives it an entry at least, so only a long page ends short.
const MAX_READS: u32 = 64;
/// Entries outside its period that a page may pass over in memory, which takes the shard's thread about a millisecond.
const MAX_SKIPPED: u32 = 4096;
/// An entry of a page costs as much as this many that are passed over, since it is also copied, encoded and sent.
const ENTRY_COST: u32 = 4;

#[derive(Debug)]
pub enum Progress {
    Found(QueryResult),
    /// The id had no outcome when the search began. It may have been given one since.
    Absent(Unused),
    /// The history has no more than this, but a salvage may have lost some of it. Only the shard's own rules may go on from here.
    Undecided(Mark),
    /// The same, but a file that a salvage has given up may have more, of which the shard knows nothing. Only a transfer that is
    /// [exempt](crate::Transfer::is_never_undecided) may go on from here.
    GivenUp(Mark),
    /// The payment has had partial refunds, and stood like this when the search began. It may have had more since.
    PartlyRefunded(Mark),
    Unfinished(Search),
}

/// A search that needs the archive.
#[derive(Debug)]
pub struct Search {
    query: Query,
    /// The lowest key of the account's bucket.
    bucket: Key,
    goal: Goal,
}

#[derive(Debug)]
enum Goal {
    /// A page, while it looks for the file with this position. The link leads to a fork.
    Position(Draft, u64, Link),
    /// A page, on the account's chain.
    Entries(Draft, FileId),
    /// A page, while it looks for the next entry of its period.
    Period(Draft, Box<Seek>),
    /// A page, while it reads the entry that its cursor leads to, in a file that may be no part of this ledger.
    Cursor(Draft, FileId),
    /// A page, while it looks in the catalogue for an entry with that one's time and this sequence number.
    CursorsEntry(Draft, u64, Box<Seek>),
    Outcome(LookUp, Certainty),
    /// The link that leads to the position of a [`Query::Placed`].
    Placed(Link),
}

/// A page that is being filled.
#[derive(Debug)]
struct Draft {
    found: Vec<Record>,
    /// That of the next entry.
    sequence: u64,
    limit: usize,
    reads: u32,
    period: Period,
    /// The time of the last entry that it was shown, if that was outside the period.
    outside: Option<Timestamp>,
    /// The bucket's catalogue, as it was when the search left the shard.
    catalogue: Box<[Link]>,
    /// The stamp that the entry before the page must have, until that entry has been seen.
    unproven: Option<Stamp>,
}

const BROKEN: Invalid = Invalid("the cursor is not one that this account's statement gave, or the archive is damaged");
const LOST: Invalid = Invalid("the cursor is from after the backup that this ledger was restored from; start again");

impl Shard {
    /// Answers as of now, as far as the shard alone can. A look-up reads none of the files that `known` covers.
    pub fn search(&self, query: Query, known: impl Into<Mark>) -> Result<Result<Progress, Invalid>, Refusal> {
        self.search_at_cost(query, known, &mut 0)
    }

    /// Like [`search`](Shard::search), and adds a statement's work to `cost`, in records walked. One that goes on in the
    /// archive is counted for a full page.
    pub fn search_at_cost(
        &self,
        query: Query,
        known: impl Into<Mark>,
        cost: &mut u32,
    ) -> Result<Result<Progress, Invalid>, Refusal> {
        if !self.serves(query.account().key()) {
            return Err(Refusal::NotOwner);
        }
        let known = known.into();
        Ok(match query {
            Query::Statement { account, period, limit, from } => self.statement(account, period, limit, from, cost),
            Query::Outcome { payer, id } => Ok(self.look_up(query, self.store.outcome(payer, id), id, known)),
            Query::RefundMark { refunder, payer, id } => {
                Ok(self.look_up(query, self.store.refund_mark(refunder, payer, id), id, known))
            }
            Query::Placed { position, .. } => self.placed(query, position),
        })
    }

    fn placed(&self, query: Query, position: u64) -> Result<Progress, Invalid> {
        let key = query.account().key();
        let Some(bucket) = self.store.bucket(key) else { return Ok(found_placed(query, None)) };
        if position >= bucket.history.positions().start {
            return Ok(found_placed(query, bucket.history.near(position as u32).map(|(_, stored)| stored.record())));
        }
        let link = catalogue::towards(&bucket.catalogue, position).ok_or(BROKEN)?;
        Ok(pursue(query, self.store.prefix_of(key).first(), Goal::Placed(link)))
    }

    fn statement(
        &self,
        id: AccountId,
        period: Period,
        limit: u16,
        from: Option<Bookmark>,
        cost: &mut u32,
    ) -> Result<Progress, Invalid> {
        let (Some(account), Some(bucket)) = (self.store.account(id), self.store.bucket(id.key())) else {
            return Ok(Progress::Found(QueryResult::Statement(None)));
        };
        let held = |low_bits: u32, sequence: u64| {
            let near = bucket.history.near(low_bits);
            near.filter(|(_, stored)| stored.account() == id && stored.record().sequence() == Some(sequence))
        };
        let latest = account.sequence;
        let place = held(account.latest, latest).map(|(position, _)| Place::Bucket(position));
        let newest = place.or(account.file.map(Place::Archive)).map(|place| Bookmark { sequence: latest, place });
        let Some(first) = from.or(newest) else {
            return Ok(Progress::Found(QueryResult::Statement(Some(Page { entries: Vec::new(), next: None }))));
        };
        if first.sequence > latest {
            return Err(BROKEN);
        }

        let (mut place, mut unproven) = first.place.unstamped();
        if let (Place::Bucket(position), Some(stamp)) = (place, unproven) {
            match held(position as u32, first.sequence + 1) {
                Some((_, stored)) if Stamp::of(&stored.record()) == stamp => unproven = None,
                None if position < bucket.header.archived => {}
                _ => return Err(LOST),
            }
        }

        let limit = limit.clamp(1, Query::MAX_LIMIT);
        let mut draft = Draft {
            found: Vec::new(),
            sequence: first.sequence,
            limit: limit.into(),
            reads: 0,
            period,
            outside: None,
            catalogue: bucket.catalogue[..].into(),
            unproven,
        };
        let (mut last, mut skipped) = (None, 0);
        while let (Place::Bucket(position), None, false) = (place, unproven, draft.is_done() || skipped == MAX_SKIPPED)
        {
            let by_later = || held(held(position as u32, draft.sequence + 1)?.1.previous(), draft.sequence);
            let Some((position, stored)) = held(position as u32, draft.sequence).or_else(by_later) else { break };
            draft.add(bucket.history.record(position, &stored))?;
            skipped += u32::from(draft.outside.is_some());
            (place, last) = (Place::Bucket(position), Some(stored));
        }
        let stamped = || last.map_or(place, |stored| place.stamped(Stamp::of(&stored.record())));
        *cost += skipped + ENTRY_COST * draft.found.len() as u32;
        let unfilled = draft.limit - draft.found.len();
        let goal = match place {
            _ if draft.is_done() => return Ok(draft.finish(stamped())),
            // The catalogue does not lead to the entries that come next, so the next page goes on in memory.
            Place::Bucket(position) if skipped == MAX_SKIPPED && position > bucket.header.archived => {
                return Ok(draft.finish(stamped()));
            }
            Place::Bucket(position) if draft.outside.is_some() => draft.seek(Start::Position(position)),
            Place::Archive(file) => Goal::Entries(draft, file),
            Place::Bucket(position) if position < bucket.header.archived => {
                draft.towards(position, &bucket.catalogue)?
            }
            Place::Bucket(_) => Goal::Entries(draft, account.file.ok_or(BROKEN)?),
        };
        *cost += ENTRY_COST * unfilled as u32;
        let query = Query::Statement { account: id, period, limit, from: Some(first) };
        Ok(pursue(query, self.store.prefix_of(id.key()).first(), goal))
    }

    fn look_up(&self, query: Query, remembered: Option<Record>, id: TransferId, known: Mark) -> Progress {
        let key = query.account().key();
        let certainty = Certainty::of(&self.cursors, query.account(), key, id);
        if let Some(remembered) = remembered {
            if remembered.outcome().is_none() && remembered.terms().rules().partial {
                return certainty.conclude(Mark::of(&remembered, Absence::as_of(&self.store, key)));
            }
            return Progress::Found(QueryResult::Outcome(Some(Box::new(remembered))));
        }
        if !self.store.needs_look_up(key, self.store.account(query.account()), id, known.absence()) {
            return certainty.conclude(known.as_of(Absence::as_of(&self.store, key)));
        }
        let bucket = self.store.prefix_of(key).first();
        let look_up = LookUp::new(&self.store, key, id, known);
        let look_up = if let Query::RefundMark { .. } = query { look_up.widened() } else { look_up };
        pursue(query, bucket, Goal::Outcome(look_up, certainty))
    }
}

impl Search {
    /// Why a statement cannot go on.
    pub const GIVEN_UP: Invalid = Invalid(
        "this page needs a file of history that a salvage has given up; ask for fewer entries, or for another period",
    );

    /// The query, restated so that what the search finds can never change.
    pub fn query(&self) -> Query {
        self.query
    }

    /// For a statement that starts from a caller's cursor, in a ledger that was restored. The cursor may name a file that
    /// the earlier cluster wrote after the cut, whose entries were lost. So the page starts from the file in which the
    /// bucket's own catalogue has that entry, and fails if there is none.
    pub fn distrusting_cursor(self) -> Search {
        match (self.query, self.goal) {
            (
                Query::Statement { from: Some(Bookmark { place: Place::Archive(_), .. }), .. },
                Goal::Entries(draft, file),
            ) => Search { goal: Goal::Cursor(draft, file), ..self },
            (_, goal) => Search { goal, ..self },
        }
    }

    /// Has a page end with its next file of rows, unless that is its first, which may give it no entry. A look-up must go on.
    pub fn hurry(&mut self) {
        if let Goal::Entries(draft, _) | Goal::Period(draft, _) = &mut self.goal
            && draft.reads > 0
        {
            draft.reads = MAX_READS - 1;
        }
    }

    /// What it needs next. The parts may be read in any order, or all at once.
    pub fn wants(&self) -> Vec<(FileId, Wanted)> {
        let (rows, fork) = (|which| Wanted::Rows(self.query.account(), which), Wanted::Fork(self.bucket));
        match &self.goal {
            Goal::Outcome(look_up, _) => {
                let outcome = rows(match self.query {
                    Query::RefundMark { payer, .. } => Rows::RefundMark(payer, look_up.id),
                    _ => Rows::Outcome(look_up.id),
                });
                let part = |level| match (level, self.query) {
                    (0, _) => outcome,
                    (catalogue::MIN_LISTED_LEVEL.., Query::RefundMark { refunder, .. }) => {
                        Wanted::ForkFor(self.bucket, refunder, look_up.id)
                    }
                    _ => fork,
                };
                look_up.round().map(|link| (link.file, part(link.level))).collect()
            }
            Goal::Period(Draft { sequence, .. }, seek) | Goal::CursorsEntry(_, sequence, seek) => {
                let part = |level| match level {
                    0 => rows(Rows::Newest(seek.period, *sequence)),
                    catalogue::MIN_LISTED_LEVEL.. => Wanted::ForkWith(self.bucket, self.query.account()),
                    _ => fork,
                };
                seek.round().iter().map(|link| (link.file, part(link.level))).collect()
            }
            Goal::Cursor(draft, file) => vec![(*file, rows(Rows::Entries(draft.sequence, draft.sequence + 1)))],
            Goal::Placed(Link { file, level: 0, .. }) if let Query::Placed { account, at, .. } = self.query => {
                let moment = Period { since: at, until: Timestamp(at.0.saturating_add(1)) };
                vec![(*file, Wanted::Keys(KeyRange { first: account.key(), last: account.key() }, moment))]
            }
            Goal::Position(_, _, link) | Goal::Placed(link) => vec![(link.file, fork)],
            // The entry after the next is asked for too: it may be all that the file has, and it names the file before.
            Goal::Entries(Draft { found, sequence, limit, .. }, file) => {
                let after = sequence + 1;
                vec![(*file, rows(Rows::Entries(after.saturating_sub((limit - found.len()) as u64), after)))]
            }
        }
    }

    /// Lets a salvage's look-up go on without a file that cannot be read. It may still find its record, but proves no absence.
    pub(crate) fn pass_over(self, file: FileId) -> Result<Progress, Invalid> {
        let Search { query, bucket, goal: Goal::Outcome(mut look_up, certainty) } = self else { return Err(BROKEN) };
        look_up.pass_over(file);
        Ok(pursue(query, bucket, Goal::Outcome(look_up, certainty)))
    }

    /// Takes an excerpt for each part that it wanted, in order. Fails if one is not what its link promised.
    pub fn absorb(self, excerpts: Vec<Excerpt>) -> Result<Progress, Invalid> {
        let Search { query, bucket, goal } = self;
        let goal = match (goal, &excerpts[..]) {
            (Goal::Outcome(mut look_up, certainty), _) => {
                return Ok(match look_up.absorb(excerpts).map_err(|BrokenLink| BROKEN)? {
                    Some(record) => Progress::Found(QueryResult::Outcome(Some(Box::new(record)))),
                    None => pursue(query, bucket, Goal::Outcome(look_up, certainty)),
                });
            }
            _ if excerpts.contains(&Excerpt::GivenUp) => return Err(Search::GIVEN_UP),
            (Goal::Period(draft, mut seek), _) => {
                seek.absorb(&draft.catalogue, excerpts).map_err(|BrokenLink| BROKEN)?;
                Goal::Period(draft, seek)
            }
            (Goal::Cursor(draft, _), [Excerpt::Rows(rows)]) => {
                let record = &rows.first().ok_or(BROKEN)?.record;
                let moment = Period { since: record.at, until: Timestamp(record.at.0.saturating_add(1)) };
                let seek = Seek::new(&draft.catalogue, moment, Start::Position(u64::MAX));
                seek_cursors_entry(draft, record.sequence().ok_or(BROKEN)?, seek.into())?
            }
            (Goal::CursorsEntry(draft, sequence, mut seek), _) => {
                seek.absorb(&draft.catalogue, excerpts).map_err(|BrokenLink| BROKEN)?;
                seek_cursors_entry(draft, sequence, seek)?
            }
            (Goal::Position(draft, position, _), [Excerpt::Fork(fork)]) => draft.towards(position, fork)?,
            (Goal::Placed(_), [Excerpt::Fork(fork)]) if let Query::Placed { position, .. } = query => {
                Goal::Placed(catalogue::towards(fork, position).ok_or(BROKEN)?)
            }
            (Goal::Placed(_), [Excerpt::Rows(rows)]) => {
                return Ok(found_placed(query, rows.iter().map(|row| row.record.clone())));
            }
            (Goal::Entries(mut draft, file), [Excerpt::Rows(rows)]) => {
                if let Some(stamp) = draft.unproven.take()
                    && !rows.last().is_some_and(|row| Stamp::of(&row.record) == stamp)
                {
                    return Err(LOST);
                }
                let (previous, next) = (rows.first().ok_or(BROKEN)?.previous, draft.sequence);
                for row in rows.iter().rev().filter(|row| row.record.sequence() != Some(next + 1)) {
                    draft.add(row.record.clone())?;
                    if draft.outside.is_some() {
                        break;
                    }
                }
                draft.reads += 1;
                if draft.is_done() {
                    return Ok(draft.finish(Place::Archive(file)));
                }
                match draft.outside {
                    Some(time) => draft.seek(Start::Row(file, time)),
                    None => Goal::Entries(draft, previous.ok_or(BROKEN)?),
                }
            }
            _ => return Err(BROKEN),
        };
        Ok(pursue(query, bucket, goal))
    }
}

fn found_placed(query: Query, records: impl IntoIterator<Item = Record>) -> Progress {
    let is_sought = |it: &Record| matches!(query, Query::Placed { account, id, at, .. } if (account, id, at) == (it.account(), it.transfer.id, it.at));
    Progress::Found(QueryResult::Placed(records.into_iter().filter(is_sought).collect()))
}

fn seek_cursors_entry(draft: Draft, sequence: u64, seek: Box<Seek>) -> Result<Goal, Invalid> {
    match seek.found {
        _ if !seek.round().is_empty() => Ok(Goal::CursorsEntry(draft, sequence, seek)),
        Some((file, found)) if found == sequence => Ok(Goal::Entries(draft, file)),
        _ => Err(LOST),
    }
}

/// Moves on from a goal that has no link left to follow.
fn pursue(query: Query, bucket: Key, goal: Goal) -> Progress {
    let goal = match goal {
        Goal::Outcome(look_up, certainty) if look_up.round().len() == 0 => {
            return if look_up.has_gap {
                certainty.conclude_past_gap(look_up.proof)
            } else {
                certainty.conclude(look_up.proof)
            };
        }
        Goal::Period(draft, seek) if seek.round().is_empty() => match seek.found {
            Some((file, sequence)) => Goal::Entries(Draft { sequence, outside: None, ..draft }, file),
            None => return Progress::Found(QueryResult::Statement(Some(Page { entries: draft.found, next: None }))),
        },
        goal => goal,
    };
    Progress::Unfinished(Search { query, bucket, goal })
}

impl Draft {
    /// Takes the next entry, or passes over it.
    fn add(&mut self, record: Record) -> Result<(), Invalid> {
        if record.sequence() != Some(self.sequence) || self.sequence == 0 {
            return Err(BROKEN);
        }
        self.outside = (!self.period.contains(record.at)).then_some(record.at);
        self.found.extend(self.outside.is_none().then(|| record.without_breakdown()));
        self.sequence -= 1;
        Ok(())
    }

    /// All the account's entries before `start` must be archived.
    fn seek(self, start: Start) -> Goal {
        let seek = Box::new(Seek::new(&self.catalogue, self.period, start));
        Goal::Period(self, seek)
    }

    fn towards(self, position: u64, links: &[Link]) -> Result<Goal, Invalid> {
        let link = catalogue::towards(links, position).ok_or(BROKEN)?;
        Ok(if link.level == 0 { Goal::Entries(self, link.file) } else { Goal::Position(self, position, link) })
    }

    fn is_done(&self) -> bool {
        self.sequence == 0 || self.found.len() == self.limit || self.reads == MAX_READS
    }

    fn finish(self, place: Place) -> Progress {
        let next = (self.sequence > 0).then_some(Bookmark { sequence: self.sequence, place });
        Progress::Found(QueryResult::Statement(Some(Page { entries: self.found, next })))
    }
}
