//! The node's one write-ahead log: its records, and the group commit by which every replica shares one sync.
//!
//! **Invariant:** a turn's records are one write, which a crash keeps whole or not at all, and writes are synced in
//! order. So one number says how much is durable, and whatever must wait for a record waits for that number.

use std::{collections::VecDeque, sync::Arc};

use ledger::Timestamp;
use serde::{Deserialize, Serialize};
use wire::{
    Addr, Boot, ClusterConfig, Create, Format, LatestBoot, MemoryQuota, NodeRecord, Policy, RaftEntry, ReplicaId,
    SnapshotEnd, Token,
};

use crate::{Effect, LogWrite, SnapshotId};

/// One record of the log. Records are idempotent, which lets a checkpoint write the node's whole state again.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    Joined(ClusterConfig),
    /// Addresses of other nodes, so that a restart needs no seed.
    Met(Vec<Addr>),
    /// `Settings`, as format 5 writes them.
    Policy(u64, Policy),
    Created(Create),
    Vouched {
        replica: ReplicaId,
        boot: Boot,
    },
    /// Raft's hard state and new entries. The entries replace any earlier ones from the same index on.
    Appended {
        replica: ReplicaId,
        hard_state: HardState,
        entries: Vec<RaftEntry>,
    },
    /// A snapshot file is complete. `replaces_log` is set if it came from the leader, since the entries logged so far
    /// do not lead up to it.
    Saved {
        replica: ReplicaId,
        snapshot: Saved,
        replaces_log: bool,
    },
    /// A tombstone: this replica is never made again.
    Dropped(ReplicaId),
    Token(Arc<Token>),
    Node(NodeRecord),
    /// A restore has replaced this cluster, and the node never runs again.
    Fenced,
    /// What follows may be in this format.
    Format(Format),
    /// The latest boots that this replica knows of its group's members. Since [`Format::V3`].
    Boots {
        replica: ReplicaId,
        latest: Arc<[LatestBoot]>,
    },
    /// This replica is an old copy, whatever its witness says, until it is next vouched for. Since [`Format::V3`].
    OldCopy(ReplicaId),
    /// The node's kept time, which has passed whatever the clocks say after a restart. Since format 3.
    Time(Timestamp),
    /// The archive's address, in logs of format 3. It is ignored.
    Archive(Arc<str>),
    /// Since [`Format::V3`].
    Caveat {
        replica: ReplicaId,
        caveat: Caveat,
    },
    /// What that node last said of its memory. Since [`Format::V3`].
    MemoryQuota(Addr, MemoryQuota),
    /// Since [`Format::V4`].
    DiskFate(wire::DiskFate),
    /// Since [`Format::V4`].
    Jumps(wire::Jumps),
    /// A salvage has ended this cluster, which served in that format. Since [`Format::V4`].
    Halted(Format),
    /// A leader has committed other entries than this replica has. Since [`Format::V5`].
    Contradicted(ReplicaId),
    /// The successor of `Time`. Since [`Format::V5`].
    Clocks(super::logged_time::LoggedTime),
    /// Where its snapshot ends, with the digest of the log up to there. Since [`Format::V5`].
    SnapshotTip(ReplicaId, wire::Tip),
    /// Since [`Format::V6`].
    Stopwatch(super::logged_time::LoggedReading),
    /// Since [`Format::V6`].
    Settings(wire::Settings),
    /// Since [`Format::V6`].
    Rebuilt(wire::Rebuilt),
    /// The tokens so far include every revocation of the cluster that this one has replaced. Since [`Format::V6`].
    Inherited,
    /// It follows `Saved` in the same write, if the group had scribes as of that snapshot. Since [`Format::V6`].
    SnapshotScribes(ReplicaId, Vec<wire::Scribe>),
    /// Since [`Format::V6`].
    Post(wire::Post),
    /// Since [`Format::V6`].
    PostDeleted(wire::PostId),
    /// See [`wire::StandingOrder::Lapsed`]. Since [`Format::V7`].
    Lapsed(Timestamp),
}

/// Why a group has yet to be compared with the archive, though its replicas are vouched for. The strictest comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Caveat {
    None,
    /// It serves on an operator's word.
    Overruled,
    /// It was in doubt before it had a marker, and still is.
    Deferred,
}

/// Raft's hard state.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// A finished snapshot file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub file: SnapshotId,
    pub end: SnapshotEnd,
}

impl Saved {
    /// The records that name it as this replica's snapshot.
    pub fn records(&self, replica: ReplicaId, replaces_log: bool) -> impl Iterator<Item = Record> + use<> {
        let scribes =
            (!self.end.scribes.is_empty()).then(|| Record::SnapshotScribes(replica, self.end.scribes.clone()));
        [Record::Saved { replica, snapshot: self.clone(), replaces_log }].into_iter().chain(scribes)
    }
}

pub(crate) fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a value could not be encoded")
}

pub(crate) struct Wal {
    /// This turn's records, encoded and not yet handed to the driver.
    open: Vec<u8>,
    /// The numbers of the last write handed to the driver, and of the last one that it has synced.
    issued: u64,
    synced: u64,
    /// The bytes written since the last checkpoint began, with what each sync has left empty of its last block.
    bytes: u64,
    block_bytes: u64,
    /// Effects that are held back, each with the write that must be synced first.
    after_sync: VecDeque<(u64, Effect)>,
}

impl Wal {
    pub fn new(bytes: u64, block_bytes: u64) -> Wal {
        Wal {
            open: Vec::new(),
            issued: 0,
            synced: 0,
            bytes,
            block_bytes: block_bytes.max(1),
            after_sync: VecDeque::new(),
        }
    }

    /// Returns the number of the write that will hold the record.
    pub fn append(&mut self, record: &Record) -> u64 {
        self.open =
            postcard::to_extend(record, std::mem::take(&mut self.open)).expect("a log record could not be encoded");
        self.latest()
    }

    /// The number of the write that holds the latest record, or that will hold it.
    pub fn latest(&self) -> u64 {
        self.issued + u64::from(!self.open.is_empty())
    }

    pub fn has_open_write(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn open_bytes(&self) -> usize {
        self.open.len()
    }

    pub fn is_synced(&self, write: u64) -> bool {
        write <= self.synced
    }

    pub fn last_synced(&self) -> u64 {
        self.synced
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Holds back an effect until every record so far is synced.
    pub fn after_sync(&mut self, effect: Effect) {
        self.after_sync.push_back((self.latest(), effect));
    }

    pub fn holds_effects(&self) -> bool {
        !self.after_sync.is_empty()
    }

    pub fn synced(&mut self, write: u64) {
        self.synced = self.synced.max(write);
        self.bytes = self.bytes.next_multiple_of(self.block_bytes);
    }

    /// Issues this turn's records as one write, and releases the effects whose writes are now synced.
    pub fn flush(&mut self, restates: bool, effects: &mut Vec<Effect>) {
        if !self.open.is_empty() {
            self.issued += 1;
            self.bytes = if restates { 0 } else { self.bytes + self.open.len() as u64 };
            effects.push(Effect::Log(LogWrite {
                number: self.issued,
                restates,
                bytes: std::mem::take(&mut self.open),
            }));
        }
        while let Some((_, effect)) = self.after_sync.pop_front_if(|(write, _)| *write <= self.synced) {
            effects.push(effect);
        }
    }
}
