//! Heartbeats, election timeouts, and the check by which a leader without a majority steps down. Only how soon a group
//! recovers depends on these, never its safety.

use raft::{
    ProgressState, StateRole,
    eraftpb::{Message, MessageType},
};
use rand::Rng;
use wire::{ReplicaId, Role};

use super::{
    Consensus,
    state::Timing,
    tail::Raft,
    timeouts::{CHECK_QUORUM_TICKS, ELECTION_TICKS, HEARTBEAT_TICKS, MAX_BACKOFF, STAGGER_TICKS, STICKINESS_TICKS},
};
use crate::env::Env;

impl Timing {
    pub fn new(term: u64) -> Timing {
        Timing { election_ticks: ELECTION_TICKS.start, last_term_with_leader: term, silent_ticks: 0 }
    }

    /// Overrides the timeout that Raft draws from the thread's generator, which no seed could replay.
    fn set_election_timeout(&mut self, raft: &mut Raft, goes_last: bool, env: &mut Env) {
        if raft.leader_id != raft::INVALID_ID {
            self.last_term_with_leader = raft.term;
        } else if raft.election_elapsed == 0 {
            // A slow node's messages come late, so its followers may outwait it. It must not win back the lead that it lost.
            // Nor must a replica that a majority will not endorse.
            let least = if goes_last { 2 } else { 1 };
            let backoff = ((raft.term - self.last_term_with_leader) as usize).clamp(least, MAX_BACKOFF);
            self.election_ticks = env.rng.random_range(ELECTION_TICKS) * backoff;
        }
        raft.set_randomized_election_timeout(self.election_ticks);
    }
}

