//! Has the archive stand in for a voter that is away or late, by storing [`LogMark`]s. `consensus::backing` says what needs that.
//!
//! **Invariant:** a leader stores a mark only as the successor of one whose term is no later than its own, and whose tip its log holds.
//! So the marks of a group describe one log, whatever its replicas have forgotten, and a winner's mark fences every earlier leader.
//!
//! A mark may also record [`crews`], and may follow one that is known only by [`hearsay`].
//!
//! The timers here decide only when to ask, and who asks. None of them lets anything go ahead without an answer.
//!
//! A group that may be all old copies stores nothing until it has passed a comparison, or it would shut out the latest folders.
//! Its leader only reads the mark, which is enough for the first entry that the comparison needs. A survivor that leads alone
//! has an operator's word that it is no old copy, and has been examined.
//!
//! A rebuild changes the roster on the survivor's disk alone, so one old copy can make the old roster unanimous. A winner with a vote
//! that may be such a copy's therefore *checks* the newest mark before it takes office. It does without only if the archive fails,
//! since a shard must outlast a reboot then, or if all its scribes endorse it, of whom a rebuild has told one. `context::rebuilds` does not rest on this one reading.
//! A winner whose node is denied a lease always checks, and never does without. It could serve nobody, and its first entry would fork the log.

mod crews;
mod hearsay;
mod muster;

use std::time::Duration;

use placement::Peers as _;
use wire::{Crew, LogMark, Member, Note, ReplicaId};

use self::muster::Muster;
use super::{
    rollback::Comparison,
    timeouts::{CREW_PAUSES, SCRIBES_TURN, STALL_TIMEOUT, STAND_IN_PAUSES, VOTER_TIMEOUT},
};
use crate::{ArchiveTask, Office, cluster::peers::Peers, consensus::Need, env::Env, group::Group};

/// All but `latest`, `is_unleased` and `keeps_lead_until` begins afresh with each term in which its replica is a candidate.
#[derive(Default)]
pub(crate) struct StandIn {
    /// The latest mark that it has read, stored or been told of. None if it does not even know whether there is one.
    latest: Option<Option<LogMark>>,
    /// The voters that it has told of that.
    told: Vec<ReplicaId>,
    muster: Muster,
    /// A crew that it has asked to have recorded, until it knows what became of that number. Even a failed write may yet land.
    proposed: Option<Crew>,
    /// When it last began a reading. None if it has made none in this term.
    read_at: Option<Duration>,
    term: u64,
    has_won: bool,
    /// When it won, or else when enough of its scribes had agreed for a mark to be of use.
    won_at: Duration,
    state: State,
    /// An entry that waits for the last voter, and since when. One is timed at once.
    probe: Option<(u64, Duration)>,
    /// The commit index, and since when it has been held back there.
    held_back: Option<(u64, Duration)>,
    /// The first failure since a mark was stored, or since none was wanted.
    failing_since: Option<Duration>,
    next_attempt: Duration,
    /// The last number that it has found taken.
    taken: Option<u64>,
    /// Whether the archive has given an error, or an operator has said that it is away, since a mark was last stored.
    is_away: bool,
    /// Whether it has read the newest mark, and found nothing against itself.
    has_checked: bool,
    /// Whether its node is denied a lease.
    pub is_unleased: bool,
    /// It has given way for want of its scribes, and does not again until then. Status can show the wait only while there is a winner.
    keeps_lead_until: Duration,
    ruined: Option<Ruined>,
}

#[derive(Default)]
enum State {
    #[default]
    Unread,
    /// It is reading too, but may go by `latest` meanwhile.
    Heard,
    Reading,
    /// `latest` is the newest mark, as far as this leader knows.
    Known,
    Writing(LogMark),
}

/// A newest mark that cannot be decoded.
#[derive(Clone, Copy)]
struct Ruined {
    number: u64,
    /// An entry that was proposed after it was found. Once every voter has that, this log holds all that the mark helped to commit.
    roll_call: Option<u64>,
}

