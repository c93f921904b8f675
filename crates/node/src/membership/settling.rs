//! Moves a restored shard's group from the founder to its own nodes, while it is still empty.
//!
//! **Invariant:** a shard is not loaded while a voter's node says that it lacks the memory for all that it is to hold.
//!
//! The group grows and moves by the steps of any [repair](super::repair), so its voters are always as far apart as they must be.

use std::time::Duration;

use ledger::{LoadPlace, Loading};
use placement::{
    Need,
    targets::{first_home, new_member},
};
use wire::{Addr, Member, NodeCapacity, Roster};

use super::{
    repair::{Move, Repair, max_accounts_of, spares},
    survey::Survey,
    timeouts::{REPAIR_RETRY_INTERVAL, ZONES_JOIN_TIMEOUT},
};
use crate::{context::Placing, env::Env, group::Group};

/// A leader begins so many moves towards the shard's home for each voter. A node there may fail every one.
const MAX_MOVES_PER_VOTER: usize = 2;

#[derive(Default)]
pub(crate) struct Settling {
    /// How many nodes there are, and when this leader first saw so many.
    joined: (usize, Duration),
    has_all_nodes: bool,
    pub survey: Option<Survey>,
    next_survey: Duration,
    moves: usize,
    is_settled: bool,
}

impl Settling {
    /// Whether the nodes have all joined. A pause shows that too, since one may never come. It is longer while some are expected.
    pub fn has_all_nodes(&mut self, loading: &Loading, group: &Group, cx: &Placing) -> bool {
        let (nodes, env) = (cx.net.hints.node_records().len(), &*cx.net.env);
        if self.joined.0 != nodes {
            self.joined = (nodes, env.now);
        }
        let pause = match (loading.plan.nodes, group.consensus.roster().version == Roster::FIRST_VERSION) {
            (_, true) if nodes < env.full_voters().into() => patience(env),
            (Some(expected), _) if nodes >= expected as usize => Duration::ZERO,
            (Some(_), true) => patience(env),
            (Some(_), false) | (None, true) => ZONES_JOIN_TIMEOUT,
            (None, false) => Duration::ZERO,
        };
        self.has_all_nodes |= nodes >= env.min_voters().into() && env.now >= self.joined.1 + pause;
        self.has_all_nodes || self.may_load(loading)
    }

    /// Whether no node has joined for so long that the group should do with those that answer.
    pub fn has_waited(&self, env: &Env) -> bool {
        env.now >= self.joined.1 + patience(env)
    }

    pub fn may_load(&self, loading: &Loading) -> bool {
        self.is_settled || loading.next != LoadPlace::default()
    }

    pub fn tick(&mut self, repair: &mut Repair, group: &mut Group, cx: &mut Placing) {
        let Some(loading) = group.shard.loading().filter(|it| !self.may_load(it)) else { return };
        let (voters, now) = (&group.consensus.roster().voters, cx.net.env.now);
        let is_late = now >= self.joined.1 + ZONES_JOIN_TIMEOUT + cx.net.env.config.limits.replace_after;
        let (may_move, is_formed) = (repair.is_idle(group, cx), voters.len() >= cx.net.env.min_voters().into());
        if repair.is_moving() || !(may_move || is_formed && is_late) {
            self.survey = None;
            return;
        }
        let home = first_home(loading.plan.marker.prefix, &cx.view().0);
        if self.survey.is_none() && now >= self.next_survey {
            let mut asked = home.clone();
            for voter in voters.iter().filter(|_| is_late) {
                let (need, (view, rng)) = (need_in_place_of(voter, group, cx), cx.view());
                asked.extend(need.candidates(&view, rng));
            }
            self.survey = Some(Survey::of(asked, group, &mut cx.net));
        }
        let Some(survey) = self.survey.take_if(|survey| survey.is_complete()) else { return };
        self.next_survey = now + REPAIR_RETRY_INTERVAL;
        let spares = spares(&survey, group, cx.net.env).unwrap_or_default();
        let answers = survey.answers(cx.net.env).unwrap_or_default();
        let overfull = answers.iter().filter(|node| u128::from(node.accounts) > max_accounts_of(node, cx.net.env));
        let overfull = Vec::from_iter(overfull.map(|node| &node.addr));
        let may_go_home = self.moves < MAX_MOVES_PER_VOTER * voters.len();
        // The founder is overfull until the other groups have left it, so those that belong there wait.
        let is_better = |from: &Addr, to: &Addr| {
            may_go_home && !home.contains(from) && home.contains(to) || is_late && overfull.contains(&from)
        };
        let wanted = voters.iter().filter(|_| may_move).find_map(|voter| {
            let better = Vec::from_iter(spares.iter().filter(|node| is_better(&voter.addr, &node.addr)).cloned());
            move_of(voter, &better, group, cx)
        });
        self.is_settled = wanted.is_none() && voters.iter().all(|voter| !overfull.contains(&&voter.addr));
        if let Some(wanted) = wanted {
            self.moves += 1;
            repair.begin_move(wanted, group, cx);
        }
    }
}

/// How long a node that is expected is waited for.
fn patience(env: &Env) -> Duration {
    2 * env.config.limits.replace_after
}

fn move_of(voter: &Member, nodes: &[NodeCapacity], group: &Group, cx: &mut Placing) -> Option<Move> {
    let others = Vec::from_iter(nodes.iter().filter(|node| node.addr != voter.addr).cloned());
    let to = new_member(need_in_place_of(voter, group, cx).choose(&others)?.clone(), &mut cx.net.env.rng);
    Some(Move { from: voter.replica, to, reason: format!("the shard is to be loaded there, not on {}", voter.name) })
}

fn need_in_place_of(voter: &Member, group: &Group, cx: &mut Placing) -> Need {
    let staying = Vec::from_iter(group.consensus.roster().voters.iter().filter(|other| *other != voter));
    Need::replacement(&staying, group.shard.size(), &cx.view().0)
}
