//! What the voters of one shard have said in a round of a census, and what follows from it.
//!
//! A group is *whole* if it has a leader that serves and misses nobody, and each of that leader's voters says for itself that it
//! is vouched for, is in the leader's term and knows the same voters, on a machine of its own that has a lease and is not leaving.
//! Each must reach the archive too, which may have to stand in for the machine that is taken away. Each of its scribes must say that it
//! has its post, and is not leaving.
//!
//! A promotion or a seal may be in the log already. So a learner must be there too, however far behind, and a shard that is
//! splitting is whole only if its new group is.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{GroupId, Handoff, Prefix};
use routing::Routes;
use wire::{Addr, Condition, NodeStatus, ReplicaStatus, Role, Roster, Scribing, Stage};

#[derive(Default)]
pub(super) struct Evidence {
    asked: BTreeSet<Addr>,
    statuses: BTreeMap<Addr, NodeStatus>,
    /// No route names a split's new group, so its giver is asked where that is. None until it has said.
    receivers: BTreeMap<GroupId, Option<Roster>>,
    /// The nodes that have been asked about scribes, in order, with their answers.
    scribings: Vec<(Addr, Option<Scribing>)>,
}

pub(super) enum Verdict {
    /// These are the other parts of the prefix.
    Whole {
        rest: Vec<Prefix>,
    },
    Short,
    /// More must be heard. These nodes, and this giver of a split, have not been asked yet.
    Open {
        nodes: Vec<Addr>,
        giver: Option<(Addr, Handoff)>,
    },
    /// The same, and these nodes have not been asked about scribes yet.
    OpenOnScribes(Vec<Addr>),
}

impl Evidence {
    pub fn add_status(&mut self, status: NodeStatus) {
        self.statuses.insert(status.addr.clone(), status);
    }

    pub fn add_receiver(&mut self, group: GroupId, roster: Roster) {
        self.receivers.insert(group, Some(roster));
    }

    /// Returns the place of its answer.
    pub fn ask_about_scribes(&mut self, node: Addr) -> usize {
        self.scribings.push((node, None));
        self.scribings.len() - 1
    }

    pub fn add_scribing(&mut self, place: usize, scribing: Scribing) {
        self.scribings[place].1 = Some(scribing);
    }

