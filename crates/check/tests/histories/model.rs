//! Makes valid concurrent histories: a plain sequential ledger picks each operation's moment, and the operation's
//! start and end are then spread around that moment.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use check::{History, Open, Paid, Payment, Read, Run, Settlement, Time, Verdict};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use types::{
    Account, AccountId, Currency, Key, Outcome, Prefix, ReceiptId, Rejection, Stream, Timestamp, Transfer, TransferId,
};

#[derive(Clone, Copy)]
pub struct Shape {
    pub accounts: u64,
    pub operations: u64,
    /// The share of transfers to account 0, and the share from it.
    pub hot: f64,
    /// Microseconds between operations, and the most that one takes on each side of its moment.
    pub pace: u64,
    pub latency: u64,
    pub unanswered: f64,
}

impl Shape {
    pub const SMALL: Shape =
        Shape { accounts: 12, operations: 400, hot: 0.1, pace: 100, latency: 2_000, unanswered: 0.0 };

    /// The last two accounts are opened during the run, if at all.
    pub fn opening(self, id: AccountId) -> Option<Account> {
        let number = u128::from(id) as u64;
        let balance = if number == 0 { 50_000 } else { 1_000 };
        (number < self.accounts - 2).then(|| Account::new(id, currency(id), balance, 1))
    }

    pub fn check(self, history: &History, clock_error: Duration) -> Verdict {
        check_both_ways(history, &Run { clock_error, ..run(&|id| self.opening(id)) })
    }
}

/// Gives the verdict on the whole, having made sure that slices, each with only what it needs, break the same promises.
pub fn check_both_ways(history: &History, run: &Run) -> Verdict {
    let whole = check::check(history, run);
    // The stretches of time follow the run's end, so the histories must reach across them.
    let last = history.payments.iter().map(|payment| payment.answered()).filter(|at| *at < run.end).max();
    let is_all_answered = history.payments.iter().all(|payment| payment.answered() < run.end);
    let end = last.filter(|_| is_all_answered).unwrap_or(run.end);
    let (supplies, shards) = (run.supplies.clone(), run.shards.clone());
    let run = &Run {
        end,
        supplies,
        shards,
        handoffs: run.handoffs.clone(),
        outages: run.outages.clone(),
        unreadable: run.unreadable.clone(),
        unsettled: run.unsettled.clone(),
        rebuilt: run.rebuilt.clone(),
        ..*run
    };
    for count in [2, 7] {
        let sliced = check::check_in_slices(run, count, &history.audits, |slice| {
            let mut part = history.clone();
            part.payments.retain(|payment| slice.needs(payment, run));
            part.reads.retain(|read| slice.has_account(read.account));
            let touched = slice.touched(&part);
            part.finals.retain(|account| touched.binary_search(&account.id).is_ok());
            let payments = part.payments.split_off(part.payments.len() / 2);
            Ok::<_, ()>([part, History { payments, ..History::default() }])
        });
        // Of two commits of one id either may be taken for the true one, and what else that breaks is chance.
        let is_twice = |it: &Verdict| it.violations.iter().any(|it| it.what == "one id was committed in two ways");
        let broken = |it: &Verdict| (!is_twice(it)).then(|| Vec::from_iter(it.broken.keys().copied()));
        let summary = |it: &Verdict| (broken(it), it.transfers, it.longest_gap, it.longest_overrun);
        assert_eq!(summary(&sliced.unwrap()), summary(&whole), "in {count} slices");
    }
    whole
}

pub fn run(opening: &(dyn Fn(AccountId) -> Option<Account> + Sync)) -> Run<'_> {
    Run {
        opening,
        supplies: Vec::new(),
        clock_error: Duration::ZERO,
        excused_shortfall: Duration::ZERO,
        start_date: Some(types::Timestamp(0)),
        end: Duration::from_secs(1_000).into(),
        shards: vec![Prefix::ROOT],
        handoffs: Vec::new(),
        outages: Vec::new(),
        rebuilt: Vec::new(),
        owes_isolation: false,
        excuse: &|_, _| Duration::ZERO,
        unreadable: Vec::new(),
        unsettled: Vec::new(),
    }
}

pub fn currency(id: AccountId) -> Currency {
    if u128::from(id) == 5 { "EUR" } else { "PNY" }.parse().unwrap()
}

pub fn generate(shape: Shape, seed: u64) -> History {
    let mut model = Model {
        shape,
        rng: SmallRng::seed_from_u64(seed),
        now: shape.latency,
        accounts: HashMap::new(),
        in_flight: BTreeMap::new(),
        decided: Vec::new(),
        history: History::default(),
    };
    for _ in 0..shape.operations {
        model.now += model.rng.random_range(0..=2 * shape.pace);
        model.deliver(model.now);
        match model.rng.random_range(0..100) {
            0 => model.open(),
            1..=4 if !model.decided.is_empty() => model.resend(),
            5..=30 => model.read(),
            _ => model.pay(),
        }
    }
    model.deliver(u64::MAX);
    model.history.finals = model.history.touched().into_iter().filter_map(|id| model.account(id)).collect();
    model.history
}

