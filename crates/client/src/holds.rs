//! Opens and releases holds. A transfer with the term [`HoldTerm::Capture`](crate::HoldTerm::Capture) captures one.

use types::{AccountId, Hold, Query, TransferId};

use crate::{
    Ask, Client, Error, Held, PayError, Reply,
    client::{ask, ask_all},
};

impl Client {
    /// Reserves money for one later payment, at most once for this account and id, however often it is called.
    pub async fn hold(&self, hold: Hold) -> Result<Held, PayError> {
        ask!(self, Ask::Hold(hold), Reply::Held)
    }

    /// Closes a hold, if it is open. After `true`, it is not open and never will be again.
    ///
    /// `false` says that the key has no outcome as a hold so far, and that this call will never close one. An attempt to
    /// open it may still be on its way: to be sure, call [`hold`](Client::hold) again, and then this.
    pub async fn release_hold(&self, account: AccountId, id: TransferId) -> Result<bool, Error> {
        let release = async || ask!(self, Ask::ReleaseHold(account, id), Reply::Released);
        if release().await? {
            return Ok(true);
        }
        let record = ask!(self, Ask::Search(Query::Outcome { payer: account, id }), Reply::LookedUp)?;
        if record.is_none_or(|record| record.terms().opens_hold().is_none()) {
            return Ok(false);
        }
        // It may have been opened only after the first release.
        release().await.map(|_| true)
    }
}
