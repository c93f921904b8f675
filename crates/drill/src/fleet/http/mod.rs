//! Clients that speak HTTP/1.1, as an ordinary application does. Unless they are [routed](guide), none knows of shards or leaders.
//!
//! Each has its own pool of connections, spread over the nodes. As in the packages in `clients/`, a call takes the one that was
//! used last. If all are busy the client opens another, and the call takes whichever is free first. After a timeout, a broken connection or an answer that is not
//! final, the same request goes to a node that it has not asked yet. It too takes whichever such connection is free first.
//!
//! A client that gathers does so as the packages in `clients/` do. A transfer leaves at once, unless a request has only
//! just left. It then waits for the next moment, and goes in one batch with those that have come by then.

mod call;
mod exchange;
mod guide;
mod requests;
mod responses;
mod routed;
#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io,
    time::Duration,
};

use anyhow::{Context, Result};
use client::{Ask, Reply, Wait};
use ledger::AccountId;
use mio::{Events, event::Event};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHashMap;
use slab::Slab;
use wire::Addr;

use self::{
    call::Call,
    exchange::{Exchange, Heard, take_pulse},
    guide::{Doubt, Guide, PATIENCE},
    requests::Writer,
    responses::{Answer, Response},
};
use super::{
    Orders,
    clients::Clients,
    recorder::Ticket,
    sockets::{Connection, OPENED_AT_ONCE, Sockets},
    timers::Timers,
};
use crate::{
    CALM,
    operator::turned_away,
    scenario::{Connect, Scenario},
};

/// The requests that a client has under way at once.
const MAX_REQUESTS: usize = 8;

/// The same, in each of its lanes, for a client that gathers. That is an application server, with many callers.
const MAX_REQUESTS_OF_A_SERVER: usize = 128;

/// A client that gathers sends transfers this far apart for each request of transfers that it has under way.
const SPACING: Duration = Duration::from_micros(250);

/// The most transfers that a node takes in one batch.
const MAX_BATCH: usize = 1000;

/// These two are the packages'. A client has one dial under way for so many calls that wait for a connection.
const CALLS_PER_DIAL: usize = 4;
const KEEP_ALIVE: Duration = Duration::from_secs(30);

/// For the first attempt. It doubles with each one, until it is longer than a node takes to give up.
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 3;

/// A node waits this long for a credit before it answers `committed`.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The first and the longest pause before a retry, unless the node names one.
const BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_secs(1)];

/// The packages' pool for a caller with so little load. A routed client that does not gather dials no spare beyond it.
const MAX_SPARE_POOL: usize = 3;

/// The most connections that one client opens, if it is routed among so many nodes.
pub fn connections(gathers: bool, routed_nodes: usize) -> usize {
    routed_nodes + if gathers { KINDS.len() * MAX_REQUESTS_OF_A_SERVER } else { MAX_REQUESTS }
}

pub struct HttpClients {
    deadline: Duration,
    gathers: bool,
    max_connections: usize,
    /// How long an idle connection is kept.
    keep_alive: Duration,
    writer: Writer,
    nodes: Vec<Addr>,
    sockets: Sockets<Purpose>,
    pools: Vec<Pool>,
    calls: Slab<Call>,
    /// When each connection's request times out.
    timeouts: Timers,
    /// When a routed client next looks whether that request's node is silent.
    doubts: Timers,
    /// When each call's pause ends.
    pauses: Timers,
    /// When a client's next batch leaves.
    departures: BinaryHeap<Reverse<(Duration, usize)>>,
    last_tick: Duration,
    /// All that arrived before this has been read. Only timers up to it fire: a process that ran late would otherwise
    /// close connections whose answers were waiting, and run later still for the handshakes of new ones.
    heard_until: Duration,
    replies: Vec<(Ticket, Reply)>,
    rng: SmallRng,
}

struct Purpose {
    client: usize,
    node: usize,
    /// None while it is idle.
    request: Option<UnderWay>,
    /// Whether it is being opened, for no call in particular.
    is_spare: bool,
}

struct UnderWay {
    kind: Kind,
    exchange: Exchange,
    doubt: Doubt,
}

/// A call's kind of wait if it may be batched. Calls queue only behind those of their own kind.
type Kind = Option<Wait>;
const KINDS: [Kind; 3] = [None, Some(Wait::Committed), Some(Wait::Settled)];

