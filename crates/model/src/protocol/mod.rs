//! The states of one group, and the steps between them.

mod overruling;
mod reboots;
mod scribes;

use self::{
    reboots::{Founding, Machine},
    scribes::Scribe,
};
use crate::world::{Flaw::*, Roster, Set, World, bit, contains, each};

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Kind {
    /// It differs from every other entry.
    Payment,
    /// So does this, by the salt of its digest.
    Read,
    Empty,
    /// The world's next roster.
    Roster,
    /// Of the crews that were recorded up to the mark with this number.
    Recall(u8),
    /// Enlists the world's next scribes, or dismisses the present ones.
    Scribes,
}

/// Its id stands for the digest of the log that ends in it. So two leaders that write the same there make one entry.
#[derive(Clone, Copy, Hash)]
struct Entry {
    term: u8,
    kind: Kind,
    /// This entry and all before it.
    path: Set,
    /// The last roster in that log.
    roster: u8,
    /// How many enlistments and dismissals that log has.
    scribes: u8,
    /// What its leader had committed. Its append says so.
    commit: u8,
    /// Those that have synced it in its term.
    acks: Set,
    /// The sound scribes that have had it under their tips, in its term.
    noted: Set,
}

#[derive(Clone, Copy, Hash, PartialEq)]
struct Crew {
    term: u8,
    number: u8,
    members: Set,
    voters: u8,
}

#[derive(Clone, Copy, Hash, PartialEq)]
enum Duty {
    EveryVoter,
    Crew(Crew),
    Recalled { number: u8, entry: u8 },
}

/// What a leader in office remembers.
#[derive(Clone, Copy, Hash, PartialEq)]
struct Office {
    leader: u8,
    log: u8,
    commit: u8,
    duty: Duty,
    is_alone: bool,
    /// The entry of its last read, and what had been confirmed when that began.
    read: (u8, Set),
}

impl Office {
    const FIRST: Office =
        Office { leader: 0, log: 0, commit: 0, duty: Duty::EveryVoter, is_alone: false, read: (0, 0) };
}

#[derive(Clone, Copy, Hash)]
struct Campaign {
    by: u8,
    term: u8,
    log: u8,
    commit: u8,
    votes: Set,
    /// They include its voters.
    endorsers: Set,
    /// The sound scribes that have promised it their terms, and whose tips its log covers.
    scribes: Set,
    is_alone: bool,
    /// Those that were unvouched when they voted.
    unsure: Set,
    /// Those that have not rebooted since it began.
    known_runs: Set,
    /// Whether the newest mark had nothing against it then.
    has_read_mark: bool,
}

/// A harmed voter keeps the state that it had when its harm began, since it can always go back to that.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
struct Voter {
    term: u8,
    voted_for: Option<u8>,
    log: u8,
    commit: u8,
}

/// The newest log mark. A conditional write reads and replaces it in one step.
#[derive(Clone, Default, Hash)]
struct Mark {
    number: u8,
    term: u8,
    leader: u8,
    tip: u8,
    crews: Vec<Crew>,
}

#[derive(Clone, Hash)]
pub struct State {
    voters: [Voter; 5],
    machines: [Machine; 5],
    founding: Founding,
    harmed: Set,
    scribes: [Scribe; 4],
    entries: Vec<Entry>,
    campaigns: Vec<Campaign>,
    /// A sound leader has one. A harmed one has each that it has ever had.
    offices: Vec<Office>,
    mark: Mark,
    confirmed: Set,
    has_read_stale: bool,
}

