//! Callers that give their transfers terms. A sale has a reference, fees or both. A payment, of any age, is refunded under
//! several keys, some for too much. Retries, retries with other terms, and reads follow at any distance, to race each
//! other, the payment itself, handoffs, and the forgetting of all these.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Fee, Instruction, Query, Terms, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};

use super::{amount, pick, span};
use crate::World;

pub struct Merchants {
    rng: SmallRng,
    next_visit: Duration,
    /// Their own sales and refunds, which may be refunded like any payment.
    sent: Vec<Transfer>,
    planned: BTreeMap<Duration, Ask>,
}

impl Merchants {
    pub fn new(rng: SmallRng) -> Merchants {
        Merchants { rng, next_visit: Duration::ZERO, sent: Vec::new(), planned: BTreeMap::new() }
    }

    pub fn due(&self) -> Duration {
        self.planned.first_key_value().map_or(self.next_visit, |(due, _)| self.next_visit.min(*due))
    }

    /// The next call that is due, with its client. `others` are the transfers of the ordinary callers.
    pub fn call(&mut self, world: &World, others: &[Transfer]) -> Option<(usize, Ask)> {
        let now = world.now();
        if now >= self.next_visit {
            self.next_visit = now + span(&mut self.rng, 400, 3200);
            if !others.is_empty() {
                self.visit(world, others);
            }
        }
        let ask = self.planned.first_entry().filter(|first| *first.key() <= now)?.remove();
        Some((self.rng.random_range(0..world.shape().clients), ask))
    }

    fn visit(&mut self, world: &World, others: &[Transfer]) {
        let payment = match self.rng.random_range(0..6) {
            0 => pick(&mut self.rng, others),
            1 if !self.sent.is_empty() => pick(&mut self.rng, &self.sent),
            _ => self.sell(world, others),
        };
        for _ in 0..pick(&mut self.rng, &[0, 1, 2, 3]) {
            self.refund(world, payment, others);
        }
    }

    fn sell(&mut self, world: &World, others: &[Transfer]) -> Transfer {
        let transfer = Transfer { id: TransferId::new(world.date(), self.rng.random()), ..pick(&mut self.rng, others) };
        let terms = self.terms(transfer.from, others, &[0, 1, 2, Terms::MAX_FEES]);
        self.send(world.now(), Instruction { transfer, terms }, others);
        transfer
    }

    fn refund(&mut self, world: &World, payment: Transfer, others: &[Transfer]) {
        let paid = payment.amount.get();
        let amount = amount(pick(&mut self.rng, &[1, paid, paid, paid + 1]));
        // Now and then its key is as old as the payment's, or it comes from an account that was not paid.
        let date = pick(&mut self.rng, &[payment.id.date().min(world.date()), world.date(), world.date()]);
        let stranger =
            Some(pick(&mut self.rng, others).to).filter(|it| *it != payment.from && self.rng.random_ratio(1, 8));
        let (id, from) = (TransferId::new(date, self.rng.random()), stranger.unwrap_or(payment.to));
        let terms = Terms { refund_of: Some(payment.id), ..self.terms(from, others, &[0, 0, 0, 1]) };
        let due = world.now() + span(&mut self.rng, 8, 8000);
        self.send(due, Instruction { transfer: Transfer { id, from, to: payment.from, amount }, terms }, others);
    }

    /// The fees go mostly to accounts that this payer has paid, so most hold its currency.
    fn terms(&mut self, payer: AccountId, others: &[Transfer], counts: &[usize]) -> Terms {
        let is_local = self.rng.random_ratio(4, 5);
        let payees = others.iter().filter(|it| it.to != payer && (it.from == payer || !is_local));
        let payees = Vec::from_iter(payees.map(|it| it.to));
        let count = if payees.is_empty() { 0 } else { pick(&mut self.rng, counts) };
        let fee = |rng: &mut SmallRng| Fee { to: pick(rng, &payees), amount: amount(rng.random_range(1..=10)) };
        let fees = (0..count).map(|_| fee(&mut self.rng)).collect();
        let text = format!("{:x>1$}", self.rng.random::<u16>(), pick(&mut self.rng, &[0, 64]));
        Terms { reference: text.parse().ok().filter(|_| self.rng.random_ratio(3, 4)), fees, ..Terms::default() }
    }

    /// Plans the first attempt, and one call that follows it.
    fn send(&mut self, due: Duration, first: Instruction, others: &[Transfer]) {
        let Instruction { transfer, terms } = first.clone();
        let wait = pick(&mut self.rng, &[Wait::Committed, Wait::Settled]);
        let follower = match self.rng.random_range(0..6) {
            0 => Ask::Search(Query::Outcome { payer: transfer.from, id: transfer.id }),
            1 => Ask::Read(terms.fees.last().map_or(transfer.to, |fee| fee.to)),
            2 => {
                let other = self.terms(transfer.from, others, &[0, 1]);
                let terms = match self.rng.random_range(0..3) {
                    0 => Terms { reference: other.reference, ..terms },
                    1 => Terms { fees: other.fees, ..terms },
                    _ => Terms { refund_of: None, ..terms },
                };
                Ask::pay(Instruction { transfer, terms }, wait)
            }
            _ => Ask::pay(first.clone(), wait),
        };
        self.sent.push(transfer);
        self.planned.insert(due, Ask::pay(first, wait));
        self.planned.insert(due + span(&mut self.rng, 1, 8000), follower);
    }
}
