//! Callers whose cards have pockets. Grants race the making of their pocket. Purchases, payouts, capped fares, holds, their successors
//! and their parts race for the same money, and refunds and a closing follow. Retries come at any distance.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Wait};
use ledger::{
    AccountId, Cap, Closing, Currency, Extras, Fee, Hold, HoldOptions, HoldTerm, Instruction, PocketName, Query, Rules,
    SetFrozen, Terms, Transfer, TransferId,
};
use rand::{Rng, rngs::SmallRng};

use super::{amount, pick, span};
use crate::World;

const DRAWS: [&str; 7] = ["promo main", "promo main", "gift promo main", "main promo", "promo", "", ""];

pub struct Shoppers {
    rng: SmallRng,
    next_visit: Duration,
    planned: BTreeMap<Duration, Ask>,
}

/// The accounts of one visit. They are new, so that the other callers keep their payers.
#[derive(Clone, Copy)]
struct Visit {
    card: AccountId,
    shop: AccountId,
    reserve: AccountId,
}

impl Shoppers {
    pub fn new(rng: SmallRng) -> Shoppers {
        Shoppers { rng, next_visit: Duration::from_millis(500), planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_visit, |(due, _)| self.next_visit.min(*due))
    }

    /// The next call that is due, with its client. `has_begun` says that the currency exists.
    pub fn call(&mut self, world: &World, currency: Currency, has_begun: bool) -> Option<(usize, Ask)> {
        let now = world.now();
        if now >= self.next_visit {
            let may_visit = has_begun;
            self.next_visit =
                now + if may_visit { span(&mut self.rng, 4000, 16_000) } else { span(&mut self.rng, 200, 400) };
            if may_visit {
                self.visit(world, currency);
            }
        }
        let ask = self.planned.first_entry().filter(|first| *first.key() <= now)?.remove();
        Some((self.rng.random_range(0..world.shape().clients), ask))
    }

    fn visit(&mut self, world: &World, currency: Currency) {
        let [card, shop] = [(); 2].map(|()| self.rng.random::<u128>().into());
        let (visit, mut due) = (Visit { card, shop, reserve: AccountId::reserve(currency) }, world.now());
        self.plan(due, Ask::EnsureOpen(card, currency));
        self.plan(due, Ask::EnsureOpen(shop, currency));
        due += span(&mut self.rng, 100, 400);
        for (account, pocket) in [(card, "promo"), (card, "gift"), (shop, "promo"), (shop, "gift")] {
            let due = due + span(&mut self.rng, 1, 200);
            self.plan(due, Ask::MakePocket(account, pockets(pocket)[0]));
        }
        for (pocket, units) in [("", 60), ("promo", 25), ("promo", 10), ("gift", 6)] {
            let terms = Terms::default().with_extras(Extras { into: pockets(pocket).pop(), ..Extras::default() });
            let (transfer, due) =
                (self.transfer(world, visit.reserve, card, units), due + span(&mut self.rng, 30, 400));
            self.send(due, Instruction { transfer, terms });
        }
        due += span(&mut self.rng, 300, 600);
        for _ in 0..self.rng.random_range(3..=6) {
            let at = due + span(&mut self.rng, 1, 2000);
            match self.rng.random_range(0..14) {
                0..4 => self.buy_and_return(world, visit, at),
                4..8 => self.hold_and_capture(world, visit, at),
                8..11 => self.ride(world, visit, at),
                11 => self.plan(at, Ask::SetFrozen(SetFrozen { account: card, frozen: true, version: 0, nonce: 1 })),
                12 => {
                    let closing = Closing {
                        id: self.id(world),
                        account: card,
                        sweep_to: pick(&mut self.rng, &[shop, shop, visit.reserve]),
                    };
                    self.send(at, closing.into())
                }
                _ => {
                    let terms = Terms::default().with(Rules { up_to: true, ..Rules::default() });
                    let transfer = self.transfer(world, card, visit.reserve, 500);
                    self.send(at, Instruction { transfer, terms })
                }
            }
            let (read, due) = (pick(&mut self.rng, &[card, card, shop]), at + span(&mut self.rng, 1, 2000));
            self.plan(due, Ask::ReadWallet(read));
        }
    }

