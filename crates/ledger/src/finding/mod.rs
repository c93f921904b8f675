//! Lists accounts, recalls their past balances, and looks for payments among the records that no file has yet.
//!
//! **Invariant:** one answer takes a bounded time, however large the shard or any of its buckets is, and says where to go on. That
//! place is a key, a slot or a position, all of which move unchanged in a handoff.

mod files;
mod listing;
mod recall;
mod unarchived;

pub use self::recall::Recall;
use crate::{AccountDetails, AccountId, FindAnswer, FindQuery, Labelling, ListedHold, PaymentSearch, Shard, Timestamp};

/// The work after which an answer ends, in the records of a statement. It takes the shard's thread about a millisecond.
const MAX_COST: u32 = 4096;
/// So many accounts or records are passed over in the time that a statement takes for one.
const PASSED_PER_COST: u32 = 8;

pub enum FindProgress {
    Done(FindAnswer),
    /// The rest of the work needs only the archive.
    Unfinished(Errand),
    /// The shard does not serve the query's key.
    NotHere,
    /// Entries may still be added before this time of the query's. It may have passed, since the present moves only with entries.
    NotYet(Timestamp),
}

/// Work that needs the shard no more, and can run on any thread.
#[derive(Debug)]
pub enum Errand {
    Recall(Box<Recall>),
    /// With the depth of the buckets.
    Search(Box<PaymentSearch>, u8),
}

impl Shard {
    /// Answers as of now, as far as the shard alone can. The work is added to `cost`.
    pub fn find(&self, query: &FindQuery, cost: &mut u32) -> FindProgress {
        let Some(served) = self.served().filter(|served| served.contains(query.key())) else {
            return FindProgress::NotHere;
        };
        FindProgress::Done(match query {
            &(FindQuery::Account(_, Some(at)) | FindQuery::Accounts(crate::AccountScan { at: Some(at), .. }))
                if at > self.present.date() =>
            {
                return FindProgress::NotYet(at);
            }
            FindQuery::Accounts(scan) => {
                let slice = self.list(scan, served, cost);
                match scan.at {
                    Some(at) => return Recall::begin(self, slice, at, cost),
                    None => FindAnswer::Accounts(slice),
                }
            }
            &FindQuery::Account(id, _) => FindAnswer::Account(self.details(id)),
            &FindQuery::LabelsVersion(id) => {
                FindAnswer::LabelsVersion(self.store.find(id).map(|_| self.labelling(id).version))
            }
            FindQuery::Unarchived(search, scan) => self.scan_unarchived(search, *scan, served, cost),
            &FindQuery::Files(from) => self.linked_files(from, served, cost),
            FindQuery::Archived(search, _) => {
                return FindProgress::Unfinished(Errand::Search(search.clone().into(), self.store.depth()));
            }
        })
    }

    pub fn labelling(&self, account: AccountId) -> Labelling {
        self.store.labels(account).map(|it| it.labelling.clone()).unwrap_or_default()
    }

    fn details(&self, id: AccountId) -> Option<AccountDetails> {
        let account = self.store.show(self.store.find(id)?);
        let holds = self.open_holds(id).iter();
        let holds = holds.map(|hold| ListedHold { id: hold.id, amount: hold.amount, expires: hold.expires });
        Some(AccountDetails {
            account,
            pockets: self.pockets(&account),
            labelling: self.labelling(id),
            holds: holds.collect(),
        })
    }
}