impl StandIn {
    /// Call it before a winner can write or send anything.
    pub fn review(
        &mut self,
        comparison: Comparison,
        group: &mut Group,
        peers: &Peers,
        is_archive_failing: bool,
        env: &mut Env,
    ) {
        let Some(office) = group.office() else { return };
        if self.term != office.term {
            // What stands for a ruined mark is no mark.
            let latest = self.latest.take().filter(|_| self.ruined.is_none());
            let StandIn { is_unleased, keeps_lead_until, .. } = *self;
            *self = StandIn { term: office.term, latest, is_unleased, keeps_lead_until, ..StandIn::default() };
            // A candidate reads ahead, which shortens a failover. If the mark is stale by the time that it is needed, the write fails.
            if !group.consensus.leads() {
                self.begin_reading(office, env);
                if self.latest.is_some() {
                    self.state = State::Heard;
                }
            }
        }
        if !group.consensus.leads() {
            return;
        }
        self.is_away |= comparison == Comparison::Unreadable;
        let (is_waived, owes_check) = (self.is_waived(group), self.owes_check(group));
        let consensus = &mut group.consensus;
        consensus.await_check(owes_check);
        let has_passed_early = consensus.is_doubt_deferred() && group.shard.marker().is_none();
        let may_be_all_old = consensus.may_be_all_old() && !consensus.leads_alone();
        let may_store = comparison == Comparison::Passed || has_passed_early || !may_be_all_old;
        // Such a leader commits only the entry that stops its shard for good, and tells nobody anything.
        let is_condemned = consensus.has_forked()
            || group.shard.is_outdated()
            || comparison == Comparison::Behind && !may_store && consensus.has_archives_vote();
        let need = match () {
            _ if is_condemned => Need::Nothing,
            _ if is_waived => Need::Waiver,
            _ => Need::Backing,
        };
        if !std::mem::replace(&mut self.has_won, true) {
            (self.won_at, self.failing_since) = (env.now, None);
            if !consensus.is_let_off(need) {
                consensus.withhold_victory();
            }
        }
        consensus.require_backing(need);
        if !is_condemned {
            consensus.dictate(may_store || consensus.is_overruled() && !consensus.is_in_doubt(), env);
        }
        if let Some(Ruined { number, roll_call: roll_call @ None }) = &mut self.ruined
            && consensus.can_propose()
        {
            // The mark may have recorded a crew.
            *roll_call = Some(consensus.recall(*number));
        }
        let commit = consensus.hard_state().commit;
        let held_back = self.held_back.filter(|&(index, _)| index == commit).unwrap_or((commit, env.now));
        self.held_back = (consensus.is_victory_withheld() || consensus.last_on_quorum() > commit).then_some(held_back);
        let is_wanted = !is_condemned && self.is_wanted(group, peers, env);
        let crew = if is_condemned { None } else { self.review_crew(is_wanted, is_archive_failing, group, env) };

        let is_failing = self.failing_since.is_some();
        let lacks_crew = self.lacks_crew(group) || self.is_stalled(env) && group.consensus.lacks_scribes();
        if lacks_crew {
            group.consensus.note_lack_of_crew();
        }
        if is_condemned || !(is_wanted || crew.is_some() || self.must_drop_crew(group)) {
            self.failing_since = None;
        } else if let Some(voter) = group.consensus.dissenter(lacks_crew).filter(|_| is_failing || self.is_stalled(env))
        {
            group.consensus.give_way_to(voter);
        } else if let Some(voter) = self.next_to_try_scribes(group, env) {
            if !group.consensus.prepare_successor(voter) {
                group.consensus.give_way_to(voter);
                self.keeps_lead_until = env.now + SCRIBES_TURN;
            }
        } else if lacks_crew && self.is_stalled(env) && self.needs_election(group, env) {
            group.consensus.step_down_to(0);
        } else {
            let stuck_since = self.failing_since.zip(self.held_back).map(|(failing, (_, held))| failing.max(held));
            if stuck_since.is_some_and(|since| env.is_due(since + STALL_TIMEOUT)) && !group.consensus.leads_alone() {
                give_way(self.ruined.is_none(), group, peers, env);
            }
            self.ask(may_store, crew, group, env);
        }
    }

    fn newest(&self) -> Option<&LogMark> {
        self.latest.as_ref()?.as_ref()
    }

    /// Whether it does without the archive. That takes an operator's word, which a majority has logged, and an archive that is away.
    fn is_waived(&self, group: &Group) -> bool {
        let consensus = &group.consensus;
        self.is_away && consensus.is_overruled() && !consensus.is_in_doubt() && !consensus.leads_alone()
    }

