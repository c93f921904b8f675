//! What the caller of a request that a restore or a salvage has lost was told, as an operator lists it.

use crate::{AccountId, Effects, HoldEnd, Shares, Timestamp, TransferId};

crate::extensible! {
    /// The request was confirmed. These are the parts of its answer that it does not say itself. Since format 6.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Told {
        /// What its own payee was paid. A closing, or a payment with `up_to`, needs this.
        pub paid: Option<u64>,
        /// How the hold that it opened has ended, if that has.
        pub ended: Option<HoldEnd>,
        /// When that hold was to expire.
        pub expires: Option<Timestamp>,
    }
}

crate::extensible! {
    /// The [`Effects`] in that answer. A field has its default where the operator does not know it. Since format 6.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct ToldEffects {
        /// The shares may be in any order.
        pub drawn: Shares,
        pub credited: Shares,
        pub owed: u64,
        pub still_held: Option<u64>,
        pub excess: Shares,
    }
}

impl ToldEffects {
    pub const NONE: ToldEffects =
        ToldEffects { drawn: Shares::NONE, credited: Shares::NONE, owed: 0, still_held: None, excess: Shares::NONE };
}

impl From<Effects> for ToldEffects {
    fn from(Effects { drawn, credited, owed, still_held, excess }: Effects) -> ToldEffects {
        ToldEffects { drawn, credited, owed, still_held: Some(still_held), excess }
    }
}

/// A payer, its key, and what the caller was told.
pub type Admission = (AccountId, TransferId, Told, ToldEffects);
