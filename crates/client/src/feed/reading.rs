//! Reads one page of the change feed from all the shards under a prefix, with no sockets and no clock.
//!
//! It asks every shard for its present, and the earliest of those ends a *window*. It reads that window from the lowest key to the
//! highest, a few shards at a time, and only then opens the next.
//!
//! **Invariant:** a key's place moves only past events that are in the page. All keys that answer end a window at one place, so a
//! cursor has stretches only for the shards that are being read or are down, however many others there are.

use std::{collections::BTreeSet, time::Duration};

use routing::Routes;
use types::{FeedAnswer, FeedQuery, FeedTime, Key, Present, Record, Stretch, Timestamp, Want};

use super::{
    cursor::{ALTERED, FeedCursor, Source},
    unplaced::Unplaced,
};
use crate::{Ask, Error, Reply, Unknown};

/// The shards that are read at once. Each may leave two stretches in the cursor, and the quiet shards before it a third.
const MAX_PARALLEL_READS: usize = 16;
/// The separate ranges of keys that a window may leave out because they do not answer. Each leaves two stretches too.
const MAX_GAPS: usize = 16;
/// A cursor has room for as many ranges that a rewind has left behind as for those that are down.
pub(super) const MAX_RANGES: usize = 2 * MAX_GAPS + 1;
/// A longer window may reach into the archive, so a shard is asked where it should end.
const MAX_UNMEASURED_WINDOW_MS: u64 = 30_000;
/// A page with no event ends after this long, or after its wait, if its cursor has moved. A caller that gave up on it would
/// begin again from the old cursor, for ever.
const QUIET_PAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// A page ends with the round that takes its events to so many bytes. A full one of ordinary payments has fewer.
const MAX_PAGE_BYTES: usize = 4 << 20;

/// One page of the change feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changes {
    /// Each has an [id](Record::event_id). An account's are in the order of their commits.
    pub events: Vec<Record>,
    /// The [era](FeedTime) of them all. None if there are none, or an earlier version has read a part of their window.
    pub era: Option<u16>,
    /// Where the next page starts.
    pub cursor: FeedCursor,
    /// Whether the cursor has passed every event that was committed before the call.
    pub caught_up: bool,
}

/// Why there is no page.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// The cursor may have passed events that this ledger does not have. [`Client::rewind`](crate::Client::rewind) says which.
    #[error(
        "the cursor is from after the backup that this ledger was restored from, or from another ledger; \
         drop the events that came after an older cursor and go on from that, or drop all and start from the beginning"
    )]
    CursorLost,
    /// Some events that are due can never be given. This cursor goes on from the same place, and gives all the others.
    #[error(
        "a salvage has given up files of history, so some events from here until that salvage are missing for good, and their \
         accounts' sequence numbers will skip. To be given all the others, go on from the cursor {0}"
    )]
    Gap(Box<FeedCursor>),
    /// The same cursor may be used again.
    #[error(transparent)]
    Failed(#[from] Error),
}

/// A page that is being read. To drive it, make each round of [`asks`](Reading::asks), and [`absorb`](Reading::absorb) the replies.
pub struct Reading {
    /// The cursor that it started from, but for its source and era, which are kept current.
    cursor: FeedCursor,
    /// The source that it started from.
    given_by: Source,
    limit: usize,
    wait: Duration,
    timeout: Duration,
    events: Vec<Record>,
    bytes: usize,
    /// Whether a shard has been read, even if it had no event.
    has_read: bool,
    /// The eras that the events may be of.
    eras: BTreeSet<u16>,
    /// They cover the prefix up to the keys that are `unplaced`.
    parts: Vec<Part>,
    unplaced: Unplaced,
    /// How many ranges of those it has placed.
    placed: usize,
    stage: Stage,
    /// When it began to ask for the presents of this window.
    probed_at: Option<Duration>,
    /// The parts that the last round asked about.
    asked: Vec<usize>,
    /// The cluster that has answered.
    cluster: Option<u64>,
    /// Whether an answer has shown the routes to be out of date, or has not come.
    wants_routes: bool,
    /// Why a part has been left out of the last window.
    trouble: Option<Error>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// Between two windows.
    Resting,
    /// Asking where the next keys go on after a rewind.
    Placing,
    Probing,
    /// Asking for the presents once more, since they have aged while a shard was awaited in vain. One that does not come keeps its last.
    Refreshing,
    Measuring,
    Reading,
    Watching,
}

