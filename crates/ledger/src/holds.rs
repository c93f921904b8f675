//! Opens and closes holds, and says what an account may spend.
//!
//! **Invariant:** an account's open holds never add up to more than its balance, and each is closed once: by the debit that
//! captures it, by a release, or by its expiry. All three are commands in the account's own log, so the log orders them and
//! no clock decides a race. A hold moves no money, so no other shard and no audit needs to know of it.
//!
//! A closed hold leaves no trace but the outcome of its opening. That is enough: a duplicate of the opening finds that
//! outcome, in memory or in the archive, and is only a replay.

use crate::{
    AccountId, Applied, Fact, Hold, HoldTerm, Lifetime, Outcome, Refusal, Rejection, Terms, Transfer, TransferId,
    books::Books,
    store::{Found, OpenHold, Restrictions, StoredAccount, StoredRecord},
};

/// Whether the payer may spend, or hold, this `total`.
#[inline(always)]
pub(crate) fn judge_spending(
    payer: &StoredAccount,
    restrictions: &Restrictions,
    total: u64,
    term: Option<HoldTerm>,
) -> Result<(), Rejection> {
    let captured = match term {
        Some(HoldTerm::Capture(id)) => restrictions.hold(id).ok_or(Rejection::HoldNotOpen)?.amount.get(),
        Some(HoldTerm::Open(_)) | None => 0,
    };
    let (sequence, balance) = (payer.sequence, payer.balance);
    if restrictions.frozen && total > captured {
        Err(Rejection::AccountFrozen)
    } else if balance < total {
        Err(Rejection::InsufficientFunds { sequence, balance })
    } else if balance - total < restrictions.held() - captured {
        Err(Rejection::FundsHeld { sequence, balance })
    } else if matches!(term, Some(HoldTerm::Open(_))) && restrictions.holds.len() >= Hold::MAX_OPEN {
        Err(Rejection::TooManyHolds)
    } else {
        Ok(())
    }
}

impl Books<'_> {
    /// Opens the hold that the transfer asks for. [`judge_spending`] must have allowed it.
    pub(crate) fn open_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
    ) -> Outcome {
        let (current, expires) = (self.store.restrictions(payer), lifetime.end(self.at));
        let holds = [&current.holds[..], &[OpenHold { id: transfer.id, amount: transfer.amount, expires }]].concat();
        let restrictions = Restrictions { holds, ..*current };
        let mut editor = self.store.edit(payer.key);
        editor.restrict(payer, restrictions);
        editor.append_with(&StoredRecord::new(self.at, transfer, Fact::Held, 0), terms);
        Outcome::Held { expires }
    }

    pub(crate) fn release_hold(&mut self, account: AccountId, id: TransferId) -> Result<Applied, Refusal> {
        self.check_owner(account.key())?;
        Ok(Applied::Released { was_open: self.close_holds(account, |hold| hold.id == id) })
    }

    /// An account that is served elsewhere is left to its owner.
    pub(crate) fn expire_holds(&mut self, accounts: &[AccountId]) -> Result<Applied, Refusal> {
        let (served, now) = (self.served, self.at);
        for &account in accounts.iter().filter(|account| served.contains(account.key())) {
            self.close_holds(account, |hold| hold.expires <= now);
        }
        Ok(Applied::Done)
    }

    /// Says whether it closed any.
    pub(crate) fn close_holds(&mut self, account: AccountId, is_closed: impl Fn(&OpenHold) -> bool) -> bool {
        let Some(account) = self.store.find(account) else { return false };
        let mut restrictions = self.store.restrictions(&account).clone();
        let closed = restrictions.holds.extract_if(.., |hold| is_closed(hold)).count();
        if closed > 0 {
            self.store.edit(account.key).restrict(&account, restrictions);
        }
        closed > 0
    }
}
