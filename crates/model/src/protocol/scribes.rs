//! Scribes: three machines that each keep a term and a tip, and that a log enlists and dismisses.

use super::{Campaign, Kind, Office, State, Step};
use crate::world::{Flaw::*, Set, World, bit, contains, each};

/// A harmed scribe keeps nothing here, since it agrees to everything.
#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Scribe {
    term: u8,
    leader: u8,
    tip: u8,
    /// The leader that gave it the tip.
    writer: u8,
}

impl Scribe {
    fn heeds(&self, w: &World, term: u8, leader: u8) -> bool {
        term > self.term || (term, leader) == (self.term, self.leader) || w.has(ScribeTakesEarlierTerm)
    }
}

impl State {
    /// The scribes that bind a log: from their enlistment until their dismissal is known to be committed.
    pub(super) fn bound(&self, w: &World, log: u8, commit: u8) -> Option<Set> {
        let (changes, known) = (self.entry(log).scribes, self.entry(commit).scribes);
        let is_bound = changes % 2 == 1 || known < changes && !w.has(DismissalCountsAtOnce);
        is_bound.then(|| w.scribes[usize::from(changes - 1) / 2])
    }

    /// Whether the scribes of this log stand in for a voter, given that these have agreed.
    pub(super) fn do_scribes_stand_in(&self, w: &World, log: u8, commit: u8, agreed: Set) -> bool {
        let (changes, known) = (self.entry(log).scribes, self.entry(commit).scribes);
        let is_enlisted = changes % 2 == 1 && (known == changes || w.has(EnlistmentCountsAtOnce));
        self.bound(w, log, commit).filter(|_| is_enlisted || w.has(DismissedScribesStandIn)).is_some_and(|scribes| {
            let agreed = agreed | w.harmed_scribes;
            contains(agreed, scribes) || w.has(TwoScribesStandIn) && (agreed & scribes).count_ones() == 2
        })
    }

    /// Whether a mark or a crew may count. An operator has declared that a survivor's one scribe has forgotten nothing.
    pub(super) fn meets_scribes(&self, w: &World, log: u8, commit: u8, agreed: Set, is_alone: bool) -> bool {
        self.bound(w, log, commit).is_none_or(|scribes| match is_alone {
            true => agreed & scribes != 0 || w.has(RebuildIgnoresScribes),
            false => ((agreed | w.harmed_scribes) & scribes).count_ones() >= if w.has(OneScribeMeets) { 1 } else { 2 },
        })
    }

    fn sound_scribes(&self, w: &World, log: u8, commit: u8) -> impl Iterator<Item = (u8, &Scribe)> {
        each(self.bound(w, log, commit).unwrap_or(0) & !w.harmed_scribes).map(|it| (it, &self.scribes[usize::from(it)]))
    }

    pub(super) fn promise_steps(&self, w: &World, campaign: usize, out: &mut Vec<Step>) {
        let c = &self.campaigns[campaign];
        for (scribe, it) in self.sound_scribes(w, c.log, c.commit).filter(|(scribe, _)| c.scribes & bit(*scribe) == 0) {
            if it.heeds(w, c.term, c.by) && (it.term < c.term || self.covers(c.log, it.tip)) {
                out.push(Step::Promise { scribe, campaign });
            }
        }
    }

    /// The entry is on a quorum.
    pub(super) fn note_steps(&self, w: &World, office: usize, tip: u8, out: &mut Vec<Step>) {
        let o = &self.offices[office];
        for (scribe, it) in self.sound_scribes(w, o.log, o.commit).filter(|(_, it)| !self.holds(it.tip, tip)) {
            if it.heeds(w, self.entry(tip).term, o.leader) && (self.covers(tip, it.tip) || w.has(ScribeTakesRivalTip)) {
                out.push(Step::Note { scribe, office, tip });
            }
        }
    }

    pub(super) fn change_of_scribes(&self, w: &World, o: &Office) -> Option<Kind> {
        let changes = self.entry(o.log).scribes;
        let is_settled = changes == self.entry(o.commit).scribes || w.has(ScribesChangeUnsettled);
        (is_settled && usize::from(changes) < 2 * w.scribes.len()).then_some(Kind::Scribes)
    }

    /// A voter drops entries that may be rivals: if it has campaigned and lacks the newest mark's tip, or a scribe's that it has written itself.
    pub(super) fn renouncing_steps(&self, w: &World, by: u8, out: &mut Vec<Step>) {
        let (voter, last) = (self.voter(by), self.entry(self.voter(by).log));
        let is_dismissal = |&e: &u8| self.entry(e).kind == Kind::Scribes && self.entry(e).scribes.is_multiple_of(2);
        let is_roster = |&e: &u8| self.entry(e).kind == Kind::Roster;
        let is_kept = |e: &u8| {
            is_dismissal(e) && !w.has(RenouncingDropsDismissal) || is_roster(e) && !w.has(RenouncingDropsRoster)
        };
        let keeps = each(last.path).filter(is_kept).fold(voter.commit, u8::max);
        let has_won = self.campaigns.iter().any(|it| (it.by, it.term) == (by, voter.term));
        if has_won && !self.holds(voter.log, self.mark.tip) && voter.term >= self.mark.term {
            out.push(Step::Renounce { by, keeps });
        }
        let is_forgotten = |it: &Scribe| {
            (it.writer == by || w.has(AnyVoterDisownsItsLog))
                && self.entry(it.tip).term == last.term
                && !self.holds(voter.log, it.tip)
        };
        if self.scribes.iter().any(is_forgotten) {
            out.push(Step::Renounce { by, keeps: voter.commit });
        }
        out.retain(|step| *step != Step::Renounce { by, keeps: voter.log });
    }

    pub(super) fn promise(&mut self, w: &World, scribe: u8, campaign: usize) {
        let (Campaign { by, term, log, .. }, own) = (self.campaigns[campaign], self.scribes[usize::from(scribe)]);
        self.scribes[usize::from(scribe)] = Scribe { term, leader: by, ..own };
        if self.covers(log, own.tip) || w.has(WinnerIgnoresScribesTip) {
            self.campaigns[campaign].scribes |= bit(scribe);
        }
    }

    pub(super) fn note(&mut self, scribe: u8, office: usize, tip: u8) {
        let (term, leader) = (self.entry(tip).term, self.offices[office].leader);
        self.scribes[usize::from(scribe)] = Scribe { term, leader, tip, writer: leader };
        for it in each(self.entry(tip).path) {
            let entry = &mut self.entries[usize::from(it)];
            entry.noted |= if entry.term == term { bit(scribe) } else { 0 };
        }
    }
}