    /// What these nodes have said about scribes.
    fn scribings<'a>(&self, nodes: impl Iterator<Item = &'a Addr> + Clone) -> Result<Vec<&Scribing>, Verdict> {
        let find = |node: &Addr| self.scribings.iter().find(|(asked, _)| asked == node);
        let answers = Option::from_iter(nodes.clone().map(|node| find(node)?.1.as_ref()));
        answers.ok_or_else(|| Verdict::OpenOnScribes(nodes.filter(|node| find(node).is_none()).cloned().collect()))
    }

    fn check_scribes(&self, node: &Addr, leader: &ReplicaStatus) -> Result<(), Verdict> {
        let scribes = self.scribings([node].into_iter())?[0].scribes_of(leader.replica);
        let mut shown = scribes.iter().zip(self.scribings(scribes.iter().map(|it| &it.addr))?);
        if shown.all(|(scribe, it)| it.page(scribe.post).is_some() && !it.is_leaving) {
            Ok(())
        } else {
            Err(Verdict::Short)
        }
    }

    /// Judges the shard of the prefix's lowest key. It names each question only once.
    pub fn judge(&mut self, prefix: Prefix, routes: &Routes, replicas: usize) -> Verdict {
        let verdict = self.rest_of(prefix, routes, replicas).map_or_else(|it| it, |rest| Verdict::Whole { rest });
        if let Verdict::Open { nodes, giver } = &verdict {
            self.asked.extend(nodes.iter().cloned());
            self.receivers.extend(giver.iter().map(|(_, split)| (split.receiving_group(), None)));
        }
        verdict
    }

    /// What is left of the prefix beside its first shard, if that is whole.
    fn rest_of(&self, prefix: Prefix, routes: &Routes, replicas: usize) -> Result<Vec<Prefix>, Verdict> {
        let route = routes.get(prefix.first()).ok_or(Verdict::Short)?;
        let (node, leader) = self.whole_group(route.marker.group, &route.roster, replicas)?;
        let owned = leader.marker.map(|it| it.prefix).filter(|it| it.contains(prefix.first())).ok_or(Verdict::Short)?;
        let ancestors = std::iter::successors(Some(owned), |it| it.parent());
        let mut rest = Vec::from_iter(ancestors.take_while(|it| !it.covers(prefix)).filter_map(Prefix::sibling));

        let has_ended =
            |split: &Handoff| routes.get(split.moving().first()).is_some_and(|it| split.is_ended_by(it.marker));
        if let Some((split, stage)) = leader.handoff.filter(|(handoff, _)| handoff.is_split() && !has_ended(handoff)) {
            let group = split.receiving_group();
            let (_, receiver) = match self.receivers.get(&group) {
                Some(Some(roster)) => self.whole_group(group, roster, replicas)?,
                told => {
                    return Err(Verdict::Open {
                        nodes: Vec::new(),
                        giver: told.is_none().then(|| (node.clone(), split)),
                    });
                }
            };
            if stage == Stage::Sealed && receiver.marker.is_none_or(|marker| marker.prefix == split.moving()) {
                rest.retain(|part| *part != split.moving());
            }
        }
        Ok(rest)
    }

    /// The group's leader and its node, if the group is whole. The search for it starts from the `known` roster.
    fn whole_group(&self, group: GroupId, known: &Roster, replicas: usize) -> Result<(&Addr, &ReplicaStatus), Verdict> {
        let heard = self.statuses.values().flat_map(|node| node.replicas.iter().map(move |it| (&node.addr, it)));
        let members = heard.filter(|(_, it)| it.group == group);
        let leaders = members.clone().filter(|(_, it)| it.role == Role::Leader);
        let Some((addr, leader)) = leaders.max_by_key(|(_, it)| it.term) else {
            let later = members.map(|(_, it)| &it.roster).filter(|roster| roster.version > known.version);
            return Err(self.ask(later.max_by_key(|roster| roster.version).unwrap_or(known)));
        };
        if !leader.missing.is_empty() {
            return Err(Verdict::Short);
        }
        let mut machines = Vec::new();
        for member in leader.roster.members() {
            let node = self.statuses.get(&member.addr).ok_or_else(|| self.ask(&leader.roster))?;
            let replica =
                node.replicas.iter().find(|it| it.replica == member.replica && it.vouched).ok_or(Verdict::Short)?;
            if leader.roster.learners.contains(member) {
                continue;
            }
            if !stands_with(replica, leader) || !could_carry_on(node) {
                return Err(Verdict::Short);
            }
            if !machines.iter().any(|&other| node.domain.shares_machine(other)) {
                machines.push(&node.domain);
            }
        }
        if machines.len() < replicas {
            Err(Verdict::Short)
        } else {
            self.check_scribes(addr, leader).map(|()| (addr, leader))
        }
    }

    fn ask(&self, roster: &Roster) -> Verdict {
        let members = BTreeSet::from_iter(roster.members().map(|member| member.addr.clone()));
        Verdict::Open { nodes: members.difference(&self.asked).cloned().collect(), giver: None }
    }
}

/// Whether this node could lead its shards once another has gone.
fn could_carry_on(node: &NodeStatus) -> bool {
    node.condition != Condition::Leaving && !node.facts.lacks_lease() && node.archive_trouble.is_none()
}

/// A voter that has yet to hear of the end of a repair would, without its leader, wait for the vote of the one that was replaced.
fn stands_with(voter: &ReplicaStatus, leader: &ReplicaStatus) -> bool {
    !voter.outdated && voter.term == leader.term && voter.roster.voters == leader.roster.voters
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wire::{Member, Policy, ReplicaId, Route};

    use super::*;
    use crate::{Recovery, found, testing};

    /// Judges a leader, two followers and a learner, in that order, once their statuses have been edited.
    fn is_whole(edit: impl FnOnce(&mut Vec<NodeStatus>)) -> bool {
        let (config, mut recovery) = (testing::config("n"), Recovery::default());
        recovery.replay(&found(&config, testing::IDENTITY, testing::CLUSTER, Policy::default())).unwrap();
        let founder = NodeStatus { facts: Default::default(), ..testing::start(config, recovery).unwrap().status() };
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
        statuses.into_iter().for_each(|status| evidence.add_status(status));
        let place = evidence.ask_about_scribes("a".into());
        evidence.add_scribing(place, Scribing::default());
        matches!(evidence.judge(Prefix::ROOT, &routes, 3), Verdict::Whole { .. })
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
        assert!(!is_whole(|nodes| nodes[1].archive_trouble = Some("it is away".into())));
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
