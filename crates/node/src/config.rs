//! What a node is told when it starts, and the bounds that its driver may set.

use std::{sync::Arc, time::Duration};

use ledger::HashSecret;
use wire::{Addr, Boot, DiskId};

#[derive(Clone, Debug)]
pub struct Config {
    pub name: Arc<str>,
    /// Where others reach this node.
    pub addr: Addr,
    /// Nodes with the same label never hold two voters of one group.
    pub machine: Arc<str>,
    /// Nodes to join through.
    pub seeds: Vec<Addr>,
    /// What this node may use.
    pub memory_bytes: u64,
    /// Decides all of this run's random choices, ids among them. No two runs may share one.
    pub entropy: u64,
    /// Keys the tables whose keys callers choose. It must not derive from `entropy`, which the ids that are drawn reveal.
    pub hash_secret: HashSecret,
    pub limits: Limits,
}

/// What the disk says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub disk: DiskId,
    pub boot: Boot,
}

/// The simulator shrinks these, so that small runs reach what only large ones would.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Raft's unit of time. Heartbeats take 5, and an election starts after 27 to 40 without one.
    pub tick: Duration,
    /// Requests that one node holds unanswered. Beyond this it says "try again". They are about 100 ms of work:
    /// callers who waited longer would send them again, and add to the load.
    pub open_requests: usize,
    /// Commands in one log entry.
    pub batch_commands: usize,
    /// Receipts in one delivery.
    pub delivery_receipts: usize,
    /// Shards that one round of deliveries goes to. More take turns, so that no payment queues behind a long burst.
    pub round_prefixes: usize,
    /// Unacknowledged receipts on one shard, beyond which it refuses transfers to other shards.
    pub outbox_receipts: u64,
    /// Records in one parcel or one slice of a snapshot. This is how long a copy can hold the thread.
    pub slice_records: u32,
    /// Applied entries that a replica keeps in memory for a member that lags. One further behind needs a snapshot.
    pub tail_bytes: usize,
    /// A checkpoint starts when the log outgrows both this and the snapshots.
    pub log_bytes: u64,
    /// How long a shard remembers an archived id. After that, its payer's older ids must be looked up.
    pub retry_window: Duration,
    /// Records of history on one shard, 50 to 90 bytes each, beyond which it forgets archived ones early.
    pub remembered_records: u64,
    /// Unarchived records on one shard, at which it refuses new transfers: the budget for the archive's outages.
    pub unarchived_records: u64,
    /// Rows in one file of the archive, roughly.
    pub file_rows: u64,
    /// Accounts beyond which replicas do not gather on a node. A slow machine of 2 cores hands over half of these in
    /// about 5 seconds, which is what a steep dusk allows.
    pub gathered_accounts: u64,
    /// Accounts on one node, at which no shard with a replica there opens another. See [`max_accounts`](crate::max_accounts).
    pub max_accounts: u64,
    /// Payees whose currency is remembered.
    pub cached_payees: usize,
    /// A member that is silent for this long is replaced.
    pub replace_after: Duration,
    /// An unsealed handoff that makes no progress for this long is aborted.
    pub abort_after: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Limits {
            tick: Duration::from_millis(10),
            open_requests: 16_384,
            batch_commands: 4096,
            delivery_receipts: 4096,
            round_prefixes: 16,
            outbox_receipts: 2_000_000,
            slice_records: 2560,
            tail_bytes: 64 << 20,
            log_bytes: 256 << 20,
            retry_window: wire::DEFAULT_RETRY_WINDOW,
            remembered_records: 4_000_000,
            unarchived_records: 8_000_000,
            file_rows: 1 << 18,
            gathered_accounts: 24_000_000,
            max_accounts: u64::MAX,
            cached_payees: 1 << 19,
            replace_after: Duration::from_secs(10),
            abort_after: Duration::from_secs(5),
        }
    }
}
