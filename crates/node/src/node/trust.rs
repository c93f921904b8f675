//! The operator's last resort for a group that can elect nobody: to vouch for a disk on the operator's own word.
//!
//! Nothing here can check that the operator is right, so as few replicas as possible are trusted. A group that has a
//! leader replaces its unvouched replicas instead, and none of those is trusted.

use ledger::Prefix;

use crate::{Node, replica::Replica};

impl Node {
    /// Vouches for the stranded replicas under `prefix`, and says how many there were.
    pub(crate) fn trust(&mut self, prefix: Prefix) -> u32 {
        let needs_trust = |it: &Replica| {
            prefix.contains(it.group.shard.anchor().0)
                && it.group.consensus.is_stranded(&self.cx.env)
                && !self.is_demoted(it)
        };
        let trusted = Vec::from_iter(self.replicas.iter().filter(|(_, it)| needs_trust(it)).map(|(id, _)| *id));
        for id in &trusted {
            self.replicas.get_mut(id).expect("a replica vanished while it was being looked at").vouch(&mut self.cx.env);
        }
        trusted.len() as u32
    }

    /// Whether another replica of the same group on this node has a later roster in which this one does not vote. This
    /// one may be the very stale copy that was being replaced.
    fn is_demoted(&self, replica: &Replica) -> bool {
        let own = &replica.group.consensus;
        self.twins(replica).map(|twin| twin.roster()).any(|roster| {
            roster.version > own.roster().version && roster.voters.iter().all(|voter| voter.replica != own.id())
        })
    }
}
