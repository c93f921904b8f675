//! Opens and funds many accounts, by the same calls that anybody makes.

use std::{collections::HashMap, ops::Range, time::Duration};

use ledger::{AccountId, Amount, Currency, Prefix, ReceiptId, Rejection, Stream, Transfer};
use tokio::task::JoinSet;

use crate::{Ask, Client, Error, PayError, Reply, Wait, client::ask_all, new_transfer_id};

/// Accounts in one chunk, and chunks under way: enough calls in flight to fill every node's batches.
const CHUNK: u64 = 1024;
const WINDOW: usize = 16;

/// Loading is slow to give up, since nobody is waiting on any one call.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Accounts to open, with ids that are these numbers.
#[derive(Clone, Debug)]
pub struct Bulk {
    pub accounts: Range<u64>,
    pub currency: Currency,
    /// What each is paid from the currency's reserve.
    pub balance: Option<Amount>,
}

#[derive(Debug, thiserror::Error)]
pub enum BulkError {
    #[error("cannot open account {0}: {1}")]
    Open(AccountId, Error),
    #[error("the reserve has only {0} left, too little for the next account; load fewer accounts, or smaller balances")]
    ReserveEmpty(u64),
    #[error("cannot fund account {0}: {1}")]
    Fund(AccountId, PayError),
    #[error("every account is paid for, but some credits were not seen to arrive: {0}")]
    Settle(Error),
}

type Credit = (AccountId, ReceiptId);

impl Client {
    /// Returns once every account is open and credited. `progress` hears how many are done, from time to time.
    ///
    /// An account whose balance has ever changed is not funded again, so a load that was interrupted can be run
    /// again once its credits have arrived. Two loads must not run on the same accounts at once.
    pub async fn load(&self, bulk: Bulk, progress: impl FnMut(u64)) -> Result<(), BulkError> {
        self.load_each(bulk.accounts, bulk.currency, move |_| bulk.balance, progress).await
    }

    /// Like [`Client::load`], but each account is paid what `balance` gives for its number.
    pub async fn load_each(
        &self,
        Range { start, end }: Range<u64>,
        currency: Currency,
        balance: impl Fn(u64) -> Option<Amount> + Clone + Send + 'static,
        mut progress: impl FnMut(u64),
    ) -> Result<(), BulkError> {
        let client = self.with_timeout(self.timeout.max(TIMEOUT));
        let mut chunks = (start..end).step_by(CHUNK as usize).map(|first| first..end.min(first.saturating_add(CHUNK)));
        let (mut running, mut done) = (JoinSet::new(), 0);

        // No shard is narrower than a bucket, and a shard credits each stream in order. So when a bucket's last
        // receipt has been credited, they all have.
        let charter = client.status(None).await.ok().and_then(|status| status.charter);
        let bucket_depth = charter.map_or(64, |charter| charter.max_depth.min(64));
        let mut last_credits: HashMap<(Stream, Prefix), Credit> = HashMap::new();

        loop {
            for accounts in chunks.by_ref().take(WINDOW - running.len()) {
                running.spawn(load_chunk(client.clone(), accounts, currency, balance.clone()));
            }
            let Some(chunk) = running.join_next().await else { break };
            let (count, credits) = chunk.expect("a chunk's task is never cancelled")?;
            for credit @ (payee, receipt) in credits {
                let last =
                    last_credits.entry((receipt.stream, Prefix::of(payee.key(), bucket_depth))).or_insert(credit);
                *last = std::cmp::max_by_key(*last, credit, |(_, receipt)| receipt.number);
            }
            done += count;
            progress(done);
        }

        let asks: Vec<Ask> =
            last_credits.into_values().map(|(payee, receipt)| Ask::Settle { payee, receipt }).collect();
        for asks in asks.chunks(CHUNK as usize * WINDOW) {
            ask_all!(client, asks.iter().cloned(), Reply::Settled)
                .collect::<Result<(), _>>()
                .map_err(BulkError::Settle)?;
        }
        Ok(())
    }
}

/// Gives the number of accounts, and the credits that are on their way.
async fn load_chunk(
    client: Client,
    accounts: Range<u64>,
    currency: Currency,
    balance: impl Fn(u64) -> Option<Amount>,
) -> Result<(u64, Vec<Credit>), BulkError> {
    let ids = || accounts.clone().map(|number| AccountId::from(u128::from(number)));
    let mut unfunded = Vec::new();
    for (opened, (id, number)) in
        ask_all!(client, ids().map(|id| Ask::Open(id, currency)), Reply::Opened).zip(ids().zip(accounts.clone()))
    {
        if opened.map_err(|error| BulkError::Open(id, error))?.account.sequence == 0 {
            unfunded.extend(balance(number).map(|amount| (id, amount)));
        }
    }

    let (from, mut credits) = (AccountId::reserve(currency), Vec::new());
    while !unfunded.is_empty() {
        let transfers: Vec<_> =
            unfunded.drain(..).map(|(to, amount)| Transfer { id: new_transfer_id(), from, to, amount }).collect();
        for (outcome, Transfer { to, amount, .. }) in
            client.transfer_batch(&transfers, Wait::Committed).await.into_iter().zip(transfers)
        {
            match outcome {
                Ok(commit) => credits.extend(commit.receipt.map(|receipt| (to, receipt))),
                // That id never moved money and never will, so a new one cannot pay twice.
                Err(PayError::Rejected { reason: Rejection::IdTooOld, .. }) => unfunded.push((to, amount)),
                Err(PayError::Rejected { reason: Rejection::InsufficientFunds { balance, .. }, .. }) => {
                    return Err(BulkError::ReserveEmpty(balance));
                }
                Err(error) => return Err(BulkError::Fund(to, error)),
            }
        }
    }
    Ok((accounts.end - accounts.start, credits))
}
