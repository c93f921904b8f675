//! What nodes send each other. Any packet may be lost, delayed, repeated or overtaken.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::{Epoch, GroupId, Handoff, Key, Timestamp, Watermark};

use crate::{
    Addr, Boot, ClusterConfig, ClusterId, Condition, Format, Health, Member, NodeRecord, Op, PacketCounts, PeerOp,
    Policy, ReplicaId, Request, Response, Roster, Route, Token, TokensVersion,
};

/// What one node has for another in one turn.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {
    /// The one that the sender's cluster writes, as far as it knows. Nothing in the packet is of a later one.
    pub format: Format,
    /// None from a node that has not joined yet.
    pub cluster: Option<ClusterId>,
    /// The sender's wall clock. Nodes go by the median, so that one wrong clock costs nothing.
    pub clock: Timestamp,
    /// The time that the sender has kept through any recent step of the clocks. None if it has only just started.
    pub trusted_time: Option<Timestamp>,
    /// The load of the shards that the sender leads, as in [`NodeCapacity`](crate::NodeCapacity). It is `u32::MAX` while the
    /// sender works on a head start.
    pub leader_load: u32,
    pub condition: Condition,
    /// How long all input has lately waited at the sender, in milliseconds.
    pub queueing_ms: u16,
    pub health: Health,
    /// Whether the sender has found the cluster's archive.
    pub reaches_archive: bool,
    /// The highest number of an audit's cut that the sender knows of.
    pub cut: u64,
    pub tokens: TokensVersion,
    pub messages: Vec<PeerMessage>,
}