/// `crew` is 0 if a mark records none. If its writer never `hears` the answer, the mark is stored all the same.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Harm {
        by: u8,
    },
    Copy {
        by: u8,
    },
    Reboot {
        by: u8,
        is_old: bool,
    },
    /// The founder vouches for itself, since no boot has claimed the founding.
    Refound,
    Claim,
    /// Another machine has booted an image of the founder's folder, and does the same.
    CloneRefounds,
    /// It claims the founding, and confirms a payment with nodes of its own.
    CloneGrows,
    Campaign {
        by: u8,
        term: u8,
        log: u8,
    },
    Rebuild {
        by: u8,
        term: u8,
    },
    Vote {
        by: u8,
        campaign: usize,
    },
    /// A voter answers the winner's heartbeat, and says where its log ends.
    Endorse {
        by: u8,
        campaign: usize,
    },
    WinUnopposed {
        campaign: usize,
    },
    Promise {
        scribe: u8,
        campaign: usize,
    },
    WinWithScribes {
        campaign: usize,
    },
    WinWithMark {
        campaign: usize,
        crew: Set,
        hears: bool,
    },
    Propose {
        office: usize,
        kind: Kind,
    },
    /// An append in the term of the entry `under`, which ends at `entry`.
    Append {
        by: u8,
        entry: u8,
        under: u8,
    },
    LearnCommit {
        by: u8,
        entry: u8,
    },
    Commit {
        office: usize,
        entry: u8,
    },
    Mark {
        office: usize,
        tip: u8,
        crew: Set,
        hears: bool,
    },
    AdoptCrew {
        office: usize,
    },
    Note {
        scribe: u8,
        office: usize,
        tip: u8,
    },
    /// It drops the entries after this one.
    Renounce {
        by: u8,
        keeps: u8,
    },
}

impl State {
    /// Everybody holds entry 0.
    pub fn start(w: &World) -> State {
        let (kind, scribes, acks) = (Kind::Empty, u8::from(w.has_enlisted), w.everyone());
        State {
            voters: [Voter { term: 1, voted_for: Some(0), ..Voter::default() }; 5],
            machines: Default::default(),
            founding: Founding::default(),
            harmed: w.harmed,
            scribes: Default::default(),
            entries: vec![Entry { term: 1, kind, path: 1, roster: 0, scribes, commit: 0, acks, noted: 0 }],
            campaigns: Vec::new(),
            offices: Vec::from_iter((!w.is_new).then_some(Office::FIRST)),
            mark: Mark::default(),
            confirmed: 1,
            has_read_stale: false,
        }
    }

    fn entry(&self, e: u8) -> &Entry {
        &self.entries[usize::from(e)]
    }

    fn voter(&self, id: u8) -> &Voter {
        &self.voters[usize::from(id)]
    }

    fn ids(&self) -> std::ops::Range<u8> {
        0..self.entries.len() as u8
    }

    fn is_harmed(&self, voter: u8) -> bool {
        self.harmed & bit(voter) != 0
    }

    fn holds(&self, log: u8, e: u8) -> bool {
        self.entry(log).path & bit(e) != 0
    }

    /// Raft's comparison, except that within one term a log must contain the other.
    fn covers(&self, log: u8, other: u8) -> bool {
        self.entry(log).term > self.entry(other).term || self.holds(log, other)
    }

    /// A roster counts once it is known to be committed.
    fn roster(&self, w: &World, commit: u8) -> Roster {
        w.rosters[usize::from(self.entry(commit).roster)]
    }

    fn may_follow(&self, by: u8, e: u8) -> bool {
        self.entry(e).term >= self.voter(by).term && self.covers(e, self.voter(by).log)
    }

    fn may_vote(&self, by: u8, c: &Campaign) -> bool {
        let voter = self.voter(by);
        let may_share_term = c.term == voter.term && c.unsure & bit(c.by) == 0;
        let is_free = c.term > voter.term || may_share_term && voter.voted_for.is_none_or(|it| it == c.by);
        is_free && self.covers(c.log, voter.log) && self.unvouched() & !c.known_runs & bit(by) == 0
    }

    fn holders(&self, e: u8) -> Set {
        each(self.harmed).filter(|&by| self.may_follow(by, e)).fold(self.entry(e).acks, |all, by| all | bit(by))
    }

    fn open_crews(&self, log: u8) -> impl Iterator<Item = &Crew> {
        self.mark.crews.iter().filter(move |crew| crew.term >= self.entry(log).term)
    }

    fn meets(w: &World, crew: &Crew, set: Set, is_alone: bool) -> bool {
        let shared = (crew.members & set).count_ones() as u8;
        match is_alone {
            true => shared > 0 || w.has(RebuildIgnoresCrews),
            false => shared > crew.voters / 2 || shared > 0 && w.has(AnyMemberMeetsCrew),
        }
    }

    fn may_succeed_mark(&self, w: &World, leader: u8, term: u8, log: u8) -> bool {
        let is_due = term > self.mark.term || (term, leader) == (self.mark.term, self.mark.leader);
        self.mark.number < w.marks
            && (is_due || w.has(ArchiveTakesEarlierTerm))
            && (self.holds(log, self.mark.tip) || w.has(ArchiveIgnoresTip))
    }

