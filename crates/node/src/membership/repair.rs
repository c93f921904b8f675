//! Keeps a group at full strength: replaces the members that are lost, and those that placement wants moved.
//!
//! **Invariant:** a repair never makes a group depend on more than it did. A replacement joins as a learner under a
//! new id. Once it has caught up it takes the lost voter's place through Raft's joint consensus, so the sound
//! voters remain a quorum by themselves throughout. Each step is chosen from the roster as it stands, so a new
//! leader simply carries on.
//!
//! A move takes the same steps, but only while every voter answers. It gives way to a repair, and a new leader, who
//! knows nothing of it, removes its learner.
//!
//! A voter whose node has had a termination notice is replaced as urgently as a lost one: at once, in any handoff, and whoever else
//! is silent, since the group is about to do without it anyway. It votes until then. Only a repair that has a place goes first.
//! So is a voter that answers, but whose copies keep failing, as they do when its disk has no room for them.
//!
//! A split's new group is repaired too, since its giver may be away for any time after the seal. It is never moved.
//!
//! When the policy asks for another number of voters, a group gains or loses them all through one joint roster, since one zone may
//! hold half of any number in between. It keeps no learner for that unless it has places for all. It loses voters only while all that
//! it is to keep are sound, and have answered since the leader learnt of the policy. A new cluster's first group grows by one at a time.
//! A restored shard does not, since two voters could not replace either, and a large restore always has some shard at that stage.
//! If it has long found too few places, it begins with a majority of its voters, and gains the others as their nodes come.
//!
//! A learner whose copy has failed, or keeps coming too late for the log, would start from nothing again. So it is given up,
//! and another node is tried first.
//! So is one that stays behind, unless the group is short of a voter and has no other node left to try.
//!
//! A copy that goes on is never begun again for being slow. Once the shard has outgrown it, it gives way only to another
//! node that has answered, and could take its place. In a repair the same holds for a learner that stays behind.
//!
//! A repair waits for a place that the [`Spread`] admits, however long a zone is out. Both halves of a joint roster keep to it.
//!
//! A repair waits for a node that has the memory. A node whose room other groups have taken since it answered refuses its learner.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use placement::{
    Need, View, ZoneReturn,
    node_load::accounts_that_fit,
    targets::{first_home, new_member},
};
use wire::{Addr, Birth, Create, Format, Intent, Joint, Member, NodeCapacity, PeerMessage, ReplicaId, Roster, Spread};

use super::{
    leadership::abdicate,
    learner::{Learner, MAX_COPIES},
    survey::Survey,
    timeouts::{REPAIR_RETRY_INTERVAL, ZONE_PROBE_DELAY, ZONE_RETRY_INTERVAL, ZONES_JOIN_TIMEOUT},
};
use crate::{cluster::gossip::Hints, context::Placing, env::Env, flow::budget::Priority, group::Group};

/// Each time that a node has been given up, a copy is allowed this many times as long before it gives way to that node, or
/// that node's gives way to another. So spares that are all slow do not take turns for ever.
const PATIENCE_GROWTH: u64 = 8;

/// A sound voter, and the replica that is to take its place.
pub(crate) struct Move {
    pub from: ReplicaId,
    pub to: Member,
    pub reason: String,
}

/// What a group needs, by its present roster.
struct Goal<'a> {
    spread: Spread,
    /// The voters that stay.
    kept: Vec<&'a Member>,
    /// Whether it has too few sound voters.
    is_short: bool,
    departing: Vec<ReplicaId>,
    /// How many learners are promoted together, if any is.
    vacancies: usize,
}

impl Goal<'_> {
    fn admits(&self, learner: &Member, others: &[&Member], hints: &Hints) -> bool {
        self.spread.admits(hints.domain_of(learner), others.iter().map(|it| hints.domain_of(it)))
    }
}

/// What a learner is for.
struct Purpose<'a> {
    /// The voter that it relieves, unless it stands for a lost one or makes the group larger.
    moved: Option<ReplicaId>,
    staying: Vec<&'a Member>,
    /// It is false in a move, which the group can do without.
    is_needed: bool,
}

/// The nodes of the learners that have been given up since the last promotion.
#[derive(Default)]
pub(crate) struct Shunned(Vec<Addr>);

impl Shunned {
    /// Makes a choice among the other nodes. If there is none, every node gets another chance, and only the one
    /// that is chosen stays on the list.
    pub fn choose(
        &mut self,
        answers: &[NodeCapacity],
        choose: impl Fn(&[NodeCapacity]) -> Option<NodeCapacity>,
    ) -> Option<NodeCapacity> {
        let others = Vec::from_iter(answers.iter().filter(|node| !self.0.contains(&node.addr)).cloned());
        choose(&others).or_else(|| choose(answers).inspect(|node| self.0 = vec![node.addr.clone()]))
    }
}

