//! Whether a shard would still commit after the loss of some nodes. `/readyz` and status both go by this one rule.
//!
//! **Invariant:** only evidence counts. A voter, a scribe or an archive that has not been shown to work is taken not to.
//!
//! With the leader n1 and the followers n2 and n3, the shard survives n1 only if n2 and n3 reach each other, and each has something
//! that stands in for n1: all three scribes, or else the archive, beside two of the scribes if the shard has any.

use wire::{Addr, NodeStatus, SCRIBES};

/// What has been shown of one shard.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    /// How many voters it has, without one that is being replaced.
    pub voters: usize,
    /// Those of them that count towards a majority just now.
    pub sound: Vec<Voter>,
    pub leader: Option<Addr>,
    /// The scribes that have their posts. None if the shard has enlisted none.
    pub scribes: Option<Vec<Addr>>,
}

#[derive(Clone, Debug)]
pub struct Voter {
    pub node: Addr,
    pub reaches_archive: bool,
    pub has_lease: bool,
}

impl From<&NodeStatus> for Voter {
    fn from(node: &NodeStatus) -> Voter {
        Voter { node: node.addr.clone(), reaches_archive: node.archive.works(), has_lease: !node.facts.lacks_lease() }
    }
}

impl Standing {
    /// `is_cut` says whether two nodes fail to reach each other. With nothing lost, this is whether the shard can commit now.
    pub fn survives_loss_of(&self, is_lost: impl Fn(&Addr) -> bool, is_cut: impl Fn(&Addr, &Addr) -> bool) -> bool {
        let reaches = |from: &Voter, node: &Addr| !is_lost(node) && !is_cut(&from.node, node);
        let fellows = |of: &Voter| Vec::from_iter(self.sound.iter().filter(|it| reaches(of, &it.node)));
        let could_lead = |voter: &Voter| {
            let fellows = fellows(voter);
            let scribes = self.scribes.as_ref().map(|all| all.iter().filter(|it| reaches(voter, it)).count());
            // A fellow's archive is no help. A leader hands over only once its own has failed, and a silent store is slow to fail.
            let has_stand_in =
                scribes == Some(SCRIBES) || voter.reaches_archive && scribes.is_none_or(|it| 2 * it > SCRIBES);
            2 * fellows.len() > self.voters && (fellows.len() == self.voters || has_stand_in) && voter.has_lease
        };
        // Any fellow may have the longest log, and the others cannot be elected without its vote.
        let could_elect = |voter: &Voter| fellows(voter).into_iter().all(could_lead);
        let leads_on = |voter: &Voter| self.leader.as_ref() == Some(&voter.node) && could_lead(voter);
        self.sound.iter().filter(|it| !is_lost(&it.node)).any(|it| leads_on(it) || could_elect(it))
    }

    /// The pairs of nodes, each in order, between which the shard may come to need a link.
    pub fn links(&self) -> impl Iterator<Item = [&Addr; 2]> {
        let voters = self.sound.iter().map(|it| &it.node);
        voters.clone().enumerate().flat_map(move |(place, voter)| {
            let others = voters.clone().skip(place + 1).chain(self.scribes.iter().flatten());
            others.filter(move |other| *other != voter).map(move |other| [voter.min(other), voter.max(other)])
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is one letter. The leader is `a`.
    fn shard(voters: &str, with_archive: &str, scribes: Option<&str>) -> Standing {
        let addr = |name: char| Addr::from(&*name.to_string());
        let voter = |name| Voter { node: addr(name), reaches_archive: with_archive.contains(name), has_lease: true };
        let scribes = scribes.map(|names| names.chars().map(addr).collect());
        Standing { voters: voters.len(), sound: voters.chars().map(voter).collect(), leader: Some(addr('a')), scribes }
    }

    fn survives(shard: &Standing, lost: &str, cuts: &[&str]) -> bool {
        let is_cut = |one: &Addr, other: &Addr| {
            one != other && cuts.iter().any(|cut| cut.contains(one.as_str()) && cut.contains(other.as_str()))
        };
        shard.survives_loss_of(|node| lost.contains(node.as_str()), is_cut)
    }

    #[test]
    fn a_majority_needs_a_stand_in() {
        assert!(survives(&shard("abc", "", None), "", &[]) && !survives(&shard("abc", "", None), "c", &[]));
        assert!(survives(&shard("abc", "bc", None), "a", &[]) && !survives(&shard("abc", "ab", None), "a", &[]));
        assert!(survives(&shard("abc", "a", None), "b", &[]));
        assert!(survives(&shard("abc", "", Some("xyz")), "a", &[]));
        assert!(!survives(&shard("abc", "", Some("xyz")), "ax", &[]));
        assert!(survives(&shard("abc", "abc", Some("xyz")), "ax", &[]));
        assert!(!survives(&shard("abc", "abc", Some("xy")), "ax", &[]));
        assert!(!survives(&shard("abc", "abc", None), "bc", &[]) && !survives(&shard("a", "a", None), "a", &[]));
    }

    #[test]
    fn the_survivors_must_reach_each_other_and_the_scribes() {
        let (plain, scribed) = (shard("abc", "abc", None), shard("abc", "abc", Some("xyz")));
        assert!(survives(&plain, "b", &["bc"]) && !survives(&plain, "a", &["bc"]));
        assert!(survives(&scribed, "a", &["bx"]) && !survives(&scribed, "a", &["bx", "by"]));
        assert!(survives(&shard("abcde", "abcde", None), "a", &["bc"]));
        assert_eq!((plain.links().count(), scribed.links().count()), (3, 12));
    }
}