/// Keys at one place, which one shard is thought to serve.
#[derive(Clone, Copy)]
struct Part {
    stretch: Stretch,
    /// What its shard has said for this window, if this call has opened the window.
    present: Option<Present>,
    is_left_out: bool,
    /// Every event that was committed before the call is before this.
    horizon: Option<FeedTime>,
}

impl Part {
    fn is_unread(&self) -> bool {
        self.stretch.since < self.stretch.until && !self.is_left_out
    }

    /// Whether it is known to have no event in the window. In era 0 a record's date says nothing of its feed time.
    fn is_quiet(&self) -> bool {
        self.stretch.since.era() > 0 && self.present.is_some_and(|present| present.latest < self.stretch.since)
    }

    fn end_window_at(&mut self, until: FeedTime) {
        self.stretch.until = until.max(self.stretch.reach());
    }

    fn finish(&mut self) {
        (self.stretch.since, self.stretch.head) = (self.stretch.until, None);
    }

    /// Keeps its keys up to this one, and returns the others.
    fn split_after(&mut self, key: Key) -> Option<Part> {
        let rest;
        (self.stretch, rest) = self.stretch.split_after(key);
        rest.map(|stretch| Part { stretch, ..*self })
    }
}

impl Reading {
    /// The most events on a page.
    pub const MAX_LIMIT: u32 = 10_000;
    /// For each round of asks. It outlasts a failover, and is as long as a shard that is down delays the others' events.
    pub const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

    /// A page of up to `limit` events. With none to give it waits up to `wait` for one, and it is given up `timeout` after that.
    pub fn new(cursor: FeedCursor, limit: u32, wait: Duration, timeout: Duration) -> Reading {
        // A part that was left out in the middle of a bucket keeps a sliver of a window. It waits for the next one all the same.
        let window_end = cursor.stretches.iter().map(|stretch| stretch.until).max();
        let was_left_out = |it: Stretch| it.head.is_some() && it.until == it.reach() && Some(it.until) < window_end;
        let part =
            |&stretch: &Stretch| Part { stretch, present: None, is_left_out: was_left_out(stretch), horizon: None };
        let (placed, unplaced) = Unplaced::split(&cursor);
        let parts = Vec::from_iter(placed.iter().map(part));
        Reading {
            stage: if parts.iter().any(Part::is_unread) { Stage::Reading } else { Stage::Resting },
            probed_at: None,
            parts,
            unplaced,
            placed: 0,
            has_read: false,
            eras: BTreeSet::new(),
            given_by: cursor.source,
            cursor,
            limit: limit.clamp(1, Reading::MAX_LIMIT) as usize,
            wait,
            timeout,
            events: Vec::new(),
            bytes: 0,
            asked: Vec::new(),
            cluster: None,
            wants_routes: false,
            trouble: None,
        }
    }

    /// Whether it has events, and is full or has read its window.
    fn is_ready(&self) -> bool {
        // Another round is not worth the last quarter of a page.
        let is_full = 4 * self.events.len() > 3 * self.limit || self.bytes >= MAX_PAGE_BYTES;
        is_full || !self.events.is_empty() && self.stage != Stage::Reading
    }

    /// Whether it has passed every event that was committed before it began.
    fn has_caught_up(&self) -> bool {
        let has_passed = |part: &Part| part.horizon.is_some_and(|horizon| horizon <= part.stretch.since);
        matches!(self.stage, Stage::Resting | Stage::Watching)
            && self.parts.iter().all(has_passed)
            && self.unplaced.is_empty()
    }

