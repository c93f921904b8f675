//! Makes and reads pockets, and reads caps. A transfer uses them through its [`Extras`](crate::Extras).

use types::{AccountId, PocketName, Wallet};

use crate::{
    Ask, Caps, Client, Error, Reply,
    client::{ask, ask_all},
};

impl Client {
    /// Gives an account an empty pocket, unless it has one of that name. None if there is no such account. Otherwise it says
    /// whether the last attempt made it, which is false after a retry. A closed account, or a ninth pocket, is a conflict.
    pub async fn make_pocket(&self, account: AccountId, name: PocketName) -> Result<Option<bool>, Error> {
        // Were it sent to an account that is missing, a late copy could make the pocket after this call had said None.
        if !account.serves_reserve() && self.labels_version(account).await?.is_none() {
            return Ok(None);
        }
        ask!(self, Ask::MakePocket(account, name), Reply::PocketMade)
    }

    /// [`Client::account`], with the account's pockets.
    pub async fn wallet(&self, id: AccountId) -> Result<Option<Wallet>, Error> {
        ask!(self, Ask::ReadWallet(id), Reply::Wallet)
    }

    /// A linearizable read of what an account has paid under its caps. None if there is no such account.
    pub async fn caps(&self, id: AccountId) -> Result<Option<Caps>, Error> {
        ask!(self, Ask::ReadCaps(id), Reply::Caps)
    }
}
