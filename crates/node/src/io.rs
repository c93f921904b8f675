//! The node's sans-I/O interface: events in and effects out. The server and the simulator are its two drivers.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use ledger::{
    ArchiveMark, Contents, Excerpt, FeedAnswer, FeedQuery, FileId, GroupId, MarkQuery, Query, Timestamp, Wanted,
};
use placement::{HealthSample, MachineLoad};
use serde::{Deserialize, Serialize};
use wire::{
    Addr, BackupName, ClusterId, Failpoint, Fingerprint, LogMark, Manifest, Note, Packet, PartId, ReplicaId, Request,
    Response,
};

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Monotonic time, counted from any fixed moment since the process started.
    pub elapsed: Duration,
    /// The wall clock. It may be wrong, and may jump.
    pub wall: Timestamp,
    /// The time since the machine booted. It goes on while the machine is suspended, and from one process to the next.
    pub uptime: Duration,
    /// Names the boot of the machine from which that is counted, if the system tells.
    pub boot: Option<u64>,
    /// Counts the *chimes* of a timer that the kernel sets again whenever it fires, for [`Now::CHIME`] later at least. It goes on while the
    /// process is paused, and a leap of the machine's clocks fires it only once. It stays at 0 on a system that has none.
    pub chimes: u32,
}

impl Now {
    pub const CHIME: Duration = Duration::from_secs(1);
}

/// The right to answer about money until either of the machine's clocks reaches its end. A clock can stand still or be set
/// back, but seldom both at once.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Lease {
    pub uptime_end: Duration,
    pub wall_end: Timestamp,
    /// As the fence gave it.
    pub length: Duration,
}

impl Lease {
    pub fn new(since: Now, length: Duration) -> Lease {
        Lease { uptime_end: since.uptime + length, wall_end: since.wall.plus(length), length }
    }

    pub fn runs_at(&self, now: Now) -> bool {
        now.uptime < self.uptime_end && now.wall < self.wall_end
    }

    pub fn left(&self, now: Now) -> Duration {
        self.uptime_end
            .saturating_sub(now.uptime)
            .min(Duration::from_millis(self.wall_end.0.saturating_sub(now.wall.0)))
    }
}

/// One client connection. The driver never uses an id twice in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// One snapshot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

#[derive(Debug)]
pub enum Event {
    /// Requests that came together on one connection. Each names the token whose share it takes.
    Requests(ClientId, Vec<Request>),
    Packet(Addr, Packet),
    /// The connection to this node broke, or could not be made. It is only a hint that the node has failed.
    Disconnected(Addr),
    /// Every [`LogWrite`] up to this number is synced, and the witness says so.
    Logged(u64),
    /// One [`SnapshotWrite::Append`] has been taken, though perhaps not written yet.
    SnapshotAppended(SnapshotId),
    /// [`SnapshotWrite::Finish`] is done: the file and its name are synced.
    SnapshotFinished(SnapshotId),
    Archive(ArchiveResult),
    /// The fraction of recent time for which the driver's thread was busy. It is sent about twice a second.
    Busy(f32),
    /// The share of one core that serving took in that time, or 1 if one thread was not enough. Callers' sockets count
    /// only on a machine with no cores to spare, since other threads can otherwise take them.
    CoreUse(f32),
    /// Whether the machine is about to be taken away with its disk. A node that starts on such a disk is told before its first turn.
    Notice(bool),
    /// The room on the disk. The less there is, the more often it must be sent.
    DiskSpace(wire::DiskSpace),
    /// The bytes of memory that the process holds, and that the kernel cannot take back.
    Resident(u64),
    /// The load on the HTTP server. It is only shown in the status. Moving shards would not relieve it.
    HttpStatus(Box<wire::HttpStatus>),
    /// How long the oldest input of this turn has waited, in sockets and between threads. It is sent before every turn.
    Waited(Duration),
    /// Stalls and packet loss since the last such event. It is sent about ten times a second.
    Health(HealthSample),
    /// How busy the machine's cores are. It is sent about once a second, if the driver can tell.
    Machine(MachineLoad),
    /// Begins a graceful shutdown. The driver keeps running the node until [`Node::may_stop`](crate::Node::may_stop).
    Stop,
    /// Replaces the failpoints. Only a drill or a test sends it.
    Failpoints(Vec<Failpoint>),
}

