//! What an operator's overruling lets a leader commit, and which voters an election after a power cut may then do without.

use super::{Campaign, Office, State};
use crate::world::{Flaw::*, Set, World, contains, each};

impl State {
    /// The voters whose nodes may show their own disks without their replicas. Those that the group has left count as no harm.
    pub(super) fn vanished(&self, w: &World) -> Set {
        let present = usize::from(self.entry(each(self.confirmed).last().unwrap_or(0)).roster);
        let former = w.rosters[..present].iter().fold(0, |all, roster| all | roster.voters());
        self.harmed | former & !w.rosters[present].voters()
    }

    /// A node that is silent or empty shows nothing, since its disk may be sound. Only all three scribes can stand in for that one.
    pub(super) fn may_win_with_mark(&self, w: &World, c: &Campaign) -> bool {
        !w.may_overrule
            || contains(c.endorsers | self.vanished(w), self.roster(w, c.commit).voters())
            || w.has(AnyRebootedMajorityElects)
    }

    /// Such a leader commits with no mark. It changes neither its roster nor its scribes.
    pub(super) fn may_be_overruled(&self, w: &World, o: &Office, e: u8) -> bool {
        let changes = |e| (self.entry(e).roster, self.entry(e).scribes);
        w.may_overrule && !self.is_harmed(o.leader) && changes(e) == changes(o.commit)
    }
}
