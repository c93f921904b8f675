//! What clients and the operator ask. There are few accounts and little money, so that operations contend and many
//! are rejected.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Currency, Instruction, Key, Period, Prefix, Query, Transfer, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::{
    amount, commuters::Commuters, freezers::Freezers, late::LateCallers, merchants::Merchants, periods, pick,
    riders::Riders, shoppers::Shoppers, span,
};
use crate::{Failure, World};

const SUPPLY: u64 = 1_000_000;
/// Clients that have waited for this many calls start no more: their retries would be all that a run does.
const MAX_OPEN_CALLS: usize = 24;

pub struct Load {
    rng: SmallRng,
    currencies: Vec<Currency>,
    /// Those from `opened` on have yet to be opened, and the last never is.
    accounts: Vec<(AccountId, Currency)>,
    opened: usize,
    sent: Vec<Transfer>,
    late: LateCallers,
    freezers: Freezers,
    merchants: Merchants,
    riders: Riders,
    pub commuters: Commuters,
    pub clerks: Option<super::clerks::Clerks>,
    shoppers: Shoppers,
    /// The longest time between two bursts of calls, and between two handoffs, in milliseconds.
    pace: (u64, u64),
    calls_due: Duration,
    handoff_due: Duration,
    audit_due: Duration,
    consumers_due: Duration,
}

impl Load {
    /// Issues the currencies. All else waits for that.
    pub fn start(world: &mut World, mut rng: SmallRng) -> Result<Load, Failure> {
        let codes = &["PNY", "EUR", "TOKEN"][..pick(&mut rng, &[1, 1, 2, 3])];
        let currencies: Vec<Currency> = codes.iter().map(|code| code.parse().expect("a valid code")).collect();
        for currency in &currencies {
            world.ask(0, Ask::Issue(*currency, amount(SUPPLY)))?;
        }
        let count = pick(&mut rng, &[4, 8, 16]) * currencies.len();
        let accounts: Vec<(AccountId, _)> =
            currencies.iter().cycle().take(count).map(|it| (rng.random::<u128>().into(), *it)).collect();
        let pace = (pick(&mut rng, &[200, 400]), pick(&mut rng, &[500, 1000]));
        let (calls_due, handoff_due, audit_due, consumers_due) = Default::default();
        // From a copy, so that the other callers draw the same numbers with or without these.
        let mut copy = rng.clone();
        let late = LateCallers::new(SmallRng::from_rng(&mut copy));
        let freezers = Freezers::new(SmallRng::from_rng(&mut copy));
        let merchants = Merchants::new(SmallRng::from_rng(&mut copy));
        let riders = Riders::new(SmallRng::from_rng(&mut copy));
        super::consumers::add_some(world, &Vec::from_iter(accounts.iter().map(|it| it.0)), &mut copy);
        let commuters = Commuters::new(SmallRng::from_rng(&mut copy));
        let shoppers = Shoppers::new(SmallRng::from_rng(&mut copy));
        Ok(Load {
            rng,
            currencies,
            accounts,
            opened: 0,
            sent: Vec::new(),
            late,
            freezers,
            merchants,
            riders,
            commuters,
            clerks: None,
            shoppers,
            pace,
            calls_due,
            handoff_due,
            audit_due,
            consumers_due,
        })
    }

    /// Only some kinds of run have them, so that the seeds of the others stay as they are.
    pub fn hire_clerks(&mut self, faults: super::Faults) {
        use super::Faults::*;
        if matches!(faults, Finding | FindingDisaster | FindingSalvage) {
            self.clerks = Some(super::clerks::Clerks::new(SmallRng::from_rng(&mut self.rng)));
        }
    }

    pub fn due(&self) -> Duration {
        self.calls_due
            .min(self.handoff_due)
            .min(self.audit_due)
            .min(self.late.due())
            .min(self.freezers.due())
            .min(self.merchants.due())
            .min(self.riders.due())
            .min(self.commuters.due())
            .min(self.clerks.as_ref().map_or(Duration::MAX, |clerks| clerks.due()))
            .min(self.shoppers.due())
            .min(self.consumers_due)
    }

