//! Clients that speak the binary protocol. Each is the library's [`Session`], with its own connection to each node.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    hash::{BuildHasher, RandomState},
    io,
    time::Duration,
};

use anyhow::{Context, Result};
use client::{Ask, Credentials, Reply, Session};
use mio::{Events, event::Event};
use rustc_hash::FxHashMap;
use wire::{Addr, Hello, MAX_FRAME_BYTES, Request, Response};

use super::{
    clients::Clients,
    recorder::Ticket,
    sockets::{OPENED_AT_ONCE, Sockets},
};
use crate::{CALM, load::Part, operator::turned_away, scenario::Scenario};

/// How often a client that is not stale asks for the routes.
const ROUTES_EVERY: Duration = Duration::from_secs(5);

const FRAME_REQUESTS: usize = 1024;

/// A node that has left this much unread gets no more. The session will ask again.
const UNSENT_BYTES: usize = 64 << 10;

pub struct BinaryClients {
    end: Duration,
    /// Only a request for routes has no ticket.
    sessions: Vec<Session<Option<Ticket>>>,
    links: ClientSockets,
    replies: Vec<(Ticket, Reply)>,
    /// Holds each client's entry of `next_ticks`, and perhaps later ones that it no longer needs.
    timers: BinaryHeap<Reverse<(Duration, usize)>>,
    next_ticks: Vec<Duration>,
    /// The clients that ask for routes, in turn, and how many times one has.
    fresh: Vec<usize>,
    refreshes: usize,
}

impl BinaryClients {
    /// Connects every client of `part` to every node.
    pub fn connect(scenario: &Scenario, part: Part, nodes: &[Addr], credentials: Credentials) -> Result<BinaryClients> {
        let (entropy, clients) = (RandomState::new(), part.clients(scenario.clients.count));
        let mut links = ClientSockets {
            hello: Hello::Client(credentials.secret().clone()),
            sockets: Sockets::new(credentials)?,
            by_client: vec![FxHashMap::default(); clients.len()],
        };
        for node in nodes {
            links.warm_up(node).with_context(|| turned_away(node))?;
        }
        let sessions: Vec<_> = clients.map(|client| Session::new(entropy.hash_one(client), nodes.to_vec())).collect();
        let stale = (scenario.clients.stale.0 * f64::from(scenario.clients.count)).round() as u32;
        Ok(BinaryClients {
            end: scenario.end(),
            links,
            replies: Vec::new(),
            timers: BinaryHeap::new(),
            next_ticks: vec![Duration::MAX; sessions.len()],
            fresh: Vec::from_iter(part.clients(stale).len()..sessions.len()),
            refreshes: 0,
            sessions,
        })
    }

    fn next_refresh(&self) -> Option<Duration> {
        let rounds = (!self.fresh.is_empty()).then(|| self.refreshes as f64 / self.fresh.len() as f64)?;
        Some(ROUTES_EVERY.mul_f64(rounds)).filter(|time| *time < self.end)
    }

    /// Does what a session wants after it has been fed.
    fn flush(&mut self, client: usize, now: Duration) {
        let session = &mut self.sessions[client];
        loop {
            // As the library does, a client sends all that it has for one node at once.
            let mut frames: BTreeMap<Addr, Vec<Request>> = BTreeMap::new();
            session.requests().for_each(|(node, request)| frames.entry(node).or_default().push(request));
            frames.retain(|node, requests| {
                requests.chunks(FRAME_REQUESTS).any(|frame| self.links.send(client, node, frame).is_err())
            });
            let broken: Vec<_> = frames.into_keys().collect();
            if broken.is_empty() {
                break;
            }
            broken.iter().for_each(|node| session.unreachable(now, node));
        }
        self.replies.extend(session.replies().filter_map(|(ticket, reply)| Some((ticket?, reply))));
        if let Some(time) = session.next_tick().filter(|time| *time < self.next_ticks[client]) {
            self.next_ticks[client] = time;
            self.timers.push(Reverse((time, client)));
        }
    }
}

