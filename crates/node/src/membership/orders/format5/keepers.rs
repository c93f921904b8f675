//! The nodes that must have an [order](super) on disk before it is confirmed.

use std::collections::BTreeSet;

use wire::{Addr, Roster};

/// They are a quorum of the first shard's roster. A leader that votes alone needs one of its fingers too, if it has any.
pub(super) struct Keepers {
    roster: Roster,
    /// The leader, and the nodes that have synced the order.
    keeping: BTreeSet<Addr>,
    pub unanswered: Vec<Addr>,
    is_alone: bool,
}

impl Keepers {
    pub fn new(leader: &Addr, roster: Roster, fingers: &[Addr]) -> Keepers {
        let others = BTreeSet::from_iter(roster.voters.iter().map(|voter| &voter.addr).filter(|it| *it != leader));
        let unanswered = if others.is_empty() { fingers.to_vec() } else { others.into_iter().cloned().collect() };
        Keepers { roster, keeping: [leader.clone()].into(), is_alone: unanswered.is_empty(), unanswered }
    }

    pub fn hear(&mut self, node: &Addr, has_synced: bool) {
        self.unanswered.retain(|it| it != node);
        self.keeping.extend(has_synced.then(|| node.clone()));
    }

    pub fn are_enough(&self) -> bool {
        self.are_enough_with(&[])
    }

    pub fn may_be_enough(&self) -> bool {
        self.are_enough_with(&self.unanswered)
    }

    fn are_enough_with(&self, more: &[Addr]) -> bool {
        (self.is_alone || self.keeping.len() + more.len() > 1)
            && self.roster.has_quorum(|voter| self.keeping.contains(&voter.addr) || more.contains(&voter.addr))
    }
}

#[cfg(test)]
mod tests {
    use wire::{Boot, DiskId, Joint, Member, ReplicaId};

    use super::*;

    /// The two other old voters could elect a leader that lacks the order.
    #[test]
    fn the_leader_and_two_joining_voters_are_too_few() {
        let voters = Vec::from_iter((1..).zip(["a", "b", "c", "d", "e"]).map(|(id, name)| {
            let (addr, domain) = (name.into(), name.into());
            Member { replica: ReplicaId(id), name: name.into(), addr, domain, disk: DiskId(id), boot: Boot(id) }
        }));
        let mut keepers =
            Keepers::new(&"a".into(), Roster { joint: Some(Joint::Adding(2)), ..Roster::of(voters) }, &[]);
        [("d", true), ("e", true), ("b", false)].into_iter().for_each(|(node, has)| keepers.hear(&node.into(), has));
        assert!(!keepers.are_enough() && keepers.may_be_enough());
        keepers.hear(&"c".into(), true);
        assert!(keepers.are_enough());
    }
}
