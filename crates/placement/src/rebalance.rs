//! Decides when one of a group's healthy replicas moves to another node, and where to.
//!
//! A replica leaves a node that is drained, degraded, strained or short of disk or headroom, or that a low load can do without
//! (`consolidate`). A move copies a whole shard, so it waits until the two nodes that do the work are in no other
//! copy. A move off a node that is drained, degraded or short of disk, or away from other voters, is made even with autoscaling off, as is one that
//! evens out a zone. That one, like any other, gives way to a handoff.
//!
//! A move is decided in two steps. [`Rebalancer::look`] proposes a replica, the node surveys the candidates, and
//! [`MoveProposal::target`] picks one from their answers.

use std::time::Duration;

use rand::Rng;
use wire::{Addr, Condition, Intent, Member, NodeCapacity, Roster};

use crate::{
    Need, ShardLoad, ShardView, View,
    consolidate::{self, Consolidation},
    disk_moves::DiskMoves,
    node_load::combined_heat,
    params::{MAX_LOOKING_SHARDS, MOVE_PAUSE_MS, STALE_CHANGE},
    zones,
};

#[derive(Clone, Copy, Debug)]
enum MoveReason {
    Drain,
    Degraded,
    ShortOfDisk,
    SharedMachine,
    SharedZone,
    Overfilled,
    Strain,
    Headroom,
    Consolidate(Consolidation),
}

impl MoveReason {
    fn can_wait(self) -> bool {
        matches!(self, MoveReason::Overfilled | MoveReason::Strain | MoveReason::Headroom | MoveReason::Consolidate(_))
    }
}

/// A move that has no target yet.
#[derive(Clone, Debug)]
pub struct MoveProposal {
    reason: MoveReason,
    pub from: Member,
    need: Need,
    /// The nodes to survey, besides the group's own.
    pub candidates: Vec<Addr>,
    disk_moves: DiskMoves,
}

impl MoveProposal {
    /// The best node for the replica, among those that have answered the survey.
    pub fn target(&self, answers: &[NodeCapacity], view: &View) -> Option<NodeCapacity> {
        let need = &self.need;
        let (source, mut others): (Vec<_>, Vec<_>) = answers.iter().cloned().partition(|it| it.addr == self.from.addr);
        others.retain(|node| !(self.reason.can_wait() && self.disk_moves.shuns(&node.addr, view.now)));
        match self.reason {
            MoveReason::Drain | MoveReason::SharedMachine | MoveReason::SharedZone => need.choose(&others).cloned(),
            MoveReason::Overfilled => zones::emptier_node(source.first()?, need, others),
            MoveReason::Degraded => need.choose(&others).cloned().filter(|it| it.condition == Condition::Fit),
            MoveReason::ShortOfDisk => self.disk_moves.target(&self.from.addr, need, others, view),
            MoveReason::Strain => relief_target(source.first()?, need, others),
            MoveReason::Headroom => consolidate::headroom_target(source.first()?, need, others, view),
            MoveReason::Consolidate(consolidation) => consolidation.target(source.first()?, need, &others),
        }
    }

    /// The reason in words, for the log and for operators.
    pub fn explain(&self) -> String {
        let name = &self.from.name;
        match self.reason {
            MoveReason::Drain => format!("{name} is being drained"),
            MoveReason::Degraded => format!("{name} has stayed slow"),
            MoveReason::ShortOfDisk => format!("{name} is short of disk"),
            MoveReason::SharedMachine => format!("{name} is on the same machine as another voter"),
            MoveReason::SharedZone => format!("the zone of {name} has too many of the voters"),
            MoveReason::Overfilled => format!("{name} has more than its share of its zone's replicas"),
            MoveReason::Strain => format!("{name} has too much to carry"),
            MoveReason::Headroom => format!("{name} holds too many accounts to follow a rush"),
            MoveReason::Consolidate(_) => format!("the load is low, and {name} can be done without"),
        }
    }
}

