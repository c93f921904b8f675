//! The listener and its connections, which are read in rotation, up to a budget a turn. A connection that turns out
//! to be another node's is handed on.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
};

use mio::{
    Interest, Registry,
    net::{TcpListener, TcpStream},
};
use node::{ClientId, Event};
use slab::Slab;
use wire::Response;

use crate::{
    connection::{CLIENT_READ_BYTES, Caller, Connection},
    seats::{MAX_SEATS, Seats},
    tokens::Source,
};

/// For one turn. At a few microseconds for each system call, each of these is a millisecond or two.
const ACCEPTS: usize = 64;
const CLIENT_READS: usize = 512;
const CLIENT_REQUESTS: usize = 8192;

/// A client that leaves this much unread is closed.
const UNSENT_BYTES: usize = 16 << 20;

/// Over all clients. Beyond it, those that hold more than a little are closed.
const HELD_BYTES: usize = 256 << 20;
const A_LITTLE_BYTES: usize = 16 << 10;

/// A [`ClientId`] is a serial number and then this many bits of slot.
const SLOT_BITS: u32 = MAX_SEATS.ilog2();

pub struct Clients {
    listener: TcpListener,
    accepting: bool,
    accepted: u64,
    seats: Seats,
    connections: Slab<Connection>,
    held_bytes: usize,
    /// The connections that have input, each once.
    ready: VecDeque<ClientId>,
    /// Those that have responses.
    answered: Vec<ClientId>,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
}

impl Clients {
    pub fn new(listener: std::net::TcpListener, registry: &Registry, seats: Seats) -> io::Result<Clients> {
        let mut listener = TcpListener::from_std(listener);
        registry.register(&mut listener, Source::Listener.into(), Interest::READABLE)?;
        Ok(Clients {
            listener,
            accepting: false,
            accepted: 0,
            seats,
            connections: Slab::new(),
            held_bytes: 0,
            ready: VecDeque::new(),
            answered: Vec::new(),
            read_buffer: vec![0; CLIENT_READ_BYTES],
            write_buffer: Vec::new(),
        })
    }

    pub fn has_input(&self) -> bool {
        self.accepting || !self.ready.is_empty()
    }

    pub fn wake_listener(&mut self) {
        self.accepting = true;
    }

    pub fn wake(&mut self, slot: usize, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(slot) else { return };
        let (id, queued) = (connection.id, connection.has_input());
        let ending = event.is_read_closed() || event.is_error();
        if event.is_readable() || ending {
            connection.wake(ending);
        }
        if connection.unsent_bytes() > 0 && event.is_writable() {
            self.serve(id, |connection, _, _| connection.flush());
        }
        if !queued {
            self.enqueue(id);
        }
    }

    /// Adds one turn's requests to `events`, and returns the connections that are other nodes'.
    pub fn receive(&mut self, registry: &Registry, events: &mut Vec<Event>) -> Vec<Connection> {
        self.accept(registry);
        let mut peers = Vec::new();
        for _ in 0..self.ready.len().min(CLIENT_READS) {
            let id = self.ready.pop_front().expect("counted");
            let full = self.seats.are_scarce();
            self.serve(id, |connection, buffer, _| {
                let new = connection.caller == Caller::Unknown;
                connection.receive(buffer, &mut |event| events.push(event))?;
                let surplus = full && new && connection.caller == Caller::Client;
                if surplus { Err(ErrorKind::QuotaExceeded.into()) } else { Ok(()) }
            });
            if find(&mut self.connections, id).is_some_and(|connection| matches!(connection.caller, Caller::Node(_))) {
                let mut peer = self.connections.remove(slot(id));
                self.held_bytes -= peer.held_bytes();
                peers.extend(peer.deregister(registry).ok().map(|()| peer));
            }
            self.enqueue(id);
            if events.len() >= CLIENT_REQUESTS {
                break;
            }
        }
        peers
    }

    /// Holds a response until [`Clients::flush`].
    pub fn respond(&mut self, id: ClientId, response: Response) {
        let Some(connection) = find(&mut self.connections, id) else { return };
        if connection.responses.is_empty() {
            self.answered.push(id);
        }
        connection.responses.push(response);
    }

    pub fn flush(&mut self) {
        let mut answered = std::mem::take(&mut self.answered);
        answered.drain(..).for_each(|id| self.serve(id, |connection, _, buffer| connection.send(buffer)));
        self.answered = answered;
    }

    fn accept(&mut self, registry: &Registry) {
        for _ in 0..ACCEPTS {
            if !self.accepting {
                return;
            }
            match self.listener.accept() {
                Ok((socket, _)) => self.seat(registry, socket),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Either nobody waits or the system is short of something. The next caller wakes the listener again.
                Err(_) => self.accepting = false,
            }
        }
    }

    /// Closes the socket if there is no room for it.
    fn seat(&mut self, registry: &Registry, socket: TcpStream) {
        let Some(seat) = self.seats.take() else { return };
        let entry = self.connections.vacant_entry();
        self.accepted += 1;
        let (slot, has_no_delay) = (entry.key(), socket.set_nodelay(true).is_ok());
        let mut connection = Connection::new(ClientId(self.accepted << SLOT_BITS | slot as u64), socket, seat);
        if has_no_delay && connection.register(registry, Source::Connection(slot)).is_ok() {
            entry.insert(connection);
        }
    }

    fn enqueue(&mut self, id: ClientId) {
        if find(&mut self.connections, id).is_some_and(|connection| connection.has_input()) {
            self.ready.push_back(id);
        }
    }

    /// Works on a connection, with the shared buffers. Closes it if that fails or leaves it holding too much.
    fn serve(&mut self, id: ClientId, work: impl FnOnce(&mut Connection, &mut [u8], &mut Vec<u8>) -> io::Result<()>) {
        let Some(connection) = find(&mut self.connections, id) else { return };
        self.held_bytes -= connection.held_bytes();
        let result = work(connection, &mut self.read_buffer, &mut self.write_buffer);
        let held = connection.held_bytes();
        let crowding = held > A_LITTLE_BYTES && self.held_bytes + held > HELD_BYTES;
        let greedy = connection.unsent_bytes() > UNSENT_BYTES || (crowding && connection.caller == Caller::Client);
        if result.is_err() || greedy {
            self.connections.remove(slot(id));
        } else {
            self.held_bytes += held;
        }
    }
}

fn slot(id: ClientId) -> usize {
    (id.0 & ((1 << SLOT_BITS) - 1)) as usize
}

/// None if it has closed, even though its slot may have been taken since.
fn find(connections: &mut Slab<Connection>, id: ClientId) -> Option<&mut Connection> {
    connections.get_mut(slot(id)).filter(|connection| connection.id == id)
}
