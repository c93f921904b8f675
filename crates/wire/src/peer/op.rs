//! The operations that only a node may ask.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{AccountId, Cursors, Delivery, Handoff, Key, Parcel, Prefix, Stream, Timestamp, TransferId};

use crate::{Addr, BackupName, Boot, Condition, DiskId, NodeRecord, Policy, Token};

/// What one shard asks of another.
#[derive(Clone, Debug, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PeerOp {
    /// `Holds` from any replica that has the account. Otherwise it is a `Read`.
    CurrencyOf(AccountId),
    /// `Currencies`, at once, from whichever node is asked. It goes to the owner of the first.
    CurrenciesOf(Vec<AccountId>),
    /// `Delivered`.
    Deliver(Arc<Delivery>),
    /// `Staged`, or `Conflict` if the receiver will not take it.
    Expect(Box<Handoff>),
    /// `Staged`, `Spoiled`, `Routes` with the receiver's own once the handoff has ended, or `Conflict`.
    /// Once the giver has sealed, payments wait for it.
    Import { handoff: Box<Handoff>, parcel: Box<Parcel>, is_sealed: bool },
    /// `Load` of the shard that owns this key.
    Load(Key),
    /// `Cut` of the shard that owns this key.
    Cut { key: Key, number: u64 },
    /// `Cursors` of these streams, in a cut that the shard which owns this key has already taken.
    Cursors { key: Key, number: u64, streams: Vec<Stream> },
    /// Asks for this node's [`NodeCapacity`].
    Capacity,
    /// `Done`, once the record of this node that enrols is on the disk of the one that is asked.
    Keep(Box<Order>),
    /// `Copy`, from the shard that owns this key. It copies itself for the backup for as long as it is asked.
    /// Nobody has cut 0.
    Copy { key: Key, backup: BackupName, cut: u64 },
    /// `Done`: the backup needs no more of that copy.
    EndCopy { key: Key, backup: BackupName },
    /// `InFlight` by these cursors, from the shard that owns this key, which has answered `Backlog` for that cut.
    InFlight { key: Key, number: u64, cursors: Cursors },
    /// `Import`, with the parcel's `digest`. One that does not match is answered with `Retry`.
    CheckedImport { handoff: Box<Handoff>, parcel: Box<Parcel>, is_sealed: bool, checksum: u64 },
    /// The node that has this record takes no replica until it is answered, and offers to be released, or withdraws that offer.
    /// It goes to the leader of the first key. `NodeRecords` has a confirmed record of that node,
    /// which says whether it is released. If it is not, no offer that it has made so far can release it.
    Release { record: Box<NodeRecord>, is_withdrawn: bool },
    /// `Whole`, about the shards under this prefix. It is sent only to a node that supports format 4.
    Census(Prefix),
    /// Like `Cut` with the number 0. The shard also seals nothing for a moment, unless it has just paused so. Since format 4.
    Lull(Key),
    /// `Logged`, once the shard that owns this key has the token or its revocation in its log. Since format 6.
    LogToken { key: Key, token: Arc<Token> },
    /// `Done`, once every shard has logged this revocation, and it is at the fence. It goes to the leader of the first key.
    /// Since format 6.
    ConfirmRevocation(Arc<Token>),
    /// `Logs`, of all the replicas on the node that is asked. Since format 6.
    Poll(Arc<crate::Poll>),
    /// `Done` if the shard that owns this key is giving this handoff and has not sealed it, as of a new entry. Otherwise `Conflict`.
    /// Since format 7.
    IsUnsealed { key: Key, handoff: Box<Handoff> },
    /// `StatusAndFacts`, with no counters, and only the replicas of this group. Since format 7.
    GroupStatus(types::GroupId),
    /// `Cashiers`, from the shard that owns the prefix's first key, once it has applied all that it had taken before. It is about a
    /// top-up's cashier and key, or else about the dates of all keys. Since format 7.
    Cashiers { under: Prefix, top_up: Option<Box<(AccountId, TransferId)>> },
}

impl PeerOp {
    /// The key whose owner must answer. With none, the request is for one node or one group, which the caller names.
    pub fn key(&self) -> Option<Key> {
        use PeerOp::*;
        match self {
            CurrencyOf(account) => Some(account.key()),
            CurrenciesOf(accounts) => accounts.first().map(|account| account.key()),
            Deliver(delivery) => Some(delivery.prefix.first()),
            Load(key) | Lull(key) | Cut { key, .. } | Cursors { key, .. } | InFlight { key, .. } => Some(*key),
            Copy { key, .. } | EndCopy { key, .. } | LogToken { key, .. } | IsUnsealed { key, .. } => Some(*key),
            Cashiers { under, .. } => Some(under.first()),
            Release { .. } | ConfirmRevocation(_) => Some(Key(0)),
            Expect(_) | Import { .. } | CheckedImport { .. } => None,
            Capacity | Keep(_) | Census(_) | Poll(_) | GroupStatus(_) => None,
        }
    }

    /// Gives a parcel a checksum. Without it, damage on the way spoils the whole copy.
    pub fn with_checksum(self) -> PeerOp {
        match self {
            PeerOp::Import { handoff, parcel, is_sealed } => {
                PeerOp::CheckedImport { checksum: types::digest(&parcel), handoff, parcel, is_sealed }
            }
            op => op,
        }
    }
}

types::extensible! {
    /// What a shard knows of its cashiers' keys.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct CashiersKeys {
        /// It speaks for the cashiers under this prefix.
        pub under: Option<Prefix>,
        /// If it was asked about a top-up: the other cashiers that have used that key, or may have.
        pub suspects: Vec<AccountId>,
        /// If it was not: none of them has used a key with a later date.
        pub latest: Timestamp,
    }
}

/// The result of an operator's order, as the node that took it has logged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Node(NodeRecord),
    /// With its version.
    Policy(u64, Policy),
    /// The one that the packet names.
    Format,
}

/// A node's answer to "could you hold another replica?"
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCapacity {
    pub name: Arc<str>,
    pub addr: Addr,
    #[serde(rename = "machine")]
    pub domain: crate::FailureDomain,
    pub disk: DiskId,
    pub boot: Boot,
    pub condition: Condition,
    /// How near it is to its limit of 1: just now, and over the last few seconds if no copy disturbed them.
    pub heat: f32,
    pub steady_heat: Option<f32>,
    pub replicas: u32,
    /// The handoffs and snapshots that it takes part in.
    pub copies: u32,
    /// Transfers and reads a second on the shards that it leads.
    pub ops: u32,
    /// The same, and 1,000 more for each of those shards.
    pub leader_load: u32,
    /// In all of its replicas, and the most that its memory should hold.
    pub accounts: u64,
    pub accounts_that_fit: u64,
}
