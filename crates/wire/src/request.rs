//! Requests and their answers. Every request is safe to send again, to any node.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use types::{
    Account, AccountId, Amount, Currency, Cursors, Delivery, Handoff, Instruction, Key, Marker, Opener, Outcome,
    Parcel, Prefix, Query, QueryResult, ReceiptId, SetFrozen, Stream, Sums, Terms, Total, Transfer, TransferId,
};

use crate::{
    Addr, BackupName, BackupProgress, Boot, ClusterId, Condition, CopyProgress, Denial, DiskId, Fingerprint, Format,
    Intent, NodeRecord, NodeStatus, NodesDigest, Policy, PolicyDigest, PolicyEdit, Roster, Route, RouteVersion, Token,
    TokenId,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The caller's own number, repeated in the response. It may have a [tag](Request::tag_id).
    pub id: u64,
    pub relay: Relay,
    /// Only a node is believed, when it passes on a request that came over HTTP or that it relays.
    pub token: TokenId,
    pub op: Op,
}

/// Whether a node that is not the leader should pass a request on, and why.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relay {
    /// It should redirect the caller.
    No,
    /// The caller cannot reach the leader, and has probably tried.
    Detour,
    /// It is a first attempt, which may wait a little to share packets with others.
    Gateway,
}

/// The top 16 bits of a tagged id. No release gives any other call an id so high.
const ID_TAG: u64 = 0xf0f0 << 48;
const ID_TAG_MASK: u64 = 0xffff << 48;

impl Request {
    /// A tagged id asks for what only this release can do, where the caller cannot tell a node's release. A node of the last
    /// one would close the connection on a new operation, but takes a tagged request for a plain one.
    ///
    /// - An `Open` or an `Issue` becomes a *probe*, which creates nothing, and gets `NotOpen` where it would have.
    /// - An `Assign` changes nothing, and gets `OtherVersion`.
    /// - A `Keep` is taken only from the leader of the first key. If it is of a node's record, gossip
    ///   of every node's comes before its answer.
    pub fn tag_id(id: u64) -> u64 {
        ID_TAG | id & !ID_TAG_MASK
    }

    pub fn is_tagged(id: u64) -> bool {
        id & ID_TAG_MASK == ID_TAG
    }

    pub fn new(id: u64, is_detour: bool, op: Op) -> Request {
        Request { id, relay: if is_detour { Relay::Detour } else { Relay::No }, token: TokenId::NONE, op }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    pub id: u64,
    pub answer: Answer,
    /// A congested node asks the caller to send it nothing for this long, and then all that has gathered in one frame.
    pub pause_ms: u16,
}

impl Response {
    /// The longest pause that a node asks for, or a caller keeps: what 10,000 callers need at 5,000 frames a second.
    pub const MAX_PAUSE: Duration = Duration::from_secs(2);

