//! What the ledger asks of the archive: to write a file once, and to read back small parts of it, exactly.

use std::collections::BTreeMap;

use super::Link;
use crate::{AccountId, Fact, FileId, Key, KeyRange, Period, Record, TransferId};

#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// Each account's rows are in the order of their commits. The pieces are small:
    /// one block of them all would be fresh memory, which the serving thread waits for.
    pub pieces: Vec<Vec<Row>>,
    /// Parts of buckets' catalogues, by each bucket's lowest key.
    pub forks: BTreeMap<Key, Vec<Link>>,
    /// The key of every account that has an entry under a fork of level 2 or more, and of some others. In pieces too.
    pub active: Vec<Vec<Key>>,
    /// The [era](crate::FeedTime) of all its rows.
    pub era: u16,
    /// The highest [mark](super::ArchiveMark) that its shard had while it was collected, which orders a key's files without a clock.
    /// It is 0 in era 0.
    pub mark: u64,
}

/// A leader that fails between writing a file and committing its name leaves records that the next will write
/// again. So a record can be in several files, the same in each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    pub record: Record,
    /// For an entry: the file with the account's newest entry before those of this file.
    pub previous: Option<FileId>,
}

/// A part of a file. That of one account is small, however busy the account is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    /// That of the bucket with this lowest key.
    Fork(Key),
    /// The same, if its level is 2 or more; unless the file can tell that the account has no entry under it.
    ForkWith(Key, AccountId),
    /// The same, unless the archive can tell that the account has no outcome and no mark with this id under it.
    ForkFor(Key, AccountId, TransferId),
    Rows(AccountId, Rows),
    /// Every row of these keys in the period, by key, and each account's in the file's order. It can be large.
    Keys(KeyRange, Period),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rows {
    /// The entries with these sequence numbers, and those between.
    Entries(u64, u64),
    /// The newest entry of the period, among those up to this sequence number.
    Newest(Period, u64),
    /// The debit, rejection or opening of a hold with this id.
    Outcome(TransferId),
    /// The marks of the refunds of this payer's payment.
    RefundMark(AccountId, TransferId),
}

/// What a file has of what was wanted, which may be nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Excerpt {
    Fork(Vec<Link>),
    /// The account has nothing that was wanted under the fork.
    Inactive,
    /// By rising sequence number.
    Rows(Vec<Row>),
    /// The file is missing or damaged, and a salvage has gone on without it. So nothing should wait for it.
    GivenUp,
}

impl Rows {
    /// Whether this record of the account is among them, or would be if no newer one were.
    pub fn include(self, record: &Record) -> bool {
        match self {
            Rows::Entries(first, last) => record.sequence().is_some_and(|number| (first..=last).contains(&number)),
            Rows::Newest(period, last) => {
                record.sequence().is_some_and(|number| number <= last) && period.contains(record.at)
            }
            Rows::Outcome(id) => record.transfer.id == id && record.outcome().is_some(),
            Rows::RefundMark(payer, id) => {
                record.fact == Fact::Refunded && (record.transfer.to, record.transfer.id) == (payer, id)
            }
        }
    }
}

impl Contents {
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.pieces.iter().flatten()
    }

    /// What a read of the written file must give. It may also give a fork in place of `Inactive`.
    pub fn excerpt(&self, wanted: Wanted) -> Excerpt {
        match wanted {
            Wanted::ForkWith(_, account) if !self.active.iter().any(|keys| keys.contains(&account.key())) => {
                Excerpt::Inactive
            }
            Wanted::Fork(bucket) | Wanted::ForkWith(bucket, _) | Wanted::ForkFor(bucket, ..) => {
                Excerpt::Fork(self.forks.get(&bucket).cloned().unwrap_or_default())
            }
            Wanted::Keys(keys, period) => {
                let is_wanted = |it: &&Row| keys.contains(it.record.account().key()) && period.contains(it.record.at);
                let mut rows = Vec::from_iter(self.rows().filter(is_wanted).cloned());
                rows.sort_by_key(|row| row.record.account().key());
                Excerpt::Rows(rows)
            }
            Wanted::Rows(account, which) => {
                let is_wanted = |row: &&Row| row.record.account() == account && which.include(&row.record);
                let mut rows = Vec::from_iter(self.rows().filter(is_wanted).cloned());
                rows.sort_by_key(|row| row.record.sequence());
                if let Rows::Newest(..) = which {
                    rows = Vec::from_iter(rows.pop());
                }
                Excerpt::Rows(rows)
            }
        }
    }
}
