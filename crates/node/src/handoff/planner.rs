//! Turns a plan to split or merge, an operator's or the `placement` crate's, into a `Begin`.
//! Its checks only give a good reason early: the ledger makes them again when it applies the entry.

use bytes::Bytes;
use ledger::{GroupId, Handoff, Marker, Receiver, Refusal, Step};
use placement::{
    Constraints, NewGroup, Reshard, ReshardPlan, View,
    params::HOME_TIMEOUT,
    targets::{Suspects, new_member},
};
use rand::Rng;
use wire::{AdminOp, Answer, Intent, Member, NodeCapacity, Op, Roster, Unavailable};

use crate::{
    context::{PendingRequest, Placing},
    env::wal::encode,
    group::Group,
    membership::survey::Survey,
};

#[derive(Default)]
pub(crate) struct Planner {
    plan: Option<Plan>,
    /// Operators' requests. They are answered once both groups have taken up the handoff, or it has failed.
    operators: Vec<PendingRequest>,
    pub suspects: Suspects,
}

struct Plan {
    giver: Marker,
    reason: String,
    state: State,
}

enum State {
    /// `new_group` is for a split.
    Placing {
        reshard: Reshard,
        constraints: Constraints,
        new_group: Option<NewGroup>,
        survey: Survey,
    },
    Decided {
        receiver: Receiver,
        address: Bytes,
    },
    Proposed(Handoff),
}

impl Plan {
    fn is_split(&self) -> bool {
        match self.state {
            State::Placing { reshard, .. } => matches!(reshard, Reshard::Split),
            State::Decided { receiver, .. } | State::Proposed(Handoff { receiver, .. }) => {
                matches!(receiver, Receiver::New(_))
            }
        }
    }
}

impl Planner {
    pub fn is_idle(&self, group: &Group) -> bool {
        self.plan.is_none() && group.shard.giving().is_none() && group.shard.taking().is_none()
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        if let State::Placing { survey, .. } = &mut self.plan.as_mut()?.state { Some(survey) } else { None }
    }

    pub fn open_requests(&self) -> usize {
        self.operators.len()
    }

    pub fn into_requests(self) -> Vec<PendingRequest> {
        self.operators
    }

    /// Takes an operator's request to split or merge. A repeat for the handoff under way is not an error, since the
    /// first answer may have been lost.
    pub fn request(&mut self, request: PendingRequest, group: &Group, cx: &mut Placing) {
        let giving = group.shard.giving().map(|giving| giving.handoff());
        let marker = giving.map(|handoff| handoff.giver).or(group.shard.marker());
        let prefix = marker.expect("a request reached a shard that has no marker").prefix;
        let is_split = matches!(request.op, Op::Admin(AdminOp::Split(_)));
        let is_under_way =
            self.plan.as_ref().map(Plan::is_split).or(giving.map(|handoff| handoff.is_split())) == Some(is_split);
        let beside = prefix.sibling().and_then(|sibling| cx.net.hints.routes().get(sibling.first()));
        let sibling = beside.filter(|route| Some(route.marker.prefix) == prefix.sibling());
        let reshard = match request.op {
            Op::Admin(AdminOp::Split(named)) if named != prefix => {
                Err(format!("no shard has the prefix \"{named}\"; its first key is in \"{prefix}\""))
            }
            Op::Admin(AdminOp::Merge(named)) if named.parent().is_none() => {
                Err("the prefix \"\" has no sibling to merge with".into())
            }
            Op::Admin(AdminOp::Merge(named)) if named.parent() != prefix.parent() => {
                Err(format!("\"{named}\" and its sibling are not both shards; there is a shard \"{prefix}\""))
            }
            _ if is_under_way => {
                if let (None, Some(handoff)) = (&self.plan, giving) {
                    self.plan =
                        Some(Plan { giver: handoff.giver, reason: String::new(), state: State::Proposed(handoff) });
                }
                return self.operators.push(request);
            }
            _ if !self.is_idle(group) => Err(Refusal::Busy.to_string()),
            Op::Admin(AdminOp::Split(_)) if prefix.depth() >= cx.net.env.cluster_config().max_depth => {
                Err(Refusal::TooDeep.to_string())
            }
            Op::Admin(AdminOp::Split(_)) => Ok(Reshard::Split),
            // After a restart this node may not have the sibling's route yet. That does not mean that the sibling is
            // split.
            _ if beside.is_none_or(|route| route.marker.prefix.depth() < prefix.depth()) => {
                return cx.net.env.output.answer(request.caller, Answer::Retry(Unavailable::NoOwner));
            }
            _ => sibling
                .map(|route| Reshard::Merge(route.marker))
                .ok_or(format!("the sibling of \"{prefix}\" is split; merge its parts first")),
        };
        match reshard {
            Ok(reshard) => {
                let plan = ReshardPlan { reshard, constraints: Constraints::NONE, reason: "an operator asked".into() };
                self.plan(plan, group, cx);
                self.operators.push(request);
            }
            Err(reason) => cx.net.env.output.answer(request.caller, Answer::Conflict(reason)),
        }
    }

