//! A machine that is restored with its memory keeps its boot and loses its tombstones, so it may make a replica a second time. Nothing
//! on that machine shows it. The other replicas' logs do.
//!
//! **Invariant:** a replica with no entry takes no part once its group may have counted on it. It is deleted instead.
//!
//! A learner is promoted only once it has a log, so a blank one that is taken for a voter has had one. And a split's new group tells of
//! no commit until each of its first members has synced an entry, so an empty one that hears of a commit has had one too.
//!
//! Say that n4 and n5 are saved while idle, and a split then puts a shard on n4, n5 and n6. The shard moves on while n6 is cut off. If n4
//! and n5 are restored and invited again, n6's first ballot names a commit, and they give up instead of electing it.
//!
//! A [placeholder](wire::Member::placeholder_in) is exempt, since the fault model counts any old copy of its disk. So is an *heir*, whose
//! node still has an earlier replica with the same fellows' disks. If that machine has gone back, its copy counts against this shard.

use raft::eraftpb::{Message, MessageType};
use wire::Roster;

use super::{Consensus, GENESIS};
use crate::env::Env;

impl Consensus {
    /// Whether it has no entry, and is no placeholder. A founder's group is born with state, and with one voter.
    fn is_infant(&self) -> bool {
        let is_placeholder = |it: &wire::Member| it.is_placeholder_in(self.group);
        self.last_index() <= GENESIS.index
            && !self.raw.raft.prs().is_singleton()
            && !self.roster.member(self.id()).is_some_and(is_placeholder)
    }

    /// Whether it may be an old copy, or may have been made a second time, and has nothing to show for itself. It must be deleted.
    pub fn remembers_nothing(&self) -> bool {
        !self.is_vouched() && self.is_infant()
    }

    pub fn note_that_it_is_an_heir(&mut self) {
        self.may_be_empty = true;
    }

    /// Returns whether the message shows that this replica has had a log, and has forgotten it.
    pub(super) fn hear_of_lost_log(&mut self, message: &Message, env: &mut Env) -> bool {
        let is_shown = match self.last_index() {
            0 => matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote),
            _ => message.commit > GENESIS.index,
        };
        let has_lost_log = is_shown && self.is_infant() && !self.may_be_empty;
        if has_lost_log {
            self.vouching.revoke(env);
        }
        has_lost_log
    }

    /// The same for the roster of a snapshot that it is sent.
    pub(super) fn hear_of_snapshots_roster(&mut self, roster: &Roster, env: &mut Env) {
        let is_voter = roster.voters.iter().any(|it| it.replica == self.id());
        if self.last_index() == 0 && is_voter && self.is_infant() && !self.may_be_empty {
            self.vouching.revoke(env);
        }
    }

    /// Whether every voter but a placeholder has acknowledged an entry to this leader, and so remembers something.
    pub fn have_all_started(&self) -> bool {
        let has_started = |voter: &wire::Member| self.matched(voter.replica) > GENESIS.index;
        self.roster.voters.iter().all(|voter| has_started(voter) || voter.is_placeholder_in(self.group))
    }

    /// Whether one of its group's first members may rightly be empty, for all that it knows.
    pub fn may_lack_first_member(&self) -> bool {
        match self.leads() {
            true => self.won_at <= Some(GENESIS.index) && !self.have_all_started(),
            false => self.hard_state().commit <= GENESIS.index,
        }
    }

    /// Keeps such a group's commits out of a message, until its roster is to change. Raft needs whoever holds one change to know
    /// that the one before is committed, or that replica could be elected by a roster that is two changes old.
    pub(super) fn conceal_early_commit(&self, message: &mut Message) {
        if self.conceals_commits() {
            message.commit = message.commit.min(GENESIS.index);
        }
    }

    /// A change of scribes relies on the same, but never comes so early. Only a group that has keys hires any, and it takes those
    /// only once all of its members have started. A winner whose log has an entry conceals nothing, since Raft takes that for a change.
    pub(super) fn conceals_commits(&self) -> bool {
        self.may_lack_first_member() && self.raw.raft.pending_conf_index <= GENESIS.index
    }
}
