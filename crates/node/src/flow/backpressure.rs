//! Slows whoever fills a backlog to the pace of whoever drains it.
//!
//! **Invariant:** no backlog grows beyond its hard limit, and one over its soft limit shrinks while it is drained at
//! all. Over the soft limit, only half as much is admitted as is drained. But a consumer that has fallen silent would
//! gain nothing by that, and its outage would spread. So then only the hard limit applies.

use std::time::Duration;

use wire::Share;

use crate::config::Limits;

/// What one shard holds for all others.
#[derive(Clone, Copy)]
pub(crate) struct Outboxes {
    pub receipts: u64,
    /// Whether they take all the memory that its voters can spare.
    pub is_short: bool,
}

/// The limits on one kind of backlog, in that backlog's own units.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    soft: u64,
    hard: u64,
    /// A consumer that has drained nothing for this long is silent.
    silence: Duration,
}

impl Bounds {
    /// Receipts that a shard holds for one other shard. The soft limit is about half a second of deliveries. The hard
    /// limit is that shard's [`Share`] of the outbox, so that one shard's outage leaves room for the others' receipts.
    /// A merge can leave an outbox with no room at all, so every shard may always have about one full delivery waiting.
    /// That is all that an outbox may have if its nodes are short of memory.
    pub fn receipts(Outboxes { receipts, is_short }: Outboxes, limits: &Limits) -> Bounds {
        let capacity = if is_short { 0 } else { Share::capacity_for(limits.outbox_receipts as usize) };
        let free = capacity.saturating_sub(receipts as usize);
        let hard = (Share::max_held(free) as u64).max(limits.outbox_receipts.div_ceil(512));
        Bounds { soft: (limits.outbox_receipts / 32).max(1), hard, silence: Duration::from_millis(500) }
    }

    /// Changes that wait for the next parcel of a handoff. The soft limit is about 25,000 payments. At the hard limit
    /// the handoff is aborted. The silence is long enough for the receiver to elect a leader.
    pub fn uncopied(limits: &Limits) -> Bounds {
        let soft = 64 * u64::from(limits.slice_records);
        Bounds { soft, hard: 8 * soft, silence: Duration::from_secs(1) }
    }

    /// Records that are not in the archive yet. An archive that is only slow leaves a quarter of the budget for an outage.
    pub fn unarchived(limits: &Limits) -> Bounds {
        let hard = limits.unarchived_records;
        Bounds { soft: hard - hard / 4, hard, silence: Duration::from_secs(1) }
    }

    pub fn soft(self) -> u64 {
        self.soft
    }

    pub fn hard(self) -> u64 {
        self.hard
    }
}

#[derive(Default)]
pub(crate) struct Backpressure {
    /// What has been drained since the backlog was last under its soft limit, less twice what has been admitted.
    credit: u64,
    drained_at: Option<Duration>,
    observed: u64,
    /// The most that the backlog may come to, once all that has been admitted is applied.
    expected: u64,
}

impl Backpressure {
    pub fn drained(&mut self, amount: u64, now: Duration) {
        if amount > 0 {
            self.credit += amount;
            self.expected = self.expected.saturating_sub(amount);
            self.drained_at = Some(now);
        }
    }

    /// For a backlog of which only the size can be seen: any fall counts as drained.
    pub fn observe(&mut self, backlog: u64, now: Duration) {
        let before = std::mem::replace(&mut self.observed, backlog);
        self.drained(before.saturating_sub(backlog), now);
    }

    /// How much may be added to the backlog just now. None if it is not being held back.
    pub fn room(&mut self, backlog: u64, bounds: Bounds, now: Duration) -> Option<u64> {
        if backlog >= bounds.hard {
            Some(0)
        } else if backlog <= bounds.soft {
            self.credit = 0;
            None
        } else {
            (!self.is_silent(bounds, now)).then(|| self.credit.div_ceil(2))
        }
    }

    pub fn is_silent(&self, bounds: Bounds, now: Duration) -> bool {
        self.drained_at.is_none_or(|at| now >= at + bounds.silence)
    }

    pub fn spend(&mut self, amount: u64) {
        self.credit = self.credit.saturating_sub(2 * amount);
    }

    /// Whether `amount` more may be added. If so, it is counted.
    pub fn admits(&mut self, amount: u64, backlog: u64, bounds: Bounds, now: Duration) -> bool {
        let has_room = self.room(backlog, bounds, now) != Some(0);
        if has_room {
            self.count(amount);
        }
        has_room
    }

    /// Counts an amount that has been admitted.
    pub fn count(&mut self, amount: u64) {
        self.spend(amount);
        self.expected += amount;
    }

    /// The most that it has admitted beyond the backlog, given that only so much is yet to be applied.
    pub fn in_flight(&mut self, backlog: u64, unapplied: u64) -> u64 {
        self.expected = self.expected.clamp(backlog, backlog + unapplied);
        self.expected - backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const BOUNDS: Bounds = Bounds { soft: 100, hard: 1000, silence: SECOND };

    /// Adds to the backlog for as long as that is admitted, and returns its new size.
    fn fill(backpressure: &mut Backpressure, backlog: u64, now: Duration) -> u64 {
        (backlog..).find(|&backlog| !backpressure.admits(1, backlog, BOUNDS, now)).unwrap()
    }

    #[test]
    fn a_slow_consumer_holds_the_backlog_at_the_soft_limit_and_a_silent_one_at_the_hard() {
        let mut backpressure = Backpressure::default();
        backpressure.drained(1, SECOND);
        assert_eq!(fill(&mut backpressure, 0, SECOND), 101);
        assert_eq!(fill(&mut backpressure, 101, 2 * SECOND), 1000);
    }

    #[test]
    fn over_the_soft_limit_half_as_much_is_admitted_as_is_drained() {
        let mut backpressure = Backpressure::default();
        backpressure.observe(900, SECOND);
        backpressure.observe(700, SECOND);
        assert_eq!(fill(&mut backpressure, 700, SECOND), 800);
    }
}
