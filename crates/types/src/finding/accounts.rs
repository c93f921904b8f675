//! Lists of accounts. They are in the order of the accounts' keys and then of their ids, which no handoff changes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Account, AccountId, Amount, Currency, Invalid, Key, Label, Labelling, Timestamp, TransferId,
    query::{checked, with_check_digits},
};

/// A place in the list. It names no shard, and is good for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListCursor {
    pub key: Key,
    pub id: AccountId,
}

/// Which accounts are listed. The default lists all.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccountFilter {
    pub currency: Option<Currency>,
    pub label: Option<Label>,
}

/// Asks for the first accounts from one place on, as far as one shard has them and has the time.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AccountScan {
    /// An account at this very place is included.
    pub from: ListCursor,
    pub last: Key,
    /// It passes over so many accounts of the first bucket, in the order of their opening. See [`AccountSlice::more_slots`].
    pub slot: u32,
    pub filter: AccountFilter,
    pub limit: u16,
    /// The time whose balances are wanted too.
    pub at: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSlice {
    /// In order: all that were scanned and come before `next`.
    pub accounts: Vec<Listed>,
    /// None at the end of the keys.
    pub next: Option<ListCursor>,
    /// The first bucket is too crowded to be scanned at once. Ask again with this slot, and merge the slices.
    pub more_slots: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub account: Account,
    /// Empty unless it has made one.
    pub pockets: Vec<crate::Pocket>,
    pub labelling: Labelling,
    /// How it stood at the scan's time. None if there is no such time, or if its statement is the quicker way to find out.
    pub past: Option<Standing>,
}

/// An account after its newest entry that is dated before some time. With no such entry, both numbers are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub balance: u64,
    pub sequence: u64,
}

/// All that a shard knows of one account, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountDetails {
    pub account: Account,
    /// Empty unless it has made one.
    pub pockets: Vec<crate::Pocket>,
    pub labelling: Labelling,
    /// The open ones, oldest first. Their amounts add up to the account's `held`.
    pub holds: Vec<ListedHold>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedHold {
    pub id: TransferId,
    /// What it still reserves.
    pub amount: Amount,
    pub expires: Timestamp,
}

impl AccountScan {
    /// The most accounts in one slice.
    pub const MAX_LIMIT: u16 = 4000;
}

impl AccountFilter {
    pub fn admits(&self, currency: Currency, labelling: &Labelling) -> bool {
        self.currency.is_none_or(|it| it == currency) && self.label.as_ref().is_none_or(|it| labelling.labels.has(it))
    }
}

impl ListCursor {
    /// Before every account that has this key.
    pub fn before(key: Key) -> ListCursor {
        ListCursor { key, id: 0.into() }
    }

    pub fn of(id: AccountId) -> ListCursor {
        ListCursor { key: id.key(), id }
    }
}

impl fmt::Display for ListCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&with_check_digits(format!("{:016x}k{:x}", self.key.0, u128::from(self.id))))
    }
}

impl FromStr for ListCursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let read = || {
            let (key, id) = checked(text)?.split_once('k')?;
            let (key, id) = (u64::from_str_radix(key, 16).ok()?, u128::from_str_radix(id, 16).ok()?);
            Some(ListCursor { key: Key(key), id: id.into() })
        };
        read().ok_or(Invalid("a cursor is the `next` of an earlier page of accounts or balances, unchanged"))
    }
}

impl From<AccountDetails> for Listed {
    fn from(AccountDetails { account, pockets, labelling, .. }: AccountDetails) -> Listed {
        Listed { account, pockets, labelling, past: None }
    }
}