#[derive(Default)]
pub(crate) struct Repair {
    learners: BTreeMap<ReplicaId, Learner>,
    /// For each voter, how many copies have failed since its log last grew, and where that log ends.
    failed_copies: BTreeMap<ReplicaId, (u32, u64)>,
    /// How often each node's learner has been given up since the last promotion.
    given_up: BTreeMap<Addr, u32>,
    pub shunned: Shunned,
    /// The node of the last learner whose copy has failed, until placement has heard of that.
    pub failed_on: Option<Addr>,
    /// When each member last said that it will not follow.
    refusals: BTreeMap<ReplicaId, Duration>,
    survey: Option<(Survey, Need)>,
    moving: Option<Move>,
    next_attempt: Duration,
    roster_version: u64,
    zone_return: ZoneReturn,
    next_survey: Duration,
    /// The surveys that have found no place since the last promotion. Each is for the next of the voters that need one.
    failed_surveys: usize,
    /// Whether some voter is [departing](Repair::departing).
    has_deadline: bool,
    /// While the group grows from its founder: how many nodes there are, and when the last of them joined.
    joined: (usize, Duration),
    /// When this leader found that the group has more voters than the policy asks for.
    surplus_since: Option<Duration>,
    /// Whether a restored shard that finds too few places has waited long enough for more nodes.
    pub may_form_short: bool,
}

impl Repair {
    /// Whether it is choosing a node for a replica.
    pub fn is_choosing(&self) -> bool {
        self.survey.is_some()
    }

    pub fn survey(&mut self) -> Option<&mut Survey> {
        self.survey.as_mut().map(|(survey, _)| survey)
    }

    pub fn is_moving(&self) -> bool {
        self.moving.is_some()
    }

    /// During a move the group still has all its voters.
    pub fn copy_priority(&self) -> Priority {
        match self.moving {
            _ if self.has_deadline => Priority::Urgent,
            Some(_) => Priority::Low,
            None => Priority::High,
        }
    }

    /// Whether the group has just the voters that it should, and all of them answer and can stay.
    pub fn is_idle(&self, group: &Group, cx: &Placing) -> bool {
        let (roster, env) = (group.consensus.roster(), &*cx.net.env);
        roster.members().count() == env.replicas().into()
            && roster.learners.is_empty()
            && roster.joint.is_none()
            && group.consensus.can_change_roster()
            && group.shard.marker().is_some()
            && all_answer(group, env)
            && self.departing(group, cx.net.hints, env).is_empty()
    }

    /// Gives up the move. Its learner will be removed, unless it has already been promoted.
    pub fn abandon_move(&mut self) {
        self.moving = None;
    }

    /// Begins a move by adding its learner. The group must be [idle](Repair::is_idle).
    pub fn begin_move(&mut self, wanted: Move, group: &mut Group, cx: &mut Placing) {
        let roster = group.consensus.roster();
        let roster = Roster { version: roster.version + 1, learners: vec![wanted.to.clone()], ..roster.clone() };
        cx.net.decided(group.id, format!("add a learner on {}: {}", wanted.to.name, wanted.reason));
        group.consensus.propose_roster(&roster);
        cx.load.copies += 1;
        self.moving = Some(wanted);
    }

    pub fn refused_by(&mut self, member: ReplicaId, env: &Env) {
        self.refusals.insert(member, env.now);
    }

    fn learner(&mut self, member: ReplicaId, group: &Group) -> Option<&mut Learner> {
        let is_learner = group.consensus.roster().learners.iter().any(|learner| learner.replica == member);
        is_learner.then(|| self.learners.entry(member).or_default())
    }

    pub fn copy_failed(&mut self, member: ReplicaId, group: &Group) {
        if let Some(learner) = self.learner(member, group) {
            learner.has_failed_copy = true;
            self.failed_on = group.consensus.roster().member(member).map(|it| it.addr.clone());
        } else if group.consensus.roster().member(member).is_some() {
            self.failed_copies.entry(member).or_insert((0, group.consensus.progress(member).matched)).0 += 1;
        }
    }

    pub fn copy_began(&mut self, member: ReplicaId, group: &Group) {
        if let Some(learner) = self.learner(member, group) {
            learner.copies += 1;
        }
    }