    /// A winner in doubt confirms nothing before its own reading, and is not let off that.
    fn owes_check(&self, group: &Group) -> bool {
        let consensus = &group.consensus;
        let is_yet_to_take_office = !self.has_won || consensus.is_victory_withheld();
        is_yet_to_take_office
            && (consensus.has_unsure_vote() && !self.is_away && !consensus.has_scribes_vote() || self.is_unleased)
            && !consensus.is_in_doubt()
            && !self.has_checked
    }

    pub fn hear_that_archive_is_away(&mut self) {
        self.is_away = true;
    }

    /// A voter that should have a turn, since it may reach the scribes that this leader lacks.
    fn next_to_try_scribes(&self, group: &Group, env: &Env) -> Option<ReplicaId> {
        let consensus = &group.consensus;
        let is_due = self.is_stalled(env) && env.now >= self.keeps_lead_until;
        let is_stuck = is_due && consensus.lacks_scribes() && !consensus.leads_alone();
        let mut others = consensus.roster().voters.iter().filter(|voter| voter.replica != consensus.id());
        others.find(|voter| is_stuck && group.is_responsive(voter, env)).map(|voter| voter.replica)
    }

    fn is_stalled(&self, env: &Env) -> bool {
        self.held_back.is_some_and(|(_, since)| env.now >= since + STALL_TIMEOUT)
    }

    /// Whether this replica leads, and can commit nothing for want of a voter and the archive, or of its crew. An idle one has not yet tried.
    pub fn is_blocked(&self, group: &Group, is_archive_failing: bool, env: &Env) -> bool {
        let consensus = &group.consensus;
        let is_withheld = consensus.is_victory_withheld();
        let is_lacked = |voter: &Member| consensus.counts_on(voter.replica) && consensus.misses(voter.replica, env);
        let lacks_voter = || consensus.roster().voters.iter().any(is_lacked) && !consensus.do_scribes_serve(env);
        let is_let_off = || self.is_waived(group) && consensus.unwaived_absentees(env).is_empty();
        consensus.leads()
            && (self.is_stalled(env) && (is_withheld || self.failing_since.is_some() || self.is_waived(group))
                || is_archive_failing && (is_withheld || lacks_voter()) && !is_let_off())
    }

    fn is_wanted(&mut self, group: &Group, peers: &Peers, env: &mut Env) -> bool {
        let consensus = &group.consensus;
        if consensus.unrecorded_first_entry().is_some() {
            return false;
        }
        // Old copies may all endorse each other.
        let owes_reading = (consensus.is_in_doubt() || consensus.is_overruled()) && !consensus.has_archives_vote();
        if owes_reading || self.owes_check(group) || self.ruined.is_some() {
            return true;
        }
        if consensus.lacks_scribes() {
            // No mark can help, but the newest may show that this log is a rival.
            self.won_at = env.now;
            return self.held_back.is_some_and(|(_, since)| env.is_due(since + STALL_TIMEOUT));
        }
        if !consensus.is_endorsed() {
            return env.is_due(self.won_at + VOTER_TIMEOUT);
        }
        if consensus.awaits_mark_of_first_entry() && !consensus.leads_alone() {
            return true;
        }
        let (shared, on_quorum) = (consensus.last_on_duty(), consensus.last_offerable());
        self.probe.take_if(|(index, _)| *index <= shared);
        let is_slow = |voter: &Member| {
            consensus.counts_on(voter.replica) && peers.report(&voter.addr).is_some_and(|it| it.condition.is_slow())
        };
        consensus.awaits_backing()
            && (env.is_due(self.probe.get_or_insert((on_quorum, env.now)).1 + VOTER_TIMEOUT)
                || consensus.roster().voters.iter().any(is_slow) && !consensus.do_scribes_serve(env))
    }

