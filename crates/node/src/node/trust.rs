//! The operator's last resort for a group that can elect nobody: to vouch for a disk on the operator's own word.
//!
//! Nothing here can check that word, so as little as possible rests on it. Where a group has a leader, that replaces
//! its unvouched replicas, and none is trusted.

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

    /// Whether a twin knows that it no longer votes. It may be the very copy that was found wanting.
    fn is_demoted(&self, replica: &Replica) -> bool {
        let own = &replica.group.consensus;
        self.twins(replica).map(|twin| twin.roster()).any(|roster| {
            roster.version > own.roster().version && roster.voters.iter().all(|voter| voter.replica != own.id())
        })
    }
}