    pub fn copy_goes_on(&mut self, member: ReplicaId, times_outgrown: u64, group: &Group) {
        if let Some(learner) = self.learner(member, group) {
            learner.times_outgrown = times_outgrown;
        }
    }

    pub fn tick(&mut self, group: &mut Group, cx: &mut Placing) {
        self.learners.retain(|&id, _| group.consensus.roster().learners.iter().any(|it| it.replica == id));
        self.refusals.retain(|&member, _| group.consensus.roster().member(member).is_some());
        self.failed_copies.retain(|&voter, &mut (_, matched)| {
            group.consensus.roster().member(voter).is_some() && group.consensus.progress(voter).matched == matched
        });
        // A learner is invited at once: until it exists, its node tells others that it has room.
        let version = group.consensus.roster().version;
        let may_retry =
            std::mem::replace(&mut self.roster_version, version) != version || cx.net.env.now >= self.next_attempt;
        if may_retry {
            self.next_attempt = cx.net.env.now + REPAIR_RETRY_INTERVAL;
            invite(group, cx.net.env);
        }
        // A founder looks for nodes while it claims its founding, and keeps their answers until it has.
        let awaits_claim = group.consensus.awaits_claim(cx.net.env);
        if !group.consensus.can_change_roster() || must_keep_first_members(group) || awaits_claim && self.is_choosing()
        {
            return;
        }
        let has_ended = |it: &mut Move| !group.consensus.roster().learners.contains(&it.to);
        self.moving.take_if(has_ended);
        // This leader is the voter being replaced: it is moving, or it was thought lost and then won an election. A
        // leader never removes itself, so it leaves that to its successor.
        if group.consensus.roster().is_leaving(group.consensus.id()) && !group.consensus.leads_alone() {
            return abdicate("it is being replaced", group, cx);
        }
        if let Some((mut roster, reason)) = self.next_roster(may_retry, group, cx)
            && group.consensus.keeps_crew(&roster)
            && !awaits_claim
        {
            roster.version += 1;
            self.survey = None;
            cx.net.decided(group.id, reason);
            group.consensus.propose_roster(&roster);
        }
    }

    fn is_lost(&self, member: &Member, group: &Group, env: &Env) -> bool {
        let is_absent =
            group.consensus.absence(member.replica, env) > env.config.limits.replace_after || is_unmade(member, group);
        // A new group's voter that refuses makes the giver abort, if it still can. It is replaced only once it is absent too.
        let may_abort = group.shard.marker().is_none() && group.consensus.roster().voters.contains(member);
        is_absent && !group.is_responsive(member, env) || !may_abort && self.has_refused(member, group, env)
    }

    /// Whether its node has said that it will not follow, and it has not answered since.
    fn has_refused(&self, member: &Member, group: &Group, env: &Env) -> bool {
        let silence = group.consensus.silence(member.replica, env);
        self.refusals.get(&member.replica).is_some_and(|&at| env.now - at < silence)
            && !group.is_responsive(member, env)
    }

    pub fn is_refused_by_a_voter(&self, group: &Group, env: &Env) -> bool {
        group.consensus.roster().voters.iter().any(|voter| self.has_refused(voter, group, env))
    }

    /// Whether the learner is so slow that its copy is worth less than a fresh start on this node. That takes more, the
    /// more often either node has been given up.
    fn should_yield(&self, learner: &Member, to: &Addr) -> bool {
        let seen = &self.learners[&learner.replica];
        let given_up = [&learner.addr, to].map(|node| self.given_up.get(node).copied().unwrap_or(0));
        given_up.into_iter().all(|times| seen.times_outgrown >= PATIENCE_GROWTH.saturating_pow(times))
            || seen.stays_behind() && [&learner.addr, to].iter().all(|node| !self.shunned.0.contains(node))
    }

    /// Looks for a node that a slow learner should yield to, beside the voters that are `staying`. None until that is known.
    fn find_rival(
        &mut self,
        learner: &Member,
        staying: &[&Member],
        may_ask: bool,
        group: &Group,
        cx: &mut Placing,
    ) -> Option<Result<Addr, ()>> {
        if self.survey.is_none() && may_ask {
            self.survey_spares(staying, group, cx);
        }
        let (survey, need) = self.survey.as_ref()?;
        let moved = self.moving.as_ref().and_then(|it| group.consensus.roster().member(it.from));
        let is_other = |node: &Addr| *node != learner.addr && moved.is_none_or(|voter| voter.addr != *node);
        let is_rival = |node: &&NodeCapacity| is_other(&node.addr) && self.should_yield(learner, &node.addr);
        let rivals = Vec::from_iter(spares(survey, group, cx.net.env)?.iter().filter(is_rival).cloned());
        let rival = survey.conclude(need.choose(&rivals).map(|node| node.addr.clone()).ok_or(()))?;
        self.survey = None;
        Some(rival)
    }

