//! Keeps the node's lease on the fence, without which it does not speak for the ledger.
//!
//! **Invariant:** a lease is counted from a moment before some node of the cluster found that no restore had replaced it.
//! So however late an answer comes, and through however many nodes a lease has been passed, it ends no later than its length
//! after the fence was closed. A replacement [waits for that](wire::time_to_outlast).
//!
//! This is the only safety argument that rests on the rate of clocks. Elections, handoffs and receipts need no lease.
//!
//! A lease ends by the first clock that says so: either of the node's own, or [a peer's](super::peer_clocks).

use std::{ops::RangeInclusive, time::Duration};

use ledger::Timestamp;
use rand::{Rng, seq::IteratorRandom};
use wire::{Addr, LeaseStatus, Packet, PeerMessage, ScoutsReport};

use super::{
    peer_clocks::{Origins, PeerClocks},
    scouts::{Asking, Scouting},
    timeouts::{LEASE_RETRY_INTERVAL, OWN_LOOK_INTERVAL, SCOUTS_PAUSE, SLOW_LOOK, URGENT_LEASE_INTERVAL},
};
use crate::{
    ArchiveTask, LeapErrand, Lease, Now,
    cluster::{gossip::Hints, peers::Peers},
    env::{Env, output::Output},
    time::{MAX_SKEW, lead},
};

/// The most nodes that are asked for their lease in one round.
const MAX_ASKED: usize = 3;
/// A prime, so that origins which are whole hours apart get different tags. Equal tags can only shorten a lease.
const ORIGIN_TAGS: u64 = 65_521;

#[derive(Default)]
pub(crate) struct Leaseholder {
    /// As of the latest turn, or result of a look.
    now: Now,
    /// The wall clock less the uptime, when a node first ran in this boot of the machine.
    first_origin: Option<Timestamp>,
    /// Until then every packet names that origin. From then on a peer that has lost its lease to it can borrow this node's.
    has_read_fence: bool,
    peer_clocks: PeerClocks,
    lease: Lease,
    /// The lease of the last run. It is taken up once a look is in trouble.
    kept: Option<Lease>,
    look_began: Option<Duration>,
    origins_at_look: Origins,
    look_ended: Duration,
    next_look: Duration,
    /// Why the last look gave no lease.
    trouble: Option<String>,
    /// It is only shown in the status.
    pub is_fence_unwritable: bool,
    /// The number of the latest question, and when it was first asked. It is repeated until it is answered, however slow the link.
    question: Option<(u64, Now, Origins)>,
    /// Some node has answered that question, so the next round asks a new one.
    is_answered: bool,
    next_round: Duration,
    /// Other nodes' questions, which are answered at the end of the turn.
    askers: Vec<(Addr, u64)>,
    asking: Asking,
    scouting: Scouting,
    /// When the node last began a look of its own.
    last_own_look: Duration,
    /// What the next look must do besides.
    pub leap_errand: Option<LeapErrand>,
}

impl Leaseholder {
    pub fn read_clocks(&mut self, now: Now) {
        self.now = now;
        if self.first_origin.is_none() {
            self.recall_first_start(Lease::new(now, Duration::ZERO));
        }
    }

    pub fn begin_turn(&mut self, now: Now) {
        self.read_clocks(now);
        self.peer_clocks.read(now.uptime);
    }

    /// Says in a packet how far the wall clock has stepped, so that the receiver can read this machine's uptime from it.
    pub fn with_steps(&self, mut messages: Vec<PeerMessage>) -> Vec<PeerMessage> {
        let Some(origin) = self.first_origin else { return messages };
        let unstepped = origin.plus(self.now.uptime);
        let (ahead, back) = (lead(self.now.wall, unstepped), lead(unstepped, self.now.wall));
        let may_have_rebooted = self.now.boot.is_some() && !self.has_read_fence;
        let tag = Duration::from_millis(origin.0 % ORIGIN_TAGS);
        messages
            .extend((ahead.max(back) > MAX_SKEW || may_have_rebooted).then(|| PeerMessage::steps(ahead, back, tag)));
        messages
    }

    pub fn hear_clock(&mut self, from: &Addr, packet: &Packet, kept_time: Option<Timestamp>) {
        self.peer_clocks.hear_origin(from, packet, kept_time, self.now.uptime);
        self.peer_clocks.hear(from, packet);
    }

