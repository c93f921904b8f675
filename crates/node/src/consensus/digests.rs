//! Raft takes a term and an index to name one log. But a leader whose machine is reverted writes other entries in the same places, and
//! so do old copies that run on their own. So a message that names a place also carries the *digest* of the log up to there.
//!
//! **Invariant:** two logs with one digest have the same commands. Each entry that is not empty ends with the digest
//! before it, which makes a hash chain.
//!
//! It travels in `reject_hint`, which Raft uses only to reject an append. There 0 means unknown, which agrees with any log.
//! So a snapshot must not leave it unknown: its sender follows the last slice with an append that names where it ends, and it is
//! installed only once that has come.

use raft::eraftpb::{Entry, Message, MessageType};
use wire::{ReplicaId, SnapshotSlice, Tip};

use super::{Consensus, Position, assurance::Assurance, codec, digest::Digest, state::AwaitedEnd};
use crate::env::{Env, wal::Record};

/// The place that an append follows, that a heartbeat commits, or at which a voter's log ends.
pub(super) fn tip_in(message: &Message) -> Tip {
    Tip { term: message.log_term, index: message.index, digest: Some(message.reject_hint).filter(|&it| it != 0) }
}

impl Consensus {
    /// It may not have been written yet.
    pub(super) fn entry(&self, index: u64) -> Option<&Entry> {
        let unstable = &self.raw.raft.raft_log.unstable;
        match index.checked_sub(unstable.offset) {
            Some(place) => unstable.entries.get(place as usize),
            None => self.raw.store().get(index),
        }
    }

    fn digest(&self, index: u64) -> Option<u64> {
        let unstable = &self.raw.raft.raft_log.unstable;
        let written = index.min(unstable.offset - 1);
        let unwritten = unstable.entries.get(..(index - written) as usize)?;
        unwritten.iter().fold(self.raw.store().digest_at(written)?, Digest::then).encode()
    }

    /// Raft gives term 0 for an entry that is no longer in memory.
    pub fn tip_at(&self, index: u64) -> Tip {
        Tip { term: self.raw.raft.raft_log.term(index).unwrap_or(0), index, digest: self.digest(index) }
    }

    /// The bytes of the next entry.
    pub(super) fn chain(&self, data: &[u8], salt: u64) -> Vec<u8> {
        match !data.is_empty() {
            true => [data, &(self.digest(self.last_index()).unwrap_or(0) ^ salt).to_le_bytes()].concat(),
            false => data.to_vec(),
        }
    }

    /// Whether Raft would take the two logs for one up to this place, though they are known not to be.
    pub(super) fn differs_from(&self, theirs: Tip) -> bool {
        self.raw.raft.raft_log.match_term(theirs.index, theirs.term)
            && Digest::decode(self.digest(theirs.index)).contradicts(Digest::decode(theirs.digest))
    }

    /// What is no longer in memory is committed, and was compared before that.
    pub fn holds(&self, tip: Tip) -> bool {
        let log = &self.raw.raft.raft_log;
        match tip.index < log.first_index() - 1 {
            true => log.term(log.first_index() - 1).is_ok_and(|term| term >= tip.term),
            false => log.match_term(tip.index, tip.term) && !self.differs_from(tip),
        }
    }

    /// A heartbeat that commits what this log lacks means that acknowledged entries were lost: the machine was reverted,
    /// or an operator trusted a stale disk. Raft would panic, or commit whatever lies in their place.
    pub(super) fn lacks_commit_of(&self, message: &Message) -> bool {
        message.msg_type == MessageType::MsgHeartbeat
            && message.term >= self.term()
            && message.commit > self.raw.raft.raft_log.committed
            && (message.commit > self.last_index() || message.log_term > 0 && !self.holds(tip_in(message)))
    }

    /// A snapshot that is being saved ends at this index, whose entry may have left memory by the time that it is complete.
    pub fn note_snapshot_end(&mut self, index: u64) {
        self.snapshot_tips.saving = self.tip_at(index);
    }

    pub fn note_snapshot_saved(&mut self, env: &mut Env) {
        self.keep_snapshot_tip(self.snapshot_tips.saving, env);
    }

