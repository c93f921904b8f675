//! Sockets, disks, clocks and HTTP around a node, and the means to run a cluster of them on one machine.
//!
//! | thread | does |
//! | --- | --- |
//! | core | the node, and its sockets to other nodes |
//! | porter | the sockets of clients |
//! | log | group commit |
//! | log-chores | makes segments ready, and retires them |
//! | snapshots | writes snapshot files |
//! | shredder | gives back the space of deleted files |
//! | free | frees the memory of shards that have gone |
//! | archive | writes the archive's files |
//! | search | reads them, for statements and old keys |
//! | look-up | resolves one node's name |
//! | http | the HTTP API, and a drill's controls |
//!
//! A payment comes by `clients` and its `connection` on the `porter`'s thread, or first by the HTTP `door`. The `core`
//! hands it to the node, whose effects go to `writers` for the disk, to `links` and their `channel`s for other nodes,
//! back to the porter for the answer, and later to the `archiver`. Other threads reply through the `inbox`.

mod archiver;
mod channel;
mod clients;
mod clock;
mod connection;
mod copies;
mod core;
mod door;
pub mod drill;
mod folder;
mod guard;
mod inbox;
mod links;
mod lobby;
pub mod local;
mod machine;
mod notes;
mod pacer;
mod porter;
mod seats;
mod socket;
mod source;
mod start;
mod writers;

pub use archiver::ArchivePlace;
pub use folder::{DataFolder, WITNESS_DIR};
pub use machine::{host_name, memory_bytes};
pub use seats::seats_for_clients;
pub use socket::send_unpaced;
pub use start::{Options, found, serve, stop_signal};

/// The longest prefix, so there can be 16,384 shards.
pub const MAX_DEPTH: u8 = 14;
