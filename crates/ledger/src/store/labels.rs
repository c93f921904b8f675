//! The labels of one bucket's accounts. No payment reads them, so they are apart from the accounts and their restrictions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Store, accounts::MAX_NUMBER};
use crate::{AccountId, Labelling};

/// What a node allows for each account, in bytes.
const ACCOUNT_BYTES: usize = 96;

/// An account that has never been labelled has the default, which is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredLabels {
    pub labelling: Labelling,
    /// The nonce of the change that made this version, by which a retry of that change is recognised.
    pub nonce: u64,
}

#[derive(Default)]
pub(super) struct Labelled {
    pub accounts: BTreeMap<AccountId, StoredLabels>,
    /// How many accounts they count as in a node's memory.
    pub weight: u64,
}

impl StoredLabels {
    /// Whether a ledger could have made it. One that comes in a copy is not trusted.
    pub(super) fn is_possible(&self) -> bool {
        (1..=MAX_NUMBER).contains(&self.labelling.version)
    }

    fn weight(&self) -> u64 {
        1 + self.labelling.labels.bytes().div_ceil(ACCOUNT_BYTES) as u64
    }
}

impl Labelled {
    /// Gives those that the account had.
    pub fn replace(&mut self, account: AccountId, new: StoredLabels) -> Option<StoredLabels> {
        self.weight += new.weight();
        self.accounts.insert(account, new).inspect(|old| self.weight -= old.weight())
    }
}

impl Store {
    pub fn labels(&self, account: AccountId) -> Option<&StoredLabels> {
        self.bucket(account.key())?.labelled.accounts.get(&account)
    }
}
