//! Accounts, and the hash that gives each its key.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use uuid::{Uuid, fmt::Hyphenated};

use crate::{Currency, Invalid, Key, Prefix};

/// 128 bits chosen by the caller. Two words rather than a `u128`, whose alignment would pad every record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(u64, u64);

/// The high word of every reserve's id. It reads "RESERVE" in ASCII, and is no valid UUID version.
const RESERVES: u64 = 0x5245_5345_5256_0045;
/// Likewise for every cashier: "CASHIER".
const CASHIERS: u64 = 0x4341_5348_4945_0052;
/// Likewise for every logbook: "LOGBOOK".
const LOGBOOKS: u64 = 0x4c4f_4742_4f4f_004b;
/// Likewise for every loss account: "LOSSES".
const LOSSES: u64 = 0x4c4f_5353_4553_0000;
/// The top of every distributor's id, before its currency: "CASH".
const DISTRIBUTORS: u64 = 0x4341_5348;
/// The low word of a distributor's id is this, but for its last bits. It can never change, or a repeated load would pay
/// from other accounts, and so pay twice.
const DISTRIBUTOR_SALT: u64 = mix(mix(0) ^ 1);
/// The high word of every courier's id: "COURIER".
const COURIERS: u64 = 0x434f_5552_4945_0052;
/// Likewise for every register: "REGISTER".
const REGISTERS: u64 = 0x5245_4749_5354_4552;

impl AccountId {
    /// The length of the prefix that one cashier pays. It can never change, or a retried top-up would reach another payer.
    pub const CASHIER_DEPTH: u8 = 10;

    /// How many cashiers a currency has.
    pub const CASHIERS: u32 = 1 << AccountId::CASHIER_DEPTH;

    /// The length of the prefix that one courier pays. No shard has a longer one.
    pub const COURIER_DEPTH: u8 = 14;

    /// The account in which a currency's supply starts.
    pub fn reserve(currency: Currency) -> AccountId {
        AccountId(RESERVES, u32::from(currency).into())
    }

    /// The currency whose reserve this is, if it is one.
    pub fn reserved_currency(self) -> Option<Currency> {
        u32::try_from(self.1).ok().filter(|_| self.is_reserve())?.try_into().ok()
    }

    /// Only the ledger opens these.
    pub fn is_reserve(self) -> bool {
        self.0 == RESERVES
    }

    /// The account that pays this payee's top-ups in the reserve's place, so that they spread over the shards.
    ///
    /// It depends on nothing but its arguments, so every retry of a top-up reaches the same payer. Its key starts like the
    /// payee's, so with up to 1,024 even shards the two share one.
    pub fn cashier(currency: Currency, payee: AccountId) -> AccountId {
        AccountId::under(CASHIERS, Prefix::of(payee.key(), AccountId::CASHIER_DEPTH).first(), currency)
    }

    /// All of a currency's cashiers, in order of key.
    pub fn cashiers(currency: Currency) -> impl Iterator<Item = AccountId> {
        AccountId::under_each(CASHIERS, AccountId::CASHIER_DEPTH, currency)
    }

    /// The cashiers of this one's currency whose keys are under the prefix.
    pub fn fellow_cashiers(self, under: Prefix) -> impl Iterator<Item = AccountId> {
        let shift = 64 - AccountId::CASHIER_DEPTH;
        let rest = self.key().0 & u64::MAX >> AccountId::CASHIER_DEPTH;
        let keys = (under.first().0 >> shift..=under.last().0 >> shift).map(move |number| Key(number << shift | rest));
        keys.filter(move |&key| under.contains(key)).map(AccountId::with_key)
    }

    /// Some id that has this key. It is among those that are kept for cashiers.
    pub fn with_key(key: Key) -> AccountId {
        AccountId(CASHIERS, unmix(key.0) ^ mix(CASHIERS))
    }

    fn under_each(high: u64, depth: u8, currency: Currency) -> impl Iterator<Item = AccountId> {
        (0..1 << depth).map(move |number| AccountId::under(high, Key(number << (64 - depth)), currency))
    }

    /// The id with this high word whose key is a prefix, given by its `first` key, followed by the currency.
    fn under(high: u64, first: Key, currency: Currency) -> AccountId {
        AccountId(high, unmix(first.0 | u64::from(u32::from(currency))) ^ mix(high))
    }

