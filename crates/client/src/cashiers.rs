//! Keeps a currency's [cashiers](AccountId::cashier) in funds.
//!
//! **Invariant:** a refill moves money only between the reserve and its cashiers. So one that is repeated, interrupted or
//! run beside another can leave a cashier with too much or too little, which the next puts right, but pays no customer.
//!
//! A balance does not show the credits that are on their way. So a cashier is first paid 1, and the rest only once that has
//! arrived, behind whatever earlier refills have sent. Refills that are repeated while credits wait draw 1 each.

use types::{Account, AccountId, Amount, Currency, Rejection, Transfer};
use wire::Unavailable;

use crate::{Ask, Client, Error, PayError, Reply, Unknown, Wait, client::ask_all, new_transfer_id};

const NOT_CREDITED: Unknown = Unknown::Unavailable(Unavailable::NotCredited);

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
        let cashiers = Vec::from_iter(AccountId::cashiers(currency));
        let (first, unsettled) = self.level(currency, &cashiers, balance, 1).await?;
        let settled = Vec::from_iter(cashiers.into_iter().filter(|cashier| !unsettled.contains(cashier)));
        let (rest, still_unsettled) = self.level(currency, &settled, balance, u64::MAX).await?;
        if !unsettled.is_empty() || !still_unsettled.is_empty() {
            return Err(NOT_CREDITED.into());
        }
        Ok(Refill { drawn: first.drawn + rest.drawn, returned: first.returned + rest.returned, ..first })
    }

    /// Brings the cashiers to the balance, but pays `most` at most to any that existed already. Also gives those whose
    /// credits were not seen to arrive.
    async fn level(
        &self,
        currency: Currency,
        cashiers: &[AccountId],
        balance: u64,
        most: u64,
    ) -> Result<(Refill, Vec<AccountId>), Error> {
        let found = self.account_batch(cashiers).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let missing = cashiers.iter().zip(&found).filter(|(_, account)| account.is_none());
        ask_all!(self, missing.map(|(&id, _)| Ask::Open(id, currency)), Reply::Opened)
            .try_for_each(|it| it.map(drop))?;

        let (reserve, mut draws, mut returns) = (AccountId::reserve(currency), Vec::new(), Vec::new());
        let held = |account: &Option<Account>| account.map_or(0, |account| account.balance);
        for (&cashier, account) in cashiers.iter().zip(&found) {
            let (list, from, to, amount) = match held(account) {
                _ if account.is_none() => (&mut draws, reserve, cashier, balance),
                held if held < balance => (&mut draws, reserve, cashier, most.min(balance - held)),
                held => (&mut returns, cashier, reserve, held - balance),
            };
            list.extend(Amount::try_from(amount).map(|amount| Transfer { id: new_transfer_id(), from, to, amount }));
        }
        if !self.move_funds(&returns).await?.is_empty() {
            return Err(NOT_CREDITED.into());
        }
        let unsettled = self.move_funds(&draws).await?;
        let sum = |transfers: &[Transfer]| transfers.iter().map(|transfer| transfer.amount.get()).sum();
        let lowest = found.iter().map(held).min().unwrap_or(0);
        Ok((Refill { lowest, drawn: sum(&draws), returned: sum(&returns) }, unsettled))
    }

    /// Gives the payees whose credits were not seen to arrive.
    async fn move_funds(&self, transfers: &[Transfer]) -> Result<Vec<AccountId>, Error> {
        let outcomes = self.with_settle_timeout(self.timeout).transfer_batch(transfers, Wait::Settled).await;
        let unsettled =
            outcomes.into_iter().zip(transfers).map(|(outcome, &Transfer { from, to, .. })| match outcome {
                Ok(commit) => Ok((!commit.settled).then_some(to)),
                Err(PayError::Unknown(reason)) => Err(reason.into()),
                Err(PayError::Rejected { reason: Rejection::InsufficientFunds { .. }, .. }) if from.is_reserve() => {
                    Err(Error::Conflict("the reserve ran out; refill the cashiers again with a smaller balance".into()))
                }
                Err(error) => {
                    Err(Error::Conflict(format!("{from} could not pay; refill the cashiers again ({error})")))
                }
            });
        unsettled.filter_map(Result::transpose).collect()
    }
}
