//! Consumers of the change feed. Each runs the library's [`Reading`] on one client's session, and keeps every page.

use std::time::Duration;

use check::{FeedPage, Time};
use client::{Error, FeedCursor, FeedError, Reading, Reply};
use ledger::{FeedAnswer, Prefix};

use super::World;
use crate::{Failure, Path, calm::OPERATOR_WAITS};

/// A consumer's asks have tags from here on, apart from the calls. Below it are the consumer's number, and a count of its asks.
const FIRST_TAG: usize = 1 << 60;
const MAX_ASKS: usize = 1 << 40;

/// As the library's default.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// How a consumer reads.
#[derive(Clone, Copy, Debug)]
pub struct Habits {
    pub client: usize,
    pub prefix: Prefix,
    pub limit: u32,
    pub wait: Duration,
    /// Between two pages.
    pub pause: Duration,
}

pub struct Consumer {
    pub habits: Habits,
    pub starts_now: bool,
    /// Each with the text of the cursor that follows it.
    pub pages: Vec<(FeedPage, String)>,
    /// Whether its cursor has been refused as lost.
    pub is_lost: bool,
    /// Whether its cursor is from another cluster.
    is_foreign: bool,
    cursor: String,
    due: Duration,
    /// The page that it is reading, and since when.
    open: Option<(Reading, Duration)>,
    round: Vec<Option<Reply>>,
    /// How many asks it has made, with those of that round.
    asks: usize,
}

impl Consumer {
    pub fn events(&self) -> impl Iterator<Item = &ledger::Record> {
        self.pages.iter().flat_map(|(page, _)| &page.events)
    }

    fn is_due(&self, now: Duration) -> bool {
        now >= self.due && self.round.iter().all(Option::is_some)
    }
}

impl World {
    /// Adds a consumer that starts at this time, from a cursor as a caller of the HTTP API gives it. Returns its number.
    pub fn add_consumer(&mut self, habits: Habits, cursor: &str, due: Duration) -> usize {
        let (starts_now, cursor, pages, round) = (cursor == "now", cursor.into(), Vec::new(), Vec::new());
        self.consumers.push(Consumer {
            habits,
            starts_now,
            pages,
            is_lost: false,
            is_foreign: false,
            cursor,
            due,
            open: None,
            round,
            asks: 0,
        });
        self.consumers.len() - 1
    }

    /// Adds a consumer that goes on from so many of the pages that one had in the world which this was restored from.
    pub fn resume_consumer(&mut self, old: &Consumer, pages: usize) -> usize {
        let number = self.add_consumer(old.habits, &old.pages[pages - 1].1, self.now);
        // This world's time says nothing of them, and a change that it replays may be from before the first.
        let timeless = |(page, cursor)| (FeedPage { asked: Time(0), answered: Time(1), ..page }, cursor);
        let consumer = &mut self.consumers[number];
        consumer.pages.extend(old.pages[..pages].iter().cloned().map(timeless));
        (consumer.starts_now, consumer.is_foreign) = (old.starts_now, true);
        number
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.inheritance.is_some()
    }

    pub fn consumers(&self) -> &[Consumer] {
        &self.consumers
    }

    /// When [`World::run_consumers`] must next be called, if no reply comes first.
    pub fn consumers_due(&self) -> Duration {
        let resting = self.consumers.iter().filter(|consumer| consumer.open.is_none());
        resting.map(|consumer| consumer.due).fold(Duration::MAX, Duration::min)
    }

    /// Lets each consumer take its next step, if it can.
    pub fn run_consumers(&mut self) -> Result<(), Failure> {
        for number in 0..self.consumers.len() {
            while self.consumers[number].is_due(self.now) {
                self.step_consumer(number)?;
            }
        }
        Ok(())
    }

    /// Runs until every consumer has caught up with this moment, or has lost its cursor. They then rest.
    pub fn drain_feed(&mut self, within: Duration) -> Result<(), Failure> {
        self.drain_feed_from(0, |_| within)
    }

