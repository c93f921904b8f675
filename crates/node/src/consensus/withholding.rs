//! What a leader holds back, so that a voter whose machine is reverted to a snapshot costs no answer. Such a voter has forgotten
//! entries and does not know it, so a bare majority proves nothing. `history::stand_in` and `history::accession` decide how long.
//!
//! **Invariant:** to withhold changes only when an entry is sent or applied, never what is committed.

use raft::eraftpb::{Message, MessageType};
use wire::{Member, RaftEntry};

use super::{Consensus, Position};
use crate::env::Env;

impl Consensus {
    /// While this is set, this leader applies a command only when every awaited voter has it.
    pub fn withhold_commands(&mut self, is_withheld: bool) {
        self.withheld.commands = is_withheld.then_some(self.term());
    }

    /// For the rest of its term, this leader awaits no voter while it lacks this index.
    pub fn excuse_voters_below(&mut self, index: u64) {
        self.withheld.excused_below = Position { index, term: self.term() };
    }

    /// The other voters that are not excused, each with the last index that it has acknowledged to this leader.
    pub fn awaited_voters(&self) -> impl Iterator<Item = (&Member, u64)> {
        let Position { index, term } = self.withheld.excused_below;
        let others = self.roster.voters.iter().filter(|voter| voter.replica != self.id());
        let others = others.filter_map(|voter| Some((voter, self.raw.raft.prs().get(voter.replica.0)?.matched)));
        others.filter(move |&(_, matched)| term != self.term() || matched >= index)
    }

    /// The last entry that every awaited voter has.
    pub fn last_shared(&self) -> u64 {
        self.awaited_voters().map(|(_, matched)| matched).min().unwrap_or(u64::MAX)
    }

    /// No command beyond this index may be applied yet.
    pub(super) fn last_releasable(&self) -> u64 {
        if self.leads() && self.withheld.commands == Some(self.term()) { self.last_shared() } else { u64::MAX }
    }

    fn must_withhold(&self, entry: &RaftEntry) -> bool {
        !entry.changes_roster && !entry.data.is_empty() && entry.index > self.last_releasable()
    }

    pub(super) fn has_entry_to_release(&self) -> bool {
        self.withheld.entries.front().is_some_and(|entry| !self.must_withhold(entry))
    }

    /// Takes the entries that have just been committed, and gives those that may be applied.
    pub(super) fn release(&mut self, committed: Vec<RaftEntry>) -> Vec<RaftEntry> {
        self.withheld.entries.extend(committed);
        let count = self.withheld.entries.iter().take_while(|entry| !self.must_withhold(entry)).count();
        self.withheld.entries.drain(..count).collect()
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