/// One leader's decisions to move its group's replicas.
#[derive(Default)]
pub struct Rebalancer {
    next_look: Duration,
    /// Why the last move began.
    begun: Option<MoveReason>,
    /// The rosters that were changing at the last proposal, and since when each has been seen.
    changes: Vec<(Roster, Duration)>,
    disk_moves: DiskMoves,
    /// How many proposals have begun no move since the last that did.
    fruitless_looks: usize,
}

impl Rebalancer {
    /// Proposes a move, at most once after each random pause. The group must be in no handoff, repair or move.
    pub fn look(
        &mut self,
        load: &ShardLoad,
        shard: &ShardView,
        view: &View,
        rng: &mut impl Rng,
    ) -> Option<MoveProposal> {
        if view.now < self.next_look {
            return None;
        }
        self.next_look = view.now + Duration::from_millis(rng.random_range(MOVE_PAUSE_MS));
        self.disk_moves.note_look(view.now);

        let voters = &shard.roster.voters;
        // They take turns, since one may have no place to go to.
        let unfit = voters.iter().filter_map(|voter| Some((reason_to_vacate(voter, view)?, voter)));
        let unfit = Vec::from_iter(unfit.chain(too_close(voters, view)));
        let unfit = self.fruitless_looks.checked_rem(unfit.len()).map(|turn| unfit[turn]);
        if view.load.copies > 0 || unfit.is_none() && !view.policy.autoscale && view.zone_of(view.addr).is_none() {
            return None;
        }
        let shards = view.rosters().count() as u32;
        if unfit.is_none() && shards > MAX_LOOKING_SHARDS && !rng.random_ratio(MAX_LOOKING_SHARDS, shards) {
            return None;
        }
        self.fruitless_looks += usize::from(unfit.is_some());
        let seen = |roster: &Roster| (roster.clone(), self.first_saw(roster).unwrap_or(view.now));
        self.changes = view.rosters().filter(|roster| roster.is_changing()).map(seen).collect();
        // One replica leaves a node at a time, since that may be enough.
        let is_in_a_move =
            |node: &Addr| self.changing_rosters(view).flat_map(Roster::members).any(|it| it.addr == *node);
        let undisturbed = || voters.iter().filter(|voter| !is_in_a_move(&voter.addr));
        let need = |from: &Member| {
            let staying: Vec<&Member> = voters.iter().filter(|voter| *voter != from).collect();
            Need::replacement(&staying, shard.accounts, view)
        };
        let disk_moves = self.disk_moves.clone();
        let (reason, from) = if let Some(unfit) = unfit {
            unfit
        } else if let Some(full) = zones::overfilled(load, shard, view).filter(|it| !is_in_a_move(&it.addr)) {
            (MoveReason::Overfilled, full)
        } else if !view.policy.autoscale {
            return None;
        } else if let Some(strained) = undisturbed().find(|voter| is_strained(voter, view)) {
            (MoveReason::Strain, strained)
        } else if let Some(full) = undisturbed().find(|voter| consolidate::lacks_headroom(voter, load, shard, view)) {
            (MoveReason::Headroom, full)
        } else {
            let (consolidation, from, candidates) = Consolidation::find(load, shard, view, rng)?;
            let reason = MoveReason::Consolidate(consolidation);
            return Some(MoveProposal { reason, from: from.clone(), need: need(from), candidates, disk_moves });
        };
        let need = need(from);
        Some(MoveProposal { reason, from: from.clone(), candidates: need.candidates(view, rng), need, disk_moves })
    }

    /// Whether the move may begin now. It may not while this node or the target is in another copy.
    pub fn try_begin(&mut self, proposal: &MoveProposal, target: &NodeCapacity, view: &View) -> bool {
        // Another leader may have chosen the target since it answered the survey.
        let awaits_learner = self.changing_rosters(view).flat_map(|it| &it.learners).any(|it| it.addr == target.addr);
        let may_begin = target.copies == 0 && view.load.copies == 0 && !awaits_learner;
        if may_begin {
            (self.begun, self.fruitless_looks) = (Some(proposal.reason), 0);
        }
        if may_begin && matches!(proposal.reason, MoveReason::ShortOfDisk) {
            self.disk_moves.note(&proposal.from.addr, &target.addr, view.now);
        }
        may_begin
    }

