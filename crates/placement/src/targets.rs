//! Chooses the nodes for new replicas. No node knows the whole cluster's load, so a leader asks a random sample.
//!
//! **Invariant:** no two chosen nodes share a machine with each other, or with a replica that the group keeps.

use std::{cmp::Reverse, sync::Arc};

use rand::{Rng, seq::IteratorRandom};
use wire::{Addr, Condition, Intent, Member, NodeCapacity, ReplicaId};

use crate::{
    View,
    params::{
        LEADER_LOAD_PER_REPLICA, LEADER_LOAD_PER_REPLICA_TO_LEAD, REPLICAS_PER_COPY, REPLICAS_PER_HEAT, SURVEY_SIZE,
    },
};

/// The nodes to ask for their capacity. Most may be switched off at night, so some are drawn from those heard lately.
pub fn sample(view: &View, rng: &mut impl Rng) -> Vec<Addr> {
    let heard = view.nodes.iter().filter(|node| view.peers.report(node).is_some());
    let mut sample = heard.cloned().choose_multiple(rng, SURVEY_SIZE / 2);
    sample.extend(view.nodes.iter().cloned().choose_multiple(rng, SURVEY_SIZE));
    sample.retain(|node| view.intent(node) == Intent::Serve);
    sample
}

/// A new replica on `node`, under an id that has never been used.
pub fn new_member(node: NodeCapacity, rng: &mut impl Rng) -> Member {
    let NodeCapacity { name, addr, machine, disk, boot, .. } = node;
    Member { replica: ReplicaId(rng.random_range(1..=u64::MAX)), name, addr, machine, disk, boot }
}

/// The replicas that are to be placed.
pub struct Need {
    pub replicas: usize,
    /// The accounts that each will hold.
    pub accounts: u64,
    /// The machines that hold the group's other replicas. It is empty for a new group.
    pub avoid: Vec<Arc<str>>,
}

impl Need {
    pub(crate) fn allows(&self, node: &NodeCapacity) -> bool {
        node.condition != Condition::Leaving && !self.avoid.contains(&node.machine)
    }

    /// The candidates with the least work. For a new group, the first is the one to lead.
    pub fn least_loaded(&self, candidates: &[NodeCapacity]) -> Result<Vec<NodeCapacity>, String> {
        let mut chosen: Vec<NodeCapacity> = Vec::new();
        while chosen.len() < self.replicas {
            let is_free =
                |node: &&NodeCapacity| self.allows(node) && chosen.iter().all(|it| it.machine != node.machine);
            let will_lead = chosen.is_empty() && self.avoid.is_empty();
            let Some(node) = candidates.iter().filter(is_free).min_by_key(|node| self.cost(node, will_lead)) else {
                return Err(format!("it needs nodes on {} machines, and {} answered", self.replicas, chosen.len()));
            };
            chosen.push(node.clone());
        }
        Ok(chosen)
    }

    /// Nodes with enough memory come first, then those that are not slow, and then those with the least work, counted in replicas.
    fn cost(&self, node: &NodeCapacity, will_lead: bool) -> impl Ord + use<> {
        let following = node.replicas + node.copies * REPLICAS_PER_COPY + (node.heat * REPLICAS_PER_HEAT) as u32;
        let per_replica = if will_lead { LEADER_LOAD_PER_REPLICA_TO_LEAD } else { LEADER_LOAD_PER_REPLICA };
        let work = following.saturating_add(node.leader_load / per_replica);
        let spare = node.accounts_that_fit.saturating_sub(node.accounts);
        (spare < self.accounts, node.condition.is_slow(), work, node.replicas, Reverse(spare))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::capacity;

    fn choose(replicas: usize, avoid: &[&str], candidates: &[NodeCapacity]) -> Result<String, String> {
        let need = Need { replicas, accounts: 100, avoid: avoid.iter().map(|&machine| machine.into()).collect() };
        Ok(need.least_loaded(candidates)?.iter().map(|node| &*node.name).collect())
    }

    #[test]
    fn replicas_never_share_a_machine() {
        let nodes = [capacity("a"), NodeCapacity { machine: "a".into(), ..capacity("b") }, capacity("c")];
        assert_eq!(choose(2, &[], &nodes).unwrap(), "ac");
        assert_eq!(choose(1, &["a"], &nodes).unwrap(), "c");
        assert!(choose(3, &[], &nodes).is_err());
    }

    #[test]
    fn a_new_group_is_led_by_a_node_that_leads_little() {
        let leader = NodeCapacity { replicas: 1, leader_load: 2_000, ..capacity("a") };
        let nodes = [leader, NodeCapacity { replicas: 3, ..capacity("b") }];
        assert_eq!(choose(2, &[], &nodes).unwrap(), "ba");
        assert_eq!(choose(1, &["z"], &nodes).unwrap(), "a");
    }

    #[test]
    fn a_full_node_comes_last_and_a_leaving_one_never() {
        let nodes = [
            NodeCapacity { condition: Condition::Leaving, ..capacity("a") },
            NodeCapacity { accounts_that_fit: 99, ..capacity("b") },
            NodeCapacity { replicas: 9, ..capacity("c") },
        ];
        assert_eq!(choose(2, &[], &nodes).unwrap(), "cb");
    }
}
