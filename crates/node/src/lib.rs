//! One node's logic. It does no I/O and reads no clock: events go in, effects come out.
//!
//! A payment enters at `admission`, finds its leader by `dispatch`, is batched by `leader::proposals`, committed by
//! `consensus`, applied by `replica`, and answered by `leader::requests`. Its receipt leaves by `leader::courier`.
//! A split is decided in `leader::scaler`, begun by `leader::planner`, and driven to its end by `leader::giver`.

mod admission;
mod archive;
mod audit;
mod backlog;
mod beat;
mod calls;
mod checkpoint;
mod config;
mod consensus;
mod context;
mod directory;
mod dispatch;
mod ending;
mod gossip;
mod io;
mod join;
mod leader;
mod load;
mod log;
mod neighbours;
mod node;
mod observer;
mod output;
mod payees;
mod recovery;
mod replica;
mod snapshot;
mod stall;
mod status;
mod stopping;
#[cfg(test)]
mod testing;
mod tokens;
mod trust;

pub use backlog::{Backlog, CaughtUp};
pub use config::{Config, Identity, Limits};
pub use io::{ArchiveResult, ArchiveTask, ClientId, Effect, Event, LogWrite, Now, SnapshotId, SnapshotWrite};
pub use node::Node;
pub use recovery::{Damaged, Recovery, found};
pub use tokens::Tokens;
