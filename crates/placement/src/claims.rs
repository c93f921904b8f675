//! Counts the accounts that are on their way to a node. Its answer to a survey has only those that have arrived, so groups
//! that are repaired at the same moment would all find room on the same spare.
//!
//! **Invariant:** a learner counts from the moment when a leader on this node chooses it: by a *claim* at first, and by its
//! group's route once that is as new as the claim. Other nodes' learners count once their routes have been heard.

use std::collections::BTreeMap;

use ledger::GroupId;
use routing::Routes;
use wire::{Addr, NodeCapacity};

use crate::ShardView;

/// The node that each group has last chosen for a learner, and the version of the roster that is to name it.
#[derive(Default)]
pub struct Claims(BTreeMap<GroupId, (Addr, u64)>);

impl Claims {
    pub fn add(&mut self, group: GroupId, node: Addr, version: u64, routes: &Routes) {
        let open = routes.spans().filter_map(|(_, route)| {
            self.0.remove_entry(&route.marker.group).filter(|(_, (_, version))| *version > route.roster.version)
        });
        self.0 = open.collect();
        self.0.insert(group, (node, version));
    }

    /// Adds the accounts of each node's learners to its answer. Keys are hashed, so this shard's size tells the size of all.
    pub fn count_in(&self, answers: &mut [NodeCapacity], shard: &ShardView, routes: &Routes) {
        let Some(own) = shard.served.filter(|_| !answers.is_empty()) else { return };
        for (span, route) in routes.spans() {
            let claim = self.0.get(&route.marker.group).filter(|(_, version)| *version > route.roster.version);
            let learner = claim.map(|(node, _)| node).or(route.roster.learners.first().map(|it| &it.addr));
            if let Some(answer) = answers.iter_mut().find(|answer| Some(&answer.addr) == learner) {
                let accounts = shard.accounts as f64 * 2f64.powi(i32::from(own.depth()) - i32::from(span.depth()));
                answer.accounts = answer.accounts.saturating_add(accounts as u64);
            }
        }
    }
}
