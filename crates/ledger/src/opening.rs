//! Tells the call that opened an account, or created a currency, from every other call that asks for the same.
//!
//! **Invariant:** only the attempts of one call are ever told that they created an account, and none of them is told that
//! it did not. Each bucket counts its [`Opener`]s, and remembers the latest few. A call learns that count before its first
//! attempt, so the bucket knows whether it could have forgotten that call, and then says so. No clock takes part.

use crate::{AccountId, Amount, Applied, Currency, Key, Opener, Refusal, Shard, books::Books};

impl Shard {
    /// What an [`Opener`] of an account with this key gives as `since`. A stale replica's count is too low, which is safe.
    pub fn opener_count(&self, key: Key) -> u64 {
        self.store.bucket(key).map_or(0, |bucket| bucket.openers.count())
    }
}

impl Books<'_> {
    pub(crate) fn issue_as(&mut self, currency: Currency, supply: Amount, opener: Opener) -> Result<Applied, Refusal> {
        let applied = self.issue(currency, supply)?;
        self.attribute(AccountId::reserve(currency).key(), applied, opener)
    }

    pub(crate) fn open_as(&mut self, id: AccountId, currency: Currency, opener: Opener) -> Result<Applied, Refusal> {
        let applied = self.open(id, currency)?;
        self.attribute(id.key(), applied, opener)
    }

    /// Turns what this attempt did into what its call did.
    fn attribute(&mut self, key: Key, applied: Applied, opener: Opener) -> Result<Applied, Refusal> {
        let openers = &self.store.bucket(key).expect("an account that exists has no bucket").openers;
        if applied == (Applied::Opened { created: true }) {
            let openers = openers.with(opener.nonce);
            self.store.edit(key).set_openers(openers);
            return Ok(applied);
        }
        openers.includes(opener).map(|created| Applied::Opened { created }).ok_or(Refusal::OpenerForgotten)
    }
}
