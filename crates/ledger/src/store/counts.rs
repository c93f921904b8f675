//! The running totals of a store. They are derived, and never copied.

use super::{
    Bucket,
    footprint::{
        ACCOUNT_BYTES, COPIED_ACCOUNT_BYTES, COPIED_FINGERPRINT_BYTES, LONG_ID_BYTES, RECORD_BYTES, SUM_BYTES,
    },
};

/// A parcel's records take no more than this, which is half of the longest frame.
const MAX_PACKED_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub accounts: u64,
    /// Those of them whose ids have over 64 bits.
    pub long_ids: u64,
    /// The currencies that each bucket has beyond its first.
    pub more_sums: u64,
    /// The memory of their holds, freezes, caps and pockets, in bytes.
    pub restrictions: u64,
    /// Likewise of their labels.
    pub labels: u64,
    /// Likewise of the labels in its records.
    pub past_labels: u64,
    pub receipts: u64,
    /// The weight of the receipts' terms, in records.
    pub receipt_terms: u64,
    /// This and the next include the weight of the records' terms.
    pub records: u64,
    pub unarchived: u64,
    /// Records added since this store was made, whether or not they are still in it.
    pub appended: u64,
    /// Those of forgotten ids, and one more for each bucket that keeps them.
    pub fingerprints: u64,
    /// The most memory that one account's restrictions or labels have taken, in bytes.
    pub largest: u64,
}

impl Counts {
    pub fn size(&self) -> u64 {
        let more = LONG_ID_BYTES * self.long_ids + SUM_BYTES * self.more_sums + self.restrictions + self.labels;
        self.accounts + more / ACCOUNT_BYTES
    }

    pub fn weighed_receipts(&self) -> u64 {
        self.receipts + self.receipt_terms
    }

    pub fn copy_bytes(&self) -> u64 {
        COPIED_ACCOUNT_BYTES * self.accounts
            + LONG_ID_BYTES * self.long_ids
            + self.copied_beside_accounts()
            + RECORD_BYTES as u64 * (self.records + self.weighed_receipts())
            + COPIED_FINGERPRINT_BYTES * self.fingerprints
    }

    /// It goes by the mean for the time that a step takes, and by the largest for the frame, since a caller can crowd one bucket.
    pub fn records_to_pack(&self, plain: u32) -> u32 {
        let usual = (RECORD_BYTES as u64 * (self.accounts + self.records) - self.past_labels).max(1);
        let share = usual as f64 / (usual + self.copied_beside_accounts() + self.past_labels) as f64;
        plain.min((f64::from(plain) * share).ceil() as u32).min((MAX_PACKED_BYTES / self.largest.max(1)) as u32)
    }

    /// Restrictions are mostly padding and indexes, and labels mostly text.
    fn copied_beside_accounts(&self) -> u64 {
        self.restrictions / 3 * 2 + self.labels
    }

    pub(super) fn add_history(&mut self, bucket: &Bucket) {
        self.records += bucket.records();
        self.past_labels += bucket.history.terms.label_bytes;
        self.unarchived += bucket.unarchived();
    }

    pub(super) fn subtract_history(&mut self, bucket: &Bucket) {
        self.records -= bucket.records();
        self.past_labels -= bucket.history.terms.label_bytes;
        self.unarchived -= bucket.unarchived();
    }

    pub(super) fn subtract(&mut self, bucket: &Bucket) {
        self.accounts -= bucket.accounts.len() as u64;
        self.long_ids -= bucket.long_ids;
        self.more_sums -= bucket.more_sums;
        self.receipts -= bucket.outboxes.values().map(|outbox| outbox.len() as u64).sum::<u64>();
        self.receipt_terms -= bucket.receipt_terms;
        self.restrictions -= bucket.restricted.bytes;
        self.labels -= bucket.labelled.bytes;
        self.fingerprints -= bucket.fingerprints.as_ref().map_or(0, |it| 1 + it.len());
        self.subtract_history(bucket);
    }
}