#[derive(Debug)]
pub enum Effect {
    Respond(ClientId, Vec<Response>),
    Send(Addr, Packet),
    Log(LogWrite),
    /// Deletes the log before the last write that `restates`, which has been synced.
    TrimLog,
    /// A write to a snapshot file. Writes to one file are done in order, but in no order with those to the log.
    Snapshot(SnapshotId, SnapshotWrite),
    /// A task for this cluster's archive. Tasks may be done in any order, and each must end in an [`ArchiveResult`].
    Archive(ClusterId, ArchiveTask),
    Note(Note),
    /// The node cannot go on, and no later effect may be carried out. The text tells the operator what to do.
    Stop(String),
}

/// After a crash, a write is there whole or not at all, and only if every earlier one is.
#[derive(Debug)]
pub struct LogWrite {
    /// Writes are numbered from 1 each time that the node starts.
    pub number: u64,
    /// Whether this write starts a checkpoint. If so, the next [`Effect::TrimLog`] deletes every earlier write.
    pub restates: bool,
    pub bytes: Vec<u8>,
}

#[derive(Debug)]
pub enum SnapshotWrite {
    /// Adds a slice, which is read back as one piece. The first creates the file.
    Append(Bytes),
    Finish,
    /// Deletes the file, whether or not it is finished.
    Delete,
}

/// One replica's lead of its group, or its bid for that, in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Office {
    pub group: GroupId,
    pub leader: ReplicaId,
    pub term: u64,
}

#[derive(Debug)]
pub enum ArchiveTask {
    /// Checks that the archive is the one that the cluster was founded with, and that it would take a log mark.
    Check,
    /// Asks which cluster the archive belongs to, for a node that has joined none. The effect names the cluster that has
    /// welcomed the node.
    FindOwner,
    /// Asks whether any boot of the founder's folder may have claimed the founding.
    FindClaim,
    /// Claims it for this one, unless another has.
    ClaimFounding(wire::Boot),
    /// Asks the fence for a lease that begins at `since`.
    LookAtFence {
        since: Now,
        leaps: Option<LeapErrand>,
    },
    /// Stores the mark, and only then the files, of which there is at least one.
    Write {
        files: Vec<(FileId, Contents)>,
        mark: ArchiveMark,
        /// That of the shard's last entry. The archive's upkeep goes by it, since the machine's own clock may be wrong.
        date: Timestamp,
    },
    /// Stores a mark that has no file.
    WriteMark {
        mark: ArchiveMark,
        /// As for `Write`.
        date: Timestamp,
        /// The leader's Raft term.
        term: u64,
    },
    /// Reads the group's newest.
    ReadLogMark(Office),
    /// Stores it, unless the group has another of that number or a higher.
    WriteLogMark(Office, LogMark),
    /// The marks that this group's leader must compare its shard with. The driver also looks for the shard's newest files, and
    /// later reports any that is [lost](ArchiveResult::Lost).
    ReadMarks(GroupId, MarkQuery, Vec<FileId>),
    /// Slices of a shard's copy for a backup.
    WritePart(PartId, Vec<Bytes>),
    /// Reads a part from the archive that this cluster was restored from.
    ReadPart(PartId),
    WriteManifest(Box<Manifest>),
    /// The newest complete backup that began no later than this.
    FindBackup(Timestamp),
    /// Entries for the shipped log, or slices of a copy that begins a trail.
    WriteSegment(wire::SegmentId, Vec<Bytes>),
    /// Stores it, unless another has its number.
    WriteWaybill(std::sync::Arc<wire::Waybill>),
    /// Reads the newest.
    ReadWaybill,
    /// Notes that the tokens with these fingerprints are revoked, and finds which others are.
    WriteRevocations(Vec<Fingerprint>),
    /// Stores these revocations at the fence's place, lists that, and then finds the fence open.
    KeepAtFence(Vec<Fingerprint>),
    /// Stores it at the fence and in the archive.
    RecordRebuilds(Vec<wire::Rebuilt>),
    /// Reads those that the archive has. `since` is the node's monotonic time.
    FindRebuilds {
        since: Duration,
    },
    /// Reads parts of files, for the search with this query.
    Read {
        query: Query,
        parts: Vec<(FileId, Wanted)>,
    },
    /// Reads what the replay wants until it has its answer to this query of the change feed.
    Replay {
        query: FeedQuery,
        replay: Box<ledger::Replay>,
    },
    /// Finishes this query's errand from the archive.
    Find {
        query: Box<ledger::FindQuery>,
        errand: ledger::Errand,
    },
}

