//! One process of the fleet: a share of the clients, on one thread.
//!
//! Any stall here is charged to the ledger, since waits count from the scheduled start. So a turn costs only what
//! is due in it, and the records leave in small batches through another thread.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    iter::Peekable,
    sync::mpsc::{self, SyncSender},
    time::Duration,
};

use anyhow::{Context, Result};
use client::{Ask, Session};
use mio::Events;
use serde::de::DeserializeOwned;
use wire::{Addr, Request};

use super::{
    Batch, Orders,
    links::{Heard, Links},
    recorder::{Recorder, Ticket},
};
use crate::{
    CALM,
    clock::{self, Clock},
    load::Schedule,
    operator::turned_away,
};

const BATCH_EVERY: Duration = Duration::from_millis(100);

/// Batches on their way out: a minute's worth.
const QUEUED_BATCHES: usize = 600;

/// How often a client that is not stale asks for the routes.
const ROUTES_EVERY: Duration = Duration::from_secs(5);

/// A process that has fallen behind reads its answers after starting this many.
const STARTS_PER_TURN: usize = 256;

const FRAME_REQUESTS: usize = 1024;

/// Turns are at least this far apart, which saves a timer and a wake-up for each operation. The delay counts in the waits.
const TURN_INTERVAL: Duration = Duration::from_micros(200);

/// Takes `Orders` and then a `Clock` from standard input, and writes `Batch`es to standard output. The first
/// is empty, and says that it is ready for the clock.
pub fn work() -> Result<()> {
    let Orders { source, part, nodes, credentials } = read_line()?;
    let scenario = source.read()?;
    let mut schedule = Schedule::new(&scenario, part)?;
    let (entropy, clients) = (RandomState::new(), part.clients(scenario.clients.count));
    let mut links = Links::new(clients.len(), credentials)?;
    for node in &nodes {
        links.warm_up(node).with_context(|| turned_away(node))?;
    }
    let sessions: Vec<_> = clients.map(|client| Session::new(entropy.hash_one(client), nodes.clone())).collect();
    let stale = (scenario.clients.stale.0 * f64::from(scenario.clients.count)).round() as u32;

    let (batches, queue) = mpsc::sync_channel(QUEUED_BATCHES);
    let writer = std::thread::spawn(move || queue.into_iter().try_for_each(write_batch));
    batches.send(Batch::default())?;
    let clock: Clock = read_line()?;
    schedule.set_date(clock::date(clock.start()));

    let mut worker = Worker {
        clock,
        end: scenario.end(),
        links,
        recorder: Recorder::default(),
        timers: BinaryHeap::new(),
        next_ticks: vec![Duration::MAX; sessions.len()],
        fresh: Vec::from_iter(part.clients(stale).len()..sessions.len()),
        refreshes: 0,
        sessions,
    };
    worker.run(schedule.peekable(), |client| part.position(client), batches)?;
    match writer.join().expect("the writer does not panic") {
        // The drill was interrupted, and has said so itself.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => Ok(written?),
    }
}

fn read_line<T: DeserializeOwned>() -> Result<T> {
    let line = io::stdin().lines().next().context("this command is only for `pennyrail drill` to run")??;
    Ok(serde_json::from_str(&line)?)
}

fn write_batch(batch: Batch) -> io::Result<()> {
    let (mut frame, mut out) = (Vec::new(), io::stdout().lock());
    wire::encode(&batch, &mut frame);
    out.write_all(&frame)?;
    out.flush()
}

struct Worker {
    clock: Clock,
    end: Duration,
    /// Only a request for routes has no ticket.
    sessions: Vec<Session<Option<Ticket>>>,
    links: Links,
    recorder: Recorder,
    /// Holds each client's entry of `next_ticks`, and perhaps later ones that it no longer needs.
    timers: BinaryHeap<Reverse<(Duration, usize)>>,
    next_ticks: Vec<Duration>,
    /// The clients that ask for routes, in turn, and how many times one has.
    fresh: Vec<usize>,
    refreshes: usize,
}

impl Worker {
    fn run(
        &mut self,
        mut schedule: Peekable<Schedule>,
        position: impl Fn(u32) -> usize,
        batches: SyncSender<Batch>,
    ) -> Result<()> {
        let (mut events, mut responses) = (Events::with_capacity(1024), Vec::new());
        let (mut next_batch, mut next_turn) = (BATCH_EVERY, Duration::ZERO);
        while schedule.peek().is_some() || !self.recorder.is_idle() {
            std::thread::sleep(self.clock.until(next_turn));
            let next_tick = self.timers.peek().map(|Reverse((time, _))| *time);
            let wake = [schedule.peek().map(|planned| planned.at), next_tick, self.next_refresh()];
            self.links.wait(&mut events, self.clock.until(wake.into_iter().flatten().fold(next_batch, Ord::min)))?;
            next_turn = self.clock.elapsed() + TURN_INTERVAL;

            // Answers come before timers, so that a late turn does not make a node look silent.
            for event in &events {
                let Some(Heard { client, node, broken }) = self.links.turn(event, &mut responses) else { continue };
                let now = self.clock.elapsed();
                responses.drain(..).for_each(|response| self.sessions[client].handle(now, &node, response));
                if broken {
                    self.sessions[client].unreachable(now, &node);
                }
                self.flush(client, now);
            }
            for _ in 0..STARTS_PER_TURN {
                let now = self.clock.elapsed();
                let Some(planned) = schedule.next_if(|planned| planned.at <= now) else { break };
                let (client, (ask, ticket)) = (position(planned.client), self.recorder.begin(planned, now));
                self.sessions[client].start(now, ask, self.end + CALM, Some(ticket));
                self.flush(client, now);
            }
            let now = self.clock.elapsed();
            self.tick(now);
            if next_batch <= now {
                if batches.send(self.recorder.take()).is_err() {
                    return Ok(());
                }
                next_batch = now + BATCH_EVERY;
            }
        }
        Ok(batches.send(self.recorder.take())?)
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
        for (ticket, reply) in session.replies() {
            if let Some(ticket) = ticket {
                self.recorder.hear(ticket, reply, now.into());
            }
        }
        if let Some(time) = session.next_tick().filter(|time| *time < self.next_ticks[client]) {
            self.next_ticks[client] = time;
            self.timers.push(Reverse((time, client)));
        }
    }
}
