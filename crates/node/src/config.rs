//! What a node is told when it starts, and the bounds that its driver may set.

use std::{sync::Arc, time::Duration};

use ledger::HashSecret;
use wire::{Addr, Boot, DiskId, FailureDomain, Formats};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: Arc<str>,
    /// Where others reach this node.
    pub addr: Addr,
    /// Its machine and its zone.
    pub domain: FailureDomain,
    /// Nodes to join through.
    pub seeds: Vec<Addr>,
    /// The memory that this node may use.
    pub memory_bytes: u64,
    /// The seed of every random choice that the node makes, ids included. No two starts of any node may share one.
    pub entropy: u64,
    /// Keys the tables whose keys callers choose. It must not derive from `entropy`, which the ids that are drawn reveal.
    pub hash_secret: HashSecret,
    /// Those of this build, unless a test plays another.
    pub formats: Formats,
    /// A disk that `trust` has given up, and on which the operator lets the node run all the same.
    pub takes_back: Option<DiskId>,
    pub limits: Limits,
}

/// Which disk this is, and which boot of it. A replica is vouched for only within one boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub disk: DiskId,
    pub boot: Boot,
}

/// Sizes and timeouts. The simulator shrinks them, so that small runs reach the cases that only large ones would.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Raft's unit of time. A heartbeat goes every 5 ticks, and an election starts after 12 to 25 ticks of silence.
    pub tick: Duration,
    /// The admission limit: how many requests one node holds unanswered before it says "try again". It is about 100 ms
    /// of work. Callers who waited longer would resend their requests, and add to the load.
    /// An eighth more is kept for other tokens, when one has taken all of these.
    pub open_requests: usize,
    /// The most tokens that a cluster keeps. Revoked ones count, since they are remembered for ever. Expired ones make room.
    pub tokens: usize,
    /// The most commands in one log entry.
    pub batch_commands: usize,
    /// The most receipts in one delivery.
    pub delivery_receipts: usize,
    /// While no more nodes than this hold replicas, they reach each other directly. Beyond it they forward for each other.
    pub direct_nodes: usize,
    /// Unacknowledged receipts that a shard may hold for one other shard, beyond which it refuses transfers to that one.
    /// Those for all other shards together may be an eighth more.
    pub outbox_receipts: u64,
    /// The records in one parcel, or one slice of a snapshot. This bounds how long a copy blocks the event loop.
    pub slice_records: u32,
    /// The bytes of applied entries that a replica keeps in memory for members that lag, or until they are shipped. A member further behind needs
    /// a snapshot. All replicas together keep no more than an eighth of the node's memory, or about this if that is more.
    pub tail_bytes: usize,
    /// A checkpoint starts when the log outgrows both this and the snapshots, or sooner if those are far smaller.
    pub log_bytes: u64,
    /// How long a shard remembers an archived id, unless its callers have a backlog. After that, its payer's older ids must be looked up.
    pub retry_window: Duration,
    /// Records of history on one shard, 50 to 90 bytes each, beyond which it forgets archived ones early. It does so
    /// sooner beside other replicas. Here and in the next limit,
    /// a record with terms [counts as several](ledger::Shard::records).
    pub remembered_records: u64,
    /// Unarchived records on one shard, at which it refuses new transfers: the budget for the archive's outages.
    pub unarchived_records: u64,
    /// The same on all of a node's replicas together, with their receipts, at which the shards that it votes in refuse new
    /// transfers, unless they hold less than an even part of it. See [`max_unarchived`].
    pub max_unarchived: u64,
    /// The most nodes on the panel of a check of the clocks, as far as the limit on open files goes.
    pub max_polled: usize,
    /// Rows in one file of the archive, roughly.
    pub file_rows: u64,
    /// Accounts beyond which replicas are not consolidated on a node. A slow machine of 2 cores hands over half of these
    /// in about 5 seconds, which is as long as a steep rise in load allows.
    pub consolidated_accounts: u64,
    /// Accounts on one node, at which no shard with a replica there opens another, or a hold. Here and in placement, all
    /// that lasts [counts as accounts](ledger::Shard::size). See [`max_accounts`](crate::max_accounts).
    pub max_accounts: u64,
    /// Replicas on one node, at which it takes no part in a further split.
    pub max_replicas: usize,
    /// The bytes that the process may hold before it is *pressed for memory*. Its shards then take nothing that lasts, and keep
    /// few records and receipts.
    pub max_resident: u64,
    /// The transfers and reads a second that this machine can lead, if its operator has said. Placement then goes by
    /// that, and not by how busy the node is.
    pub capacity: Option<u32>,
    /// How many payees' currencies a node caches, at 21 bytes each.
    pub cached_payees: usize,
    /// How often the shipped log gets a cut. With none, nothing is shipped.
    pub cut_interval: Option<Duration>,
    /// A shipped log gets a fresh base after so many waybills, which is the most that a replay then reads.
    pub trail_waybills: u64,
    /// A member that is silent for this long is replaced.
    pub replace_after: Duration,
    /// An unsealed handoff that makes no progress for this long is aborted.
    pub abort_after: Duration,
}