    fn fits(w: &World, crew: &Crew, roster: Roster) -> bool {
        let keeps_size = |half: Set| half.count_ones() as u8 == crew.voters || w.has(CrewOutlastsGrowth);
        roster.0.iter().all(|&half| contains(half, crew.members) && keeps_size(half))
    }

    fn has_disbanded(&self, w: &World, o: &Office, crew: &Crew, tip: u8) -> bool {
        let has_recalled = |number, entry| {
            crew.number <= number
                && (self.holds(tip, entry) || w.has(DroppingMarkMayLackTheRecall))
                && (Self::meets(w, crew, self.holders(entry), false) || w.has(RecallNeedsNoMember))
        };
        crew.term == self.entry(o.log).term
            && match o.duty {
                Duty::Recalled { number, entry } => has_recalled(number, entry),
                _ => w.has(CrewIsDroppedWithoutRecall) && tip == o.log && contains(self.holders(tip), crew.members),
            }
    }

    /// The crews that a leader in office may record, and 0 for none.
    fn recordable(&self, w: &World, log: u8, commit: u8) -> impl Iterator<Item = Set> + use<> {
        let rosters = [commit, log].map(|it| self.roster(w, it));
        let size = rosters[0].0[0].count_ones();
        let fits = move |&crew: &Set| {
            rosters.iter().flat_map(|it| it.0).all(|half| contains(half, crew) && half.count_ones() == size)
        };
        rosters[0].crews().filter(fits).chain([0])
    }

    pub fn steps(&self, w: &World, out: &mut Vec<Step>) {
        out.clear();
        out.extend(each(w.at_risk & !self.harmed).filter(|&by| self.may_harm(w, by)).map(|by| Step::Harm { by }));
        self.campaign_steps(w, out);
        (0..self.campaigns.len()).for_each(|campaign| self.election_steps(w, campaign, out));
        (0..self.offices.len()).for_each(|office| self.office_steps(w, office, out));
        each(w.everyone() & !self.harmed).for_each(|by| self.machine_steps(w, by, out));
        self.founding_steps(w, out);
        each(w.everyone() & !self.harmed).for_each(|by| self.follower_steps(w, by, out));
        each(w.everyone() & !self.harmed).for_each(|by| self.renouncing_steps(w, by, out));
    }

    /// An old copy counts against the roster that it knows, and against each later one that has it.
    fn may_harm(&self, w: &World, by: u8) -> bool {
        (0..).zip(&w.rosters).all(|(version, roster)| {
            let counts = |&it: &u8| self.entry(self.voter(it).commit).roster <= version;
            roster.bears(each(self.harmed | bit(by)).filter(counts).map(bit).sum())
        })
    }

    fn campaign_steps(&self, w: &World, out: &mut Vec<Step>) {
        let latest = self.campaigns.iter().map(|it| it.term).max().unwrap_or(1);
        for by in each(w.everyone()).filter(|_| self.campaigns.len() < w.campaigns) {
            let voter = self.voter(by);
            for term in latest.max(voter.term + 1)..=latest + 1 {
                let may_have = |&log: &u8| log == voter.log || self.is_harmed(by) && self.may_follow(by, log);
                let logs = self.ids().filter(may_have).filter(|&log| self.entry(log).term < term);
                let logs = logs.filter(|&log| self.roster(w, self.known_commit(by, log)).voters() & bit(by) != 0);
                let is_vouched = self.unvouched() & bit(by) == 0;
                let logs = logs.filter(|&log| is_vouched || self.electorate(w, log, voter.commit).is_some());
                out.extend(logs.map(|log| Step::Campaign { by, term, log }));
            }
            let last_roster = w.rosters[usize::from(self.entry(voter.log).roster)];
            if w.survivor == Some(by) && last_roster.0[0] & bit(by) != 0 {
                out.push(Step::Rebuild { by, term: latest + 1 });
            }
        }
    }

    fn known_commit(&self, by: u8, log: u8) -> u8 {
        if log == self.voter(by).log { self.voter(by).commit } else { self.entry(log).commit }
    }