    fn give_up(&mut self, learner: &Member) {
        self.shunned.0.push(learner.addr.clone());
        *self.given_up.entry(learner.addr.clone()).or_default() += 1;
    }

    /// Nodes that are started together join in any order, so a founder's groups do not take the first zones for all.
    fn spread(&mut self, group: &Group, cx: &Placing) -> Spread {
        let (env, hints) = (&*cx.net.env, cx.net.hints);
        let voters = &group.consensus.roster().voters;
        let is_formed = voters.len() >= env.min_voters().into();
        // A group is mended before it grows, by the rule for its present size.
        let must_mend = is_formed && voters.iter().any(|it| self.is_lost(it, group, env) || self.must_go(it, hints));
        // So is one that is to shrink, while it lacks the sound voters that it would keep.
        let sound = voters.iter().filter(|it| !self.is_lost(it, group, env)).map(|it| hints.domain_of(it));
        let keeps_size = must_mend && hints.zones.spread(env.replicas()).places(sound) < env.replicas().into();
        let replicas = if keeps_size { voters.len() as u8 } else { env.replicas() };
        if self.joined.0 != hints.node_records().len() {
            self.joined = (hints.node_records().len(), env.now);
        }
        let expects_zones =
            !is_formed && env.config.domain.zone().is_some() && env.now < self.joined.1 + ZONES_JOIN_TIMEOUT;
        Spread::new(replicas, hints.zones.count().max(if expects_zones { Spread::MIN_ZONES } else { 0 }))
    }

    /// In a zone, a replica goes back to the node that lost it, since all others there may have lost theirs too.
    fn survey_spares(&mut self, staying: &[&Member], group: &Group, cx: &mut Placing) {
        let spread = self.spread(group, cx);
        let (view, rng) = cx.view();
        let view = View { spread, ..view };
        let mut need = Need::replacement(staying, group.shard.size(), &view);
        let lost = group.consensus.roster().voters.iter().filter(|it| !staying.contains(it) && !is_unmade(it, group));
        let zoned = lost.filter(|voter| voter.present_domain(view.records).zone().is_some());
        need.prefer(zoned.map(|voter| voter.addr.clone()).collect());
        need.prefer(group.shard.loading().map_or_else(Vec::new, |it| first_home(it.plan.marker.prefix, &view)));
        self.survey = Some((Survey::of(need.candidates(&view, rng), group, &mut cx.net), need));
    }

    fn next_roster(&mut self, may_place: bool, group: &Group, cx: &mut Placing) -> Option<(Roster, String)> {
        let (roster, spread) = (group.consensus.roster(), self.spread(group, cx));
        if roster.is_leaving(group.consensus.id()) {
            return Some(take_back_joint(roster));
        } else if roster.joint.is_some() {
            return Some(end_joint(roster));
        }
        let (env, wanted) = (&*cx.net.env, spread.replicas);
        let mut sound = Vec::from_iter(roster.voters.iter().filter(|voter| !self.is_lost(voter, group, env)));
        if roster.voters.len() > wanted {
            sound = voters_to_keep(sound, spread, self, group, cx);
        }
        let is_short = sound.len() < wanted;
        // While the first group grows, a newcomer takes nobody's place, and so not a lost voter's machine either.
        let kept = if roster.voters.len() < wanted { roster.voters.iter().collect() } else { sound };
        let (voters, formed) = (roster.voters.len(), usize::from(env.min_voters()));
        let vacancies = match group.shard.loading() {
            _ if voters >= formed => wanted.saturating_sub(voters).max(1),
            Some(_) if self.may_form_short && self.failed_surveys > 0 => formed - voters,
            Some(_) => usize::from(env.full_voters()) - voters,
            None => 1,
        };
        let goal = Goal { spread, kept, is_short, departing: self.departing(group, cx.net.hints, env), vacancies };
        self.has_deadline = !goal.departing.is_empty();
        self.moving.take_if(|_| self.has_deadline);

        if let Some(removal) = self.remove_learner(&goal, group, cx) {
            Some(removal)
        } else if roster.learners.len() == vacancies {
            self.advance_learners(&goal, may_place, group, cx)
        } else {
            self.shrink(&goal, group, cx.net.env).or_else(|| self.add_learners(goal, may_place, group, cx))
        }
    }

