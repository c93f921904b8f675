//! The accounts through which the reserve's money reaches the accounts of a load.
//!
//! Paying each account from the reserve would put every debit on one shard. So the reserve pays the whole sum once, to
//! be shared among *distributors*: accounts, one under each short prefix, which pay their neighbours and end
//! empty. Those payments spread over the shards as the accounts do, and never take a receipt, which could not be refused if its payee
//! had been used meanwhile. Where a shard is too small for that, *couriers* take their place: distributors under the longest prefixes.
//! The currency's own cashiers are left alone, since top-ups may be drawing on them.
//!
//! **Invariant:** all of the reserve's money that enters a distributor, or goes back, does so in a [`Series`], whose next
//! key is sent only once its last credit has arrived. So any run can wait for what the others have left in flight.
//! Anybody else may pay a distributor too, and no run waits for that to stop.
//!
//! A run draws again when another has taken the distributors' money. It first makes sure, from their statements, that
//! nothing but loads has.

use types::{AccountId, Amount, Currency, Key, Page, Query};

use super::{
    BulkError, open_all,
    series::{Payment, Series, await_credits, catch_up, pay_all},
};
use crate::Client;

/// The length of a distributor's prefix.
const DEPTH: u8 = 6;
pub const DISTRIBUTORS: usize = 1 << DEPTH;

/// Loads that run at once take each other's money, and so draw again. This many times means that they will not end.
const MAX_DRAWS: u32 = 100;

/// The same for every load in a currency, since a key keeps only one payer from paying twice.
pub struct Distributors {
    currency: Currency,
    /// One for each prefix of some length, in order.
    ids: Vec<AccountId>,
}

/// What one run has asked of the reserve.
#[derive(Default)]
pub struct Draws {
    count: u32,
    /// The sequence number of each distributor, when they were last checked. It is empty before the first draw.
    sequences: Vec<u64>,
}

impl Distributors {
    pub fn of(currency: Currency) -> Distributors {
        let under = |place| {
            AccountId::distributors(currency)
                .find(|id| Distributors::place(*id) == place)
                .expect("no id has a key under the prefix")
        };
        Distributors { currency, ids: (0..DISTRIBUTORS).map(under).collect() }
    }

    pub fn couriers(currency: Currency) -> Distributors {
        Distributors { currency, ids: AccountId::couriers(currency).collect() }
    }

    /// Whether any run has begun to fill them.
    pub async fn have_been_used(&self, client: &Client) -> Result<bool, BulkError> {
        let first = client.account(self.ids[0]).await.map_err(|error| BulkError::Open(self.ids[0], error))?;
        Ok(first.is_some())
    }

    fn index(&self, account: AccountId) -> usize {
        (account.key().0 >> (64 - self.ids.len().ilog2())) as usize
    }

    /// Which distributor pays this account, unless a courier does.
    pub fn place(account: AccountId) -> usize {
        (account.key().0 >> (64 - DEPTH)) as usize
    }

    /// The lowest key of the accounts at this place.
    pub fn first_key(place: usize) -> Key {
        Key((place as u64) << (64 - DEPTH))
    }

    pub fn series_to(&self, account: AccountId) -> Series {
        Series::new(self.ids[self.index(account)], account)
    }

    /// What each owes, if these accounts are to get these sums.
    pub fn shares(&self, due: impl Iterator<Item = (AccountId, u64)>) -> Vec<u128> {
        let mut owed = vec![0; self.ids.len()];
        due.for_each(|(account, sum)| owed[self.index(account)] += u128::from(sum));
        owed
    }

    /// Gives each exactly what it owes, unless another run takes from it.
    pub async fn stock(&self, client: &Client, owed: &[u128], draws: &mut Draws) -> Result<(), BulkError> {
        let (reserve, total) = (AccountId::reserve(self.currency), owed.iter().sum::<u128>());
        let amount = |sum: u128| Amount::try_from(u64::try_from(sum).ok()?).ok();
        loop {
            let inflows = self.empty(client).await?;
            self.check_for_leaks(client, draws).await?;
            let funds = client.account(reserve).await.map_err(|error| BulkError::Open(reserve, error))?;
            let funds = funds.map_or(0, |reserve| reserve.balance);
            // Another run may have drawn on the reserve just now.
            if total > funds.into() && self.empty(client).await? != inflows {
                continue;
            }
            // Even with nothing owed the key is used up, in case an earlier run's draw is still on its way.
            let draw = amount(total.max(1)).filter(|_| total <= funds.into()).ok_or(BulkError::ReserveEmpty(funds))?;
            let share = |(&series, &sum)| Some((series, amount(sum)?));
            let shares = Vec::from_iter(inflows.iter().zip(owed).skip(1).filter_map(share));
            let payees = [self.ids[0]].into_iter().chain(shares.iter().map(|(series, _)| series.to));
            open_all(client, payees.collect(), self.currency).await?;
            if draws.count == MAX_DRAWS {
                return Err(BulkError::Contended);
            }
            draws.count += 1;
            let is_drawn = pay_and_settle(client, &[(inflows[0], draw)]).await?;
            if total == 0 || is_drawn && pay_and_settle(client, &shares).await? {
                return Ok(());
            }
        }
    }

