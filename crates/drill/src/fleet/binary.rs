//! Clients that speak the binary protocol. Each is the library's [`Session`], with its own connection to each node.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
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
use crate::{
    CALM,
    load::Part,
    operator::turned_away,
    scenario::{Connect, Scenario},
};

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
    /// The clients that have been fed in this turn. Each sends at its end, as the library does after a pass.
    fed: Vec<usize>,
    replies: Vec<(Ticket, Reply)>,
    /// Holds each client's entry of `next_ticks`, and perhaps later ones that it no longer needs.
    timers: BinaryHeap<Reverse<(Duration, usize)>>,
    next_ticks: Vec<Duration>,
    /// The clients that ask for routes, in turn, and how many times one has.
    fresh: Vec<usize>,
    refreshes: usize,
}

impl BinaryClients {
    /// Connects the clients of `part`, as far as the scenario says.
    pub fn connect(scenario: &Scenario, part: Part, nodes: &[Addr], credentials: Credentials) -> Result<BinaryClients> {
        let (entropy, numbers) = (RandomState::new(), Vec::from_iter(part.clients(scenario.clients.count)));
        let stale = (scenario.clients.stale.0 * f64::from(scenario.clients.count)).round() as u32;
        let mut clients = BinaryClients {
            end: scenario.end(),
            sessions: numbers.iter().map(|number| Session::new(entropy.hash_one(number), nodes.to_vec())).collect(),
            links: ClientSockets {
                hello: Hello::Client(credentials.secret().clone()),
                sockets: Sockets::new(credentials)?,
                by_client: vec![FxHashMap::default(); numbers.len()],
            },
            fed: Vec::new(),
            replies: Vec::new(),
            timers: BinaryHeap::new(),
            next_ticks: vec![Duration::MAX; numbers.len()],
            fresh: Vec::from_iter(part.clients(stale).len()..numbers.len()),
            refreshes: 0,
        };
        let is_ahead = scenario.clients.connect == Connect::Ahead;
        for (place, node) in nodes.iter().enumerate() {
            let callers = (0..numbers.len()).filter(|&it| is_ahead || numbers[it] as usize % nodes.len() == place);
            for some in Vec::from_iter(callers).chunks(OPENED_AT_ONCE) {
                clients.links.warm_up(some, node).with_context(|| turned_away(node))?;
                if !is_ahead {
                    clients.ask_for_routes(some, node).with_context(|| turned_away(node))?;
                }
            }
        }
        Ok(clients)
    }

    /// Blocks until each of these clients has had the routes from `node`, to which it is connected.
    fn ask_for_routes(&mut self, clients: &[usize], node: &Addr) -> io::Result<()> {
        for &client in clients {
            self.sessions[client].start(Duration::ZERO, Ask::Routes(Some(node.clone())), ROUTES_EVERY, None);
            self.flush(client, Duration::ZERO);
        }
        for &client in clients {
            let key = *self.links.by_client[client].get(node).ok_or(io::ErrorKind::ConnectionReset)?;
            self.links.sockets.await_ready(key, |it| {
                let frame = wire::decode::<Vec<Response>>(&mut &it.unread[..], MAX_FRAME_BYTES);
                Ok(frame.map_err(io::Error::other)?.is_some())
            })?;
            self.hear(Duration::ZERO, key, false);
        }
        Ok(())
    }

