//! What the voters of one shard have said in a round of a census, and what follows from it.
//!
//! A group is *whole* if it has a leader that serves and misses nobody, and each of that leader's voters says for itself that it
//! is vouched for, is in the leader's term and knows the same voters, on a machine of its own that has a lease and is not leaving.
//! Each must have reached the archive too, which may have to stand in for the machine that is taken away. Each of its scribes must say
//! that it has its post, and is not leaving. Any voter may lead next, so each must reach the other voters, and the scribes.
//!
//! A promotion or a seal may be in the log already. So a learner must be there too, however far behind, and a shard that is
//! splitting is whole only if its new group is.

use std::{collections::BTreeMap, sync::Arc};

use ledger::{GroupId, Handoff, Prefix};
use placement::survival::Standing;
use routing::Routes;
use wire::{Addr, Answer, Condition, NodeStatus, ReplicaStatus, Role, Roster, Scribing, Stage};

use super::questions::Question;

/// With fewer replicas than this no shard survives a machine, so it is enough that all are there.
const MIN_SURVIVING_REPLICAS: usize = 3;

/// Each question that has been asked, with its answer once that has come.
#[derive(Default)]
pub(super) struct Evidence(BTreeMap<Question, Option<Arc<Answer>>>);

/// What the node that takes the census knows by itself.
#[derive(Clone, Copy)]
pub(super) struct Hearing<'a> {
    pub taker: &'a Addr,
    pub routes: &'a Routes,
    pub replicas: usize,
    pub asks_by_group: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Whole,
    /// The first shard is not whole.
    Short,
    PartIsShort,
    /// More must be heard.
    Open,
}

impl Evidence {
    pub fn hear(&mut self, question: Question, answer: Arc<Answer>) {
        self.0.insert(question, Some(answer));
    }

    pub fn forget_first_shard(&mut self) {
        self.0.retain(|question, _| matches!(question, Question::Part(_)));
    }

    /// Also gives the questions that must be asked now. It names each only once.
    pub fn judge(&mut self, prefix: Prefix, hearing: Hearing) -> (Verdict, Vec<Question>) {
        let mut judge = Judge { heard: &self.0, hearing, wanted: Vec::new() };
        let verdict = judge.prefix(prefix).err().unwrap_or(Verdict::Whole);
        let mut wanted = judge.wanted;
        wanted.retain(|question| self.0.insert(question.clone(), None).is_none());
        (verdict, wanted)
    }
}

/// Turns `StatusAndFacts` into a `Status`.
pub(super) fn with_facts_inside(answer: Answer) -> Answer {
    let Answer::StatusAndFacts(status, facts) = answer else { return answer };
    Answer::Status(NodeStatus { facts: *facts, ..*status }.into())
}

/// Its methods fail with any verdict but `Whole`.
struct Judge<'a> {
    heard: &'a BTreeMap<Question, Option<Arc<Answer>>>,
    hearing: Hearing<'a>,
    /// The questions that it has needed, and that have not been asked.
    wanted: Vec<Question>,
}

/// A group's leader, and its node.
type Leader<'a> = (&'a Addr, &'a ReplicaStatus);

impl<'a> Judge<'a> {
    fn prefix(&mut self, prefix: Prefix) -> Result<(), Verdict> {
        let routes = self.hearing.routes;
        let route = routes.get(prefix.first()).ok_or(Verdict::Short)?;
        let (node, leader) = self.leader(route.marker.group, &route.roster)?;
        let owned = leader.marker.map(|it| it.prefix).filter(|it| it.contains(prefix.first())).ok_or(Verdict::Short)?;
        let ancestors = std::iter::successors(Some(owned), |it| it.parent());
        let rest = Vec::from_iter(ancestors.take_while(|it| !it.covers(prefix)).filter_map(Prefix::sibling));
        let has_ended =
            |split: &Handoff| routes.get(split.moving().first()).is_some_and(|it| split.is_ended_by(it.marker));
        let split = leader.handoff.filter(|(handoff, _)| handoff.is_split() && !has_ended(handoff));

        // Nothing waits for another of these, so a deep tree adds only one hop for each level.
        let is_moving = |part: &Prefix| split.is_some_and(|(split, _)| split.moving() == *part);
        let mut checks = Vec::from_iter(rest.iter().filter(|it| !is_moving(it)).map(|&part| self.part(part)));
        checks.push(self.whole_group((node, leader)));
        checks.extend(split.map(|(split, stage)| {
            let receiver = self.whole_receiver(node, split)?;
            let is_judged = stage == Stage::Sealed && receiver.marker.is_none_or(|it| it.prefix == split.moving());
            if !is_judged && rest.contains(&split.moving()) { self.part(split.moving()) } else { Ok(()) }
        }));
        all(checks).map(drop)
    }

    fn part(&mut self, part: Prefix) -> Result<(), Verdict> {
        (*self.answer(Question::Part(part))? == Answer::Whole(true)).then_some(()).ok_or(Verdict::PartIsShort)
    }

