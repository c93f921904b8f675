//! What the caller of a request that a restore or a salvage has lost was told, as an operator lists it.

use crate::{AccountId, Effects, HoldEnd, Timestamp, TransferId};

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

/// A payer, its key, and what the caller was told. The effects are empty where the operator does not know them.
pub type Admission = (AccountId, TransferId, Told, Effects);
