//! What the node does when its machine [may have gone back](crate::context::returns).

use std::ops::RangeInclusive;

use ledger::Timestamp;

use crate::{Node, Now, replica::Replica};

impl Node {
    /// Call it before each event and each turn.
    pub(super) fn watch_for_return(&mut self, now: Now) {
        self.cx.rebuilds.read_clocks(now, &self.cx.env);
        if self.cx.returns.read_clocks(now) {
            self.compare_again(true);
        }
    }

    /// Takes what the store's clock has shown to a look, which may be a scout's. Nothing waits for what follows from that, since
    /// the node has been serving until now.
    pub(super) fn hear_store(&mut self, since: Now, shown: Option<RangeInclusive<Timestamp>>) {
        if shown.as_ref().is_some_and(|shown| self.cx.returns.hear_store(since, shown, self.cx.env.now)) {
            self.compare_again(false);
        }
        self.cx.clock.hear_store(since, shown)
    }

    fn compare_again(&mut self, is_awaited: bool) {
        for Replica { leader, group, .. } in self.replicas.values_mut() {
            leader.iter_mut().for_each(|leader| leader.compare_again(is_awaited, group, &mut self.cx.env));
        }
    }
}
