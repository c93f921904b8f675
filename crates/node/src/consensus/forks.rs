//! Notices that a group's log has *forked*: a leader has committed one entry where this replica has committed another.
//! It takes a voter that has forgotten an entry unseen, as when its machine is restored with its memory.
//!
//! **Invariant:** such a replica is *contradicted*. It may hold the only copy of a payment, so it never again follows, votes or
//! campaigns. It rejects every leader, which then stops the shard for good.
//!
//! The rejection is a heartbeat response with `reject` set. Raft itself never sends one, so it needs no new format.

use raft::eraftpb::{Message, MessageType};
use wire::{Addr, PeerMessage, ReplicaId, Tip};

use super::{Consensus, Fork, Position, assurance::Assurance, codec, digests::tip_in};
use crate::env::{Env, wal::Record};

impl Consensus {
    pub fn is_contradicted(&self) -> bool {
        self.fork == Fork::Contradicted
    }

    pub fn has_forked(&self) -> bool {
        self.fork != Fork::None
    }

    pub fn report_fork(&mut self) {
        self.fork = Fork::Reported;
    }

    pub fn contradict(&mut self) {
        (self.fork, self.followed, self.early_timeout) = (Fork::Contradicted, None, None);
        self.step_down_to(self.term());
    }

    pub fn find_contradicted(&mut self, env: &mut Env) {
        self.contradict();
        // The commit index is the evidence, and it is otherwise logged only with the next entry.
        self.write(Vec::new(), env);
        self.last_write = env.wal.append(&Record::Contradicted(self.id()));
    }

    /// Has this leader stop its shard for good. It need not be of this group, whose keys may have moved since.
    pub fn reject_leader(&self, node: &Addr, leader: ReplicaId, term: u64, env: &mut Env) {
        assert!(self.is_contradicted(), "a replica that is not contradicted tried to stop a shard");
        let (msg_type, from, to) = (MessageType::MsgHeartbeatResponse, self.id().0, leader.0);
        let rejection = Message { msg_type, from, to, term, reject: true, ..Message::default() };
        env.output.send(node, PeerMessage::Raft(codec::encode(&rejection)));
    }

    /// The record that a checkpoint writes for it.
    pub fn restate_contradiction(&self) -> Option<Record> {
        self.is_contradicted().then_some(Record::Contradicted(self.id()))
    }

    /// A ballot names its sender's last commit. A log that is no older, and yet lacks that, is of another history.
    /// So is one that has other entries in the term in which a voter's log ends, and a longer one that concedes its vote.
    pub(super) fn watch_for_rival(&mut self, ballot: &Message) {
        let (theirs, own) = (Tip { term: ballot.commit_term, index: ballot.commit, ..tip_in(ballot) }, self.log_end());
        let is_rivals_vote = ballot.msg_type == MessageType::MsgRequestVoteResponse
            && !ballot.reject
            && (self.differs_from(tip_in(ballot)) || (ballot.log_term, ballot.index) > (own.term, own.index));
        if is_rivals_vote
            || theirs.term > 0 && (theirs.term, theirs.index) <= (own.term, own.index) && !self.holds(theirs)
        {
            self.rival_seen_at = Some(self.hard_state().commit);
        }
    }

    /// Whether it has won against another history, and has committed nothing since. An old copy that has run on its own may win
    /// every election and be followed by nobody. That is only shown in the status.
    pub fn wins_in_vain(&self) -> bool {
        let commit = Some(self.hard_state().commit);
        self.rival_seen_at == commit && self.won_at == commit && self.is_in_doubt()
    }

    /// Returns whether Raft may see the message.
    pub(super) fn watch_for_fork(
        &mut self,
        from: &Addr,
        message: &Message,
        assurance: Assurance,
        is_unanimous: bool,
        env: &mut Env,
    ) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgHeartbeatResponse};
        let difference = if message.msg_type == MsgAppend { self.first_difference(message) } else { None };
        // A leader that has been deposed retracts what it has not committed.
        let lasts = |place: Position| {
            message.term >= self.term() || place.index <= message.commit.min(self.hard_state().commit)
        };
        let is_rewritten = self.first_rewritten(message).is_some_and(lasts);
        // Old copies that have run on their own may have had a leader in the same term as the latest folders.
        if is_rewritten && is_unanimous && assurance != Assurance::PLAIN && self.is_vouched_outright() {
            self.admit_to_being_old(env);
        }
        if is_rewritten && !self.is_vouched() {
            // In another run it refuses the winner that it voted for, which then replaces it.
            self.vouching.revoke(env);
            return true;
        }
        // A leader in doubt has confirmed nothing, and what an overruled one confirms may be lost. Either may be an old copy.
        let has_forked = difference.is_some_and(|index| index <= message.commit) || is_rewritten;
        let is_news = has_forked && assurance == Assurance::PLAIN && !self.is_contradicted();
        if is_news {
            self.find_contradicted(env);
        }
        if self.is_contradicted() {
            // Raft follows each heartbeat response with an append, so to reject every append would never end.
            if is_news || message.msg_type == MsgHeartbeat {
                self.reject_leader(from, ReplicaId(message.from), message.term, env);
            }
            return false;
        }
        if message.msg_type == MsgHeartbeatResponse && message.reject {
            self.report_fork();
        }
        // A deposed leader may differ in entries that it has not committed. Any other is contradicted once it has committed them.
        difference.is_none() && !is_rewritten || message.term < self.term()
    }

    /// The first entry that is committed here, and of which this append shows that its sender has another.
    fn first_difference(&self, append: &Message) -> Option<u64> {
        let log = &self.raw.raft.raft_log;
        // Raft gives term 0 for an entry that is no longer in memory. Terms never fall along a log, so they still bound it.
        let term_at = |index| log.term(index).ok().filter(|&term| term > 0);
        let last_term = term_at(log.committed)?;
        let differs = |theirs: &Position| match theirs.index > log.committed {
            true => theirs.term < last_term,
            false => term_at(theirs.index).map_or(theirs.term > last_term, |term| term != theirs.term),
        };
        let entries = append.entries.iter().map(|entry| Position { index: entry.index, term: entry.term });
        let previous = (append.log_term > 0).then_some(Position { index: append.index, term: append.log_term });
        previous.into_iter().chain(entries).find(differs).map(|theirs| theirs.index.min(log.committed))
    }
}
