//! The connections on which other nodes send to this one. The core thread reads them itself, so that no number of
//! clients can delay a heartbeat.

use mio::Registry;
use node::Event;
use slab::Slab;

use crate::{
    connection::{Connection, NODE_READ_BYTES},
    source::Source,
};

pub struct Peers {
    connections: Slab<Connection>,
    /// The slots that have input, each once.
    ready: Vec<usize>,
    buffer: Vec<u8>,
}

impl Peers {
    pub fn new() -> Peers {
        Peers { connections: Slab::new(), ready: Vec::new(), buffer: vec![0; NODE_READ_BYTES] }
    }

    /// Takes over a connection that has said it is a node's. If that fails it closes, and the node connects again.
    pub fn adopt(&mut self, registry: &Registry, mut connection: Connection) {
        let entry = self.connections.vacant_entry();
        if connection.register(registry, Source::Connection(entry.key())).is_ok() {
            connection.wake(false);
            self.ready.push(entry.key());
            entry.insert(connection);
        }
    }

    pub fn has_input(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn wake(&mut self, slot: usize, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        if !connection.has_input() {
            self.ready.push(slot);
        }
        connection.wake(event.is_read_closed() || event.is_error());
    }

    pub fn receive(&mut self, mut deliver: impl FnMut(Event)) {
        self.ready.retain(|&slot| match self.connections[slot].receive(&mut self.buffer, &mut deliver) {
            Ok(()) => self.connections[slot].has_input(),
            Err(_) => {
                self.connections.remove(slot);
                false
            }
        });
    }
}
