//! Orders that name a version, for a server that acts for callers of its own.
//!
//! **Invariant:** such an order is made only from the version that it names, and each order that is confirmed leaves a version
//! that nobody had read before. So a request that was held up on its way to that server cannot undo a later one.
//!
//! The other calls learn the version themselves, which is enough where the call ends when its caller gives up.

use wire::Addr;

use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
};

impl Client {
    /// The version of a node's record, for [`assign_if`](Client::assign_if).
    pub async fn node_version(&self, node: &Addr) -> Result<u64, Error> {
        self.probe(Ask::NodeVersion(node.clone())).await
    }

    /// The version of the policy, for [`edit_policy_if`](Client::edit_policy_if).
    pub async fn policy_version(&self) -> Result<u64, Error> {
        self.probe(Ask::PolicyVersion).await
    }

    async fn probe(&self, question: Ask) -> Result<u64, Error> {
        match ask!(self, question, Reply::Done) {
            Err(Error::OtherVersion(version)) => Ok(version),
            Err(error) => Err(error),
            Ok(()) => Err(Unknown::Misunderstood.into()),
        }
    }

    /// Sends an order whose version has passed [`check`]. A copy that is sent again finds the version that the first has left,
    /// so a refusal no longer shows that the order was not made.
    pub(crate) async fn send_checked(&self, order: Ask) -> Result<(), Error> {
        match ask!(self, order, Reply::Done) {
            Err(Error::OtherVersion(_)) => Err(Unknown::Overtaken.into()),
            answer => answer,
        }
    }
}

/// Refuses an order before any copy of it has been sent, which makes the refusal final.
pub(crate) fn check(named: u64, present: u64) -> Result<(), Error> {
    if named == present { Ok(()) } else { Err(Error::OtherVersion(present)) }
}
