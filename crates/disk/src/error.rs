//! Two kinds of trouble: what stops the node, and what only makes it a new one.

use std::io;

use wire::{Addr, ClusterId, Unsupported};

use crate::format::VERSION;

/// The node must stop. Its files are as they were.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}; check the disk's free space, permissions and health")]
    Io(io::Error),
    #[error("its files have version {0} and this program reads version {VERSION}; run the build that wrote them")]
    Version(u32),
    #[error("it {0}. Nothing in it has been changed")]
    Format(Unsupported),
    #[error("the cluster of the node at {0} {1}. Nothing in this folder has been changed")]
    ClusterFormat(Addr, Unsupported),
    #[error("it has been used before; found a cluster in an empty folder, or start this one with `pennyrail node`")]
    Used,
    #[error(
        "it belongs to another cluster ({:016x}, not {:016x}); put this node's own folder back, or use an empty one",
        .found.0, .expected.0
    )]
    Foreign { found: ClusterId, expected: ClusterId },
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Error {
        Error::Io(error)
    }
}

/// Why reading a disk failed.
#[derive(Debug)]
pub enum Fault {
    /// The files cannot be trusted, for this reason. They are set aside.
    Rejected(String),
    Stop(Error),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        Fault::Stop(error.into())
    }
}
