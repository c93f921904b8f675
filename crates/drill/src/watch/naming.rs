//! Which nodes an event means, at the moment that it fires.

use std::num::NonZeroU16;

use ledger::{GroupId, Handoff, Prefix};
use rand::{Rng, seq::SliceRandom};
use wire::Addr;

use super::Picture;
use crate::scenario::Nodes;

impl Picture {
    /// None if there are no such nodes just now. `caught` is the handoff that the event waited for.
    pub fn name(&self, nodes: Nodes, caught: Option<Handoff>, random: &mut impl Rng) -> Option<Vec<Addr>> {
        let group = self.group(nodes, caught);
        let named = match nodes {
            Nodes::All => self.nodes.keys().cloned().collect(),
            Nodes::Zone(zone) => self.zone(zone).cloned().collect(),
            Nodes::Any => self.choose(1, self.nodes.keys().cloned().collect(), random),
            Nodes::Leader(_) | Nodes::Receiver(_) => vec![self.leader(group?)?.clone()],
            Nodes::Follower(_) => self.choose(1, self.followers(group?)?, random),
            Nodes::Followers(_) => self.followers(group?)?,
            Nodes::Majority(_) => {
                let voters = &self.groups.get(&group?)?.roster.voters;
                self.choose(voters.len() / 2 + 1, voters.iter().map(|voter| voter.addr.clone()).collect(), random)
            }
        };
        (!named.is_empty()).then_some(named)
    }

    pub fn zone(&self, zone: NonZeroU16) -> impl Iterator<Item = &Addr> {
        self.nodes.iter().filter(move |(_, node)| node.zone == Some(zone)).map(|(addr, _)| addr)
    }

    /// The group in which the named nodes have their part.
    pub fn group(&self, nodes: Nodes, caught: Option<Handoff>) -> Option<GroupId> {
        match nodes {
            Nodes::Any | Nodes::All | Nodes::Zone(_) => None,
            Nodes::Receiver(prefix) => {
                let handoffs = caught.into_iter().chain(self.open_handoffs().map(|progress| progress.handoff));
                handoffs.filter(|handoff| handoff.touches(prefix)).map(|handoff| handoff.receiving_group()).next()
            }
            _ => self.shard(nodes.prefix(), caught).map(|(_, group)| group),
        }
    }

    /// The shard that owns the lowest key of `prefix`, or the giver of `caught` if the prefix overlaps it.
    fn shard(&self, prefix: Prefix, caught: Option<Handoff>) -> Option<(Prefix, GroupId)> {
        let giver = caught.map(|handoff| handoff.giver).filter(|giver| giver.prefix.overlaps(prefix));
        giver.map(|giver| (giver.prefix, giver.group)).or_else(|| self.owner(prefix.first()))
    }

    /// None between a leader's failure and the election of the next.
    pub fn leader(&self, group: GroupId) -> Option<&Addr> {
        let (_, addr) = self.groups.get(&group)?.leader.as_ref()?;
        self.nodes.get(addr)?.is_awake().then_some(addr)
    }

    /// What people call the node.
    pub fn name_of(&self, node: &Addr) -> String {
        let own = self.nodes.get(node).and_then(|node| node.name.as_ref());
        own.map_or_else(|| node.to_string(), |name| name.to_string())
    }

    fn followers(&self, group: GroupId) -> Option<Vec<Addr>> {
        let group = self.groups.get(&group)?;
        let (_, leader) = group.leader.as_ref()?;
        Some(group.roster.voters.iter().map(|voter| voter.addr.clone()).filter(|addr| addr != leader).collect())
    }

    /// At random, but a fault is not spent on a node that is already out while there is another.
    pub fn choose(&self, count: usize, mut nodes: Vec<Addr>, random: &mut impl Rng) -> Vec<Addr> {
        nodes.sort();
        nodes.shuffle(random);
        nodes.sort_by_key(|addr| !self.nodes.get(addr).is_some_and(|node| node.is_awake()));
        nodes.truncate(count);
        nodes
    }
}

#[cfg(test)]
mod tests {
    use check::Time;
    use ledger::Receiver;
    use rand::{SeedableRng, rngs::SmallRng};
    use wire::{Note, Stage};

    use super::*;
    use crate::watch::{
        Ailment, Entry, Fact,
        sample::{ROOT, addr, picture, place},
    };

    fn name(picture: &Picture, nodes: &str, caught: Option<Handoff>) -> Option<Vec<Addr>> {
        picture.name(nodes.parse().unwrap(), caught, &mut SmallRng::seed_from_u64(1))
    }

    #[test]
    fn an_event_that_waited_for_a_handoff_means_its_giver() {
        let (mut picture, handoff) = (picture(), Handoff { giver: ROOT, receiver: Receiver::New(GroupId(2)) });
        assert_eq!(name(&picture, "receiver:1", None), None);
        place(&mut picture, GroupId(2), 4..=6);
        let fact = Fact::Note(Note::Handoff { handoff, stage: Stage::Activated });
        picture.observe(&Entry { at: Time(1), node: addr(4), fact });

        assert_eq!(name(&picture, "leader:1", None), Some(vec![addr(4)]));
        assert_eq!(name(&picture, "leader:", None), Some(vec![addr(1)]));
        assert_eq!(name(&picture, "leader:1", Some(handoff)), Some(vec![addr(1)]));
        assert_eq!(name(&picture, "followers:11", Some(handoff)), Some(vec![addr(2), addr(3)]));
        assert_eq!(name(&picture, "receiver:0", Some(handoff)), Some(vec![addr(4)]));
    }

    #[test]
    fn a_node_that_is_out_is_passed_over() {
        let mut picture = picture();
        picture.observe(&Entry { at: Time(1), node: addr(1), fact: Fact::Ails(Ailment::Paused) });
        assert_eq!(name(&picture, "leader:0", None), None);
        let mut majority = name(&picture, "majority:0", None).unwrap();
        majority.sort();
        assert_eq!(majority, [addr(2), addr(3)]);
    }
}