    fn buy_and_return(&mut self, world: &World, Visit { card, shop, reserve }: Visit, due: Duration) {
        let into = self.rng.random_ratio(1, 4).then(|| pockets("promo")[0]);
        let fees = Vec::from_iter(self.rng.random_ratio(1, 3).then_some(Fee { to: reserve, amount: amount(3) }));
        let rules = Rules { up_to: self.rng.random_ratio(1, 4), ..Rules::default() };
        let terms = Terms { fees, ..Terms::default() }.with(rules).with_extras(Extras { into, ..self.draw() });
        let units = pick(&mut self.rng, &[15, 40]);
        let sale = self.transfer(world, card, shop, units);
        self.send(due, Instruction { transfer: sale, terms });
        let partial = self.rng.random_ratio(3, 4);
        for _ in 0..self.rng.random_range(1..=3) {
            let terms =
                Terms { refund_of: Some(sale.id), ..Terms::default() }.with(Rules { partial, ..Rules::default() });
            let units = self.rng.random_range(4..=15);
            let (transfer, due) = (self.transfer(world, shop, card, units), due + span(&mut self.rng, 60, 4000));
            self.send(due, Instruction { transfer, terms });
        }
    }

    fn hold_and_capture(&mut self, world: &World, Visit { card, shop, .. }: Visit, mut due: Duration) {
        let mut replaces = None;
        for units in [20, 30].into_iter().take(pick(&mut self.rng, &[1, 2, 2])) {
            let expires_in = pick(&mut self.rng, &[1, 3, 60]).try_into().expect("a valid lifetime");
            let hold = Hold { id: self.id(world), account: card, amount: amount(units), expires_in };
            let ask = Ask::hold(hold, HoldOptions { reference: "trip".parse().ok(), draw: self.draw().draw, replaces });
            let again = due + span(&mut self.rng, 1, 8000);
            [due, again].into_iter().for_each(|due| self.plan(due, ask.clone()));
            for _ in 0..self.rng.random_range(1..=3) {
                let rules = Rules { up_to: self.rng.random_ratio(1, 4), ..Rules::default() };
                let extras = Extras { keep_rest: self.rng.random_ratio(3, 4), ..self.draw() };
                let terms = Terms { hold: Some(HoldTerm::Capture(hold.id)), ..Terms::default() }.with(rules);
                let units = pick(&mut self.rng, &[6, 9, 25]);
                let (transfer, due) = (self.transfer(world, card, shop, units), due + span(&mut self.rng, 60, 2000));
                self.send(due, Instruction { transfer, terms: terms.with_extras(extras) });
            }
            (replaces, due) = (Some(hold.id), due + span(&mut self.rng, 100, 500));
        }
    }

    fn ride(&mut self, world: &World, Visit { card, shop, .. }: Visit, due: Duration) {
        let cap = |name: &str, period, max| Cap { name: name.parse().expect("a valid name"), period, max: amount(max) };
        for _ in 0..self.rng.random_range(2..=4) {
            let caps = vec![cap("day", self.rng.random_range(1..=3), 40), cap("week", 1, 65)];
            let terms = Terms::default().with(Rules { up_to: self.rng.random_ratio(3, 4), ..Rules::default() });
            let terms = terms.with_extras(Extras { caps, ..self.draw() });
            let (transfer, due) = (self.transfer(world, card, shop, 28), due + span(&mut self.rng, 1, 500));
            self.send(due, Instruction { transfer, terms });
        }
        let due = due + span(&mut self.rng, 1, 2000);
        self.plan(due, Ask::ReadCaps(card));
    }

    fn draw(&mut self) -> Extras {
        Extras { draw: pockets(pick(&mut self.rng, &DRAWS)), ..Extras::default() }
    }

    fn id(&mut self, world: &World) -> TransferId {
        TransferId::new(world.date(), self.rng.random())
    }

    fn transfer(&mut self, world: &World, from: AccountId, to: AccountId, units: u64) -> Transfer {
        Transfer { id: self.id(world), from, to, amount: amount(units) }
    }

    fn plan(&mut self, mut due: Duration, ask: Ask) {
        while self.planned.contains_key(&due) {
            due += Duration::from_micros(1);
        }
        self.planned.insert(due, ask);
    }

    /// Plans the first attempt, and often one call that follows it.
    fn send(&mut self, due: Duration, request: Instruction) {
        let Transfer { from: payer, id, .. } = request.transfer;
        let first = Ask::pay(request, pick(&mut self.rng, &[Wait::Committed, Wait::Settled]));
        let later = due + span(&mut self.rng, 1, 8000);
        match self.rng.random_range(0..8) {
            0 => self.plan(later, Ask::Search(Query::Outcome { payer, id })),
            1..4 => self.plan(later, first.clone()),
            _ => {}
        }
        self.plan(due, first);
    }
}

fn pockets(names: &str) -> Vec<PocketName> {
    names.split_whitespace().map(|name| name.parse().expect("a valid name")).collect()
}
