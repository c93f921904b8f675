//! Clients that speak HTTP/1.1, as an ordinary application does. None knows of shards or leaders.
//!
//! Each has its own pool of connections, spread over the nodes. A call takes the one that has been idle longest, and
//! queues if all are busy. After a timeout, a broken connection or an answer that is not
//! final, the same request goes to another node.

mod messages;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    io,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::{Ask, Commit, Credentials, Reply, Wait};
use ledger::AccountId;
use mio::{Events, event::Event};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use slab::Slab;
use wire::{Addr, Secret};

use self::messages::{Answer, Operation, Response};
use super::{
    clients::Clients,
    recorder::Ticket,
    sockets::{OPENED_AT_ONCE, Sockets},
};
use crate::{CALM, load::Part, operator::turned_away, scenario::Scenario};

/// The size of each client's pool. All are opened before the load, and one that breaks is replaced when it is needed.
pub const CONNECTIONS: usize = 8;

/// For the first attempt. It doubles with each one, until it is longer than a node takes to give up.
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DOUBLINGS: u32 = 3;

/// A node waits this long for a credit before it answers `committed`.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(1);

/// The first and the longest pause before a retry, unless the node names one.
const BACKOFF: [Duration; 2] = [Duration::from_millis(5), Duration::from_secs(1)];

pub struct HttpClients {
    deadline: Duration,
    token: Secret,
    nodes: Vec<Addr>,
    sockets: Sockets<Purpose>,
    pools: Vec<Pool>,
    calls: Slab<Call>,
    /// Holds each call's `timer`, and earlier ones that it no longer needs.
    timers: BinaryHeap<Reverse<(Duration, usize)>>,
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
    call: Option<usize>,
}

#[derive(Default)]
struct Pool {
    idle: VecDeque<usize>,
    /// Its attempts that are under way, each on a connection.
    busy: usize,
    /// The calls that wait for one of those to end.
    queue: VecDeque<usize>,
    /// Where its next new connection goes.
    next_node: usize,
}

struct Call {
    client: usize,
    operation: Operation,
    ticket: Ticket,
    /// The connection of the attempt that is under way. With none, the call is pausing or queued.
    connection: Option<usize>,
    last_node: Option<usize>,
    failures: u32,
    /// When the attempt or the pause ends.
    timer: Duration,
    /// What it was told before its credit had arrived.
    commit: Option<Commit>,
}

impl HttpClients {
    /// `nodes` are the HTTP ports.
    pub fn connect(scenario: &Scenario, part: Part, nodes: &[Addr], credentials: Credentials) -> Result<HttpClients> {
        let pool = |client: u32| Pool { next_node: client as usize % nodes.len(), ..Pool::default() };
        let mut clients = HttpClients {
            deadline: scenario.end() + CALM,
            token: credentials.secret().clone(),
            nodes: nodes.to_vec(),
            sockets: Sockets::new(credentials)?,
            pools: part.clients(scenario.clients.count).map(pool).collect(),
            calls: Slab::new(),
            timers: BinaryHeap::new(),
            last_tick: Duration::ZERO,
            heard_until: Duration::ZERO,
            replies: Vec::new(),
            rng: SmallRng::seed_from_u64(part.index.into()),
        };
        let owners = Vec::from_iter((0..clients.pools.len()).flat_map(|client| [client; CONNECTIONS]));
        owners.chunks(OPENED_AT_ONCE).try_for_each(|owners| clients.warm_up(owners))?;
        Ok(clients)
    }

