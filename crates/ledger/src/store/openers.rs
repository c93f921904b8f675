//! The calls that opened a bucket's latest accounts. [`opening`](crate::opening) has the rules.

use serde::{Deserialize, Serialize};

use super::accounts::MAX_NUMBER;
use crate::Opener;

/// How many openers a bucket remembers, in 8 bytes each. A call is forgotten only if so many others open accounts in its
/// own bucket while it lasts, which takes half a million in a whole ledger of 2^14 buckets.
pub const MAX_OPENERS: usize = 32;

/// The default has counted none, and is neither copied nor digested, since format 2 has no openers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Openers {
    /// How many came before those that are remembered.
    forgotten: u64,
    /// The oldest is first.
    nonces: Box<[u64]>,
}

impl Openers {
    pub fn count(&self) -> u64 {
        self.forgotten + self.nonces.len() as u64
    }

    /// These and one more, for which the oldest may have to make room.
    pub fn with(&self, nonce: u64) -> Openers {
        let dropped = usize::from(self.nonces.len() == MAX_OPENERS);
        let nonces = self.nonces[dropped..].iter().copied().chain([nonce]).collect();
        Openers { forgotten: self.forgotten + dropped as u64, nonces }
    }

    /// Whether this call has opened an account. None if it may be among those that are forgotten.
    pub fn includes(&self, opener: Opener) -> Option<bool> {
        let is_remembered = self.nonces.contains(&opener.nonce);
        (is_remembered || opener.since >= self.forgotten).then_some(is_remembered)
    }

    /// Whether a ledger could have made it. One that comes in a copy is not trusted.
    pub(super) fn is_possible(&self) -> bool {
        self.forgotten <= MAX_NUMBER && self.nonces.len() <= MAX_OPENERS
    }

    /// None if it has counted none.
    pub(super) fn if_any(&self) -> Option<&Openers> {
        (self.count() > 0).then_some(self)
    }
}