struct Model {
    shape: Shape,
    rng: SmallRng,
    now: u64,
    accounts: HashMap<AccountId, Account>,
    /// By time of arrival, then number.
    in_flight: BTreeMap<(u64, usize), Transfer>,
    decided: Vec<(Transfer, Outcome)>,
    history: History,
}

impl Model {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts.get(&id).copied().or_else(|| self.shape.opening(id))
    }

    fn change(&mut self, id: AccountId, by: i64) -> Account {
        let old = self.account(id).unwrap();
        let new = Account { balance: old.balance.strict_add_signed(by), sequence: old.sequence + 1, ..old };
        self.accounts.insert(id, new);
        new
    }

    fn deliver(&mut self, by: u64) {
        while let Some(due) = self.in_flight.first_entry().filter(|due| due.key().0 <= by) {
            let transfer = due.remove();
            self.change(transfer.to, transfer.amount.get() as i64);
        }
    }

    fn pick(&mut self) -> AccountId {
        let hot = self.rng.random_bool(self.shape.hot);
        u128::from(if hot { 0 } else { self.rng.random_range(0..self.shape.accounts) }).into()
    }

    fn span(&mut self) -> (Time, Time) {
        let [before, after] = [(); 2].map(|()| self.rng.random_range(0..=self.shape.latency));
        (Time(self.now - before), Time(self.now + after))
    }

    fn open(&mut self) {
        let (id, (start, end)) = (self.pick(), self.span());
        let account = self.account(id).unwrap_or(Account::new(id, currency(id), 0, 0));
        self.accounts.insert(id, account);
        self.history.opens.push(Open { account: id, currency: account.currency, start, answer: Some((end, true)) });
    }

    fn read(&mut self) {
        let (account, (start, end)) = (self.pick(), self.span());
        self.history.reads.push(Read { account, start, answer: Some((end, self.account(account))) });
    }

    fn resend(&mut self) {
        let (mut transfer, mut outcome) = self.decided[self.rng.random_range(0..self.decided.len())];
        if self.rng.random_bool(0.3) {
            transfer.amount = (transfer.amount.get() + 1).try_into().unwrap();
            outcome = Outcome::Rejected(Rejection::IdempotencyConflict);
        }
        let (start, at) = self.span();
        let answer = Some(Paid { at, outcome, replayed: true });
        self.history.payments.push(Payment { transfer, terms: None, start, answer, settlement: Settlement::NotAsked });
    }

    fn pay(&mut self) {
        let (from, to, amount) = (self.pick(), self.pick(), self.rng.random_range(1..600));
        if from == to {
            return;
        }
        let id = TransferId::new(Timestamp(1 + self.now / 1_000), self.rng.random());
        let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
        let (start, at) = self.span();
        let mut payment = Payment { transfer, terms: None, start, answer: None, settlement: Settlement::NotAsked };
        let answered = !self.rng.random_bool(self.shape.unanswered);
        if answered || self.rng.random_bool(0.5) {
            let (outcome, credited) = self.apply(transfer);
            self.decided.push((transfer, outcome));
            payment.answer = answered.then_some(Paid { at, outcome, replayed: false });
            if let Some(credited) = credited.filter(|_| answered && self.rng.random_bool(0.5)) {
                payment.settlement = Settlement::Known(at.max(credited));
            }
        }
        self.history.payments.push(payment);
    }

    /// The outcome, and when its receipt arrives.
    fn apply(&mut self, transfer: Transfer) -> (Outcome, Option<Time>) {
        let amount = transfer.amount.get();
        let rejection = match (self.account(transfer.from), self.account(transfer.to)) {
            (None, _) => Rejection::UnknownPayer,
            (_, None) => Rejection::UnknownPayee,
            (Some(payer), Some(payee)) if payer.currency != payee.currency => Rejection::CurrencyMismatch,
            (Some(Account { sequence, balance, .. }), _) if balance < amount => {
                Rejection::InsufficientFunds { sequence, balance }
            }
            _ => {
                let Account { sequence, balance, .. } = self.change(transfer.from, -(amount as i64));
                let remote = self.rng.random_bool(0.7);
                let arrival = self.now + if remote { self.rng.random_range(0..=2 * self.shape.latency) } else { 0 };
                let number = self.decided.len();
                self.in_flight.insert((arrival, number), transfer);
                let receipt = remote.then_some(ReceiptId { stream: Stream(Key(0)), number: number as u64 });
                return (Outcome::Committed { sequence, balance, receipt }, remote.then_some(Time(arrival)));
            }
        };
        (Outcome::Rejected(rejection), None)
    }
}