    /// Feeds a session with what has arrived on one of its connections.
    fn hear(&mut self, now: Duration, key: usize, mut is_broken: bool) {
        let connection = &mut self.links.sockets[key];
        let ((client, node), mut rest) = (&connection.purpose, &connection.unread[..]);
        let session = &mut self.sessions[*client];
        self.fed.push(*client);
        while let Some(frame) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).transpose() {
            let Ok(responses) = frame else {
                is_broken = true;
                break;
            };
            session.handle_all(now, node, responses);
        }
        connection.unread.drain(..connection.unread.len() - rest.len());
        if is_broken {
            session.unreachable(now, &self.links.close(key));
        }
        self.replies.extend(ticketed(session));
    }

    fn next_refresh(&self) -> Option<Duration> {
        let rounds = (!self.fresh.is_empty()).then(|| self.refreshes as f64 / self.fresh.len() as f64)?;
        Some(ROUTES_EVERY.mul_f64(rounds)).filter(|time| *time < self.end)
    }

    /// Does what a session wants after it has been fed.
    fn flush(&mut self, client: usize, now: Duration) {
        let session = &mut self.sessions[client];
        loop {
            let mut frames = session.frames(now);
            frames.retain(|(node, requests)| {
                requests.chunks(FRAME_REQUESTS).any(|frame| self.links.send(client, node, frame).is_err())
            });
            let broken: Vec<_> = frames.into_iter().map(|(node, _)| node).collect();
            if broken.is_empty() {
                break;
            }
            broken.iter().for_each(|node| session.unreachable(now, node));
        }
        self.replies.extend(ticketed(session));
        if let Some(time) = session.next_tick().filter(|time| *time < self.next_ticks[client]) {
            self.next_ticks[client] = time;
            self.timers.push(Reverse((time, client)));
        }
    }
}

fn ticketed(session: &mut Session<Option<Ticket>>) -> impl Iterator<Item = (Ticket, Reply)> {
    session.replies().filter_map(|(ticket, reply)| Some((ticket?, reply)))
}

impl Clients for BinaryClients {
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        self.links.sockets.wait(events, span)
    }

    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket) {
        self.sessions[client].start(now, ask, self.end + CALM, Some(ticket));
        self.fed.push(client);
    }

    fn turn(&mut self, now: Duration, event: &Event) -> Result<()> {
        self.links.sockets.turn(event).into_iter().for_each(|(key, is_broken)| self.hear(now, key, is_broken));
        Ok(())
    }

    fn tick(&mut self, now: Duration) {
        while let Some(&Reverse((time, client))) = self.timers.peek().filter(|Reverse((time, _))| *time <= now) {
            self.timers.pop();
            if self.next_ticks[client] == time {
                self.next_ticks[client] = Duration::MAX;
                self.sessions[client].tick(now);
                self.fed.push(client);
            }
        }
        while self.next_refresh().is_some_and(|time| time <= now) {
            let client = self.fresh[self.refreshes % self.fresh.len()];
            self.refreshes += 1;
            self.sessions[client].start(now, Ask::Routes(None), now + ROUTES_EVERY, None);
            self.fed.push(client);
        }
        let mut fed = std::mem::take(&mut self.fed);
        fed.sort_unstable();
        fed.dedup();
        fed.drain(..).for_each(|client| self.flush(client, now));
        self.fed = fed;
    }

    fn next_tick(&self) -> Option<Duration> {
        let (timer, unsent) = (self.timers.peek().map(|Reverse((time, _))| *time), !self.fed.is_empty());
        [timer, self.next_refresh(), unsent.then_some(Duration::ZERO)].into_iter().flatten().min()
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
    /// Connects these clients to `node`, with the handshakes of TLS.
    fn warm_up(&mut self, clients: &[usize], node: &Addr) -> io::Result<()> {
        for &client in clients {
            let key = self.sockets.connect_now(node, (client, node.clone()))?;
            self.by_client[client].insert(node.clone(), key);
            self.sockets[key].send(|bytes| wire::encode(&self.hello, bytes))?;
        }
        let mut keys = clients.iter().map(|&client| self.by_client[client][node]);
        keys.try_for_each(|key| self.sockets.await_ready(key, |it| Ok(!it.is_handshaking())))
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
        sent.inspect_err(|_| _ = self.close(key))
    }

    fn close(&mut self, key: usize) -> Addr {
        let (client, node) = self.sockets.close(key);
        self.by_client[client].remove(&node);
        node
    }
}
