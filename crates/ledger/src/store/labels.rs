//! The labels of one bucket's accounts. No payment reads them, so they are apart from the accounts and their restrictions.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Store, accounts::MAX_NUMBER, footprint::in_tree};
use crate::{AccountId, Labelling, Labels};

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
    /// The memory that they take.
    pub bytes: u64,
}

impl StoredLabels {
    /// Whether a ledger could have made it. One that comes in a copy is not trusted.
    pub(super) fn is_possible(&self) -> bool {
        (1..=MAX_NUMBER).contains(&self.labelling.version)
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> u64 {
        (in_tree::<(AccountId, StoredLabels)>() + self.labelling.labels.bytes()) as u64
    }

    /// Whether it would take more with these labels.
    pub fn would_grow(&self, labels: &Labels) -> bool {
        labels.bytes() > self.labelling.labels.bytes()
    }
}

impl Labelled {
    /// Gives those that the account had.
    pub fn replace(&mut self, account: AccountId, new: StoredLabels) -> Option<StoredLabels> {
        self.bytes += new.bytes();
        self.accounts.insert(account, new).inspect(|old| self.bytes -= old.bytes())
    }
}

impl Store {
    pub fn labels(&self, account: AccountId) -> Option<&StoredLabels> {
        self.bucket(account.key())?.labelled.accounts.get(&account)
    }
}
