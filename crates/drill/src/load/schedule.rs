//! What each client starts, and when.
//!
//! The seed alone decides the load, however many processes share it. Each runs through every arrival, which is
//! cheap, and works out the accounts and the amount only for those of its own clients.

use std::{cmp::Reverse, collections::BinaryHeap, str::FromStr, time::Duration};

use ledger::{AccountId, Amount, Timestamp, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use super::{Book, accounts::Picker, arrivals::Arrivals};
use crate::scenario::{Clients, Flow, Pool, Scenario, ScenarioError, Seconds, Span, Work};

/// One of `count` equal shares of the clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, count: 1 };

    pub fn has(self, client: u32) -> bool {
        client % self.count == self.index
    }

    pub fn clients(self, total: u32) -> impl ExactSizeIterator<Item = u32> {
        (self.index..total).step_by(self.count as usize)
    }

    /// Where one of its clients stands among them.
    pub fn position(self, client: u32) -> usize {
        (client / self.count) as usize
    }

    pub fn divide(self, ways: u32) -> impl Iterator<Item = Part> {
        (0..ways).map(move |way| Part { index: self.index + way * self.count, count: self.count * ways })
    }
}

/// As people write it: `2/3` is the second of three.
impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/').and_then(|(nth, count)| nth.parse::<u16>().ok().zip(count.parse().ok()));
        let (nth, count) = numbers
            .filter(|(nth, count)| (1..=*count).contains(nth))
            .ok_or("write 2/3 for the second of three parts")?;
        Ok(Part { index: u32::from(nth) - 1, count: count.into() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Planned {
    pub at: Duration,
    pub client: u32,
    pub task: Task,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    Read(AccountId),
    Pay { transfer: Transfer, settled: bool, attempt: Attempt },
}

/// How an attempt at a transfer relates to its key. The report gives separate latencies by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    /// A first attempt, with a key that is dated now.
    Fresh,
    /// A first attempt in a flow that has an `age`.
    Aged,
    /// The same transfer from another client, within the retry window.
    Resend,
    /// The same transfer from another client, after the retry window.
    LateResend,
}

impl Attempt {
    pub fn is_first(self) -> bool {
        matches!(self, Attempt::Fresh | Attempt::Aged)
    }
}

/// Yields a part's operations in order of time.
pub struct Schedule {
    book: Book,
    clients: Clients,
    part: Part,
    end: Duration,
    retry_window: Duration,
    date: Timestamp,
    feeds: Vec<Feed>,
    /// Each flow's next arrival, and this part's resends.
    due: BinaryHeap<Reverse<Due>>,
}

/// One flow, as it is drawn.
struct Feed {
    arrivals: Arrivals,
    random: SmallRng,
    from: Picker,
    /// None for reads.
    terms: Option<Terms>,
}

struct Terms {
    from_cashier: bool,
    to: Picker,
    amount: Span<Amount>,
    settled: bool,
    age: Option<Span<Seconds>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Due {
    at: Duration,
    client: u32,
    flow: usize,
    /// When it was first sent, which is before `at` for a resend.
    first_at: Duration,
    /// Decides its contents.
    seed: u64,
    resend: bool,
}

impl Schedule {
    pub fn new(scenario: &Scenario, part: Part) -> Result<Schedule, ScenarioError> {
        let (book, end) = (Book::new(scenario), scenario.end());
        let feed = |(index, flow): (usize, &Flow)| {
            Feed::new(&book, index, flow, end)
                .map_err(|reason| ScenarioError::Senseless(format!("flow {:?}: {reason}", flow.name)))
        };
        let feeds = scenario.flows.iter().enumerate().map(feed).collect::<Result<_, _>>()?;
        let (clients, retry_window, date) = (scenario.clients.clone(), scenario.retry_window(), Timestamp::default());
        let mut schedule = Schedule { book, clients, part, end, retry_window, date, feeds, due: BinaryHeap::new() };
        (0..scenario.flows.len()).for_each(|flow| schedule.advance(flow));
        Ok(schedule)
    }

    /// Dates the transfers' ids from this start.
    pub fn set_date(&mut self, date: Timestamp) {
        self.date = date;
    }

    /// Moves a flow on to its next arrival in this part, noting the resends that fall to this part on the way.
    fn advance(&mut self, flow: usize) {
        let Feed { arrivals, random, terms, .. } = &mut self.feeds[flow];
        let Clients { count, resend, resend_after, .. } = self.clients;
        while let Some(at) = arrivals.next(random) {
            let client = random.random_range(0..count);
            let due = Due { at, client, flow, first_at: at, seed: random.random(), resend: false };
            if terms.is_some() && random.random_bool(resend.0) {
                let at = at + random.random_range(resend_after.low.0..=resend_after.high.0);
                let client =
                    ((u64::from(client) + random.random_range(1..count.max(2).into())) % u64::from(count)) as u32;
                if at < self.end && self.part.has(client) {
                    self.due.push(Reverse(Due { at, client, resend: true, ..due }));
                }
            }
            if self.part.has(client) {
                return self.due.push(Reverse(due));
            }
        }
    }

    fn task(&self, due: Due) -> Task {
        let (feed, random) = (&self.feeds[due.flow], &mut self.book.random(due.seed));
        let Some(Terms { from_cashier, to, amount, settled, age }) = &feed.terms else {
            return Task::Read(self.book.id(feed.from.draw(random)));
        };
        let accounts = match to.sole() {
            Some(payee) => feed.from.draw_other(payee, random).zip(Some(payee)),
            None => Some(feed.from.draw(random)).and_then(|payer| Some((payer, to.draw_other(payer, random)?))),
        };
        let (payer, payee) = accounts.expect("a flow has two different accounts");
        let (payer, payee) = (self.book.id(payer), self.book.id(payee));
        let amount = random.random_range(amount.low.get()..=amount.high.get());
        let id_bits = random.random();
        let key_age = age.map_or(Duration::ZERO, |age| random.random_range(age.low.0..=age.high.0));
        let transfer = Transfer {
            id: TransferId::new(self.date.plus(due.first_at).minus(key_age), id_bits),
            from: if *from_cashier { AccountId::cashier(self.book.currency, payee) } else { payer },
            to: payee,
            amount: amount.try_into().expect("it lies between two amounts"),
        };
        let attempt = match due.resend {
            true if due.at - due.first_at > self.retry_window => Attempt::LateResend,
            true => Attempt::Resend,
            false if age.is_some() => Attempt::Aged,
            false => Attempt::Fresh,
        };
        Task::Pay { transfer, settled: *settled, attempt }
    }
}

impl Iterator for Schedule {
    type Item = Planned;

    fn next(&mut self) -> Option<Planned> {
        let Reverse(due) = self.due.pop()?;
        if !due.resend {
            self.advance(due.flow);
        }
        Some(Planned { at: due.at, client: due.client, task: self.task(due) })
    }
}

impl Feed {
    fn new(book: &Book, index: usize, flow: &Flow, end: Duration) -> Result<Feed, String> {
        let from = Picker::new(book, flow.from)?;
        let terms = match flow.work {
            Work::Read => None,
            Work::Transfer { to, amount, settled, age } => Some(Terms {
                from_cashier: flow.from.pool == Pool::Cashiers,
                to: Picker::new(book, to)?,
                amount,
                settled,
                age,
            }),
        };
        if from.sole().is_some() && terms.as_ref().is_some_and(|terms| terms.to.sole() == from.sole()) {
            return Err("`from` and `to` keep the same single account, which cannot pay itself".into());
        }
        Ok(Feed { arrivals: Arrivals::new(&flow.rate, end), random: book.random(("flow", index)), from, terms })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::scenario::tests::scenario;

    fn plan(part: Part) -> Vec<Planned> {
        let flows = r#"
            [[flow]]
            name = "contended"
            op = "transfer"
            rate = [[0, 100]]
            from = { pool = "riders", count = 2 }
            to = { pool = "riders", count = 2, zipf = 50 }
            amount = [1, 9]

            [[flow]]
            name = "reads"
            op = "read"
            rate = [[0, 50]]
            from = { pool = "merchants" }
        "#;
        Schedule::new(&scenario(flows), part).unwrap().collect()
    }

    #[test]
    fn the_load_is_the_same_however_it_is_divided() {
        let parts: Vec<_> = Part::WHOLE.divide(2).flat_map(|machine| machine.divide(3)).map(plan).collect();
        assert!(parts.iter().all(|part| !part.is_empty() && part.is_sorted_by_key(|planned| planned.at)));
        let mut together = parts.concat();
        together.sort_by_key(|planned| planned.at);
        assert_eq!(together, plan(Part::WHOLE));
    }

    #[test]
    fn an_aged_key_is_dated_before_its_first_attempt_and_a_resend_is_late_after_the_retry_window() {
        let mut scenario = scenario(
            r#"
            [[flow]]
            name = "offline-bus"
            op = "transfer"
            rate = [[0, 100]]
            from = { pool = "riders" }
            to = { pool = "merchants" }
            amount = [1, 9]
            age = [600, 3_600]
            "#,
        );
        scenario.cluster.retry_window = Some(Seconds(Duration::from_secs(2)));
        let (mut schedule, start) = (Schedule::new(&scenario, Part::WHOLE).unwrap(), Timestamp(1_800_000_000_000));
        schedule.set_date(start);
        let (mut firsts, mut late_resends) = (HashMap::new(), 0);
        for Planned { at, task, .. } in schedule {
            let Task::Pay { transfer, attempt, .. } = task else { unreachable!("the flow has no reads") };
            let first_at = *firsts.entry(transfer).or_insert(at);
            assert!((600_000..=3_600_000).contains(&(start.plus(first_at).0 - transfer.id.date().0)));
            let expected = match at - first_at {
                Duration::ZERO => Attempt::Aged,
                delay if delay > Duration::from_secs(2) => Attempt::LateResend,
                _ => Attempt::Resend,
            };
            assert_eq!(attempt, expected);
            late_resends += usize::from(attempt == Attempt::LateResend);
        }
        assert!(late_resends > 100, "{late_resends}");
    }

    #[test]
    fn a_resend_is_the_same_transfer_from_another_client_a_little_later() {
        let (mut firsts, mut resends) = (HashMap::new(), 0);
        for planned in plan(Part::WHOLE) {
            let Task::Pay { transfer, attempt, .. } = planned.task else { continue };
            assert_ne!(transfer.from, transfer.to);
            if attempt == Attempt::Resend {
                let first: &Planned = &firsts[&transfer];
                assert_ne!(first.client, planned.client);
                assert!((1.0..=2.5).contains(&(planned.at - first.at).as_secs_f64()));
                resends += 1;
            } else {
                assert!(firsts.insert(transfer, planned).is_none());
            }
        }
        assert!((850..1_100).contains(&resends), "{resends} of {}", firsts.len());
    }
}
