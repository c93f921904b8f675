//! Decides when a shard splits or merges by itself.
//!
//! A shard splits within a few seconds of growing hot (`split`), and merges only after it and its sibling have both
//! been cold for `merge_after` (`merge`). This module keeps the little state that those rules need.

use std::time::Duration;

use types::{Handoff, Marker, Prefix};
use wire::{Condition, NodeCapacity};

use crate::{
    ShardLoad, ShardView, View, merge,
    params::{COPY_WAIT, IDLE_LEADER_LOAD, MAX_SURVEY_PAUSE},
    split::SplitReason,
};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reshard {
    Split,
    /// Into the sibling with this marker.
    Merge(Marker),
}

/// A split or merge that should begin, if its nodes turn out to meet the constraints.
#[derive(Clone, Debug, PartialEq)]
pub struct ReshardPlan {
    pub reshard: Reshard,
    pub constraints: Constraints,
    pub reason: String,
}

/// What a split or merge requires of the nodes that will take part in it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Constraints {
    /// The most heat on the node that is to lead a new group.
    pub max_heat: f32,
    /// The most that the same node may lead already.
    pub max_leader_load: u32,
    /// The most other copies on any node of either group.
    pub max_copies: u32,
}

impl Constraints {
    pub const NONE: Constraints =
        Constraints { max_heat: f32::INFINITY, max_leader_load: u32::MAX, max_copies: u32::MAX };

    /// Says why a shard of so many `accounts` may not reshard now. For a split, the first of `receivers` is to lead.
    pub fn check<'a>(
        self,
        reshard: Reshard,
        accounts: u64,
        mut givers: impl Iterator<Item = &'a NodeCapacity> + Clone,
        receivers: &[NodeCapacity],
    ) -> Result<(), &'static str> {
        let is_busy = |node: &NodeCapacity| node.copies > self.max_copies;
        // A node that is behind may not yet lead the groups that it has been given, so each of its copies counts as one.
        let leader_load = |node: &NodeCapacity| node.leader_load.max(node.copies.saturating_mul(IDLE_LEADER_LOAD));
        let is_loaded = |node: &NodeCapacity| node.heat > self.max_heat || leader_load(node) > self.max_leader_load;
        let is_full = |node: &NodeCapacity| node.accounts + accounts > node.accounts_that_fit;
        let is_short = |node: &NodeCapacity| node.condition == Condition::ShortOfDisk;
        // The nodes of a merge's giver may hold the sibling too.
        let lacks_disk = receivers.iter().any(is_short) || reshard != Reshard::Split && givers.clone().any(is_short);
        match reshard {
            _ if lacks_disk => Err("a node that would take part is short of disk"),
            _ if givers.any(is_busy) || receivers.iter().any(is_busy) => Err("its nodes are in other copies"),
            Reshard::Split if is_loaded(&receivers[0]) => Err("no node has room to lead another shard"),
            Reshard::Merge(_) if receivers.iter().any(is_full) => Err("the sibling's nodes are short of memory"),
            _ => Ok(()),
        }
    }
}

/// What a shard tells a sibling that is considering a merge.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SiblingLoad {
    pub marker: Marker,
    /// Its peak ops in the last `merge_after`.
    pub peak_ops: u32,
    /// The heat that such a load gives its node.
    pub heat: f32,
    pub accounts: u64,
    /// Whether its load has settled and it is in no handoff.
    pub is_at_rest: bool,
}

