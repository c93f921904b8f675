//! Runs: consecutive accounts or records of one bucket, as a copy carries them.
//!
//! Nearly all of a copy is accounts and history, and a [`Change`](super::Change) for each would cost several times as
//! much. A run names its bucket once. Its records and its accounts are the bytes that they are stored in, so packing one
//! is little more than copying them.
//!
//! **Invariant:** a run is not trusted. Each item is checked and then stored through the editor, so the bucket's digest
//! is worked out afresh from what the receiver holds.

use super::{
    Store, StoredAccount, StoredRecord,
    accounts::Base,
    chunks::{self, Copied},
    tape::{self, LONGEST_ROW},
};
use crate::{Invalid, Key};

const DAMAGED: Invalid = Invalid("a run in a copy could not be decoded");
const MISPLACED: Invalid = Invalid("a run in a copy does not continue its bucket");

impl Store {
    /// Appends a run of `count` accounts to this key's bucket, and returns the bytes after it. The run starts at slot
    /// `first`, of the `total` that the source has.
    pub(super) fn absorb_accounts<'a>(
        &mut self,
        key: Key,
        base: Base,
        [first, count, total]: [u32; 3],
        mut bytes: &'a [u8],
    ) -> Result<&'a [u8], Invalid> {
        let held = self.bucket(key).map(|bucket| &bucket.accounts).filter(|accounts| accounts.len() > 0);
        if held.map_or((0, base), |accounts| (accounts.len(), accounts.base())) != (first as usize, base) {
            return Err(MISPLACED);
        }
        let (bucket, mut editor, mut accounts) = (self.prefix_of(key), self.edit(key), Vec::new());
        editor.expect_accounts(total);
        for part in chunks::parts(first as usize..first as usize + count as usize) {
            let rows = Copied::take(&mut bytes, part.len()).ok_or(DAMAGED)?;
            accounts.clear();
            for row in rows.rows() {
                let account = StoredAccount::from_fields(base.xor(row));
                accounts.push(account.filter(|account| bucket.contains(account.id.key())).ok_or(DAMAGED)?);
            }
            editor.open_copied(base, rows, &accounts);
        }
        Ok(bytes)
    }

    /// Likewise for records, from position `first`.
    pub(super) fn absorb_records<'a>(
        &mut self,
        key: Key,
        first: u64,
        count: u32,
        mut bytes: &'a [u8],
    ) -> Result<&'a [u8], Invalid> {
        if self.bucket(key).map_or(0, |bucket| bucket.history.positions().end) != first {
            return Err(MISPLACED);
        }
        let (bucket, mut editor) = (self.prefix_of(key), self.edit(key));
        editor.expect_records(count);
        for _ in 0..count {
            let (row, used) = with_room::<LONGEST_ROW, _>(bytes, |room| (tape::unpack(room), usize::from(room[0])));
            let record = StoredRecord::checked(row).filter(|record| bucket.contains(record.account().key()));
            bytes = bytes.get(used..).filter(|_| used > 0).ok_or(DAMAGED)?;
            editor.append(&record.ok_or(DAMAGED)?);
        }
        Ok(bytes)
    }
}

/// The bytes after a run of accounts.
pub(super) fn skip_accounts(first: u32, count: u32, mut bytes: &[u8]) -> Result<&[u8], Invalid> {
    for part in chunks::parts(first as usize..first as usize + count as usize) {
        Copied::take(&mut bytes, part.len()).ok_or(DAMAGED)?;
    }
    Ok(bytes)
}

/// The bytes after a run of records, each of which begins with its length.
pub(super) fn skip_records(count: u32, bytes: &[u8]) -> Result<&[u8], Invalid> {
    (0..count).try_fold(bytes, |bytes, _| bytes.get(usize::from(*bytes.first()?)..)).ok_or(DAMAGED)
}

