//! A rebooted voter follows only the winner of a unanimous election. Any other leader needs the archive to stand in for it, even to
//! replace it. So while the archive is away, such a leader steps down, and candidates *hold out* for every vote.
//! A leader whose scribes stand in does that too if it finds no place for a replacement, since no node that has started in the outage takes
//! one. Its shard would otherwise stop at the next reboot.
//! Two with rival logs hold out as well, since only the third voter's endorsement can decide between them, and so do two that lack a member of a crew.
//!
//! **Invariant:** this only ends a lead and passes over votes, as a network may. `vouching` alone says what an election proves.

use raft::eraftpb::{Message, MessageType};
use wire::{Member, RaftMessage, ReplicaId};

use super::{
    Consensus,
    timeouts::{CHECK_QUORUM_TICKS, HOLDOUT_PAUSE_TICKS, HOLDOUT_TICKS, PLACING_TIMEOUT, UNVOUCHED_SILENCE_TICKS},
};
use crate::env::Env;

impl Consensus {
    /// An unvouched replica that has no leader keeps sending pre-votes.
    pub(super) fn watch_for_unvouched(&mut self, kind: MessageType, envelope: &RaftMessage, env: &Env) {
        let is_pre_vote = matches!(kind, MessageType::MsgRequestPreVote | MessageType::MsgRequestPreVoteResponse);
        self.holdout.unvouched.retain(|&(voter, _)| voter != envelope.from);
        if is_pre_vote && !envelope.vouched {
            self.holdout.unvouched.push((envelope.from, env.now));
        }
    }

    /// An old copy campaigns only in the roster that it has, which may lack the leader, or have the copy as a learner. So it sends a
    /// pre-vote to each leader that it refuses, who would otherwise never hold out for it. That is in the leader's own term, and so is never granted.
    pub(super) fn show_itself_to(&mut self, leader: ReplicaId, term: u64) {
        if !self.is_vouched() {
            let (from, to, end) = (self.id().0, leader.0, self.log_end());
            let (msg_type, index, log_term) = (MessageType::MsgRequestPreVote, end.index, end.term);
            self.raw.raft.msgs.push(Message { msg_type, from, to, term, index, log_term, ..Message::default() });
        }
    }

    fn are_unvouched_written_off(&self) -> bool {
        self.holdout.unvouched.iter().all(|&(voter, _)| self.is_written_off(voter))
    }

    /// This winner's voters do not meet a crew. An unvouched member would, by its vote.
    pub fn note_lack_of_crew(&mut self) {
        self.holdout.crew_lacked_at = Some(self.hard_state().commit);
    }

    /// Call it before each tick. `is_blocked` says that this replica leads, and can commit nothing. `is_refused` says that a voter hears
    /// it, and will not follow.
    pub fn review_holdout(&mut self, is_archive_failing: bool, is_blocked: bool, is_refused: bool, env: &Env) {
        let tick = env.config.limits.tick;
        self.holdout.unvouched.retain(|&(_, heard)| env.now < heard + tick * UNVOUCHED_SILENCE_TICKS);
        let is_unvouched = |voter: &Member| self.holdout.unvouched.iter().any(|it| it.0 == voter.replica);
        let needs_every_vote =
            [self.rival_seen_at, self.holdout.crew_lacked_at].contains(&Some(self.hard_state().commit));
        let is_wanted = (is_archive_failing || needs_every_vote)
            && (!self.is_overruled() || !self.are_unvouched_written_off())
            && self.roster.voters.iter().any(is_unvouched)
            && self.vouching.has_full_roster(&self.raw.raft);
        let is_silent = |voter: &&Member| self.silence(voter.replica, env) >= tick * CHECK_QUORUM_TICKS;
        let mut missed = self.roster.voters.iter().filter(is_silent).peekable();
        let may_be_unanimous = is_wanted && missed.peek().is_some() && missed.all(is_unvouched);
        let is_unplaced = may_be_unanimous && is_refused && self.has_scribes() && !self.roster.is_changing();
        self.holdout.unplaced_since = is_unplaced.then(|| self.holdout.unplaced_since.unwrap_or(env.now));
        let has_no_place = self.holdout.unplaced_since.is_some_and(|since| env.now >= since + PLACING_TIMEOUT);
        if may_be_unanimous && (is_blocked || has_no_place) && env.now >= self.holdout.next {
            self.step_down_to(self.term());
        }
        self.holdout.since = (is_wanted && self.leader().is_none()).then(|| self.holdout.since.unwrap_or(env.now));
        let has_failed = self.holdout.since.is_some_and(|since| env.now >= since + tick * HOLDOUT_TICKS);
        if has_failed {
            self.holdout.next = env.now + tick * HOLDOUT_PAUSE_TICKS;
        }
        self.vouching.holds_out = is_wanted && !has_failed;
    }
}
