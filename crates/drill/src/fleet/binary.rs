//! Clients that speak the binary protocol. Each is the library's [`Session`], with its own connection to each node.

use std::{
    collections::VecDeque,
    hash::{BuildHasher, RandomState},
    io,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use client::{Ask, Dialling, Reply, Session};
use ledger::GroupId;
use mio::{Events, event::Event};
use rustc_hash::FxHashMap;
use wire::{Addr, Answer, Hello, MAX_FRAME_BYTES, Request, Response, Route};

use super::{
    Orders,
    clients::Clients,
    recorder::Ticket,
    sockets::{OPENED_AT_ONCE, Sockets},
    timers::Timers,
};
use crate::{
    CALM,
    operator::turned_away,
    scenario::{Connect, Scenario},
};

/// How often a client that is not stale asks for the routes.
const ROUTES_EVERY: Duration = Duration::from_secs(5);

/// These two are the library's. It gives a connection up if an answer is this much later than any has lately been.
const FRAME_REQUESTS: usize = 2048;
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A node that has left this much unread gets no more. The session will ask again.
const MAX_UNSENT_BYTES: usize = 1 << 20;

pub struct BinaryClients {
    end: Duration,
    /// Only a request for routes has no ticket.
    sessions: Vec<Session<Option<Ticket>>>,
    /// What waits for room in each client's session, as it would in the library's queue.
    queued: FxHashMap<usize, VecDeque<(Ask, Ticket)>>,
    links: ClientSockets,
    routes: SharedRoutes,
    /// The clients that have been fed in this turn. Each sends at its end, as the library does after a pass.
    fed: Vec<usize>,
    replies: Vec<(Ticket, Reply)>,
    timers: Timers,
    /// The clients that ask for routes, in turn, and how many times one has.
    fresh: Vec<usize>,
    refreshes: usize,
}

impl BinaryClients {
    /// Connects the clients, as far as the scenario says.
    pub fn connect(scenario: &Scenario, orders: &Orders) -> Result<BinaryClients> {
        let Orders { part, nodes, credentials, has_own_cores, .. } = orders;
        let (entropy, numbers) = (RandomState::new(), Vec::from_iter(part.clients(scenario.clients.count)));
        let stale = (scenario.clients.stale.0 * f64::from(scenario.clients.count)).round() as u32;
        let is_ahead = scenario.clients.connect == Connect::Ahead;
        // This is the library's choice. A session does not know of the connections that are made ahead of it.
        let dialling = if credentials.tls().is_some() && !is_ahead { Dialling::Aside } else { Dialling::AtOnce };
        let mut clients = BinaryClients {
            end: scenario.end(),
            sessions: numbers.iter().map(|number| Session::new(entropy.hash_one(number), nodes.to_vec())).collect(),
            queued: FxHashMap::default(),
            links: ClientSockets {
                hello: Hello::Client(credentials.secret().clone()),
                sockets: Sockets::new(credentials, *has_own_cores)?,
                keys: FxHashMap::default(),
            },
            routes: SharedRoutes::default(),
            fed: Vec::new(),
            replies: Vec::new(),
            timers: Timers::default(),
            fresh: Vec::from_iter(part.clients(stale).len()..numbers.len()),
            refreshes: 0,
        };
        clients.sessions.iter_mut().for_each(|session| session.set_dialling(dialling.clone()));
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
            let key = self.links.key(client, node).ok_or(io::ErrorKind::ConnectionReset)?;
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
        let (Link { client, node, owed_since }, mut rest) = (&mut connection.purpose, &connection.unread[..]);
        owed_since.take_if(|_| !rest.is_empty());
        let session = &mut self.sessions[*client];
        self.fed.push(*client);
        while let Some(frame) = wire::decode_responses(&mut rest).transpose() {
            let Ok(responses) = frame.map(|responses| self.routes.share(responses)) else {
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
        if let Some(queue) = self.queued.get_mut(&client) {
            while let Some((ask, ticket)) = queue.pop_front_if(|_| session.has_room()) {
                session.start(now, ask, self.end + CALM, Some(ticket));
            }
            if queue.is_empty() {
                self.queued.remove(&client);
            }
        }
        loop {
            let mut frames = session.frames(now);
            frames.retain(|(node, requests)| {
                requests.chunks(FRAME_REQUESTS).any(|frame| self.links.send(now, client, node, frame, session).is_err())
            });
            let broken: Vec<_> = frames.into_iter().map(|(node, _)| node).collect();
            if broken.is_empty() {
                break;
            }
            broken.iter().for_each(|node| session.unreachable(now, node));
        }
        self.replies.extend(ticketed(session));
        self.timers.set(client, session.next_tick());
    }
}

fn ticketed(session: &mut Session<Option<Ticket>>) -> impl Iterator<Item = (Ticket, Reply)> {
    session.replies().filter_map(|(ticket, reply)| Some((ticket?, reply)))
}

impl Clients for BinaryClients {
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        self.links.sockets.wait(events, span)?;
        let ready = events.iter().filter_map(|event| self.links.sockets.get(event.token().0));
        ready.for_each(|connection| self.prefetch(connection.purpose.client));
        Ok(())
    }

    fn prefetch(&self, client: usize) {
        server::prefetch(&self.sessions[client]);
    }

    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket) {
        if self.sessions[client].has_room() && !self.queued.contains_key(&client) {
            self.sessions[client].start(now, ask, self.end + CALM, Some(ticket));
        } else {
            self.queued.entry(client).or_default().push_back((ask, ticket));
        }
        self.fed.push(client);
    }

    fn turn(&mut self, now: Duration, event: &Event) -> Result<()> {
        self.links.sockets.turn(event).into_iter().for_each(|(key, is_broken)| self.hear(now, key, is_broken));
        Ok(())
    }

    fn tick(&mut self, now: Duration) {
        while let Some(client) = self.timers.take_due(now) {
            self.sessions[client].tick(now);
            self.fed.push(client);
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
        let (timer, unsent) = (self.timers.next_due(), !self.fed.is_empty());
        [timer, self.next_refresh(), unsent.then_some(Duration::ZERO)].into_iter().flatten().min()
    }

    fn replies(&mut self) -> impl Iterator<Item = (Ticket, Reply)> {
        self.replies.drain(..)
    }
}

/// The route that was last heard for each group. Clients that are told the very same one share its memory, so that it
/// stays in the core's cache, as a real client's does.
#[derive(Default)]
struct SharedRoutes(FxHashMap<GroupId, Arc<Route>>);

impl SharedRoutes {
    fn share(&mut self, mut responses: Vec<Response>) -> Vec<Response> {
        let routes = responses.iter_mut().flat_map(|response| match &mut response.answer {
            Answer::Redirect(route) => std::slice::from_mut(route),
            Answer::Routes(routes) => routes,
            _ => &mut [],
        });
        for route in routes {
            match self.0.get(&route.marker.group) {
                Some(known) if known == route => *route = known.clone(),
                _ => _ = self.0.insert(route.marker.group, route.clone()),
            }
        }
        responses
    }
}

/// Each client's own connection to each node.
struct ClientSockets {
    hello: Hello,
    sockets: Sockets<Link>,
    /// By node, and then by client.
    keys: FxHashMap<Addr, Vec<Option<u32>>>,
}

struct Link {
    client: usize,
    node: Addr,
    /// Since when it has been sent requests, and has said nothing.
    owed_since: Option<Duration>,
}

impl ClientSockets {
    fn key(&self, client: usize, node: &Addr) -> Option<usize> {
        self.keys.get(node)?.get(client)?.map(|key| key as usize)
    }

    /// Connects these clients to `node`, with the handshakes of TLS.
    fn warm_up(&mut self, clients: &[usize], node: &Addr) -> io::Result<()> {
        let keys = clients.iter().map(|&client| self.open(client, node, Sockets::connect_now));
        let keys: Vec<_> = keys.collect::<io::Result<_>>()?;
        keys.into_iter().try_for_each(|key| self.sockets.await_ready(key, |it| Ok(!it.is_handshaking())))
    }

    fn open(
        &mut self,
        client: usize,
        node: &Addr,
        connect: fn(&mut Sockets<Link>, usize, &Addr, Link) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let key = connect(&mut self.sockets, client, node, Link { client, node: node.clone(), owed_since: None })?;
        let keys = self.keys.entry(node.clone()).or_default();
        keys.resize(keys.len().max(client + 1), None);
        keys[client] = Some(key as u32);
        self.sockets.send(key, |bytes| wire::encode(&self.hello, bytes)).inspect_err(|_| _ = self.close(key))?;
        Ok(key)
    }

    /// An error means that the connection is broken.
    fn send(
        &mut self,
        now: Duration,
        client: usize,
        node: &Addr,
        requests: &[Request],
        session: &Session<Option<Ticket>>,
    ) -> io::Result<()> {
        let key = self.key(client, node).map_or_else(|| self.open(client, node, Sockets::connect), Ok)?;
        let connection = &mut self.sockets[key];
        let silence = now.saturating_sub(*connection.purpose.owed_since.get_or_insert(now));
        let sent = if silence > STALL_TIMEOUT && silence > STALL_TIMEOUT + 2 * session.feared_lag(now) {
            Err(io::ErrorKind::TimedOut.into())
        } else if connection.unsent_bytes() < MAX_UNSENT_BYTES {
            self.sockets.send(key, |bytes| wire::encode(requests, bytes))
        } else {
            Ok(())
        };
        sent.inspect_err(|_| _ = self.close(key))
    }

    fn close(&mut self, key: usize) -> Addr {
        let Link { client, node, .. } = self.sockets.close(key);
        self.keys.get_mut(&node).into_iter().for_each(|keys| keys[client] = None);
        node
    }
}
