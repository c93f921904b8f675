//! A node's durable state: one log shared by all of its replicas, their snapshots, and the witness that vouches for
//! both. It runs over the [`Folder`] trait, so the server and the simulator use the same code.
//!
//! | file | holds |
//! | --- | --- |
//! | `head` | the disk's id, which segments make up the log, its own [`Stamp`], and whether a broken record was dropped |
//! | `log-N` | a segment of the log |
//! | `snapshot-N` | one replica's state, in slices |
//! | `rejected-N/` | files that could not be trusted. They are never erased |

mod directory;
mod durable;
mod error;
mod filler;
mod folder;
mod format;
mod log;
mod memory;
mod open;
mod power;
mod replay;
mod room;
mod run;
mod segments;
mod shredder;
mod snapshots;
mod witness;

pub use directory::{Directory, LocalFile};
pub use error::{Error, Fault};
pub use folder::{File, Folder, Stamp};
pub use format::VERSION;
pub use log::{Chore, Log};
pub use memory::{Memory, MemoryFile};
pub use open::{Disk, Opened, Reader, Standing, is_own_file};
pub use segments::Sizes;
pub use snapshots::Snapshots;
pub use witness::KeptLease;