    /// Why the group has this learner, if it has a reason.
    fn purpose<'a>(&self, learner: &Member, goal: &Goal<'a>, roster: &'a Roster, hints: &Hints) -> Option<Purpose<'a>> {
        let fits = |staying: &[&Member]| goal.admits(learner, staying, hints);
        let is_repair = goal.is_short && fits(&goal.kept);
        let relieved = goal.departing.iter().copied().find(|&voter| !is_repair && fits(&beside(voter, roster)));
        let moved = relieved.or(self.moving.as_ref().map(|it| it.from).filter(|_| !goal.is_short));
        let staying = moved.map_or_else(|| goal.kept.clone(), |moved| beside(moved, roster));
        let is_needed = goal.is_short || relieved.is_some();
        (goal.is_short || moved.is_some()).then_some(Purpose { moved, staying, is_needed })
    }

    fn remove_learner(&mut self, goal: &Goal, group: &Group, cx: &Placing) -> Option<(Roster, String)> {
        let (roster, env) = (group.consensus.roster(), &*cx.net.env);
        // If some must go, those that are furthest on stay.
        let mut learners = Vec::from_iter(&roster.learners);
        learners
            .sort_by_key(|it| Reverse((group.is_responsive(it, env), group.consensus.progress(it.replica).matched)));
        learners.iter().enumerate().find_map(|(place, &learner)| {
            let purpose = self.purpose(learner, goal, roster, cx.net.hints).filter(|it| {
                let others = Vec::from_iter(it.staying.iter().chain(&learners[..place]).copied());
                place < goal.vacancies && goal.admits(learner, &others, cx.net.hints)
            });
            let Some(purpose) = purpose else { return Some(remove(learner, "it is replaced or not needed", roster)) };
            // Its operator may have been told that it is empty, while this learner's entry was not applied yet.
            if cx.net.hints.intent(&learner.addr) != Intent::Serve {
                return Some(remove(learner, "its node has been drained, released or removed", roster));
            }
            let seen = self.learners.entry(learner.replica).or_default();
            let is_too_slow = !purpose.is_needed && seen.stays_behind();
            (is_too_slow || seen.is_stuck(learner, group, env) || self.is_lost(learner, group, env)).then(|| {
                self.give_up(learner);
                remove(learner, "it is lost, or makes no progress", roster)
            })
        })
    }

    /// Has a slow learner yield to another node, or promotes all of them once they have caught up.
    fn advance_learners(
        &mut self,
        goal: &Goal,
        may_place: bool,
        group: &Group,
        cx: &mut Placing,
    ) -> Option<(Roster, String)> {
        let (roster, hints) = (group.consensus.roster(), cx.net.hints);
        let Purpose { moved, mut staying, is_needed } = self.purpose(&roster.learners[0], goal, roster, hints)?;
        for learner in &roster.learners {
            let must_do = is_needed && self.shunned.0.contains(&learner.addr);
            self.learners.entry(learner.replica).or_default().time_round(learner, must_do, group, cx.net.env);
        }
        let mut behind = roster.learners.iter().filter(|it| !self.learners[&it.replica].has_caught_up);
        if let Some(learner) = behind.clone().find(|it| self.should_yield(it, &it.addr)) {
            staying.extend(roster.learners.iter().filter(|other| *other != learner));
            match self.find_rival(learner, &staying, may_place, group, cx)? {
                Ok(rival) => {
                    self.give_up(learner);
                    self.shunned.0.retain(|node| *node != rival);
                    return Some(remove(learner, &format!("{rival} may be faster"), roster));
                }
                // It has had its turn, and so must do.
                Err(()) if self.learners[&learner.replica].stays_behind() => self.shunned.0.push(learner.addr.clone()),
                Err(()) => {}
            }
            return None;
        }
        if behind.next().is_some()
            || !roster.learners.iter().all(|learner| group.is_responsive(learner, cx.net.env))
            || !is_needed && !all_answer(group, cx.net.env)
        {
            return None;
        }
        self.shunned.0.clear();
        self.given_up.clear();
        self.failed_surveys = 0;
        let (joint, reason) = match &roster.learners[..] {
            [learner] => {
                // Of several lost voters, one on the learner's machine must go first, and then one in its zone.
                let lost = roster.voters.iter().filter(|voter| self.is_lost(voter, group, cx.net.env));
                let domain = hints.domain_of(learner);
                let replaced = lost.max_by_key(|voter| {
                    (domain.shares_machine(hints.domain_of(voter)), domain.shares_zone(hints.domain_of(voter)))
                });
                let replaced = replaced.filter(|_| roster.voters.len() >= goal.spread.replicas).map(|it| it.replica);
                // Two voters that have served must both know of a third before either commits with it alone.
                let (env, voters) = (&cx.net.env, roster.voters.len());
                let is_growing = (env.min_voters().into()..goal.spread.replicas).contains(&voters);
                let added = (is_growing && env.format >= Format::V5).then_some(Joint::Adding(1));
                (
                    moved.or(replaced).map(Joint::Replacing).or(added),
                    format!("promote the learner on {}: it has caught up", learner.name),
                )
            }
            all => (
                Some(Joint::Adding(all.len() as u8)),
                format!("promote the learners on {}: they have caught up", names(all)),
            ),
        };
        Some((Roster { voters: roster.members().cloned().collect(), learners: Vec::new(), joint, ..*roster }, reason))
    }