#[derive(Default)]
struct Pool {
    /// The connections that are idle, and since when. The latest is last.
    idle: VecDeque<(usize, Duration)>,
    open: Vec<usize>,
    spares: usize,
    /// When its last request of gathered transfers left.
    last_left: Duration,
    lanes: [Lane; KINDS.len()],
    /// Where its next new connection goes.
    next_node: usize,
    /// None unless the client is routed.
    guide: Option<Box<Guide>>,
}

#[derive(Default)]
struct Lane {
    /// Its requests that are under way, each on a connection.
    busy: usize,
    /// The calls that wait for one of those to end, or for the time at which they may leave.
    queue: VecDeque<usize>,
    leaves: Duration,
}

impl Pool {
    fn lane(&mut self, kind: Kind) -> &mut Lane {
        &mut self.lanes[kind.map_or(0, |wait| 1 + usize::from(wait == Wait::Settled))]
    }
}

impl HttpClients {
    pub fn connect(scenario: &Scenario, orders: &Orders) -> Result<HttpClients> {
        let Orders { part, nodes, credentials, has_own_cores, source } = orders;
        let guide = || source.routed.then(|| Guide::new(nodes.len()).into());
        let pool = |client: u32| Pool { next_node: client as usize % nodes.len(), guide: guide(), ..Pool::default() };
        let mut clients = HttpClients {
            deadline: scenario.end() + CALM,
            gathers: scenario.clients.gather,
            max_connections: connections(scenario.clients.gather, if source.routed { nodes.len() } else { 0 }),
            keep_alive: if scenario.clients.connect == Connect::Ahead { Duration::MAX } else { KEEP_ALIVE },
            writer: Writer::new(credentials.secret().clone(), source.routed),
            nodes: nodes.to_vec(),
            sockets: Sockets::new(credentials, *has_own_cores)?,
            pools: part.clients(scenario.clients.count).map(pool).collect(),
            calls: Slab::new(),
            timeouts: Timers::default(),
            doubts: Timers::default(),
            pauses: Timers::default(),
            departures: BinaryHeap::new(),
            last_tick: Duration::ZERO,
            heard_until: Duration::ZERO,
            replies: Vec::new(),
            rng: SmallRng::seed_from_u64(part.index.into()),
        };
        let each = if scenario.clients.connect == Connect::Ahead {
            connections(clients.gathers, 0).min(MAX_REQUESTS_OF_A_SERVER)
        } else {
            1
        };
        let owners = Vec::from_iter((0..clients.pools.len()).flat_map(|client| std::iter::repeat_n(client, each)));
        owners.chunks(OPENED_AT_ONCE).try_for_each(|owners| clients.warm_up(owners))?;
        Ok(clients)
    }

    /// Opens a connection for each of these clients. Each makes a request, since a node keeps none that shows no token.
    fn warm_up(&mut self, owners: &[usize]) -> Result<()> {
        let (read, mut keys) = (Ask::Read(AccountId::from(0)), Vec::new());
        for &client in owners {
            let purpose = self.next_purpose(client, None);
            let (node, addr) = (purpose.node, &self.nodes[purpose.node]);
            let key = self.sockets.connect_now(client, addr, purpose).with_context(|| turned_away(addr))?;
            self.sockets
                .send(key, |bytes| self.writer.single(&read, addr, bytes))
                .with_context(|| turned_away(addr))?;
            self.pools[client].idle.push_back((key, Duration::ZERO));
            self.pools[client].open.push(key);
            keys.push((key, node));
        }
        for (key, node) in keys {
            let answered = self.sockets.await_ready(key, |it| {
                take_pulse(&mut it.unread);
                Ok(Response::parse(&it.unread)?.is_some())
            });
            answered.with_context(|| turned_away(&self.nodes[node]))?;
            self.sockets[key].unread.clear();
        }
        Ok(())
    }

    /// Chooses the node for a client's next connection, which is to suit `call`.
    fn next_purpose(&mut self, client: usize, call: Option<usize>) -> Purpose {
        let (next, count) = (&mut self.pools[client].next_node, self.nodes.len());
        let node = (*next..count)
            .chain(0..*next)
            .find(|node| call.is_none_or(|id| !self.calls[id].asked.contains(node)))
            .unwrap_or(*next);
        *next = (node + 1) % count;
        Purpose { client, node, request: None, is_spare: false }
    }