    pub fn new(id: u64, answer: Answer) -> Response {
        Response { id, answer, pause_ms: 0 }
    }
}

/// Each variant names its answer. `Redirect`, `Retry`, `Invalid` and `Denied` can answer any.
/// [`Grant::allows`](crate::Grant::allows) says who may ask it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Op {
    /// `Paid`, once the transfer is committed or rejected.
    Pay(Transfer),
    /// `Done`, once the payee has been credited with this receipt: its transfer is then settled.
    AwaitCredit { payee: AccountId, receipt: ReceiptId },
    /// `Account`: a linearizable read.
    Read(AccountId),
    /// `Found`: a page of a statement, or what became of a transfer. It is linearizable too.
    Search(Query),
    /// `Opened`, `UnknownCurrency`, or `Conflict` if it exists with another currency.
    Open { account: AccountId, currency: Currency },
    /// `Opened`, or `Conflict` if the currency exists with another supply.
    Issue { currency: Currency, supply: Amount },
    /// `Begun` or `Conflict`. The prefix must be exactly a shard's.
    Split(Prefix),
    /// `Begun` or `Conflict`. The prefix must be exactly that of either sibling.
    Merge(Prefix),
    /// `Routes`: this node's hints.
    Routes,
    /// `Cluster`: the one that this node belongs to, if it has joined.
    Cluster,
    /// `Status` of this node. If the request is [tagged](Request::tag_id), a node that supports [`Format::V4`] gives `StatusAndFacts`.
    Status,
    /// `Invalid`, since it names no version.
    SetPolicy(Box<Policy>),
    /// `NodeRecords` of every node that has not been removed.
    NodeRecords,
    /// `OtherVersion`, with the version that this node knows, if its id is [tagged](Request::tag_id). Otherwise `Invalid`.
    Assign(Addr, Intent),
    /// `Trusted`: this node's leaderless replicas may vote again, though nothing vouches for its disk.
    /// Only those of shards whose lowest key is under the prefix.
    /// It names no lost disk, so a node that supports `TrustWithout` refuses it unless it would change nothing.
    Trust(Prefix),
    /// `Audited` or `Unaudited`. Any node gathers it.
    Audit,
    /// `Backup`, at once. The first request with this number starts a backup at this node, and repeats ask after it.
    Backup(u64),
    /// `Invalid`. See `TokensAfter`.
    Tokens,
    /// `Invalid`. See `PutTokenAt`.
    PutToken(Arc<Token>, NodesDigest),
    /// Refused from clients.
    Peer(PeerOp),
    /// `Redirect` to a later route than the `known` one, or `StillLeads`. The node holds it until it can tell which.
    /// While a shard is lost, `Routes` may come first, and a `Retry` may be followed by one of those when it is back.
    WhoLeads { key: Key, known: RouteVersion },
    /// `Pay`, for a transfer that has terms. [`Op::payment`] treats the two alike.
    PayWith(Box<Instruction>),
    /// `Account`, as the change left it, or `OtherVersion`.
    SetFrozen(SetFrozen),
    /// `Released`. Send it only for a hold that is known to have been opened, or a late copy could close one that is
    /// opened after the answer. A hold is opened, and captured, by `PayWith`.
    ReleaseHold { account: AccountId, id: TransferId },
    /// `HoldIsOpen`, or else `Released`: a linearizable read.
    ReadHold { account: AccountId, id: TransferId },
    /// `Done` like `EditPolicyIf`: the cluster writes this format or a later one. `Conflict` if a node does not support it.
    /// It goes to the leader of the first key.
    Upgrade(Format),
    /// `Tokens`: a page of those that this node knows, in order of their fingerprints. The last page is empty.
    TokensAfter(Option<Fingerprint>),
    /// `Tokens`: one with this id, or none. Only the node at this address answers it.
    TokenAt(Addr, u64),
    /// `TokenPut`, once the node at this address has the token or its revocation on disk. Or `Conflict`, if there are too many.
    /// The digest is of the nodes that the caller will ask in any case. A token that revokes itself makes it
    /// [with the rosters](NodesDigest::with_rosters) that it has read at this node.
    PutTokenAt(Addr, Arc<Token>, NodesDigest),
    /// `Trusted`: this node's leaders that wait for the archive after a reboot may serve without it. The prefix is as in `Trust`.
    TrustWithoutArchive(Prefix),
    /// `Invalid`, since it names no version.
    EditPolicy(Box<PolicyEdit>),
    /// `Done`, once it is on two disks at least, with those of most voters of the first key's shard, whose leader takes it.
    /// `Conflict` if the policy is none of these; with none, it may be any. `OtherVersion` if the policy does not have
    /// this version, and `Invalid` if it names none.
    EditPolicyIf(Box<PolicyEdit>, Vec<PolicyDigest>, Option<u64>),
    /// `Open`, which says whether this call created the account, or else `OpenerForgotten`. It is sent only after a probe's
    /// `NotOpen` has given a count.
    OpenAs { account: AccountId, currency: Currency, opener: Opener },
    /// `Issue`, likewise.
    IssueAs { currency: Currency, supply: Amount, opener: Opener },
    /// `Done` or `Conflict`, for this version of the node's record, and otherwise like `EditPolicyIf`. A release goes to the
    /// node that is to be released. Any other node can only have it confirmed again.
    AssignIf(Addr, Intent, Option<u64>),
    /// `Trust`, also for the replicas whose log ended in a broken record, which that passes over.
    TrustBrokenLogs(Prefix),
    /// `ReceiverRoster` of the group that this split makes.
    ReceiverRoster(Box<Handoff>),
    /// `Reached`, once the node that is asked has called this one. It calls only a node of which it has a record.
    Reach(Addr),
    /// `Trusted`. It is sent only to a node that supports [`Format::V4`].
    TrustWithout(Box<crate::Trust>),
    /// `Whole`, from a census that begins after this request has arrived. It is sent only to a node that supports [`Format::V4`].
    Census,
    /// What this other node answers to a tagged `Status`, passed on by the node that is asked. It is sent like `Census`.
    StatusOf(Addr),
}

