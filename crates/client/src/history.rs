//! Statements, and the outcomes of past transfers. Both reach back to the ledger's first day.

use std::time::Duration;

use types::{AccountId, Bookmark, Fact, Page, Query, Record, TransferId};

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
};

/// A look-up asks after the credit, and hardly waits for it.
const SETTLE_TIMEOUT: Duration = Duration::from_millis(250);

/// A transfer that has been committed or rejected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastTransfer {
    /// The payer's debit or rejection.
    pub record: Record,
    /// Whether the payee is known to have the money.
    pub settled: bool,
}

impl Client {
    /// Up to `limit` of an account's entries, newest first: from the latest, or from an earlier page's `next`.
    /// None if there is no such account.
    pub async fn statement(
        &self,
        account: AccountId,
        limit: u16,
        from: Option<Bookmark>,
    ) -> Result<Option<Page>, Error> {
        ask!(self, Ask::Search(Query::Statement { account, limit, from }), Reply::Statement)
    }

    /// What became of a transfer. None is not final, as an attempt may still be on its way.
    pub async fn look_up(&self, payer: AccountId, id: TransferId) -> Result<Option<PastTransfer>, Error> {
        let Some(record) = ask!(self, Ask::Search(Query::Outcome { payer, id }), Reply::LookedUp)? else {
            return Ok(None);
        };
        let settled = match record.fact {
            Fact::Debited(_, Some(receipt)) => {
                let settle = Ask::Settle { payee: record.transfer.to, receipt };
                ask!(self.with_timeout(SETTLE_TIMEOUT), settle, Reply::Settled).is_ok()
            }
            fact => matches!(fact, Fact::Debited(_, None)),
        };
        Ok(Some(PastTransfer { record: *record, settled }))
    }
}
