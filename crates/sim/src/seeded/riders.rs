//! Riders who tap in and tap out. Each opens a hold, and then captures, releases and duplicates of the opening follow at any
//! distance, to race each other, its expiry, freezes, the forgetting of its key, and handoffs.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Wait};
use ledger::{Fee, Hold, HoldTerm, Instruction, Query, Terms, Timestamp, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};

use super::{amount, pick, span};
use crate::World;

pub struct Riders {
    rng: SmallRng,
    next_trip: Duration,
    planned: BTreeMap<Duration, Ask>,
}

impl Riders {
    pub fn new(rng: SmallRng) -> Riders {
        Riders { rng, next_trip: Duration::ZERO, planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_trip, |(due, _)| self.next_trip.min(*due))
    }

    /// The next call that is due, with its client. `sent` are the transfers of the ordinary callers.
    pub fn call(&mut self, world: &World, sent: &[Transfer]) -> Option<(usize, Ask)> {
        let now = world.now();
        if now >= self.next_trip {
            self.next_trip = now + span(&mut self.rng, 500, 2000);
            // The same account that `Freezers` would choose, or one that has just been paid.
            let payer = sent.iter().rfind(|transfer| !transfer.from.is_reserve()).map(|it| (*it, it.from, it.to));
            let payee = sent.last().map(|it| (*it, it.to, it.from));
            if let Some((seen, from, to)) = pick(&mut self.rng, &[payer, payee]) {
                self.travel(world, Transfer { from, to, ..seen }, sent);
            }
        }
        let ask = self.planned.first_entry().filter(|first| *first.key() <= now)?.remove();
        Some((self.rng.random_range(0..world.shape().clients), ask))
    }

    /// Plans one trip, for the two accounts of `fare` and about its amount.
    fn travel(&mut self, world: &World, fare: Transfer, sent: &[Transfer]) {
        let (now, rng) = (world.now(), &mut self.rng);
        // Now and then a gate has been offline. No key is dated in the future, whatever the callers' clocks say.
        let date = if rng.random_ratio(1, 5) { pick(rng, sent).id.date() } else { world.callers_date() };
        let date = date.min(world.date());
        let expires_in = pick(rng, &[1, 2, 3600]).try_into().expect("a valid lifetime");
        let hold = Hold { id: key(rng, date), account: fare.from, amount: fare.amount, expires_in };
        self.planned.insert(now, Ask::Hold(hold));

        if rng.random_ratio(1, 40) {
            for _ in 0..Hold::MAX_OPEN {
                let another = Hold { id: key(rng, date), amount: amount(1), ..hold };
                self.planned.insert(now + span(rng, 1, 100), Ask::Hold(another));
            }
        }
        for _ in 0..rng.random_range(1..=5) {
            let units = hold.amount.get();
            let fare =
                Transfer { id: key(rng, date), amount: amount(pick(rng, &[1, units, units, units + 20])), ..fare };
            let ask = match rng.random_range(0..12) {
                0..4 => {
                    let fee = Fee { to: fare.to, amount: amount(1) };
                    let fees = Vec::from_iter(rng.random_ratio(1, 4).then_some(fee));
                    let terms = Terms { fees, hold: Some(HoldTerm::Capture(hold.id)), ..Terms::default() };
                    Ask::pay(Instruction { transfer: fare, terms }, pick(rng, &[Wait::Committed, Wait::Settled]))
                }
                4 => Ask::ReleaseHold(hold.account, hold.id),
                5..8 => Ask::Hold(hold),
                8 => Ask::Pay(Transfer { id: pick(rng, &[fare.id, fare.id, hold.id]), ..fare }, Wait::Committed),
                9 => Ask::Search(Query::Outcome { payer: hold.account, id: hold.id }),
                _ => Ask::Read(hold.account),
            };
            let due = now + span(rng, 1, 4000);
            if rng.random_ratio(1, 6) {
                self.planned.insert(due + span(rng, 1, 4000), ask.clone());
            }
            self.planned.insert(due, ask);
        }
    }
}

fn key(rng: &mut SmallRng, date: Timestamp) -> TransferId {
    TransferId::new(date, rng.random())
}
