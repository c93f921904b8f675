//! Runs: consecutive accounts or records of one bucket, as a copy carries them.
//!
//! Nearly all of a copy is accounts and history, and a [`Change`](super::Change) for each would cost several times as
//! much. A run names its bucket once. Its records are the bytes that the history holds, and its accounts are packed in
//! much the same way.
//!
//! **Invariant:** a run is not trusted. Each item is checked and then stored through the editor, so the bucket's digest
//! is worked out afresh from what the receiver holds.

use super::{
    Store, StoredAccount, StoredRecord,
    tape::{self, LONGEST_ROW},
};
use crate::{Invalid, Key};

/// An account as numbers. Each is XORed with the previous account's where that is likely to be the same.
type Fields = [u64; 8];
const SHARED_FIELDS: Fields = [u64::MAX, 0, u64::MAX, 0, u64::MAX, 0, 0, u64::MAX];

/// A packed account is half a byte for the length of each number, and then the numbers.
const LONGEST_ACCOUNT: usize = 4 + 8 * 8;

const DAMAGED: Invalid = Invalid("a run in a copy could not be decoded");
const MISPLACED: Invalid = Invalid("a run in a copy does not continue its bucket");

pub(super) fn pack_accounts(accounts: impl ExactSizeIterator<Item = StoredAccount>, out: &mut Vec<u8>) {
    let (mut end, mut previous) = (out.len(), Fields::default());
    out.resize(end + accounts.len() * LONGEST_ACCOUNT, 0);
    for account in accounts {
        let room: &mut [u8; LONGEST_ACCOUNT] = out[end..].first_chunk_mut().expect("a run outgrew its buffer");
        let (fields, mut lengths, mut used) = (account.fields(), 0u32, 4);
        for place in 0..fields.len() {
            let number = fields[place] ^ previous[place] & SHARED_FIELDS[place];
            let length = 8 - number.leading_zeros() / 8;
            room[used..used + 8].copy_from_slice(&number.to_le_bytes());
            lengths |= length << (4 * place);
            used += length as usize;
        }
        room[..4].copy_from_slice(&lengths.to_le_bytes());
        (end, previous) = (end + used, fields);
    }
    out.truncate(end);
}

impl Store {
    /// Appends a run of `count` accounts to this key's bucket, and returns the bytes after it. The run starts at slot
    /// `first`, of the `total` that the source has.
    pub(super) fn absorb_accounts<'a>(
        &mut self,
        key: Key,
        [first, count, total]: [u32; 3],
        mut bytes: &'a [u8],
    ) -> Result<&'a [u8], Invalid> {
        if self.bucket(key).map_or(0, |bucket| bucket.accounts.len()) != first as usize {
            return Err(MISPLACED);
        }
        let (bucket, mut editor, mut fields) = (self.prefix_of(key), self.edit(key), Fields::default());
        editor.expect_accounts(total);
        for _ in 0..count {
            let used = with_room(bytes, |room| unpack_fields(room, &mut fields));
            let account = StoredAccount::from_fields(fields)
                .filter(|account| bucket.contains(account.id.key()))
                .ok_or(DAMAGED)?;
            bytes = bytes.get(used..).ok_or(DAMAGED)?;
            editor.open(account);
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

/// Replaces the previous account's fields with the next's, and returns the length of that.
#[inline(always)]
fn unpack_fields(room: &[u8; LONGEST_ACCOUNT], fields: &mut Fields) -> usize {
    let (lengths, mut used) = (u32::from_le_bytes([room[0], room[1], room[2], room[3]]), 4);
    for (place, field) in fields.iter_mut().enumerate() {
        let length = (lengths >> (4 * place) & 0xf).min(8) as usize;
        let word = u64::from_le_bytes(*room[used..].first_chunk().expect("a number runs past its buffer"));
        *field = word & tape::MASKS[length] ^ *field & SHARED_FIELDS[place];
        used += length;
    }
    used
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        HashSecret, mix,
        store::accounts::{MAX_DATE, MAX_NUMBER},
    };

    /// Its numbers have every length, and those that a run shares between neighbours sometimes repeat.
    fn account(number: u64) -> StoredAccount {
        let draw =
            |field: u64, max: u64| (mix(number / (1 + field % 2) * 8 + field) & max) >> (mix(number ^ field) % 64);
        let fields = [u64::MAX, u64::MAX, 0, u32::MAX.into(), u64::MAX, MAX_NUMBER, MAX_NUMBER, MAX_DATE];
        let mut fields: Fields = std::array::from_fn(|field| draw(field as u64, fields[field]));
        (fields[1], fields[2]) = (mix(number), 2_000 + number % 3);
        StoredAccount::from_fields(fields).unwrap()
    }

    fn packed(numbers: std::ops::Range<u32>) -> Vec<u8> {
        let mut bytes = Vec::new();
        pack_accounts(numbers.map(|number| account(number.into())), &mut bytes);
        bytes
    }

    #[test]
    fn accounts_of_every_size_arrive_whole_and_can_be_found() {
        let mut store = Store::new(0, HashSecret::new(1));
        for first in (0..20_000).step_by(500) {
            let bytes = packed(first..first + 500);
            assert_eq!(store.absorb_accounts(Key(0), [first, 500, 20_000], &bytes), Ok(&[][..]));
        }
        assert!((0..20_000).map(account).all(|account| store.account(account.id) == Some(account)));
    }

    #[test]
    fn a_run_that_is_short_or_out_of_place_is_refused() {
        let (bytes, empty) = (packed(0..50), |depth| Store::new(depth, HashSecret::new(1)));
        assert_eq!(empty(0).absorb_accounts(Key(0), [0, 50, 50], &bytes[..bytes.len() - 1]), Err(DAMAGED));
        assert_eq!(empty(0).absorb_accounts(Key(0), [1, 50, 51], &bytes), Err(MISPLACED));
        assert_eq!(empty(1).absorb_accounts(Key(0), [0, 50, 50], &bytes), Err(DAMAGED), "some are of the other bucket");
    }
}