// A payment is moved a dozen times, and no rarer operation may make it larger.
const _: () = assert!(size_of::<Op>() == 64);

/// What one shard asks of another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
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
    /// `Done`, once it is on this node's disk. If the node has a later order about the same thing, gossip of that comes first.
    /// A [tagged](Request::tag_id) one gets `Retry` from a node that does not count as its caller's keeper.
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
    /// `Whole`, about the shards under this prefix. It is sent only to a node that supports [`Format::V4`].
    Census(Prefix),
}

impl PeerOp {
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

/// The result of an operator's order, as the node that took it has logged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    Node(NodeRecord),
    /// With its version.
    Policy(u64, Policy),
    /// The one that the packet names.
    Format,
}

impl Op {
    /// The smaller of the two operations that can carry it.
    pub fn pay(instruction: Instruction) -> Op {
        if instruction.terms.is_empty() { Op::Pay(instruction.transfer) } else { Op::PayWith(Box::new(instruction)) }
    }

    /// The transfer that it asks for, and its terms.
    #[inline]
    pub fn payment(&self) -> Option<(Transfer, &Terms)> {
        match self {
            Op::Pay(transfer) => Some((*transfer, Terms::NONE)),
            Op::PayWith(instruction) => Some((instruction.transfer, &instruction.terms)),
            _ => None,
        }
    }

    /// The same `Open` or `Issue`, by this call. Any other operation stays as it is.
    pub fn with_opener(self, opener: Opener) -> Op {
        match self {
            Op::Open { account, currency } => Op::OpenAs { account, currency, opener },
            Op::Issue { currency, supply } => Op::IssueAs { currency, supply, opener },
            op => op,
        }
    }

    /// The same order about a node or the policy, for this version of it. Any other operation stays as it is.
    pub fn with_version(self, version: u64) -> Op {
        match self {
            Op::Assign(node, intent) | Op::AssignIf(node, intent, _) => Op::AssignIf(node, intent, Some(version)),
            Op::EditPolicyIf(edit, known, _) => Op::EditPolicyIf(edit, known, Some(version)),
            op => op,
        }
    }

    /// Whether it is part of an ordinary payment. Such requests are small and many, so they are worth gathering.
    pub fn is_routine(&self) -> bool {
        matches!(self, Op::Pay(_) | Op::PayWith(_) | Op::Read(_) | Op::AwaitCredit { .. })
    }

