//! Holds: money that an account has reserved for one later payment.
//!
//! To open a hold is to make a transfer from the account to itself, with a term that says so. It moves nothing, but its key
//! is remembered, archived and looked up just as a payment's is, so a duplicate of any age never opens it again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Extras, Instruction, Invalid, PocketName, Reference, Terms, Timestamp, Transfer, TransferId,
};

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

    /// The request for this hold with these terms.
    pub fn with(self, HoldOptions { reference, draw, replaces }: HoldOptions) -> Instruction {
        let Instruction { transfer, terms } = self.into();
        let extras = Extras { draw, replaces, ..Extras::default() };
        Instruction { transfer, terms: Terms { reference, ..terms }.with_extras(extras) }
    }
}

/// The optional parts of a [`Hold`]. They are part of its contents. Since format 6.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct HoldOptions {
    pub reference: Option<Reference>,
    /// See [`Extras::draw`].
    pub draw: Vec<PocketName>,
    /// See [`Extras::replaces`].
    pub replaces: Option<TransferId>,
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
    /// It pays from the payer's open hold with this key, and frees the rest of that unless it [keeps](Extras::keep_rest) it.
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

    /// Those that a hold can have.
    pub fn hold_options(&self) -> HoldOptions {
        let Extras { ref draw, replaces, .. } = *self.extras();
        HoldOptions { reference: self.reference.clone(), draw: draw.clone(), replaces }
    }

    /// Checks that a transfer which opens a hold pays nobody, and has no terms but a hold's.
    pub(crate) fn validate_opening(&self, transfer: Transfer, expires_in: Lifetime) -> Result<(), Invalid> {
        let Transfer { id, from: account, amount, .. } = transfer;
        let bare = Hold { id, account, amount, expires_in }.with(self.hold_options());
        if (bare.transfer, &bare.terms) != (transfer, self) {
            Err(Invalid("a hold has no payee, no fees and no rules; give those when it is captured"))
        } else if self.extras().replaces == Some(id) {
            Err(Invalid("a hold cannot replace itself; give the new one a key of its own"))
        } else {
            Ok(())
        }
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
