//! A leader whose machine is reverted to a snapshot goes on in its term, and *rewrites* places where it has already written other entries.
//! At most one of the two logs gets backing. This file gets rid of the other.
//!
//! **Invariant:** an entry is dropped only if no commit can rest on this copy of it. A replica that ceases to lead *retracts* the entries
//! of its term that it has neither committed nor offered to the archive, which is as safe as a crash before their sync. A follower drops
//! one for a rival that is committed, or that a later leader has.

use raft::eraftpb::{Entry, Message, MessageType};
use wire::{ReplicaId, Tip};

use super::{Consensus, Position, assurance::Assurance, digests::tip_in};
use crate::env::Env;

impl Consensus {
    /// Steps down for a later leader before Raft compares their logs, and for a follower that knows of entries which this leader
    /// has forgotten. Raft would take that follower's answer for an acknowledgement of the new entries.
    pub(super) fn step_down_before(&mut self, message: &Message) {
        use MessageType::*;
        let (term, log) = (self.term(), &self.raw.raft.raft_log);
        let must_step_down = self.leads()
            && match message.msg_type {
                MsgAppend | MsgHeartbeat => message.term > term,
                MsgAppendResponse | MsgHeartbeatResponse if message.term == term => {
                    let is_acknowledgement = message.msg_type == MsgAppendResponse && !message.reject;
                    let is_rival =
                        || message.index > log.last_index() || self.differs_from(Tip { term, ..tip_in(message) });
                    message.commit > log.committed.max(self.backing.won_with.index) || is_acknowledgement && is_rival()
                }
                _ => false,
            };
        if must_step_down && message.term == term {
            self.give_way_to(ReplicaId(message.from));
        } else if must_step_down {
            self.step_down_to(term);
        }
        self.retract_uncommitted();
    }

    /// The first place at which an append shows that its sender has another log in the same term. They may differ before it too.
    pub(super) fn first_rewritten(&self, append: &Message) -> Option<Position> {
        if append.msg_type != MessageType::MsgAppend {
            return None;
        }
        let rewrites = |theirs: &&Entry| {
            let differs = |own: &Entry| (&own.data, &own.context) != (&theirs.data, &theirs.context);
            self.entry(theirs.index).is_some_and(|own| own.term == theirs.term && differs(own))
        };
        match self.differs_from(tip_in(append)) {
            true => Some(Position { index: append.index, term: append.log_term }),
            false => append.entries.iter().find(rewrites).map(|it| Position { index: it.index, term: it.term }),
        }
    }

    /// Whether an append would replace entries of its own term with earlier ones. Its sender is a second winner of that term.
    fn would_drop_own_term(&self, append: &Message) -> bool {
        let replaces = |theirs: &Entry| {
            theirs.term < append.term && self.entry(theirs.index).is_some_and(|own| own.term != theirs.term)
        };
        append.entries.iter().any(replaces) && self.log_end().term == append.term
    }

    /// Keeps Raft from taking a rival log for this one.
    pub(super) fn settle_rewrite(&mut self, message: &mut Message, assurance: Assurance) {
        if message.commit_term > 0
            && self.differs_from(Tip { term: message.commit_term, index: message.commit, ..tip_in(message) })
        {
            // Raft would learn of a commit from this ballot.
            message.commit_term = 0;
            self.yield_to_crews_commit(message.commit);
        } else if tip_in(message).digest.is_none() {
            // It does not say which entry is committed there.
            message.commit_term = 0;
        }
        let is_blind = message.msg_type == MessageType::MsgHeartbeat && message.log_term == 0;
        if is_blind && message.commit <= self.last_index() && self.log_end().term != message.term {
            // It does not say which entry it commits, and this log may not be the one that was acknowledged.
            message.commit = 0;
        }
        // Between old copies there is no telling which is right.
        let is_decided = assurance == Assurance::PLAIN && self.is_vouched() && !self.is_contradicted();
        if is_decided && self.would_drop_own_term(message) {
            return self.step_down_to(message.term + 1);
        }
        let Some(place) = self.first_rewritten(message).filter(|_| is_decided && message.term >= self.term()) else {
            return;
        };
        if place.index > message.commit && place.term == message.term {
            // Raft answers an append of an earlier term with the present one, which deposes its sender.
            self.step_down_to(message.term + 1);
        } else if place.index > self.raw.raft.raft_log.committed {
            self.step_down_to(message.term);
            self.retract_uncommitted();
            self.truncate(place.index);
        }
    }

    /// A ballot shows that a rival of this entry is committed. A crew's commit has no mark that would make this replica renounce,
    /// and its longer log would keep the crew's from ever winning.
    fn yield_to_crews_commit(&mut self, index: u64) {
        let commit = self.raw.raft.raft_log.committed;
        if self.holdout.crew_lacked_at == Some(commit) && index > commit && self.is_vouched() && !self.is_contradicted()
        {
            self.step_down_to(self.term());
            self.retract_uncommitted();
            self.truncate(index);
        }
    }

    /// Notices that this replica has won or lost the lead.
    pub(super) fn retract_uncommitted(&mut self) {
        let leads_in = self.leads().then_some(self.term());
        let led = std::mem::replace(&mut self.led, leads_in);
        if leads_in.is_some() && leads_in != led {
            self.note_victory();
        }
        let Some(led) = led.filter(|_| leads_in.is_none()) else { return };
        let log = &self.raw.raft.raft_log;
        let kept = log.committed.max(if self.offered.term == led { self.offered.index } else { 0 });
        if let Some(first) = (kept + 1..=log.last_index()).find(|&index| log.match_term(index, led)) {
            self.truncate(first);
        }
    }

    /// Drops this entry and those after it. The disk keeps them until others are written in their place.
    pub(super) fn truncate(&mut self, first: u64) {
        let log = &mut self.raw.raft.raft_log;
        if first > log.last_index() {
            return;
        }
        assert!(first > log.committed, "committed entry {first} was to be dropped");
        let unstable = &mut log.unstable;
        self.may_be_empty |= first < unstable.offset;
        unstable.entries.truncate(first.saturating_sub(unstable.offset) as usize);
        unstable.entries_size = unstable.entries.iter().map(raft::util::entry_approximate_size).sum();
        unstable.offset = unstable.offset.min(first);
        log.persisted = log.persisted.min(first - 1);
        log.store.truncate(first);
        self.retracted_to = log.term(first - 1).ok().map(|term| (Position { index: first - 1, term }, self.last_write));
        // They would leave without a digest, or with a rival's.
        let names_dropped = |it: &Message| {
            matches!(it.msg_type, MessageType::MsgAppend | MessageType::MsgAppendResponse) && it.index >= first
        };
        self.raw.raft.msgs.retain(|message| !names_dropped(message));
    }

    /// Raft knows a write by its last entry, so it would miss the sync of one whose last entry has been retracted.
    pub(super) fn note_sync_before_retraction(&mut self, env: &Env) {
        if let Some((end, _)) = self.retracted_to.take_if(|(_, write)| env.wal.is_synced(*write)) {
            self.raw.raft.raft_log.maybe_persist(end.index, end.term);
        }
    }
}
