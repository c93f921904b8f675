//! What a leader holds back, so that a voter whose machine is reverted to a snapshot costs no answer. Such a voter has forgotten
//! entries and does not know it, so a bare majority proves nothing. `history::stand_in` and `history::accession` decide how long.
//!
//! **Invariant:** to withhold changes only when an entry is sent or applied, never what is committed.

use std::time::Duration;

use raft::eraftpb::{Message, MessageType};
use wire::RaftEntry;

use super::{Consensus, Position};
use crate::env::Env;

impl Consensus {
    /// For the rest of its term, this leader applies a command only when every voter has it, except those that lack this index.
    pub fn excuse_voters_below(&mut self, index: u64) {
        self.withheld.excused_below = Position { index, term: self.term() };
    }

    /// The last entry that every voter has, unless it is excused.
    pub(super) fn last_shared(&self) -> u64 {
        let (raft, excused_below) = (&self.raw.raft, self.withheld.excused_below);
        if !self.leads() || excused_below.term != raft.term {
            return u64::MAX;
        }
        if crate::ex("always") {
            return excused_below.index;
        }
        let matched = self.matched_by_other_voters();
        if crate::ex("batch") {
            return matched.min().unwrap_or(u64::MAX).max(excused_below.index);
        }
        matched.filter(|&matched| matched >= excused_below.index).min().unwrap_or(u64::MAX)
    }

    fn matched_by_other_voters(&self) -> impl Iterator<Item = u64> {
        let others = self.roster.voters.iter().filter(|voter| voter.replica != self.id());
        others.map(|voter| self.raw.raft.prs().get(voter.replica.0).map_or(0, |progress| progress.matched))
    }

    /// Since when a committed command has waited for a voter.
    pub fn withheld_since(&self) -> Option<Duration> {
        self.withheld.entries.front().filter(|(entry, _)| self.must_withhold(entry)).map(|&(_, since)| since)
    }

    /// Whether a command waits for a voter that has acknowledged something to this leader, and so has fallen behind since.
    pub fn has_lost_a_voter(&self) -> bool {
        self.matched_by_other_voters().any(|matched| (1..self.raw.raft.raft_log.committed).contains(&matched))
    }

    fn must_withhold(&self, entry: &RaftEntry) -> bool {
        !entry.changes_roster && !entry.data.is_empty() && entry.index > self.last_shared()
    }

    pub(super) fn has_entry_to_release(&self) -> bool {
        self.withheld.entries.front().is_some_and(|(entry, _)| !self.must_withhold(entry))
    }

    /// Takes the entries that have just been committed, and gives those that may be applied.
    pub(super) fn release(&mut self, committed: Vec<RaftEntry>, env: &Env) -> Vec<RaftEntry> {
        self.withheld.entries.extend(committed.into_iter().map(|entry| (entry, env.now)));
        let count = self.withheld.entries.iter().take_while(|(entry, _)| !self.must_withhold(entry)).count();
        self.withheld.entries.drain(..count).map(|(entry, _)| entry).collect()
    }

    /// While this is set, the winner of the present term writes and sends nothing, so its victory can still go without a trace.
    pub fn withhold_victory(&mut self, is_withheld: bool, env: &Env) {
        self.withheld.victory = is_withheld.then_some(self.term());
        self.since = env.now;
    }

    pub fn is_victory_withheld(&self) -> bool {
        self.leads() && self.withheld.victory == Some(self.term())
    }

    pub fn has_every_vote(&self) -> bool {
        let mut others = self.roster.voters.iter().filter(|voter| voter.replica != self.id());
        others.all(|voter| self.vouching.has_outright_vote(voter.replica.0, self.term()))
    }

    /// Gives up a withheld victory, since this log lacks a committed entry.
    pub fn renounce_victory(&mut self) {
        self.raw.raft.msgs.clear();
        self.step_down_to(self.term());
        self.retract_uncommitted();
        self.withheld.short_log = Some(self.log_end());
    }

    /// Whether it has renounced a victory, and been sent no entry since. It then does not campaign.
    pub fn has_short_log(&self) -> bool {
        self.withheld.short_log.is_some_and(|end| end == self.log_end())
    }

    /// Whether this asks for a vote for a log that must be short too.
    pub(super) fn is_from_short_log(&self, message: &Message) -> bool {
        let is_request = matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        is_request && self.withheld.short_log == Some(Position { index: message.index, term: message.log_term })
    }

    fn log_end(&self) -> Position {
        Position { index: self.last_index(), term: self.raw.raft.raft_log.last_term() }
    }
}
