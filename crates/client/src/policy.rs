//! Reads the policy through the log of the first key's shard, which has every confirmed order. Any node's own copy may trail it.

use wire::Policy;

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
};

/// What the orders that have been confirmed so far ask of the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ordered {
    /// How shards are split, merged and backed up.
    pub policy: Policy,
    /// Of each shard.
    pub replicas: u8,
}

impl Client {
    /// The policy, with every change that was confirmed before the call.
    pub async fn policy(&self) -> Result<Ordered, Error> {
        ask!(self, Ask::Policy, Reply::Policy).map(|ordered| *ordered)
    }
}
