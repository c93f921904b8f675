//! What an operator's overruling lets a leader commit, and what the node of a voter that is gone may show.

use super::{Office, State};
use crate::world::{Set, World, each};

impl State {
    /// The voters whose nodes may show their own disks without their replicas. Those that the group has left count as no harm.
    pub(super) fn vanished(&self, w: &World) -> Set {
        let present = usize::from(self.entry(each(self.confirmed).last().unwrap_or(0)).roster);
        let former = w.rosters[..present].iter().fold(0, |all, roster| all | roster.voters());
        self.harmed | former & !w.rosters[present].voters()
    }

    /// Such a leader commits with no mark. It changes neither its roster nor its scribes.
    pub(super) fn may_be_overruled(&self, w: &World, o: &Office, e: u8) -> bool {
        let changes = |e| (self.entry(e).roster, self.entry(e).scribes);
        w.may_overrule && !self.is_harmed(o.leader) && changes(e) == changes(o.commit)
    }
}