    fn election_steps(&self, w: &World, campaign: usize, out: &mut Vec<Step>) {
        let c = &self.campaigns[campaign];
        let (is_sure, needed) = (self.is_sure(w, c) || c.is_alone, self.endorsers_needed(w, c));
        let has_won = is_sure || self.is_unanimous(w, c);
        let asked = needed | self.electorate(w, c.log, c.commit).unwrap_or(0);
        for by in each(asked & !c.endorsers).filter(|_| !c.is_alone) {
            let follows = has_won && self.unvouched() & bit(by) == 0 && c.term >= self.voter(by).term;
            if follows && self.covers(c.log, self.voter(by).log) {
                out.push(Step::Endorse { by, campaign });
            } else if self.may_vote(by, c) {
                out.push(Step::Vote { by, campaign });
            }
        }
        let own = self.voter(c.by);
        // A harmed voter cannot go back to a campaign that had ended before its harm began.
        let is_running = self.is_harmed(c.by) && c.term > own.term
            || (own.term, own.voted_for, own.log) == (c.term, Some(c.by), c.log);
        let is_cleared = is_sure || c.has_read_mark || w.has(DoubtNeedsNoReading);
        if !has_won || !is_running || c.known_runs & bit(c.by) == 0 || !is_cleared || self.entries.len() > w.entries {
            return;
        }
        if contains(c.endorsers, needed) || self.may_win_overruled(w, c) {
            out.push(Step::WinUnopposed { campaign });
        }
        self.promise_steps(w, campaign, out);
        if !c.is_alone && self.do_scribes_stand_in(w, c.log, c.commit, c.scribes) {
            out.push(Step::WinWithScribes { campaign });
        }
        if !self.meets_scribes(w, c.log, c.commit, c.scribes, c.is_alone) && !w.has(ElectionIgnoresScribes) {
            return;
        }
        let meeting = c.endorsers | if w.has(VanishedMemberMeetsCrew) { self.vanished(w) } else { 0 };
        let are_met = self.open_crews(c.log).all(|crew| Self::meets(w, crew, meeting, c.is_alone));
        if self.may_succeed_mark(w, c.by, c.term, c.log) && (are_met || w.has(ElectionIgnoresCrews)) {
            let may_record = !c.is_alone && self.mark.crews.iter().all(|crew| crew.term != c.term);
            for crew in self.recordable(w, c.log, c.commit) {
                if crew == 0 || may_record && crew & bit(c.by) != 0 && contains(c.endorsers, crew) {
                    out.extend([true, false].map(|hears| Step::WinWithMark { campaign, crew, hears }));
                }
            }
        }
    }

