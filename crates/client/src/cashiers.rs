//! Keeps a currency's [cashiers](AccountId::cashier) in funds.
//!
//! **Invariant:** a refill moves money only between the reserve and its cashiers. So one that is repeated, interrupted or
//! run beside another can leave a cashier with too much or too little, which the next puts right, but pays no customer.

use types::{AccountId, Amount, Currency, Rejection, Transfer};
use wire::Unavailable;

use crate::{Ask, Client, Error, PayError, Reply, Unknown, Wait, client::ask_all, new_transfer_id};

/// What a refill found, and what it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refill {
    /// The least that any cashier held before it. If that is near zero, refill more often or with more.
    pub lowest: u64,
    /// The money that went from the reserve to cashiers.
    pub drawn: u64,
    /// The money that went back from cashiers that held too much.
    pub returned: u64,
}

impl Client {
    /// Brings each of the currency's cashiers to this balance, and opens any that does not exist. Top-ups may go on
    /// meanwhile, and it is safe to repeat. The token needs the scopes `reserve` and `read`.
    pub async fn refill_cashiers(&self, currency: Currency, balance: u64) -> Result<Refill, Error> {
        if balance > Amount::MAX.get() {
            return Err(Error::Invalid("a balance is at most 2^53 - 1".into()));
        }
        let (reserve, cashiers) = (AccountId::reserve(currency), Vec::from_iter(AccountId::cashiers(currency)));
        let found = self.account_batch(&cashiers).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let missing = cashiers.iter().zip(&found).filter(|(_, account)| account.is_none());
        ask_all!(self, missing.map(|(&id, _)| Ask::Open(id, currency)), Reply::Opened)
            .try_for_each(|it| it.map(drop))?;

        let held: Vec<u64> = found.iter().map(|account| account.map_or(0, |account| account.balance)).collect();
        let (mut draws, mut returns) = (Vec::new(), Vec::new());
        for (&cashier, &held) in cashiers.iter().zip(&held) {
            let Ok(amount) = Amount::try_from(held.abs_diff(balance)) else { continue };
            let (list, from, to) =
                if held < balance { (&mut draws, reserve, cashier) } else { (&mut returns, cashier, reserve) };
            list.push(Transfer { id: new_transfer_id(), from, to, amount });
        }
        let returned = self.move_funds(&returns).await?;
        let drawn = self.move_funds(&draws).await?;
        Ok(Refill { lowest: held.into_iter().min().unwrap_or(0), drawn, returned })
    }

    async fn move_funds(&self, transfers: &[Transfer]) -> Result<u64, Error> {
        let outcomes = self.with_settle_timeout(self.timeout).transfer_batch(transfers, Wait::Settled).await;
        let moved = outcomes.into_iter().zip(transfers).map(|(outcome, Transfer { from, amount, .. })| match outcome {
            Ok(commit) if commit.settled => Ok(amount.get()),
            Ok(_) => Err(Unknown::Unavailable(Unavailable::NotCredited).into()),
            Err(PayError::Unknown(reason)) => Err(reason.into()),
            Err(PayError::Rejected { reason: Rejection::InsufficientFunds { .. }, .. }) if from.is_reserve() => {
                Err(Error::Conflict("the reserve ran out; refill the cashiers again with a smaller balance".into()))
            }
            Err(error) => Err(Error::Conflict(format!("{from} could not pay; refill the cashiers again ({error})"))),
        });
        moved.sum()
    }
}