    pub fn act(&mut self, world: &mut World) -> Result<(), Failure> {
        let now = world.now();
        world.run_consumers()?;
        self.consumers_due = world.consumers_due();
        self.clerks.iter_mut().try_for_each(|clerks| clerks.act(world))?;
        if now >= self.calls_due {
            // While keys are on the move, calls come thick and fast.
            let is_moving = world.groups().values().any(|group| group.giving.is_some() && group.serving.is_some());
            self.calls_due = now + span(&mut self.rng, 4, if is_moving { 60 } else { self.pace.0 });
            let is_issued = world.calls()[..self.currencies.len()].iter().all(|call| !call.is_open());
            for _ in 0..pick(&mut self.rng, &[1, 1, 1, 2, 4]) {
                if is_issued && world.open_calls() < MAX_OPEN_CALLS {
                    let ask = answerable(self.call(world), world);
                    world.ask(self.client(world), ask)?;
                }
            }
        }
        while let Some((client, ask)) = self.late.call(now, &self.sent, world.shape().clients) {
            if world.open_calls() < MAX_OPEN_CALLS {
                world.ask(client, answerable(ask, world))?;
            }
        }
        while let Some((client, ask)) = self
            .freezers
            .call(world, &self.sent)
            .or_else(|| self.riders.call(world, &self.sent))
            .or_else(|| self.merchants.call(world, &self.sent))
            .or_else(|| self.commuters.call(world, &self.sent, self.currencies[0]))
            .or_else(|| self.shoppers.call(world, self.currencies[0], !self.sent.is_empty()))
        {
            if world.open_calls() < MAX_OPEN_CALLS {
                world.ask(client, ask)?;
            }
        }
        if now >= self.handoff_due {
            self.handoff_due = now + span(&mut self.rng, 100, self.pace.1);
            self.calls_due = self.calls_due.min(now + span(&mut self.rng, 1, 16));
            let ask = self.handoff(world);
            world.ask(self.client(world), ask)?;
        }
        if now >= self.audit_due {
            // A cut is hardest to get right with receipts on their way.
            self.audit_due = now + span(&mut self.rng, 250, 4000);
            self.calls_due = self.calls_due.min(now + span(&mut self.rng, 1, 16));
            world.ask(self.client(world), Ask::Audit)?;
        }
        Ok(())
    }

    /// The last client seldom calls, so its routes are old.
    fn client(&mut self, world: &World) -> usize {
        let clients = world.shape().clients;
        if self.rng.random_ratio(1, 20) { clients - 1 } else { self.rng.random_range(0..clients - 1) }
    }

    fn call(&mut self, world: &World) -> Ask {
        let wait = pick(&mut self.rng, &[Wait::Committed, Wait::Settled]);
        let unopened = self.accounts.len() - 1 - self.opened;
        if unopened > 0 && self.rng.random_ratio(1, if unopened > self.opened / 2 { 1 } else { 40 }) {
            let (account, currency) = self.accounts[self.opened];
            self.opened += 1;
            let open = if self.opened.is_multiple_of(3) { Ask::EnsureOpen } else { Ask::Open };
            return open(account, currency);
        }
        match (self.rng.random_range(0..100), self.sent.last()) {
            (0..2, _) => Ask::Open(self.accounts[0].0, pick(&mut self.rng, &self.currencies)),
            (2..14, _) => Ask::Read(self.account().0),
            (14..28, Some(last)) => Ask::Read(pick(&mut self.rng, &[last.from, last.to])),
            (28..34, Some(last)) => Ask::Pay(*last, wait),
            (34..42, Some(_)) => Ask::Pay(pick(&mut self.rng, &self.sent), wait),
            (42..44, Some(_)) => {
                let earlier = pick(&mut self.rng, &self.sent);
                Ask::Pay(Transfer { amount: amount(earlier.amount.get() + 1), ..earlier }, wait)
            }
            (44..47, Some(_)) => {
                let Transfer { from: payer, id, .. } = pick(&mut self.rng, &self.sent);
                Ask::Search(Query::Outcome { payer, id })
            }
            (47..52, _) => Ask::Search(self.statement(world)),
            _ => Ask::Pay(self.transfer(world), wait),
        }
    }