    /// Keeps the moves that can wait away from this node, for longer after each failure.
    pub fn note_failed_copy(&mut self, node: Addr, now: Duration) {
        self.disk_moves.note_failed_copy(node, now);
    }

    /// A shard that has lost its majority in the middle of a change keeps that roster, so an old change is left out.
    fn changing_rosters<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Roster> {
        let is_recent = |roster: &&Roster| self.first_saw(roster).is_none_or(|at| view.now < at + STALE_CHANGE);
        view.rosters().filter(|roster| roster.is_changing()).filter(is_recent)
    }

    fn first_saw(&self, roster: &Roster) -> Option<Duration> {
        self.changes.iter().find(|(seen, _)| seen == roster).map(|&(_, at)| at)
    }

    /// Whether the move that it began should be given up. `is_giving` says that the shard has begun a handoff.
    pub fn should_abort(&self, is_giving: bool, load: &ShardLoad, view: &View) -> bool {
        match self.begun {
            None
            | Some(MoveReason::Drain | MoveReason::Degraded | MoveReason::ShortOfDisk)
            | Some(MoveReason::SharedMachine | MoveReason::SharedZone) => false,
            Some(MoveReason::Overfilled) => is_giving,
            Some(_) if is_giving || !view.policy.autoscale => true,
            Some(MoveReason::Strain | MoveReason::Headroom) => false,
            Some(MoveReason::Consolidate(consolidation)) => consolidation.is_outgrown(load),
        }
    }
}

fn reason_to_vacate(voter: &Member, view: &View) -> Option<MoveReason> {
    if view.intent(&voter.addr) == Intent::Drain {
        return Some(MoveReason::Drain);
    }
    // A degraded leader hands over its lead first, but one that is short of disk leads as well as any.
    if voter.addr == *view.addr && view.condition == Condition::ShortOfDisk {
        return Some(MoveReason::ShortOfDisk);
    }
    match view.condition_of(&voter.addr)? {
        Condition::Degraded => Some(MoveReason::Degraded),
        Condition::ShortOfDisk => Some(MoveReason::ShortOfDisk),
        _ => None,
    }
}

/// A follower that is too close to other voters, which it can be once nodes have started with other labels.
fn too_close<'a>(voters: &'a [Member], view: &View) -> Option<(MoveReason, &'a Member)> {
    voters.iter().filter(|voter| voter.addr != *view.addr).find_map(|voter| {
        let others = voters.iter().filter(|other| *other != voter).map(|other| view.domain_of(other));
        let is_in_full_zone = !view.spread.has_room(view.domain_of(voter), others.clone());
        let reason = if is_in_full_zone { MoveReason::SharedZone } else { MoveReason::SharedMachine };
        (!view.spread.admits(view.domain_of(voter), others)).then_some((reason, voter))
    })
}

/// A leader would take its heat with it from node to node, so its own replica leaves only for want of memory.
fn is_strained(voter: &Member, view: &View) -> bool {
    if voter.addr == *view.addr {
        view.load.accounts > view.limits.accounts_that_fit
    } else {
        view.condition_of(&voter.addr).is_some_and(Condition::is_strained)
    }
}

