//! Accounts, and the hash that gives each its key.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use uuid::{Uuid, fmt::Hyphenated};

use crate::{Currency, Invalid, Key};

/// 128 bits chosen by the caller. Two words rather than a `u128`, whose alignment would pad every record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(u64, u64);

/// The high word of every reserve's id. It reads "RESERVE" in ASCII, and is no valid UUID version.
const RESERVES: u64 = 0x5245_5345_5256_0045;

impl AccountId {
    /// The account in which a currency's supply starts.
    pub fn reserve(currency: Currency) -> AccountId {
        AccountId(RESERVES, u32::from(currency).into())
    }

    /// Only the ledger opens these.
    pub fn is_reserve(self) -> bool {
        self.0 == RESERVES
    }

    /// `mix(mix(high) ^ low)`, over the id's two 64-bit halves. Stored data depends on this: it can never change.
    pub fn key(self) -> Key {
        Key(mix(mix(self.0) ^ self.1))
    }
}

/// One step of SplitMix64.
pub(crate) const fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

impl From<u128> for AccountId {
    fn from(id: u128) -> Self {
        AccountId((id >> 64) as u64, id as u64)
    }
}

impl From<AccountId> for u128 {
    fn from(id: AccountId) -> u128 {
        u128::from(id.0) << 64 | u128::from(id.1)
    }
}

impl FromStr for AccountId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        const MAX_DIGITS: usize = u128::MAX.ilog10() as usize + 1;
        let id = if text.len() <= MAX_DIGITS && text.bytes().all(|byte| byte.is_ascii_digit()) {
            text.parse().ok()
        } else {
            // Without its hyphens, a UUID that happened to have no letters would be read as another account's number.
            text.parse::<Hyphenated>().ok().map(|uuid| uuid.as_uuid().as_u128())
        };
        id.map(AccountId::from)
            .ok_or(Invalid("an account id is a UUID with its hyphens, or a decimal number below 2^128"))
    }
}

/// Small ids as numbers, others as UUIDs.
impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 == 0 { self.1.fmt(f) } else { Uuid::from_u64_pair(self.0, self.1).fmt(f) }
    }
}

impl fmt::Debug for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// An account as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub id: AccountId,
    pub currency: Currency,
    pub balance: u64,
    /// How many times the balance has changed. A reserve starts at 1: its supply is its first entry.
    pub sequence: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The values come from a separate implementation of the documented formula.
    #[test]
    fn keys_never_change() {
        let key = |id: &str| id.parse::<AccountId>().unwrap().key().to_string();
        assert_eq!(key("0"), "a706dd2f4d197e6f");
        assert_eq!(key("1001"), "dcd5b6702d42b3f2");
        assert_eq!(key("01a2f0c8-7b10-7c3e-9d41-5be0a6f2c917"), "42583917191d616c");
    }

    #[test]
    fn an_id_is_read_as_it_is_written() {
        let reserve = AccountId::reserve("PNY".parse().unwrap());
        for id in [0, 1001, u64::MAX.into(), 1 << 64, u128::MAX, reserve.into()].map(AccountId::from) {
            assert_eq!(id.to_string().parse(), Ok(id));
            assert_eq!(u128::from(id).to_string().parse(), Ok(id));
            assert_eq!(id.is_reserve(), id == reserve);
        }
        for text in ["", "-1", "+1", "1.0", "alice", "340282366920938463463374607431768211456"] {
            assert!(text.parse::<AccountId>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_uuid_needs_its_hyphens_and_nothing_around_it() {
        let uuid = Uuid::from_u128(0xabc);
        for text in [uuid.simple().to_string(), uuid.braced().to_string(), uuid.urn().to_string(), "0".repeat(40)] {
            assert!(text.parse::<AccountId>().is_err(), "{text}");
        }
    }
}
