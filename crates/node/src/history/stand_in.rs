//! Has the archive stand in for a voter that is away or late, by storing [`LogMark`]s. `consensus::backing` says what needs that.
//!
//! **Invariant:** a leader stores a mark only as the successor of one whose term is no later than its own, and whose tip its log holds.
//! So the marks of a group describe one log, whatever its replicas have forgotten, and a winner's mark fences every earlier leader.
//!
//! The timers here decide only when to ask, and who asks. None of them lets anything go ahead without an answer.

use std::time::Duration;

use placement::Peers as _;
use wire::{LogMark, Member};

use super::timeouts::{STALL_TIMEOUT, STAND_IN_PAUSES, VOTER_TIMEOUT};
use crate::{ArchiveTask, Office, cluster::peers::Peers, env::Env, group::Group};

/// It begins afresh with each term in which its replica is a candidate.
#[derive(Default)]
pub(crate) struct StandIn {
    term: u64,
    has_won: bool,
    won_at: Duration,
    state: State,
    /// An entry that waits for the last voter, and since when. One is timed at once.
    probe: Option<(u64, Duration)>,
    /// The first failure since a mark was stored, or since none was wanted.
    failing_since: Option<Duration>,
    next_attempt: Duration,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Unread,
    Reading,
    /// The newest mark, as far as this leader knows.
    Known(Option<LogMark>),
    Writing(LogMark),
}

impl StandIn {
    /// Call it before a winner can write or send anything.
    pub fn review(&mut self, group: &mut Group, peers: &Peers, env: &mut Env) {
        let Some(office) = group.office() else { return };
        if self.term != office.term {
            *self = StandIn { term: office.term, ..StandIn::default() };
            // A candidate reads ahead, which shortens a failover. If the mark is stale by the time that it is needed, the write fails.
            if !group.consensus.leads() {
                self.begin_reading(office, env);
            }
        }
        let consensus = &mut group.consensus;
        if !consensus.leads() {
            return;
        }
        // Such a leader answers nothing, and may be an old copy, which must add nothing to the archive.
        let is_mute = consensus.is_in_doubt() || consensus.has_forked() || group.shard.is_outdated();
        let needs_backing = !is_mute && !consensus.is_overruled();
        if !std::mem::replace(&mut self.has_won, true) {
            (self.won_at, self.failing_since) = (env.now, None);
            if needs_backing {
                consensus.withhold_victory();
            }
        }
        consensus.require_backing(needs_backing);

        let is_failing = self.failing_since.is_some();
        if !self.is_wanted(group, peers, env) {
            self.failing_since = None;
        } else if let Some(voter) = group.consensus.dissenter().filter(|_| is_failing || self.is_stalled(group, env)) {
            group.consensus.give_way_to(voter);
        } else if needs_backing && self.failing_since.is_some_and(|since| env.is_due(since + STALL_TIMEOUT)) {
            give_way(group, peers, env);
            self.ask(is_mute, group, env);
        } else {
            self.ask(is_mute, group, env);
        }
    }

    /// Whether it has long been waiting to take office.
    pub fn is_stalled(&self, group: &Group, env: &Env) -> bool {
        group.consensus.is_victory_withheld() && env.now >= self.won_at + STALL_TIMEOUT
    }

    fn is_wanted(&mut self, group: &Group, peers: &Peers, env: &mut Env) -> bool {
        let consensus = &group.consensus;
        if consensus.has_forked() || group.shard.is_outdated() {
            return false;
        }
        // Old copies may all endorse each other.
        if consensus.is_in_doubt() || consensus.is_overruled() {
            return !consensus.has_archives_vote();
        }
        if !consensus.is_endorsed() {
            return env.is_due(self.won_at + VOTER_TIMEOUT);
        }
        let (shared, on_quorum) = (consensus.last_shared(), consensus.last_on_quorum());
        self.probe.take_if(|(index, _)| *index <= shared);
        let is_slow = |voter: &Member| peers.report(&voter.addr).is_some_and(|it| it.condition.is_slow());
        on_quorum > consensus.hard_state().commit
            && (env.is_due(self.probe.get_or_insert((on_quorum, env.now)).1 + VOTER_TIMEOUT)
                || consensus.roster().voters.iter().any(is_slow))
    }

    fn ask(&mut self, is_mute: bool, group: &mut Group, env: &mut Env) {
        let Some(office) = group.office().filter(|_| env.is_due(self.next_attempt)) else { return };
        match self.state {
            State::Reading | State::Writing(_) => {}
            State::Unread => self.begin_reading(office, env),
            State::Known(Some(mark))
                if mark.term > office.term || mark.term == office.term && mark.leader != office.leader =>
            {
                group.consensus.step_down_to(mark.term)
            }
            State::Known(Some(mark)) if !group.consensus.holds(mark.tip) => {
                // Those have committed without backing, so it is too late to wait for the holder.
                match is_mute || group.consensus.is_overruled() {
                    true => group.consensus.report_fork(),
                    false => group.consensus.renounce(mark.tip),
                }
            }
            // Every voter has left the earlier terms, or has been given up, so there is nobody to fence.
            State::Known(_) if is_mute => group.consensus.count_archive(0),
            State::Known(_) if group.consensus.is_victory_withheld() && group.consensus.has_archives_vote() => {}
            State::Known(newest) => {
                let (number, earlier) = newest.map_or_else(Default::default, |it| (it.number + 1, it.tip));
                let tip = group.consensus.offer_tip().filter(|tip| tip.index > earlier.index).unwrap_or(earlier);
                let mark = LogMark { number, term: office.term, leader: office.leader, tip };
                env.use_archive(ArchiveTask::WriteLogMark(office, mark));
                self.state = State::Writing(mark);
            }
        }
    }

    fn begin_reading(&mut self, office: Office, env: &mut Env) {
        env.use_archive(ArchiveTask::ReadLogMark(office));
        self.state = State::Reading;
    }

    pub fn read(&mut self, result: &Result<Option<LogMark>, String>, _: &mut Group, env: &Env) {
        let &Ok(newest) = result else { return self.fail(env) };
        self.state = State::Known(newest);
    }

    pub fn written(&mut self, result: &Result<bool, String>, group: &mut Group, env: &Env) {
        let (State::Writing(mark), Ok(true)) = (self.state, result) else { return self.fail(env) };
        (self.state, self.failing_since) = (State::Known(Some(mark)), None);
        if !group.consensus.is_endorsed() {
            // A voter that has not voted will not acknowledge the first entry either.
            self.probe = Some((group.consensus.last_index() + 1, self.won_at));
        }
        group.consensus.count_archive(mark.tip.index);
    }

    fn fail(&mut self, env: &Env) {
        let outage = env.now - *self.failing_since.get_or_insert(env.now);
        self.next_attempt = env.now + (outage / 2).clamp(*STAND_IN_PAUSES.start(), *STAND_IN_PAUSES.end());
        self.state = State::Unread;
    }
}

/// Lets a voter try that reaches the archive. If there is none, a leader steps down all the same, which frees the calls that it holds.
fn give_way(group: &mut Group, peers: &Peers, env: &Env) {
    let consensus = &group.consensus;
    let may_succeed = |voter: &&Member| {
        voter.replica != consensus.id() && group.is_responsive(voter, env) && peers.reaches_archive(&voter.addr)
    };
    match consensus.roster().voters.iter().find(may_succeed).map(|voter| voter.replica) {
        Some(voter) => group.consensus.give_way_to(voter),
        None if consensus.is_victory_withheld() => {}
        None => group.consensus.step_down_to(0),
    }
}
