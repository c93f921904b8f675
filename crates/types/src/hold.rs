//! Holds: money that an account has reserved for one later payment.
//!
//! To open a hold is to make a transfer from the account to itself, with a term that says so. It moves nothing, but its key
//! is remembered, archived and looked up just as a payment's is, so a duplicate of any age never opens it again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Instruction, Invalid, Terms, Timestamp, Transfer, TransferId};

/// A request to open a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Hold {
    /// Its idempotency key, which also names the hold. The account's payments and holds share one set of keys.
    pub id: TransferId,
    pub account: AccountId,
    pub amount: Amount,
    pub expires_in: Lifetime,
}

impl Hold {
    /// The most that one account may have open. They are all read for each of its payments, and cannot be spread over shards.
    pub const MAX_OPEN: usize = 8;
}

impl From<Hold> for Instruction {
    fn from(Hold { id, account, amount, expires_in }: Hold) -> Instruction {
        let terms = Terms { hold: Some(HoldTerm::Open(expires_in)), ..Terms::default() };
        Instruction { transfer: Transfer { id, from: account, to: account, amount }, terms }
    }
}

/// What a transfer has to do with a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
// The formats' schemas give its own name to the enum in `terms_codec`, which extends it.
#[serde(rename = "RuledHoldTerm")]
pub enum HoldTerm {
    /// It pays nobody, and opens a hold. A [`Hold`] makes such a transfer.
    Open(Lifetime),
    /// It pays from the payer's open hold with this key, and frees the rest of that.
    Capture(TransferId),
}

impl Terms {
    /// The lifetime of the hold that the transfer opens, if it opens one.
    pub fn opens_hold(&self) -> Option<Lifetime> {
        if let Some(HoldTerm::Open(lifetime)) = self.hold { Some(lifetime) } else { None }
    }

    /// The key of the hold that the transfer captures, if it captures one.
    pub fn captures_hold(&self) -> Option<TransferId> {
        if let Some(HoldTerm::Capture(id)) = self.hold { Some(id) } else { None }
    }

    /// Checks that a transfer which opens a hold pays nobody, and has no other terms.
    pub(crate) fn validate_opening(&self, transfer: Transfer) -> Result<(), Invalid> {
        let is_bare = transfer.from == transfer.to && *self == Terms { hold: self.hold, ..Terms::default() };
        is_bare.then_some(()).ok_or(Invalid("a hold has no payee and no other terms; give those when it is captured"))
    }
}

/// How long a hold stays open at least, unless it is captured or released: a whole number of seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Lifetime(u32);

impl Lifetime {
    /// 31 days, which covers the longest authorisation that card networks allow.
    pub const MAX: Lifetime = Lifetime(31 * 24 * 60 * 60);

    pub fn seconds(self) -> u64 {
        self.0.into()
    }

    /// The shortest that is no shorter than `span`, or else the longest, and by how much it exceeds `span`.
    pub fn covering(span: Duration) -> (Lifetime, Duration) {
        let seconds = span.as_nanos().div_ceil(1_000_000_000).clamp(1, Lifetime::MAX.0.into()) as u32;
        (Lifetime(seconds), Duration::from_secs(seconds.into()).saturating_sub(span))
    }

    pub fn end(self, opened: Timestamp) -> Timestamp {
        opened.plus(Duration::from_secs(self.seconds()))
    }
}

impl From<Lifetime> for u64 {
    fn from(lifetime: Lifetime) -> u64 {
        lifetime.seconds()
    }
}

impl TryFrom<u64> for Lifetime {
    type Error = Invalid;

    fn try_from(seconds: u64) -> Result<Self, Invalid> {
        let invalid = Invalid("a hold expires in a whole number of seconds, from 1 to 2678400 (31 days)");
        (1..=Lifetime::MAX.seconds()).contains(&seconds).then_some(Lifetime(seconds as u32)).ok_or(invalid)
    }
}
