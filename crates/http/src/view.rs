//! The JSON that the API answers with. The command line prints the same.

use client::{Commit, Routes, Wait};
use serde::Serialize;
use utoipa::ToSchema;

#[derive(Debug, Serialize, ToSchema)]
pub struct Currency {
    pub code: String,
    pub supply: u64,
    /// The account in which the supply starts. A top-up is a transfer from it.
    pub reserve: String,
}

impl Currency {
    pub fn new(code: ledger::Currency, supply: ledger::Amount) -> Currency {
        Currency { code: code.to_string(), supply: supply.get(), reserve: ledger::AccountId::reserve(code).to_string() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Account {
    pub id: String,
    pub currency: String,
    pub balance: u64,
    /// How many times the balance has changed.
    pub sequence: u64,
    /// The hash of the id, in 16 hex digits. The shard whose prefix it starts with owns the account.
    pub key: String,
}

impl From<ledger::Account> for Account {
    fn from(ledger::Account { id, currency, balance, sequence }: ledger::Account) -> Account {
        Account { id: id.to_string(), currency: currency.to_string(), balance, sequence, key: id.key().to_string() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Transfer {
    /// The idempotency key.
    pub id: String,
    /// `committed`: the payer is debited and the credit is certain. `settled`: the credit was seen to arrive.
    #[schema(pattern = "^(committed|settled)$")]
    pub status: &'static str,
    pub from: String,
    pub to: String,
    pub amount: u64,
    /// The payer's balance just after the debit.
    pub balance: u64,
    /// The payer's sequence number just after the debit.
    pub sequence: u64,
}

impl Transfer {
    pub fn new(transfer: ledger::Transfer, wait: Wait, commit: Commit) -> Transfer {
        Transfer {
            id: transfer.id.to_string(),
            status: if wait == Wait::Settled && commit.settled { "settled" } else { "committed" },
            from: transfer.from.to_string(),
            to: transfer.to.to_string(),
            amount: transfer.amount.get(),
            balance: commit.balance,
            sequence: commit.sequence,
        }
    }
}

/// The shards in key order. Every key is under exactly one.
#[derive(Debug, Serialize, ToSchema)]
pub struct Shards {
    pub shards: Vec<Shard>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Shard {
    pub prefix: String,
    pub epoch: u64,
    /// The name of the node that was last known to lead.
    pub leader: Option<String>,
    /// The names of the nodes that vote.
    pub replicas: Vec<String>,
}

impl From<&Routes> for Shards {
    fn from(routes: &Routes) -> Shards {
        let shards = routes.spans().map(|(prefix, route)| Shard {
            prefix: prefix.to_string(),
            epoch: route.marker.epoch.0,
            leader: route.leader().map(|leader| leader.name.to_string()),
            replicas: route.roster.voters.iter().map(|voter| voter.name.to_string()).collect(),
        });
        Shards { shards: shards.collect() }
    }
}

/// A split or merge that has begun. It finishes, or is aborted, by itself.
#[derive(Debug, Serialize, ToSchema)]
pub struct Handoff {
    /// The keys that change hands.
    pub moving: String,
    /// The prefixes of the shards that it will leave.
    pub into: Vec<String>,
}

impl From<ledger::Handoff> for Handoff {
    fn from(handoff: ledger::Handoff) -> Handoff {
        let moving = handoff.moving();
        let into = if handoff.is_split() { [moving.sibling(), Some(moving)] } else { [moving.parent(), None] };
        Handoff { moving: moving.to_string(), into: into.iter().flatten().map(ToString::to_string).collect() }
    }
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Health {
    #[schema(example = "ok")]
    pub status: &'static str,
    pub node: String,
}
