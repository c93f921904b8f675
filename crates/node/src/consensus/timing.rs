//! When a replica campaigns, and when a leader gives up. Only how soon a group recovers depends on this.

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use rand::Rng;
use wire::{Role, Roster};

use super::{Consensus, Raft};
use crate::env::Env;

pub(super) const HEARTBEAT_TICKS: usize = 5;
/// A follower that heard its leader this recently votes for nobody else.
pub(super) const STICKINESS_TICKS: usize = 25;
/// Two leaders may fail in turn during one seal, and both elections must fit in its two seconds.
/// The range starts above `STICKINESS_TICKS`, so that the first campaign is not lost on a follower whose tick is later.
const ELECTION_TICKS: std::ops::Range<usize> = 27..40;
/// When a leader fails, its followers campaign in the roster's order, this far apart, so that no vote is split.
const STAGGER_TICKS: usize = 3;
/// Elections that keep failing, on a slow network or disk, wait up to this many times longer.
const MAX_BACKOFF: usize = 4;
pub(super) const MAX_ELECTION_TICKS: usize = ELECTION_TICKS.end * MAX_BACKOFF;
/// A leader that hears no majority for this long steps down. It is also the longest round trip that works.
const CHECK_QUORUM_TICKS: u32 = 45;

pub(super) struct Timing {
    election_ticks: usize,
    last_term_with_leader: u64,
}

impl Timing {
    pub fn new(term: u64) -> Timing {
        Timing { election_ticks: ELECTION_TICKS.start, last_term_with_leader: term }
    }

    /// Raft would draw its own timeout from the thread's generator, which no seed can replay.
    fn set_election_timeout(&mut self, raft: &mut Raft, roster: &Roster, env: &mut Env) {
        if raft.leader_id != raft::INVALID_ID {
            self.last_term_with_leader = raft.term;
        }
        if raft.election_elapsed == 0 {
            let backoff = ((raft.term - self.last_term_with_leader) as usize).clamp(1, MAX_BACKOFF);
            let mut followers = roster.voters.iter().filter(|voter| voter.replica.0 != raft.leader_id);
            self.election_ticks = match followers.position(|voter| voter.replica.0 == raft.id) {
                Some(place) if raft.leader_id != raft::INVALID_ID => ELECTION_TICKS.start + place * STAGGER_TICKS,
                _ => env.rng.random_range(ELECTION_TICKS) * backoff,
            };
        }
        raft.set_randomized_election_timeout(self.election_ticks);
    }
}

impl Consensus {
    /// Returns whether it began to campaign.
    pub fn tick(&mut self, env: &mut Env) -> bool {
        if self.leads() {
            self.check_quorum(env);
        }
        self.watch_disk(env);
        let raft = &mut self.raw.raft;
        if env.disk_stall.must_go_silent()
            || raft.election_elapsed >= STICKINESS_TICKS && !self.vouching.may_campaign(raft)
        {
            // Forgets its leader, and starts the timeout afresh before it can run out.
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.timing.set_election_timeout(raft, &self.roster, env);
        self.raw.tick() && self.role() == Role::Candidate
    }

    /// Two replicas that begin to campaign at one moment would each grant the other's pre-vote, and then split the vote.
    /// So if their logs are alike, the lower id ignores the higher. Only for that moment: it may be unable to win.
    pub(super) fn wins_tie_against(&self, rival: &Message) -> bool {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        rival.msg_type == MessageType::MsgRequestPreVote
            && raft.state == StateRole::PreCandidate
            && raft.election_elapsed < STAGGER_TICKS
            && (rival.term, rival.log_term, rival.index) == (raft.term + 1, log.last_term(), log.last_index())
            && raft.id < rival.from
    }

    /// Replaces Raft's own check, whose period is tied to `STICKINESS_TICKS` and would depose every new leader on a
    /// link slower than that.
    fn check_quorum(&mut self, env: &Env) {
        let is_near = |replica| self.silence(replica, env) < env.config.limits.tick * CHECK_QUORUM_TICKS;
        let near = self.roster.voters.iter().filter(|voter| is_near(voter.replica));
        let near = near.map(|voter| voter.replica.0).collect();
        let raft = &mut self.raw.raft;
        if !raft.prs().has_quorum(&near) {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.recent_active = true);
    }
}
