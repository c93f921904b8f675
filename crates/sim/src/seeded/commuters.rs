//! Callers whose payments have rules. Fares race each other for one cap, payments for one sequence number, and partial refunds for
//! one sale. A card is opened, used, closed, topped up and swept again. Retries, and retries with other rules, follow at any
//! distance, to race handoffs and the forgetting of all these.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Reply, Wait};
use ledger::{
    AccountId, Cap, Closing, Currency, Fee, Hold, HoldTerm, Instruction, Query, Rules, SetFrozen, Terms, Transfer,
    TransferId,
};
use rand::{Rng, rngs::SmallRng};

use super::{amount, pick, span};
use crate::World;

/// Keeps a run within a few periods of its caps.
const PERIOD_SECONDS: u64 = 4;

pub struct Commuters {
    rng: SmallRng,
    next_visit: Duration,
    planned: BTreeMap<Duration, Ask>,
}

impl Commuters {
    pub fn new(rng: SmallRng) -> Commuters {
        Commuters { rng, next_visit: Duration::ZERO, planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_visit, |(due, _)| self.next_visit.min(*due))
    }

    /// The next call that is due, with its client. `others` are the transfers of the ordinary callers.
    pub fn call(&mut self, world: &World, others: &[Transfer], currency: Currency) -> Option<(usize, Ask)> {
        let now = world.now();
        if now >= self.next_visit {
            self.next_visit = now + span(&mut self.rng, 800, 3200);
            if !others.is_empty() {
                let like = pick(&mut self.rng, others);
                match self.rng.random_range(0..7) {
                    0..2 => self.ride(world, like),
                    2 => self.race_for_a_sequence(world, currency),
                    3..5 => self.return_goods(world, like),
                    _ => self.use_up_a_card(world, like.to, currency),
                }
            }
        }
        let ask = self.planned.first_entry().filter(|first| *first.key() <= now)?.remove();
        Some((self.rng.random_range(0..world.shape().clients), ask))
    }

    fn ride(&mut self, world: &World, like: Transfer) {
        let (name, today) = (pick(&mut self.rng, &["fares", "fares", "week"]), world.now().as_secs() / PERIOD_SECONDS);
        let longest_ms = pick(&mut self.rng, &[4, 4000]);
        for _ in 0..self.rng.random_range(3..=6) {
            let period = today + pick(&mut self.rng, &[0, 2, 2, 2, 2, 3]);
            let cap = Cap {
                name: name.parse().expect("a valid name"),
                period,
                max: amount(pick(&mut self.rng, &[12, 12, 20])),
            };
            let fees = Vec::from_iter(self.rng.random_ratio(1, 4).then_some(Fee { to: like.to, amount: amount(2) }));
            let terms = Terms { fees, ..Terms::default() }.with(Rules {
                up_to: self.rng.random(),
                cap: Some(cap),
                ..Rules::default()
            });
            let transfer = self.transfer(world, like.from, like.to, 7);
            let due = world.now() + span(&mut self.rng, 1, longest_ms);
            self.send(due, Instruction { transfer, terms });
        }
    }

    /// They name the sequence number that the latest read has shown.
    fn race_for_a_sequence(&mut self, world: &World, currency: Currency) {
        let read = world.calls().iter().rev().find_map(|call| match call.reply {
            Some((_, Reply::Read(Ok(Some(account))))) if !account.id.is_reserve() => Some(account),
            _ => None,
        });
        let Some(account) = read else { return };
        for _ in 0..2 {
            let rules = Rules { if_sequence: Some(account.sequence), up_to: self.rng.random(), ..Rules::default() };
            let transfer =
                self.transfer(world, account.id, AccountId::reserve(currency), if rules.up_to { 80 } else { 3 });
            let due = world.now() + span(&mut self.rng, 1, 16);
            self.send(due, Instruction { transfer, terms: Terms::default().with(rules) });
        }
    }

    fn return_goods(&mut self, world: &World, like: Transfer) {
        let sale = self.transfer(world, like.from, like.to, 10);
        self.planned.insert(world.now(), Ask::Pay(sale, Wait::Committed));
        for _ in 0..self.rng.random_range(3..=5) {
            let units = self.rng.random_range(2..=5);
            let rules =
                Rules { partial: self.rng.random_ratio(9, 10), up_to: self.rng.random_ratio(1, 4), ..Rules::default() };
            let terms = Terms { refund_of: Some(sale.id), ..Terms::default() }.with(rules);
            let transfer = self.transfer(world, sale.to, sale.from, units);
            let due = world.now() + span(&mut self.rng, 125, 8000);
            self.send(due, Instruction { transfer, terms });
        }
    }

    /// The card is new, so that the other callers keep their payers.
    fn use_up_a_card(&mut self, world: &World, shop: AccountId, currency: Currency) {
        let (card, reserve) = (self.rng.random::<u128>().into(), AccountId::reserve(currency));
        let (top_up, funded) = (self.transfer(world, reserve, card, 40), world.now() + span(&mut self.rng, 100, 400));
        self.planned.insert(world.now(), Ask::EnsureOpen(card, currency));
        self.planned.insert(funded, Ask::Pay(top_up, Wait::Committed));
        let expires_in = 1.try_into().expect("a valid lifetime");
        let hold = Hold { id: self.transfer(world, card, shop, 1).id, account: card, amount: amount(15), expires_in };
        for _ in 0..self.rng.random_range(5..=9) {
            let (transfer, due) = (self.transfer(world, card, shop, 30), funded + span(&mut self.rng, 60, 4000));
            let up_to = |hold| Instruction {
                transfer,
                terms: Terms { hold, ..Terms::default() }.with(Rules { up_to: true, ..Rules::default() }),
            };
            let closing = Closing { id: transfer.id, account: card, sweep_to: pick(&mut self.rng, &[shop, reserve]) };
            match self.rng.random_range(0..12) {
                0..4 => self.send(due, closing.into()),
                4 => self.send(due, up_to(None)),
                5 => self.send(due, up_to(Some(HoldTerm::Capture(hold.id)))),
                6 => self.send(due, transfer.into()),
                7 => self.send(due, Transfer { from: reserve, to: card, ..transfer }.into()),
                8..10 => _ = self.planned.insert(due, Ask::Hold(hold)),
                10 => {
                    _ = self
                        .planned
                        .insert(due, Ask::SetFrozen(SetFrozen { account: card, frozen: true, version: 0, nonce: 1 }))
                }
                _ => _ = self.planned.insert(due, Ask::Read(card)),
            }
        }
    }

    fn transfer(&mut self, world: &World, from: AccountId, to: AccountId, units: u64) -> Transfer {
        Transfer { id: TransferId::new(world.date(), self.rng.random()), from, to, amount: amount(units) }
    }

    /// Plans the first attempt, and often one call that follows it.
    fn send(&mut self, due: Duration, first: Instruction) {
        let (Instruction { transfer, terms }, wait) =
            (first.clone(), pick(&mut self.rng, &[Wait::Committed, Wait::Settled]));
        self.planned.insert(due, Ask::pay(first.clone(), wait));
        let follower = match self.rng.random_range(0..10) {
            0 => Ask::Search(Query::Outcome { payer: transfer.from, id: transfer.id }),
            1 if !terms.rules().closes => {
                let rules = Rules { up_to: !terms.rules().up_to, ..terms.rules().clone() };
                Ask::pay(Instruction { transfer, terms: terms.with(rules) }, wait)
            }
            1..6 => Ask::pay(first, wait),
            _ => return,
        };
        self.planned.insert(due + span(&mut self.rng, 1, 8000), follower);
    }
}