    fn kind(&self, id: usize) -> Kind {
        self.calls[id]
            .ask
            .payment()
            .filter(|(_, terms, _)| !terms.rules().closes)
            .map(|(.., wait)| wait)
            .filter(|_| self.gathers)
    }

    fn enqueue(&mut self, now: Duration, id: usize) {
        let (client, kind) = (self.calls[id].client, self.kind(id));
        let pool = &mut self.pools[client];
        if kind.is_some() && pool.lane(kind).queue.is_empty() {
            let under_way: usize = pool.lanes[1..].iter().map(|lane| lane.busy).sum();
            let leaves = pool.last_left + SPACING * under_way as u32;
            pool.lane(kind).leaves = leaves;
            self.departures.extend((leaves > now).then_some(Reverse((leaves, client))));
        }
        pool.lane(kind).queue.push_back(id);
        self.serve_queue(now, client, kind);
    }

    fn serve_queue(&mut self, now: Duration, client: usize, kind: Kind) {
        let max_busy = if self.gathers { MAX_REQUESTS_OF_A_SERVER } else { MAX_REQUESTS };
        while let Lane { busy, queue, leaves } = self.pools[client].lane(kind)
            && *busy < max_busy
            && *leaves <= now
            && let Some(id) = queue.pop_front()
        {
            if now >= self.deadline {
                self.replies.push((self.calls.remove(id).ticket, Call::silence()));
            } else if self.must_wait(now, id) {
                self.pools[client].lane(kind).queue.push_front(id);
                return self.open_spare(now, id, kind);
            } else if let Some(key) = self.take_connection(now, id) {
                self.send(now, key, kind, id);
            } else {
                self.retry(now, id, None);
            }
        }
    }

    fn suits(&self, key: usize, id: usize) -> bool {
        !self.calls[id].asked.contains(&self.sockets[key].purpose.node)
    }

    /// Whether a call finds connections that suit it, but none that is idle. It closes those that have been idle too long.
    fn must_wait(&mut self, now: Duration, id: usize) -> bool {
        let client = self.calls[id].client;
        while let Some(&(key, _)) =
            self.pools[client].idle.front().filter(|it| now.saturating_sub(it.1) > self.keep_alive)
        {
            self.close(now, key);
        }
        let Pool { idle, open, .. } = &self.pools[client];
        !idle.iter().rev().any(|&(key, _)| self.suits(key, id))
            && open.iter().any(|&key| !self.sockets[key].purpose.is_spare && self.suits(key, id))
    }

    fn open_spare(&mut self, now: Duration, id: usize, kind: Kind) {
        let client = self.calls[id].client;
        let pool = &mut self.pools[client];
        let waiting = if kind.is_some() { 1 } else { pool.lane(kind).queue.len() };
        let max_open = if pool.guide.is_some() && !self.gathers { MAX_SPARE_POOL } else { self.max_connections };
        if pool.spares * CALLS_PER_DIAL >= waiting || pool.open.len() >= max_open {
            return;
        }
        let purpose = Purpose { is_spare: true, ..self.next_purpose(client, Some(id)) };
        if let Ok(key) = self.sockets.connect(client, &self.nodes[purpose.node], purpose) {
            self.pools[client].open.push(key);
            self.pools[client].spares += 1;
            self.timeouts.set(key, Some(now + 2 * TIMEOUT));
        }
    }

    fn serve_queues(&mut self, now: Duration, client: usize) {
        KINDS.into_iter().for_each(|kind| self.serve_queue(now, client, kind));
    }

    fn take_connection(&mut self, now: Duration, id: usize) -> Option<usize> {
        let client = self.calls[id].client;
        let latest = || self.pools[client].idle.iter().rposition(|&(key, _)| self.suits(key, id));
        let elsewhere = self.idle_at_leader(now, id).or_else(|| self.idle_at_sound_node(now, id)).or_else(latest);
        let Pool { idle, open, .. } = &mut self.pools[client];
        let place = elsewhere.or((open.len() >= self.max_connections).then_some(0));
        place.and_then(|place| idle.remove(place)).map(|(key, _)| key).or_else(|| {
            let purpose = self.next_purpose(client, Some(id));
            self.sockets
                .connect(client, &self.nodes[purpose.node], purpose)
                .ok()
                .inspect(|&key| self.pools[client].open.push(key))
        })
    }

