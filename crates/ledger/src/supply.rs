//! Creates currencies.
//!
//! **Invariant:** a supply rises only together with its reserve's balance, and a caller sets it once. If a salvage has lost that,
//! it issues only what the surviving credits need, and the currency *awaits its supply* until it is created again.

use crate::{
    AccountId, Amount, Applied, Currency, Fact, Invalid, Key, Refusal, Stream, Terms, Transfer, TransferId,
    books::Books, store::Found,
};

/// The cursor of this stream, at the reserve's key, is odd while the currency awaits its supply. Since format 5.
fn awaiting(reserve: Key) -> Stream {
    Stream(Key(reserve.0 | 1))
}

impl Books<'_> {
    pub(crate) fn issue(&mut self, currency: Currency, supply: Amount) -> Result<Applied, Refusal> {
        let id = AccountId::reserve(currency);
        self.check_owner(id.key())?;
        let (found, issued) = (self.store.find(id), self.supply(currency));
        let may_rise = found.is_none() || self.awaits_supply(currency);
        let rest = supply.get().checked_sub(issued).filter(|&rest| rest == 0 || may_rise).ok_or(Refusal::Taken)?;
        let reserve = found.unwrap_or_else(|| self.add_account(self.empty_account(id, currency)));
        if let Ok(rest) = rest.try_into() {
            self.issue_more(reserve, rest).or(Err(Refusal::Impossible))?;
        }
        self.set_awaits_supply(currency, false);
        Ok(Applied::Opened { created: found.is_none() })
    }

    pub(crate) fn issue_more(&mut self, reserve: Found, amount: Amount) -> Result<(), Invalid> {
        let id = reserve.account.id;
        self.raise_supply(reserve.account.currency, amount)?;
        let transfer = Transfer { id: TransferId::from(0), from: id, to: id, amount };
        self.post(reserve, reserve.account.balance + amount.get(), transfer, Terms::NONE, Fact::Issued);
        Ok(())
    }

    /// The caller must post the reserve's entry.
    pub(crate) fn raise_supply(&mut self, currency: Currency, amount: Amount) -> Result<(), Invalid> {
        let supply = (self.supply(currency) + amount.get()).try_into()?;
        self.store.edit(AccountId::reserve(currency).key()).set_supply(currency, supply);
        Ok(())
    }

    /// It is 0 if the currency has not been created.
    pub(crate) fn supply(&self, currency: Currency) -> u64 {
        let bucket = self.store.bucket(AccountId::reserve(currency).key());
        bucket.and_then(|bucket| bucket.supplies.get(&currency)).map_or(0, |supply| supply.get())
    }

    fn awaits_supply(&self, currency: Currency) -> bool {
        let key = AccountId::reserve(currency).key();
        !self.cursors.get(awaiting(key), key).is_multiple_of(2)
    }

    pub(crate) fn set_awaits_supply(&mut self, currency: Currency, awaits: bool) {
        if self.awaits_supply(currency) != awaits {
            let key = AccountId::reserve(currency).key();
            let next = self.cursors.get(awaiting(key), key) + 1;
            self.cursors.raise(awaiting(key), self.store.prefix_of(key), next);
        }
    }
}
