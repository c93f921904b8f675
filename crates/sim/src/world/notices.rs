//! Termination notices, and the invariant that no shard counts on a disk which its node has given up.

use node::{Departure, Event};

use super::World;
use crate::Failure;

impl World {
    /// As `pennyrail leave` does, or its `--undo`. The notice lasts as long as the node's folder.
    pub fn set_notice(&mut self, node: usize, has_notice: bool) {
        self.trace(|| format!("n{node} has a notice: {has_notice}"));
        self.hosts[node].has_notice = has_notice;
        self.hosts[node].tell(self.now, Event::Notice(has_notice));
    }

    /// Whether `pennyrail leave` would succeed now.
    pub fn has_left(&mut self, node: usize) -> Result<bool, Failure> {
        let Some(process) = self.hosts[node].process.as_mut() else { return Ok(false) };
        let is_told = !process.inbox.iter().any(|event| matches!(event, Event::Notice(_)));
        if !is_told || process.node.departure() != Some(Departure::Complete) {
            return Ok(false);
        }
        let (disk, census) = (process.node.status().disk, self.census());
        for marker in self.groups().values().filter_map(|group| group.serving) {
            let rosters = census.iter().filter(|(_, it)| it.group == marker.group).map(|(_, it)| &it.roster);
            let mut voters = rosters.max_by_key(|roster| roster.version).into_iter().flat_map(|it| &it.voters);
            if voters.any(|it| it.disk == disk && !self.harm.has_lost(it) && !it.is_placeholder_in(marker.group)) {
                return Err(Failure::Senseless(format!("n{node} has left, and is still a voter of {marker:?}")));
            }
        }
        Ok(true)
    }
}