    fn shrink(&mut self, goal: &Goal, group: &Group, env: &Env) -> Option<(Roster, String)> {
        let (consensus, roster, wanted) = (&group.consensus, group.consensus.roster(), goal.spread.replicas);
        self.surplus_since = (roster.voters.len() > wanted).then(|| self.surplus_since.unwrap_or(env.now));
        let waited = env.now - self.surplus_since?;
        let keeps_up = |it: &Member| group.is_responsive(it, env) && !consensus.misses(it.replica, env);
        if goal.is_short || !goal.kept.iter().all(|it| keeps_up(it) && consensus.silence(it.replica, env) < waited) {
            return None;
        }
        let (kept, surplus): (Vec<_>, Vec<_>) = roster.voters.iter().cloned().partition(|it| goal.kept.contains(&it));
        let why = format!("the policy asks for {wanted} replicas");
        if surplus.len() > 1 {
            let (joint, reason) = (
                Some(Joint::Removing(surplus.len() as u8)),
                format!("retire the voters on {}: {why}", names(&surplus)),
            );
            return Some((Roster { voters: [kept, surplus].concat(), joint, ..roster.clone() }, reason));
        }
        let first = surplus.into_iter().min_by_key(keeps_up)?;
        let reason = format!("demote the voter on {}: {why}", first.name);
        Some((Roster { learners: vec![first.clone()], ..without(roster, &first) }, reason))
    }

    /// Finds nodes for the learners that the group lacks. If there are too few, it gives up any that it has.
    fn add_learners(
        &mut self,
        goal: Goal,
        may_place: bool,
        group: &Group,
        cx: &mut Placing,
    ) -> Option<(Roster, String)> {
        let Goal { spread, kept, is_short, departing, vacancies } = goal;
        let (consensus, roster, hints, wanted) =
            (&group.consensus, group.consensus.roster(), cx.net.hints, spread.replicas);
        let mut needs = Vec::from_iter(is_short.then_some(None).into_iter().chain(departing.into_iter().map(Some)));
        // By the time that a voter counts as lost, part of its zone may be back. Only an earlier survey shows that all of it was out.
        let is_away = |it: &&Member| {
            hints.domain_of(it).zone().is_some() && consensus.absence(it.replica, cx.net.env) > ZONE_PROBE_DELAY
        };
        let away =
            roster.voters.iter().find(|it| needs.is_empty() && !group.is_responsive(it, cx.net.env) && is_away(it));
        if away.is_some() && self.zone_return.had_place_at_first.is_some() {
            self.survey = None;
            return None;
        }
        needs.extend(away.map(|voter| Some(voter.replica)));
        let Some(relieved) = self.failed_surveys.checked_rem(needs.len()).map(|turn| needs[turn]) else {
            (self.survey, self.zone_return, self.failed_surveys) = Default::default();
            return None;
        };
        if self.survey.is_none() && may_place && cx.net.env.now >= self.next_survey {
            let mut staying = relieved.map_or(kept, |voter| beside(voter, roster));
            staying.extend(&roster.learners);
            self.survey_spares(&staying, group, cx);
        }
        let (survey, need) = self.survey.as_ref()?;
        let mut spares = spares(survey, group, cx.net.env)?;
        spares.retain(|node| relieved.and_then(|it| roster.member(it)).is_none_or(|voter| voter.addr != node.addr));
        let mut next = need.clone();
        let chosen = Option::<Vec<_>>::from_iter((roster.learners.len()..vacancies).map(|_| {
            self.shunned.choose(&spares, |spares| next.choose(spares).cloned()).inspect(|node| next.add_sibling(node))
        }));
        let mut chosen = survey.conclude(chosen.ok_or(()))?.ok();
        let (answers, view) = (survey.answers(cx.net.env)?, cx.view().0);
        let best = chosen.as_ref().map(|nodes| nodes[0].clone());
        let waits_for_zone =
            relieved.is_none() && self.zone_return.review(best, need, answers, &survey.silent(), &view).is_none();
        // A shard that does not serve takes any place.
        if waits_for_zone && !consensus.leads_alone() {
            chosen = None;
        }
        self.survey = None;
        if away.is_some() {
            self.zone_return.had_place_at_first = Some(chosen.is_some());
            return None;
        }
        self.failed_surveys += usize::from(chosen.is_none());
        if self.zone_return.is_out() && spread.max_per_zone < wanted && roster.voters.len() >= wanted {
            self.next_survey = cx.net.env.now + ZONE_RETRY_INTERVAL;
        }
        let Some(chosen) = chosen else {
            return Some(remove(roster.learners.last()?, "the group has no place for another", roster));
        };
        let added = Vec::from_iter(chosen.into_iter().map(|node| new_member(node, &mut cx.net.env.rng)));
        let why = match relieved.and_then(|voter| roster.member(voter)) {
            Some(voter) if cx.net.hints.has_notice(&voter.addr) => {
                format!("{} has had a termination notice", voter.name)
            }
            Some(voter) => format!("{} cannot take a copy", voter.name),
            None => self.shortfall(group, cx.net.env),
        };
        let reason = format!("add a learner on {}: {why}", names(&added));
        Some((Roster { learners: [roster.learners.clone(), added].concat(), ..roster.clone() }, reason))
    }

