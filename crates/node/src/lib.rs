//! One node's logic. It does no I/O and reads no clock: events go in, effects come out.

mod config;
mod io;

pub use config::{Config, Identity, Limits};
pub use io::{ClientId, Effect, Event, LogWrite, Now, SnapshotId, SnapshotWrite};
