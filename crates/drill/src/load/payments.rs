//! The contents of a flow's payments.
//!
//! An arrival in a flow of holds or refunds has three **steps**: the hold or the sale, and then two rivals for it, from any
//! clients. All three follow from the arrival's seed, so a later step can name the first without having heard its answer.

use std::time::Duration;

use ledger::{AccountId, Amount, Cap, Fee, Hold, HoldTerm, Instruction, Rules, Terms, Timestamp, Transfer, TransferId};
use rand::{Rng, rngs::SmallRng};

use super::{Attempt, Book, Picker, Task};
use crate::scenario::{FlowCap, Payments, Pool, Sequel};

/// How many steps follow a hold or a sale. Two can race each other.
pub const RIVALS: u8 = 2;

/// The share of a hold's rivals that release it. The others capture it.
const RELEASES: f64 = 1.0 / 3.0;

/// One step of one arrival.
#[derive(Clone, Copy)]
pub struct Step {
    pub seed: u64,
    /// The first is 0.
    pub number: u8,
    /// When the first step was first due, and when this one was.
    pub began: Timestamp,
    pub date: Timestamp,
    pub attempt: Attempt,
}

pub struct Payer {
    pub flow: Payments,
    is_cashier: bool,
    to: Picker,
}

impl Payer {
    pub fn new(book: &Book, pool: Pool, from: &Picker, flow: Payments) -> Result<Payer, String> {
        let to = Picker::new(book, flow.to)?;
        if from.sole().is_some() && to.sole() == from.sole() {
            return Err("`from` and `to` keep the same single account, which cannot pay itself".into());
        }
        Ok(Payer { flow, is_cashier: pool == Pool::Cashiers, to })
    }

    pub fn task(&self, book: &Book, from: &Picker, step: Step) -> Task {
        let first = self.first(book, from, step);
        let (Transfer { id: first_id, from: account, to, amount }, attempt) = (first.transfer, step.attempt);
        let pay = |Instruction { transfer, terms }| {
            let settled = self.flow.settled && terms.opens_hold().is_none();
            Task::Pay { transfer, terms: terms.boxed(), settled, attempt }
        };
        let Some((sequel, _)) = self.flow.sequel else { return pay(first) };
        let random = &mut book.random((step.seed, step.number));
        let rival =
            Transfer { id: TransferId::new(step.date, random.random()), amount: self.amount(random), ..first.transfer };
        match (sequel, step.number) {
            (Sequel::Refund { .. }, 0) => pay(first),
            (Sequel::Refund { partial }, _) => pay(Instruction {
                transfer: Transfer { from: to, to: account, ..rival },
                terms: Terms { refund_of: Some(first_id), reference: first.terms.reference, ..Terms::default() }
                    .with(Rules { partial, ..Rules::default() }),
            }),
            (Sequel::Close(expires_in), 0) => pay(Hold { id: first_id, account, amount, expires_in }.into()),
            (Sequel::Close(_), _) if random.random_bool(RELEASES) => Task::Release(account, first_id),
            (Sequel::Close(_), _) => {
                let terms = Terms { hold: Some(HoldTerm::Capture(first_id)), ..first.terms };
                pay(Instruction { transfer: rival, terms })
            }
        }
    }

    /// The arrival's own payment, from which its other steps are made.
    fn first(&self, book: &Book, from: &Picker, step: Step) -> Instruction {
        let (to, random) = (&self.to, &mut book.random(step.seed));
        let accounts = match to.sole() {
            Some(payee) => from.draw_other(payee, random).zip(Some(payee)),
            None => Some(from.draw(random)).and_then(|payer| Some((payer, to.draw_other(payer, random)?))),
        };
        let (payer, payee) = accounts.expect("a flow has two different accounts");
        let (amount, id_bits) = (self.amount(random), random.random());
        let age = self.flow.age.map_or(Duration::ZERO, |age| random.random_range(age.low.0..=age.high.0));
        let transfer = Transfer {
            id: TransferId::new(step.began.minus(age), id_bits),
            from: if self.is_cashier { AccountId::cashier(book.currency, book.id(payee)) } else { book.id(payer) },
            to: book.id(payee),
            amount,
        };
        let fee = |_| Fee { to: book.id(to.draw_other(payer, random).unwrap_or(payee)), amount: self.flow.amount.low };
        let reference = || format!("order {:x}", step.seed).parse().expect("it is shorter than the limit");
        let (fees, reference) = ((0..self.flow.fees).map(fee).collect(), self.flow.reference.then(reference));
        let cap = self.flow.cap.map(|FlowCap { max, every }| Cap {
            name: "fares".parse().expect("it is shorter than the limit"),
            period: transfer.id.date().0 / 1000 / u64::from(every.get()),
            max,
        });
        let if_sequence = self.flow.if_sequence.map(|span| random.random_range(span.low..=span.high).into());
        let rules = Rules { if_sequence, up_to: self.flow.up_to, cap, closes: self.flow.closes, ..Rules::default() };
        Instruction { transfer, terms: Terms { fees, reference, ..Terms::default() }.with(rules) }
    }

    fn amount(&self, random: &mut SmallRng) -> Amount {
        let span = self.flow.amount;
        random.random_range(span.low.get()..=span.high.get()).try_into().expect("it lies between two amounts")
    }
}