    /// Whether the voter's node has had a termination notice, or cannot take a copy.
    fn must_go(&self, voter: &Member, hints: &Hints) -> bool {
        hints.has_notice(&voter.addr) || self.failed_copies.get(&voter.replica).is_some_and(|it| it.0 >= MAX_COPIES)
    }

    /// The voters that [must go](Repair::must_go), in the order in which to replace them: any that has gone already, and the leader last.
    fn departing(&self, group: &Group, hints: &Hints, env: &Env) -> Vec<ReplicaId> {
        let mut voters = Vec::from_iter(group.consensus.roster().voters.iter().filter(|it| self.must_go(it, hints)));
        voters.sort_by_key(|voter| (group.is_responsive(voter, env), voter.replica == group.consensus.id()));
        voters.into_iter().map(|voter| voter.replica).collect()
    }

    /// Why the group is short of sound voters.
    fn shortfall(&self, group: &Group, env: &Env) -> String {
        let voters = &group.consensus.roster().voters;
        let Some(lost) = voters.iter().find(|voter| self.is_lost(voter, group, env)) else {
            return format!("it has {} of {} voters", voters.len(), env.replicas());
        };
        match group.consensus.absence(lost.replica, env) {
            _ if is_unmade(lost, group) => format!("the zone of {} was out when the shard was made", lost.name),
            silence if silence > env.config.limits.replace_after => {
                format!("{} has been silent for {silence:.1?}", lost.name)
            }
            _ => format!("{} has lost its replica, or nothing vouches for its disk", lost.name),
        }
    }
}

/// Those of its `sound` voters that a group keeps when it has too many. Groups on the same nodes tend to keep the same ones.
fn voters_to_keep<'a>(
    mut sound: Vec<&'a Member>,
    spread: Spread,
    repair: &Repair,
    group: &Group,
    cx: &Placing,
) -> Vec<&'a Member> {
    let (hints, env) = (cx.net.hints, &*cx.net.env);
    sound.sort_by_key(|&it| {
        let (follows, must_go) =
            (it.replica != group.consensus.id(), hints.intent(&it.addr) != Intent::Serve || repair.must_go(it, hints));
        (follows, !group.is_responsive(it, env), must_go, &it.addr)
    });
    let picked = spread.pick(sound.into_iter().map(|voter| (voter, hints.domain_of(voter))), |(_, domain)| domain);
    picked.into_iter().map(|(voter, _)| voter).collect()
}

/// Until a split's new group has imported a parcel, the split cannot be sealed, and is aborted if it lacks a member.
fn must_keep_first_members(group: &Group) -> bool {
    let has_imported = group.shard.taking().is_some_and(|taking| taking.next() > 0);
    group.shard.marker().is_none() && !has_imported
}

/// Whether the member is a placeholder that this leader has not heard from.
fn is_unmade(member: &Member, group: &Group) -> bool {
    !group.consensus.progress(member.replica).has_started && member.is_placeholder_in(group.id)
}