/// A look that reaches the fence also does this, and then gives [`ArchiveResult::Leaps`]. The lease does not wait for it.
#[derive(Clone, Copy, Debug)]
pub struct LeapErrand {
    /// To be stored there.
    pub new: Option<ledger::Leap>,
}

/// The result of an [`ArchiveTask`]. An error is a sentence for the operator.
#[derive(Debug)]
pub enum ArchiveResult {
    Checked(Result<(), String>),
    /// Another result of a check: a restore has replaced this cluster.
    Fenced,
    /// Another result of a check: this node has been given the archive of another cluster.
    Foreign(String),
    Lease(Result<Lease, String>),
    /// It comes before any other result of the look at the fence that began at `since`. At some moment of that look, the
    /// store's own clock was within `shown`. None if it could not be read.
    StoreTime {
        since: Now,
        shown: Option<std::ops::RangeInclusive<Timestamp>>,
    },
    /// All that the fence keeps, after a [`LeapErrand`]. Nothing is told of a failure, since each look has the errand until this comes.
    Leaps(Vec<ledger::Leap>),
    /// Another result of a look at the fence: a restore has replaced this cluster.
    FenceClosed,
    /// Another: a salvage has ended it.
    Halted,
    /// The lease that an earlier run on this machine has left in the witness. This is the result of no task.
    KeptLease(Lease),
    /// The clocks at the node's first start in this boot of the machine, as a lease of no length. It comes before `KeptLease`.
    FirstStart(Lease),
    /// None if the archive could not be read, or belongs to nobody.
    Owner(Option<ClusterId>),
    /// None if the archive could not be read.
    Founding(Option<Founding>),
    /// It names the write's first file, and is `Ok` only once all are durable. After an error any of them may exist.
    Written(FileId, Result<(), String>),
    MarkWritten(ArchiveMark, Result<(), String>),
    Marks(GroupId, Result<Vec<ArchiveMark>, String>),
    LogMarkRead(Office, Result<Option<LogMark>, String>),
    /// The newest has this number, and cannot be decoded.
    LogMarkRuined(Office, u64, String),
    /// Whether it is now the newest.
    LogMarkWritten(Office, Result<bool, String>),
    PartWritten(PartId, Result<(), String>),
    /// Its slices. None if it could not be read.
    PartRead(PartId, Option<Vec<Bytes>>),
    /// False if another backup has the name.
    ManifestWritten(Result<bool, String>),
    BackupFound(Result<Option<(BackupName, wire::Format)>, String>),
    /// Whether it is durable.
    SegmentWritten(wire::SegmentId, bool),
    /// False if another has its number. None if the write has failed.
    WaybillWritten(Option<bool>),
    /// The highest number that is taken, or 0, and that waybill unless it is damaged. None if the read has failed.
    WaybillRead(Option<(u64, Option<std::sync::Arc<wire::Waybill>>)>),
    /// Unasked: the archive has lost this waybill or one of its segments, and no later one that a roll needs.
    LogLacks(u64),
    /// With those that the archive had before.
    RevocationsWritten(Result<BTreeSet<Fingerprint>, String>),
    /// All the revocations that were listed there. None if the fence is away, or closed.
    KeptAtFence(Option<BTreeSet<Fingerprint>>),
    RebuildsRecorded(Result<Vec<wire::Rebuilt>, String>),
    /// All that had been recorded by `since`, or None if they could not be read. It also comes before the lease that a look gives.
    Rebuilds {
        since: Duration,
        found: Option<Vec<wire::Rebuilt>>,
    },
    /// Whether the latest write to the fence's place has succeeded. This is the result of no task.
    FenceTakesWrites(bool),
    /// An excerpt for each part, in order. None if any of them could not be read.
    Read(Query, Option<Vec<Excerpt>>),
    /// None if any file could not be read.
    Replayed(Box<(FeedQuery, Option<FeedAnswer>)>),
    /// Likewise.
    Found(Box<(ledger::FindQuery, Option<ledger::FindAnswer>)>),
    /// The files that the driver now knows to be missing, damaged or unreadable. This is the result of no task.
    Lost(Vec<FileId>),
    /// Tokens that have been revoked in any cluster of this ledger, before a restore or after it. This is the result of no task.
    Revoked(BTreeSet<Fingerprint>),
}

/// Which boot of a founder's folder may give its groups their other voters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Founding {
    Unclaimed,
    /// The boot that has asked for it.
    Claimed,
    Taken,
}
