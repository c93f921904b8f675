//! Feeds a leader's measurements to the `placement` crate, and carries out what that decides.
//!
//! There is no policy here. Splits and merges go to `planner`, moves to `repair`, and handovers to Raft.

use std::{hash::BuildHasher, time::Duration};

use ledger::Key;
use placement::{MoveProposal, Rebalancer, ScaleAction, Scaler, ShardLoad, SiblingLoad, leaders, targets::new_member};
use routing::Target;
#[expect(clippy::disallowed_types, reason = "among the recent reads, a collision only overwrites one slot")]
use rustc_hash::FxBuildHasher;
use wire::{Answer, PeerOp};

use crate::{
    context::{LeaderRpc, Placing},
    env::{Env, output::Caller},
    group::Group,
    handoff::{giver::Giver, planner::Planner},
    membership::{
        leadership::{archive_view, evacuate, group_view, hand_over, shard_view},
        repair::{Move, Repair, Shunned},
        survey::Survey,
    },
};

/// The parts of a leader that carry out what the policy decides.
pub(super) struct Executors<'a> {
    pub planner: &'a mut Planner,
    pub giver: &'a mut Option<Giver>,
    pub repair: &'a mut Repair,
}

/// The policy's state for one shard.
pub(super) struct Placement {
    pub load: ShardLoad,
    scaler: Scaler,
    rebalancer: Rebalancer,
    /// A move that waits for its survey.
    proposed_move: Option<(MoveProposal, Survey)>,
}

impl Placement {
    pub fn new(group: &Group, env: &mut Env) -> Placement {
        let load = ShardLoad::new(&shard_view(group), env.now, &mut env.rng);
        Placement { load, scaler: Scaler::default(), rebalancer: Rebalancer::default(), proposed_move: None }
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        self.proposed_move.as_mut().map(|(_, survey)| survey)
    }

    /// Every attempt at a read carries the same id, unless it took a detour, which a first attempt seldom does.
    /// What a gateway relays comes through the overlay, and is a first attempt.
    pub fn count_read(&mut self, key: Key, caller: &Caller) {
        self.load.count_read(key, FxBuildHasher.hash_one(caller));
    }

    /// The answer to a sibling that is considering a merge.
    pub fn report_load(&self, group: &Group, cx: &mut Placing) -> Answer {
        let is_in_handoff = group.shard.giving().is_some() || group.shard.taking().is_some();
        let load = SiblingLoad::measure(&self.load, is_in_handoff, &shard_view(group), &cx.view().0);
        let SiblingLoad { marker, peak_ops, heat, accounts, is_at_rest } =
            load.expect("a request reached a shard that has no marker");
        Answer::Load { marker, peak_ops, heat, accounts, is_at_rest }
    }

    /// Proposes a move, surveys the nodes that might take it, and returns it once it may begin.
    fn next_move(&mut self, shunned: &mut Shunned, group: &Group, cx: &mut Placing) -> Option<Move> {
        let shard = shard_view(group);
        let Some((proposal, survey)) = &self.proposed_move else {
            let (view, rng) = cx.view();
            let proposal = self.rebalancer.look(&self.load, &shard, &view, rng)?;
            let survey = Survey::of(proposal.candidates.clone(), group, &mut cx.net);
            self.proposed_move = Some((proposal, survey));
            return None;
        };
        let answers = survey.answers(cx.net.env)?;
        let (view, rng) = cx.view();
        let target = survey.conclude(shunned.choose(answers, |answers| proposal.target(answers, &view)).ok_or(()))?;
        let (proposal, _) = self.proposed_move.take()?;
        let target = target.ok().filter(|target| self.rebalancer.try_begin(&proposal, target, &view))?;
        Some(Move { from: proposal.from.replica, to: new_member(target, rng), reason: proposal.explain() })
    }

    /// `proposals` is the number of commands on their way through the log.
    pub fn tick(
        &mut self,
        Executors { planner, giver, repair }: Executors,
        proposals: usize,
        callers_wait: Duration,
        group: &mut Group,
        cx: &mut Placing,
    ) {
        if !group.consensus.is_overruled() {
            self.review_moves(planner, repair, group, cx);
        }
        let archive = archive_view(group, cx);
        evacuate(group, cx);

        let Placement { load, scaler, .. } = self;
        // Requests that wait in callers' pauses and in sockets are open too. Little's law gives their number.
        let open_requests = proposals + (load.ops() as f32 * callers_wait.as_secs_f32()) as usize;
        let (view, rng) = cx.view();
        if let Some(giver) = giver.as_mut().filter(|_| placement::is_split_urgent(load, &view)) {
            giver.make_urgent();
        }
        // The node's total is from before the new sample, so this shard's part of it must be too.
        let other_load = view.load.leader_load.saturating_sub(load.leader_load());
        if !load.tick(open_requests, &shard_view(group), &view, rng) {
            return;
        }
        if let Some(giver) = giver.as_mut().filter(|giver| scaler.should_abort(giver.handoff(), load, &view)) {
            giver.withdraw("the load has come back");
        }
        if !planner.is_idle(group) || group.consensus.is_overruled() {
            return;
        }
        match scaler.review(load, &shard_view(group), &view) {
            Some(ScaleAction::Begin(plan)) => return planner.plan(plan, group, cx),
            Some(ScaleAction::Wait) => return,
            Some(ScaleAction::AskSibling(sibling)) => {
                group.call(PeerOp::Load(sibling.first()), Target::Owner, LeaderRpc::SiblingLoad, &mut cx.net);
            }
            None => {}
        }
        let replication = group_view(group, cx.net.env);
        // An election without a voter may wait for the archive. That is worth it only once the voter is known to be out.
        let is_brief = replication.voters.iter().all(|voter| voter.is_responsive)
            || group.consensus.crew().is_some() && archive.is_reached;
        let (view, rng) = cx.view();
        if is_brief
            && let Some(handover) = leaders::balance(load.leader_load(), other_load, &replication, archive, &view, rng)
        {
            hand_over(handover, group, cx);
        }
    }

    pub fn sibling_answered(&mut self, answer: Answer, planner: &mut Planner, group: &Group, cx: &mut Placing) {
        let sibling = match answer {
            Answer::Load { marker, peak_ops, heat, accounts, is_at_rest } if planner.is_idle(group) => {
                Some(SiblingLoad { marker, peak_ops, heat, accounts, is_at_rest })
            }
            _ => None,
        };
        let Placement { load, scaler, .. } = self;
        if let Some(plan) = scaler.sibling_answered(sibling, load, &shard_view(group), &cx.view().0) {
            planner.plan(plan, group, cx);
        }
    }

    fn review_moves(&mut self, planner: &Planner, repair: &mut Repair, group: &mut Group, cx: &mut Placing) {
        let Placement { load, scaler, rebalancer, .. } = self;
        repair.failed_on.take().into_iter().for_each(|node| rebalancer.note_failed_copy(node, cx.net.env.now));
        let is_giving = group.shard.giving().is_some();
        if is_giving {
            scaler.reset();
        }
        if repair.is_moving() && rebalancer.should_abort(is_giving, load, &cx.view().0) {
            repair.abandon_move();
        }
        if !planner.is_idle(group) || !repair.is_idle(group, cx) {
            // A survey would go stale while the group does something else.
            self.proposed_move = None;
        } else if let Some(wanted) = self.next_move(&mut repair.shunned, group, cx) {
            repair.begin_move(wanted, group, cx);
        }
    }
}
