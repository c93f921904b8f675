//! The core thread. It owns the node and every socket of the frame protocol, so a request meets no lock and no other
//! thread but the log's. Each pass waits, feeds the node all that has come, turns it once, and carries out its effects.
//! The busier the node, the more each pass batches.

use std::{
    io::ErrorKind,
    sync::{
        atomic::{AtomicBool, Ordering},
        mpsc::Receiver,
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use mio::{Events, Poll};
use node::{Effect, Event, Node, Now};
use tokio::sync::broadcast;
use wire::Note;

use crate::{
    archiver::Archiver,
    clock::{self, BusyMeter},
    drill::{Control, Gate, Noted},
    inbound::Inbound,
    inbox::Message,
    outbound::Outbound,
    tokens::Source,
    writers::{LogTask, Writers},
};

/// Links retry and signals are noticed at least this often.
const LONGEST_WAIT: Duration = Duration::from_millis(20);

/// Passes are at least this far apart. Waking a sleeping thread costs the sender as much as serving its request
/// costs here, and a node that is only resting between passes needs no waking.
const PASS_INTERVAL: Duration = Duration::from_micros(200);

pub struct Core {
    pub node: Node,
    pub poll: Poll,
    pub inbox: Receiver<Message>,
    pub inbound: Inbound,
    pub outbound: Outbound,
    pub writers: Writers,
    pub archiver: Archiver,
    pub gate: Gate,
    pub notes: broadcast::Sender<Noted>,
}

impl Core {
    /// Serves until `stop` is set. Nothing needs to be saved then: all that anyone was told is on the disk.
    pub fn run(mut self, stop: &AtomicBool) -> Result<()> {
        let (start, mut busy, mut events) = (Instant::now(), BusyMeter::new(), Events::with_capacity(4096));
        let mut instant = start;
        while !stop.load(Ordering::Relaxed) {
            let before = Instant::now();
            if !self.wait(start, before).is_zero() {
                std::thread::sleep((instant + PASS_INTERVAL).saturating_duration_since(before));
            }
            match self.poll.poll(&mut events, Some(self.wait(start, Instant::now()))) {
                Err(error) if error.kind() != ErrorKind::Interrupted => {
                    return Err(error).context("cannot poll sockets");
                }
                _ => {}
            }
            instant = Instant::now();
            let now = clock::now(instant - start, self.gate.skew_ms());
            if let Some(share) = busy.waited(before, instant) {
                self.node.handle(now, Event::Busy(share));
            }
            self.wake_sockets(instant, &events);
            self.read_inbox(instant, now)?;
            self.read_sockets(now);
            self.turn(instant, now)?;
            clock::report_if_slow("a pass of the core thread", instant);
        }
        Ok(())
    }

    fn wait(&self, start: Instant, now: Instant) -> Duration {
        if self.inbound.has_input() || self.gate.has_released() {
            return Duration::ZERO;
        }
        let for_gate = self.gate.next_due().map_or(LONGEST_WAIT, |due| due.saturating_duration_since(now));
        self.node.next_turn().saturating_sub(now - start).min(for_gate).min(LONGEST_WAIT)
    }

    fn wake_sockets(&mut self, instant: Instant, events: &Events) {
        for event in events {
            match event.token().into() {
                Source::Inbox => {}
                Source::Listener => self.inbound.wake_listener(),
                Source::Connection(slot) => self.inbound.wake(slot, event),
                Source::Link(slot) => self.outbound.wake(instant, slot, event),
            }
        }
    }

    fn read_inbox(&mut self, instant: Instant, now: Now) -> Result<()> {
        for message in self.inbox.try_iter() {
            match message {
                Message::Event(event) => {
                    self.gate.admit(event).into_iter().for_each(|event| self.node.handle(now, event))
                }
                Message::Resolved(addr, found) => self.outbound.resolved(instant, self.poll.registry(), &addr, &found),
                Message::DiskFailed(error) => bail!(
                    "stopping, because a write to the data folder failed: {error}. Nothing that was acknowledged is \
                     lost; free some space or replace the disk, and start the node again"
                ),
                Message::Drill(Control { order, reply }) => {
                    if let Some(event) = self.gate.obey(order) {
                        self.node.handle(now, event);
                    }
                    let _ = reply.send(self.node.status());
                }
            }
        }
        Ok(())
    }

    fn read_sockets(&mut self, now: Now) {
        self.gate.released().for_each(|event| self.node.handle(now, event));
        self.inbound.receive(self.poll.registry(), |event| {
            if let Some(event) = self.gate.admit(event) {
                self.node.handle(now, event);
            }
        });
    }

    fn turn(&mut self, instant: Instant, now: Now) -> Result<()> {
        while let Some((to, packet)) = self.gate.take_due(instant) {
            self.outbound.send(instant, &to, &packet);
        }
        for effect in self.node.turn(now) {
            match self.gate.emit(instant, effect) {
                Some(Effect::Respond(client, response)) => self.inbound.respond(client, response),
                Some(Effect::Send(to, packet)) => self.outbound.send(instant, &to, &packet),
                Some(Effect::Log(write)) => self.writers.log(LogTask::Write(write)),
                Some(Effect::TrimLog) => self.writers.log(LogTask::Trim),
                Some(Effect::Snapshot(id, write)) => self.writers.snapshot(id, write),
                Some(Effect::Free(shard)) => self.writers.free(shard),
                Some(Effect::Archive(cluster, task)) => self.archiver.start(cluster, task),
                Some(Effect::Note(note)) => {
                    log(&note);
                    let _ = self.notes.send(Noted { micros: clock::since_1970().as_micros() as u64, note });
                }
                Some(Effect::Stop(reason)) => bail!(reason),
                None => {}
            }
        }
        // Other nodes first: a whole batch of clients waits on each packet.
        self.outbound.flush(instant, self.poll.registry());
        self.inbound.flush();
        Ok(())
    }
}

fn log(note: &Note) {
    match note {
        Note::Decided { group, reason } => tracing::info!(?group, "{reason}"),
        Note::Roster { group, roster } => {
            let names = |members: &[wire::Member]| members.iter().map(|member| member.name.clone()).collect::<Vec<_>>();
            tracing::info!(?group, voters = ?names(&roster.voters), learners = ?names(&roster.learners), "new roster");
        }
        note => tracing::info!("{note:?}"),
    }
}
