//! A *leaver* is a replica that a committed roster has dropped. Ids are never used again, so it stays one.
//!
//! **Invariant:** a replica that knows itself to be a leaver does not campaign, and a member takes no term from a known leaver.
//!
//! PreVote does not see to that after a rebuild, whose leavers are a majority of their own roster and can elect each other.
//! This only drops messages and withholds campaigns, as a network may. So nothing of it is logged.

use raft::eraftpb::{Message, MessageType};
use wire::{ReplicaId, Roster};

use super::Consensus;

impl Consensus {
    /// Another node has shown a later roster without this replica. It still votes, and keeps what it holds.
    pub fn note_own_removal(&mut self) {
        if self.leavers.insert(self.id()) {
            self.step_down_to(self.term());
        }
    }

    pub(super) fn is_removed(&self) -> bool {
        self.leavers.contains(&self.id())
    }

    /// Call it once the roster after `old` has been applied.
    pub(super) fn note_leavers(&mut self, old: &Roster) {
        self.leavers.extend(old.members().map(|it| it.replica).filter(|&id| self.roster.member(id).is_none()));
    }

    /// A candidate votes in its own roster. If its log ends before what is applied here, that roster is the earlier one.
    pub(super) fn watch_for_leaver(&mut self, message: &Message) {
        let (log, sender) = (&self.raw.raft.raft_log, ReplicaId(message.from));
        if matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote)
            && self.roster.member(sender).is_none()
            && log.term(log.applied).is_ok_and(|term| (message.log_term, message.index) < (term, log.applied))
        {
            self.leavers.insert(sender);
        }
    }

    /// Whether Raft would take a term or a leader from a leaver, if it saw this message.
    pub(super) fn is_leavers_claim(&self, message: &Message) -> bool {
        let is_claim = match message.msg_type {
            MessageType::MsgRequestPreVote => false,
            MessageType::MsgAppend | MessageType::MsgHeartbeat => message.term >= self.term(),
            _ => message.term > self.term(),
        };
        is_claim && self.leavers.contains(&ReplicaId(message.from))
    }
}
