//! A [`Crew`] commits with neither the other voters nor the archive, once a log mark has recorded it. `history::stand_in` stores that.
//!
//! **Invariant:** a crew commits only for the leader whose own write recorded it, in that term, and until that leader *recalls* it.
//! While it is open, whatever rests on a log mark also rests on voters that [meet](Crew::is_met_by) it.
//!
//! So one sound member takes part in both. If it has endorsed a winner, that has all of the crew's commits, and the crew makes no
//! more. If it has synced an entry, the crew commits no rival of that.
//!
//! A recall is an entry that no leader writes while it uses the crew. Once a sound member has that, even a leader that is reverted
//! to before it can commit nothing more with the crew. So a mark whose tip includes the recall may drop the record.
//!
//! One member will do where an operator has declared that it has forgotten nothing, or has told the winner that the other is lost. The crew is then
//! *bypassed*. If that member were reverted later, it could commit with the others again, and would ask no archive. So the fence records
//! that as it does a rebuild, before the survivor gets a majority, the overruling ends, or the disk is replaced.
//! Until then each mark carries the crew forward.

use wire::{Crew, DiskId, ReplicaId, Roster, Tip};

use super::{
    Consensus,
    entries::RECALL,
    state::{Bypass, Duty},
};
use crate::env::Env;

impl Consensus {
    /// The crew that commits for this leader now.
    pub fn crew(&self) -> Option<&Crew> {
        match &self.backing()?.duty {
            Duty::Crew(crew) if crew.fits(&self.roster) => Some(crew),
            _ => None,
        }
    }

    /// Whether a commit waits for this voter, or else for the archive.
    pub fn counts_on(&self, voter: ReplicaId) -> bool {
        self.crew().is_none_or(|crew| crew.has(voter))
    }

    /// This leader's own mark has recorded the crew.
    pub fn enlist(&mut self, crew: Crew) {
        assert_eq!(crew.term, self.term(), "a crew was to commit in another term than its own");
        if !self.has_recalled(crew.number) {
            self.backing_mut().duty = Duty::Crew(crew);
        }
    }

    /// Does without any crew that was recorded up to the mark with this number. Returns the index of the entry that says so.
    pub fn recall(&mut self, number: u64) -> u64 {
        let index = self.propose(&[&RECALL[..], &number.to_le_bytes()].concat());
        self.backing.duty = Duty::Recalled { number, index };
        index
    }

    pub fn has_recalled(&self, crews_number: u64) -> bool {
        self.backing().is_some_and(|it| matches!(it.duty, Duty::Recalled { number, .. } if number >= crews_number))
    }

    /// Whether a mark whose tip has this index may drop the record of a crew of this term.
    pub fn has_disbanded(&self, crew: &Crew, tip: u64) -> bool {
        let Some(&Duty::Recalled { number, index }) = self.backing().map(|it| &it.duty) else { return false };
        crew.term == self.term() && crew.number <= number && index <= tip.min(self.last_meeting(crew))
    }

