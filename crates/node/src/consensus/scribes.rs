//! *Scribes* stand in for a voter that is late or away, as the archive does, but in one round between nodes. A group has three or none,
//! and each keeps only a page. This file has the rules by which they count, and `dictation` talks to them.
//!
//! **Invariant:** while scribes *bind* a log, a commit or an election that lacks a voter has all three of them, or else two of them and
//! the archive or a crew. So it shares two with any that has all three, and at most one of those has forgotten anything.
//!
//! An entry enlists them, and another dismisses them. They bind from the moment that a log has the first, until the second is known to
//! be committed. They stand in only while the first is known to be committed, and the log lacks the second. So whoever has used them
//! has bound every rival. No such entry is proposed until the one before is committed.
//!
//! A scribe is given a tip only once a majority has synced it, the leader included. So it is ahead of a winner only after a revert.
//!
//! Fewer than two will do where an operator has declared that a survivor has forgotten nothing, or has told this replica that the absent voter's disk is lost.
//! The scribes are then bypassed, and the fence records that just as for a [crew](super::crew).

use std::borrow::Cow;

use raft::eraftpb::{Entry, EntryType};
use wire::{SCRIBES, Scribe, Tip};

use super::{
    Consensus,
    entries::{CHANGE, change_in},
    state::Bypass,
};
use crate::env::wal::encode;

/// So many scribes share a sound one with all three.
const MEETING: usize = 2;

impl Consensus {
    /// The changes of scribes that it has not applied, with the latest first.
    pub(super) fn changes_of_scribes(&self, up_to: u64) -> impl Iterator<Item = (u64, Vec<Scribe>)> {
        let unapplied = (self.raw.raft.raft_log.applied + 1..=up_to.min(self.last_change_of_scribes)).rev();
        unapplied.filter_map(|index| Some((index, change_in(self.entry(index)?)?)))
    }

    /// Call it before Raft sees these entries.
    pub(super) fn watch_for_scribes(&mut self, entries: &[Entry]) {
        let changes = entries.iter().filter(|entry| entry.data.starts_with(&CHANGE));
        self.last_change_of_scribes = changes.map(|entry| entry.index).fold(self.last_change_of_scribes, u64::max);
    }

    /// Its scribes as of the last entry applied.
    pub fn applied_scribes(&self) -> &[Scribe] {
        &self.scribes
    }