    /// A cashier holds the reserve's money, so paying from it takes the same authority.
    pub fn is_cashier(self) -> bool {
        self.0 == CASHIERS
    }

    /// The id under which this key is claimed for one of the cashiers. It depends on their currency and the key alone, and that can
    /// never change. No account has it.
    pub fn register(cashier: AccountId, id: crate::TransferId) -> AccountId {
        let (id, rest) = (u128::from(id), u64::MAX >> AccountId::CASHIER_DEPTH);
        let key = mix(mix((id >> 64) as u64) ^ id as u64) & !rest | cashier.key().0 & rest;
        AccountId(REGISTERS, unmix(key) ^ mix(REGISTERS))
    }

    pub fn is_register(self) -> bool {
        self.0 == REGISTERS
    }

    /// The account by whose version a currency's refills number themselves. It holds no money.
    pub fn logbook(currency: Currency) -> AccountId {
        AccountId(LOGBOOKS, u32::from(currency).into())
    }

    pub fn is_logbook(self) -> bool {
        self.0 == LOGBOOKS
    }

    /// The account on which a salvage books what it cannot rebuild.
    pub fn loss(currency: Currency) -> AccountId {
        AccountId(LOSSES, u32::from(currency).into())
    }

    pub fn is_loss(self) -> bool {
        self.0 == LOSSES
    }

    /// The ids among which a load finds the accounts that carry the reserve's money to those that it funds.
    pub fn distributors(currency: Currency) -> impl Iterator<Item = AccountId> {
        let high = DISTRIBUTORS << 32 | u64::from(u32::from(currency));
        (0..=u16::MAX).map(move |number| AccountId(high, DISTRIBUTOR_SALT ^ u64::from(number)))
    }

    /// The distributors of a load among many shards, in order of key.
    pub fn couriers(currency: Currency) -> impl Iterator<Item = AccountId> {
        AccountId::under_each(COURIERS, AccountId::COURIER_DEPTH, currency)
    }

    /// It tests 80 bits, since some wallet's random id may well start with the same 32.
    pub fn is_distributor(self) -> bool {
        self.0 == COURIERS || self.0 >> 32 == DISTRIBUTORS && u16::try_from(self.1 ^ DISTRIBUTOR_SALT).is_ok()
    }

    /// The date in the keys of a load's payments to it. No clock can date a key that every run must agree on, so this is a time before 2005.
    pub fn date_of_loads(self) -> crate::Timestamp {
        crate::Timestamp(self.1 % (1 << 40))
    }

    /// Whether it is the reserve or works for it, so that to use it takes the same authority.
    pub fn serves_reserve(self) -> bool {
        self.is_reserve()
            || self.is_cashier()
            || self.is_logbook()
            || self.is_distributor()
            || self.is_loss()
            || self.is_register()
    }

    /// `mix(mix(high) ^ low)`, over the id's two 64-bit halves. Stored data depends on this: it can never change.
    #[inline]
    pub fn key(self) -> Key {
        Key(mix(mix(self.0) ^ self.1))
    }
}

