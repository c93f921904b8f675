//! Statements, and the outcomes of past transfers. Both reach back to the ledger's first day.

use std::time::Duration;

use types::{AccountId, Bookmark, Fact, Page, Period, Query, Record, TransferId};

use crate::{
    Ask, Client, Error, Found, Reply,
    client::{ask, ask_all},
};

/// A transfer that has been committed or rejected.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastTransfer {
    /// The payer's debit or rejection.
    pub record: Record,
    /// Whether the record has 0 in place of a balance that the token may not see.
    pub is_concealed: bool,
    /// Whether every payee is known to have the money.
    pub settled: bool,
}

impl PastTransfer {
    /// A look-up asks after the credits, and hardly waits for them.
    pub const SETTLE_TIMEOUT: Duration = Duration::from_millis(250);

    /// What a look-up has found, and the calls that ask after its credits. If any of those fails, it is not `settled`.
    pub fn with_credits(Found { record, is_concealed }: Found) -> (PastTransfer, Vec<Ask>) {
        let first = if let Fact::Debited(_, first) = record.fact { first } else { None };
        let receipts = first.into_iter().flat_map(|first| record.terms().receipts(record.transfer, first));
        let asks = Vec::from_iter(receipts.map(|(payee, receipt)| Ask::Settle { payee, receipt }));
        let settled = matches!(record.fact, Fact::Debited(..) | Fact::NothingSwept { .. });
        (PastTransfer { record, is_concealed, settled }, asks)
    }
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
        self.statement_in(account, Period::ALL, limit, from).await
    }

    /// The same, but only the entries whose time is in the period. Give the same period with each page's `next`.
    /// Any page may be short, and the last may be empty.
    pub async fn statement_in(
        &self,
        account: AccountId,
        period: Period,
        limit: u16,
        mut from: Option<Bookmark>,
    ) -> Result<Option<Page>, Error> {
        loop {
            match ask!(self, Ask::Search(Query::Statement { account, period, limit, from }), Reply::Statement)? {
                // A shard passes over only so many of a busy account's latest entries at a time.
                Some(Page { entries, next: next @ Some(_) }) if entries.is_empty() => from = next,
                page => return Ok(page),
            }
        }
    }

    /// What became of a transfer. None is not final, as an attempt may still be on its way.
    pub async fn look_up(&self, payer: AccountId, id: TransferId) -> Result<Option<PastTransfer>, Error> {
        let Some(found) = ask!(self, Ask::Search(Query::Outcome { payer, id }), Reply::LookedUp)? else {
            return Ok(None);
        };
        let (mut past, asks) = PastTransfer::with_credits(*found);
        if !asks.is_empty() {
            let client = self.with_timeout(PastTransfer::SETTLE_TIMEOUT);
            past.settled = ask_all!(client, asks, Reply::Settled).all(|credit| credit.is_ok());
        }
        Ok(Some(past))
    }
}
