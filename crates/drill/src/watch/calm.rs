//! What a cluster that has come to rest must not have left behind.

use wire::Role;

use super::Picture;

impl Picture {
    /// Empty once every node that should be up is, and all its replicas are idle members of live groups.
    pub fn leftovers(&self) -> Vec<String> {
        let mut leftovers = Vec::new();
        for (addr, node) in self.nodes.iter().filter(|(_, node)| !node.is_down()) {
            let Some(status) = &node.status else {
                leftovers.push(format!("{addr} does not answer"));
                continue;
            };
            for replica in &status.replicas {
                let roster = self.groups.get(&replica.group).map(|group| &group.roster);
                let trouble = if !self.shards.values().any(|group| *group == replica.group) {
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
        for (prefix, group) in &self.shards {
            let mut replicas = self.nodes.values().flat_map(|node| &node.status).flat_map(|status| &status.replicas);
            if !replicas.any(|replica| replica.group == *group && replica.role == Role::Leader) {
                leftovers.push(format!("shard {prefix:?} has no leader"));
            }
        }
        leftovers
    }
}
