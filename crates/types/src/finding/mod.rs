//! What a caller asks one shard in order to list accounts or to find payments, and the answers. Since format 6.

mod accounts;
mod payments;

use serde::{Deserialize, Serialize};

pub use self::{
    accounts::{AccountDetails, AccountFilter, AccountScan, AccountSlice, ListCursor, Listed, ListedHold, Standing},
    payments::{
        Decision, FoundPayment, Matches, PaymentCursor, PaymentPage, PaymentSearch, RecordScan, SearchTerm, Unsearched,
    },
};
use crate::{AccountId, FileId, Key, Timestamp};

/// Each is answered by the [`FindAnswer`] of its name, from a linearizable read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FindQuery {
    Accounts(AccountScan),
    /// With a time, the shard first makes sure that no entry will ever be added before it.
    Account(AccountId, Option<Timestamp>),
    /// It goes before a change of labels, and shows nothing else of the account.
    LabelsVersion(AccountId),
    /// Looks among the records that no file has yet.
    Unarchived(PaymentSearch, RecordScan),
    /// Looks in every file that was written before the query was first sent. No other search has the number, so none can be
    /// given this one's answer.
    Archived(PaymentSearch, u64),
    /// The files of history that the buckets from this key on link to. A node asks it as it builds the index. Since format 7.
    Files(Key),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FindAnswer {
    Accounts(AccountSlice),
    /// None if there is no such account.
    Account(Option<AccountDetails>),
    /// Likewise. It also answers a change of labels.
    LabelsVersion(Option<u64>),
    /// The newest matches, up to one more than the limit, and what is left to scan.
    Unarchived(Vec<FoundPayment>, Option<RecordScan>),
    Archived(PaymentPage),
    /// Each once, and the key to go on from.
    Files(Vec<FileId>, Option<Key>),
}

impl FindQuery {
    /// What the types alone cannot rule out.
    pub fn validate(&self) -> Result<(), crate::Invalid> {
        let problem = match self {
            FindQuery::Accounts(scan) if scan.from.key > scan.last => "the cursor is not one of this prefix",
            FindQuery::Unarchived(_, scan) if scan.keys.first > scan.keys.last => "no search leads there",
            FindQuery::Unarchived(search, _) | FindQuery::Archived(search, _)
                if search.accounts.len() > PaymentSearch::MAX_ACCOUNTS =>
            {
                "a search names at most 100 accounts"
            }
            _ => return Ok(()),
        };
        Err(crate::Invalid(problem))
    }

    /// The key whose owner answers.
    pub fn key(&self) -> Key {
        match self {
            FindQuery::Accounts(scan) => scan.from.key,
            FindQuery::Account(account, _) | FindQuery::LabelsVersion(account) => account.key(),
            FindQuery::Unarchived(_, scan) => scan.keys.first,
            FindQuery::Files(from) => *from,
            // That shard's leader keeps the archive's index, so its cache has it.
            FindQuery::Archived(..) => Key(0),
        }
    }
}
