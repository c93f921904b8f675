//! The accounts through which the reserve's money reaches the accounts of a load.
//!
//! Paying each account from the reserve would put every debit on one shard. So the reserve pays the whole sum once, to
//! be shared among *distributors*: ordinary accounts, one under each short prefix, which pay their neighbours and end
//! empty. Those payments spread over the shards as the accounts do, and seldom need a receipt. The currency's own
//! cashiers are left alone, since top-ups may be drawing on them.
//!
//! **Invariant:** all money that enters a distributor, or goes back to the reserve, does so in a [`Series`], whose next
//! key is sent only once its last credit has arrived. So any run can wait for what the others have left in flight.

use types::{AccountId, Amount, Currency};

use super::{
    BulkError, id, open_all,
    series::{Payment, Series, await_credits, catch_up, pay_all},
};
use crate::Client;

/// The length of a distributor's prefix.
const DEPTH: u8 = 6;
pub const DISTRIBUTORS: usize = 1 << DEPTH;

/// The same for every load in a currency, since a key keeps only one payer from paying twice.
pub struct Distributors {
    currency: Currency,
    ids: [AccountId; DISTRIBUTORS],
}

/// For each distributor, the series that fills it and the one that empties it. The reserve fills the first, and that
/// one fills the others.
#[derive(Clone, PartialEq, Eq)]
pub struct Pipes {
    inflows: Vec<Series>,
    returns: Vec<Series>,
}

impl Distributors {
    pub fn of(currency: Currency) -> Distributors {
        let name = u128::from(u32::from_be_bytes(*b"CASH")) << 96 | u128::from(u32::from(currency)) << 64;
        // Earlier releases gave these ids to a load from account 1 on, so what such a load left is recovered.
        let salt = id(1).key().0;
        let candidates = || (0..).map(|number| AccountId::from(name | u128::from(salt ^ number)));
        let under = |place| {
            candidates().find(|id| Distributors::place(*id) == place).expect("no id has a key under the prefix")
        };
        Distributors { currency, ids: std::array::from_fn(under) }
    }

    /// Which distributor pays this account.
    pub fn place(account: AccountId) -> usize {
        (account.key().0 >> (64 - DEPTH)) as usize
    }

    pub fn series_to(&self, account: AccountId) -> Series {
        Series::new(self.ids[Distributors::place(account)], account)
    }

    /// Leaves each with exactly what it owes, unless another run takes from it.
    pub async fn stock(&self, client: &Client, owed: [u128; DISTRIBUTORS]) -> Result<(), BulkError> {
        let (reserve, total) = (AccountId::reserve(self.currency), owed.into_iter().sum::<u128>());
        let amount = |sum: u128| Amount::try_from(u64::try_from(sum).ok()?).ok();
        loop {
            let pipes = self.empty(client).await?;
            let funds = client.account(reserve).await.map_err(|error| BulkError::Open(reserve, error))?;
            let funds = funds.map_or(0, |reserve| reserve.balance);
            // Another run may have drawn on the reserve just now.
            if total > funds.into() && self.empty(client).await? != pipes {
                continue;
            }
            let inflows = pipes.inflows;
            // Even with nothing owed the key is used up, in case an earlier run's draw is still on its way.
            let draw = amount(total.max(1)).filter(|_| total <= funds.into()).ok_or(BulkError::ReserveEmpty(funds))?;
            let share = |(&series, sum)| Some((series, amount(sum)?));
            let shares = Vec::from_iter(inflows.iter().zip(owed).skip(1).filter_map(share));
            let payees = [self.ids[0]].into_iter().chain(shares.iter().map(|(series, _)| series.to));
            open_all(client, payees.collect(), self.currency).await?;
            let is_drawn = pay_and_settle(client, &[(inflows[0], draw)]).await?;
            if total == 0 || is_drawn && pay_and_settle(client, &shares).await? {
                return Ok(());
            }
        }
    }

    /// Gives back to the reserve all that the distributors hold, and all that is on its way to them.
    pub async fn empty(&self, client: &Client) -> Result<Pipes, BulkError> {
        let reserve = AccountId::reserve(self.currency);
        let inflow = |&to| Series::new(if to == self.ids[0] { reserve } else { self.ids[0] }, to);
        let returns = self.ids.iter().map(|&from| Series::new(from, reserve)).collect();
        let (mut pipes, mut when_empty) = (Pipes { inflows: self.ids.iter().map(inflow).collect(), returns }, None);
        loop {
            let mut last = catch_up(client, &mut pipes.inflows).await?;
            last.extend(catch_up(client, &mut pipes.returns).await?);
            await_credits(client, last.into_iter().filter_map(Payment::credit).collect()).await?;
            // The balances are not read at one moment, so they count only if no money was moved meanwhile.
            if when_empty.as_ref() == Some(&pipes) {
                return Ok(pipes);
            }
            let mut leftovers = Vec::new();
            for (found, &series) in client.account_batch(&self.ids).await.into_iter().zip(&pipes.returns) {
                let found = found.map_err(|error| BulkError::Open(series.from, error))?;
                leftovers.extend(found.and_then(|distributor| Some((series, distributor.balance.try_into().ok()?))));
            }
            when_empty = leftovers.is_empty().then(|| pipes.clone());
            pay_all(client, &leftovers).await?;
        }
    }
}

/// Says whether every payment was made.
async fn pay_and_settle(client: &Client, payments: &[(Series, Amount)]) -> Result<bool, BulkError> {
    let payments = pay_all(client, payments).await?;
    await_credits(client, payments.iter().filter_map(|payment| payment.credit()).collect()).await?;
    Ok(payments.iter().all(|payment| matches!(payment, Payment::Committed(_))))
}