impl SiblingLoad {
    /// None for a group that has not been activated.
    pub fn measure(load: &ShardLoad, is_in_handoff: bool, shard: &ShardView, view: &View) -> Option<SiblingLoad> {
        let span = view.policy.merge_after;
        Some(SiblingLoad {
            marker: shard.marker?,
            peak_ops: load.peak_ops(span, view.now),
            heat: load.peak_heat(span, view.now),
            accounts: shard.accounts,
            is_at_rest: load.has_settled(span, view.now) && !is_in_handoff,
        })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ScaleAction {
    Begin(ReshardPlan),
    /// It still wants to split. The lead should stay, since a successor would begin the wait again.
    Wait,
    /// Ask the sibling with this prefix for its load, and pass the outcome to [`Scaler::sibling_answered`].
    AskSibling(Prefix),
}

/// One leader's decisions to split and merge.
#[derive(Default)]
pub struct Scaler {
    is_asking_sibling: bool,
    /// The marker under which it last decided to merge, and the two shards' ops then. It aborts no operator's merge.
    last_merge: Option<(Marker, u32)>,
    /// Since when it has wanted to split.
    hot_since: Option<Duration>,
    /// When it may next look for nodes to split onto.
    next_survey: Duration,
    /// Since when it has wanted to merge.
    cold_since: Option<Duration>,
}

impl Scaler {
    /// Starts the wait for the next split or merge afresh, as when a handoff has begun.
    pub fn reset(&mut self) {
        self.hot_since = None;
        self.next_survey = Duration::ZERO;
        self.cold_since = None;
    }

    /// Call this after each new sample, unless a handoff is planned or under way.
    pub fn review(&mut self, load: &ShardLoad, shard: &ShardView, view: &View) -> Option<ScaleAction> {
        let Some(marker) = shard.marker.filter(|_| view.policy.autoscale) else {
            self.reset();
            return None;
        };
        if let Some(reason) = SplitReason::find(load, shard, view) {
            let waited = view.now - *self.hot_since.get_or_insert(view.now);
            let constraints = reason.constraints(waited, load, view)?;
            if view.is_large() && view.now < self.next_survey {
                return Some(ScaleAction::Wait);
            }
            // Once it has waited out a copy it backs off, since in a full cluster it may never find room.
            self.next_survey = view.now + (waited.saturating_sub(COPY_WAIT) / 2).min(MAX_SURVEY_PAUSE);
            return Some(ScaleAction::Begin(ReshardPlan {
                reshard: Reshard::Split,
                constraints,
                reason: reason.explain(load, shard, view),
            }));
        }
        self.hot_since = None;

        let sibling = marker.prefix.sibling().filter(|_| marker.prefix.is_upper())?;
        if !merge::is_candidate(sibling, load, shard, view) {
            self.cold_since = None;
            return None;
        }
        let was_asking = std::mem::replace(&mut self.is_asking_sibling, true);
        (!was_asking).then_some(ScaleAction::AskSibling(sibling))
    }

    /// `sibling` is None if there was no answer, or if this shard has since begun another handoff.
    pub fn sibling_answered(
        &mut self,
        sibling: Option<SiblingLoad>,
        load: &ShardLoad,
        shard: &ShardView,
        view: &View,
    ) -> Option<ReshardPlan> {
        self.is_asking_sibling = false;
        let Some((sibling, ops)) = sibling.and_then(|it| Some((it, merge::merged_ops(&it, load, shard, view)?))) else {
            self.cold_since = None;
            return None;
        };
        self.last_merge = shard.marker.map(|marker| (marker, ops));
        let waited = view.now - *self.cold_since.get_or_insert(view.now);
        let (span, accounts) = (view.policy.merge_after, sibling.accounts + shard.accounts);
        Some(ReshardPlan {
            reshard: Reshard::Merge(sibling.marker),
            constraints: Constraints { max_copies: waited.div_duration_f32(COPY_WAIT) as u32, ..Constraints::NONE },
            reason: format!("it and its sibling peaked at {ops} a second over {span:?}, and hold {accounts} accounts"),
        })
    }

    /// Whether `handoff` is a merge of its own that should be given up. Neither shard can split until it has ended.
    pub fn should_abort(&self, handoff: Handoff, load: &ShardLoad, view: &View) -> bool {
        self.last_merge.is_some_and(|(giver, ops)| giver == handoff.giver && merge::has_load_returned(ops, load, view))
    }
}

#[cfg(test)]
mod tests {
    use types::Receiver;

    use super::*;
    use crate::{
        params::{COOL, HOT_COPY_WAIT, SPLIT_DELAY},
        testing::{Fixture, capacity, marker},
    };

    fn review(scaler: &mut Scaler, it: &Fixture) -> Option<ScaleAction> {
        scaler.review(&it.load, &it.world.shard(), &it.view())
    }

    fn answer(scaler: &mut Scaler, peak_ops: u32, heat: f32, it: &Fixture) -> Option<ReshardPlan> {
        let sibling = SiblingLoad { marker: marker("0"), peak_ops, heat, accounts: 10, is_at_rest: true };
        scaler.sibling_answered(Some(sibling), &it.load, &it.world.shard(), &it.view())
    }

    #[test]
    fn a_split_waits_out_a_short_heat_and_then_accepts_more_copies() {
        let (mut scaler, mut it) = (Scaler::default(), Fixture::new());
        it.run(5, 10_000, 0.7);
        assert_eq!(review(&mut scaler, &it), None);
        for (wait, max_copies) in [(SPLIT_DELAY, 0), (HOT_COPY_WAIT, 1)] {
            it.now += wait;
            let Some(ScaleAction::Begin(plan)) = review(&mut scaler, &it) else { panic!("it does not split") };
            assert_eq!(plan.constraints, Constraints { max_heat: COOL, max_leader_load: 5_000, max_copies });
        }
        it.world.policy.autoscale = false;
        assert_eq!(review(&mut scaler, &it), None);
    }

    #[test]
    fn a_merge_needs_both_siblings_to_have_been_cold() {
        let (mut scaler, mut it) = (Scaler::default(), Fixture::new());
        it.run(5, 500, 0.1);
        assert_eq!(review(&mut scaler, &it), None);
        it.run(6, 500, 0.1);
        assert_eq!(review(&mut scaler, &it), Some(ScaleAction::AskSibling(marker("0").prefix)));
        assert_eq!(review(&mut scaler, &it), None, "one question at a time");
        assert_eq!(answer(&mut scaler, 9_000, 0.5, &it), None);
        assert_eq!(answer(&mut scaler, 500, 0.1, &it).map(|plan| plan.reshard), Some(Reshard::Merge(marker("0"))));
    }

    #[test]
    fn only_its_own_merge_is_given_up_when_the_load_returns() {
        let (mut scaler, mut it) = (Scaler::default(), Fixture::new());
        let handoff = Handoff { giver: marker("1"), receiver: Receiver::Sibling(marker("0")) };
        it.run(11, 500, 0.1);
        answer(&mut scaler, 500, 0.1, &it).expect("both are cold");
        assert!(!scaler.should_abort(handoff, &it.load, &it.view()));
        it.run(2, 9_000, 0.5);
        assert!(scaler.should_abort(handoff, &it.load, &it.view()));
        assert!(!Scaler::default().should_abort(handoff, &it.load, &it.view()));
    }

    #[test]
    fn constraints_refuse_busy_hot_and_full_nodes() {
        let constraints = Constraints { max_heat: COOL, max_leader_load: 0, max_copies: 0 };
        let allows = |reshard, receiver| constraints.check(reshard, 10, [].iter(), &[receiver]).is_ok();
        assert!(allows(Reshard::Split, capacity("d")));
        assert!(!allows(Reshard::Split, NodeCapacity { copies: 1, ..capacity("d") }));
        assert!(!allows(Reshard::Split, NodeCapacity { heat: 0.5, ..capacity("d") }));
        assert!(!allows(Reshard::Merge(marker("0")), NodeCapacity { accounts_that_fit: 9, ..capacity("d") }));
    }
}
