//! Freezes and thaws accounts. [`holds`](crate::holds) says what a frozen account may not pay.
//!
//! **Invariant:** at most one change is ever made from each version of an account. Every change raises the version, even
//! one that leaves the account as it was, so it also fences off every earlier request that is still on its way.

use crate::{Amount, Applied, Fact, Refusal, SetFrozen, books::Books, store::Restrictions};

impl Books<'_> {
    pub(crate) fn set_frozen(&mut self, change: SetFrozen) -> Result<Applied, Refusal> {
        let SetFrozen { account: id, frozen, version, nonce } = change;
        self.check_owner(id.key())?;
        let Some(account) = self.store.find(id) else { return Ok(Applied::Frozen(None)) };
        let current = self.store.restrictions(&account);
        let is_retry =
            (current.version.checked_sub(1), current.frozen, current.nonce) == (Some(version), frozen, nonce);
        if current.version == version {
            let changed = Restrictions { frozen, version: version + 1, nonce, ..current.clone() };
            self.store.edit(id.key()).restrict(&account, changed);
            let fact = if frozen { Fact::Frozen } else { Fact::Thawed };
            self.record_change(&account, fact, u128::from(version + 1).into(), Amount::MIN);
        } else if !is_retry {
            return Err(Refusal::OtherVersion(current.version));
        }
        Ok(Applied::Frozen(Some(Box::new(self.store.show(account)))))
    }
}