    /// Whether a shard has failed to answer for the last window. A driver should then pause between rounds.
    pub fn is_in_trouble(&self) -> bool {
        self.stage == Stage::Resting && self.trouble.is_some()
    }

    /// The next round. `elapsed` is the time since the page was begun.
    pub fn asks(&mut self, routes: &Routes, elapsed: Duration) -> Vec<Ask> {
        if matches!(self.stage, Stage::Resting | Stage::Watching) {
            match elapsed < self.wait && self.has_caught_up() && self.trouble.is_none() {
                true => self.stage = Stage::Watching,
                false => self.start_probing(),
            }
        }
        if let (Stage::Placing, Some(query)) = (self.stage, self.unplaced.query()) {
            return vec![Ask::Feed(Box::new(query))];
        }
        self.divide(routes);
        self.probed_at.get_or_insert(elapsed);
        let places = |is_asked: fn(&Part) -> bool| {
            self.parts.iter().enumerate().filter(move |(_, part)| is_asked(part)).map(|(place, _)| place)
        };
        let has_events = |part: &Part| part.is_unread() && !part.is_quiet();
        let room = self.limit - self.events.len();
        let want;
        (self.asked, want) = match self.stage {
            Stage::Resting | Stage::Watching => (places(|_| true).collect(), Want::News),
            Stage::Placing | Stage::Probing => {
                (places(|part| part.present.is_none() && !part.is_left_out).collect(), Want::Present)
            }
            Stage::Refreshing => (places(|part| !part.is_left_out).collect(), Want::Present),
            Stage::Measuring => {
                let furthest_behind = places(has_events).min_by_key(|&place| self.parts[place].stretch.since);
                (Vec::from_iter(furthest_behind), Want::Window)
            }
            Stage::Reading => {
                let asked = Vec::from_iter(self.frontier().filter(|&place| has_events(&self.parts[place])).take(room));
                let limit = (room / asked.len().max(1)) as u32;
                (asked, Want::Events { limit })
            }
        };
        let cluster = if let Source::Cluster(cluster) = self.cursor.source { cluster } else { 0 };
        let ask = |&place: &usize| Ask::Feed(Box::new(FeedQuery { cluster, stretch: self.parts[place].stretch, want }));
        let routes = std::mem::take(&mut self.wants_routes).then_some(Ask::Routes(None));
        self.asked.iter().map(ask).chain(routes).collect()
    }

    /// Takes the reply to each ask of the round, in order. Returns whether it is time to [`finish`](Reading::finish).
    pub fn absorb(&mut self, replies: Vec<Reply>, elapsed: Duration) -> Result<bool, FeedError> {
        let (stage, mut has_news) = (self.stage, false);
        if stage == Stage::Placing {
            self.place(replies)?;
            return Ok(elapsed >= self.wait.saturating_add(self.timeout));
        }
        // An answer may add a part, which moves only those that have had theirs.
        for (place, reply) in std::mem::take(&mut self.asked).into_iter().zip(replies).rev() {
            let Reply::Feed(answer) = reply else { unreachable!("each ask has its own kind of reply") };
            match (stage, answer.map(|answer| *answer)) {
                (Stage::Watching, Ok(FeedAnswer::News(is_news))) => has_news |= is_news,
                (Stage::Watching, Err(Error::Unknown(_))) => has_news = true,
                (Stage::Probing | Stage::Refreshing, Ok(FeedAnswer::Present(present))) => {
                    self.take_present(place, present)?
                }
                (Stage::Refreshing, Err(Error::Unknown(_))) => {}
                (Stage::Measuring, Ok(FeedAnswer::Window(until))) => self.shorten_window(until),
                (Stage::Reading, Ok(FeedAnswer::Events { events, rest })) => self.take_events(place, events, rest),
                (Stage::Reading, Ok(FeedAnswer::EventsPastGap { events, rest })) => {
                    self.check_passes_gaps()?;
                    self.take_events(place, events, rest)
                }
                (Stage::Reading, Ok(FeedAnswer::OtherCluster)) => has_news = true,
                (_, Err(error @ Error::Unknown(_))) => self.leave_out(place, error),
                (_, Err(error)) => return Err(error.into()),
                (_, Ok(_)) => return Err(Error::from(Unknown::Misunderstood).into()),
            }
        }
        match stage {
            _ if has_news => self.start_probing(),
            Stage::Probing if self.parts.iter().all(|it| it.present.is_some() || it.is_left_out) => {
                if self.wants_fresh_presents(elapsed) { self.stage = Stage::Refreshing } else { self.open_window() }
            }
            Stage::Refreshing => self.open_window(),
            Stage::Measuring | Stage::Reading => self.pass_quiet_parts(),
            Stage::Resting | Stage::Placing | Stage::Probing | Stage::Watching => {}
        }
        // After a wait, one more window brings the cursor up to date.
        let has_waited = elapsed >= self.wait && self.has_caught_up() && stage != Stage::Watching;
        let is_due =
            elapsed >= self.wait.max(QUIET_PAGE_TIMEOUT) && matches!(self.stage, Stage::Resting | Stage::Reading);
        Ok(self.is_ready()
            || has_waited
            || is_due && self.has_moved()
            || elapsed >= self.wait.saturating_add(self.timeout))
    }

