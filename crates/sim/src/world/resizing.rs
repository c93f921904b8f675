//! What the simulator expects of groups while an operator changes the number of replicas.

use wire::Roster;

use super::World;

impl World {
    /// From now on groups may have from `least` to `most` voters.
    pub fn expect_replicas(&mut self, least: u8, most: u8) {
        (self.fewest_replicas, self.shape.replicas) = ((least < most).then_some(least), most);
    }

    /// A group with fewer voters has never been whole.
    pub(crate) fn min_voters(&self) -> usize {
        self.fewest_replicas.unwrap_or(self.shape.replicas).into()
    }

    /// The voters that this roster's group has, or may be left with at any moment.
    pub(super) fn sure_voters(&self, roster: &Roster) -> usize {
        roster.voters.len().min(self.fewest_replicas.map_or(usize::MAX, usize::from))
    }

    /// The voters of each group at rest. While that is for the policy to say, it is none until all nodes agree.
    pub(crate) fn strength(&self) -> Option<usize> {
        if self.fewest_replicas.is_none() {
            return Some(self.shape.replicas.into());
        }
        let mut told = self.nodes().filter_map(|node| Some(self.status(node)?.cluster_config?.replicas.into()));
        told.next().filter(|first| told.all(|other| other == *first))
    }
}