impl Clients for BinaryClients {
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        self.links.sockets.wait(events, span)
    }

    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket) {
        self.sessions[client].start(now, ask, self.end + CALM, Some(ticket));
        self.flush(client, now);
    }

    fn turn(&mut self, now: Duration, event: &Event) -> Result<()> {
        let Some((key, mut is_broken)) = self.links.sockets.turn(event) else { return Ok(()) };
        let connection = &mut self.links.sockets[key];
        let ((client, node), mut rest) = (connection.purpose.clone(), &connection.unread[..]);
        while let Some(frame) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).transpose() {
            let Ok(responses) = frame else {
                is_broken = true;
                break;
            };
            responses.into_iter().for_each(|response| self.sessions[client].handle(now, &node, response));
        }
        connection.unread.drain(..connection.unread.len() - rest.len());
        if is_broken {
            self.links.close(key);
            self.sessions[client].unreachable(now, &node);
        }
        self.flush(client, now);
        Ok(())
    }

    fn tick(&mut self, now: Duration) {
        while let Some(&Reverse((time, client))) = self.timers.peek().filter(|Reverse((time, _))| *time <= now) {
            self.timers.pop();
            if self.next_ticks[client] == time {
                self.next_ticks[client] = Duration::MAX;
                self.sessions[client].tick(now);
                self.flush(client, now);
            }
        }
        while self.next_refresh().is_some_and(|time| time <= now) {
            let client = self.fresh[self.refreshes % self.fresh.len()];
            self.refreshes += 1;
            self.sessions[client].start(now, Ask::Routes(None), now + ROUTES_EVERY, None);
            self.flush(client, now);
        }
    }

    fn next_tick(&self) -> Option<Duration> {
        self.timers.peek().map(|Reverse((time, _))| *time).into_iter().chain(self.next_refresh()).min()
    }

    fn replies(&mut self) -> impl Iterator<Item = (Ticket, Reply)> {
        self.replies.drain(..)
    }
}

/// Each client's own connection to each node.
struct ClientSockets {
    hello: Hello,
    sockets: Sockets<(usize, Addr)>,
    by_client: Vec<FxHashMap<Addr, usize>>,
}

impl ClientSockets {
    /// Connects every client to `node`, with the handshakes of TLS.
    fn warm_up(&mut self, node: &Addr) -> io::Result<()> {
        for clients in Vec::from_iter(0..self.by_client.len()).chunks(OPENED_AT_ONCE) {
            for &client in clients {
                let key = self.sockets.connect_now(node, (client, node.clone()))?;
                self.by_client[client].insert(node.clone(), key);
                self.sockets[key].send(|bytes| wire::encode(&self.hello, bytes))?;
            }
            for &client in clients {
                self.sockets.await_ready(self.by_client[client][node], |it| Ok(!it.is_handshaking()))?;
            }
        }
        Ok(())
    }

    /// An error means that the connection is broken.
    fn send(&mut self, client: usize, node: &Addr, requests: &[Request]) -> io::Result<()> {
        let (key, is_new) = match self.by_client[client].get(node) {
            Some(key) => (*key, false),
            None => {
                let key = self.sockets.connect(node, (client, node.clone()))?;
                self.by_client[client].insert(node.clone(), key);
                (key, true)
            }
        };
        let has_room = self.sockets[key].unsent_bytes() < UNSENT_BYTES;
        let sent = self.sockets[key].send(|bytes| {
            if is_new {
                wire::encode(&self.hello, bytes);
            }
            if has_room {
                wire::encode(requests, bytes);
            }
        });
        sent.inspect_err(|_| self.close(key))
    }

    fn close(&mut self, key: usize) {
        let (client, node) = self.sockets.close(key);
        self.by_client[client].remove(&node);
    }
}