    fn ask(&mut self, may_store: bool, crew: Option<Vec<ReplicaId>>, group: &mut Group, env: &mut Env) {
        let Some(office) = group.office().filter(|_| env.is_due(self.next_attempt)) else { return };
        let (owes_check, lacks_crew) =
            (self.owes_check(group), self.lacks_crew(group) || group.consensus.lacks_scribes());
        let consensus = &mut group.consensus;
        let is_outranked = |mark: &LogMark| mark.outranks(office.term, office.leader);
        let is_plain = may_store && !consensus.is_in_doubt() && !consensus.is_overruled();
        // So it would have been, had it ended before the comparison.
        let is_reading_enough = consensus.is_in_doubt()
            && consensus.may_be_all_old()
            && !consensus.leads_alone()
            && !consensus.has_archives_vote()
            && group.applied.term == office.term
            && !consensus.awaits_backing();
        let may_follow = |mark: &LogMark| !is_outranked(mark) && consensus.holds(mark.tip);
        match (&self.state, self.newest()) {
            (State::Heard, heard) if is_plain && !owes_check && !lacks_crew && heard.is_none_or(may_follow) => {
                self.write_successor(office, crew, group, env)
            }
            (State::Heard | State::Reading | State::Writing(_), _) => {}
            (State::Unread, _) => self.begin_reading(office, env),
            (State::Known, Some(mark)) if is_outranked(mark) => consensus.step_down_to(mark.term),
            (State::Known, Some(mark)) if !consensus.holds(mark.tip) => {
                // It has taken office since that mark, so no holder is to be waited for. A mark of its own shows a revert.
                let is_too_late = mark.term < office.term && !consensus.is_victory_withheld();
                match is_too_late && (consensus.is_in_doubt() || consensus.is_overruled()) {
                    true => consensus.report_fork(),
                    false => consensus.renounce(mark.tip),
                }
            }
            // Only a later term can bypass a crew.
            (State::Known, _) if consensus.is_overruled() && self.own_crew().is_some() => consensus.step_down_to(0),
            (State::Known, _) if owes_check => {
                self.has_checked = true;
                env.wake_by(env.now);
            }
            (State::Known, _) if lacks_crew => {
                // Only an earlier leader's mark can have dropped the crew meanwhile.
                let waited = self.held_back.map_or(Duration::ZERO, |(_, since)| env.now - since);
                let pause = (waited / 2).clamp(*CREW_PAUSES.start(), *CREW_PAUSES.end());
                if consensus.is_victory_withheld() && env.is_due(self.read_at.unwrap_or_default() + pause) {
                    self.begin_reading(office, env);
                }
            }
            (State::Known, _) if (!may_store || is_reading_enough) && !consensus.has_counted_reading() => {
                consensus.count_reading();
                env.wake_by(env.now);
            }
            (State::Known, _) if !may_store || consensus.is_victory_withheld() && consensus.has_archives_vote() => {}
            (State::Known, _) => self.write_successor(office, crew, group, env),
        }
    }

    /// Its log must hold the tip of the latest mark, and its voters must meet that one's open crews.
    fn write_successor(&mut self, office: Office, members: Option<Vec<ReplicaId>>, group: &mut Group, env: &mut Env) {
        let consensus = &mut group.consensus;
        let (number, earlier) = self.newest().map_or_else(Default::default, |it| (it.number + 1, it.tip));
        let index = consensus.last_markable(self.crews(), consensus.last_offerable());
        let is_offered = consensus.awaits_backing()
            || !consensus.is_victory_withheld() && (members.is_some() || !self.crews().is_empty());
        let tip = if is_offered && index > earlier.index { consensus.offer_tip(index) } else { earlier };
        let crews = self.next_crews(number, tip, members, consensus);
        let mark = LogMark { number, term: office.term, leader: office.leader, tip, crews };
        env.use_archive(ArchiveTask::WriteLogMark(office, mark.clone()));
        self.state = State::Writing(mark);
    }

    fn begin_reading(&mut self, office: Office, env: &mut Env) {
        env.use_archive(ArchiveTask::ReadLogMark(office));
        (self.state, self.read_at) = (State::Reading, Some(env.now));
    }

    fn know(&mut self, newest: Option<LogMark>) {
        self.proposed.take_if(|crew| newest.as_ref().is_some_and(|mark| mark.number >= crew.number));
        if self.latest.as_ref() != Some(&newest) {
            self.told.clear();
        }
        (self.state, self.latest) = (State::Known, Some(newest));
    }

    /// A write may have overtaken the reading with which it began its campaign.
    fn is_reading(&self) -> bool {
        matches!(self.state, State::Heard | State::Reading)
    }