/// One step of SplitMix64.
pub const fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// The inverse of [`mix`].
const fn unmix(word: u64) -> u64 {
    let word = (word ^ word >> 31 ^ word >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let word = (word ^ word >> 27 ^ word >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    (word ^ word >> 30 ^ word >> 60).wrapping_sub(0x9e37_79b9_7f4a_7c15)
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
        if let Some(code) = text.strip_prefix("reserve:") {
            return code.parse().map(AccountId::reserve);
        }
        if let Some(code) = text.strip_prefix("loss:") {
            return code.parse().map(AccountId::loss);
        }
        let id = if text.len() <= MAX_DIGITS && text.bytes().all(|byte| byte.is_ascii_digit()) {
            // Most ids fit 64 bits, which are read several times as fast.
            text.parse::<u64>().map(u128::from).or_else(|_| text.parse()).ok()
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
// The formats' schemas give its own name to the struct of format 3, which `wire` has.
#[serde(rename = "ClosableAccount")]
pub struct Account {
    pub id: AccountId,
    pub currency: Currency,
    pub balance: u64,
    /// How many times the balance has changed. A reserve starts at 1: its supply is its first entry.
    pub sequence: u64,
    /// The part of the balance that open holds reserve.
    pub held: u64,
    /// A frozen account pays only its open holds, and the sweep of a closing. It is still credited.
    pub frozen: bool,
    /// How many times it has been frozen or thawed. The next such change must name this number.
    pub version: u64,
    /// A closed account never pays again, except by being swept. It is still credited.
    pub closed: bool,
}

impl Account {
    /// An account that has no hold, and was never frozen.
    pub fn new(id: AccountId, currency: Currency, balance: u64, sequence: u64) -> Account {
        Account { id, currency, balance, sequence, held: 0, frozen: false, version: 0, closed: false }
    }

    /// The part of the balance that no hold reserves.
    pub fn available(&self) -> u64 {
        self.balance.saturating_sub(self.held)
    }
}

/// The call that opens an account or creates a currency. By it a shard tells that call's retry from a rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opener {
    /// Random, and the same in each retry of one call.
    pub nonce: u64,
    /// How many openers the account's bucket had counted at some moment before the call's first attempt.
    pub since: u64,
}

/// Freezes or thaws an account, by compare-and-set on its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetFrozen {
    pub account: AccountId,
    pub frozen: bool,
    /// The version that the account must have. The change raises it, so a delayed duplicate changes nothing.
    pub version: u64,
    /// Random, and the same in each retry of one call. It tells a retry whose answer was lost from a rival's change.
    pub nonce: u64,
}

impl SetFrozen {
    /// The read that goes before this change.
    pub fn probe(self) -> FreezeProbe {
        FreezeProbe { account: self.account, frozen: self.frozen, version: self.version }
    }

    /// Undoes [`FreezeProbe::as_change`].
    pub fn as_probe(self) -> Option<FreezeProbe> {
        (self.version == u64::MAX).then_some(FreezeProbe { version: self.nonce, ..self.probe() })
    }
}

/// Reads an account's version before a change with these fields is sent, and needs no other scope than that change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreezeProbe {
    pub account: AccountId,
    pub frozen: bool,
    pub version: u64,
}

impl FreezeProbe {
    /// Its form on the wire and in a log: a change from a version that no account reaches, whose refusal tells the present one.
    pub fn as_change(self) -> SetFrozen {
        SetFrozen { account: self.account, frozen: self.frozen, version: u64::MAX, nonce: self.version }
    }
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

    /// The id comes from a separate implementation.
    #[test]
    fn a_keys_register_never_changes_and_is_the_same_for_all_cashiers_of_a_currency() {
        let registers = |currency: &str, id: u128| {
            let cashiers = AccountId::cashiers(currency.parse().unwrap());
            std::collections::BTreeSet::from_iter(cashiers.map(|it| AccountId::register(it, id.into()).to_string()))
        };
        assert_eq!(Vec::from_iter(registers("PNY", 7)), ["52454749-5354-4552-b15c-04b6e7c5f06a"]);
        assert!(registers("PNY", 7) != registers("EUR", 7) && registers("PNY", 7) != registers("PNY", 8));
    }

    #[test]
    fn a_payees_cashier_never_changes_and_lies_beside_it() {
        let currency = "PNY".parse().unwrap();
        assert_eq!(AccountId::cashier(currency, 1001.into()).to_string(), "43415348-4945-0052-7e44-1d1e79e0668b");
        let cashiers = Vec::from_iter(AccountId::cashiers(currency));
        for payee in (0..10_000).map(AccountId::from) {
            let cashier = AccountId::cashier(currency, payee);
            assert!(Prefix::of(payee.key(), 10).contains(cashier.key()) && cashier.is_cashier());
            assert_eq!(cashier, cashiers[(payee.key().0 >> 54) as usize]);
            assert_ne!(cashier, AccountId::cashier("EUR".parse().unwrap(), payee));
        }
    }

    #[test]
    fn a_wallet_whose_id_starts_like_a_distributors_does_not_serve_the_reserve() {
        let distributors = || AccountId::distributors("PNY".parse().unwrap());
        let first = distributors().next().unwrap();
        assert_eq!(first.1, AccountId::from(1).key().0);
        assert!(distributors().all(AccountId::serves_reserve) && !AccountId(first.0, 1001).serves_reserve());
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
