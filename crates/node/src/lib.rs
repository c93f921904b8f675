//! One node's logic. It does no I/O and reads no clock: [`Event`]s go in, and [`Effect`]s come out.
//!
//! A payment enters at `node::requests::admission`, and `dispatch` beside it finds its leader. It is batched by `payments::proposals`,
//! committed by `consensus`, applied by `replica`, and answered by `leader::requests`. Its receipt leaves by
//! `receipts::sender`. The `placement` crate decides on a split, `handoff::planner` begins it, and `handoff::giver`
//! drives it to its end.
//!
//! Each module imports only from the rows below its own. A test in `server/tests/layers.rs` reads this table.
//!
//! | layer | modules | holds |
//! | --- | --- | --- |
//! | the node | `node` | hands each event to its feature, and runs the features in order |
//! | replicas | `replica` | applying the log, snapshots and recovery; making and deleting replicas |
//! | a leader | `leader` | one leadership's part of each feature, and the order in which they run |
//! | whole shards | `handoff`, `backup`, `shipping` | splits and merges; copies of all shards at one cut; their logs in the archive |
//! | membership | `membership` | operators' orders, repair, and who leads |
//! | access | `tokens` | the tokens, and the checks that none has been revoked |
//! | after a payment | `receipts`, `holds`, `history`, `feed`, `finding`, `audit` | credits; expiry; the archive; the change feed; lists and searches; sums |
//! | payments | `payments` | a payment's way into the log, which other features' commands share |
//! | a group | `group` | one replica's Raft state and shard |
//! | shared state | `context` | `Context`: the `Env`, routes, load, and calls to other nodes |
//! | protocols | `consensus`, `cluster`, `flow`, `time` | Raft; gossip; flow control; the clocks |
//! | environment | `env` | `Env`: the time, randomness, the write-ahead log and the output |
//! | interface | `io`, `config` | what passes between a node and its driver |
//!
//! So a signature shows what a function can touch: `&mut Env` is the log and the output, `&mut Network` adds calls to
//! other nodes, and `&impl Groups` reads the node's groups. `&mut Context` is for the top three layers, which lend its
//! parts to the features. [`Node`] only routes.

mod audit;
mod backup;
mod cluster;
mod config;
mod consensus;
mod context;
mod env;
mod feed;
mod finding;
mod flow;
mod group;
mod handoff;
mod history;
mod holds;
mod io;
mod leader;
mod membership;
mod node;
mod payments;
mod receipts;
mod replica;
mod shipping;
#[cfg(test)]
mod testing;
mod time;
mod tokens;

pub use config::{Config, Identity, Limits, max_unarchived};
pub use consensus::entries::is_about_backing;
pub use env::profile::Profile;
pub use flow::batching::BEAT_CYCLE;
pub use io::{
    ArchiveResult, ArchiveTask, ClientId, Effect, Event, Founding, LeapErrand, Lease, LogWrite, Now, Office,
    SnapshotId, SnapshotWrite,
};
pub use node::{Node, departure::Departure, status::Victory};
pub use placement::{HealthSample, MachineLoad, node_load::max_accounts, params::HEALTH_PERIOD};
pub use replica::{
    founding::{found, found_restored},
    loan::{Appliers, Loan},
    recovery::Recovery,
    replay::{CaughtUp, Damaged, Replay},
};
pub use shipping::{
    replay::{Follower, check_cut, ledger_at, note_files},
    rounds::LogEnd,
};
pub use tokens::store::{KeyedHash, Tokens};
