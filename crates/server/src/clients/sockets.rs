//! Who reads and writes the clients' sockets: the event loop itself, or a thread of their own.
//!
//! A second thread nearly doubles what a node can carry, if there is a second core. On one core it only adds two
//! wake-ups to each request. Either way a pass reads a bounded number of sockets, so clients cannot hold up a heartbeat.

use std::{
    io,
    time::{Duration, Instant},
};

use mio::{Events, Registry};
use node::{ClientId, Event};
use wire::Response;

use crate::{
    clients::{auth::Auth, listener::Clients, thread::ClientThread},
    inbox::InboxSender,
    net::peer_connection::PeerConnection,
};

pub enum ClientSockets {
    Inline { clients: Box<Clients>, requests: Vec<Event> },
    OnThread(ClientThread),
}

impl ClientSockets {
    /// `registry` is the event loop's.
    pub fn new(
        listener: std::net::TcpListener,
        auth: Auth,
        registry: &Registry,
        to_loop: &InboxSender,
    ) -> io::Result<ClientSockets> {
        Ok(if std::thread::available_parallelism().is_ok_and(|cores| cores.get() == 1) {
            ClientSockets::Inline { clients: Box::new(Clients::new(listener, registry, auth)?), requests: Vec::new() }
        } else {
            ClientSockets::OnThread(ClientThread::spawn(listener, auth, to_loop.clone())?)
        })
    }

    /// How long the event loop may sleep for their sake. None if an event will wake it.
    pub fn next_pass(&self) -> Option<Duration> {
        match self {
            ClientSockets::Inline { clients, .. } => clients.next_pass(),
            ClientSockets::OnThread(_) => None,
        }
    }

    /// Reads what the event loop has polled, if that is its job, until a pass's requests are waiting. Returns the
    /// connections that have proved to be other nodes'.
    pub fn read(&mut self, now: Instant, registry: &Registry, polled: &Events) -> Vec<PeerConnection> {
        match self {
            ClientSockets::Inline { clients, requests } => clients.receive(now, registry, polled, requests),
            ClientSockets::OnThread(_) => Vec::new(),
        }
    }

    /// Whether requests have been read and not yet delivered.
    pub fn has_input(&mut self) -> bool {
        match self {
            ClientSockets::Inline { requests, .. } => !requests.is_empty(),
            ClientSockets::OnThread(thread) => thread.has_input(),
        }
    }

    /// Delivers one pass's requests.
    pub fn deliver(&mut self, deliver: impl FnMut(Event)) {
        match self {
            ClientSockets::Inline { requests, .. } => requests.drain(..).for_each(deliver),
            ClientSockets::OnThread(thread) => thread.receive(deliver),
        }
    }

    /// Holds a response until [`ClientSockets::flush`].
    pub fn respond(&mut self, client: ClientId, response: Response) {
        match self {
            ClientSockets::Inline { clients, .. } => clients.respond(client, response),
            ClientSockets::OnThread(thread) => thread.respond(client, response),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            ClientSockets::Inline { clients, .. } => clients.flush(),
            ClientSockets::OnThread(thread) => thread.flush()?,
        }
        Ok(())
    }

    /// The share of its time that their thread works, if they have one.
    pub fn busy(&self) -> f32 {
        match self {
            ClientSockets::Inline { .. } => 0.0,
            ClientSockets::OnThread(thread) => thread.busy(),
        }
    }

    /// How long requests wait in their sockets, beyond what the event loop's own input waits.
    pub fn waited(&self) -> Duration {
        match self {
            ClientSockets::Inline { clients, .. } => {
                clients.unread_since().map_or(Duration::ZERO, |since| since.elapsed())
            }
            ClientSockets::OnThread(thread) => thread.waited(),
        }
    }
}
