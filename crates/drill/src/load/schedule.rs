//! What each client starts, and when.
//!
//! The seed alone decides the load, however many processes share it. Each runs through every arrival, which is
//! cheap, and works out the accounts and the amount only for those of its own clients.

use std::{cmp::Reverse, collections::BinaryHeap, str::FromStr, time::Duration};

use ledger::{AccountId, Terms, Timestamp, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use super::{
    Book,
    accounts::Picker,
    arrivals::Arrivals,
    payments::{Payer, RIVALS, Step},
};
use crate::scenario::{Clients, Flow, Scenario, ScenarioError, Work};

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

#[derive(Clone, Debug, PartialEq)]
pub struct Planned {
    pub at: Duration,
    pub client: u32,
    pub task: Task,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Task {
    Read(AccountId),
    /// A transfer, or the opening of a hold.
    Pay {
        transfer: Transfer,
        terms: Option<Box<Terms>>,
        settled: bool,
        attempt: Attempt,
    },
    Release(AccountId, TransferId),
    /// A read, and then a change from the version that it shows.
    Freeze {
        account: AccountId,
        nonce: u64,
    },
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
    /// Each flow's next arrival. They are kept apart, since nearly every operation passes through here.
    arrivals: BinaryHeap<Reverse<Due>>,
    /// This part's later steps and resends.
    later: BinaryHeap<Reverse<Due>>,
}

/// One flow, as it is drawn.
struct Feed {
    arrivals: Arrivals,
    random: SmallRng,
    from: Picker,
    kind: Kind,
}

enum Kind {
    Read,
    Freeze,
    Pay(Box<Payer>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Due {
    at: Duration,
    client: u32,
    flow: usize,
    /// When its arrival was due.
    began: Duration,
    /// When it was first sent, which is before `at` for a resend.
    first_at: Duration,
    /// Decides its contents.
    seed: u64,
    step: u8,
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
        let (arrivals, later) = Default::default();
        let mut schedule = Schedule { book, clients, part, end, retry_window, date, feeds, arrivals, later };
        (0..scenario.flows.len()).for_each(|flow| schedule.advance(flow));
        Ok(schedule)
    }

    /// Dates the transfers' ids from this start.
    pub fn set_date(&mut self, date: Timestamp) {
        self.date = date;
    }

    /// Moves a flow on to its next arrival in this part, noting the later steps and resends that fall to this part on the way.
    fn advance(&mut self, flow: usize) {
        let Feed { arrivals, random, kind, .. } = &mut self.feeds[flow];
        let Clients { count, resend, resend_after, .. } = self.clients;
        let payments = if let Kind::Pay(payer) = kind { Some(payer.flow) } else { None };
        let after = payments.and_then(|it| it.sequel).map(|(_, after)| after);
        while let Some(at) = arrivals.next(random) {
            let client = random.random_range(0..count);
            let arrival =
                Due { at, client, flow, began: at, first_at: at, seed: random.random(), step: 0, resend: false };
            let mut note = |due: Due| {
                if due.at < self.end && self.part.has(due.client) {
                    self.later.push(Reverse(due));
                }
            };
            for step in 0..=after.map_or(0, |_| RIVALS) {
                let mut due = arrival;
                if let Some(after) = after.filter(|_| step > 0) {
                    let at = at + random.random_range(after.low.0..=after.high.0);
                    due = Due { at, first_at: at, client: random.random_range(0..count), step, ..arrival };
                    note(due);
                }
                if payments.is_some() && random.random_bool(resend.0) {
                    let at = due.at + random.random_range(resend_after.low.0..=resend_after.high.0);
                    let other = u64::from(due.client) + random.random_range(1..count.max(2).into());
                    note(Due { at, client: (other % u64::from(count)) as u32, resend: true, ..due });
                }
            }
            if self.part.has(client) {
                return self.arrivals.push(Reverse(arrival));
            }
        }
    }

    fn task(&self, due: Due) -> Task {
        let Feed { from, kind, .. } = &self.feeds[due.flow];
        let account = || self.book.id(from.draw(&mut self.book.random(due.seed)));
        let payer = match kind {
            Kind::Read => return Task::Read(account()),
            Kind::Freeze => return Task::Freeze { account: account(), nonce: due.seed },
            Kind::Pay(payer) => payer,
        };
        let attempt = match due.resend {
            true if due.at - due.first_at > self.retry_window => Attempt::LateResend,
            true => Attempt::Resend,
            false if payer.flow.age.is_some() && due.step == 0 => Attempt::Aged,
            false => Attempt::Fresh,
        };
        let (began, date) = (self.date.plus(due.began), self.date.plus(due.first_at));
        payer.task(&self.book, from, Step { seed: due.seed, number: due.step, began, date, attempt })
    }
}

impl Iterator for Schedule {
    type Item = Planned;

    fn next(&mut self) -> Option<Planned> {
        let is_arrival = self.arrivals.peek() > self.later.peek();
        let Reverse(due) = if is_arrival { self.arrivals.pop() } else { self.later.pop() }?;
        if is_arrival {
            self.advance(due.flow);
        }
        Some(Planned { at: due.at, client: due.client, task: self.task(due) })
    }
}

impl Feed {
    fn new(book: &Book, index: usize, flow: &Flow, end: Duration) -> Result<Feed, String> {
        let from = Picker::new(book, flow.from)?;
        let kind = match flow.work {
            Work::Read => Kind::Read,
            Work::Freeze => Kind::Freeze,
            Work::Pay(payments) => Kind::Pay(Box::new(Payer::new(book, flow.from.pool, &from, payments)?)),
        };
        Ok(Feed { arrivals: Arrivals::new(&flow.rate, end), random: book.random(("flow", index)), from, kind })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;
    use crate::scenario::{Seconds, tests::scenario};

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
    fn the_rivals_of_a_hold_or_a_sale_name_it_however_the_load_is_divided() {
        let flow = |fields| {
            let rest = r#"rate = [[0, 10]], from = { pool = "riders" }, to = { pool = "merchants" }, amount = [1, 9]"#;
            format!(r#"{{ name = "f", after = [0, 2], {fields}, {rest} }}"#)
        };
        let scenario =
            scenario(&format!("flow = [{}, {}]", flow("op = 'refund'"), flow("op = 'hold', expires_in = 1")));
        let plan = |part| Schedule::new(&scenario, part).unwrap();
        let mut together = Vec::from_iter(Part::WHOLE.divide(3).flat_map(plan));
        together.sort_by_key(|planned| planned.at);
        assert_eq!(together, Vec::from_iter(plan(Part::WHOLE)));

        let (mut firsts, mut rivals) = (HashSet::new(), [0; 3]);
        for Planned { task, .. } in together {
            let (kind, named) = match task {
                Task::Release(account, id) => (0, (account, id)),
                Task::Pay { transfer, terms, .. } => match terms.map(|it| (it.captures_hold(), it.refund_of)) {
                    Some((Some(hold), _)) => (1, (transfer.from, hold)),
                    Some((_, Some(sale))) => (2, (transfer.to, sale)),
                    _ => {
                        firsts.insert((transfer.from, transfer.id));
                        continue;
                    }
                },
                other => unreachable!("the flows have no {other:?}"),
            };
            assert!(firsts.contains(&named));
            rivals[kind] += 1;
        }
        assert!(rivals.iter().all(|&count| count > 500), "{rivals:?}");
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