    /// Opens a connection for each of these clients. Each makes a request, since a node keeps none that shows no token.
    fn warm_up(&mut self, owners: &[usize]) -> Result<()> {
        let (read, mut keys) = (Operation::Read(AccountId::from(0)), Vec::new());
        for &client in owners {
            let node = self.next_node(client, None);
            let addr = &self.nodes[node];
            let key = self.sockets.connect_now(addr, Purpose { client, node, call: None });
            let key = key.with_context(|| turned_away(addr))?;
            self.sockets[key].send(|bytes| read.write(addr, &self.token, bytes)).with_context(|| turned_away(addr))?;
            self.pools[client].idle.push_back(key);
            keys.push((key, node));
        }
        for (key, node) in keys {
            let answered = self.sockets.await_ready(key, |it| Ok(Response::parse(&it.unread)?.is_some()));
            answered.with_context(|| turned_away(&self.nodes[node]))?;
            self.sockets[key].unread.clear();
        }
        Ok(())
    }

    fn next_node(&mut self, client: usize, to_avoid: Option<usize>) -> usize {
        let (next, count) = (&mut self.pools[client].next_node, self.nodes.len());
        let node = if Some(*next) == to_avoid { (*next + 1) % count } else { *next };
        *next = (node + 1) % count;
        node
    }

    fn enqueue(&mut self, now: Duration, id: usize) {
        let call = &mut self.calls[id];
        call.timer = Duration::MAX;
        self.pools[call.client].queue.push_back(id);
        self.serve_queue(now, self.calls[id].client);
    }

    fn serve_queue(&mut self, now: Duration, client: usize) {
        while self.pools[client].busy < CONNECTIONS
            && let Some(id) = self.pools[client].queue.pop_front()
        {
            self.attempt(now, id);
        }
    }

    fn attempt(&mut self, now: Duration, id: usize) {
        let Call { client, last_node, operation, failures, .. } = self.calls[id];
        if now >= self.deadline {
            return self.replies.push((self.calls.remove(id).ticket, operation.unanswered()));
        }
        let Pool { idle, busy, .. } = &mut self.pools[client];
        let elsewhere = idle.iter().position(|key| Some(self.sockets[*key].purpose.node) != last_node);
        let place = elsewhere.or((idle.len() + *busy == CONNECTIONS).then_some(0));
        let key = place.and_then(|place| idle.remove(place)).or_else(|| {
            let node = self.next_node(client, last_node);
            self.sockets.connect(&self.nodes[node], Purpose { client, node, call: None }).ok()
        });
        let Some(key) = key else { return self.retry(now, id, None) };

        self.pools[client].busy += 1;
        let (call, connection) = (&mut self.calls[id], &mut self.sockets[key]);
        let node = connection.purpose.node;
        (connection.purpose.call, call.connection, call.last_node) = (Some(id), Some(key), Some(node));
        if connection.send(|bytes| operation.write(&self.nodes[node], &self.token, bytes)).is_err() {
            return self.close(now, key);
        }
        let settling =
            if matches!(operation, Operation::Pay(_, Wait::Settled)) { SETTLE_TIMEOUT } else { Duration::ZERO };
        self.set_timer(id, now + settling + TIMEOUT * (1 << failures.min(MAX_DOUBLINGS)));
    }

    fn retry(&mut self, now: Duration, id: usize, retry_after: Option<Duration>) {
        let call = &mut self.calls[id];
        let backoff = (BACKOFF[0] * (1 << call.failures.min(8))).min(BACKOFF[1]);
        let pause = retry_after.unwrap_or_default().max(backoff).mul_f64(self.rng.random_range(1.0..1.5));
        (call.connection, call.failures) = (None, call.failures + 1);
        self.set_timer(id, now + pause);
    }

    fn set_timer(&mut self, id: usize, time: Duration) {
        self.calls[id].timer = time.min(self.deadline);
        self.timers.push(Reverse((self.calls[id].timer, id)));
    }

    /// Its call, if it has one, is tried again.
    fn close(&mut self, now: Duration, key: usize) {
        let Purpose { client, call, .. } = self.sockets.close(key);
        match call {
            Some(id) => {
                self.pools[client].busy -= 1;
                self.retry(now, id, None);
            }
            None => self.pools[client].idle.retain(|idle| *idle != key),
        }
    }