impl Consensus {
    /// Advances Raft's timers by one tick. Returns whether this replica began a campaign.
    pub fn tick(&mut self, is_slow: bool, env: &mut Env) -> bool {
        if self.is_contradicted() {
            return false;
        }
        if self.leads() {
            self.watch_members(env);
            self.check_scribes(env);
            self.check_quorum(env);
            if is_slow {
                self.force_handover();
            }
        }
        self.report_absences(env);
        self.watch_disk(env);
        self.review_electorate(env);
        let may_campaign = self.vouching.may_campaign(&self.raw.raft)
            && !self.would_lead_unsynced()
            && !self.has_short_log()
            && !self.is_removed()
            && !self.is_resigning();
        let goes_last = is_slow || self.outvoted().is_some();
        let raft = &mut self.raw.raft;
        if env.disk_stall.must_go_silent() || raft.election_elapsed >= STICKINESS_TICKS && !may_campaign {
            // Forget the leader and restart the election timer, so that this replica never campaigns.
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.timing.set_election_timeout(raft, goes_last, env);
        let has_timed_out = !self.leads() && self.raw.tick();
        if self.leads() {
            self.tick_leader();
        }
        (has_timed_out | self.tick_detector(is_slow, env)) && self.role() == Role::Candidate
    }

    /// Raft ignores a candidate for a while after it has heard from a leader. But a replica with no log can endorse only by its
    /// vote, so it forgets its leader for a candidate that has passed the pre-vote.
    pub(super) fn free_blank_vote(&mut self, message: &Message) {
        let raft = &mut self.raw.raft;
        if message.msg_type == MessageType::MsgRequestVote
            && message.term > raft.term
            && raft.raft_log.last_index() == 0
        {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
    }

    /// Stands in for Raft's own tick, which sends heartbeats even between appends.
    fn tick_leader(&mut self) {
        let raft = &mut self.raw.raft;
        raft.election_elapsed += 1;
        if raft.election_elapsed >= STICKINESS_TICKS {
            raft.election_elapsed = 0;
            raft.abort_leader_transfer();
        }
        let is_due = self.is_due_heartbeat();
        self.timing.silent_ticks += 1;
        if is_due {
            self.send_heartbeat();
        }
    }

    /// Whether this replica leads, and will send a heartbeat at its next tick.
    pub fn is_due_heartbeat(&self) -> bool {
        self.leads() && self.timing.silent_ticks + 1 >= HEARTBEAT_TICKS
    }

    /// Sends a heartbeat beside another leader's, unless this one has just written. The node's idle groups thus fall into
    /// step, and each other node gets one packet for all of them.
    pub fn join_heartbeat(&mut self) {
        if self.leads() && self.timing.silent_ticks > 1 {
            self.send_heartbeat();
        }
    }

    pub fn send_heartbeat(&mut self) {
        self.timing.silent_ticks = 0;
        self.raw.ping();
    }

    /// Lets the entry that is about to be proposed stand for a heartbeat, if every member has acknowledged all earlier ones.
    /// Any other member needs heartbeats, to show that it lives and to be sent what it has missed.
    pub(super) fn count_entry_as_heartbeat(&mut self) {
        let raft = &self.raw.raft;
        let keeps_up =
            |it: &raft::Progress| it.state == ProgressState::Replicate && it.matched == raft.raft_log.last_index();
        if raft.prs().iter().all(|(&id, progress)| id == raft.id || keeps_up(progress)) {
            self.timing.silent_ticks = 0;
        }
    }

    /// How many of the next ticks would only be counted, if no message came. None would while the group is changing.
    pub fn idle_ticks(&self, env: &Env) -> usize {
        if self.roster.is_changing() || self.raw.raft.lead_transferee.is_some() {
            0
        } else if self.leader().is_none() {
            let elapsed = self.raw.raft.election_elapsed;
            let next_timer =
                if elapsed <= STICKINESS_TICKS { STICKINESS_TICKS } else { self.timing.election_ticks - 1 };
            // The tick after a reset draws the next timeout.
            let is_waiting = elapsed > 0 && self.detector.countdown.is_none();
            if is_waiting { next_timer.saturating_sub(elapsed) } else { 0 }
        } else if self.leads() {
            HEARTBEAT_TICKS.saturating_sub(self.timing.silent_ticks + 1)
        } else {
            self.ticks_of_trust(env).saturating_sub(1)
        }
    }

    /// Counts one of the [idle ticks](Consensus::idle_ticks).
    pub fn skip_tick(&mut self) {
        *if self.leads() { &mut self.timing.silent_ticks } else { &mut self.raw.raft.election_elapsed } += 1;
        self.detector.count_tick();
    }

    /// Whether a campaign would make this replica the leader before its log is synced, which Raft does not allow. Requests
    /// for votes wait for that sync, but a sole voter wins without sending any.
    pub(super) fn would_lead_unsynced(&self) -> bool {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        !self.leads() && raft.prs().is_singleton() && (log.persisted < log.last_index() || self.retracted_to.is_some())
    }

    /// Breaks a tie. Two replicas that start campaigning at once would each grant the other's pre-vote, and then split
    /// the vote. So if their logs are equal, the one with the lower id ignores the other. It does so only for a few
    /// ticks, since it may be unable to win itself.
    pub(super) fn wins_tie_against(&self, rival: &Message) -> bool {
        self.is_tied_with(rival) && self.raw.raft.election_elapsed < STAGGER_TICKS && self.raw.raft.id < rival.from
    }

    pub(super) fn is_tied_with(&self, rival: &Message) -> bool {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        rival.msg_type == MessageType::MsgRequestPreVote
            && raft.state == StateRole::PreCandidate
            && (rival.term, rival.log_term, rival.index) == (raft.term + 1, log.last_term(), log.last_index())
    }

    /// Raft gives up a transfer of the lead whose successor has not confirmed every entry in time, which on a slow node's
    /// links may happen each time. Those entries are on their way, so it is told to campaign after them, and this one steps down.
    fn force_handover(&mut self) {
        let raft = &self.raw.raft;
        if let Some(successor) = raft.lead_transferee.filter(|_| raft.election_elapsed + 1 >= STICKINESS_TICKS) {
            self.give_way_to(ReplicaId(successor));
        }
    }

    /// Steps down if no majority has been heard from lately. This replaces Raft's own CheckQuorum, whose period equals
    /// `STICKINESS_TICKS` and would depose every new leader on a link with a longer round trip.
    fn check_quorum(&mut self, env: &Env) {
        let is_near = |replica| self.silence(replica, env) < env.config.limits.tick * CHECK_QUORUM_TICKS;
        let near = self.roster.voters.iter().filter(|voter| is_near(voter.replica));
        let near = near.map(|voter| voter.replica.0).collect();
        if !self.raw.raft.prs().has_quorum(&near) && !self.leads_alone() {
            self.step_down_to(self.term());
        }
    }
}