/// The unarchived records that fill a quarter of this much memory, at 90 bytes each. The smallest node still gets room
/// for the few seconds that a working archive takes.
pub fn max_unarchived(memory_bytes: u64) -> u64 {
    (memory_bytes / 4 / 90).max(1_000_000)
}

/// A shard remembers so many records if its voters have room for as many unarchived ones.
const MIN_REMEMBERED_RECORDS: u64 = 1_000_000;

/// A replica takes about a quarter of this while it holds nothing. A node may always have some, as it may some records.
const MEMORY_PER_REPLICA: u64 = 1 << 20;
/// A process with less memory than this has no room to give way in, so its limits on replicas and resident bytes are those of this much.
const MIN_MEMORY_BYTES: u64 = 256 << 20;

impl Limits {
    /// The records that a shard remembers, given its even `part` of a voter's `max_unarchived`. A node's shards together use a
    /// quarter of that limit, so that splitting them adds nothing to its memory, its snapshots or its log.
    pub(crate) fn remembered_within(&self, part: u64) -> u64 {
        self.remembered_records.min(part).min(MIN_REMEMBERED_RECORDS.max(part / 4))
    }

    /// Sets the limits that follow from a node's memory. One shard may remember records in a 32nd of it, and keep unarchived
    /// ones in an eighth. On a small node it is the limit on all shards together that binds.
    pub fn fit_to(&mut self, memory_bytes: u64) {
        let usual = Limits::default();
        self.max_accounts = crate::max_accounts(memory_bytes);
        self.max_replicas = (memory_bytes.max(MIN_MEMORY_BYTES) / MEMORY_PER_REPLICA) as usize;
        self.max_resident = memory_bytes.max(MIN_MEMORY_BYTES) / 8 * 7;
        self.max_unarchived = max_unarchived(memory_bytes);
        self.remembered_records = (self.max_unarchived / 8).max(MIN_REMEMBERED_RECORDS);
        self.unarchived_records = (self.max_unarchived / 2).max(usual.unarchived_records);
    }
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            tick: Duration::from_millis(10),
            open_requests: 16_384,
            tokens: 10_000,
            batch_commands: 4096,
            delivery_receipts: 4096,
            direct_nodes: 12,
            outbox_receipts: 2_000_000,
            slice_records: 2560,
            tail_bytes: 64 << 20,
            log_bytes: 256 << 20,
            retry_window: wire::DEFAULT_RETRY_WINDOW,
            remembered_records: 4_000_000,
            unarchived_records: 8_000_000,
            max_unarchived: u64::MAX,
            max_polled: usize::MAX,
            file_rows: 1 << 18,
            consolidated_accounts: 24_000_000,
            max_accounts: u64::MAX,
            max_replicas: usize::MAX,
            max_resident: u64::MAX,
            // The flag `--capacity`, in `crates/pennyrail/src/serve.rs`, says what this gains and when to set it. It is
            // off because the operator must measure it. See journal/decisions/night.md.
            capacity: None,
            cached_payees: 1 << 20,
            cut_interval: Some(Duration::from_secs(1)),
            trail_waybills: 20_000,
            replace_after: Duration::from_secs(10),
            abort_after: Duration::from_secs(5),
        }
    }
}
