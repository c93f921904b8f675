//! Power cuts, folders that are put back at a reboot, and the short rosters through which a founder's group grows.
//!
//! A voter that reboots is unvouched, whichever folder it has. It votes only in a unanimous election, and follows only its winner.

use super::{Campaign, Kind, Office, State, Step, Voter};
use crate::world::{Flaw::*, Set, World, bit, contains, each};

#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Machine {
    is_unvouched: bool,
    /// The term whose unanimous winner has named its present run.
    follows: u8,
    copy: Option<Voter>,
}

#[derive(Clone, Copy, Default, Hash)]
pub(super) struct Founding {
    /// Whether the archive has a claim, and whether the founder's present boot may add a voter.
    is_claimed: bool,
    may_grow: bool,
    is_clone_vouched: bool,
}

impl State {
    fn machine(&self, id: u8) -> &Machine {
        &self.machines[usize::from(id)]
    }

    pub(super) fn unvouched(&self) -> Set {
        (0..5).filter(|&it| self.machine(it).is_unvouched).map(bit).sum()
    }

    pub(super) fn heeds(&self, by: u8, term: u8) -> bool {
        !self.machine(by).is_unvouched || self.machine(by).follows == term
    }

    /// Whether the founder is the only voter that this log has had.
    pub(super) fn is_lonely(&self, w: &World, log: u8) -> bool {
        self.roster(w, log).voters().count_ones() == 1
    }

    pub(super) fn serves(&self, w: &World, commit: u8) -> bool {
        self.roster(w, commit).voters().count_ones() >= w.min_voters
    }

    /// Those whose votes make an election unanimous, if any can. A short roster must be most of a full one.
    pub(super) fn electorate(&self, w: &World, log: u8, commit: u8) -> Option<Set> {
        let voters = self.roster(w, commit).voters();
        let is_most = 2 * voters.count_ones() > w.everyone().count_ones();
        let may_be_unanimous = is_most || w.has(AnyShortRosterIsUnanimous) && voters.count_ones() > 1;
        if self.serves(w, commit) {
            Some(voters)
        } else {
            may_be_unanimous.then(|| voters | self.roster(w, log).voters())
        }
    }

    pub(super) fn is_unanimous(&self, w: &World, c: &Campaign) -> bool {
        self.electorate(w, c.log, c.commit).is_some_and(|voters| contains(c.votes, voters))
    }

    /// Whether it needs no unvouched vote, and so is not in doubt.
    pub(super) fn is_sure(&self, w: &World, c: &Campaign) -> bool {
        c.unsure & bit(c.by) == 0 && self.roster(w, c.commit).is_quorum(c.votes & !c.unsure)
    }

    /// The voters that this log adds with no joint roster, unless they join a founder that is alone.
    pub(super) fn newcomers(&self, w: &World, log: u8, commit: u8) -> Set {
        let (known, next) = (self.roster(w, commit), self.roster(w, log));
        if next.is_joint() || self.is_lonely(w, commit) { 0 } else { next.voters() & !known.voters() }
    }

    /// Those whose endorsements leave a winner unopposed.
    pub(super) fn endorsers_needed(&self, w: &World, c: &Campaign) -> Set {
        let newcomers = if w.has(NewcomerNeedNotEndorse) { 0 } else { self.newcomers(w, c.log, c.commit) };
        self.roster(w, c.commit).voters() | newcomers
    }

    /// Those that must hold an entry if nothing stands in. A newcomer counts for every entry after the one that adds it.
    pub(super) fn holders_needed(&self, w: &World, o: &Office, e: u8) -> Set {
        let counts = self.entry(e).kind != Kind::Roster && !w.has(NewcomerNeedNotHold);
        self.roster(w, o.commit).voters() | if counts { self.newcomers(w, e, o.commit) } else { 0 }
    }

    pub(super) fn machine_steps(&self, w: &World, by: u8, out: &mut Vec<Step>) {
        let machine = self.machine(by);
        if w.copied & bit(by) != 0 && machine.copy.is_none() {
            out.push(Step::Copy { by });
        }
        if w.has_power_cuts && !machine.is_unvouched {
            out.push(Step::Reboot { by, is_old: false });
        }
        let is_back = |copy: &Voter| machine.is_unvouched && copy == self.voter(by);
        out.extend(machine.copy.filter(|it| !is_back(it)).map(|_| Step::Reboot { by, is_old: true }));
    }

    pub(super) fn founding_steps(&self, w: &World, out: &mut Vec<Step>) {
        let Founding { is_claimed, may_grow, is_clone_vouched } = self.founding;
        let may_claim = !is_claimed || w.has(AnyBootMayGrow);
        if self.is_lonely(w, self.voter(0).log) {
            match self.machine(0).is_unvouched {
                true => out.extend((!is_claimed).then_some(Step::Refound)),
                false => out.extend((may_claim && !may_grow).then_some(Step::Claim)),
            }
        }
        match is_clone_vouched {
            true => out.extend(may_claim.then_some(Step::CloneGrows)),
            false => {
                out.extend((!is_claimed && self.is_lonely(w, 0) && w.copied & 1 != 0).then_some(Step::CloneRefounds))
            }
        }
    }

    pub(super) fn found(&mut self, w: &World, step: Step) {
        self.founding.is_claimed |= step != Step::CloneRefounds && !w.has(GrowthLeavesNoNote);
        self.founding.may_grow |= step == Step::Claim;
        self.founding.is_clone_vouched |= step == Step::CloneRefounds;
        if step == Step::CloneGrows {
            let payment = self.write(w, 1, &Office::FIRST, Kind::Payment);
            self.confirmed |= bit(payment);
            self.founding.is_clone_vouched = false;
        }
    }

    pub(super) fn may_grow(&self, w: &World, log: u8) -> bool {
        self.founding.may_grow || !self.is_lonely(w, log)
    }

    /// It may forget a commit that no entry has told it of.
    pub(super) fn reboot(&mut self, by: u8, is_old: bool) {
        let (copy, mut voter) = (self.machine(by).copy, *self.voter(by));
        voter.commit = voter.commit.min(self.entry(voter.log).commit);
        self.voters[usize::from(by)] = copy.filter(|_| is_old).unwrap_or(voter);
        self.machines[usize::from(by)] = Machine { is_unvouched: true, follows: 0, copy };
        self.founding.may_grow &= by != 0;
        self.offices.retain(|it| it.leader != by);
        self.campaigns.iter_mut().for_each(|it| it.known_runs &= !bit(by));
    }

    pub(super) fn copy(&mut self, by: u8) {
        self.machines[usize::from(by)].copy = Some(*self.voter(by));
    }

    pub(super) fn vouch(&mut self, by: u8) {
        self.machines[usize::from(by)].is_unvouched = false;
    }

    pub(super) fn name_runs(&mut self, w: &World, c: &Campaign) {
        let named = if self.is_unanimous(w, c) { c.votes & c.known_runs } else { 0 };
        each(named).for_each(|by| self.machines[usize::from(by)].follows = c.term);
    }
}
