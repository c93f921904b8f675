//! The node's periodic work. `ticker` decides when it runs.

use super::{inquiries::Inquiries, load};
use crate::{Node, consensus::leads::Leads, context::network, group::Groups, time::Standing};

impl Node {
    /// Whether a peer stalls, and needs to know whether this node does. The driver should then sample that closely.
    pub fn is_compared(&self) -> bool {
        self.cx.load.health.is_compared(self.cx.env.now)
    }

    /// Counts the idle ticks that have passed.
    #[inline]
    pub(super) fn skip_ticks(&mut self) {
        let env = &mut self.cx.env;
        while self.ticker.skip(env.now, env.config.limits.tick) {
            env.disk_stall.tick(&env.wal, false);
            self.replicas.values_mut().for_each(|replica| replica.group.consensus.skip_tick());
        }
    }

    /// Runs last in a turn, and decides how many of the next ticks may be skipped.
    pub(super) fn plan_ticks(&mut self) {
        let cx = &self.cx;
        let is_serving =
            self.cluster().is_some() && self.is_enrolled() && cx.lease.is_held() && cx.clock.date(cx.env.now).is_some();
        let most = if !self.ticker.is_hurried(is_serving, cx.env.now) && self.is_steady() { usize::MAX } else { 0 };
        self.ticker.plan(self.replicas.values().map(|replica| replica.idle_ticks(&self.cx.env)).fold(most, usize::min));
    }

    /// Whether nothing outside the replicas waits for a tick.
    fn is_steady(&self) -> bool {
        let cx = &self.cx;
        let is_sound = !(cx.condition().is_slow() && self.replicas.with_lead(true).next().is_some())
            && cx.env.disk_stall.is_calm()
            && !cx.load.health.is_probing();
        cx.load.stopping.is_none()
            && is_sound
            && self.waiting.is_idle()
            && self.inquiries.is_idle()
            && self.census.is_idle()
    }

    pub(super) fn tick_if_due(&mut self) {
        self.skip_ticks();
        let now = self.cx.env.now;
        let Some(gossips) = self.ticker.take(now, self.cx.env.config.limits.tick) else { return };
        // A replica can become garbage without any route changing, as after a power cut, so this is also checked on a
        // timer.
        if gossips {
            self.replicas.drop_ended(&mut self.cx);
            self.replicas.ask_about_twins(network!(self.cx));
            self.replicas.posts.review(&self.cx.hints, &mut self.cx.env);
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
                cx.hints.run_anti_entropy(!self.replicas.is_empty(), &mut cx.env);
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
        let mut leads = Leads::among(self.replicas.values().map(|replica| &replica.group.consensus));
        for replica in self.replicas.values_mut() {
            replica.group.consensus.note_given_up(|disk| self.lost_disks.includes(disk));
            leads.before(&mut replica.group.consensus);
            replica.tick(cx);
            leads.after(&replica.group.consensus);
            if has_heartbeat {
                replica.group.consensus.join_heartbeat();
            }
        }
        self.refounding.tick(&self.replicas, &cx.hints, &mut cx.env);
        load::probe_links(cx);
        self.other_zones.tick(self.http.connections > 0, &self.replicas, cx);
        self.majorities.tick(self.http.connections > 0, cx);
        cx.lease.leap_errand = cx.clock.leap_errand();
        cx.lease.look_after(cx.clock.wanted_look());
        cx.lease.share_looks(cx.clock.standing() == Standing::Confirmed, &cx.hints, &mut cx.env);
        cx.lease.tick(&mut cx.hints, &cx.peers, &mut cx.env);
        self.replays.tick(&mut cx.env);
        self.finder.tick(&mut cx.env);
        cx.archive.tick(cx.peers.any_reaches_archive(), cx.lease.is_denied(), &mut cx.env);
        let leads_first_key = self.replicas.first_led().is_some();
        self.census.tick(network!(cx));
        self.leavers.tick(leads_first_key, &cx.peers, network!(cx));
        self.backups.tick(leads_first_key, &cx.clock, network!(cx));
        self.rounds.tick(&self.replicas, cx.archive.is_reached(), &cx.clock, network!(cx));
        if self.enrolment.has_credentials() && self.cluster().is_some() {
            self.tokens.archive(!self.replicas.is_empty(), &mut self.cx.env);
        }
        self.enrolment.enrol(&self.tokens, &self.replicas, network!(mut self.cx));
        self.expire_waiting();
        self.with_inquiries(Inquiries::answer_held);
        self.with_inquiries(Inquiries::retell);
    }
}
