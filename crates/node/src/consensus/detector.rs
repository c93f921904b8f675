//! A follower's failure detector: it decides when to give up on the leader, and who campaigns first.
//!
//! **Invariant:** giving up changes nothing durable. The follower forgets who leads and asks for pre-votes, so no term
//! rises unless a majority has given up too, and the leader's next message undoes it. False evidence costs a few packets.
//!
//! A follower gives up when its connection to the leader breaks, or when the leader has been silent for much longer than
//! it lately ever was. So a busy link between quiet machines is judged quickly, and an idle or jittery one slowly.

use std::{cmp::Reverse, time::Duration};

use raft::{
    INVALID_ID, StateRole,
    eraftpb::{Message, MessageType},
};
use wire::{Addr, ReplicaId};

use super::{
    Consensus,
    state::Detector,
    timeouts::{GAP_DECAY_TICKS, HEARTBEAT_TICKS, MIN_SILENCE_TICKS, STAGGER_TICKS, STICKINESS_TICKS},
};
use crate::env::Env;

/// A silence must also be this many times the longest recent gap.
const GAP_MULTIPLE: usize = 3;

impl Detector {
    /// It starts with the longest timeout, since it knows nothing of the link.
    pub fn new(env: &Env) -> Detector {
        Detector {
            longest_gap: max_silence(env) / GAP_MULTIPLE as u32,
            early_request: None,
            countdown: None,
            outranked_in: 0,
            lost_tie_to: None,
            gave_way_for: 0,
            is_slow: false,
            has_its_share: false,
        }
    }

    pub fn count_tick(&mut self) {
        self.longest_gap -= self.longest_gap / GAP_DECAY_TICKS;
        if let Some((ticks, _)) = &mut self.countdown {
            *ticks = ticks.saturating_sub(1);
        }
    }

    fn timeout_ticks(&self, env: &Env) -> usize {
        let gap = self.longest_gap.div_duration_f32(env.config.limits.tick);
        ((gap * GAP_MULTIPLE as f32) as usize).clamp(MIN_SILENCE_TICKS, STICKINESS_TICKS)
    }
}

fn max_silence(env: &Env) -> Duration {
    env.config.limits.tick * STICKINESS_TICKS as u32
}

impl Consensus {
    /// The connection to `node` has broken.
    pub fn disconnected(&mut self, node: &Addr, env: &Env) {
        self.note_broken_connection(node);
        self.suspect_scribe(node);
        if self.leader().and_then(|leader| self.addr_of(leader)) == Some(node) {
            self.give_up_on_leader(env);
            self.campaign_if_due(env);
        }
    }

    /// By how much the leader has lately been late with a heartbeat.
    pub fn leader_jitter(&self, env: &Env) -> Duration {
        self.detector.longest_gap.saturating_sub(env.config.limits.tick * HEARTBEAT_TICKS as u32)
    }

