//! The idempotency keys of a load. They follow from the payer and the payee alone, so every run of every load has the
//! same ones, and the ledger itself tells a later run what an earlier one did.
//!
//! **Invariant:** the payments from one account to another take their keys in order, and a key is sent only once the one
//! before it is known to have an outcome. So one key at most has an unknown outcome, however many runs have been interrupted, and
//! whoever sends that key shuts out every delayed packet.

use types::{AccountId, Amount, Fact, Query, ReceiptId, Rejection, Transfer, TransferId};

use super::BulkError;
use crate::{Ask, Client, PayError, Reply, Wait, client::ask_all, ids::key_for};

/// So many credits are awaited at once. All may be for one node, which admits a third more.
const MAX_AWAITED_CREDITS: usize = 12 << 10;

/// A payee, and the receipt that is on its way there.
pub type Credit = (AccountId, ReceiptId);

/// The payments from one account to another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Series {
    pub from: AccountId,
    pub to: AccountId,
    /// How many of its keys are known to have an outcome.
    pub used: u32,
}

/// What is known of one payment.
#[derive(Clone, Copy)]
pub enum Payment {
    /// With the credit, unless that was part of the debit.
    Committed(Option<Credit>),
    /// It was rejected, or never sent, or another run took its key.
    NotMade,
    /// Its key is still unused, because its payee is in another shard.
    NeedsCourier,
}

impl Payment {
    pub fn credit(self) -> Option<Credit> {
        if let Payment::Committed(credit) = self { credit } else { None }
    }
}

impl Series {
    pub fn new(from: AccountId, to: AccountId) -> Series {
        Series { from, to, used: 0 }
    }

    /// Whether its key has the date that a load would give it.
    pub fn could_include(Transfer { id, from, to, .. }: Transfer) -> bool {
        id.date() == Series::new(from, to).key(0).date()
    }

    /// The payee's id dates it. A distributor funds its accounts in the order of their ids, so its keys are later than those that a shard has forgotten.
    fn key(self, place: u32) -> TransferId {
        let to = u128::from(self.to);
        let mut name = [0; 24];
        name[..4].copy_from_slice(b"load");
        name[4..20].copy_from_slice(&to.to_be_bytes());
        name[20..].copy_from_slice(&place.to_be_bytes());
        key_for(name, self.to.date_of_loads())
    }
}

/// Brings each series up to its first unused key, by exponential search. Gives the last payment that it passed in each.
pub async fn catch_up(client: &Client, series: &mut [Series]) -> Result<Vec<Payment>, BulkError> {
    let mut last = vec![Payment::NotMade; series.len()];
    let mut searches = Vec::from_iter((0..series.len()).map(|index| (index, 1)));
    while !searches.is_empty() {
        let ask = |&(index, step): &(usize, u32)| {
            let series = series[index];
            Ask::Search(Query::Outcome { payer: series.from, id: series.key(series.used + step - 1) })
        };
        let asks = Vec::from_iter(searches.iter().map(ask));
        for ((index, step), found) in searches.iter_mut().zip(ask_all!(client, asks, Reply::LookedUp)) {
            let Series { to, used, .. } = &mut series[*index];
            let Some(record) = found.map_err(|error| BulkError::LookUp(*to, error))? else {
                *step /= 2;
                continue;
            };
            (*used, *step) = (*used + *step, *step * 2);
            last[*index] = match record.fact {
                Fact::Debited(_, receipt) => Payment::Committed(receipt.map(|receipt| (*to, receipt))),
                _ => Payment::NotMade,
            };
        }
        searches.retain(|&(_, step)| step > 0);
    }
    Ok(last)
}

/// Pays each amount under the next key of its series. Another run may take the money or the key, and a payee may have been used
/// meanwhile. Neither is an error.
pub async fn pay_all(client: &Client, payments: &[(Series, Amount)]) -> Result<Vec<Payment>, BulkError> {
    let transfer = |&(series @ Series { from, to, used }, amount)| Transfer { id: series.key(used), from, to, amount };
    let transfers = Vec::from_iter(payments.iter().map(transfer));
    let outcomes = client.transfer_batch(&transfers, Wait::Committed).await.into_iter().zip(transfers);
    let payment = |(outcome, Transfer { to, .. })| match outcome {
        Ok(crate::Commit { receipt, .. }) => Ok(Payment::Committed(receipt.map(|receipt| (to, receipt)))),
        Err(
            PayError::Conflict
            | PayError::Rejected { reason: Rejection::InsufficientFunds { .. } | Rejection::SequenceMismatch, .. }
            | PayError::Rejected { replayed: true, .. },
        ) => Ok(Payment::NotMade),
        Err(PayError::Invalid(why)) if why == Transfer::NEEDS_COURIER => Ok(Payment::NeedsCourier),
        Err(error) => Err(BulkError::Fund(to, error)),
    };
    outcomes.map(payment).collect()
}

pub async fn await_credits(client: &Client, credits: Vec<Credit>) -> Result<(), BulkError> {
    for credits in credits.chunks(MAX_AWAITED_CREDITS) {
        let asks = credits.iter().map(|&(payee, receipt)| Ask::Settle { payee, receipt });
        ask_all!(client, asks, Reply::Settled).collect::<Result<(), _>>().map_err(BulkError::Settle)?;
    }
    Ok(())
}
