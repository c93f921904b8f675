//! What a cluster that has come to rest must not have left behind.

use std::collections::BTreeSet;

use ledger::{GroupId, Prefix};
use wire::Role;

use super::Picture;

impl Picture {
    /// Empty once every node that should be up is, and all its replicas are idle members of live groups.
    pub fn leftovers(&self) -> Vec<String> {
        let (mut leftovers, owners) = (Vec::new(), BTreeSet::from_iter(self.shards.values()));
        for (addr, node) in self.nodes.iter().filter(|(_, node)| !node.is_down()) {
            let Some(status) = &node.status else {
                leftovers.push(format!("{addr} does not answer"));
                continue;
            };
            for replica in &status.replicas {
                let roster = self.groups.get(&replica.group).map(|group| &group.roster);
                let trouble = if !owners.contains(&replica.group) {
                    "belongs to a group that owns nothing".into()
                } else if roster.is_none_or(|roster| roster.member(replica.replica).is_none()) {
                    "is not in its group's roster".into()
                } else if let Some((handoff, stage)) = replica.handoff {
                    format!("still has the handoff of {:?} at {stage:?}", handoff.moving())
                } else if replica.role == Role::Leader && replica.receipts > 0 {
                    format!("has {} receipts outstanding", replica.receipts)
                } else {
                    continue;
                };
                leftovers.push(format!("{:?} of {:?} on {} {trouble}", replica.replica, replica.group, status.name));
            }
        }
        // Only a leader's count of receipts is known to be current.
        let replicas = self.nodes.values().flat_map(|node| &node.status).flat_map(|status| &status.replicas);
        let led = BTreeSet::from_iter(replicas.filter(|it| it.role == Role::Leader).map(|it| it.group));
        let leaderless = self.shards.iter().filter(|(_, group)| !led.contains(group));
        leftovers.extend(leaderless.map(|(prefix, _)| format!("shard {prefix:?} has no leader")));
        leftovers
    }

    /// The ranges of the shards that have been heard of, and that have receipts outstanding or no leader to say so.
    pub fn unsettled(&self) -> Vec<Prefix> {
        let replicas = self.nodes.values().flat_map(|node| &node.status).flat_map(|status| &status.replicas);
        let leaders = replicas.filter(|it| it.role == Role::Leader);
        let most_receipts =
            |group: &GroupId| leaders.clone().filter(|it| it.group == *group).map(|it| it.receipts).max();
        let owes = |group: &GroupId| self.groups.contains_key(group) && most_receipts(group) != Some(0);
        self.shards.iter().filter(|(_, id)| owes(id)).map(|(&prefix, _)| prefix).collect()
    }
}
