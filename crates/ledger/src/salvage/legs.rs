//! The credits that a debit, or an outbox, says are owed.

use crate::{Currency, Fact, Receipt, ReceiptId, Record, Shard, Terms, Transfer};

/// What one payee is owed.
#[derive(Clone)]
pub(super) struct Leg {
    pub transfer: Transfer,
    pub terms: Terms,
    pub currency: Currency,
    pub receipt: Option<ReceiptId>,
}

impl Leg {
    pub fn of_credit(credit: &Record) -> Option<Leg> {
        let (transfer, terms) = (credit.transfer, credit.terms().clone());
        Some(Leg { transfer, terms, currency: credit.entry()?.currency, receipt: None })
    }

    pub fn unacknowledged(shard: &Shard) -> impl Iterator<Item = Leg> {
        shard.outboxes().flat_map(|(stream, outbox)| {
            outbox.after(0).map(move |&Receipt { number, transfer: id, from, to, amount, currency }| {
                let terms = outbox.terms.get(&number).map_or_else(Terms::default, |terms| Terms::clone(terms));
                Leg {
                    transfer: Transfer { id, from, to, amount },
                    terms,
                    currency,
                    receipt: Some(ReceiptId { stream, number }),
                }
            })
        })
    }
}

pub(super) fn legs(debit: &Record) -> Vec<Leg> {
    let Fact::Debited(entry, first) = debit.fact else { return Vec::new() };
    let legs = debit.terms().credits(debit.transfer).zip(0..).map(|((transfer, terms), place)| {
        let receipt = first.map(|first| ReceiptId { number: first.number + place, ..first });
        Leg { transfer, terms, currency: entry.currency, receipt }
    });
    legs.collect()
}
