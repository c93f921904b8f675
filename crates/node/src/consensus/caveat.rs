//! A group whose replicas are vouched for outright may still owe the archive a comparison, and be old copies all the same.
//! It then has a *caveat*, until one of its leaders has made that comparison.
//!
//! **Invariant:** a group that an operator has let serve is *overruled*. It changes no roster once it has a marker, and takes no
//! unsealed handoff further. So its routes have no epoch and no roster that the latest folders lack, and cannot get those deleted.
//!
//! **Invariant:** a split's new group that was in doubt stays so, though all of its replicas be replaced. It can be compared only
//! once it is activated, and must be repaired meanwhile. So its doubt is *deferred*: it passes from the votes to a caveat.
//!
//! A caveat outlasts leaders, restarts and repairs. The message that vouches for a replica outright also tells it the caveat.
//! It logs that, and tells whoever it votes for. A deferred doubt goes with every append and every vote, so the quorum that commits a
//! repair has logged it, and each later leader has it from a voter, just as it has that entry.
//!
//! A voter may have slept through the comparison. So a leader drops a deferred doubt that it has only from votes which it did not
//! need. That loses no doubt that is owed: the network might have lost those votes, and it would then have won without one.
//! Nor does it if the leader holds the activation: a doubt that was still owed would have come with that entry.
//!
//! An overruling also lets a majority do without the archive, so one sleeper must not bring it back. A candidate that is vouched for
//! outright takes none from a vote: it would have come with the entries. And an overruled winner is in doubt unless a quorum is overruled.

use raft::eraftpb::{Message, MessageType};

use super::{Consensus, assurance::Assurance};
use crate::env::{
    Env,
    wal::{Caveat, Record},
};

impl Consensus {
    pub fn is_overruled(&self) -> bool {
        self.caveat == Caveat::Overruled
    }

    /// Whether its caveat is all that keeps it in doubt. After another power cut the votes do so again.
    pub fn is_doubt_deferred(&self) -> bool {
        self.caveat == Caveat::Deferred && self.vouching.is_cleared(&self.raw.raft)
    }

    /// Whether no voter of this leader is known to be anything but an old copy, or the replacement of one.
    pub fn may_be_all_old(&self) -> bool {
        let is_plain = self.is_vouched_outright() && self.caveat == Caveat::None;
        !is_plain && self.vouching.plain_voters(&self.raw.raft).next().is_none()
    }

    /// Lets this leader vouch outright for its replicas, which take this caveat.
    pub fn settle_doubt(&mut self, caveat: Caveat, env: &mut Env) {
        if self.is_overruled() && caveat == Caveat::None && self.can_propose() {
            // Whoever sleeps through this then has too short a log to win.
            self.propose(&[]);
        }
        self.set_caveat(caveat, env);
        self.vouching.clear(&self.raw.raft);
    }

    pub fn set_caveat(&mut self, caveat: Caveat, env: &mut Env) {
        if caveat != self.caveat {
            self.caveat = caveat;
            self.last_write = env.wal.append(&Record::Caveat { replica: self.id(), caveat });
        }
    }

    /// The record that a checkpoint writes for it.
    pub fn restate_caveat(&self) -> Option<Record> {
        (self.caveat != Caveat::None).then_some(Record::Caveat { replica: self.id(), caveat: self.caveat })
    }

    /// Only a leader that vouches outright can lift a caveat. Any other sender only adds to it.
    pub(super) fn hear_of_caveat(&mut self, message: &Message, assurance: Assurance, env: &mut Env) {
        use MessageType::*;
        let caveat = assurance.caveat();
        let is_vote = message.msg_type == MsgRequestVoteResponse && message.term == self.term();
        if is_vote && (self.caveat, caveat) == (Caveat::None, Caveat::Deferred) && self.is_vouched_outright() {
            self.doubt_borrowed_in = Some((self.term(), self.roster.version));
        }
        match message.msg_type {
            _ if message.term < self.term() => {}
            MsgAppend | MsgHeartbeat if assurance.is_outright() => self.set_caveat(caveat, env),
            MsgRequestVoteResponse if caveat == Caveat::Overruled && self.is_vouched_outright() => {}
            MsgAppend | MsgHeartbeat | MsgRequestVoteResponse => self.set_caveat(caveat.max(self.caveat), env),
            _ => {}
        }
    }

    /// Lifts a deferred doubt that this leader has only from votes, once the others are enough to have elected it without one, or
    /// if its shard is active.
    pub fn drop_borrowed_doubt(&mut self, is_active: impl FnOnce() -> bool, env: &mut Env) {
        if self.caveat == Caveat::Deferred
            && self.leads()
            && self.doubt_borrowed_in == Some((self.term(), self.roster.version))
            && (is_active() || self.vouching.has_quorum_without_caveats(&self.raw.raft))
        {
            self.set_caveat(Caveat::None, env);
        }
    }
}
