//! The node's periodic work, and how a steady node sleeps through most of it.
//!
//! Raft's timers count ticks. A wake-up costs a quiet node far more than the work of a tick does, so a tick at which no timer
//! would fire is *skipped*: it is only counted, when the node is next awake. The other periodic work then runs every few ticks,
//! if possible in a turn that something else has brought. While a request waits or a group is changing, no tick is skipped.
//!
//! **Invariant:** skipped ticks are counted before any later event is taken in, so Raft's timers fire just when they would have.

use std::time::Duration;

use super::{inquiries::Inquiries, load};
use crate::{Node, context::network, group::Groups};

/// Ticks between rounds of gossip.
const GOSSIP_TICKS: usize = 20;
/// A node that is awake anyway skips no more than this many ticks in a row.
const MAX_SKIPPED_AWAKE: usize = 4;
/// A sleeping one skips up to this many. That is longer than a heartbeat, so a follower needs no wake-up of its own.
const MAX_SKIPPED: usize = 6;

#[derive(Default)]
pub(super) struct Ticks {
    /// When the next tick falls.
    next: Duration,
    /// The ticks that have been skipped since the last that ran.
    skipped: usize,
    /// How many more may be skipped, as of the end of the last turn.
    idle: usize,
    until_gossip: usize,
}

impl Ticks {
    pub fn new(now: Duration) -> Ticks {
        Ticks { next: now, ..Ticks::default() }
    }

    /// When the first tick that cannot be skipped falls.
    pub fn deadline(&self, tick: Duration) -> Duration {
        self.next + tick * self.idle as u32
    }
}

impl Node {
    /// Counts the idle ticks that have passed. It leaves the last of them to be run, if enough have been skipped.
    #[inline]
    pub(super) fn skip_ticks(&mut self) {
        let (ticks, env) = (&mut self.ticks, &mut self.cx.env);
        let tick = env.config.limits.tick;
        while ticks.idle > 0
            && env.now >= ticks.next
            && (ticks.skipped < MAX_SKIPPED_AWAKE || env.now >= ticks.next + tick)
        {
            ticks.next += tick;
            ticks.skipped += 1;
            ticks.idle -= 1;
            env.disk_stall.tick(&env.wal, false);
            self.replicas.values_mut().for_each(|replica| replica.group.consensus.skip_tick());
        }
    }

    /// Runs last in a turn, and decides how many of the next ticks may be skipped.
    pub(super) fn plan_ticks(&mut self) {
        let most = if self.is_steady() { MAX_SKIPPED - self.ticks.skipped } else { 0 };
        self.ticks.idle = self.replicas.values().map(|replica| replica.idle_ticks(&self.cx.env)).fold(most, usize::min);
    }

    /// Whether nothing outside the replicas waits for a tick.
    fn is_steady(&self) -> bool {
        let cx = &self.cx;
        let is_serving =
            self.cluster().is_some() && self.is_enrolled() && cx.lease.is_held() && cx.load.stopping.is_none();
        let is_sound =
            cx.env.disk_stall.is_calm() && !cx.load.health.is_probing() && cx.clock.latest_time(cx.env.now).is_some();
        is_serving && is_sound && self.waiting.is_idle() && self.inquiries.is_idle() && self.census.is_idle()
    }

    /// Runs the timers, if a tick is due. Ticks missed during a pause are not made up, or a node that woke would suspect every
    /// peer at once.
    pub(super) fn tick_if_due(&mut self) {
        self.skip_ticks();
        let (ticks, now, tick) = (&mut self.ticks, self.cx.env.now, self.cx.env.config.limits.tick);
        if now < ticks.next {
            return;
        }
        ticks.next = (ticks.next + tick).max(now + tick / 2);
        let passed = std::mem::take(&mut ticks.skipped) + 1;
        let gossips = ticks.until_gossip < passed;
        ticks.until_gossip = (ticks.until_gossip + GOSSIP_TICKS - passed) % GOSSIP_TICKS;
        // A replica can become garbage without any route changing, as after a power cut, so this is also checked on a
        // timer.
        if gossips {
            self.replicas.drop_ended(&mut self.cx);
            self.replicas.ask_about_twins(network!(self.cx));
            self.offer.withdraw_offer(network!(mut self.cx));
        }
        let cx = &mut self.cx;
        if gossips {
            cx.peers.review(now);
            cx.waits.prune();
            cx.links.forget_unused(now);
            cx.overlay.review(&cx.hints, &cx.peers, !self.replicas.is_empty(), &cx.env);
            self.joining.poll(&mut cx.env);
            if cx.env.cluster_config.is_some() {
                cx.hints.introduce(&mut cx.env);
                cx.hints.run_anti_entropy(&mut cx.env);
            }
        }
        load::weigh_memory(&self.replicas, gossips, cx);
        cx.env.disk_stall.tick(&cx.env.wal, self.replicas.values().any(|replica| replica.group.consensus.is_outrun()));
        cx.env.disk_stall.tick_snapshots(self.replicas.values().any(|it| it.snapshots.incoming.awaits_write()));
        if cx.env.disk_stall.is_chronic() {
            cx.load.health.note_slow_disk(now);
        }

        cx.load.recount(self.replicas.values_mut().map(|replica| load::replica_load(replica, cx.env.now)));
        let has_heartbeat = self.replicas.values().any(|replica| replica.group.consensus.is_due_heartbeat());
        for replica in self.replicas.values_mut() {
            replica.tick(cx);
            if has_heartbeat {
                replica.group.consensus.join_heartbeat();
            }
        }
        load::probe_links(cx);
        load::time_other_zones(&self.replicas, cx);
        cx.lease.tick(&mut cx.hints, &cx.peers, &mut cx.env);
        cx.archive.tick(cx.peers.any_reaches_archive(), cx.lease.is_denied(), &mut cx.env);
        let leads_first_key = self.replicas.first_led().is_some();
        self.census.tick(network!(cx));
        self.backups.tick(leads_first_key, &cx.clock, network!(cx));
        if self.enrolment.has_credentials() && self.cluster().is_some() {
            self.tokens.archive(!self.replicas.is_empty(), &mut self.cx.env);
        }
        self.enrolment.enrol(&self.tokens, &self.replicas, network!(mut self.cx));
        self.expire_waiting();
        self.with_inquiries(Inquiries::answer_held);
        self.with_inquiries(Inquiries::retell);
    }
}