    /// The same, but those before this number that rest go on resting, and each has a time of its own.
    pub(crate) fn drain_feed_from(
        &mut self,
        first: usize,
        within: impl Fn(&Habits) -> Duration,
    ) -> Result<(), Failure> {
        let (began, mut operator_due) = (self.now, Some(self.now + OPERATOR_WAITS));
        for consumer in self.consumers[first..].iter_mut().filter(|consumer| !consumer.is_lost) {
            (consumer.due, consumer.habits.wait, consumer.habits.pause) =
                (began, Duration::ZERO, Duration::from_nanos(1));
        }
        loop {
            self.run_consumers()?;
            for consumer in self.consumers.iter_mut().filter(|consumer| consumer.open.is_none()) {
                if consumer.pages.last().is_some_and(|(page, _)| page.caught_up && page.asked >= began.into()) {
                    consumer.due = Duration::MAX;
                }
            }
            let reading = self.consumers.iter().filter(|it| it.due < Duration::MAX);
            let Some((within, behind)) = reading.map(|it| (within(&it.habits), it)).min_by_key(|it| it.0) else {
                return Ok(());
            };
            if self.now >= began + within {
                return Err(Failure::Stuck(format!("a consumer never catches up: {:?}", behind.habits)));
            }
            if operator_due.take_if(|due| self.now >= *due).is_some() {
                self.set_tied_clocks()?;
            }
            self.step(self.consumers_due().min(began + within))?;
        }
    }

    /// Keeps a reply to a consumer's ask, and returns any other.
    pub(super) fn divert_to_consumer(&mut self, tag: usize, reply: Reply) -> Option<Reply> {
        let Some(tag) = tag.checked_sub(FIRST_TAG) else { return Some(reply) };
        let Consumer { round, asks, .. } = &mut self.consumers[tag / MAX_ASKS];
        match (tag % MAX_ASKS + round.len()).checked_sub(*asks) {
            // As in the library, the first news ends a round.
            Some(_) if reply == Reply::Feed(Ok(FeedAnswer::News(true).into())) => round.fill(Some(reply)),
            Some(place) => round[place] = Some(reply),
            None => {}
        }
        None
    }

    fn step_consumer(&mut self, number: usize) -> Result<(), Failure> {
        let (now, consumer) = (self.now, &mut self.consumers[number]);
        let Habits { client, prefix, limit, wait, .. } = consumer.habits;
        let (mut reading, began) = match consumer.open.take() {
            None => {
                let cursor =
                    FeedCursor::given(prefix, &consumer.cursor).map_err(|it| Failure::Senseless(it.0.into()))?;
                (Reading::new(cursor, limit, wait, PAGE_TIMEOUT), now)
            }
            Some((mut reading, began)) => {
                match reading.absorb(consumer.round.drain(..).flatten().collect(), now - began) {
                    Ok(false) => (reading, began),
                    ended => return self.end_page(number, began, ended.map(|_| reading)),
                }
            }
        };
        let asks = reading.asks(self.clients[client].routes(), now - began);
        (consumer.round, consumer.open) = (vec![None; asks.len()], Some((reading, began)));
        let first_tag = FIRST_TAG + number * MAX_ASKS + consumer.asks;
        consumer.asks += asks.len();
        self.trace(|| format!("consumer {number} asks {asks:?}"));
        for (tag, ask) in (first_tag..).zip(asks) {
            self.clients[client].start(now, ask, now + Reading::ROUND_TIMEOUT, tag);
        }
        self.drain_client(client)
    }

    fn end_page(&mut self, number: usize, began: Duration, ended: Result<Reading, FeedError>) -> Result<(), Failure> {
        let is_in_trouble = ended.as_ref().is_ok_and(Reading::is_in_trouble);
        let result = ended.and_then(Reading::finish);
        self.trace(|| format!("consumer {number} gets {result:?}"));
        let consumer = &mut self.consumers[number];
        consumer.due = self.now + consumer.habits.pause;
        match result {
            Ok(page) => {
                let complete_until = page.cursor.complete_until();
                let before = consumer.pages.iter().rev().find_map(|(page, _)| page.complete_until);
                self.coverage.count_if(complete_until.is_some() && complete_until < before, Path::FeedCompletenessFell);
                self.coverage.count_if(is_in_trouble && !page.events.is_empty(), Path::FeedPageInTrouble);
                (consumer.cursor, consumer.is_foreign) = (page.cursor.to_string(), false);
                let (asked, answered, caught_up) = (began.into(), self.now.into(), page.caught_up);
                let page = FeedPage { asked, answered, events: page.events, complete_until, caught_up };
                consumer.pages.push((page, consumer.cursor.clone()));
            }
            Err(FeedError::Failed(Error::Unknown(_))) => {}
            Err(FeedError::CursorLost) if consumer.is_foreign => {
                (consumer.is_lost, consumer.due) = (true, Duration::MAX)
            }
            Err(error) => return Err(Failure::Senseless(format!("{error:?} to a consumer"))),
        }
        Ok(())
    }
}