/// Where a strained node sends a replica. For heat, that is only a node that holds under half as many, and that would
/// stay cooler than the source is now. A node's only replica stays, because it would strain the next node as much.
fn relief_target(source: &NodeCapacity, need: &Need, mut others: Vec<NodeCapacity>) -> Option<NodeCapacity> {
    let share = source.heat / source.replicas as f32;
    let is_better = |node: &NodeCapacity| {
        if source.accounts > source.accounts_that_fit {
            node.condition == Condition::Fit
        } else {
            (node.replicas * 2).max(1) < source.replicas
                && node.steady_heat.is_some_and(|heat| combined_heat(heat, share) < source.heat)
        }
    };
    others.retain(|node| need.fits(node) && is_better(node));
    need.choose(&others).cloned().filter(|_| source.condition.is_strained())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, capacity, rng};

    fn look(it: &Fixture) -> Option<MoveProposal> {
        Rebalancer::default().look(&it.load, &it.world.shard(), &it.view(), &mut rng())
    }

    fn target(proposal: &MoveProposal, answers: &[NodeCapacity], it: &Fixture) -> Option<String> {
        proposal.target(answers, &it.view()).map(|node| node.name.to_string())
    }

    #[test]
    fn a_drain_moves_a_replica_even_without_autoscale() {
        let mut it = Fixture::new();
        it.world.policy.autoscale = false;
        assert!(look(&it).is_none());
        it.world.drain("b");
        let proposal = look(&it).unwrap();
        assert_eq!(proposal.explain(), "b is being drained");
        assert_eq!(target(&proposal, &["a", "b", "c", "d"].map(capacity), &it).unwrap(), "d");

        let mut rebalancer = Rebalancer::default();
        assert!(!rebalancer.try_begin(&proposal, &NodeCapacity { copies: 1, ..capacity("d") }, &it.view()));
        assert!(rebalancer.try_begin(&proposal, &capacity("d"), &it.view()));
        assert!(!rebalancer.should_abort(true, &it.load, &it.view()));
    }

    #[test]
    fn a_drained_voter_that_has_no_place_holds_up_no_other() {
        let (mut it, mut rebalancer) = (Fixture::new(), Rebalancer::default());
        ["b", "c"].into_iter().for_each(|node| it.world.drain(node));
        let proposed = [(); 2].map(|()| {
            it.now += STALE_CHANGE;
            rebalancer.look(&it.load, &it.world.shard(), &it.view(), &mut rng()).unwrap().explain()
        });
        assert_eq!(proposed, ["b is being drained", "c is being drained"]);
    }

    #[test]
    fn the_learner_of_a_dead_shard_keeps_a_drain_from_its_node_only_for_a_while() {
        let (mut it, mut rebalancer) = (Fixture::new(), Rebalancer::default());
        it.world.place_with_a_learner("0", "aefd");
        it.world.drain("b");
        let mut may_begin = |it: &Fixture, copies| {
            let proposal = rebalancer.look(&it.load, &it.world.shard(), &it.view(), &mut rng()).unwrap();
            rebalancer.try_begin(&proposal, &NodeCapacity { copies, ..capacity("d") }, &it.view())
        };
        assert!(!may_begin(&it, 0));
        it.now += STALE_CHANGE;
        assert!(!may_begin(&it, 1));
        it.now += STALE_CHANGE;
        assert!(may_begin(&it, 0));
    }

    #[test]
    fn a_replica_leaves_a_degraded_node_for_a_fit_one() {
        let mut it = Fixture::new();
        it.world.policy.autoscale = false;
        it.world.peer("b").condition = Condition::Slow;
        assert!(look(&it).is_none());
        it.world.peer("b").condition = Condition::Degraded;
        let (proposal, slow) = (look(&it).unwrap(), NodeCapacity { condition: Condition::Slow, ..capacity("d") });
        assert_eq!(
            target(&proposal, &[slow.clone(), NodeCapacity { replicas: 5, ..capacity("e") }], &it).unwrap(),
            "e"
        );
        assert_eq!(target(&proposal, &[slow], &it), None);
    }

    #[test]
    fn a_strained_node_gives_up_any_replica_but_its_last() {
        let mut it = Fixture::new();
        it.world.peer("b").condition = Condition::Strained;
        let proposal = look(&it).unwrap();
        let b = |replicas| NodeCapacity { condition: Condition::Strained, heat: 0.9, replicas, ..capacity("b") };
        assert_eq!(target(&proposal, &[b(4), capacity("d")], &it).unwrap(), "d");
        assert_eq!(target(&proposal, &[b(1), capacity("d")], &it), None);
    }

    #[test]
    fn strain_sends_no_replica_straight_back_to_the_full_disk_that_it_has_left() {
        let (mut it, mut rebalancer) = (Fixture::new(), Rebalancer::default());
        rebalancer.disk_moves.note(&"d".into(), &"b".into(), it.now);
        it.world.peer("b").condition = Condition::Strained;
        let b = NodeCapacity { condition: Condition::Strained, heat: 0.9, replicas: 4, ..capacity("b") };
        let proposal = rebalancer.look(&it.load, &it.world.shard(), &it.view(), &mut rng()).unwrap();
        let targets = [59, 1].map(|seconds| {
            it.now += Duration::from_secs(seconds);
            target(&proposal, &[b.clone(), capacity("d")], &it)
        });
        assert_eq!(targets, [None, Some("d".into())]);
    }

    #[test]
    fn a_replica_leaves_a_full_disk_for_a_slow_node_if_there_is_no_other() {
        let mut it = Fixture::new();
        it.world.peer("b").condition = Condition::ShortOfDisk;
        let (proposal, slow) = (look(&it).unwrap(), NodeCapacity { condition: Condition::Slow, ..capacity("d") });
        assert_eq!(target(&proposal, &[slow.clone(), capacity("e")], &it).unwrap(), "e");
        assert_eq!(target(&proposal, &[slow], &it).unwrap(), "d");
    }

    #[test]
    fn a_low_load_moves_replicas_only_to_a_fuller_cool_node() {
        let mut it = Fixture::new();
        it.world.place("0", "def");
        it.run(5, 100, 0.1);
        assert!(look(&it).is_none(), "the load has not been low for long");
        it.run(10, 100, 0.1);
        let proposal = look(&it).unwrap();
        assert_eq!(proposal.explain(), "the load is low, and a can be done without");

        let node = |name, replicas, heat| NodeCapacity { replicas, steady_heat: Some(heat), ..capacity(name) };
        let answers = [node("a", 2, 0.1), node("d", 3, 0.1), node("e", 4, 0.6), node("f", 1, 0.1)];
        assert_eq!(target(&proposal, &answers, &it).unwrap(), "d");
        assert_eq!(target(&proposal, &[answers[0].clone(), answers[3].clone()], &it), None);

        let mut rebalancer = Rebalancer::default();
        assert!(rebalancer.try_begin(&proposal, &answers[1], &it.view()));
        it.run(2, 2_000, 0.2);
        assert!(rebalancer.should_abort(false, &it.load, &it.view()));
    }

    /// Bug 833.
    #[test]
    fn a_move_that_can_wait_passes_over_a_node_on_which_copies_have_failed() {
        let (mut it, mut rebalancer) = (Fixture::new(), Rebalancer::default());
        it.world.accounts = it.view().limits.consolidated_accounts / 2 + 1;
        it.run(11, 100, 0.1);
        (0..2).for_each(|_| rebalancer.note_failed_copy("d".into(), it.now));
        let proposal = rebalancer.look(&it.load, &it.world.shard(), &it.view(), &mut rng()).unwrap();
        let answers = [NodeCapacity { accounts: it.world.accounts * 2, ..capacity("a") }, capacity("d")];
        let targets = [59, 1].map(|seconds| {
            it.now += Duration::from_secs(seconds);
            target(&proposal, &answers, &it)
        });
        assert_eq!(targets, [None, Some("d".into())]);
    }

    #[test]
    fn a_node_over_the_cap_on_accounts_gives_a_replica_away() {
        let mut it = Fixture::new();
        it.world.accounts = it.view().limits.consolidated_accounts / 2 + 1;
        it.run(11, 100, 0.1);
        let proposal = look(&it).unwrap();
        assert_eq!(proposal.explain(), "a holds too many accounts to follow a rush");
        let source = NodeCapacity { accounts: it.world.accounts * 2, ..capacity("a") };
        let full = NodeCapacity { accounts: it.world.accounts, ..capacity("d") };
        assert_eq!(target(&proposal, &[source, full, capacity("e")], &it).unwrap(), "e");
    }
}