    fn office_steps(&self, w: &World, office: usize, out: &mut Vec<Step>) {
        let o = &self.offices[office];
        let (term, roster) = (self.entry(o.log).term, self.roster(w, o.commit));
        let own_crew = self.mark.crews.iter().find(|crew| crew.term == term);
        if self.entries.len() <= w.entries {
            let is_new = |crew: &&Crew| !matches!(o.duty, Duty::Recalled { number, .. } if number >= crew.number);
            let recall = own_crew.filter(is_new).map(|crew| Kind::Recall(crew.number));
            let version = self.entry(o.log).roster;
            let keeps_crew = |next: &&Roster| {
                own_crew.is_none_or(|crew| contains(next.voters(), crew.members)) || w.has(RosterDropsRecordedMember)
            };
            let is_settled =
                version == self.entry(o.commit).roster && self.entry(o.commit).term == term && self.may_grow(w, o.log);
            let next = w.rosters.get(usize::from(version) + 1).filter(keeps_crew);
            let change = next.filter(|it| is_settled && it.voters() & bit(o.leader) != 0).map(|_| Kind::Roster);
            let calls = [Kind::Payment, Kind::Read].into_iter().filter(|_| self.serves(w, o.commit));
            let kinds = calls.chain([Kind::Empty]).chain(recall).chain(change);
            out.extend(kinds.chain(self.change_of_scribes(w, o)).map(|kind| Step::Propose { office, kind }));
        }
        if w.has(CrewIsTakenFromAReading) && own_crew.is_some() && o.duty == Duty::EveryVoter {
            out.push(Step::AdoptCrew { office });
        }
        let may_mark = self.may_succeed_mark(w, o.leader, term, o.log);
        for e in each(self.entry(o.log).path).filter(|&e| self.entry(e).term == term && self.holds(e, o.commit)) {
            let holders = if o.is_alone { bit(o.leader) } else { self.holders(e) };
            if !roster.is_quorum(holders) && !o.is_alone && e != o.commit {
                continue;
            }
            self.note_steps(w, office, e, out);
            let noted = self.entry(e).noted;
            let meets_scribes = self.meets_scribes(w, o.log, o.commit, noted, o.is_alone)
                || e == o.commit
                || contains(holders, roster.voters());
            let has_crew = (meets_scribes || w.has(CrewIgnoresScribes))
                && matches!(o.duty, Duty::Crew(it) if Self::fits(w, &it, roster) && contains(holders, it.members));
            let has_stand_in = has_crew
                || !o.is_alone && self.do_scribes_stand_in(w, o.log, o.commit, noted)
                || self.may_commit_overruled(w, o, e, meets_scribes);
            if e != o.commit
                && (contains(holders, self.holders_needed(w, o, e)) || has_stand_in || w.has(CrewCommitsUnrecorded))
            {
                out.push(Step::Commit { office, entry: e });
            }
            let mut open = self.open_crews(o.log).filter(|crew| !self.has_disbanded(w, o, crew, e));
            let may_record = !o.is_alone && open.next().is_none();
            let is_met = |crew| Self::meets(w, crew, holders, o.is_alone) || w.has(MarksIgnoreCrews);
            let may_mark = may_mark && (meets_scribes || w.has(MarksIgnoreScribes));
            if may_mark && (may_record || self.open_crews(o.log).all(is_met)) {
                for crew in self.recordable(w, o.log, o.commit) {
                    let is_news = e != o.commit || own_crew.is_some() && may_record;
                    if crew == 0 && is_news || may_record && crew & bit(o.leader) != 0 {
                        out.extend([true, false].map(|hears| Step::Mark { office, tip: e, crew, hears }));
                    }
                }
            }
        }
    }

    fn follower_steps(&self, w: &World, by: u8, out: &mut Vec<Step>) {
        let voter = self.voter(by);
        let is_heeded = |&it: &u8| it != voter.log && self.may_follow(by, it) && self.heeds(by, self.entry(it).term);
        for under in self.ids().filter(is_heeded).filter(|&it| !self.is_lonely(w, it)) {
            let is_earlier = |&it: &u8| it == under || self.entry(it).term < self.entry(under).term;
            let ends = each(self.entry(under).path & !self.entry(voter.log).path).filter(is_earlier);
            out.extend(ends.map(|entry| Step::Append { by, entry, under }));
        }
        // Only a roster, or a change of scribes, makes a follower's commit index matter.
        let known = self.entry(voter.commit);
        let changes = each(self.entry(voter.log).path & self.confirmed);
        let changes =
            changes.filter(|&it| self.entry(it).roster > known.roster || self.entry(it).scribes > known.scribes);
        out.extend(changes.map(|entry| Step::LearnCommit { by, entry }));
    }

    /// Changes a sound voter, which ceases to lead if the term is a later one.
    fn change(&mut self, by: u8, term: u8, change: impl FnOnce(&mut Voter)) {
        if self.is_harmed(by) {
            return;
        }
        let voter = &mut self.voters[usize::from(by)];
        if term > voter.term {
            (voter.term, voter.voted_for) = (term, None);
            self.offices.retain(|it| it.leader != by);
        }
        change(voter);
    }

    fn sync(&mut self, by: u8, e: u8, term: u8, commit: u8) {
        let commit = if self.holds(commit, self.voter(by).commit) { commit } else { self.voter(by).commit };
        self.change(by, term, |voter| (voter.log, voter.commit) = (e, commit));
        if self.entry(e).term == term {
            self.vouch(by);
        }
        for it in each(self.entry(e).path) {
            let entry = &mut self.entries[usize::from(it)];
            entry.acks |= if entry.term == term { bit(by) } else { 0 };
        }
    }

    fn keep(&mut self, o: Office) {
        if !self.is_harmed(o.leader) {
            self.offices.retain(|it| it.leader != o.leader);
        }
        self.sync(o.leader, o.log, self.entry(o.log).term, o.commit);
        if !self.offices.contains(&o) {
            self.offices.push(o);
        }
    }