    pub fn read(&mut self, result: &Result<Option<LogMark>, String>, _: &mut Group, env: &mut Env) {
        if !self.is_reading() {
            return result.iter().for_each(|newest| self.hear_of_mark(newest.as_ref()));
        }
        self.is_away |= result.is_err();
        let Ok(newest) = result else { return self.fail(env) };
        self.know(newest.clone());
        self.ruined = None;
    }

    /// A ruined mark counts as an archive that is away. Whoever may do without the archive takes it for a mark of its own.
    pub fn found_ruined(&mut self, number: u64, group: &Group, env: &Env) {
        if !self.is_reading() {
            return;
        }
        let ruined = self.ruined.filter(|it| it.number == number).unwrap_or(Ruined { number, roll_call: None });
        (self.ruined, self.is_away) = (Some(ruined), true);
        let consensus = &group.consensus;
        if ruined.roll_call.is_some_and(|index| index <= consensus.last_shared() || self.is_waived(group)) {
            let (term, leader, tip) = (self.term, consensus.id(), consensus.tip_at(consensus.hard_state().commit));
            self.know(Some(LogMark { number, term, leader, tip, crews: Vec::new() }));
        } else {
            self.fail(env);
        }
    }

    pub fn written(&mut self, result: &Result<bool, String>, group: &mut Group, env: &mut Env) {
        self.is_away = result.is_err();
        let (State::Writing(mark), &Ok(is_newest)) = (std::mem::take(&mut self.state), result) else {
            return self.fail(env);
        };
        if !is_newest {
            // The archive has answered, and a successor would find its own number taken by this leader's next mark. It is a failure
            // only if a reading has missed that number since.
            if self.taken.replace(mark.number) >= Some(mark.number) {
                self.fail(env);
            } else if let Some(newest) = self.newest().filter(|it| it.number >= mark.number) {
                self.know(Some(newest.clone()));
            }
            return;
        }
        (self.failing_since, self.ruined) = (None, None);
        let (consensus, new) = (&mut group.consensus, mark.crews.last().filter(|crew| crew.number == mark.number));
        if new.is_some() || self.own_crew().is_some_and(|old| !mark.crews.contains(old)) {
            let out = consensus.roster().voters.iter().filter(|it| new.is_some_and(|crew| !crew.has(it.replica)));
            env.output.note(Note::Crew { group: group.id, out: out.map(|it| it.name.clone()).collect() });
        }
        match new {
            Some(crew) => consensus.enlist(crew.clone()),
            // A voter that has not voted will not acknowledge the first entry either.
            None if !consensus.is_endorsed() => self.probe = Some((consensus.last_index() + 1, self.won_at)),
            None => {}
        }
        consensus.count_archive(mark.tip.index);
        self.know(Some(mark));
    }

    fn fail(&mut self, env: &Env) {
        let outage = env.now - *self.failing_since.get_or_insert(env.now);
        self.next_attempt = env.now + (outage / 2).clamp(*STAND_IN_PAUSES.start(), *STAND_IN_PAUSES.end());
        self.state = State::Unread;
    }
}

/// Lets a voter try that reaches the archive. If there is none, a leader steps down all the same, which frees the calls that it holds.
fn give_way(may_another_do_better: bool, group: &mut Group, peers: &Peers, env: &Env) {
    let consensus = &group.consensus;
    let is_back = |voter: &Member| consensus.silence(voter.replica, env) < STALL_TIMEOUT / 2;
    let may_succeed = |voter: &&Member| {
        voter.replica != consensus.id() && group.is_responsive(voter, env) && peers.reaches_archive(&voter.addr)
    };
    match consensus
        .roster()
        .voters
        .iter()
        .find(may_succeed)
        .filter(|_| may_another_do_better)
        .map(|voter| voter.replica)
    {
        Some(voter) => {
            if !group.consensus.prepare_successor(voter) {
                group.consensus.give_way_to(voter)
            }
        }
        // A blank replica, or one of the version before, endorses only by its vote.
        None if consensus.is_victory_withheld() && consensus.roster().voters.iter().all(is_back) => {
            group.consensus.step_down_to(0)
        }
        // It holds no call yet, and may be sending a snapshot to the voter that it lacks.
        None if group.applied.term != consensus.term() => {}
        None => group.consensus.step_down_to(0),
    }
}