    /// Fails if a distributor has made any payment but a load's, since this was last asked.
    async fn check_for_leaks(&self, client: &Client, draws: &mut Draws) -> Result<(), BulkError> {
        let mut sequences = Vec::new();
        for (found, &id) in client.account_batch(&self.ids).await.into_iter().zip(&self.ids) {
            sequences.push(found.map_err(|error| BulkError::Open(id, error))?.map_or(0, |it| it.sequence));
        }
        for ((&id, &checked), &latest) in self.ids.iter().zip(&draws.sequences).zip(&sequences) {
            let (mut left, mut from) = (latest.saturating_sub(checked), None);
            while left > 0 {
                let page = client.statement(id, left.min(Query::MAX_LIMIT.into()) as u16, from).await;
                let Some(Page { entries, next }) = page.map_err(|error| BulkError::LookUp(id, error))? else { break };
                let mut since = entries.iter().filter(|it| it.sequence() > Some(checked)).map(|it| it.transfer);
                if let Some(leak) = since.find(|&it| it.from == id && !Series::could_include(it)) {
                    return Err(BulkError::Leak(leak));
                }
                (left, from) = (next.map_or(0, |next| next.sequence.saturating_sub(checked)), next);
            }
        }
        draws.sequences = sequences;
        Ok(())
    }

    /// Gives back all of the reserve's money that the distributors hold, and all that is on its way to them. It returns the
    /// series that fill them. The reserve fills the first, and that one fills the others.
    pub async fn empty(&self, client: &Client) -> Result<Vec<Series>, BulkError> {
        let reserve = AccountId::reserve(self.currency);
        let inflow = |&to| Series::new(if to == self.ids[0] { reserve } else { self.ids[0] }, to);
        let mut inflows = Vec::from_iter(self.ids.iter().map(inflow));
        let mut returns = Vec::from_iter(self.ids.iter().map(|&from| Series::new(from, reserve)));
        let mut when_emptied = None;
        loop {
            let mut last = catch_up(client, &mut inflows).await?;
            last.extend(catch_up(client, &mut returns).await?);
            await_credits(client, last.into_iter().filter_map(Payment::credit).collect()).await?;
            // The distributors are not emptied at one moment, so that counts only if none was filled meanwhile.
            if when_emptied.as_ref() == Some(&inflows) {
                return Ok(inflows);
            }
            when_emptied = self.return_balances(client, &returns).await?.then(|| inflows.clone());
        }
    }

    /// Says whether each distributor has paid back all that it held when it was read.
    async fn return_balances(&self, client: &Client, returns: &[Series]) -> Result<bool, BulkError> {
        let mut leftovers = Vec::new();
        for (found, &series) in client.account_batch(&self.ids).await.into_iter().zip(returns) {
            let found = found.map_err(|error| BulkError::Open(series.from, error))?;
            leftovers.extend(found.and_then(|distributor| Some((series, distributor.balance.try_into().ok()?))));
        }
        // A key that another run used before the reading could be replayed, and would pass for a payment of what was left.
        let mut series = Vec::from_iter(leftovers.iter().map(|&(series, _)| series));
        catch_up(client, &mut series).await?;
        if !series.iter().eq(leftovers.iter().map(|(series, _)| series)) {
            return Ok(false);
        }
        pay_and_settle(client, &leftovers).await
    }
}

/// Says whether every payment was made.
async fn pay_and_settle(client: &Client, payments: &[(Series, Amount)]) -> Result<bool, BulkError> {
    let payments = pay_all(client, payments).await?;
    await_credits(client, payments.iter().filter_map(|payment| payment.credit()).collect()).await?;
    Ok(payments.iter().all(|payment| matches!(payment, Payment::Committed(_))))
}
