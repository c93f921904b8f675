//! One process of the fleet: a share of the clients, on one thread.
//!
//! Any stall here is charged to the ledger, since waits count from the scheduled start. So a turn costs only what
//! is due in it, and the records leave in small batches through another thread.

use std::{
    io::{self, Write},
    iter::{self, Peekable},
    sync::mpsc::{self, SyncSender},
    time::Duration,
};

use anyhow::{Context, Result};
use check::Time;
use mio::Events;
use serde::de::DeserializeOwned;

use super::{Batch, Orders, Packed, binary::BinaryClients, clients::Clients, http::HttpClients, recorder::Recorder};
use crate::{
    clock::{self, Clock},
    load::{Part, Schedule},
};

const BATCH_EVERY: Duration = Duration::from_millis(100);

/// Batches on their way out: a minute's worth.
const QUEUED_BATCHES: usize = 600;

/// A process that has fallen behind reads its answers after starting this many.
const STARTS_PER_TURN: usize = 256;

/// The same for clients that gather. Their calls cost a tenth as much, and less the more of them go together.
const GATHERED_STARTS_PER_TURN: usize = 2048;

/// Turns are three times their length apart, within these bounds, which saves timers and wake-ups. The delay counts in the waits.
const TURN_INTERVAL: [Duration; 2] = [Duration::from_micros(200), Duration::from_micros(600)];

/// Takes `Orders` and then a `Clock` from standard input, and writes batches to standard output, each after its
/// waits. The first is empty, and says that it is ready for the clock.
pub fn work() -> Result<()> {
    let orders: Orders = read_line()?;
    let (scenario, part) = (orders.source.read()?, orders.part);
    let schedule = Schedule::new(&scenario, part)?;
    let starts_per_turn = if scenario.clients.gather { GATHERED_STARTS_PER_TURN } else { STARTS_PER_TURN };
    if orders.source.http {
        play(HttpClients::connect(&scenario, &orders)?, schedule, part, starts_per_turn)
    } else {
        play(BinaryClients::connect(&scenario, &orders)?, schedule, part, starts_per_turn)
    }
}

fn play(clients: impl Clients, mut schedule: Schedule, part: Part, starts_per_turn: usize) -> Result<()> {
    let (batches, queue) = mpsc::sync_channel(QUEUED_BATCHES);
    let writer = std::thread::spawn(move || queue.into_iter().try_for_each(write_batch));
    let mut recorder = Recorder::default();
    batches.send(recorder.take(Time(0)))?;
    let clock: Clock = read_line()?;
    schedule.set_date(clock::date(clock.start()));

    let mut worker = Worker { clock, clients, recorder, starts_per_turn };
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
    wire::encode(&batch.waits(), &mut frame);
    Packed::new(&batch).write(&mut frame)?;
    out.write_all(&frame)?;
    out.flush()
}

struct Worker<C> {
    clock: Clock,
    clients: C,
    recorder: Recorder,
    starts_per_turn: usize,
}

impl<C: Clients> Worker<C> {
    fn run(
        &mut self,
        mut schedule: Peekable<Schedule>,
        position: impl Fn(u32) -> usize,
        batches: SyncSender<Batch>,
    ) -> Result<()> {
        let (mut events, mut due) = (Events::with_capacity(1024), Vec::new());
        let (mut next_batch, mut next_turn) = (BATCH_EVERY, Duration::ZERO);
        while schedule.peek().is_some() || !self.recorder.is_idle() {
            std::thread::sleep(self.clock.until(next_turn));
            let wake = [schedule.peek().map(|planned| planned.at), self.clients.next_tick()];
            self.clients.wait(&mut events, self.clock.until(wake.into_iter().flatten().fold(next_batch, Ord::min)))?;
            let began = self.clock.elapsed();

            // Answers come before timers, so that a late turn does not make a node look silent.
            for event in &events {
                self.clients.turn(self.clock.elapsed(), event)?;
                self.record();
            }
            let now = self.clock.elapsed();
            let taken = iter::from_fn(|| schedule.next_if(|planned| planned.at <= now)).take(self.starts_per_turn);
            due.extend(taken.inspect(|planned| self.clients.prefetch(position(planned.client))));
            for planned in due.drain(..) {
                let (now, client) = (self.clock.elapsed(), position(planned.client));
                let (ask, ticket) = self.recorder.begin(planned, client, now);
                self.clients.start(now, client, ask, ticket);
            }
            let now = self.clock.elapsed();
            self.clients.tick(now);
            self.record();
            next_turn = began + (3 * (self.clock.elapsed() - began)).clamp(TURN_INTERVAL[0], TURN_INTERVAL[1]);
            if next_batch <= now || self.recorder.is_full() {
                if batches.send(self.recorder.take(now.into())).is_err() {
                    return Ok(());
                }
                next_batch = now + BATCH_EVERY;
            }
        }
        Ok(batches.send(self.recorder.take(self.clock.now()))?)
    }

    fn record(&mut self) {
        let now = self.clock.elapsed();
        let heard = self.clients.replies().filter_map(|(ticket, reply)| self.recorder.hear(ticket, reply, now.into()));
        for (client, ask, ticket) in Vec::from_iter(heard) {
            self.clients.start(now, client, ask, ticket);
        }
    }
}
