//! The process's open files, shared out. Connections to either port never get so many that the log or a link would go
//! without, and clients never so many that another node could not connect.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Each leader delivers receipts to every other in turn. With more leaders than links, each delivery connects anew.
const MAX_LINKS: usize = 4096;

pub const MAX_SEATS: usize = 1 << 22;

/// At each port.
const MAX_STRANGERS: usize = 2048;

/// Held for as long as a connection is open.
pub type Seat = OwnedSemaphorePermit;

#[derive(Clone)]
pub struct Seats {
    free: Arc<Semaphore>,
    count: usize,
    kept_for_nodes: usize,
}

impl Seats {
    pub fn new() -> Seats {
        // As many again as the links take are left for the node's files.
        let count = open_files() - 2 * most_links();
        Seats { free: Arc::new(Semaphore::new(count)), count, kept_for_nodes: most_links() }
    }

    pub fn take(&self) -> Option<Seat> {
        self.free.clone().try_acquire_owned().ok()
    }

    /// How many connections to one port may be waiting to show who they are.
    pub fn for_strangers(&self) -> usize {
        (self.count / 4).clamp(2, MAX_STRANGERS)
    }

    /// Whether a client that has just sat down must leave again.
    pub fn are_scarce(&self) -> bool {
        self.free.available_permits() < self.kept_for_nodes
    }
}

/// How many connections a node keeps before it turns clients away, under this process's limit on open files.
pub fn seats_for_clients() -> usize {
    let Seats { count, kept_for_nodes, .. } = Seats::new();
    count - kept_for_nodes
}

pub fn most_links() -> usize {
    (open_files() / 8).clamp(1, MAX_LINKS)
}

fn open_files() -> usize {
    getrlimit(Resource::Nofile).current.map_or(MAX_SEATS, |limit| limit as usize).min(MAX_SEATS)
}