    fn whole_receiver(&mut self, giver: &Addr, split: Handoff) -> Result<&'a ReplicaStatus, Verdict> {
        let Answer::ReceiverRoster(Some(roster)) = self.answer(Question::Receiver(giver.clone(), split))? else {
            return Err(Verdict::Short);
        };
        let leader = self.leader(split.receiving_group(), roster)?;
        self.whole_group(leader).map(|()| leader.1)
    }

    /// The search starts from the `known` roster.
    fn leader(&mut self, group: GroupId, known: &Roster) -> Result<Leader<'a>, Verdict> {
        let nodes = self.heard.values().flatten().filter_map(|answer| match &**answer {
            Answer::Status(node) => Some(node),
            _ => None,
        });
        let members = nodes.flat_map(|node| node.replicas.iter().map(move |it| (&node.addr, it)));
        let members = members.filter(|(_, it)| it.group == group);
        if let Some(leader) = members.clone().filter(|(_, it)| it.role == Role::Leader).max_by_key(|(_, it)| it.term) {
            return Ok(leader);
        }
        let later = members.map(|(_, it)| &it.roster).filter(|roster| roster.version > known.version);
        let roster = later.max_by_key(|roster| roster.version).unwrap_or(known);
        let asked = Vec::from_iter(roster.members().map(|member| self.status(&member.addr, group).err()));
        Err(if asked.contains(&Some(Verdict::Open)) { Verdict::Open } else { Verdict::Short })
    }

    fn whole_group(&mut self, (node, leader): Leader<'a>) -> Result<(), Verdict> {
        ensure(leader.missing.is_empty())?;
        let (roster, scribing) = (&leader.roster, self.scribing(node));
        let nodes = all(roster.members().map(|member| self.status(&member.addr, leader.group)))?;
        let mut voters = Vec::<&NodeStatus>::new();
        for (member, node) in roster.members().zip(nodes) {
            let replica = node.replicas.iter().find(|it| it.replica == member.replica && it.vouched);
            let replica = replica.ok_or(Verdict::Short)?;
            if !roster.learners.contains(member) {
                ensure(stands_with(replica, leader) && could_carry_on(node))?;
                voters.push(node);
            }
        }
        let is_first_there = |at: &usize| !voters[..*at].iter().any(|it| it.domain.shares_machine(&voters[*at].domain));
        ensure((0..voters.len()).filter(is_first_there).count() >= self.hearing.replicas)?;

        let scribes = scribing?.scribes_of(leader.replica);
        let staying = roster.voters.iter().zip(&voters).filter(|(voter, _)| !roster.is_leaving(voter.replica));
        let standing = Standing {
            voters: roster.new_voters().count(),
            sound: staying.map(|(_, &node)| node.into()).collect(),
            leader: Some(node.clone()),
            scribes: (!scribes.is_empty()).then(|| scribes.iter().map(|it| it.addr.clone()).collect()),
        };
        let survives = |lost: &&NodeStatus| {
            let is_lost =
                |node: &Addr| voters.iter().any(|it| it.addr == *node && it.domain.shares_machine(&lost.domain));
            standing.survives_loss_of(is_lost, |_, _| false)
        };
        ensure(self.hearing.replicas < MIN_SURVIVING_REPLICAS || voters.iter().all(survives))?;

        let mut checks = Vec::from_iter(standing.links().map(|link| self.link(link)));
        checks.extend(scribes.iter().map(|scribe| {
            let shown = self.scribing(&scribe.addr)?;
            ensure(shown.page(scribe.post).is_some() && !shown.is_leaving)
        }));
        all(checks).map(drop)
    }

    /// The taker's own links are shown by the answers that it gets.
    fn link(&mut self, link @ [one, other]: [&Addr; 2]) -> Result<(), Verdict> {
        let is_own = link.contains(&self.hearing.taker);
        ensure(is_own || *self.answer(Question::Link(one.clone(), other.clone()))? == Answer::Reached(true))
    }

    fn status(&mut self, node: &Addr, group: GroupId) -> Result<&'a NodeStatus, Verdict> {
        match self.answer(Question::Status(node.clone(), self.hearing.asks_by_group.then_some(group)))? {
            Answer::Status(status) if status.addr == *node => Ok(status),
            _ => Err(Verdict::Short),
        }
    }

    fn scribing(&mut self, node: &Addr) -> Result<&'a Scribing, Verdict> {
        match self.answer(Question::Scribing(node.clone()))? {
            Answer::Scribing(scribing) => Ok(scribing),
            _ => Err(Verdict::Short),
        }
    }

    fn answer(&mut self, question: Question) -> Result<&'a Answer, Verdict> {
        let asked = self.heard.get(&question);
        self.wanted.extend(asked.is_none().then_some(question));
        asked.and_then(Option::as_deref).ok_or(Verdict::Open)
    }
}

fn ensure(is_so: bool) -> Result<(), Verdict> {
    is_so.then_some(()).ok_or(Verdict::Short)
}

