//! Divides the process's file descriptors. Incoming connections never take so many that the log or a link to another node
//! would go without, and clients never so many that another node could not connect.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
};

use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, getrlimit},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wire::Share;

/// Each leader delivers receipts to every other in turn. With more leaders than links, each delivery connects anew.
const MAX_LINKS: usize = 4096;

pub const MAX_FDS: usize = 1 << 22;

/// Links get descriptors just below this. The kernel's table costs 8 bytes for each number up to the highest in use.
const MAX_LINK_FD: usize = 1 << 16;

/// However low the limit is, so many are kept from incoming connections, or half if that is less. A node that has none holds about 35.
const MIN_KEPT: usize = 64;

/// The most unauthenticated connections at each port.
const MAX_UNAUTHENTICATED: usize = 8192;

/// Held for as long as a connection is open.
pub type FdPermit = OwnedSemaphorePermit;

#[derive(Clone)]
pub struct FdBudget {
    free: Arc<Semaphore>,
    count: usize,
    kept_for_nodes: usize,
}

impl FdBudget {
    pub fn new() -> FdBudget {
        // As many again as the links take are left for the node's files.
        let count = open_files() - (2 * max_links()).max(MIN_KEPT).min(open_files() / 2);
        FdBudget { free: Arc::new(Semaphore::new(count)), count, kept_for_nodes: max_links() }
    }

    pub fn take(&self) -> Option<FdPermit> {
        self.free.clone().try_acquire_owned().ok()
    }

    /// How many connections to one port may be waiting to show who they are.
    pub fn max_unauthenticated(&self) -> usize {
        (self.count / 4).clamp(2, MAX_UNAUTHENTICATED)
    }

    /// How many more connections clients may open.
    pub fn free_for_clients(&self) -> usize {
        self.free.available_permits().saturating_sub(self.kept_for_nodes)
    }

    /// Whether only the descriptors reserved for other nodes are left, so that a new client must be closed.
    pub fn are_scarce(&self) -> bool {
        self.free.available_permits() < self.kept_for_nodes
    }
}

/// How many connections a node keeps for one token that is alone, under this process's limit on open files.
pub fn max_client_connections() -> usize {
    let FdBudget { count, kept_for_nodes, .. } = FdBudget::new();
    Share::max_alone(count - kept_for_nodes)
}

pub fn max_links() -> usize {
    (open_files() / 8).clamp(1, MAX_LINKS)
}

/// How many nodes a poll of the clocks may ask. About as many poll this one, and the links of neither may displace Raft's.
pub fn max_polled() -> usize {
    max_links().div_ceil(4)
}

/// Moves a socket to a descriptor above those of clients, so that it is among the first to close if the process is killed.
///
/// Linux closes a dead process's descriptors from the highest down, and 10,000 clients' sockets take it about 100 ms. Links
/// are older than most clients, so followers would be the last to hear that their leader had died. Nothing but the speed of
/// a failover depends on that order.
pub fn close_first<S: AsFd + From<OwnedFd>>(socket: S) -> S {
    let lowest = open_files().min(MAX_LINK_FD).saturating_sub(2 * max_links());
    fcntl_dupfd_cloexec(&socket, lowest as i32).map_or(socket, S::from)
}

fn open_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(MAX_FDS, |limit| limit as usize).min(MAX_FDS)
}
