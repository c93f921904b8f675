//! A transfer, and what can become of it.

use std::{fmt, str::FromStr, time::Duration};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use uuid::{Uuid, Variant};

use crate::{AccountId, Cap, Hold, Invalid, ReceiptId, Rules};

/// Milliseconds since 1970. No right answer depends on one being true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub fn plus(self, span: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(span.as_millis() as u64))
    }

    pub fn minus(self, span: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(span.as_millis() as u64))
    }
}

/// A positive sum in a currency's smallest unit, small enough for any JSON reader to hold exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Amount(u64);

impl Amount {
    pub const MIN: Amount = Amount(1);
    pub const MAX: Amount = Amount((1 << 53) - 1);

    pub fn get(self) -> u64 {
        self.0
    }
}

impl From<Amount> for u64 {
    fn from(amount: Amount) -> u64 {
        amount.0
    }
}

impl TryFrom<u64> for Amount {
    type Error = Invalid;

    #[inline]
    fn try_from(units: u64) -> Result<Self, Invalid> {
        let invalid = Invalid("an amount is a whole number of the currency's smallest unit, from 1 to 2^53 - 1");
        (1..=Amount::MAX.0).contains(&units).then_some(Amount(units)).ok_or(invalid)
    }
}

/// A transfer's idempotency key: a UUIDv7, scoped to the paying account. Ids sort by their date.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId(u64, u64);

const NOT_A_KEY: Invalid = Invalid(
    "a key must be a UUIDv7, and no other kind of UUID or text: it starts with its date, by which the ledger tells a new \
     payment from an old retry for ever. `pennyrail key` makes one for a new payment",
);

impl TransferId {
    /// The UUIDv7 of this date and 74 of these bits.
    pub fn new(date: Timestamp, random: u128) -> TransferId {
        TransferId(date.0 << 16 | 0x7000 | (random >> 64) as u64 & 0xfff, 1 << 63 | random as u64 & u64::MAX >> 2)
    }

    pub fn date(self) -> Timestamp {
        Timestamp(self.0 >> 16)
    }

    /// Whether a new transfer or hold may have this key.
    pub fn validate(self) -> Result<(), Invalid> {
        let uuid = Uuid::from_u64_pair(self.0, self.1);
        (uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122).then_some(()).ok_or(NOT_A_KEY)
    }
}

impl From<u128> for TransferId {
    fn from(id: u128) -> Self {
        TransferId((id >> 64) as u64, id as u64)
    }
}

impl From<TransferId> for u128 {
    fn from(id: TransferId) -> u128 {
        u128::from(id.0) << 64 | u128::from(id.1)
    }
}

/// As one piece: an id is too random to shorten, and two numbers of fixed size would go a byte at a time.
impl Serialize for TransferId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&u128::from(*self).to_le_bytes())
    }
}

impl<'de> Deserialize<'de> for TransferId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?.try_into().map_err(D::Error::custom)?;
        Ok(u128::from_le_bytes(bytes).into())
    }
}

impl FromStr for TransferId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let UsedKey(id) = text.parse().map_err(|_| NOT_A_KEY)?;
        id.validate().map(|()| id)
    }
}

/// The key of an earlier transfer or hold, as text names it. It may be any UUID, since earlier versions took any 128 bits in frames.
#[derive(Clone, Copy, Debug)]
pub struct UsedKey(pub TransferId);

impl FromStr for UsedKey {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        // The header that gave it may have had it in quotes, or between spaces.
        let text = text.trim_ascii().trim_matches('"');
        let uuid = Uuid::try_parse(text).map_err(|_| Invalid("give the key that was used, which is a UUID"))?;
        Ok(UsedKey(uuid.as_u128().into()))
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_u64_pair(self.0, self.1).fmt(f)
    }
}

impl fmt::Debug for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Transfer {
    pub id: TransferId,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

impl Outcome {
    /// What a load's payment is told if its payee has been used: it is done, and has paid nothing. Loads of every version go on after that.
    pub const NOT_DUE: Outcome = Outcome::NothingSwept { sequence: 0 };
}

impl Transfer {
    /// Why a load's payment is invalid, if it would need a receipt. A load goes by this text.
    pub const NEEDS_COURIER: &str =
        "a load pays an account only from its own shard; run this version's `load`, which does so";

    /// Whether it is a load's payment to one of the accounts that it funds.
    #[inline]
    pub fn is_first_funding(&self) -> bool {
        self.from.is_distributor() && !self.to.serves_reserve() && self.id.date() == self.to.date_of_loads()
    }

    /// Whether it is a load's or a refill's. Those derive their keys, so they could never go on with others. They go by the balances
    /// that they find, so they need no history that a salvage has lacked.
    #[inline]
    pub fn is_never_undecided(&self) -> bool {
        self.is_first_funding() || self.from.serves_reserve() && self.to.serves_reserve()
    }

    /// The claim of its key at that key's [register](AccountId::register), if it is a cashier's top-up. A refill's payments name their
    /// cashiers, and may share a key. So only the payee's own cashier claims for those, since `cashier:CODE` leads there too.
    #[inline]
    pub fn claim(&self) -> Option<Transfer> {
        let Transfer { id, from: cashier, to, .. } = *self;
        let claim = || Transfer { id, from: AccountId::register(cashier, id), to: cashier, amount: Amount::MIN };
        let is_payees_own = || crate::Prefix::of(to.key(), AccountId::CASHIER_DEPTH).contains(cashier.key());
        (cashier.is_cashier() && (!to.serves_reserve() || is_payees_own())).then(claim)
    }