    /// Those of them that may have committed what this log lacks, or may yet.
    pub fn open_among<'a>(&self, crews: &'a [Crew]) -> impl Iterator<Item = &'a Crew> + use<'a> {
        let last_term = self.log_end().term;
        crews.iter().filter(move |crew| crew.is_open_after(last_term))
    }

    /// Each member has synced a crew's term before that is recorded. So one that has an earlier term is an old copy, and no operator may
    /// trust it: it would pass for the member that has all of the crew's commits.
    pub fn hear_of_crews(&mut self, crews: &[Crew], env: &mut Env) {
        let has_forgotten = |crew: &Crew| crew.has(self.id()) && crew.term > self.term();
        if !self.is_vouched_outright() && !self.is_old_copy() && crews.iter().any(has_forgotten) {
            self.admit_to_being_old(env);
        }
    }

    /// Whether the archive may vote for this winner, given the crews on its record.
    pub fn do_endorsers_meet(&self, crews: &[Crew]) -> bool {
        let is_met = |crew: &Crew| match self.leads_alone() {
            true => crew.has(self.id()),
            false => crew.is_met_by(|voter| self.endorses(voter) || self.is_written_off(voter)),
        };
        self.backing.is_unopposed || self.do_scribes_meet_crews() || self.open_among(crews).all(is_met)
    }

    /// The last entry that the archive may acknowledge, given the crews on its record. It is 0 if there is none of this term.
    pub fn last_markable(&self, crews: &[Crew], on_quorum: u64) -> u64 {
        let open = self.open_among(crews).filter(|crew| !self.has_disbanded(crew, on_quorum));
        open.map(|crew| self.of_own_term(self.last_meeting(crew))).fold(on_quorum, u64::min)
    }

    /// The last entry whose holders meet the crew.
    fn last_meeting(&self, crew: &Crew) -> u64 {
        let ends = crew.members.iter().map(|&member| self.matched(member));
        ends.filter(|&end| crew.is_met_by(|member| self.matched(member) >= end)).max().unwrap_or(0)
    }

    /// Whether this leader is in office only on an operator's word, as far as this crew goes, and the fence has no record of that.
    pub fn has_bypassed(&self, crew: &Crew) -> bool {
        (self.leads_alone() || self.is_overruled() || crew.members.iter().any(|&member| self.is_given_up(member)))
            && self.backing.bypass != Bypass::Recorded
            && crew.term < self.term()
            && self.of_own_term(self.last_meeting(crew)) == 0
    }

    pub fn note_given_up(&mut self, is_given_up: impl Fn(DiskId) -> bool) {
        let voters = self.roster.voters.iter().filter(|voter| is_given_up(voter.disk));
        self.absences.given_up = voters.map(|voter| voter.replica).collect();
    }

    /// An operator's `trust` is meant for this replica, and names these disks.
    pub fn hear_of_lost_disks(&mut self, lost: &[DiskId]) {
        let named = &mut self.absences.named;
        let voters = self.roster.voters.iter().filter(|it| lost.contains(&it.disk) && !named.contains(&it.replica));
        named.extend(Vec::from_iter(voters.map(|voter| voter.replica)));
    }

    /// Whether this winner may do without it. A disk's fate alone does not show that: the group may have ended, or left this roster
    /// behind, while the disk was sound, and with its crew or its scribes it needed no mark for that.
    pub(super) fn is_written_off(&self, voter: ReplicaId) -> bool {
        let is_excused = self.backing().is_some_and(|it| it.excused.contains(&voter));
        self.is_given_up(voter) && (self.absences.named.contains(&voter) || is_excused)
    }

    /// Such a voter is one of the minority that may be harmed, so it leaves one less among the others. A majority of them shows nothing.
    fn is_given_up(&self, voter: ReplicaId) -> bool {
        let (lost, excused) = (&self.absences.given_up, self.backing().map_or(&[][..], |it| &it.excused));
        let given_up = || lost.iter().chain(excused.iter().filter(|it| !lost.contains(it)));
        given_up().any(|&it| it == voter) && 2 * given_up().count() < self.roster.old_voters().len()
    }

    /// This voter's node says that it will not follow, or cannot make that replica.
    pub fn hear_refusal(&mut self, voter: ReplicaId) {
        if self.is_victory_withheld() && self.roster.member(voter).is_some() && !self.backing.refusers.contains(&voter)
        {
            self.backing.refusers.push(voter);
        }
    }

    /// Whether this voter's node runs without it. A replica that is only unvouched refuses too, but asks for votes.
    pub fn has_vanished(&self, voter: ReplicaId) -> bool {
        self.backing().is_some_and(|it| it.refusers.contains(&voter))
            && self.holdout.unvouched.iter().all(|it| it.0 != voter)
    }

    /// An operator lets this winner do without a voter that has vanished from a disk that is still in use. It holds for this term.
    ///
    /// The refusal alone would not do. A group that has merged away or moved on leaves such nodes too, with no harm to any disk.
    pub fn excuse(&mut self, voter: ReplicaId) {
        if self.has_vanished(voter) && !self.backing.excused.contains(&voter) {
            self.backing.excused.push(voter);
        }
    }

    pub fn review_bypass(&mut self, crews: &[Crew]) {
        let has_bypassed = self.has_bypassed_scribes() || crews.iter().any(|crew| self.has_bypassed(crew));
        self.backing.bypass = match (self.backing.bypass, has_bypassed) {
            (Bypass::None, true) => Bypass::Owed(None),
            (Bypass::Owed(_), false) => Bypass::None,
            (bypass, _) => bypass,
        };
    }

    /// Has the fence record a tip that a bypassed crew lacks, and returns whether that is still owed. Call it once an entry of this term is applied.
    pub fn record_bypass(&mut self, is_recorded: impl FnOnce(Tip) -> bool) -> bool {
        let Bypass::Owed(tip) = self.backing.bypass else { return false };
        let tip = tip.unwrap_or_else(|| self.tip_at(self.raw.raft.raft_log.applied));
        let is_owed = !is_recorded(tip);
        self.backing.bypass = if is_owed { Bypass::Owed(Some(tip)) } else { Bypass::Recorded };
        is_owed
    }

    /// These replicas may be on the archive's record as this term's crew.
    pub fn note_recorded(&mut self, members: impl Iterator<Item = ReplicaId>) {
        let recorded = &mut self.backing_mut().recorded;
        recorded.clear();
        recorded.extend(members);
    }

    /// Whether this roster keeps the voters of a recorded crew, without which no later winner could meet it.
    pub fn keeps_crew(&self, roster: &Roster) -> bool {
        let votes = |member: &ReplicaId| roster.voters.iter().any(|voter| voter.replica == *member);
        self.backing().is_none_or(|it| it.recorded.iter().all(votes))
    }
}
