//! Leaves out of a handoff's backlog the changes that later ones undo. Of a busy payer's five changes for each payment, only the record is left.
//!
//! An account that changes again and again is copied at its first change and its last. A receipt is copied only if it is still
//! unacknowledged at the next parcel, and nearly none is.
//!
//! **Invariant:** the backlog, followed by [`Deferral::catch_up`], has the effect of every change that was observed.
//! That holds only for a giver's store, whose receipts have ever higher numbers, and whose buckets are not cleared.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Change, Store, StoredAccount};
use crate::Stream;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deferral {
    /// The last account that changed, and whether the backlog lacks its last change.
    account: Option<(StoredAccount, bool)>,
    /// The first receipt of each stream that the backlog lacks. It lacks all later ones too.
    streams: BTreeMap<Stream, u64>,
    /// How many of those are unacknowledged.
    receipts: usize,
}

/// What becomes of a change.
pub(super) enum Fate {
    Deferred,
    /// It joins the backlog, after this account if there is one.
    Copied(Option<StoredAccount>),
}

impl Deferral {
    /// About how many changes it holds back.
    pub(super) fn changes(&self) -> usize {
        self.receipts
    }

    pub(super) fn observe(&mut self, change: &Change) -> Fate {
        match *change {
            Change::Account(account) => {
                let is_repeated = self.account.is_some_and(|(last, _)| last.id == account.id);
                let last = self.account.replace((account, is_repeated));
                if !is_repeated {
                    return Fate::Copied(last.and_then(|(last, is_lacking)| is_lacking.then_some(last)));
                }
            }
            Change::Stream(stream, _) if self.streams.contains_key(&stream) => {}
            Change::Receipt(stream, receipt, _) => {
                let first = *self.streams.entry(stream).or_insert(receipt.number);
                assert!(first <= receipt.number, "a giver has written a receipt out of turn");
                self.receipts += 1;
            }
            Change::Acknowledged(stream, number) if self.streams.get(&stream).is_some_and(|&first| first <= number) => {
                self.receipts -= 1
            }
            _ => return Fate::Copied(None),
        }
        Fate::Deferred
    }

    /// The changes that the backlog lacks.
    pub(super) fn catch_up(self, store: &Store) -> impl Iterator<Item = Change> {
        let account = self.account.and_then(|(account, is_lacking)| is_lacking.then_some(Change::Account(account)));
        account.into_iter().chain(self.streams.into_iter().flat_map(|(stream, first)| {
            let outbox = store.outbox(stream).expect("a stream whose receipts were deferred has no outbox");
            let receipts = outbox.after(first - 1);
            let receipts = receipts.map(move |&it| Change::Receipt(stream, it, outbox.terms.get(&it.number).cloned()));
            std::iter::once(Change::Stream(stream, outbox.last())).chain(receipts)
        }))
    }
}