    /// Sends a call, with those that have queued behind it if they may be batched.
    fn send(&mut self, now: Duration, key: usize, kind: Kind, first: usize) {
        let Purpose { client, node, .. } = self.sockets[key].purpose;
        let pool = &mut self.pools[client];
        pool.lane(kind).busy += 1;
        let mut exchange = Exchange::Single(first);
        if kind.is_some() {
            pool.last_left = now;
            exchange = gather(first, &mut pool.lane(kind).queue, &self.calls);
        }
        let ids = exchange.calls();
        ids.iter().for_each(|&id| self.calls[id].note_attempt(node, self.nodes.len()));

        let (addr, Call { ask, failures, .. }) = (&self.nodes[node], &self.calls[first]);
        xp::pay(2, ask.xp(), node as u64, 0);
        let sent = self.sockets.send(key, |bytes| match kind.filter(|_| ids.len() > 1) {
            Some(wait) => self.writer.batch(ids.iter().map(|&id| &self.calls[id].ask), wait, addr, bytes),
            None => self.writer.single(ask, addr, bytes),
        });
        let settling = SETTLE_TIMEOUT * matches!(ask.payment(), Some((.., Wait::Settled))).into();
        let times_out = self.deadline.min(now + settling + TIMEOUT * (1 << MAX_DOUBLINGS.min(*failures)));
        self.sockets[key].purpose.request = Some(UnderWay { kind, exchange, doubt: Doubt::new(now) });
        if self.pools[client].guide.is_some() {
            self.doubts.set(key, Some(now + PATIENCE));
        }
        match sent {
            Ok(()) => self.timeouts.set(key, Some(times_out)),
            Err(_) => self.close(now, key),
        }
    }

    fn retry(&mut self, now: Duration, id: usize, retry_after: Option<Duration>) {
        let call = &mut self.calls[id];
        let backoff = (BACKOFF[0] * (1 << call.failures.min(8))).min(BACKOFF[1]);
        let pause = retry_after.unwrap_or_default().max(backoff).mul_f64(self.rng.random_range(1.0..1.5));
        call.failures += 1;
        self.pause(id, now + pause);
    }

    fn pause(&mut self, id: usize, until: Duration) {
        self.pauses.set(id, Some(until.min(self.deadline)));
    }

    /// Its calls, if it has any, are tried again.
    fn close(&mut self, now: Duration, key: usize) {
        let Purpose { client, node, request, is_spare } = self.sockets.close(key);
        self.timeouts.set(key, None);
        self.pools[client].open.retain(|&open| open != key);
        self.pools[client].idle.retain(|&(idle, _)| idle != key);
        self.pools[client].spares -= usize::from(is_spare);
        let Some(request) = request else { return };
        self.pools[client].guide.iter_mut().for_each(|guide| guide.rest(now, node));
        self.end_request(key, client, node, &request);
        request.exchange.calls().into_iter().for_each(|id| self.retry(now, id, None));
    }

    fn end_request(&mut self, key: usize, client: usize, node: usize, request: &UnderWay) {
        let pool = &mut self.pools[client];
        if let Some(guide) = &mut pool.guide {
            self.doubts.set(key, None);
            if let Exchange::Greeting = request.exchange {
                return guide.contacts[node].is_greeted = false;
            }
        }
        pool.lane(request.kind).busy -= 1;
    }

    /// Takes in what has come of the connection's response.
    fn hear(&mut self, now: Duration, key: usize, must_close: &mut bool) -> Result<()> {
        let Connection { purpose: Purpose { client, node, request, .. }, unread, .. } = &mut self.sockets[key];
        let Some(UnderWay { exchange, .. }) = request else { return Ok(()) };
        let (client, node) = (*client, *node);
        let Heard { answers, directions, has_pulse, is_over, is_last } =
            exchange.hear(unread, &self.calls).with_context(|| {
                let asks = Vec::from_iter(exchange.calls().into_iter().map(|id| &self.calls[id].ask));
                format!("{asks:?} was answered with {}", String::from_utf8_lossy(unread))
            })?;
        if let Some(ended) = request.take_if(|_| is_over) {
            self.timeouts.set(key, None);
            *must_close |= is_last;
            self.pools[client].idle.push_back((key, now));
            if let (Exchange::Greeting, Some(guide)) = (&ended.exchange, &mut self.pools[client].guide) {
                guide.note_greeting(now, now - ended.doubt.since);
            }
            self.end_request(key, client, node, &ended);
        }
        if has_pulse {
            self.doubts.set(key, None);
        }
        if has_pulse || is_over || !answers.is_empty() {
            self.follow(now, client, node, directions);
        }
        answers.into_iter().try_for_each(|(id, answer)| self.answered(now, id, answer))
    }