    fn left(&self) -> Duration {
        self.lease.left(Now { uptime: self.now.uptime.max(self.peer_clocks.uptime()), ..self.now })
    }

    /// How far the date of the lease's end is ahead. A step back of the wall clock has not moved that date.
    pub fn dates_left(&self) -> Duration {
        self.left() + lead(self.lease.wall_end, self.now.wall.plus(self.lease.left(self.now)))
    }

    pub fn is_held(&self) -> bool {
        !self.left().is_zero()
    }

    pub fn status(&self) -> LeaseStatus {
        let unwritable = || self.is_fence_unwritable.then(|| LeaseStatus::UNWRITABLE.into());
        LeaseStatus { left: self.left(), length: self.lease.length, trouble: self.trouble.clone().or_else(unwritable) }
    }

    /// Whether the node has no lease, and a look at the fence has failed to give it one.
    pub fn is_denied(&self) -> bool {
        self.trouble.is_some() && !self.is_held()
    }

    /// The time since the look at the fence that this lease comes from, by the node's own clocks.
    fn age(&self, lease: Lease) -> Duration {
        lease.length.saturating_sub(lease.left(self.now))
    }

    fn age_of_held(&self) -> Duration {
        self.lease.length.saturating_sub(self.left())
    }

    pub fn tick(&mut self, hints: &mut Hints, peers: &Peers, env: &mut Env) {
        if env.cluster_config.is_none() {
            return;
        }
        if self.look_began.is_some_and(|began| env.now >= began + SLOW_LOOK) {
            self.trouble.get_or_insert_with(|| "the fence is slow to answer".into());
        }
        if let Some(kept) = self.kept.take_if(|_| self.trouble.is_some()) {
            self.take(kept, Origins::default(), hints);
        }
        // A step of the wall clock, a suspension, or a peer's faster clock can end a lease, or nearly, before its renewal is due.
        let has_lapsed_early = self.trouble.is_none() && (!self.is_held() || self.status().is_running_out());
        if self.look_began.is_none() && (env.now >= self.next_look || has_lapsed_early) {
            if has_lapsed_early {
                // The fence usually answers before another node need be asked.
                self.next_round = env.now + URGENT_LEASE_INTERVAL;
            }
            self.look(env);
        }
        let renewal = wire::renewal_interval(self.lease.length);
        if env.now >= self.next_round && (!self.is_held() || self.age_of_held() > 2 * renewal) {
            self.next_round =
                env.now + if self.is_held() { LEASE_RETRY_INTERVAL.min(renewal) } else { URGENT_LEASE_INTERVAL };
            self.ask_peers(peers, env);
        }
    }

    fn look(&mut self, env: &mut Env) {
        (self.look_began, self.origins_at_look) = (Some(env.now), self.peer_clocks.origins());
        self.last_own_look = env.now;
        self.scouting.begin_look();
        env.use_archive(ArchiveTask::LookAtFence { since: self.now, leaps: self.leap_errand });
    }

    /// Has a [scout](super::scouts) look for this node, or looks for others. A node with any doubt about the time sees for itself.
    pub fn share_looks(&mut self, is_sure_of_time: bool, hints: &Hints, env: &mut Env) {
        if self.scouting.is_awaited() {
            self.look_after(SCOUTS_PAUSE);
        } else if is_sure_of_time && self.is_sound() {
            self.asking.tick(self.now, &self.peer_clocks, hints, env);
        }
    }

    fn is_sound(&self) -> bool {
        self.has_read_fence && self.trouble.is_none() && self.is_held()
    }

    pub fn hear_scouts_question(&mut self, from: &Addr, question: u64) {
        self.scouting.hear_question(from, question);
    }

    /// Notes what the store's clock has shown to this node's own look.
    pub fn hear_store(&mut self, shown: Option<RangeInclusive<Timestamp>>) {
        self.scouting.hear_store(shown);
    }

    /// If the report stands for a look, this gives the moment at which that began.
    pub fn hear_report(&mut self, report: &ScoutsReport, now: Duration, hints: &mut Hints) -> Option<Now> {
        let question = self.asking.answered(report, now)?;
        let asked = question.asked.elapsed;
        // A late report would tell the time only roughly.
        if self.look_began.is_some() || asked <= self.last_own_look || now > asked + SLOW_LOOK || !self.is_sound() {
            return None;
        }
        self.take(Lease::new(question.asked, report.lease.min(*wire::LEASES.end())), question.origins, hints);
        let pause = wire::renewal_interval(self.lease.length).saturating_sub(self.age_of_held());
        (self.look_ended, self.next_look) = (now, (now + pause).min(self.last_own_look + OWN_LOOK_INTERVAL));
        Some(question.asked)
    }

