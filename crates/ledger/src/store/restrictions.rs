//! What limits an account's spending, besides its balance.
//!
//! Few accounts have any, so they are kept in a map beside the bucket's accounts, and the others pay no memory for them.

use serde::{Deserialize, Serialize};

use super::{Store, StoredAccount};
use crate::{Account, AccountId};

/// The default restricts nothing, and is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restrictions {
    pub frozen: bool,
    pub version: u64,
    /// That of the change which made this version.
    pub nonce: u64,
}

static NONE: Restrictions = Restrictions { frozen: false, version: 0, nonce: 0 };

impl Store {
    #[inline]
    pub fn restrictions(&self, id: AccountId) -> &Restrictions {
        self.bucket(id.key()).and_then(|bucket| bucket.restrictions.get(&id)).map_or(&NONE, |it| it)
    }

    /// The account as its owner sees it.
    pub fn show(&self, StoredAccount { id, currency, balance, sequence, .. }: StoredAccount) -> Account {
        let &Restrictions { frozen, version, .. } = self.restrictions(id);
        Account { frozen, version, ..Account::new(id, currency, balance, sequence) }
    }
}
