//! What a leader may do while an operator has overruled it, and the archive is away. Its commits then leave no mark.
//!
//! **Invariant:** an overruling stands in only for voters whose disks have been given up. Every other voter takes part in each
//! election and commit, or else all three scribes do.
//!
//! Say that n1 and n3 could pay while n2 is cut off. If n1 were then restored with its memory, nothing in n1, n2 or the archive would
//! show that payment. A disk that is given up counts as harmed, so the fault model leaves every majority a sound voter that has it.
//! The operator must have named that disk to this very replica, since one that was left behind hears of its fate too.

use wire::{Member, SCRIBES};

use super::Consensus;
use crate::env::Env;

impl Consensus {
    pub fn kept_voters(&self) -> impl Iterator<Item = &Member> {
        self.roster.voters.iter().filter(|voter| !self.is_written_off(voter.replica))
    }

    pub(super) fn may_win_on_waiver(&self) -> bool {
        let has_every_scribe = || {
            self.fits_scribes() && self.count_scribes().0 == SCRIBES && self.roster.is_quorum(|it| self.endorses(it))
        };
        self.do_scribes_consent()
            && (self.kept_voters().all(|voter| self.endorses(voter.replica)) || has_every_scribe())
    }

    /// The last entry that it may commit, if a majority has it.
    pub(super) fn last_on_waiver(&self) -> u64 {
        let on_voters = self.kept_voters().map(|voter| self.matched(voter.replica)).min().unwrap_or(0);
        let on_scribes = if self.fits_scribes() { self.last_taken_by(SCRIBES) } else { 0 };
        self.of_own_term(on_voters).min(self.last_meeting_scribes()).max(on_scribes)
    }

    /// The silent voters for want of which this leader could commit nothing, though it were overruled.
    pub fn unwaived_absentees(&self, env: &Env) -> Vec<&Member> {
        let has_scribes = self.fits_scribes() && self.do_scribes_answer(env);
        let is_absent = |it: &&Member| self.is_cut_off(it.replica) || self.absence(it.replica, env).as_secs() >= 1;
        self.kept_voters()
            .filter(|it| self.leads() && !has_scribes && it.replica != self.id())
            .filter(is_absent)
            .collect()
    }
}