    fn write(&mut self, w: &World, term: u8, o: &Office, kind: Kind) -> u8 {
        let kind = match kind {
            Kind::Recall(_) if w.has(RecallIsAnEmptyEntry) => Kind::Empty,
            Kind::Read if w.has(ReadsAreAlike) => Kind::Empty,
            kind => kind,
        };
        let (before, id) = (*self.entry(o.log), self.entries.len() as u8);
        let is_same = |&e: &u8| {
            let it = self.entry(e);
            (it.term, it.kind, it.path & !bit(e)) == (term, kind, before.path)
        };
        let same = self.ids().find(is_same).filter(|_| !matches!(kind, Kind::Payment | Kind::Read));
        same.unwrap_or_else(|| {
            let roster = before.roster + u8::from(kind == Kind::Roster);
            let (path, scribes) = (before.path | bit(id), before.scribes + u8::from(kind == Kind::Scribes));
            self.entries.push(Entry { term, kind, path, roster, scribes, commit: o.commit, acks: 0, noted: 0 });
            id
        })
    }

    fn take_office(&mut self, w: &World, c: Campaign, duty: Duty) {
        let o = Office { leader: c.by, log: c.log, commit: c.commit, duty, is_alone: c.is_alone, read: (0, 0) };
        let log = self.write(w, c.term, &o, Kind::Empty);
        self.name_runs(w, &c);
        self.keep(Office { log, ..o });
    }

    /// Gives the crew that it records.
    fn store_mark(&mut self, leader: u8, term: u8, tip: u8, members: Set, roster: Roster) -> Option<Crew> {
        let tip = if self.holds(self.mark.tip, tip) { self.mark.tip } else { tip };
        let (number, tips_term) = (self.mark.number + 1, self.entry(tip).term);
        let new = (members != 0).then_some(Crew { term, number, members, voters: roster.0[0].count_ones() as u8 });
        let is_covered =
            |old: &Crew| new.is_some_and(|it| it.voters >= old.voters && contains(old.members, it.members));
        let carried = self.mark.crews.iter().filter(|old| old.term >= tips_term && !is_covered(old));
        self.mark = Mark { number, term, leader, tip, crews: carried.copied().chain(new).collect() };
        new
    }

    /// Of what a founder commits while it is alone, only the end of that matters to anybody.
    fn commit(&mut self, w: &World, o: Office, e: u8) {
        let matters = |&it: &u8| !self.is_lonely(w, o.commit) || self.entry(it).kind == Kind::Roster;
        self.confirmed |= each(self.entry(e).path).filter(matters).last().map_or(0, |it| self.entry(it).path);
        self.has_read_stale |= self.holds(e, o.read.0) && !contains(self.entry(o.read.0).path, o.read.1);
        self.keep(Office { commit: e, ..o });
    }

    fn begin_campaign(&mut self, by: u8, term: u8, log: u8, is_alone: bool) {
        let commit = self.known_commit(by, log);
        let (unsure, known_runs) = (self.unvouched() & bit(by), Set::MAX);
        let has_read_mark = term > self.mark.term && self.holds(log, self.mark.tip);
        let c = Campaign {
            by,
            term,
            log,
            commit,
            votes: 0,
            endorsers: 0,
            scribes: 0,
            is_alone,
            unsure,
            known_runs,
            has_read_mark,
        };
        let harmed = each(self.harmed).filter(|&it| !is_alone && self.may_vote(it, &c));
        let votes = harmed.fold(bit(by), |votes, it| votes | bit(it));
        self.campaigns.push(Campaign { votes, endorsers: votes, ..c });
        self.change(by, term, |voter| voter.voted_for = Some(by));
    }

