//! Work that is waiting: requests that this node has accepted, and calls that it has made to other nodes.

use std::{sync::Arc, time::Duration};

use ledger::{Absence, AccountId, Delivery, Handoff, Payee};
use wire::{Claim, Op, ReplicaId, TokenId};

use crate::env::output::Caller;

/// How long a node holds a request that is waiting for an owner or for a credit, before it answers "try again".
/// The gap after a seal, and a leadership transfer, normally end well within this.
pub(crate) const HOLD_TIMEOUT: Duration = Duration::from_millis(100);

/// How long a call to another node is retried. After this, whoever made it is told so and decides afresh.
pub(crate) const RPC_TIMEOUT: Duration = Duration::from_secs(1);

/// A request that has been admitted and not yet answered.
pub(crate) struct PendingRequest {
    pub caller: Caller,
    pub token: TokenId,
    /// Its place in that token's share of the open requests.
    pub claim: Option<Claim>,
    pub op: Op,
    /// Whether this node may forward it to another, rather than redirect the caller.
    pub relay: bool,
    /// Its arrival plus [`HOLD_TIMEOUT`].
    pub deadline: Duration,
    /// The result of looking up its payee or currency, once that is done. `Unchecked` means that nobody answered.
    pub checked: Option<Payee>,
    /// What look-ups in the archive have proved of its id.
    pub absence: Absence,
}

impl PendingRequest {
    pub fn arrival(&self) -> Duration {
        self.deadline - HOLD_TIMEOUT
    }
}

/// A request, and the account that must be looked up before it can be proposed.
pub(crate) type Check = (AccountId, PendingRequest);

/// Says which part of the node made a call, and so gets its answer.
pub(crate) enum RpcTag {
    /// A request that was forwarded for this caller.
    Relay {
        caller: Caller,
        _claim: Option<Claim>,
    },
    Audit,
    /// A copy of the operator's order with this id.
    Order(u64),
    /// A confirmed read of one account, from its owner.
    Check(Box<Check>),
    /// A lookup of several accounts, which any replica may answer.
    Checks(Vec<Check>),
    /// The answer is dropped unless the replica still leads in this term.
    Leader {
        replica: ReplicaId,
        term: u64,
        rpc: LeaderRpc,
    },
}

/// Says which part of a leader made a call.
pub(crate) enum LeaderRpc {
    Deliver(Arc<Delivery>),
    Give(Handoff),
    SiblingLoad,
    /// A question about a node's capacity, for the survey with this id.
    Survey(u64),
}