    fn answered(&mut self, now: Duration, id: usize, answer: Answer) -> Result<()> {
        let call = &mut self.calls[id];
        let reply = match answer {
            Answer::NotFinal { retry_after } => {
                self.retry(now, id, retry_after);
                return Ok(());
            }
            Answer::Final(reply) => reply,
        };
        if let Some(first) = call.commit {
            // The history has one outcome for each call, so this is the only place where a second one can be judged.
            let is_replay = |it: &Commit| it.replayed && (it.sequence, it.balance) == (first.sequence, first.balance);
            let agrees = matches!(&reply, Reply::Paid(Ok(commit)) if is_replay(commit));
            ensure!(agrees, "{:?} was answered with {first:?}, and then with {reply:?}", call.operation);
        } else {
            self.replies.push((call.ticket, reply.clone()));
        }
        match (call.operation, reply) {
            (Operation::Pay(_, Wait::Settled), Reply::Paid(Ok(commit))) if !commit.settled => {
                (call.commit, call.connection) = (Some(commit), None);
                self.set_timer(id, now);
                return Ok(());
            }
            (Operation::Pay(_, Wait::Settled), Reply::Paid(Ok(_))) => {
                self.replies.push((call.ticket, Reply::Settled(Ok(()))));
            }
            _ => {}
        }
        self.calls.remove(id);
        Ok(())
    }
}

impl Clients for HttpClients {
    fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        self.sockets.wait(events, span)?;
        if events.iter().count() < events.capacity() {
            self.heard_until = self.last_tick;
        }
        Ok(())
    }

    fn start(&mut self, now: Duration, client: usize, ask: Ask, ticket: Ticket) {
        let operation = match ask {
            Ask::Pay(transfer, wait) => Operation::Pay(transfer, wait),
            Ask::Read(account) => Operation::Read(account),
            other => unreachable!("a scenario over HTTP has only plain transfers and reads, but asked for {other:?}"),
        };
        let call = Call {
            client,
            operation,
            ticket,
            connection: None,
            last_node: None,
            failures: 0,
            timer: now,
            commit: None,
        };
        let id = self.calls.insert(call);
        self.enqueue(now, id);
    }

    fn turn(&mut self, now: Duration, event: &Event) -> Result<()> {
        let Some((key, mut must_close)) = self.sockets.turn(event) else { return Ok(()) };
        let connection = &mut self.sockets[key];
        let client = connection.purpose.client;
        if let Some(id) = connection.purpose.call
            && let Some(response) = Response::parse(&connection.unread)?
        {
            let operation = self.calls[id].operation;
            let answer = response.answer_to(operation).with_context(|| {
                format!("{operation:?} was answered with {}", String::from_utf8_lossy(&connection.unread))
            })?;
            must_close |= response.is_last;
            connection.purpose.call = None;
            connection.unread.clear();
            self.pools[client].idle.push_back(key);
            self.pools[client].busy -= 1;
            self.answered(now, id, answer)?;
        }
        if must_close {
            self.close(now, key);
        }
        self.serve_queue(now, client);
        Ok(())
    }

    fn tick(&mut self, now: Duration) {
        self.last_tick = now;
        while let Some(&Reverse((time, id))) = self.timers.peek().filter(|Reverse((time, _))| *time <= self.heard_until)
        {
            self.timers.pop();
            match self.calls.get(id).filter(|call| call.timer == time) {
                None => {}
                Some(&Call { connection: Some(key), client, .. }) => {
                    self.close(now, key);
                    self.serve_queue(now, client);
                }
                Some(_) => self.enqueue(now, id),
            }
        }
    }

    fn next_tick(&self) -> Option<Duration> {
        self.timers.peek().map(|Reverse((time, _))| *time)
    }

    fn replies(&mut self) -> impl Iterator<Item = (Ticket, Reply)> {
        self.replies.drain(..)
    }
}
