//! Freezes and thaws accounts. [`holds`](crate::holds) says what a frozen account may not pay.
//!
//! **Invariant:** at most one change is ever made from each version of an account. Every change raises the version, even
//! one that leaves the account as it was, so it also fences off every earlier request that is still on its way.

use crate::{
    Amount, Applied, Fact, Refusal, SetFrozen,
    books::Books,
    store::{Found, Restrictions},
    versions::may_lead_to,
};

impl Books<'_> {
    pub(crate) fn set_frozen(&mut self, change: SetFrozen) -> Result<Applied, Refusal> {
        let SetFrozen { account: id, frozen, version, nonce } = change;
        self.check_owner(id.key())?;
        let Some(account) = self.store.find(id) else { return Ok(Applied::Frozen(None)) };
        let current = self.store.restrictions(&account);
        let is_retry = may_lead_to(version, current.version) && (current.frozen, current.nonce) == (frozen, nonce);
        if current.version == version {
            self.change_version(&account, frozen, self.version_after(id, version), nonce);
        } else if !is_retry {
            return Err(Refusal::OtherVersion(current.version));
        }
        Ok(Applied::Frozen(Some(Box::new(self.store.show(account)))))
    }

    /// Freezes or thaws the account, and gives it this later version.
    pub(crate) fn change_version(&mut self, account: &Found, frozen: bool, version: u64, nonce: u64) {
        let changed = Restrictions { frozen, version, nonce, ..self.store.restrictions(account).clone() };
        self.store.edit(account.key).restrict(account, changed);
        let fact = if frozen { Fact::Frozen } else { Fact::Thawed };
        self.record_change(account, fact, u128::from(version).into(), Amount::MIN);
    }
}