    /// Looks without waiting for a tick, once this pause has passed since the last look.
    pub fn look_soon(&mut self, pause: Duration, env: &mut Env) {
        if self.look_began.is_none() && env.is_due(self.look_ended + pause) {
            self.look(env);
        }
    }

    /// It asks only nodes that it is in touch with anyway, and those first that reach the archive.
    fn ask_peers(&mut self, peers: &Peers, env: &mut Env) {
        self.question.take_if(|_| std::mem::take(&mut self.is_answered));
        let (question, ..) =
            *self.question.get_or_insert_with(|| (env.rng.random(), self.now, self.peer_clocks.origins()));
        let able = Vec::from_iter(peers.addrs());
        let mut asked = Vec::from_iter(able.iter().filter(|node| peers.reaches_archive(node)).choose(&mut env.rng));
        let others = able.iter().filter(|node| !asked.contains(node));
        asked.extend(others.choose_multiple(&mut env.rng, MAX_ASKED - asked.len()));
        asked.into_iter().for_each(|node| env.output.send(node, PeerMessage::WhatLease(question)));
    }

    /// Has the next look begin within this pause after the last.
    pub fn look_after(&mut self, pause: Duration) {
        self.next_look = self.next_look.min(self.look_ended + pause);
    }

    pub fn looked(&mut self, result: Result<Lease, String>, hints: &mut Hints) {
        self.scouting.end_look(result.as_ref().ok().map(|lease| lease.length));
        let pause = result.as_ref().map_or(LEASE_RETRY_INTERVAL, |&lease| {
            wire::renewal_interval(lease.length).saturating_sub(self.age(lease))
        });
        (self.look_began, self.look_ended, self.next_look) = (None, self.now.elapsed, self.now.elapsed + pause);
        let origins = std::mem::take(&mut self.origins_at_look);
        self.trouble = result.map(|lease| self.take(lease, origins, hints)).err();
        self.has_read_fence |= self.trouble.is_none();
    }

    /// A node that can see the fence does not go by this lease, since its cluster may have been replaced while it was stopped.
    pub fn recall(&mut self, kept: Lease) {
        self.kept = Some(kept);
    }

    pub fn recall_first_start(&mut self, clocks: Lease) {
        self.first_origin = Some(origin_of(clocks));
    }

    pub fn hear_question(&mut self, from: &Addr, question: u64) {
        self.askers.push((from.clone(), question));
    }

    pub fn hear_answer(&mut self, from: &Addr, question: u64, left: Duration, length: Duration, hints: &mut Hints) {
        if let Some((_, asked, origins)) = self.question.as_ref().filter(|(open, ..)| *open == question).cloned() {
            self.is_answered = true;
            let origins = self.peer_clocks.limit_to_lender(from, origins);
            self.take(Lease { length, ..Lease::new(asked, left.min(*wire::LEASES.end())) }, origins, hints);
        }
    }

    /// Only a turn's clocks are read after all of its input has come. An event's may have been read before a long pause, so
    /// whatever relies on the lease is decided here.
    pub fn end_turn(&mut self, output: &mut Output) {
        if !self.is_held() {
            self.askers.clear();
        }
        self.scouting.report(output);
        for (node, question) in std::mem::take(&mut self.askers) {
            let (left, length) = (self.left(), self.lease.length);
            output.send(&node, PeerMessage::ThisLease { question, left, length });
        }
    }

    /// Keeps the lease that comes from the later look.
    fn take(&mut self, lease: Lease, origins: Origins, hints: &mut Hints) {
        if lease.runs_at(self.now) && (!self.is_held() || self.age(lease) <= self.age_of_held()) {
            let was_held = self.is_held();
            self.lease = lease;
            self.peer_clocks.begin_lease(origin_of(lease), origins);
            // Requests that wait for a lease are dispatched again.
            hints.owners_changed |= !was_held && self.is_held();
        }
    }
}

/// The wall clock less the uptime, when the lease began.
fn origin_of(lease: Lease) -> Timestamp {
    lease.wall_end.minus(lease.uptime_end)
}
