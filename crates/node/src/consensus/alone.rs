//! A complete survivor leads *alone*: it needs no other voter to win or to commit, until repairs have given it a majority again.
//!
//! **Invariant:** whoever leads alone takes office, and commits, only with a log mark of its own. So the other voters, should they
//! return, find their next mark taken, and every later leader holds all that it has committed. The roster stays as it is, so no
//! disk ever holds one in which a single voter is a quorum.
//!
//! Nothing of this is logged. A survivor that restarts or steps down is an ordinary replica of a group without a majority.

use wire::Roster;

use super::{
    Consensus, codec,
    state::{Bypass, Mandate},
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
        self.backing.mandate = Mandate::Alone;
    }

    pub fn leads_alone(&self) -> bool {
        self.backing().is_some_and(|it| it.mandate == Mandate::Alone)
    }

    /// Whether its group has a leader in office, which has a majority for all that this replica knows.
    pub fn has_working_leader(&self, env: &Env) -> bool {
        // A learner never gives up on its leader.
        let is_heard = |leader| self.silence(leader, env) < env.config.limits.tick * CHECK_QUORUM_TICKS;
        let is_in_office = self.leader().is_some_and(is_heard) && self.has_entry_of_term() && !self.leads_alone();
        is_in_office || !self.is_vouched() && !self.is_stranded(env)
    }

    /// Counts this replica's own synced log as a quorum's, until a true quorum has all that it has committed.
    pub(super) fn review_solitude(&mut self) {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        if !self.leads_alone() || !log.match_term(log.persisted, raft.term) {
            return;
        }
        let committed = log.committed.max(self.backing.on_quorum);
        let has_all = |voter: wire::ReplicaId| raft.prs().get(voter.0).is_some_and(|it| it.matched >= committed);
        // A roster that is still in the log may leave it without a majority again.
        let has_majority =
            log.match_term(log.committed, raft.term) && !raft.has_pending_conf() && self.roster.is_quorum(has_all);
        if has_majority && self.could_meet_scribes() && !matches!(self.backing.bypass, Bypass::Owed(_)) {
            self.backing.mandate = Mandate::Quorum;
        } else {
            self.backing.on_quorum = self.backing.on_quorum.max(log.persisted);
        }
    }
}
