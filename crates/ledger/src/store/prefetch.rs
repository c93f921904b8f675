//! Reads what a batch will need before it is applied, so that the processor fetches it all at once.
//!
//! An account is half a dozen dependent loads from memory, and waiting for them in turn was half the cost of a payment.
//! The processor looks only a few hundred instructions ahead, so each loop here is short, and goes one or two loads
//! further than the one before. Nothing here changes anything.

use std::hint::black_box;

use super::{Bucket, Store, index::Probe};
use crate::{AccountId, TransferId};

/// Accounts to prefetch at once: enough to keep memory busy, and few enough to stay in the cache.
pub(crate) const PREFETCHED: usize = 32;

impl Store {
    /// For reading these accounts.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        load_accounts(&self.filed(accounts));
    }

    /// For changing them, and adding to their history.
    pub fn prefetch_changes(&self, accounts: impl Iterator<Item = AccountId>) {
        let filed = self.filed(accounts);
        each(&filed, |id, bucket| (bucket.unarchived(), self.digests[self.number(id.key())]));
        load_accounts(&filed);
        each(&filed, |_, bucket| bucket.accounts.balances.first().copied());
        each(&filed, |_, bucket| bucket.history.touch_end());
    }

    /// For looking up these payers' ids, and remembering them.
    pub fn prefetch_outcomes(&self, ids: impl Iterator<Item = (AccountId, TransferId)>) {
        load_places(ids.filter_map(|(payer, id)| self.bucket(payer.key())?.history.outcome_place(payer, id)));
    }

    fn filed(&self, accounts: impl Iterator<Item = AccountId>) -> Vec<(AccountId, &Bucket)> {
        let mut filed = Vec::with_capacity(2 * PREFETCHED);
        filed.extend(accounts.filter_map(|id| Some((id, self.bucket(id.key())?))));
        filed
    }
}

pub(super) fn load_places<'a, T: Copy + 'a>(probes: impl Iterator<Item = Probe<'a, T>>) {
    let mut places = Vec::with_capacity(PREFETCHED);
    places.extend(probes);
    places.iter().for_each(|place| _ = black_box(place.touch_tags()));
    places.iter().for_each(|place| _ = black_box(place.touch_slots()));
}

fn load_accounts(filed: &[(AccountId, &Bucket)]) {
    each(filed, |_, bucket| bucket.accounts.touch());
    let hashes = Vec::from_iter(filed.iter().map(|&(id, bucket)| bucket.accounts.hash(id)));
    load_places(filed.iter().zip(&hashes).filter_map(|((_, bucket), &hash)| bucket.accounts.probe(hash)));
    let slots = Vec::from_iter(filed.iter().zip(hashes).map(|((_, bucket), hash)| bucket.accounts.likely_slot(hash)));
    for ((_, bucket), slot) in filed.iter().zip(slots) {
        black_box(slot.map(|slot| bucket.accounts.touch_slot(slot)));
    }
}

fn each<T>(filed: &[(AccountId, &Bucket)], load: impl Fn(AccountId, &Bucket) -> T) {
    filed.iter().for_each(|&(id, bucket)| _ = black_box(load(id, bucket)));
}
