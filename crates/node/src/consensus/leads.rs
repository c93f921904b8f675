//! Keeps one survivor from winning all the elections that a failure causes. Evening out the leads afterwards takes seconds for each.
//!
//! Say that n1 dies, and n2 is first in the rosters of its four shards. n2 campaigns at once until it leads or seeks half of all its
//! groups. In the others it lets n3 go first, which costs those one turn of the followers.

use wire::Role;

use super::Consensus;

/// A count of a node's replicas, which follows them through one pass in which they may begin campaigns.
pub(crate) struct Leads {
    replicas: usize,
    sought: usize,
}

impl Leads {
    pub fn among<'a>(replicas: impl ExactSizeIterator<Item = &'a Consensus>) -> Leads {
        Leads { replicas: replicas.len(), sought: replicas.map(seeks_lead).sum() }
    }

    /// Tells a replica of the others, just before it may give up on its leader.
    pub fn before(&mut self, replica: &mut Consensus) {
        self.sought -= seeks_lead(replica);
        replica.detector.has_its_share = 2 * self.sought >= self.replicas;
    }

    pub fn after(&mut self, replica: &Consensus) {
        self.sought += seeks_lead(replica);
    }
}

fn seeks_lead(replica: &Consensus) -> usize {
    usize::from(replica.leads() || replica.role() == Role::Candidate)
}