    /// The scribes that bind its log, if any do.
    pub fn scribes(&self) -> Cow<'_, [Scribe]> {
        let commit = self.raw.raft.raft_log.committed;
        let mut changes = self.changes_of_scribes(self.last_index());
        let binding = changes.find(|(index, scribes)| *index <= commit || !scribes.is_empty());
        binding.map_or(Cow::Borrowed(&self.scribes), |(_, scribes)| Cow::Owned(scribes))
    }

    /// Whether every change of scribes in its log is known to be committed.
    pub fn are_scribes_settled(&self) -> bool {
        self.changes_of_scribes(self.last_index()).all(|(index, _)| index <= self.raw.raft.raft_log.committed)
    }

    /// Whether all three scribes together may stand in for a voter.
    pub fn has_scribes(&self) -> bool {
        self.scribes().len() == SCRIBES && self.are_scribes_settled()
    }

    /// The same for a leader. A group that may be all old copies needs the archive to show otherwise, and one that serves on an
    /// operator's word may have gone on without its scribes.
    pub(super) fn may_use_scribes(&self) -> bool {
        !self.is_in_doubt() && !self.is_overruled() && !self.leads_alone() && self.fits_scribes()
    }

    /// Whether it has scribes, and three voters. With five, two of the scribes might be harmed.
    pub(super) fn fits_scribes(&self) -> bool {
        self.roster.old_voters().len() == SCRIBES && self.roster.new_voters().count() == SCRIBES && self.has_scribes()
    }

    /// Whether it may enlist or dismiss scribes. Its successor would know nothing of a bypass that is still owed.
    pub fn can_change_scribes(&self) -> bool {
        self.can_propose()
            && self.are_scribes_settled()
            && !self.is_in_doubt()
            && !self.is_overruled()
            && !self.has_bypassed_scribes()
    }

    /// Enlists three scribes in a group that has none, or dismisses those that it has.
    pub fn propose_scribes(&mut self, scribes: &[Scribe]) {
        assert!(self.can_change_scribes(), "scribes were to change while can_change_scribes was false");
        assert!(!self.conceals_commits(), "scribes were to change while commits are concealed");
        assert_eq!(scribes.len() + self.scribes().len(), SCRIBES, "scribes were to be replaced in one step");
        let index = self.propose(&[&CHANGE[..], &encode(&scribes)].concat());
        self.last_change_of_scribes = self.last_change_of_scribes.max(index);
    }

    /// How many scribes a mark or a crew needs beside it.
    fn scribes_needed(&self) -> usize {
        let has_lost_voter = || self.roster.voters.iter().any(|voter| self.is_written_off(voter.replica));
        match () {
            _ if self.backing.has_met_scribes => MEETING,
            _ if self.leads_alone() => 1,
            _ if has_lost_voter() => 0,
            _ => MEETING,
        }
    }

    /// The last entry of this term that so many of the scribes have taken. It is unbounded if no scribes bind this log.
    pub(super) fn last_taken_by(&self, count: usize) -> u64 {
        let scribes = self.scribes();
        if count == 0 || scribes.is_empty() {
            return u64::MAX;
        }
        let taken = || scribes.iter().map(|it| self.contact(it.post).map_or(0, |it| it.taken));
        taken().filter(|&end| taken().filter(|&other| other >= end).count() >= count).max().unwrap_or(0)
    }

    /// The last entry for which the scribes stand in, if a majority has it.
    pub(super) fn last_on_scribes(&self) -> u64 {
        if self.may_use_scribes() { self.last_taken_by(SCRIBES) } else { 0 }
    }

    /// The last entry that a mark or a crew may commit, as far as the scribes go.
    pub(super) fn last_meeting_scribes(&self) -> u64 {
        self.last_taken_by(self.scribes_needed()).max(self.of_own_term(self.last_shared()))
    }

    /// The last entry that may be a mark's tip, as far as the voters and the scribes go.
    pub fn last_offerable(&self) -> u64 {
        let backed = if self.is_backed() { self.of_own_term(self.raw.raft.raft_log.committed) } else { 0 };
        self.last_on_quorum().min(self.last_meeting_scribes().max(backed))
    }

    /// How many of its scribes have promised this winner their terms and endorse its log, and how many have a tip that it lacks.
    pub(super) fn count_scribes(&self) -> (usize, usize) {
        let scribes = self.scribes();
        let count = |verdict| {
            scribes.iter().filter(|it| self.contact(it.post).is_some_and(|it| it.endorses == Some(verdict))).count()
        };
        (count(true), count(false))
    }

    /// Whether the archive may vote for this winner, as far as the scribes go. An operator's word stands only for those that do not
    /// answer, since it may be false, and nothing else may show that. A survivor has waited for them in its examination.
    pub fn do_scribes_consent(&self) -> bool {
        let (endorsing, dissenting) = self.count_scribes();
        let is_excused = || {
            let has_waited = self.leads_alone() || self.backing.has_waited_for_scribes;
            has_waited && dissenting == 0 && self.scribes_needed() < MEETING && endorsing >= self.scribes_needed()
        };
        let needed = if self.needs_every_scribe() { SCRIBES } else { MEETING };
        self.scribes().is_empty() || endorsing >= needed || is_excused()
    }

    /// Whether all three endorse a winner that has exempted a voter. They then answer for any crew.
    pub(super) fn do_scribes_meet_crews(&self) -> bool {
        self.needs_every_scribe() && self.count_scribes().0 == SCRIBES
    }

    pub fn has_scribes_vote(&self) -> bool {
        self.backing().is_some_and(|it| it.has_scribes_vote)
    }

    /// Whether this leader can go no further until more of its scribes agree, or every voter does.
    pub fn lacks_scribes(&self) -> bool {
        if self.is_victory_withheld() {
            return !self.backing.is_unopposed && !self.do_scribes_consent();
        }
        let is_short = |met| met <= self.raw.raft.raft_log.committed && met < self.last_on_quorum();
        self.awaits_backing() && is_short(self.last_meeting_scribes())
    }

    /// Whether it goes on only on an operator's word, as far as the scribes go, and the fence has no record of that.
    pub fn has_bypassed_scribes(&self) -> bool {
        self.scribes_needed() < MEETING && self.backing.bypass != Bypass::Recorded && !self.scribes().is_empty()
    }

    /// A survivor that gets a majority needs two scribes again.
    pub(super) fn could_meet_scribes(&self) -> bool {
        self.backing.has_met_scribes || self.scribes().is_empty()
    }

    /// Takes note of what the scribes have added up to. Neither fact is undone if they are dismissed later in the term.
    pub(super) fn review_scribes(&mut self) {
        if self.scribes().is_empty() {
            return;
        }
        let met = self.of_own_term(self.last_taken_by(MEETING).max(self.last_shared()));
        self.backing.has_met_scribes |= met > 0 && met >= self.raw.raft.raft_log.committed;
        self.backing.has_scribes_vote |= self.is_victory_withheld()
            && self.count_scribes().0 == SCRIBES
            && self.may_use_scribes()
            && self.roster.is_quorum(|voter| self.endorses(voter));
    }

    /// Whether this log has all that can have been committed under a scribe's tip. A later term's leader had all of that.
    pub fn covers(&self, tip: Tip) -> bool {
        self.log_end().term > tip.term || tip.index == 0 || self.holds(tip)
    }

    /// Drops the entries that are not known to be committed, as far as that is safe.
    pub(super) fn drop_uncommitted(&mut self) {
        self.truncate(self.last_kept() + 1);
    }

    /// A dismissal stays, since without it the dismissed scribes could elect this log. So does a roster, since without it the voters
    /// before could be unopposed. Neither would ask for any mark.
    pub(super) fn last_kept(&self) -> u64 {
        let commit = self.raw.raft.raft_log.committed;
        let dismissal = self.changes_of_scribes(self.last_index()).find(|(_, scribes)| scribes.is_empty());
        let is_roster = |&index: &u64| self.entry(index).is_some_and(|it| it.entry_type != EntryType::EntryNormal);
        let roster = (commit + 1..=self.last_index()).rfind(is_roster);
        dismissal.map(|(index, _)| index).into_iter().chain(roster).fold(commit, u64::max)
    }

    /// A scribe has this tip from this very replica. If its log lacks that, it has been reverted, and so it is the one whose entries
    /// may go. They could keep it from endorsing the holder.
    pub fn hear_of_own_tip(&mut self, tip: Tip) {
        if self.log_end().term == tip.term && !self.holds(tip) && self.is_vouched() && !self.is_contradicted() {
            if self.leads() {
                self.step_down_to(self.term());
                self.retract_uncommitted();
            }
            self.drop_uncommitted();
        }
    }
}
