//! What an operator's overruling lets a leader do, and what the node of a voter that is gone may show.

use super::{Campaign, Office, State};
use crate::world::{Flaw::*, Set, World, bit, contains, each};

impl State {
    /// The voters whose nodes may show their own disks without their replicas. Those that the group has left count as no harm.
    pub(super) fn vanished(&self, w: &World) -> Set {
        let present = usize::from(self.entry(each(self.confirmed).last().unwrap_or(0)).roster);
        let former = w.rosters[..present].iter().fold(0, |all, roster| all | roster.voters());
        self.harmed | former & !w.rosters[present].voters()
    }

    /// An overruling stands in only for a disk that is given up, which counts as harmed. That word must be given to this very roster.
    fn lacks_only_lost_disks(&self, w: &World, commit: u8, agreed: Set) -> bool {
        let is_named = |&it: &u8| {
            self.entry(self.voter(it).commit).roster <= self.entry(commit).roster || w.has(AnyLostDiskIsWaived)
        };
        w.may_overrule
            && contains(
                agreed | each(self.harmed).filter(is_named).map(bit).sum::<Set>(),
                self.roster(w, commit).voters(),
            )
    }

    /// Such a leader commits with no mark. It changes neither its roster nor its scribes.
    pub(super) fn may_commit_overruled(&self, w: &World, o: &Office, e: u8, meets_scribes: bool) -> bool {
        let changes = |e| (self.entry(e).roster, self.entry(e).scribes);
        let is_old_rule = w.has(OverrulingStandsInForAnyVoter) && meets_scribes && !self.is_harmed(o.leader);
        changes(e) == changes(o.commit) && (self.lacks_only_lost_disks(w, o.commit, self.holders(e)) || is_old_rule)
    }

    pub(super) fn may_win_overruled(&self, w: &World, c: &Campaign) -> bool {
        self.lacks_only_lost_disks(w, c.commit, c.endorsers) || w.has(OverruledMajorityElects)
    }
}
