//! What the voters of one shard have said in a round of a census, and what follows from it.
//!
//! A group is *whole* if it has a leader that serves and misses nobody, and each of that leader's voters says for itself that it
//! is vouched for, is in the leader's term and knows the same voters, on a machine of its own that has a lease and is not
//! leaving. Learners count for nothing, so a move changes no verdict. A shard that is splitting is whole only if its
//! new group is too, even before the seal, which may come at any moment.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{GroupId, Handoff, Prefix};
use routing::Routes;
use wire::{Addr, Condition, NodeStatus, ReplicaStatus, Role, Roster, Stage};

#[derive(Default)]
pub(super) struct Evidence {
    asked: BTreeSet<Addr>,
    statuses: BTreeMap<Addr, NodeStatus>,
    /// No route names a split's new group, so its giver is asked where that is. None until it has said.
    receivers: BTreeMap<GroupId, Option<Roster>>,
}

pub(super) enum Verdict {
    /// These are the other parts of the prefix.
    Whole {
        rest: Vec<Prefix>,
    },
    Short,
    /// More must be heard. These voters, and this giver of a split, have not been asked yet.
    Open {
        voters: Vec<Addr>,
        giver: Option<(Addr, Handoff)>,
    },
}

impl Evidence {
    pub fn add_status(&mut self, status: NodeStatus) {
        self.statuses.insert(status.addr.clone(), status);
    }

    pub fn add_receiver(&mut self, group: GroupId, roster: Roster) {
        self.receivers.insert(group, Some(roster));
    }

    /// Judges the shard of the prefix's lowest key. It names each question only once.
    pub fn judge(&mut self, prefix: Prefix, routes: &Routes, replicas: usize) -> Verdict {
        let verdict = self.rest_of(prefix, routes, replicas).map_or_else(|it| it, |rest| Verdict::Whole { rest });
        if let Verdict::Open { voters, giver } = &verdict {
            self.asked.extend(voters.iter().cloned());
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
                        voters: Vec::new(),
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
        let mut machines = BTreeSet::new();
        for voter in &leader.roster.voters {
            let node = self.statuses.get(&voter.addr).ok_or_else(|| self.ask(&leader.roster))?;
            let votes = node.replicas.iter().any(|it| it.replica == voter.replica && stands_with(it, leader));
            if !votes || node.condition == Condition::Leaving || node.facts.lacks_lease() {
                return Err(Verdict::Short);
            }
            machines.insert(&node.machine);
        }
        if machines.len() < replicas { Err(Verdict::Short) } else { Ok((addr, leader)) }
    }

    fn ask(&self, roster: &Roster) -> Verdict {
        let voters = BTreeSet::from_iter(roster.voters.iter().map(|voter| voter.addr.clone()));
        Verdict::Open { voters: voters.difference(&self.asked).cloned().collect(), giver: None }
    }
}

/// A voter that has yet to hear of the end of a repair would, without its leader, wait for the vote of the one that was replaced.
fn stands_with(voter: &ReplicaStatus, leader: &ReplicaStatus) -> bool {
    voter.vouched && !voter.outdated && voter.term == leader.term && voter.roster.voters == leader.roster.voters
}