/// The answers of the nodes that seem to have room for the replica. One that has a voter's disk counts the shard already.
pub(super) fn spares(survey: &Survey, group: &Group, env: &mut Env) -> Option<Vec<NodeCapacity>> {
    let answers = survey.answers(env)?;
    let has_room = |node: &&NodeCapacity| {
        u128::from(node.accounts) + u128::from(group.shard.size()) <= max_accounts_of(node, env)
            || group.consensus.roster().voters.iter().any(|voter| voter.disk == node.disk)
    };
    Some(answers.iter().filter(has_room).cloned().collect())
}

/// Every node's limit is in the same proportion to its memory.
pub(super) fn max_accounts_of(node: &NodeCapacity, env: &Env) -> u128 {
    let (own_limit, own_fit) = (env.config.limits.max_accounts, accounts_that_fit(env.config.memory_bytes));
    u128::from(own_limit) * u128::from(node.accounts_that_fit) / u128::from(own_fit.max(1))
}

fn all_answer(group: &Group, env: &Env) -> bool {
    group.consensus.roster().voters.iter().all(|voter| group.is_responsive(voter, env))
}

/// A removed replica is deleted and can never vote again, which would block a unanimous election under an old roster. So a leaver
/// is demoted to a learner first: by the time that its removal commits, a majority has on disk that it no longer votes.
fn end_joint(roster: &Roster) -> (Roster, String) {
    let (voters, learners) = (Vec::from_iter(roster.new_voters().cloned()), Vec::from_iter(roster.leavers().cloned()));
    let reason = match &learners[..] {
        [replaced] => format!("demote the voter on {}: it has been replaced", replaced.name),
        _ => format!("go on with {} voters: the joint roster is committed", voters.len()),
    };
    (Roster { voters, learners, joint: None, ..*roster }, reason)
}

/// For a survivor that was being replaced. It has no successor to leave that to, since no voter that joins can be shown to be complete.
/// A joint quorum is also one of the voters before, so this is as safe as going on.
fn take_back_joint(roster: &Roster) -> (Roster, String) {
    let (voters, learners) = roster.voters.split_at(roster.old_voters().len());
    let reason = "take back the change of voters: it would replace the survivor".into();
    (Roster { voters: voters.into(), learners: learners.into(), joint: None, ..*roster }, reason)
}

fn remove(learner: &Member, why: &str, roster: &Roster) -> (Roster, String) {
    (without(roster, learner), format!("remove the learner on {}: {why}", learner.name))
}

fn beside(voter: ReplicaId, roster: &Roster) -> Vec<&Member> {
    roster.voters.iter().filter(|other| other.replica != voter).collect()
}

fn names(members: &[Member]) -> String {
    Vec::from_iter(members.iter().map(|member| &*member.name)).join(" and ")
}

fn without(roster: &Roster, member: &Member) -> Roster {
    let others = |members: &[Member]| members.iter().filter(|other| *other != member).cloned().collect();
    Roster { voters: others(&roster.voters), learners: others(&roster.learners), ..*roster }
}

/// Sends `Create` to the members that do not answer, in case they do not exist yet. A node that cannot hold the
/// replica, because it has another disk, another boot, a tombstone or no room, answers `Unvouched`. So does one that lacks a voter of
/// a group that has begun its work. Only a candidate, or a winner that has committed nothing, invites a placeholder.
pub(crate) fn invite(group: &Group, env: &mut Env) {
    let (roster, (anchor, epoch)) = (group.consensus.roster(), group.shard.anchor());
    let is_in_office = group.consensus.leads() && group.applied.term == group.consensus.term();
    let split = group.shard.taking().filter(|_| group.consensus.may_lack_first_member()).map(|taking| taking.handoff());
    for member in roster.members().filter(|it| !(is_in_office && it.is_placeholder_in(group.id))) {
        let is_new_learner = roster.learners.contains(member) && !group.consensus.progress(member.replica).has_started;
        if is_new_learner || !group.is_responsive(member, env) {
            let is_first = roster.version == Roster::FIRST_VERSION && !member.is_placeholder_in(group.id);
            let birth = split.filter(|_| is_first).map_or(Birth::Blank { anchor, epoch }, Birth::Split);
            let create = Create { member: member.clone(), group: group.id, roster: roster.clone(), birth };
            send_invitation(create, group.shard.size(), env);
        }
    }
}

pub(crate) fn send_invitation(create: Create, accounts: u64, env: &mut Env) {
    let (to, create) = (create.member.addr.clone(), Box::new(create));
    env.output.send(&to, PeerMessage::CreateSized(create, accounts));
}