    /// Tells a member the digest of the snapshot that it is being sent, in the packet of the last slice. Its Raft rejects that append.
    pub fn name_snapshot_end(&self, to: ReplicaId, term: u64, end: Tip, env: &mut Env) {
        // A copy outlasts its leader's term until the next tick, and only a leader may send an append.
        if !self.leads() || self.term() != term {
            return;
        }
        // A log that has only empty entries has no digest.
        let reject_hint = end.digest.unwrap_or(0);
        let (msg_type, from) = (MessageType::MsgAppend, self.id().0);
        let (log_term, index, commit) = (end.term, end.index, end.index);
        let mut append =
            Message { msg_type, from, to: to.0, term, log_term, index, commit, reject_hint, ..Message::default() };
        self.conceal_early_commit(&mut append);
        let mut envelope = codec::encode(&append);
        self.vouching.stamp(&append, self.caveat, &mut envelope);
        self.send((to, self.with_boots(msg_type, envelope)), env);
    }

    /// Call it for each slice of a snapshot.
    pub fn await_snapshot_end(&mut self, slice: &SnapshotSlice, env: &mut Env) {
        let Some(end) = &slice.end else { return };
        self.hear_of_snapshots_roster(&end.roster, env);
        let (copy, term, end) = (slice.copy, slice.term, Position { index: end.index, term: end.term });
        if self.snapshot_tips.awaited.is_none_or(|it| (it.copy, it.end) != (copy, end)) {
            self.snapshot_tips.awaited = Some(AwaitedEnd { copy, term, end, named: None });
        }
    }

    /// Where this copy ends, once its sender has said so with the digest.
    pub fn named_snapshot_end(&self, copy: u64) -> Option<Tip> {
        self.snapshot_tips.awaited.filter(|awaited| awaited.copy == copy)?.named
    }

    /// Gives the snapshot that it has just restarted from its digest.
    pub(super) fn adopt_named_end(&mut self, named: Option<Tip>, env: &mut Env) {
        if let Some(end) = named {
            self.keep_snapshot_tip(end, env);
        }
    }

    /// Notes where a snapshot on its way ends. One that an earlier version has stored may lack its digest, which then comes with the next
    /// append or heartbeat, unless that is from a leader in doubt, which may have another log.
    pub(super) fn learn_digest(&mut self, message: &Message, assurance: Assurance, env: &mut Env) {
        let (log, tip) = (&self.raw.raft.raft_log, tip_in(message));
        if let Some(awaited) = &mut self.snapshot_tips.awaited
            && message.msg_type == MessageType::MsgAppend
            && (message.term, tip.term, tip.index) == (awaited.term, awaited.end.term, awaited.end.index)
        {
            awaited.named = Some(tip);
        }
        let base = log.first_index() - 1;
        if self.digest(base).is_none()
            && matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat)
            && assurance == Assurance::PLAIN
            && tip.digest.is_some()
            && (base..=log.committed.min(message.commit)).contains(&tip.index)
            && log.match_term(tip.index, tip.term)
            && self.digest(tip.index).is_none()
        {
            self.keep_snapshot_tip(Tip { digest: tip.digest, ..self.tip_at(base) }, env);
        }
    }

    pub fn keep_snapshot_tip(&mut self, tip: Tip, env: &mut Env) {
        self.snapshot_tips.saved = tip;
        self.raw.mut_store().learn_trimmed_digest(tip);
        self.restate_snapshot_tip().iter().for_each(|record| _ = env.wal.append(record));
    }

    /// The record that a checkpoint writes for it.
    pub fn restate_snapshot_tip(&self) -> Option<Record> {
        let tip = self.snapshot_tips.saved;
        tip.digest.is_some().then_some(Record::SnapshotTip(self.id(), tip))
    }

    /// Call it before the log changes again.
    pub(super) fn add_digest(&self, message: &mut Message) {
        use MessageType::*;
        let index = match (message.msg_type, message.reject) {
            // A reverted leader that has written the same entry again must hear of those after it.
            (MsgAppendResponse, false) if self.log_end().term == message.term => {
                message.index = self.last_index();
                message.index
            }
            (MsgAppend | MsgAppendResponse, false) => message.index,
            (MsgRequestPreVote | MsgRequestVote, _) | (MsgRequestPreVoteResponse | MsgRequestVoteResponse, true) => {
                message.commit
            }
            // A leader that has sent it an entry has no more use for this.
            (MsgRequestVoteResponse | MsgHeartbeatResponse, false) if self.log_end().term < message.term => {
                (message.log_term, message.index) = (self.log_end().term, self.last_index());
                message.index
            }
            (MsgHeartbeat, _) => {
                (message.log_term, message.index) = (self.term_at(message.commit).unwrap_or(0), message.commit);
                message.index
            }
            _ => return,
        };
        message.reject_hint = self.digest(index).unwrap_or(0);
    }
}