impl Packet {
    /// Each way in which the sender is unfit.
    pub fn unfit(&self) -> crate::Unfit {
        match self.messages.last() {
            Some(PeerMessage::Unfit(unfit)) => *unfit,
            _ => self.condition.into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum PeerMessage {
    Raft(RaftMessage),
    /// To a leader: this replica is unvouched or gone. It will not follow, and must be replaced. The giver of a split is
    /// no member, so a refusal of its `Create` names the refused replica twice.
    Unvouched {
        from: ReplicaId,
        to: ReplicaId,
    },
    Create(Box<Create>),
    Snapshot(Box<SnapshotSlice>),
    /// The copy's messages before `next` are taken, and the slices that they complete are written. It falls back to 0 if they have been lost.
    SnapshotAck {
        to: ReplicaId,
        copy: u64,
        next: u64,
    },
    Request(Request),
    Response(Response),
    /// "Which cluster is this?"
    Join,
    Welcome(ClusterConfig),
    Gossip(Box<Gossip>),
    /// Traffic by which to measure a link's packet loss. It holds the sender's count for that link in the last second.
    LinkProbe(PacketCounts),
    /// "Which tokens do you know, beyond this version?"
    WhichTokens(TokensVersion),
    /// With those of version `since`, these are all that the sender knows, unless they would be too many for a frame.
    /// Unasked, it has only revocations.
    Tokens {
        since: TokensVersion,
        tokens: Vec<Arc<Token>>,
    },
    Forward(Envelope),
    /// Between a leader and its voters, since format 3: that member has answered no leader for so long.
    Absent {
        to: ReplicaId,
        member: ReplicaId,
        silence: Duration,
    },
    /// "A restore has replaced this cluster." Since [`Format::V3`](crate::Format::V3).
    Fenced,
    /// From a replica that knows of members that have started unvouched. Since [`Format::V3`].
    #[strum(serialize = "raft")]
    RaftWithBoots(RaftMessage, Arc<[LatestBoot]>),
    /// "What time is it?" The number is new for each question. Since [`Format::V3`].
    WhatTime(u64),
    /// The clocks in this packet were read after that question had come.
    ThisTime(u64),
    /// To each node that votes in some shard with the sender. Since [`Format::V3`].
    MemoryQuota(MemoryQuota),
    /// A part of a long slice, which goes on in the copy's next message. Its last part is a plain `Snapshot`.
    /// Since [`Format::V3`].
    #[strum(serialize = "snapshot")]
    SnapshotFragment(Box<SnapshotSlice>),
    /// "The group that your split has made now has this roster." From its replicas to the giver's voters, while it has been
    /// repaired and is not activated. Since [`Format::V3`].
    ReceiverMoved(Box<Handoff>, Box<Roster>),
    /// "How much is left of your lease on the fence?"
    WhatLease(u64),
    /// So much was left at some moment after that question had come. A node that has no lease does not answer.
    ThisLease {
        question: u64,
        left: Duration,
        length: Duration,
    },
    /// Disks that `trust` has given up. It comes first in its packet. Since [`Format::V4`].
    DiskFates(Vec<crate::DiskFate>),
    /// `Create`, for a replica that needs room for so many accounts. Since [`Format::V4`].
    #[strum(serialize = "create")]
    CreateSized(Box<Create>, u64),
    /// It goes with each `ThisTime`, if there have been any. Since [`Format::V4`].
    Jumps(Jumps),
    /// Since [`Format::V4`].
    Mail(Vec<crate::ShortEnvelope>),
    /// A salvage has ended this cluster, which served in that format. It answers any other packet. Since [`Format::V4`].
    Halted(Format),
    /// To a leader that has begun this copy: the member's node holds the shard as of the entry at `index`, from before its reboot.
    /// `terms` are those of that entry and of the next ones in its log. Since [`Format::V4`].
    HeadStart {
        to: ReplicaId,
        copy: u64,
        index: u64,
        terms: Vec<u64>,
    },
    /// A slice that holds entries after a head start, and makes the copy's slices of the shard void. Since [`Format::V4`].
    SnapshotEntries(Box<SnapshotSlice>),
    /// The sender's stopwatch. It goes with each `ThisTime`, and has the same question. Since [`Format::V6`].
    ThisReading(u64, Box<types::Reading>),
    /// Gossip of the settings. Since [`Format::V6`].
    #[strum(serialize = "gossip")]
    Settings(Box<crate::Settings>),
    /// All that the sender knows of. It comes before any Raft message or lease in its packet. Since [`Format::V6`].
    Rebuilds(Vec<crate::Rebuilt>),
    /// From a leader to its voters: the group's newest log mark, or that it has none. Since [`Format::V6`].
    Marked {
        to: ReplicaId,
        mark: Option<Box<crate::LogMark>>,
    },
    /// From a voter to its leader: its node is about to stop. Since [`Format::V6`].
    Stopping {
        from: ReplicaId,
        to: ReplicaId,
    },
    /// Since [`Format::V6`].
    ToScribe(Box<crate::ToScribe>),
    /// For this replica. Since [`Format::V6`].
    FromScribe(ReplicaId, Box<crate::FromScribe>),
    /// The last `Snapshot` of a copy, or its last `SnapshotEntries`, with the scribes that its end leaves out. Since [`Format::V6`].
    #[strum(serialize = "snapshot")]
    LastSlice {
        slice: Box<SnapshotSlice>,
        holds_entries: bool,
        scribes: Vec<crate::Scribe>,
    },
    /// "Tell me what your next look at the fence finds." The number is new for each question. Since [`Format::V6`].
    LookForMe(u64),
    /// Since [`Format::V6`].
    Looked(Box<ScoutsReport>),
    /// It comes last in its packet, if the packet's `condition` does not say as much. Since [`Format::V7`].
    Unfit(crate::Unfit),
    /// It comes before `Tokens`: see [`StandingOrder::Lapsed`](crate::StandingOrder::Lapsed). Since [`Format::V7`].
    Lapsed(Timestamp),
}

types::extensible! {
    /// What a look at the fence has found, which began after the question had come. One that gave no lease is not reported.
    #[derive(Clone, Debug, PartialEq)]
    pub struct ScoutsReport {
        pub question: u64,
        /// The bounds of what the store's clock showed.
        pub earliest: Timestamp,
        pub latest: Timestamp,
        /// The length of the lease that it gave.
        pub lease: Duration,
    }
}

/// The jumps forward of most clocks that the cluster has taken into its time, though no node saw that time pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Jumps {
    /// The cluster's time just before the last of them.
    pub last: Timestamp,
    pub sum: Duration,
    /// Whether most clocks have ever gone back, if only to undo a jump. Any hold may then be dated ahead of the cluster's time.
    pub has_gone_back: bool,
}

/// The most that the sender's memory allows the shards in which both it and the receiver vote, all together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryQuota {
    /// How many such shards the sender counts.
    pub replicas: u64,
    /// All that lasts counts as accounts, by its memory. At 0 the sender has no room even for a freeze.
    pub accounts: u64,
    /// Receipts count as records too.
    pub unarchived: u64,
    /// The sender's limit on unarchived records, divided by the number of all its replicas.
    pub even_part: u64,
}

/// A message on its way through the overlay, in which nodes forward for each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub from: Addr,
    pub to: Addr,
    /// How many nodes have forwarded it.
    pub hops: u8,
    /// The nodes that it must still pass, last first, if it is on its way around a failed one.
    pub detour: Vec<Addr>,
    pub payload: Payload,
}