    /// Sees each message before Raft does.
    pub(super) fn observe(&mut self, message: &Message, env: &Env) {
        match message.msg_type {
            // Gaps in a deposed leader's messages count too, so that one needless election prevents the next.
            // A gap beyond `max_silence` was a real failure, and is left out.
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                let gap = self.heard.get(&ReplicaId(message.from)).map(|heard| env.now - heard.at);
                let gap = gap.filter(|&gap| gap < max_silence(env)).unwrap_or_default();
                self.detector.longest_gap = self.detector.longest_gap.max(gap);
            }
            MessageType::MsgRequestPreVote if self.leader().is_some() => {
                self.detector.early_request = Some((message.clone(), env.now));
            }
            MessageType::MsgRequestPreVote => {
                if self.is_tied_with(message) && message.from < self.raw.raft.id && self.vouching.is_vouched() {
                    self.detector.lost_tie_to = Some((message.from, message.term));
                }
                self.make_way_for(message)
            }
            MessageType::MsgRequestVote => self.prepare_runoff(message),
            _ => {}
        }
    }

    /// Returns whether this replica began a campaign.
    pub(super) fn tick_detector(&mut self, is_slow: bool, env: &Env) -> bool {
        self.detector.is_slow = is_slow;
        self.detector.count_tick();
        if self.ticks_of_trust(env) == 0 {
            self.give_up_on_leader(env);
        }
        self.campaign_if_due(env)
    }

    /// The ticks of silence after which this follower will give up on its leader.
    pub(super) fn ticks_of_trust(&self, env: &Env) -> usize {
        self.detector.timeout_ticks(env).saturating_sub(self.raw.raft.election_elapsed)
    }

    /// The followers take turns in the roster's order, so that they do not split the vote. Slow nodes go last, and so does
    /// the first if it has its [share](super::leads). Its place is then free, so the followers need not agree on any load.
    fn give_up_on_leader(&mut self, env: &Env) {
        let raft = &mut self.raw.raft;
        let mut followers = self.roster.voters.iter().filter(|voter| voter.replica.0 != raft.leader_id);
        let place = followers.position(|voter| voter.replica.0 == raft.id);
        let Some(place) = place.filter(|_| raft.leader_id != INVALID_ID && self.vouching.is_vouched()) else { return };
        let goes_last = self.detector.is_slow || place == 0 && self.detector.has_its_share;
        let place = place + if goes_last { self.roster.voters.len() - 1 } else { 0 };
        raft.become_follower(raft.term, INVALID_ID);
        self.detector.countdown = Some((place * STAGGER_TICKS, raft.term));
        if let Some((request, _)) =
            self.detector.early_request.take().filter(|(_, at)| env.now - *at < max_silence(env))
        {
            self.make_way_for(&request);
            self.step(request, env);
        }
    }

    /// A rival that can win is given time to. One whose log is too short cannot, so there is no reason to wait.
    fn make_way_for(&mut self, rival: &Message) {
        if let Some((ticks, term)) = &mut self.detector.countdown
            && rival.term > *term
        {
            let can_win = self.raw.raft.raft_log.is_up_to_date(rival.index, rival.log_term);
            *ticks = if can_win { STAGGER_TICKS.max(*ticks) } else { 0 };
        }
    }

    /// Over a long round trip, the winner of a tie hears its rival too late to ignore it, and grants its pre-vote. So the
    /// loser ignores that grant, and campaigns again if no leader has come in another round trip. It does so once for each
    /// term, since a rival that cannot reach a majority goes on asking.
    pub(super) fn gives_way_at(&mut self, grant: &Message) -> bool {
        let (raft, detector) = (&self.raw.raft, &mut self.detector);
        let gives_way = grant.msg_type == MessageType::MsgRequestPreVoteResponse
            && !grant.reject
            && raft.state == StateRole::PreCandidate
            && detector.gave_way_for < grant.term
            && detector.lost_tie_to.take_if(|tie| *tie == (grant.from, grant.term)).is_some();
        if gives_way {
            detector.gave_way_for = grant.term;
            detector.countdown = Some((raft.election_elapsed + STAGGER_TICKS, raft.term));
        }
        gives_way
    }

    /// Two candidates in one term may split the vote. Each sees the other's request, so both know it at once, and agree
    /// which is better: the one with the longer log, or else the lower id. That one campaigns again if the votes, when they
    /// are due, have made no leader. The others keep their election timeouts, so it then has no rival.
    fn prepare_runoff(&mut self, rival: &Message) {
        let (raft, detector) = (&self.raw.raft, &mut self.detector);
        if raft.state != StateRole::Candidate || rival.term != raft.term || !self.vouching.is_vouched() {
            return;
        }
        let own_rank = (raft.raft_log.last_term(), raft.raft_log.last_index(), Reverse(raft.id));
        if (rival.log_term, rival.index, Reverse(rival.from)) > own_rank {
            detector.outranked_in = raft.term;
        }
        // The votes need about as long again as the rival's request took.
        let ticks = raft.election_elapsed + STAGGER_TICKS;
        detector.countdown = (detector.outranked_in != raft.term).then_some((ticks, raft.term));
    }

    /// A follower gets a second turn once the others have had theirs. Raft counts only each voter's first answer, and that
    /// may be a refusal of an earlier request, made before the leader's last entries came.
    pub(super) fn campaign_if_due(&mut self, env: &Env) -> bool {
        let Some((_, term)) = self.detector.countdown.take_if(|(ticks, _)| *ticks == 0) else { return false };
        let awaits_disk = env.disk_stall.must_go_silent() || self.would_lead_unsynced();
        let raft = &mut self.raw.raft;
        let is_leaderless = raft.term == term && raft.leader_id == INVALID_ID;
        let is_due = is_leaderless && raft.promotable() && !awaits_disk;
        if is_due {
            if raft.state == StateRole::Follower {
                self.detector.countdown = Some((self.roster.voters.len() * STAGGER_TICKS, term));
            }
            raft.election_elapsed = 0;
            self.campaign();
        }
        is_due
    }
}
