//! Answers. All audiences share one type, since a redirect or a refusal can answer any request.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use types::{
    Account, AccountId, CapTotal, Currency, Cursors, Detailed, Effects, FeedAnswer, Handoff, Marker, Outcome, Prefix,
    QueryResult, Record, Ruled, Ruling, Stream, Sums, Total, Wallet,
};

use crate::{
    Addr, BackupProgress, ClusterId, CopyProgress, Denial, NodeCapacity, NodeRecord, NodeStatus, Roster, Route, Token,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(remote = "Self")]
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
    /// [`Answer::account`] chooses between this and `ClosedAccount`.
    Account(#[serde(with = "crate::data::open_account")] Option<Account>),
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
    /// The probe found no such account. From format 3 on, it has the count for the call's [`types::Opener`].
    NotOpen {
        since: Option<u64>,
    },
    /// The account exists, and an earlier attempt of this call may have opened it.
    OpenerForgotten,
    /// None unless a replica on this node is giving in that split.
    ReceiverRoster(Option<Box<Roster>>),
    /// Whether the other node answered within a second.
    Reached(bool),
    /// `Status`, with the facts that it leaves out.
    StatusAndFacts(Box<NodeStatus>, Box<crate::Facts>),
    /// Whether every group has shown that it has all of its voters.
    Whole(bool),
    Salvage(crate::SalvageAnswer),
    Feed(Box<FeedAnswer>),
    /// `Paid`, with a ruling. Since format 4.
    Ruled(Box<Ruled>),
    /// `Account`, for one that is closed. Since format 4.
    ClosedAccount(Account),
    /// `Spoiled`, for a giver that has sealed, with the digest of each bucket that is staged. Since format 5.
    SpoiledInPart {
        parcel: u64,
        digests: Vec<u64>,
    },
    /// Since format 6.
    Rebuild(crate::RebuildProgress),
    /// `Ruled` or `Paid` for a payment that was made, with 0 in place of a balance that the token may not see. Since format 6.
    PaidConcealed(Box<Ruled>),
    /// `Found` for the record of such a payment, likewise. Since format 6.
    FoundConcealed(Box<Record>),
    /// The shard that serves these keys has it in its log. Since format 6.
    Logged(Prefix),
    /// With the number of replicas of each shard. Since format 6.
    Policy(Box<crate::Policy>, u8),
    /// `Ruled`, with effects. Since format 6.
    Detailed(Box<Detailed>),
    /// `Account`, for one that has pockets. Since format 6.
    Wallet(Box<Wallet>),
    /// The account's sequence number, and what it had paid under its caps by then. None if it does not exist. Since format 6.
    Caps(Option<(u64, Vec<CapTotal>)>),
    /// Since format 6.
    Find(Box<types::FindAnswer>),
    /// `Cut` with its sums, or `Backlog` if it has streams, and with what those sums leave out. Since format 6.
    FullCut(Box<FullCut>),
    /// `Audited`, with each total's `customers`. Since format 6.
    AuditedInFull(Vec<(Total, Option<u64>)>),
    /// Since format 6.
    Logs(Vec<(types::GroupId, crate::ReplicaId, crate::LogReport)>),
    /// Since format 6.
    Shipped(Box<crate::Shipped>),
    /// An answer that has records, and the token of each. It is only a shape of their bytes, and is never received. Since format 6.
    #[doc(hidden)]
    WithTokens(Box<(crate::RecordsAnswer, Vec<crate::TokenId>)>),
    /// Since format 6.
    Scribing(Box<crate::Scribing>),
    /// Since format 7.
    Backlogs(Box<crate::Backlogs>),
    /// Since format 7.
    Cashiers(Box<crate::CashiersKeys>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FullCut {
    pub serves: Prefix,
    pub sums: Arc<Sums>,
    pub streams: Option<Vec<Stream>>,
    pub reserved: Option<BTreeMap<Currency, u128>>,
}

impl Answer {
    pub fn paid(outcome: Outcome, replayed: bool, ruling: Ruling, effects: &Effects) -> Answer {
        match Detailed::new(Ruled { outcome, replayed, ruling }, effects) {
            Some(detailed) => Answer::Detailed(detailed),
            None => Ruled::new(outcome, replayed, ruling).map_or(Answer::Paid { outcome, replayed }, Answer::Ruled),
        }
    }

    #[inline]
    pub fn wallet(wallet: Option<Wallet>) -> Answer {
        match wallet {
            Some(wallet) if !wallet.pockets.is_empty() => Answer::Wallet(wallet.into()),
            wallet => Answer::account(wallet.map(|it| it.account)),
        }
    }

    #[inline]
    pub fn account(account: Option<Account>) -> Answer {
        match account {
            Some(account) if account.closed => Answer::ClosedAccount(account),
            account => Answer::Account(account),
        }
    }
}

// No rarer answer may make a payment's larger.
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
    /// This node cannot answer for the shard at present, and another may. Callers of every version act on that, so it also
    /// answers for a node that has not joined, has no lease, cannot judge a token, or could not confirm an order.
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
    #[error(
        "the key is dated in the future; check the caller's clock, and that its library makes a UUIDv7 as RFC 9562 does"
    )]
    FutureId,
    #[error("the shard holds as much unarchived history as it may; check that the archive can be written")]
    ArchiveBehind,
    #[error("only the archive can tell, and it cannot be read, or a salvage has lacked that part of it")]
    ArchiveUnreadable,
    #[error("the archive is still being searched")]
    Searching,
    /// Unlike `Overloaded`, it says nothing about the caller's other requests, which must not wait behind this one.
    /// So it also stands for each later reason of that kind, which an earlier client could not decode.
    #[error(
        "the request waits for room among those of its kind, for the nodes' clocks to agree, for an overdue hold's expiry, or for \
         `pennyrail resume` after a salvage; see `pennyrail status`"
    )]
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
    /// Since format 5.
    #[error("the payer is paused until `pennyrail resume`")]
    Paused,
}

impl Unavailable {
    /// Whether a shard is out, for this call at least, and may stay so for long.
    pub fn is_outage(self) -> bool {
        matches!(self, Unavailable::NoOwner | Unavailable::Unreachable | Unavailable::Paused)
    }
}
