//! Receipts carry credits between shards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Currency, Key, Prefix, Terms, TransferId, Words};

/// A numbered series of receipts, named for the key that it is filed under: the lowest key of the shard that
/// writes it. It moves with that key and keeps counting for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream(#[serde(with = "crate::key::boundary")] pub Key);

impl Stream {
    /// No shard has an odd lowest key. The cursors of such streams keep other numbers that must move with the keys.
    pub fn carries_receipts(self) -> bool {
        self.0.0.is_multiple_of(2)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReceiptId {
    pub stream: Stream,
    /// From 1.
    pub number: u64,
}

/// Money that has left its payer. It names no shard or epoch, so it cannot point at a retired one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub number: u64,
    pub transfer: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
    pub currency: Currency,
}

impl Receipt {
    /// Its [digest](crate::digest()).
    #[inline(always)]
    pub fn digest(&self) -> u64 {
        let ([id, from, to], mut words) =
            ([self.transfer.into(), self.from.into(), u128::from(self.to)], Words::default());
        words.push(self.number).push(size_of::<TransferId>() as u64).push(id as u64).push((id >> 64) as u64);
        words.push((from >> 64) as u64).push(from as u64).push((to >> 64) as u64).push(to as u64);
        words.push(self.amount.get()).push(u32::from(self.currency).into()).finish()
    }
}

/// "Every receipt of this stream up to this number has been credited." Once that is true it stays true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub stream: Stream,
    pub through: u64,
}

/// "Of this stream, here is every unacknowledged receipt under this prefix, with a number above `after` and up to `through`."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub stream: Stream,
    pub prefix: Prefix,
    /// 0, or the `through` of an earlier delivery that has not been answered yet.
    pub after: u64,
    pub through: u64,
    pub receipts: Vec<Receipt>,
    /// By number, for those of the receipts that have terms.
    pub terms: BTreeMap<u64, Terms>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipts_digest_is_that_of_what_it_serializes() {
        let [transfer, from, to] = [1u128 << 64 | 2, 3 << 64 | 4, 5 << 64 | 6];
        let (amount, currency) = (Amount::MAX, "PNY".parse().unwrap());
        let receipt =
            Receipt { number: 7, transfer: transfer.into(), from: from.into(), to: to.into(), amount, currency };
        assert_eq!(receipt.digest(), crate::digest(&receipt));
    }
}
