//! Opens and releases holds. A transfer with the term [`HoldTerm::Capture`](crate::HoldTerm::Capture) captures one.

use std::ops::ControlFlow;

use types::{AccountId, Hold, HoldOptions, Query, TransferId};

use crate::{
    Ask, Client, Error, Held, PayError, Reply,
    client::{ask, ask_all},
};

impl Client {
    /// Reserves money for one later payment, at most once for this account and id, however often it is called.
    pub async fn hold(&self, hold: Hold) -> Result<Held, PayError> {
        ask!(self, Ask::Hold(hold), Reply::Held)
    }

    /// [`Client::hold`], for one that has a reference, draws on pockets, or replaces another.
    pub async fn hold_with(&self, hold: Hold, options: HoldOptions) -> Result<Held, PayError> {
        ask!(self, Ask::hold(hold, options), Reply::Held)
    }

    /// Closes a hold, if it is open. After `true`, it is not open and never will be again.
    ///
    /// `false` says that the key has no outcome as a hold so far, and that this call will never close one. An attempt to
    /// open it may still be on its way: to be sure, call [`hold`](Client::hold) again, and then this.
    pub async fn release_hold(&self, account: AccountId, id: TransferId) -> Result<bool, Error> {
        let mut release = Release::new(account, id);
        let mut ask = release.ask();
        loop {
            match release.hear(self.call(vec![ask]).await.pop().expect("a request got no reply")) {
                ControlFlow::Continue(next) => ask = next,
                ControlFlow::Break(outcome) => return outcome,
            }
        }
    }
}

/// The calls of [`Client::release_hold`], for whoever drives a [`Session`](crate::Session).
pub struct Release {
    /// The account that has the hold.
    pub account: AccountId,
    /// The hold's key.
    pub id: TransferId,
    has_looked_up: bool,
}

impl Release {
    /// It has made no call yet.
    pub fn new(account: AccountId, id: TransferId) -> Release {
        Release { account, id, has_looked_up: false }
    }

    /// The first call.
    pub fn ask(&self) -> Ask {
        Ask::ReleaseHold(self.account, self.id)
    }

    /// Takes the reply to its latest call. Gives the next call, or else the outcome.
    pub fn hear(&mut self, reply: Reply) -> ControlFlow<Result<bool, Error>, Ask> {
        match reply {
            Reply::Released(Ok(false)) if !self.has_looked_up => {
                self.has_looked_up = true;
                ControlFlow::Continue(Ask::Search(Query::Outcome { payer: self.account, id: self.id }))
            }
            Reply::Released(released) => ControlFlow::Break(released.map(|_| true)),
            // It may have been opened only after the first release.
            Reply::LookedUp(Ok(Some(record))) if record.terms().opens_hold().is_some() => {
                ControlFlow::Continue(self.ask())
            }
            Reply::LookedUp(found) => ControlFlow::Break(found.map(|_| false)),
            other => unreachable!("each ask has its own kind of reply, but got {other:?}"),
        }
    }
}
