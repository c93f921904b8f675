//! Each replica remembers its fellows' latest boots, and so gives away an old copy that a witness has vouched for.
//!
//! **Invariant:** once a replica has been vouched for by an election in a later boot, no folder from an earlier one
//! counts in another election as vouched for.
//!
//! A witness cannot always see that its disk, or a clone of it, has run elsewhere. But there the replica started
//! unvouched, and took part only through a unanimous election. It names its new boot in its pre-vote, or in its own request
//! for votes. Every request passes on all that the candidate knows, so every voter has it on disk before it votes. A leader
//! tells those who join later. Whoever the old folder then asks for a vote, or is asked by, tells it of a boot that it does
//! not know, before anything is counted. That proves that it has forgotten something. It is unvouched from then on, and no
//! operator can trust it.
//!
//! An old folder may have booted more often than the latest one. So a replica names every boot since its last election, its
//! fellows pass on all of them, and whoever remembers another boot under one of those numbers has the same proof.
//!
//! A replica that the group has removed takes no part in its elections, so it may know of a boot that one of them has made
//! harmless. Its messages therefore neither tell of a boot nor number one.

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use wire::{Boot, Format, LatestBoot, PeerMessage, RaftMessage, ReplicaId, Roster};

use super::Consensus;
use crate::env::{Env, wal::Record};

/// Stands for two boots with one number. It is a rival to both, so whichever copy runs hears of that before an election
/// vouches for it, and not afterwards.
const CONTESTED: Boot = Boot(u64::MAX);

/// What a replica knows of its own boots and its fellows'.
#[derive(Clone, Default)]
pub(crate) struct Boots {
    /// Of its own it keeps, in order, the one in which an election last vouched for it or it was last found to be old, and all
    /// since. Of each fellow that has ever started unvouched, it keeps those that were named with the latest.
    pub latest: Arc<[LatestBoot]>,
    /// Whether a fellow has shown this replica to be an old copy, and it has not been vouched for since.
    pub is_old_copy: bool,
    /// Whether a boot has dropped a broken record from the end of the log, and this replica has not been vouched for since.
    /// The disk remembers that, so it is not logged.
    pub has_broken_log: bool,
    /// The number of the boot that it named in the unanimous election which vouched for it. This is not logged.
    pub elected: Option<u64>,
}

fn latest_of(boots: &[LatestBoot], replica: ReplicaId) -> Option<LatestBoot> {
    boots.iter().copied().rfind(|it| it.replica == replica)
}

fn has_left(member: &LatestBoot, roster: &Roster) -> bool {
    roster.version > member.roster && roster.member(member.replica).is_none()
}

impl Consensus {
    pub fn is_old_copy(&self) -> bool {
        self.boots.is_old_copy
    }

    /// Whether it may have lost an acknowledged write with a broken record, which another voter may still have.
    pub fn has_broken_log(&self) -> bool {
        self.boots.has_broken_log && self.roster.voters.iter().any(|voter| voter.replica != self.id())
    }