/// Shows `read` the first `N` bytes, padded with zeros if there are fewer.
#[inline(always)]
fn with_room<const N: usize, T>(bytes: &[u8], read: impl FnOnce(&[u8; N]) -> T) -> T {
    let mut padded;
    read(match bytes.first_chunk() {
        Some(room) => room,
        None => {
            padded = [0; N];
            padded[..bytes.len()].copy_from_slice(bytes);
            &padded
        }
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::{
        HashSecret, mix,
        store::accounts::{MAX_DATE, MAX_NUMBER},
    };

    /// Its numbers have every length, and some are the same as a neighbour's.
    fn account(number: u64) -> StoredAccount {
        let draw =
            |field: u64, max: u64| (mix(number / (1 + field % 2) * 8 + field) & max) >> (mix(number ^ field) % 64);
        let fields = [u64::MAX, u64::MAX, 0, u32::MAX.into(), u64::MAX, MAX_NUMBER, MAX_NUMBER, MAX_DATE];
        let mut fields: chunks::Row = std::array::from_fn(|field| draw(field as u64, fields[field]));
        (fields[1], fields[2]) = (mix(number), 2_000 + number % 3);
        StoredAccount::from_fields(fields).unwrap()
    }

    fn empty(depth: u8) -> Store {
        Store::new(depth, HashSecret::new(1))
    }

    fn holding(accounts: impl Iterator<Item = StoredAccount>) -> Store {
        let mut store = empty(0);
        accounts.for_each(|account| _ = store.edit(Key(0)).open(account));
        store
    }

    fn run_of(store: &Store, slots: Range<u32>) -> (Base, Vec<u8>) {
        let (accounts, mut bytes) = (&store.bucket(Key(0)).unwrap().accounts, Vec::new());
        accounts.copy(slots, &mut bytes);
        (accounts.base(), bytes)
    }

    #[test]
    fn accounts_of_every_size_arrive_whole_and_can_be_found() {
        let (source, mut store) = (holding((0..20_000).map(account)), empty(0));
        for first in (0..20_000).step_by(500) {
            let (base, bytes) = run_of(&source, first..first + 500);
            assert_eq!(store.absorb_accounts(Key(0), base, [first, 500, 20_000], &bytes), Ok(&[][..]));
        }
        assert!((0..20_000).map(account).all(|account| store.account(account.id) == Some(account)));
        assert_eq!(store.digest(), source.digest());
    }

    #[test]
    fn an_accounts_digest_is_that_of_what_it_serializes() {
        assert!((0..2_000).map(account).all(|account| account.digest() == crate::digest(&account)));
        assert!((0..2_000).map(account).any(|account| account.file.is_none()));
    }

    /// Every replica must pack the same parcels, though one that was restored from a snapshot has seen fewer values.
    #[test]
    fn a_run_does_not_depend_on_what_the_accounts_once_held() {
        let poor = |number| StoredAccount { balance: number, ..account(number) };
        let mut once_rich = holding((0..200).map(|number| StoredAccount { balance: MAX_NUMBER, ..poor(number) }));
        for account in (0..200).map(poor) {
            let found = once_rich.find(account.id).unwrap();
            once_rich.edit(Key(0)).update(&found, &account);
        }
        assert_eq!(run_of(&once_rich, 10..190).1, run_of(&holding((0..200).map(poor)), 10..190).1);
    }

    #[test]
    fn a_run_that_is_short_or_out_of_place_is_refused() {
        let source = holding((0..100).map(account));
        let (base, bytes) = run_of(&source, 0..50);
        assert_eq!(empty(0).absorb_accounts(Key(0), base, [0, 50, 50], &bytes[..bytes.len() - 1]), Err(DAMAGED));
        assert_eq!(empty(0).absorb_accounts(Key(0), base, [1, 50, 51], &bytes), Err(MISPLACED));
        let of_other_bucket = empty(1).absorb_accounts(Key(0), base, [0, 50, 50], &bytes);
        assert_eq!(of_other_bucket, Err(DAMAGED));

        let (base, bytes) = run_of(&source, 50..100);
        let of_other_base = holding((1..51).map(account)).absorb_accounts(Key(0), base, [50, 50, 100], &bytes);
        assert_eq!(of_other_base, Err(MISPLACED));
    }
}