    /// Starts work on a plan. The planner must be [idle](Planner::is_idle).
    pub fn plan(&mut self, plan: ReshardPlan, group: &Group, cx: &mut Placing) {
        let ReshardPlan { reshard, constraints, reason } = plan;
        let Some(giver) = group.shard.marker() else { return };
        let state = match reshard {
            Reshard::Split => {
                let Some([_, half]) = giver.prefix.halves() else { return };
                // A group that has yet to grow may lack the machines for that, so its half gets no more voters than it has.
                let voters = group.consensus.roster().new_voters().count() as u8;
                let spread = cx.net.hints.zones.spread(voters.max(cx.net.env.min_voters()).min(cx.net.env.replicas()));
                let (view, rng) = cx.view();
                let new_group = NewGroup::new(half, &View { spread, ..view }, rng);
                let survey = Survey::of(new_group.candidates(), group, &mut cx.net);
                State::Placing { reshard, constraints, new_group: Some(new_group), survey }
            }
            Reshard::Merge(sibling) if constraints == Constraints::NONE => {
                State::Decided { receiver: Receiver::Sibling(sibling), address: Bytes::new() }
            }
            Reshard::Merge(sibling) => {
                let route = cx.net.hints.routes().get(sibling.prefix.first());
                let nodes = route.iter().flat_map(|route| &route.roster.voters).map(|voter| voter.addr.clone());
                State::Placing {
                    reshard,
                    constraints,
                    new_group: None,
                    survey: Survey::of(nodes.collect(), group, &mut cx.net),
                }
            }
        };
        self.plan = Some(Plan { giver, reason, state });
    }

    /// Returns the `Begin` step once it is ready and no other step is in flight, unless it `must_wait`. After that, `consent`
    /// says whether the receiver has agreed.
    pub fn advance(
        &mut self,
        consent: Option<Result<(), &str>>,
        has_step: bool,
        must_wait: bool,
        group: &Group,
        cx: &mut Placing,
    ) -> Option<Step> {
        if group.shard.giving().is_some_and(|giving| giving.is_sealed()) {
            self.suspects = Suspects::default();
        }
        let plan = self.plan.as_mut()?;
        let outcome = match &mut plan.state {
            &mut State::Placing { reshard, constraints, ref mut new_group, ref mut survey } => {
                let answers = survey.answers(cx.net.env)?;
                // A round of splits spreads evenly only if each new shard is placed at its home (see `placement::copysets`).
                // Those nodes may answer last, since they need new connections.
                let awaits_home = new_group.as_ref().is_some_and(|it| !it.has_home_answered(answers));
                if awaits_home && !survey.has_waited(HOME_TIMEOUT, cx.net.env) {
                    return None;
                }
                let (givers, accounts) = (answers.iter().filter(|node| is_member(node, group)), group.shard.size());
                let check =
                    |receivers: &[NodeCapacity]| constraints.check(reshard, accounts, givers.clone(), receivers);
                let choice = match new_group {
                    Some(new_group) => {
                        let is_going = |it: &&Member| {
                            !group.is_responsive(it, cx.net.env) || cx.net.hints.intent(&it.addr) != Intent::Serve
                        };
                        let silent = group.consensus.roster().voters.iter().filter(is_going);
                        new_group.set_silent(
                            silent.map(|it| Member { domain: cx.net.hints.domain_of(it).clone(), ..it.clone() }),
                        );
                        new_group.choose(accounts / 2, answers, &self.suspects, |nodes| check(nodes).is_ok())
                    }
                    None => Ok(answers.iter().filter(|node| !is_member(node, group)).cloned().collect()),
                };
                if let Some(new_group) = new_group.as_mut().filter(|_| choice.is_err())
                    && new_group.widen()
                {
                    *survey = Survey::of(new_group.candidates(), group, &mut cx.net);
                    return None;
                }
                let receivers = survey.conclude(choice)?;
                let checked = receivers.and_then(|nodes| check(&nodes).map(|()| nodes).map_err(String::from));
                match checked {
                    Ok(receivers) => {
                        let absent = new_group.as_ref().map_or_else(Vec::new, |it| it.placeholders(answers));
                        plan.state = decide(reshard, receivers, &absent, group, cx);
                        cx.net.env.wake_by(cx.net.env.now);
                        return None;
                    }
                    Err(reason) => Err(reason),
                }
            }
            _ if has_step && consent.is_none() => return None,
            State::Decided { .. } if must_wait => return None,
            State::Decided { receiver, address } => {
                let (handoff, address) = (Handoff { giver: plan.giver, receiver: *receiver }, address.clone());
                let action = if handoff.is_split() { "split" } else { "merge" };
                cx.net.decided(group.id, format!("{action} {:?}: {}", plan.giver.prefix, plan.reason));
                cx.net.env.metrics.explain(handoff, &plan.reason, cx.net.env.now);
                plan.state = State::Proposed(handoff);
                return Some(Step::Begin { handoff, address });
            }
            State::Proposed(handoff) => match consent {
                Some(Ok(())) => Ok(*handoff),
                Some(Err(reason)) => Err(format!("the receiver refused: {reason}")),
                None if group.shard.giving().is_some() => return None,
                None => Err("the shard became busy, or the receiver did not answer".into()),
            },
        };
        self.plan = None;
        let answer = outcome.map_or_else(Answer::Conflict, |handoff| Answer::Begun(Box::new(handoff)));
        self.operators.drain(..).for_each(|request| cx.net.env.output.answer(request.caller, answer.clone()));
        None
    }
}

fn is_member(node: &NodeCapacity, group: &Group) -> bool {
    group.consensus.roster().voters.iter().any(|voter| voter.addr == node.addr)
}

fn decide(reshard: Reshard, chosen: Vec<NodeCapacity>, absent: &[&Member], giver: &Group, cx: &mut Placing) -> State {
    match reshard {
        Reshard::Merge(sibling) => State::Decided { receiver: Receiver::Sibling(sibling), address: Bytes::new() },
        Reshard::Split => {
            let mut voters = Vec::from_iter(chosen.into_iter().map(|node| new_member(node, &mut cx.net.env.rng)));
            let group = GroupId(cx.net.env.rng.random());
            voters
                .extend(absent.iter().map(|voter| voter.placeholder_in(group, giver.consensus.last_known_boot(voter))));
            State::Decided { receiver: Receiver::New(group), address: encode(&Roster::of(voters)).into() }
        }
    }
}
