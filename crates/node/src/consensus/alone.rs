//! A complete survivor leads *alone*: it needs no other voter to win or to commit, until repairs have given it a majority again.
//!
//! **Invariant:** whoever leads alone takes office, and commits, only with a log mark of its own. So the other voters, should they
//! return, find their next mark taken, and every later leader holds all that it has committed. The roster stays as it is, so no
//! disk ever holds one in which a single voter is a quorum.
//!
//! **Invariant:** that right is one term's, and the survivor's disk says so before it is used. However the term ends, the replica is
//! *resigning*: it neither votes, follows nor campaigns until `replica::resignation` has stored a mark of a later term.
//!
//! A copy of its machine from before that write has only the operator's word. So the word must come once more, after the write.

use raft::eraftpb::{Message, MessageType};
use wire::{Roster, Tip};

use super::{
    Consensus, codec,
    state::{Bypass, Solitude},
    timeouts::CHECK_QUORUM_TICKS,
};
use crate::env::Env;

impl Consensus {
    /// The last roster in its log, which may not be committed.
    pub fn last_roster(&self) -> Roster {
        self.roster_at(self.last_index())
    }

    /// The last roster up to this entry, or the one that it has applied if that is later.
    pub(super) fn roster_at(&self, index: u64) -> Roster {
        let log = &self.raw.raft.raft_log;
        let unapplied = (log.applied + 1..=index.min(log.last_index())).rev().filter_map(|index| self.entry(index));
        let pending = unapplied.map(codec::encode_entry).find(|entry| entry.changes_roster);
        let decode = |entry: wire::RaftEntry| postcard::from_bytes(&entry.data).expect("a roster could not be decoded");
        pending.map_or_else(|| self.roster.clone(), decode)
    }

    /// Whether it knows no leader that has taken office, and its log and shard are at rest.
    pub fn can_lead_alone(&self) -> bool {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        (self.leader().is_none() || !self.has_entry_of_term())
            && raft.promotable()
            && (log.applied, log.persisted) == (log.committed, log.last_index())
            && self.retracted_to.is_none()
            && !self.is_resigning()
    }

    /// Wins the term after `latest`, or after its own, with no vote. It is in doubt, and its victory is withheld, like any other
    /// winner that lacks votes.
    pub fn lead_alone(&mut self, latest: u64, env: &Env) {
        assert!(self.can_lead_alone(), "a replica that was not at rest began to lead alone");
        if !self.is_vouched() {
            self.vouch();
        }
        self.step_down_to(latest);
        self.raw.raft.become_candidate();
        self.raw.raft.become_leader();
        self.since = env.now;
        self.retract_uncommitted();
        self.solitude = Solitude::Claimed;
        self.note_inherited_change();
    }

    /// For a winner that goes on by an operator's word, before it commits anything.
    pub(super) fn note_inherited_change(&mut self) {
        let next = self.last_roster();
        self.backing_mut().inherits_change =
            next.joint.is_none() && (self.roster.joint.is_some() || next.voters != self.roster.voters);
    }

    /// Its first entry, while that must not be committed yet. It would commit a change of voters that the lost ones may know nothing
    /// of, and that can give the survivor a majority without them. So the fence records it first, once a mark has made it final.
    pub fn unrecorded_first_entry(&self) -> Option<Tip> {
        let backing = self.backing().filter(|it| it.inherits_change)?;
        (backing.archive.acknowledged() > backing.won_with.index).then(|| self.tip_at(backing.won_with.index + 1))
    }

    /// Whether that entry waits for its mark. It needs one even if a crew could commit it.
    pub fn awaits_mark_of_first_entry(&self) -> bool {
        self.backing().is_some_and(|it| it.inherits_change && self.last_offerable() > it.won_with.index)
    }

    pub fn note_record_of_first_entry(&mut self) {
        self.backing_mut().inherits_change = false;
    }

    /// An operator still wants it to lead alone. That counts only once its claim is synced.
    pub fn confirm_solitude(&mut self, env: &Env) {
        let is_logged = self.written_term == self.term() && env.wal.is_synced(self.vote_write);
        if self.leads_alone() && is_logged {
            self.solitude = Solitude::Confirmed;
        }
    }

    pub fn stands_for_quorum(&self) -> bool {
        self.leads() && self.solitude == Solitude::Confirmed
    }

    pub fn is_resigning(&self) -> bool {
        self.solitude != Solitude::None && !self.leads()
    }

    /// Whether Raft might vote, follow or campaign if it saw this message, though this replica has yet to resign.
    pub(super) fn would_leave_solitude_at(&self, message: &Message) -> bool {
        let is_about_election = matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgTimeoutNow);
        self.is_resigning() || self.leads_alone() && is_about_election
    }

    /// The newest log mark has this term, and outranks it as the one that led alone.
    pub fn end_solitude(&mut self, marked_term: u64, env: &Env) {
        assert!(self.is_resigning(), "a replica resigned that had not ceased to lead alone");
        let is_relieved = std::mem::replace(&mut self.solitude, Solitude::None) == Solitude::Relieved;
        // Until this is logged, a restart only makes it resign again.
        self.raw.raft.vote = self.id().0;
        self.step_down_to(marked_term);
        if is_relieved {
            // Its followers would ignore an ordinary campaign for a while.
            let (msg_type, to, term) = (MessageType::MsgTimeoutNow, self.id().0, self.term());
            self.step(Message { msg_type, from: to, to, term, ..Message::default() }, env);
        }
    }

    pub fn leads_alone(&self) -> bool {
        self.solitude != Solitude::None && self.leads()
    }

    /// Whether its group has a leader in office, which has a majority for all that this replica knows.
    pub fn has_working_leader(&self, env: &Env) -> bool {
        // A learner never gives up on its leader.
        let is_heard = |leader| self.silence(leader, env) < env.config.limits.tick * CHECK_QUORUM_TICKS;
        let is_in_office = self.leader().is_some_and(is_heard) && self.has_entry_of_term() && !self.leads_alone();
        is_in_office || !self.is_vouched() && !self.is_stranded(env)
    }

    /// Counts a survivor's own synced log as a quorum's, until a true quorum has all that it has committed.
    pub(super) fn count_own_log_as_quorum(&mut self) {
        let log = &self.raw.raft.raft_log;
        if self.stands_for_quorum() && log.match_term(log.persisted, self.term()) && !self.has_majority_again() {
            self.backing.on_quorum = self.backing.on_quorum.max(log.persisted);
        }
    }

    /// It then steps down, since it may commit with its voters alone only after it has resigned.
    pub fn end_solitude_if_relieved(&mut self) {
        if self.leads_alone() && self.has_majority_again() {
            self.solitude = Solitude::Relieved;
            self.step_down_to(self.term());
            self.retract_uncommitted();
        }
    }

    fn has_majority_again(&self) -> bool {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        let committed = log.committed.max(self.backing.on_quorum);
        let has_all = |voter: wire::ReplicaId| raft.prs().get(voter.0).is_some_and(|it| it.matched >= committed);
        // A roster that is still in the log may leave it without a majority again.
        log.match_term(log.committed, raft.term)
            && !raft.has_pending_conf()
            && self.roster.is_quorum(has_all)
            && self.could_meet_scribes()
            && !matches!(self.backing.bypass, Bypass::Owed(_))
    }
}