    /// A window that ended at presents from before a timeout would leave that second's events to the next page, and its timeout.
    fn wants_fresh_presents(&self, elapsed: Duration) -> bool {
        let is_mixed = self.parts.iter().any(|it| it.is_left_out) && self.parts.iter().any(|it| !it.is_left_out);
        let has_time = elapsed + Reading::ROUND_TIMEOUT < self.wait.saturating_add(self.timeout);
        is_mixed && has_time && self.probed_at.is_some_and(|at| elapsed >= at + Reading::ROUND_TIMEOUT / 2)
    }

    /// Takes the answer about the first keys that are unplaced.
    fn place(&mut self, mut replies: Vec<Reply>) -> Result<(), FeedError> {
        let Some(Reply::Feed(answer)) = replies.pop() else { unreachable!("each ask has its own kind of reply") };
        match answer.map(|answer| *answer) {
            Ok(FeedAnswer::Inherited { shared: FeedTime::START, .. }) => return Err(FeedError::CursorLost),
            Ok(FeedAnswer::Inherited { last, shared, end }) => {
                let stretch = self.unplaced.place(last, shared, end);
                (self.cursor.start, self.placed) = (self.cursor.start.min(stretch.since), self.placed + 1);
                self.parts.push(Part { stretch, present: None, is_left_out: false, horizon: None });
                if self.unplaced.is_empty() || !self.has_room() || self.placed.is_multiple_of(MAX_RANGES) {
                    self.stage = Stage::Probing;
                }
            }
            Ok(_) => return Err(Error::from(Unknown::Misunderstood).into()),
            Err(error @ Error::Unknown(_)) => (self.trouble, self.stage) = (Some(error), Stage::Probing),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Whether the cursor can take one more range. Those that are placed join as windows pass them.
    fn has_room(&self) -> bool {
        self.parts.len() <= 1 || self.stretches().len() < MAX_RANGES
    }

    /// Fails unless the consumer has been told of this cluster's gaps. No event of the page has been given then.
    fn check_passes_gaps(&self) -> Result<(), FeedError> {
        let Source::Cluster(cluster) = self.cursor.source else {
            return Err(Error::from(Unknown::Misunderstood).into());
        };
        let told = || FeedCursor { source: self.given_by, passes_gaps_of: Some(cluster), ..self.cursor.clone() };
        if self.cursor.passes_gaps_of == Some(cluster) { Ok(()) } else { Err(FeedError::Gap(told().into())) }
    }

    fn has_moved(&self) -> bool {
        let lowest = |all: &[Stretch]| all.iter().map(|it| (it.since, it.keys.first, it.head)).min();
        self.cursor.source != Source::Now
            && (self.has_read || self.placed > 0 || lowest(&self.stretches()) > lowest(&self.cursor.stretches))
    }

    /// The page as it stands. It fails if trouble has kept it from any event and from any progress.
    pub fn finish(self) -> Result<Changes, FeedError> {
        let (caught_up, stretches) = (self.has_caught_up(), self.stretches());
        if self.cursor.source == Source::Now || !caught_up && !self.has_moved() {
            return Err(self.trouble.unwrap_or(Unknown::Silence.into()).into());
        }
        let cursor = FeedCursor { stretches, rewinding: self.unplaced.rewinding(), ..self.cursor };
        let era = self.eras.first().copied().filter(|_| self.eras.len() == 1);
        Ok(Changes { events: self.events, era, cursor, caught_up })
    }

    /// The first unread parts, of which each run of quiet ones counts with the unread part after it, or else as one. Such a run stays in
    /// the cursor until all before it is read, so reading must not get far ahead of a busy shard.
    fn frontier(&self) -> impl Iterator<Item = usize> {
        let is_unread = |place: usize| self.parts.get(place).is_some_and(Part::is_unread);
        let counts = move |&place: &usize| is_unread(place) && !(self.parts[place].is_quiet() && is_unread(place + 1));
        (0..self.parts.len()).filter(counts).take(MAX_PARALLEL_READS)
    }

    /// Cuts the parts where the routes say that shards end.
    fn divide(&mut self, routes: &Routes) {
        for part in std::mem::take(&mut self.parts) {
            let mut rest = Some(part);
            while let Some(mut part) = rest {
                rest = part.split_after(routes.span_of(part.stretch.keys.first).last());
                self.parts.push(part);
            }
        }
    }

    fn start_probing(&mut self) {
        self.probed_at = None;
        for part in &mut self.parts {
            (part.present, part.is_left_out) = (None, false);
            part.end_window_at(FeedTime::START);
        }
        self.parts.dedup_by(|next, one| {
            let joins = one.horizon.is_some() == next.horizon.is_some() && join(&mut one.stretch, next.stretch);
            one.horizon = one.horizon.max(next.horizon.filter(|_| joins));
            joins
        });
        self.stage = if !self.unplaced.is_empty() && self.has_room() { Stage::Placing } else { Stage::Probing };
    }

    fn take_present(&mut self, place: usize, present: Present) -> Result<(), FeedError> {
        let part = &mut self.parts[place];
        let is_foreign = matches!(self.cursor.source, Source::Cluster(cluster) if cluster != present.cluster);
        if is_foreign && part.stretch.reach() > present.shared {
            return Err(FeedError::CursorLost);
        }
        // A key that has just been placed has no window of this cluster in the cursor.
        let is_own = self.given_by == Source::Cluster(present.cluster) && self.placed == 0;
        if is_own && self.cursor.window_end(part.stretch.keys.first) > Some(present.time) {
            return Err(Error::Invalid(format!("cursor: it is ahead of the ledger; {ALTERED}")).into());
        }
        let rest = part.split_after(present.last);
        part.present = Some(present);
        part.horizon.get_or_insert(present.latest.next().max(FeedTime::FIRST_ERA));
        (self.cluster, self.cursor.era) = (Some(present.cluster), self.cursor.era.max(present.time.era()));
        if let Some(rest) = rest {
            self.parts.insert(place + 1, rest);
            self.wants_routes = true;
        }
        Ok(())
    }

    fn take_events(&mut self, place: usize, mut events: Vec<Record>, rest: Option<Stretch>) {
        let part = &mut self.parts[place];
        if !events.is_empty() {
            self.eras.extend([part.stretch.since, FeedTime(part.stretch.until.0 - 1)].map(FeedTime::era));
        }
        self.bytes += events.iter().map(Record::bytes).sum::<usize>();
        self.events.append(&mut events);
        self.has_read = true;
        match rest {
            None => part.finish(),
            Some(stretch) if stretch.keys.first == part.stretch.keys.first => part.stretch = stretch,
            Some(stretch) => {
                let rest = Part { stretch, ..*part };
                part.stretch.keys.last = Key(stretch.keys.first.0 - 1);
                part.finish();
                self.parts.insert(place + 1, rest);
            }
        }
    }

    /// With too many gaps already, a part that fails in the middle of a window is asked again.
    fn leave_out(&mut self, place: usize, error: Error) {
        (self.trouble, self.wants_routes) = (Some(error), true);
        if self.stage == Stage::Probing || self.stretches().len() < 2 * MAX_GAPS + 3 * MAX_PARALLEL_READS {
            self.parts[place].is_left_out = true;
            self.parts[place].end_window_at(FeedTime::START);
        }
    }

    fn open_window(&mut self) {
        self.stage = Stage::Resting;
        let runs = self.parts.chunk_by(|one, next| one.is_left_out == next.is_left_out);
        let gaps = runs.filter(|run| run[0].is_left_out).count();
        self.trouble.take_if(|_| gaps == 0 && self.unplaced.is_empty());
        let until = self.parts.iter().filter_map(|part| Some(part.present?.time)).min();
        let Some((cluster, until)) = self.cluster.zip(until) else { return };
        let source = self.cursor.source;
        // Every key must be judged before a cursor becomes this cluster's.
        let is_judged = source == Source::Beginning || source == Source::Cluster(cluster);
        if gaps > if is_judged { MAX_GAPS } else { 0 } {
            return;
        }
        for part in self.parts.iter_mut().filter(|part| !part.is_left_out) {
            // The two clusters may have put the last records of era 0 in different files.
            if !is_judged && part.stretch.since.era() == 0 {
                part.stretch.since = FeedTime::START;
                part.stretch.head.take_if(|head| head.time.era() == 0);
            }
            part.end_window_at(until);
            if source == Source::Now {
                part.finish();
            }
        }
        if source == Source::Now {
            self.cursor.start = until;
        }
        self.keep_window_in_one_era();
        if !is_judged {
            self.cursor.era = self.parts.iter().filter_map(|part| Some(part.present?.time.era())).max().unwrap_or(0);
        }
        if source != Source::Now || self.has_caught_up() {
            self.cursor.source = Source::Cluster(cluster);
        }
        self.pass_quiet_parts();
        let is_long = |part: &Part| part.stretch.until.0 - part.stretch.since.0 > MAX_UNMEASURED_WINDOW_MS;
        if self.parts.iter().any(|part| part.is_unread() && !part.is_quiet() && is_long(part)) {
            self.stage = Stage::Measuring;
        }
    }

    /// A record does not show its era, so its window must.
    fn keep_window_in_one_era(&mut self) {
        let unread = self.parts.iter().filter(|part| part.is_unread());
        if let Some(next) = unread.map(|part| part.stretch.since.era()).min().and_then(|era| era.checked_add(1)) {
            self.shorten_window(FeedTime::new(next, Timestamp(0)));
        }
    }

    fn shorten_window(&mut self, until: FeedTime) {
        self.parts.iter_mut().for_each(|part| part.end_window_at(until.min(part.stretch.until)))
    }

    /// A quiet part waits for those before it, or every other shard could leave a stretch in the cursor.
    fn pass_quiet_parts(&mut self) {
        let unread = self.parts.iter_mut().filter(|part| part.is_unread());
        unread.take_while(|part| part.is_quiet()).for_each(Part::finish);
        self.stage = if self.parts.iter().any(Part::is_unread) { Stage::Reading } else { Stage::Resting };
    }

    /// The parts, with neighbours at one place joined.
    fn stretches(&self) -> Vec<Stretch> {
        let mut stretches = Vec::from_iter(self.parts.iter().map(|part| part.stretch).chain(self.unplaced.stretches()));
        stretches.dedup_by(|next, one| join(one, *next));
        stretches
    }
}

/// Extends a stretch over the next if that is at the same place, and says whether it did.
pub(super) fn join(one: &mut Stretch, next: Stretch) -> bool {
    let joins = (next.since, next.until, next.head) == (one.since, one.until, None);
    one.keys.last = if joins { next.keys.last } else { one.keys.last };
    joins
}