    /// Why a request about a key that a salvage has left undecided can never be answered.
    pub const UNDECIDED: &str = "a salvage has lacked the history that could tell whether this key has paid, or how the payment \
        that it refunds stands, so it will never have an outcome. Do not send it again: ask the payee, and pay what is still \
        owed by a plain transfer with a new key";

    /// How the reason begins for which a lost request, that is sent again during a salvage's pause, cannot be made yet.
    pub const OUT_OF_TURN: &str = "a salvage has changed the order of this payer's requests, and this one does not fit yet. Its key \
        is still unused, so send it again after the other payers' requests";

    /// What the types alone cannot rule out.
    pub fn validate(&self) -> Result<(), Invalid> {
        if self.from == self.to { Err(Invalid("the payer and the payee must be different accounts")) } else { Ok(()) }
    }
}

/// What became of a transfer. It is final: every retry gets the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// The payer was debited, which left it with this balance at this sequence number.
    Committed {
        sequence: u64,
        balance: u64,
        /// What carries the credit, or the first of [them](crate::Terms::receipts). With none, every payee was credited in
        /// the same step.
        receipt: Option<ReceiptId>,
    },
    Rejected(Rejection),
    /// A hold was opened, and may have been closed since. It shows no balance, as a token that moves no money may not.
    Held {
        expires: Timestamp,
    },
    /// A closing found the account empty, at this sequence number. The account is closed, and has no new entry. Since format 4.
    NothingSwept {
        sequence: u64,
    },
}

/// Why a transfer, with these contents, has not moved money and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The payer had this balance, at this sequence number. A token without `read` gets `InsufficientFundsConcealed`.
    #[error("the payer's balance was {balance}, which is less than the amount; top it up and pay with a new key")]
    InsufficientFunds { sequence: u64, balance: u64 },
    #[error("the paying account does not exist; open it and pay with a new key")]
    UnknownPayer,
    #[error("the receiving account does not exist; open it and pay with a new key")]
    UnknownPayee,
    #[error("the accounts hold different currencies")]
    CurrencyMismatch,
    #[error("the account of one of the fees does not exist; open it and pay with a new key")]
    UnknownFeePayee,
    #[error(
        "the receiving account has made no payment with that key to the paying account, so there is none to refund"
    )]
    UnknownPayment,
    #[error("a payment's refunds cannot come to more than its amount; send a smaller one with a new key")]
    RefundExceedsPayment,
    #[error(
        "that payment has been refunded under another key, and a payment has either one refund or only partial ones"
    )]
    AlreadyRefunded,
    #[error(
        "this payer has used this key for a transfer with other contents, which may have been paid, \
         or a salvage has kept only a part of it; look it up by this key before you pay again"
    )]
    IdempotencyConflict,
    #[error("the paying account is frozen; once it has been thawed, pay with a new key")]
    AccountFrozen,
    /// The payer had this balance, at this sequence number. It would have been enough, but for holds or other pockets.
    #[error(
        "the payer's balance was {balance}, but too much of it is held, or is in other pockets; top it up or release a hold, and use a new key"
    )]
    FundsHeld { sequence: u64, balance: u64 },
    #[error("the payer has no such open hold: it was never opened, or has been captured or released, or has expired")]
    HoldNotOpen,
    #[error(
        "the account has {} open holds, which is the most, or this token would hold over its largest amount; capture or release one, and use a new key",
        Hold::MAX_OPEN
    )]
    TooManyHolds,
    /// What a token that may not read balances is told, in place of a rejection that names one. The ledger never stores it.
    #[error("the payer has too little to spend; top it up and pay with a new key")]
    InsufficientFundsConcealed,
    // The rest are since format 4.
    #[error("the payer's sequence number was not if_sequence; read the account again, and decide anew with a new key")]
    SequenceMismatch,
    #[error("the payer's payments under this cap's name and period leave too little of its max")]
    CapExceeded,
    #[error("the payer has paid in two higher periods under this cap's name, and keeps no count for a lower one")]
    CapPeriodOver,
    #[error(
        "the payer has caps of {} other names from this token, or {} from all; use one of those, with a new key",
        Cap::MAX_NAMES,
        Cap::MAX_NAMES_OF_ALL_TOKENS
    )]
    TooManyCaps,
    #[error(
        "that payment has had {} partial refunds, which is the most; pay the rest back by a plain transfer",
        Rules::MAX_REFUNDS
    )]
    TooManyRefunds,
    #[error("the paying account is closed, for good; only closing it again, with a new key, moves what it has")]
    AccountClosed,
    #[error("the account has open holds; capture or release them, and close it with a new key")]
    HoldsOpen,
    /// Since format 6.
    #[error("the receiving account lacks a pocket that was to be credited; make that, and pay with a new key")]
    UnknownPocket,
}

impl Rejection {
    pub fn conceal_balance(&mut self) {
        if let Rejection::InsufficientFunds { .. } | Rejection::FundsHeld { .. } = self {
            *self = Rejection::InsufficientFundsConcealed;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_a_uuid_v7_that_sorts_by_date() {
        let date = Timestamp(1_800_000_000_000);
        for id in [0, u128::MAX].map(|random| TransferId::new(date, random)) {
            assert_eq!((id.date(), id.to_string().parse()), (date, Ok(id)));
            assert!(id < TransferId::new(Timestamp(date.0 + 1), 0));
        }
        assert!("01a2f0c8-7b10-4c3e-9d41-5be0a6f2c917".parse::<TransferId>().is_err(), "version 4 has no date");
    }

    #[test]
    fn an_amount_is_positive_and_exact_in_json() {
        let valid = [0, 1, (1 << 53) - 1, 1 << 53].map(|units| Amount::try_from(units).is_ok());
        assert_eq!(valid, [false, true, true, false]);
    }
}