    /// Whether the sender is outside the roster and behind this replica, as one is that has slept through its own removal. A new
    /// member may look the same. But Raft refuses such a message, so nothing is counted without the boots that came with it.
    pub(super) fn is_from_leaver(&self, message: &Message) -> bool {
        let raft = &self.raw.raft;
        let is_request = matches!(message.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        (message.term < raft.term || is_request && !raft.raft_log.is_up_to_date(message.index, message.log_term))
            && self.roster.member(ReplicaId(message.from)).is_none()
    }

    /// Takes in what the sender of a message knows. Call it before Raft sees the message.
    pub(super) fn hear_boots(&mut self, heard: &[LatestBoot], env: &mut Env) {
        for &theirs in heard.iter().filter(|&it| latest_of(heard, it.replica) == Some(*it)) {
            let known = latest_of(&self.boots.latest, theirs.replica);
            let is_later = known.is_none_or(|known| theirs.number > known.number);
            // Two copies of one folder give their next boots the same number.
            let rivals =
                |a: &LatestBoot, b: &LatestBoot| (a.replica, a.number) == (b.replica, b.number) && a.boot != b.boot;
            let named = heard.iter().copied().filter(|it| it.replica == theirs.replica);
            let is_rival = named.clone().any(|named| self.boots.latest.iter().any(|known| rivals(&named, known)));
            let is_uncontested = |known: LatestBoot| known.number == theirs.number && known.boot != CONTESTED;
            let next_number = theirs.number.max(known.map_or(0, |known| known.number)).saturating_add(1);
            if theirs.replica == self.id() && is_rival && self.boots.elected == Some(theirs.number) {
                // Every voter knew of this boot, and would have made a rival that came to an election take a later number.
                // So the rival is the old copy. A new number keeps fellows that have heard of it from accusing this one again.
                self.note_boot(self.own_boot(next_number, env), env);
            } else if theirs.replica == self.id() && (is_later || is_rival) {
                self.admit_to_being_old(next_number, env);
            } else if is_rival && (is_later || known.is_some_and(is_uncontested)) {
                self.note_boot(LatestBoot { boot: CONTESTED, ..theirs }, env);
            } else if is_later && !has_left(&theirs, &self.roster) {
                let others = self.boots.latest.iter().copied().filter(|it| it.replica != theirs.replica);
                self.log_boots(others.chain(named).collect(), env);
            }
        }
    }

    /// Vouches provisionally for a replica that [is due](Consensus::is_due_vouching) it. Every voter now knows of its present
    /// boot, so it has no more use for its earlier ones.
    pub fn vouch_by_election(&mut self, env: &mut Env) {
        self.vouch();
        let own = latest_of(&self.boots.latest, self.id());
        // A known old copy may have taken another number since it voted.
        self.boots.elected = own.filter(|_| !self.boots.is_old_copy).map(|own| own.number);
        if let Some(own) = own.filter(|own| self.boots.latest.iter().any(|it| it.replica == own.replica && it != own)) {
            self.note_boot(own, env);
        }
    }

    fn admit_to_being_old(&mut self, next_number: u64, env: &mut Env) {
        self.boots.is_old_copy = true;
        env.wal.append(&Record::OldCopy(self.id()));
        if self.vouching.is_vouched() {
            self.vouching.revoke(env);
            let term = self.term();
            self.raw.raft.become_follower(term, raft::INVALID_ID);
        }
        self.note_boot(self.own_boot(next_number, env), env);
    }

    /// Makes sure that whatever a replica that started unvouched says from now on names its present boot. It goes on naming
    /// its earlier ones, or an old copy could count past the boot that its fellows remember, and pass for its successor.
    pub(super) fn announce_boot(&mut self, env: &mut Env) {
        if !self.is_vouched_outright() && env.format >= Format::REPAIRS {
            let own = latest_of(&self.boots.latest, self.id());
            if own.is_none_or(|own| own.boot != env.identity.boot) {
                let present = self.own_boot(own.map_or(0, |own| own.number).saturating_add(1), env);
                self.log_boots(self.boots.latest.iter().copied().chain([present]).collect(), env);
            }
        }
    }

    fn own_boot(&self, number: u64, env: &Env) -> LatestBoot {
        LatestBoot { replica: self.id(), boot: env.identity.boot, number, roster: self.roster.version }
    }

    /// Puts this in the place of every boot that is known of its replica.
    fn note_boot(&mut self, latest: LatestBoot, env: &mut Env) {
        let others = self.boots.latest.iter().filter(|it| it.replica != latest.replica);
        self.log_boots(others.copied().chain([latest]).collect(), env);
    }

    /// No vote or acknowledgement leaves before this is synced.
    fn log_boots(&mut self, latest: Arc<[LatestBoot]>, env: &mut Env) {
        self.boots.latest = latest.clone();
        self.last_write = env.wal.append(&Record::Boots { replica: self.id(), latest });
    }

    pub(super) fn forget_boots_of_leavers(&mut self) {
        let is_kept = |it: &LatestBoot| it.replica == self.id() || !has_left(it, &self.roster);
        self.boots.latest = self.boots.latest.iter().copied().filter(is_kept).collect();
    }

    /// The records that a checkpoint writes for these.
    pub fn restate_boots(&self) -> impl Iterator<Item = Record> + use<> {
        let (replica, Boots { latest, is_old_copy, .. }) = (self.id(), self.boots.clone());
        let boots = (!latest.is_empty()).then_some(Record::Boots { replica, latest });
        boots.into_iter().chain(is_old_copy.then_some(Record::OldCopy(replica)))
    }

    /// Adds the boots to any message but a follower's answer to its leader, which needs none.
    pub(super) fn with_boots(&self, kind: MessageType, message: RaftMessage) -> PeerMessage {
        let is_answer = matches!(kind, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse);
        if is_answer || self.boots.latest.is_empty() {
            PeerMessage::Raft(message)
        } else {
            PeerMessage::RaftWithBoots(message, self.boots.latest.clone())
        }
    }
}