impl Envelope {
    pub fn new(from: Addr, to: Addr, payload: Payload) -> Envelope {
        Envelope { from, to, hops: 0, detour: Vec::new(), payload }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Payload {
    Request(Request),
    Response(Response),
    /// A node sends this to itself through a neighbour, to see whether that one forwards.
    Probe,
    /// Since [`Format::V4`].
    Letter(crate::Letter),
}

impl Packet {
    /// What the sender's wall clock would show if it had only run on with its uptime.
    pub fn unstepped_clock(&self) -> Timestamp {
        match self.messages.last() {
            Some(&PeerMessage::ThisLease { question: 0, left, length }) => self.clock.plus(length).minus(left),
            _ => self.clock,
        }
    }

    /// It changes when the sender begins to count that afresh, as after a reboot.
    pub fn origin_tag(&self) -> Option<Duration> {
        let &PeerMessage::ThisLease { question: 0, left, length } = self.messages.last()? else { return None };
        Some(left.min(length))
    }
}

impl PeerMessage {
    /// Ends each packet of a node whose wall clock has moved by so much against its uptime. It has the form of a loan that
    /// nobody asked for, so that format 4 can carry it. One step is zero, so both can carry the [tag](Packet::origin_tag).
    pub fn steps(ahead: Duration, back: Duration, tag: Duration) -> PeerMessage {
        PeerMessage::ThisLease { question: 0, left: ahead + tag, length: back + tag }
    }

    /// Whether it keeps a replica's log or state up to date.
    pub fn is_replication(&self) -> bool {
        self.is_snapshot() || self.raft().is_some_and(|raft| !raft.entries.is_empty())
    }

    pub fn raft(&self) -> Option<&RaftMessage> {
        if let PeerMessage::Raft(raft) | PeerMessage::RaftWithBoots(raft, _) = self { Some(raft) } else { None }
    }

    /// Whether it may be large.
    pub fn is_bulky(&self) -> bool {
        self.is_replication()
            || matches!(self.peer_op(), Some(PeerOp::Import { .. } | PeerOp::CheckedImport { .. } | PeerOp::Deliver(_)))
    }

    /// Whether a link that is full of such copies may drop it: a slice, or a parcel before the seal. Its sender repeats
    /// it until it arrives. No payment waits for that, unless a shard needs the snapshot to regain its majority.
    pub fn can_wait(&self) -> bool {
        self.is_snapshot()
            || matches!(
                self.peer_op(),
                Some(PeerOp::Import { is_sealed: false, .. } | PeerOp::CheckedImport { is_sealed: false, .. })
            )
    }

    pub fn is_snapshot(&self) -> bool {
        use PeerMessage::*;
        matches!(self, Snapshot(_) | SnapshotFragment(_) | SnapshotEntries(_) | LastSlice { .. })
    }

    fn peer_op(&self) -> Option<&PeerOp> {
        if let PeerMessage::Request(Request { op: Op::Peer(op), .. }) = self { Some(op) } else { None }
    }
}

/// A message of the `raft` crate in our own encoding, and what our rules add to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub kind: u8,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    pub context: Bytes,
    pub entries: Vec<RaftEntry>,
    /// Whether the sender's disk is vouched for.
    pub vouched: bool,
    /// Names the sender's run, in a pre-vote, a request for a vote, and a vote.
    pub run: Option<u64>,
    /// Names the receiver's run: the one that gave a pre-vote, asked for this vote, or voted for this leader.
    pub echo: Option<u64>,
    /// From a leader: every member has the log up to here.
    pub replicated: u64,
    /// Entries that the sender knows to be committed, and has yet to apply.
    pub unapplied: u64,
}

/// One of the latest boots in which a replica is known to have started unvouched.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatestBoot {
    pub replica: ReplicaId,
    pub boot: Boot,
    /// Rises with each of the replica's boots, from 1.
    pub number: u64,
    /// The version of a roster that holds the replica. A later one without it shows that this may be forgotten.
    pub roster: u64,
    /// Whether a unanimous election is known to have vouched for the replica under this number.
    pub is_elected: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RaftEntry {
    pub term: u64,
    pub index: u64,
    pub data: Bytes,
    /// `data` is a new roster, not a batch of commands.
    pub changes_roster: bool,
}

/// Makes a replica, unless it exists or ever did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Create {
    pub member: Member,
    pub group: GroupId,
    /// A roster that holds the member.
    pub roster: Roster,
    pub birth: Birth,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Birth {
    /// A founder's replica. It owns every key, unless a restore has given it a snapshot. Never sent.
    Root,
    /// One of the first members of a group that a split makes.
    Split(Handoff),
    /// It waits for a snapshot of a group whose lowest key is `anchor`, in `epoch` or later.
    Blank { anchor: Key, epoch: Epoch },
    /// `Root`, of an empty ledger in which every top-up will have claimed its key. Since format 7.
    Founded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotSlice {
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// The sender's term, and a random name for this attempt.
    pub term: u64,
    pub copy: u64,
    /// Its place among the copy's messages, in which each fragment counts.
    pub number: u64,
    pub contents: Bytes,
    pub end: Option<SnapshotEnd>,
}

/// The place in the log that a finished snapshot stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotEnd {
    pub index: u64,
    pub term: u64,
    pub commands: u64,
    pub roster: Roster,
    /// They travel beside the rest, in [`PeerMessage::LastSlice`] and in a record of their own.
    #[serde(skip)]
    pub scribes: Vec<crate::Scribe>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gossip {
    pub nodes: Vec<Addr>,
    pub node_records: Vec<NodeRecord>,
    pub routes: Vec<Arc<Route>>,
    /// Of streams that merges have retired.
    pub watermarks: Vec<Watermark>,
    /// The [settings](crate::Settings) in format 5: the policy, after its version.
    pub policy: Option<(u64, Policy)>,
    /// Hashes of all that the sender knows, slot by slot. The answer holds the slots that differ.
    pub summary: Vec<u32>,
}

impl Gossip {
    /// The messages that tell of these settings, and then of this gossip.
    pub fn with_settings(self, settings: crate::Settings) -> Vec<PeerMessage> {
        let rest = (self != Gossip::default()).then(|| PeerMessage::Gossip(self.into()));
        [PeerMessage::Settings(settings.into())].into_iter().chain(rest).collect()
    }
}