    pub fn apply(&mut self, w: &World, step: Step) {
        match step {
            Step::Harm { by } => self.harmed |= bit(by),
            Step::Copy { by } => self.copy(by),
            Step::Reboot { by, is_old } => self.reboot(by, is_old),
            Step::Refound => self.vouch(0),
            Step::Claim | Step::CloneRefounds | Step::CloneGrows => self.found(w, step),
            Step::Campaign { by, term, log } => self.begin_campaign(by, term, log, false),
            Step::Rebuild { by, term } => self.begin_campaign(by, term, self.voter(by).log, true),
            Step::Vote { by, campaign } => {
                let c = self.campaigns[campaign];
                let (votes, unsure) = (c.votes | bit(by), c.unsure | self.unvouched() & bit(by));
                self.campaigns[campaign] = Campaign { votes, endorsers: c.endorsers | bit(by), unsure, ..c };
                self.change(by, c.term, |voter| voter.voted_for = Some(c.by));
            }
            Step::Endorse { by, campaign } => {
                self.campaigns[campaign].endorsers |= bit(by);
                let c = self.campaigns[campaign];
                if !w.has(EndorsementIsNotSynced) || self.voter(by).term == c.term {
                    // It follows the winner, and so gives up any campaign of its own in that term.
                    self.change(by, c.term, |voter| voter.voted_for = voter.voted_for.map(|_| c.by));
                }
            }
            Step::WinUnopposed { campaign } | Step::WinWithScribes { campaign } => {
                self.take_office(w, self.campaigns[campaign], Duty::EveryVoter)
            }
            Step::Promise { scribe, campaign } => self.promise(w, scribe, campaign),
            Step::Note { scribe, office, tip } => self.note(scribe, office, tip),
            Step::Renounce { by, keeps } => {
                self.offices.retain(|it| it.leader != by);
                self.change(by, 0, |voter| voter.log = keeps);
            }
            Step::WinWithMark { campaign, crew, hears } => {
                let c = self.campaigns[campaign];
                self.mark.crews.retain(|_| !w.has(ElectionDropsCrews));
                let crew = self.store_mark(c.by, c.term, 0, crew, self.roster(w, c.commit));
                if hears {
                    self.take_office(w, c, crew.map_or(Duty::EveryVoter, Duty::Crew));
                }
            }
            Step::Propose { office, kind } => {
                let o = self.offices[office];
                let log = self.write(w, self.entry(o.log).term, &o, kind);
                let duty = if let Kind::Recall(number) = kind { Duty::Recalled { number, entry: log } } else { o.duty };
                let read = if kind == Kind::Read { (log, self.confirmed) } else { o.read };
                self.keep(Office { log, duty, read, ..o });
            }
            Step::Append { by, entry, under } => {
                let known = each(self.entry(self.entry(under).commit).path & self.entry(entry).path).last();
                self.offices.retain(|it| it.leader != by);
                self.sync(by, entry, self.entry(under).term, known.unwrap_or(0));
            }
            Step::LearnCommit { by, entry } => self.change(by, 0, |voter| voter.commit = entry),
            Step::Commit { office, entry } => self.commit(w, self.offices[office], entry),
            Step::Mark { office, tip, crew, hears } => {
                let o = self.offices[office];
                let kept = self.mark.crews.iter().filter(|it| !self.has_disbanded(w, &o, it, tip));
                self.mark.crews = kept.copied().collect();
                let crew = self.store_mark(o.leader, self.entry(o.log).term, tip, crew, self.roster(w, o.commit));
                let kept = if w.has(CrewIsDroppedWithoutRecall) { Duty::EveryVoter } else { o.duty };
                if hears {
                    self.commit(w, Office { duty: crew.map_or(kept, Duty::Crew), ..o }, tip);
                }
            }
            Step::AdoptCrew { office } => {
                let crew = *self.mark.crews.last().expect("no crew is on record");
                self.keep(Office { duty: Duty::Crew(crew), ..self.offices[office] });
            }
        }
    }

    pub fn breach(&self, w: &World) -> Option<&'static str> {
        let last = each(self.confirmed).last().unwrap_or(0);
        // Such a voter could never win with the archive, nor be rebuilt from.
        let is_stranded = |voter: &Voter| {
            let voters = self.roster(w, voter.commit).voters() | self.newcomers(w, voter.log, voter.commit);
            self.open_crews(voter.log).any(|it| {
                it.term == self.entry(voter.commit).term && {
                    self.holds(voter.log, self.mark.tip) && !contains(voters, it.members)
                }
            })
        };
        if self.confirmed != self.entry(last).path {
            Some("two rival entries are confirmed")
        } else if self.has_read_stale {
            Some("a read misses a confirmed entry")
        } else if self.harmed == 0 && self.voters.iter().any(is_stranded) {
            Some("an open crew has a member that no longer votes")
        } else {
            None
        }
    }
}
