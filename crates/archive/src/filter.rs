//! Filters that rule out a row group for a payer's id, so that most ids which were never used need no row to be read.
//!
//! **Invariant:** a filter never rules out an id that has an outcome in its group. That would pay a transfer twice.
//! A refund's mark counts as an outcome of the refunder, under the id of the refunded payment.
//!
//! A group's ids are of two kinds. A *timely* id is dated no earlier than the group's first record. Only one or two files
//! have timely ids of any given date, so a Bloom filter that errs once in a hundred is good enough. A *late* id is older.
//! Every file of the last hours may have late ids around a given date, so one look-up can test hundreds of files. Late
//! ids are therefore listed by fingerprints, which almost never err, and are kept in the file's index.
//!
//! Files are kept for ever, so the hashes are fixed and have no secret. A caller who makes ids collide only causes reads.

use std::ops::RangeInclusive;

use ledger::{AccountId, Record, Timestamp, TransferId};
use parquet::bloom_filter::Sbbf;
use serde::{Deserialize, Serialize};

/// Gives 1.3% false positives.
const BLOOM_BITS_PER_ID: usize = 10;
/// Parquet's split-block Bloom filter is made of blocks of this size.
pub const BLOOM_BLOCK_BYTES: usize = 32;

pub type Fingerprint = [u8; 4];

/// What a file's index says about the ids of one group's debits and rejections.
#[derive(Serialize, Deserialize)]
pub struct Ids {
    dates: Option<RangeInclusive<Timestamp>>,
    first_timely_date: Timestamp,
    /// In order.
    late: Vec<Fingerprint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Absent,
    Likely,
    AskBloomFilter,
}

/// The timely ids of one group.
pub struct BloomFilter(Sbbf);

/// Describes a group's ids for the index, and gives the bytes of its Bloom filter.
pub fn build<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> (Ids, Vec<u8>) {
    let first_timely_date = records.clone().map(|record| record.at).min().unwrap_or_default();
    let (mut oldest, mut newest) = (Timestamp(u64::MAX), Timestamp(0));
    let (mut timely, mut late) = (Vec::with_capacity(records.size_hint().0), Vec::new());
    for Record { transfer, .. } in records.filter(|record| record.is_keyed()) {
        (oldest, newest) = (oldest.min(transfer.id.date()), newest.max(transfer.id.date()));
        let key = key(transfer.from, transfer.id);
        if transfer.id.date() < first_timely_date { late.push(fingerprint(&key)) } else { timely.push(key) }
    }
    late.sort_unstable();
    (Ids { dates: (oldest <= newest).then_some(oldest..=newest), first_timely_date, late }, bloom(timely.into_iter()))
}

/// The bytes of a Bloom filter of these keys.
pub fn bloom<const N: usize>(keys: impl ExactSizeIterator<Item = [u8; N]>) -> Vec<u8> {
    let blocks = (keys.len() * BLOOM_BITS_PER_ID).div_ceil(8 * BLOOM_BLOCK_BYTES).max(1);
    let (mut bloom, mut bytes) = (Sbbf::new(&vec![0; blocks * BLOOM_BLOCK_BYTES]), Vec::new());
    keys.for_each(|key| bloom.insert(&key[..]));
    bloom.write_bitset(&mut bytes).expect("a filter could not be written to memory");
    bytes
}

impl Ids {
    pub fn test(&self, payer: AccountId, id: TransferId) -> Verdict {
        if !self.dates.as_ref().is_some_and(|dates| dates.contains(&id.date())) {
            Verdict::Absent
        } else if id.date() >= self.first_timely_date {
            Verdict::AskBloomFilter
        } else if self.late.binary_search(&fingerprint_of(payer, id)).is_ok() {
            Verdict::Likely
        } else {
            Verdict::Absent
        }
    }

    /// The date before which an id is late, and the fingerprints of those that are.
    pub fn late(&self) -> (Timestamp, &[Fingerprint]) {
        (self.first_timely_date, &self.late)
    }

    pub fn memory(&self) -> usize {
        size_of_val(&self.late[..])
    }
}

impl BloomFilter {
    pub fn new(bytes: &[u8]) -> BloomFilter {
        BloomFilter(Sbbf::new(bytes))
    }

    pub fn may_hold(&self, payer: AccountId, id: TransferId) -> bool {
        self.0.check(&key(payer, id)[..])
    }

    pub fn memory(&self) -> usize {
        self.0.num_blocks() * BLOOM_BLOCK_BYTES
    }
}

fn key(payer: AccountId, id: TransferId) -> [u8; 32] {
    let mut key = [0; 32];
    key[..16].copy_from_slice(&u128::from(payer).to_be_bytes());
    key[16..].copy_from_slice(&u128::from(id).to_be_bytes());
    key
}

pub fn fingerprint_of(payer: AccountId, id: TransferId) -> Fingerprint {
    fingerprint(&key(payer, id))
}

fn fingerprint(key: &[u8; 32]) -> Fingerprint {
    crc32fast::hash(key).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use ledger::{Amount, Fact, Rejection, Transfer};

    use super::*;

    fn rejection(payer: u128, date: u64, at: u64) -> Record {
        let id = TransferId::new(Timestamp(date), 0);
        let transfer = Transfer { id, from: payer.into(), to: 1.into(), amount: Amount::MAX };
        Record::new(Timestamp(at), transfer, Fact::Rejected(Rejection::UnknownPayer))
    }

    fn may_hold((ids, bloom): &(Ids, Vec<u8>), Transfer { from, id, .. }: Transfer) -> bool {
        match ids.test(from, id) {
            Verdict::AskBloomFilter => BloomFilter::new(bloom).may_hold(from, id),
            verdict => verdict == Verdict::Likely,
        }
    }

    #[test]
    fn no_group_of_three_rules_out_its_own_ids_whatever_their_dates() {
        let records = Vec::from_iter((0..2 * 4 * 4).map(|n| rejection(u128::from(n / 16), n / 4 % 4, n % 4)));
        for n in 0..records.len().pow(3) {
            let group = [0, 1, 2].map(|place| records[n / records.len().pow(place) % records.len()].clone());
            let filters = build(group.iter());
            assert!(group.iter().all(|record| may_hold(&filters, record.transfer)), "{group:?}");
        }
    }

    #[test]
    fn few_unused_timely_ids_pass_and_no_late_ones() {
        let filters = build(Vec::from_iter((0..4000).map(|n| rejection(n.into(), n, 2000))).iter());
        let passes =
            |date: u64| (5000..105_000).filter(|&payer| may_hold(&filters, rejection(payer, date, 0).transfer)).count();
        assert!(passes(3000) < 2000, "{}", passes(3000));
        assert_eq!(passes(1000), 0);
    }

    /// A new version of a library that hashed otherwise would rule out the used ids of every older file.
    #[test]
    fn the_hashes_never_change() {
        let (ids, bloom) = build([rejection(7, 1, 2), rejection(7, 2, 2)].iter());
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(hex(ids.late.as_flattened()), "5d64f664");
        assert_eq!(hex(&bloom), "0000800008000000000008000000800040000000000002000000000220000000");
    }
}
