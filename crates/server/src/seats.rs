//! The process's open files, shared out. Connections to either port never get so many that the log or a link would go
//! without, and clients never so many that another node could not connect.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::outbound::MAX_LINKS;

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
        let open_files = getrlimit(Resource::Nofile).current.map_or(MAX_SEATS, |limit| limit as usize).min(MAX_SEATS);
        let own_use = (2 * MAX_LINKS).min(open_files / 4);
        let count = open_files - own_use;
        Seats { free: Arc::new(Semaphore::new(count)), count, kept_for_nodes: own_use / 2 }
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
