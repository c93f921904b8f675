//! A leader whose machine is reverted to a snapshot goes on in its term, and writes new entries where it has already written others.
//! Raft takes an index and a term to name one entry, so it would never tell them apart.
//!
//! **Invariant:** a replica that ceases to lead *retracts* the entries of its term that it has not committed. It has counted them
//! in no quorum and acknowledged them to nobody, so that is as safe as a crash before their sync.

use raft::eraftpb::{Message, MessageType};

use super::{Consensus, Position};
use crate::env::Env;

impl Consensus {
    /// Steps down for a later leader before Raft compares their logs, and for a follower that knows of a commit which this leader
    /// has forgotten. Raft would take that follower's answer for an acknowledgement of the new entries.
    pub(super) fn step_down_before(&mut self, message: &Message) {
        use MessageType::*;
        let raft = &self.raw.raft;
        let must_step_down = self.leads()
            && match message.msg_type {
                MsgAppend | MsgHeartbeat => message.term > raft.term,
                MsgAppendResponse | MsgHeartbeatResponse => {
                    message.term == raft.term
                        && message.commit > raft.raft_log.committed
                        && raft.commit_to_current_term()
                }
                _ => false,
            };
        if must_step_down {
            self.step_down_to(self.term());
        }
        self.retract_uncommitted();
    }

    pub(super) fn retract_uncommitted(&mut self) {
        let leads_in = self.leads().then_some(self.term());
        let Some(led) = std::mem::replace(&mut self.led, leads_in).filter(|_| leads_in.is_none()) else { return };
        let log = &mut self.raw.raft.raft_log;
        let Some(first) = (log.committed + 1..=log.last_index()).find(|&index| log.match_term(index, led)) else {
            return;
        };
        let unstable = &mut log.unstable;
        unstable.entries.truncate(first.saturating_sub(unstable.offset) as usize);
        unstable.entries_size = unstable.entries.iter().map(raft::util::entry_approximate_size).sum();
        unstable.offset = unstable.offset.min(first);
        log.persisted = log.persisted.min(first - 1);
        log.store.truncate(first);
        self.retracted_to = log.term(first - 1).ok().map(|term| (Position { index: first - 1, term }, self.last_write));
    }

    /// Raft knows a write by its last entry, so it would miss the sync of one whose last entry has been retracted.
    pub(super) fn note_sync_before_retraction(&mut self, env: &Env) {
        if let Some((end, _)) = self.retracted_to.take_if(|(_, write)| env.wal.is_synced(*write)) {
            self.raw.raft.raft_log.maybe_persist(end.index, end.term);
        }
    }
}