    /// A first page, or the one after any page that has been read.
    fn statement(&mut self, world: &World) -> Query {
        let bookmarks = world.calls().iter().filter_map(|call| match (&call.ask, &call.reply) {
            (&Ask::Search(Query::Statement { account, period, .. }), Some((_, Reply::Statement(Ok(Some(page)))))) => {
                Some((account, period, Some(page.next?)))
            }
            _ => None,
        });
        let later = bookmarks.choose(&mut self.rng).filter(|_| self.rng.random());
        let (account, period, from) = later.unwrap_or_else(|| (self.account().0, self.period(world), None));
        Query::Statement { account, period, limit: pick(&mut self.rng, &[1, 3, 20]), from }
    }

    /// Half the time, all of time.
    fn period(&self, world: &World) -> Period {
        // From a copy, so that the calls are the same with or without periods.
        let rng = &mut SmallRng::from_rng(&mut self.rng.clone());
        let dates = Vec::from_iter(self.sent.iter().map(|transfer| transfer.id.date()).chain([world.date()]));
        if rng.random() { Period::ALL } else { periods::around(rng, &dates) }
    }

    /// Usually one that has been opened.
    fn account(&mut self) -> (AccountId, Currency) {
        let among = if self.rng.random_ratio(1, 12) { self.accounts.len() } else { self.opened.max(2) };
        pick(&mut self.rng, &self.accounts[..among])
    }

    pub fn transfer(&mut self, world: &World) -> Transfer {
        let (to, currency) = self.account();
        let (payer, payers_currency) = self.account();
        let is_mismatch = payers_currency != currency && self.rng.random_ratio(9, 10);
        let is_top_up = payer == to || self.rng.random_ratio(1, 8);
        let from = if is_top_up || is_mismatch { AccountId::reserve(currency) } else { payer };
        // Callers' clocks are a little wrong, and now and then one has kept an id for a long time.
        let age = if self.rng.random_ratio(1, 30) { span(&mut self.rng, 100, 1_000_000) } else { Duration::ZERO };
        let id = TransferId::new(world.callers_date().minus(age), self.rng.random());
        self.sent.push(Transfer { id, from, to, amount: amount(self.rng.random_range(1..=100)) });
        self.sent[self.sent.len() - 1]
    }

    /// Usually one that can be done.
    fn handoff(&mut self, world: &World) -> Ask {
        let max_depth = world.shape().max_depth;
        let shards: Vec<Prefix> = world.groups().values().filter_map(|it| Some(it.serving?.prefix)).collect();
        let splits = shards.iter().filter(|it| it.depth() < max_depth && shards.len() < 4).map(|it| Ask::Split(*it));
        let pairs = shards.iter().filter(|it| it.sibling().is_some_and(|sibling| shards.contains(&sibling)));
        let sensible = splits.chain(pairs.map(|it| Ask::Merge(*it))).choose(&mut self.rng);
        sensible.filter(|_| self.rng.random_ratio(9, 10)).unwrap_or_else(|| {
            let prefix = Prefix::of(Key(self.rng.random()), self.rng.random_range(1..=max_depth));
            if self.rng.random() { Ask::Split(prefix) } else { Ask::Merge(prefix) }
        })
    }
}

/// The caller of a key that is dated in the future may give up, so it could not be sure to hear of the settlement.
fn answerable(ask: Ask, world: &World) -> Ask {
    match ask.payment() {
        Some((transfer, terms, _)) if transfer.id.date() > world.date() => {
            Ask::pay(Instruction { transfer, terms: terms.clone() }, Wait::Committed)
        }
        _ => ask,
    }
}