    fn answered(&mut self, now: Duration, id: usize, answer: Answer) -> Result<()> {
        match answer {
            Answer::NotFinal { retry_after } => self.retry(now, id, retry_after),
            Answer::VersionMismatch => {
                self.calls[id].read_version();
                self.pause(id, now);
            }
            Answer::Swept(sweep) => {
                self.calls[id].look_up(sweep);
                self.pause(id, now);
            }
            Answer::Final(reply) => match self.calls[id].hear(reply, &mut self.replies)? {
                true => drop(self.calls.remove(id)),
                false => self.pause(id, now),
            },
        }
        Ok(())
    }
}

/// Takes the transfers that go with `first` from its queue. Outcomes are known by their keys, so no key goes twice.
fn gather(first: usize, queue: &mut VecDeque<usize>, calls: &Slab<Call>) -> Exchange {
    let key = |id: usize| calls[id].ask.payment().expect("a call that is no transfer was to be batched").0.id;
    let mut open = FxHashMap::with_capacity_and_hasher(MAX_BATCH.min(1 + queue.len()), Default::default());
    open.insert(key(first), first);
    while let Some(id) = queue.pop_front_if(|id| open.len() < MAX_BATCH && !open.contains_key(&key(*id))) {
        open.insert(key(id), id);
    }
    if open.len() == 1 { Exchange::Single(first) } else { Exchange::Batch { open, line: None } }
}

impl Clients for HttpClients {
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        self.sockets.wait(events, span)?;
        if events.iter().count() < events.capacity() {
            self.heard_until = self.last_tick;
        }
        Ok(())
    }

    fn prefetch(&self, client: usize) {
        server::prefetch(&self.pools[client]);
        self.pools[client].idle.back().into_iter().for_each(|&(key, _)| self.sockets[key].prefetch());
    }

    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket) {
        let id = self.calls.insert(Call::new(client, ask, ticket));
        self.enqueue(now, id);
    }

    fn turn(&mut self, now: Duration, event: &Event) -> Result<()> {
        let Some((key, mut must_close)) = self.sockets.turn(event) else { return Ok(()) };
        let Purpose { client, is_spare, .. } = self.sockets[key].purpose;
        self.hear(now, key, &mut must_close)?;
        if must_close {
            self.close(now, key);
        } else if is_spare {
            self.sockets[key].purpose.is_spare = false;
            self.timeouts.set(key, None);
            self.pools[client].spares -= 1;
            self.pools[client].idle.push_back((key, now));
        }
        // A spare that is refused is not replaced at once, which would be a hot loop.
        if !(must_close && is_spare) {
            self.serve_queues(now, client);
        }
        Ok(())
    }

    fn tick(&mut self, now: Duration) {
        self.last_tick = now;
        while let Some(&Reverse((_, client))) = self.departures.peek().filter(|Reverse((time, _))| *time <= now) {
            self.departures.pop();
            self.serve_queues(now, client);
        }
        while let Some(key) = self.timeouts.take_due(self.heard_until) {
            let client = self.sockets[key].purpose.client;
            self.close(now, key);
            self.serve_queues(now, client);
        }
        while let Some(key) = self.doubts.take_due(self.heard_until) {
            self.doubt(now, key);
        }
        while let Some(id) = self.pauses.take_due(self.heard_until) {
            self.enqueue(now, id);
        }
    }

    fn next_tick(&self) -> Option<Duration> {
        let departure = self.departures.peek().map(|Reverse((time, _))| *time);
        [self.timeouts.next_due(), self.doubts.next_due(), self.pauses.next_due(), departure]
            .into_iter()
            .flatten()
            .min()
    }

    fn replies(&mut self) -> impl Iterator<Item = (Ticket, Reply)> {
        self.replies.drain(..)
    }
}
