//! Shows the node's replicas to its dock, and hands the archive's results about the shipped log to whoever asked.

use std::sync::Arc;

use wire::{Poll, SegmentId, Shipped};

use crate::{
    Node,
    consensus::GENESIS,
    context::Context,
    env::{output::Caller, profile::Work},
    group::Groups,
    replica::Replica,
    shipping::dock::Berth,
};

impl Node {
    pub fn shipped(&self) -> Shipped {
        let (now, cuts) = (self.cx.env.now, self.rounds.newest_cut().into_iter().chain(self.dock.newest_cut));
        Shipped { cut_age: cuts.map(|it| it.at(now)).min(), expected_for: self.rounds.expected_for(now) }
    }

    /// The age of the newest whole cut that a poll has told of, and the number of a later waybill.
    pub fn polled_cut(&self) -> Option<(std::time::Duration, u64)> {
        Some((self.dock.newest_cut?.at(self.cx.env.now), self.dock.next_waybill))
    }

    /// The date that it would give an entry now. None unless the clocks have been checked.
    pub fn date(&self) -> Option<ledger::Timestamp> {
        self.cx.clock.date(self.cx.env.now)
    }

    /// None unless this node writes the waybills.
    pub fn log_end(&self) -> Option<crate::LogEnd> {
        self.rounds.log_end()
    }

    pub(super) fn take_poll(&mut self, caller: Caller, poll: Arc<Poll>) {
        if !matches!(&caller, Caller::Node(node, _) if *node == self.cx.env.config.addr) {
            self.rounds.charge.hear_rival(poll.waybill, self.cx.env.now);
        }
        self.dock.take(caller, poll, &mut self.cx.env);
    }

    pub(super) fn serve_polls(&mut self) {
        for held in self.dock.take_due(&mut self.cx.env) {
            // Payments slow down once history is far behind, so that comes first on a link that cannot carry both.
            let most = self.cx.env.config.limits.unarchived_records / 2;
            let may_store = self.cx.archive.is_reached()
                && self.replicas.with_lead(true).all(|it| it.shard.served_unarchived() <= most);
            let berths =
                Vec::from_iter(self.replicas.values_mut().filter_map(|it| it.berth(&held.1, may_store, &mut self.cx)));
            self.dock.serve(held, &berths, may_store, &mut self.cx.env);
            self.cx.env.profiler.charge(Work::Archive);
        }
    }

    pub(super) fn segment_written(&mut self, segment: SegmentId, is_durable: bool) {
        self.dock.segment_written(segment, is_durable, &self.cx.env);
        for Replica { leader, group, .. } in self.replicas.values_mut() {
            leader
                .iter_mut()
                .for_each(|it| it.shipping.segment_written(segment, is_durable, &mut group.shard, &self.cx.env));
        }
    }
}

impl Replica {
    /// None if its group has ended, or has no state yet that is its own.
    fn berth(&mut self, poll: &Poll, may_store: bool, cx: &mut Context) -> Option<Berth<'_>> {
        let Replica { group, leader, origin, .. } = self;
        let route = cx.hints.routes().get(group.shard.anchor().0);
        if group.shard.loading().is_some() || route.is_some_and(|route| group.shard.is_superseded_by(route.marker)) {
            return None;
        }
        let leading = leader.as_mut().and_then(|leader| leader.answer_poll(poll, may_store, group, &mut cx.env));
        if let Some(duty) = poll.duties.get(&group.id) {
            let tip = duty.trail.map_or(GENESIS.index, |(tip, _)| tip.index);
            // Entries beyond a gap that no replica can fill would use up the memory that a fresh base needs for its own.
            let is_useless = duty.must_copy && group.consensus.term_at(tip).is_none();
            let shipped = if is_useless { tip.max(group.applied.index) } else { tip };
            let copy_end = leader.as_ref().and_then(|leader| leader.shipping.copy_end());
            group.consensus.note_shipped(copy_end.map_or(shipped, |end| end.min(shipped)));
            // The cut comes next, and a leader on this node needs room to keep it.
            group.consensus.trim_log(&cx.env);
        }
        Some(Berth { group, birth: origin.birth, leading })
    }
}