    /// The key whose owner must answer. With none, the request is for one node or one group, which the caller names.
    pub fn key(&self) -> Option<Key> {
        match self {
            Op::Pay(Transfer { from: account, .. })
            | Op::AwaitCredit { payee: account, .. }
            | Op::Read(account)
            | Op::ReleaseHold { account, .. }
            | Op::ReadHold { account, .. }
            | Op::SetFrozen(SetFrozen { account, .. })
            | Op::Open { account, .. }
            | Op::OpenAs { account, .. }
            | Op::Peer(PeerOp::CurrencyOf(account)) => Some(account.key()),
            Op::PayWith(instruction) => Some(instruction.transfer.from.key()),
            Op::Peer(PeerOp::CurrenciesOf(accounts)) => accounts.first().map(|account| account.key()),
            Op::Search(query) => Some(query.account().key()),
            Op::Issue { currency, .. } | Op::IssueAs { currency, .. } => Some(AccountId::reserve(*currency).key()),
            Op::Upgrade(_) | Op::EditPolicy(_) | Op::EditPolicyIf(..) | Op::AssignIf(..) => Some(Key(0)),
            Op::Peer(PeerOp::Release { .. }) => Some(Key(0)),
            Op::Split(prefix) => Some(prefix.first()),
            // The 1-sibling gives, so it decides.
            Op::Merge(prefix) => Some(prefix.parent().unwrap_or(*prefix).last()),
            Op::Peer(PeerOp::Deliver(delivery)) => Some(delivery.prefix.first()),
            Op::Peer(PeerOp::Load(key) | PeerOp::Cut { key, .. } | PeerOp::Cursors { key, .. }) => Some(*key),
            Op::Peer(PeerOp::Copy { key, .. } | PeerOp::EndCopy { key, .. } | PeerOp::InFlight { key, .. }) => {
                Some(*key)
            }
            Op::Routes | Op::Cluster | Op::Status | Op::NodeRecords | Op::Audit | Op::Tokens | Op::WhoLeads { .. } => {
                None
            }
            Op::SetPolicy(_) | Op::Assign(..) | Op::Trust(_) | Op::PutToken(..) | Op::Backup(_) => None,
            Op::TokensAfter(_) | Op::TokenAt(..) | Op::PutTokenAt(..) => None,
            Op::TrustWithout(_) => None,
            Op::TrustWithoutArchive(_) | Op::TrustBrokenLogs(_) | Op::ReceiverRoster(_) | Op::Reach(_) => None,
            Op::Peer(PeerOp::Expect(_) | PeerOp::Import { .. } | PeerOp::CheckedImport { .. }) => None,
            Op::Census | Op::Peer(PeerOp::Census(_)) | Op::StatusOf(_) => None,
            Op::Peer(PeerOp::Capacity | PeerOp::Keep(_)) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Answer {
    /// Try there. It says nothing about earlier attempts.
    Redirect(Arc<Route>),
    /// Try again. It says nothing about this attempt or earlier ones.
    Retry(Unavailable),
    /// The request could never succeed. With id 0, the frame was unreadable and the connection is closing.
    Invalid(String),
    /// It says nothing about earlier attempts. With id 0, the hello was refused and the connection is closing.
    Denied(Denial),
    /// The request does not fit the ledger's state, for this reason.
    Conflict(String),
    Paid {
        outcome: Outcome,
        replayed: bool,
    },
    Account(Option<Account>),
    Found(QueryResult),
    /// It has no balance, since a token may open accounts that it may not read.
    Opened {
        created: bool,
    },
    UnknownCurrency,
    /// Both groups are busy with it.
    Begun(Box<Handoff>),
    Routes(Vec<Arc<Route>>),
    Cluster(Option<ClusterId>),
    Status(Box<NodeStatus>),
    NodeRecords(Vec<NodeRecord>),
    /// How many replicas.
    Trusted(u32),
    Audited(Vec<Total>),
    /// The shards that could not be counted.
    Unaudited(Vec<Prefix>),
    Backup(BackupProgress),
    Tokens(Vec<Arc<Token>>),
    Done,

    Holds(Currency),
    Currencies {
        /// Of each account that was asked about, if the node has it.
        held: Vec<Option<Currency>>,
        /// Other accounts that are often asked about.
        popular: Vec<(AccountId, Currency)>,
    },
    /// The part of the delivery that is credited.
    Delivered(Prefix),
    /// The parcel needed next, and whether every replica that is keeping up has the ones before it.
    Staged {
        next: u64,
        ready: bool,
        /// Whether the receiving leader's node has used up its budget for background work.
        is_booked: bool,
        /// The receiver's unarchived records, including those that it has imported.
        unarchived: u64,
    },
    Spoiled {
        parcel: u64,
    },
    /// `is_at_rest` is false until the shard has been free of handoffs, and measured, for the policy's `merge_after`.
    Load {
        marker: Marker,
        peak_ops: u32,
        heat: f32,
        accounts: u64,
        is_at_rest: bool,
    },
    Capacity(Box<NodeCapacity>),
    /// What the shard serves now, and the sums of its cut if it has that one.
    Cut {
        serves: Prefix,
        sums: Option<Arc<Sums>>,
    },
    /// What the shard serves now, and how its copy for a backup stands.
    Copy {
        serves: Prefix,
        progress: Box<CopyProgress>,
    },
    /// With the shard's marker in that cut. None if it does not have the cut.
    Cursors(Option<(Marker, Cursors)>),
    /// Every node that this one knows, and so every one that has had its tokens from it. It is empty if those
    /// are exactly the nodes of the caller's digest, and any rosters in that are still this node's.
    TokenPut(Vec<Addr>),
    /// The node has just heard from the leader. Either of these may make that leader's answers late.
    StillLeads {
        /// The leader's standing queueing delay.
        queueing_ms: u16,
        /// By how much it has lately been late with a heartbeat.
        jitter_ms: u16,
    },
    /// The account, the policy or the node's record has this version, which is not the one that the request named.
    OtherVersion(u64),
    /// The hold is not open now. If it was not open before, it may yet be opened.
    Released {
        was_open: bool,
    },
    HoldIsOpen,
    /// In place of `Cut` from format 3 on, if there are too many receipts to list. They are of these streams.
    Backlog {
        serves: Prefix,
        sums: Arc<Sums>,
        streams: Vec<Stream>,
    },
    /// What is not credited of that backlog, with the shard's marker in that cut. None if it does not have the cut.
    InFlight(Option<Box<(Marker, BTreeMap<Currency, u64>)>>),
    /// The [probe](Request::tag_id) found no such account. From format 3 on, it has the count for the call's [`Opener`].
    NotOpen {
        since: Option<u64>,
    },
    /// The account exists, and an earlier attempt of this call may have opened it.
    OpenerForgotten,
    /// None unless a replica on this node is giving in that split.
    ReceiverRoster(Option<Box<Roster>>),
    /// Whether the other node answered within a second.
    Reached(bool),
    /// `Status`, for a [tagged](Request::tag_id) request.
    StatusAndFacts(Box<NodeStatus>, Box<crate::Facts>),
    /// Whether every group has shown that it has all of its voters.
    Whole(bool),
}

// Likewise, no rarer answer may make a payment's larger.
const _: () = assert!(size_of::<Answer>() == 64);

/// Why a request cannot be answered now.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Unavailable {
    #[error("the shard has no leader just now, or its keys are being moved")]
    NoOwner,
    #[error("the node has more work than it can take")]
    Overloaded,
    #[error("the cluster does not yet have enough nodes to keep every copy")]
    TooFewNodes,
    #[error("the shard of the payee or of the currency cannot be reached")]
    Unreachable,
    #[error("the credit has not arrived yet")]
    NotCredited,
    #[error("the key is dated in the future; check the caller's clock")]
    FutureId,
    #[error("the shard holds as much unarchived history as it may; check that the archive can be written")]
    ArchiveBehind,
    #[error("only the archive can tell, and it cannot be read")]
    ArchiveUnreadable,
    #[error("the archive is still being searched")]
    Searching,
    /// Unlike `Overloaded`, it says nothing about the caller's other requests, which must not wait behind this one.
    #[error("the node has as many requests of this kind as it can take")]
    Crowded,
    #[error("{}", Denial::TooFast)]
    TooFast,
    #[error("the node has as many statements, lists or searches of the archive under way as it can take")]
    SearchesFull,
    #[error(
        "a node of the account's shard has no memory for more accounts or holds; add machines, or raise its --memory"
    )]
    OutOfMemory,
    #[error("the shard was started on old copies of its folders, and lacks payments; see `pennyrail status`")]
    Outdated,
}

/// A node's answer to "could you hold another replica?"
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeCapacity {
    pub name: Arc<str>,
    pub addr: Addr,
    pub machine: Arc<str>,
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

#[cfg(test)]
mod tests {
    use types::{Receipt, Timestamp, TransferId};

    use super::*;

    /// The numbers are those of the build before transfers had terms.
    #[test]
    fn a_plain_transfer_and_its_receipt_are_no_longer_for_the_terms_that_others_have() {
        let (id, amount) = (TransferId::new(Timestamp(1_800_000_000_000), 0), 250.try_into().unwrap());
        let (from, to) = (1001.into(), 1002.into());
        let transfer = Transfer { id, from, to, amount };
        let receipt = Receipt { number: 1, transfer: id, from, to, amount, currency: "PNY".parse().unwrap() };
        assert_eq!(postcard::to_stdvec(&Op::pay(transfer.into())).unwrap().len(), 26);
        assert_eq!(postcard::to_stdvec(&receipt).unwrap().len(), 29);
    }
}
