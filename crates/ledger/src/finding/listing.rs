//! Lists accounts in key order. A bucket keeps its own in the order of their opening, so each is sorted as it is reached.

use super::{MAX_COST, PASSED_PER_COST};
use crate::{
    AccountScan, AccountSlice, Key, Labelling, ListCursor, Listed, Prefix, Shard,
    store::{Bucket, Found},
};

/// The most accounts of one bucket that an answer scans. A ledger of 250 million has about so many in each.
const MAX_SLOTS: u32 = 16_384;
/// So many bytes of labels take as long to copy, encode and send as an account does.
const LABEL_BYTES_PER_COST: usize = 64;

impl Shard {
    pub(super) fn list(&self, scan: &AccountScan, served: Prefix, cost: &mut u32) -> AccountSlice {
        let (limit, last) = (usize::from(scan.limit.clamp(1, AccountScan::MAX_LIMIT)), scan.last.min(served.last()));
        let after = |key: Key| (key < scan.last).then(|| ListCursor::before(Key(key.0 + 1)));
        let mut slice = AccountSlice { accounts: Vec::new(), next: after(last), more_slots: None };
        let mut from = Some(scan.from.key);
        while let Some((key, bucket)) = from.and_then(|from| self.store.first_bucket(served, from))
            && key <= last
        {
            let (count, end) = (bucket.account_count() as u32, self.store.prefix_of(key).last().min(last));
            let is_first = key <= scan.from.key;
            if !is_first && (count > MAX_SLOTS || *cost >= MAX_COST) {
                slice.next = Some(ListCursor::before(key));
                break;
            }
            let first_slot = if is_first { scan.slot.min(count) } else { 0 };
            let slots = first_slot..count.min(first_slot.saturating_add(MAX_SLOTS));
            slice.more_slots = (slots.end < count).then_some(slots.end);
            *cost += 1 + slots.len() as u32 / PASSED_PER_COST;
            for found in self.first_of(bucket, slots, scan, limit - slice.accounts.len() + 1) {
                if slice.accounts.len() == limit || *cost >= 2 * MAX_COST && !slice.accounts.is_empty() {
                    slice.next = Some(ListCursor::of(found.account.id));
                    return slice;
                }
                let labelling = self.labelling(found.account.id);
                let account = self.store.show(found);
                let pockets = self.pockets(&account);
                *cost += 1 + (pockets.len() + labelling.labels.bytes() / LABEL_BYTES_PER_COST) as u32;
                slice.accounts.push(Listed { account, pockets, labelling, past: None });
            }
            // The other slices of this bucket must be merged with this one, so none may go beyond it.
            if count > MAX_SLOTS {
                slice.next = after(end);
                break;
            }
            from = (end < last).then(|| Key(end.0 + 1));
        }
        slice
    }

    /// The first so many accounts in these slots that the scan asks for, in order.
    fn first_of(&self, bucket: &Bucket, slots: std::ops::Range<u32>, scan: &AccountScan, count: usize) -> Vec<Found> {
        let (place, none) = (|it: &Found| ListCursor { key: it.key, id: it.account.id }, Labelling::default());
        let is_wanted = |it: &Found| {
            let labels = scan.filter.label.as_ref().and_then(|_| self.store.labels(it.account.id));
            place(it) >= scan.from
                && it.key <= scan.last
                && scan.filter.admits(it.account.currency, labels.map_or(&none, |it| &it.labelling))
        };
        let mut wanted = Vec::from_iter(bucket.accounts_in(slots).filter(is_wanted));
        if wanted.len() > count {
            wanted.select_nth_unstable_by_key(count, place);
            wanted.truncate(count);
        }
        wanted.sort_unstable_by_key(place);
        wanted
    }
}
