//! Sockets, disks, clocks and HTTP around a node, and the means to run a cluster of them on one machine.

pub mod drill;
mod folder;
pub mod local;
mod machine;

pub use folder::{DataFolder, WITNESS_DIR};
pub use machine::{host_name, memory_bytes};

/// The longest prefix, so there can be 16,384 shards.
const MAX_DEPTH: u8 = 14;