/// Makes every check, so that their questions go out together. One that has failed comes before one that is open.
fn all<T>(checks: impl IntoIterator<Item = Result<T, Verdict>>) -> Result<Vec<T>, Verdict> {
    let checks = Vec::from_iter(checks);
    match checks.iter().filter_map(|it| it.as_ref().err()).find(|it| **it != Verdict::Open) {
        Some(failure) => Err(*failure),
        None => checks.into_iter().collect(),
    }
}

/// Whether this node could lead its shards once another has gone.
fn could_carry_on(node: &NodeStatus) -> bool {
    node.condition != Condition::Leaving && !node.facts.lacks_lease() && node.archive.works()
}

/// A voter that has yet to hear of the end of a repair would, without its leader, wait for the vote of the one that was replaced.
fn stands_with(voter: &ReplicaStatus, leader: &ReplicaStatus) -> bool {
    !voter.outdated && voter.term == leader.term && voter.roster.voters == leader.roster.voters
}

#[cfg(test)]
mod tests {
    use wire::{ArchiveState, Member, Policy, ReplicaId, Route};

    use super::*;
    use crate::{Recovery, found, testing};

    /// Judges a leader, two followers and a learner, in that order, once their statuses have been edited.
    fn is_whole(edit: impl FnOnce(&mut Vec<NodeStatus>)) -> bool {
        let (config, mut recovery) = (testing::config("n"), Recovery::default());
        recovery.replay(&found(&config, testing::IDENTITY, testing::CLUSTER, Policy::default())).unwrap();
        let founder = testing::start(config, recovery).unwrap().status();
        let founder = NodeStatus { facts: Default::default(), archive: ArchiveState::Works, ..founder };
        let first = &founder.replicas[0];
        let mut voters = Vec::from_iter((1..).zip(["a", "b", "c", "d"]).map(|(id, name)| Member {
            replica: ReplicaId(id),
            addr: name.into(),
            domain: name.into(),
            ..first.roster.voters[0].clone()
        }));
        let roster = Roster { learners: voters.split_off(3), ..Roster::of(voters) };
        let roles = [Role::Leader, Role::Follower, Role::Follower, Role::Learner];
        let mut statuses = Vec::from_iter(roster.members().cloned().zip(roles).map(|(member, role)| {
            let Member { replica, addr, domain, .. } = member;
            let replicas =
                vec![ReplicaStatus { replica, role, roster: roster.clone(), vouched: true, ..first.clone() }];
            NodeStatus { addr, domain, replicas, ..founder.clone() }
        }));
        edit(&mut statuses);

        let (mut evidence, mut routes) = (Evidence::default(), Routes::default());
        routes.learn(Arc::new(Route::leaderless(first.marker.unwrap(), &roster)));
        let hearing = Hearing { taker: &"a".into(), routes: &routes, replicas: 3, asks_by_group: true };
        loop {
            let (verdict, questions) = evidence.judge(Prefix::ROOT, hearing);
            if verdict != Verdict::Open {
                return verdict == Verdict::Whole;
            }
            assert!(!questions.is_empty(), "the census waits, and has asked nothing");
            for question in questions {
                let answer = match &question {
                    Question::Status(node, _) => {
                        statuses.iter().find(|it| it.addr == *node).map(|it| Answer::Status(it.clone().into()))
                    }
                    Question::Scribing(_) => Some(Answer::Scribing(Default::default())),
                    _ => Some(Answer::Reached(true)),
                };
                evidence.hear(question, answer.unwrap_or(Answer::Retry(wire::Unavailable::NoOwner)).into());
            }
        }
    }

    #[test]
    fn a_group_is_not_whole_while_any_voter_falls_short_though_its_leader_misses_nobody() {
        assert!(is_whole(|_| {}));
        assert!(!is_whole(|nodes| _ = nodes.remove(1)));
        assert!(!is_whole(|nodes| nodes[1].replicas.clear()));
        assert!(!is_whole(|nodes| nodes[1].replicas[0].vouched = false));
        assert!(!is_whole(|nodes| nodes[1].replicas[0].term += 1));
        assert!(!is_whole(|nodes| nodes[1].replicas[0].roster.voters[2].replica = ReplicaId(9)));
        assert!(!is_whole(|nodes| nodes[1].condition = Condition::Leaving));
        assert!(!is_whole(|nodes| nodes[1].archive = ArchiveState::Fails("it is away".into())));
        assert!(!is_whole(|nodes| nodes[1].archive = ArchiveState::Untried));
        assert!(!is_whole(|nodes| nodes[1].domain = "a".into()));
        assert!(!is_whole(|nodes| nodes[1].domain = "a in zone east".into()));
    }

    #[test]
    fn a_group_is_whole_with_a_learner_that_is_behind_but_not_with_one_that_is_gone() {
        assert!(is_whole(|nodes| nodes[3].replicas[0].marker = None));
        assert!(!is_whole(|nodes| _ = nodes.pop()));
        assert!(!is_whole(|nodes| nodes[3].replicas.clear()));
    }
}
