//! Before format 7, a cashier judged a top-up's key without a claim at its [register](AccountId::register). Such a key is *unclaimed*.
//! No new one arises, so one date bounds them all, and a key that is dated later needs only its claim.
//!
//! **Invariant:** every unclaimed key of the whole ledger is dated before a shard's *horizon*. That moves with the
//! shard's keys, as a cursor does.

use crate::{Absence, AccountId, Applied, Key, Prefix, Refusal, Shard, Stream, Timestamp, TransferId, books::Books};

/// The cursor of this stream is 1 more than the horizon, or 0 where that is unknown. Since format 7.
const HORIZON: Stream = Stream(Key(u64::MAX - 58));

impl Shard {
    /// For the first shard of a ledger that is founded in format 7 or later.
    pub fn without_unclaimed_keys(mut self) -> Shard {
        self.cursors.raise(HORIZON, Prefix::ROOT, 1);
        self
    }

    /// The horizon, if this cashier's keys have one.
    pub fn horizon(&self, cashier: AccountId) -> Option<Timestamp> {
        self.cursors.get(HORIZON, cashier.key()).checked_sub(1).map(Timestamp)
    }

    /// No cashier under this prefix, of any currency, has used a key with a later date. It walks all that their buckets hold.
    pub fn latest_key_of_cashiers(&self, under: Prefix) -> Timestamp {
        let buckets = self.store.keyed_buckets().filter(|&(key, _)| {
            Prefix::of(key, AccountId::CASHIER_DEPTH).first() == key && self.store.prefix_of(key).overlaps(under)
        });
        let dates = buckets.flat_map(|(_, bucket)| {
            let accounts = bucket.accounts_in(0..bucket.account_count() as u32).map(|it| it.account);
            let floors = accounts.filter(|it| it.id.is_cashier()).map(|it| it.floor);
            let records = bucket.history.range(bucket.history.positions()).map(|(_, record, _)| record);
            let remembered = records.filter(|it| it.is_keyed() && it.account().is_cashier()).map(|it| it.id().date());
            floors.chain(remembered).chain([bucket.header.floor])
        });
        dates.max().unwrap_or_default()
    }

    /// Those of this cashier's fellows under the prefix which have used the key, or may have and have forgotten it.
    pub fn cashiers_that_may_know(&self, under: Prefix, cashier: AccountId, id: TransferId) -> Vec<AccountId> {
        let may_know = |&it: &AccountId| it != cashier && !self.is_new(it, id, Absence::default());
        cashier.fellow_cashiers(under).filter(may_know).collect()
    }
}

impl Books<'_> {
    pub(crate) fn set_horizon(&mut self, horizon: Timestamp) -> Result<Applied, Refusal> {
        self.cursors.raise(HORIZON, self.served, horizon.0.saturating_add(1));
        Ok(Applied::Done)
    }
}
