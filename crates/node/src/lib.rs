//! One node's logic. It does no I/O and reads no clock: events go in, effects come out.
//!
//! A payment enters at `admission`, finds its leader by `dispatch`, is batched by `leader::proposals`, committed by
//! `consensus`, applied by `replica`, and answered by `leader::requests`. Its receipt leaves by `leader::receipts`.
//! A split is decided by the `placement` crate, begun by `leader::planner`, and driven to its end by `leader::giver`.

mod cluster;
mod config;
mod consensus;
mod context;
mod env;
mod flow;
mod group;
mod io;
mod leader;
mod node;
mod replica;
#[cfg(test)]
mod testing;

pub use cluster::tokens::Tokens;
pub use config::{Config, Identity, Limits};
pub use io::{ArchiveResult, ArchiveTask, ClientId, Effect, Event, LogWrite, Now, SnapshotId, SnapshotWrite, TokenId};
pub use node::Node;
pub use placement::node_load::max_accounts;
pub use replica::{
    recovery::{Damaged, Recovery, found},
    replay::{CaughtUp, Replay},
};
