//! Each replica remembers the other voters' latest boots, and so gives away an old copy that a witness has vouched for.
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
//! Whoever speaks may be an old copy, and may have booted more often than the latest folder. So **what a replica hears only adds
//! to what it knows**: it keeps and passes on every boot, in whatever order and from whomever it learns of them. A boot gives way
//! only to one that [exposes every folder that it would](supersedes), which takes an election or the same boot's word.
//!
//! A replica that the group has removed takes no part in its elections, so it may know of a boot that one of them has made
//! harmless. Its messages therefore neither tell of a boot nor number one.

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use wire::{Boot, LatestBoot, Member, PeerMessage, RaftMessage, ReplicaId, Roster};

use super::{Consensus, state::Flaw};
use crate::env::{Env, wal::Record};

/// Whether `earlier` can be forgotten by whoever knows of `later`.
///
/// A replica numbers a boot above all of its own that it knows of, and again whenever it hears of another. By the time it is
/// elected it has heard all that its voters know. So a folder that knows of an elected boot has made up for every boot up to
/// that number, and any other folder is exposed by the elected one.
fn supersedes(later: &LatestBoot, earlier: &LatestBoot) -> bool {
    later.replica == earlier.replica
        && (later.number, later.is_elected) > (earlier.number, earlier.is_elected)
        && (later.is_elected || later.boot == earlier.boot && !earlier.is_elected)
}

/// Whether a folder that knows these boots of its own has no news in `heard`. It may have lost only the note of its election.
fn accounts_for(known: &[LatestBoot], heard: &LatestBoot) -> bool {
    let is_same = |it: &LatestBoot| (it.replica, it.boot) == (heard.replica, heard.boot) && it.number >= heard.number;
    known.iter().any(|it| is_same(it) || supersedes(it, heard))
}

fn has_left(member: &LatestBoot, roster: &Roster) -> bool {
    roster.version > member.roster && roster.member(member.replica).is_none()
}

impl Consensus {
    pub fn is_old_copy(&self) -> bool {
        self.boots.flaw == Flaw::OldCopy
    }

    /// Whether it may have lost an acknowledged write with a broken record, which another voter may still have.
    /// It is false of a known [old copy](Consensus::is_old_copy), which is worse.
    pub fn has_broken_log(&self) -> bool {
        self.boots.flaw == Flaw::BrokenLog && self.roster.voters.iter().any(|voter| voter.replica != self.id())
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
        let is_old = heard.iter().any(|it| it.replica == self.id() && !accounts_for(&self.boots.latest, it));
        if is_old {
            // This is logged first, so that no copy of the folder knows of the boot without knowing that it lacked it.
            self.admit_to_being_old(env);
        }
        for &boot in heard {
            if boot.replica == self.id() || !has_left(&boot, &self.roster) {
                self.note_boot(boot, env);
            }
        }
        if is_old {
            self.number_present_boot(env);
        }
    }

    /// Vouches provisionally for a replica that [is due](Consensus::is_due_vouching) it. Every voter now knows of its present
    /// boot, so nobody has any more use for its earlier ones.
    pub fn vouch_by_election(&mut self, env: &mut Env) {
        self.vouch();
        if let Some(own) = self.own_latest_boot() {
            self.note_boot(LatestBoot { is_elected: true, ..own }, env);
        }
    }

    /// It starts another run even if it was unvouched, so that no election in which it has voted under its last number can
    /// vouch for it under the next.
    pub(super) fn admit_to_being_old(&mut self, env: &mut Env) {
        self.boots.flaw = Flaw::OldCopy;
        env.wal.append(&Record::OldCopy(self.id()));
        self.unvouch(env);
    }

    pub fn unvouch(&mut self, env: &mut Env) {
        self.vouching.revoke(env);
        self.step_down_to(self.term());
    }

    /// Makes sure that whatever a replica that started unvouched says from now on names its present boot.
    pub(super) fn announce_boot(&mut self, env: &mut Env) {
        if !self.is_vouched_outright() && self.own_latest_boot().is_none_or(|own| own.boot != env.identity.boot) {
            self.number_present_boot(env);
        }
    }

    fn own_latest_boot(&self) -> Option<LatestBoot> {
        self.latest_boot(self.id())
    }

    fn latest_boot(&self, replica: ReplicaId) -> Option<LatestBoot> {
        self.boots.latest.iter().copied().filter(|it| it.replica == replica).max_by_key(|it| it.number)
    }

    /// The roster names only the boot in which a member was made, and it may have outlasted power cuts since.
    pub fn last_known_boot(&self, member: &Member) -> Boot {
        self.latest_boot(member.replica).map_or(member.boot, |latest| latest.boot)
    }

    fn number_present_boot(&mut self, env: &mut Env) {
        let number = self.own_latest_boot().map_or(0, |own| own.number).saturating_add(1);
        let (replica, boot, roster) = (self.id(), env.identity.boot, self.roster.version);
        self.note_boot(LatestBoot { replica, boot, number, roster, is_elected: false }, env);
    }

    /// Adds a boot to those that are known, if it is news. No vote or acknowledgement leaves before this is synced.
    fn note_boot(&mut self, boot: LatestBoot, env: &mut Env) {
        let known = &self.boots.latest;
        if !known.iter().any(|it| *it == boot || supersedes(it, &boot)) {
            let latest: Arc<[_]> = known.iter().copied().filter(|it| !supersedes(&boot, it)).chain([boot]).collect();
            self.boots.latest = latest.clone();
            self.last_write = env.wal.append(&Record::Boots { replica: self.id(), latest });
        }
    }

    pub(super) fn forget_boots_of_leavers(&mut self) {
        let is_kept = |it: &LatestBoot| it.replica == self.id() || !has_left(it, &self.roster);
        self.boots.latest = self.boots.latest.iter().copied().filter(is_kept).collect();
    }

    /// The records that a checkpoint writes for these.
    pub fn restate_boots(&self) -> impl Iterator<Item = Record> + use<> {
        let (replica, latest) = (self.id(), self.boots.latest.clone());
        let boots = (!latest.is_empty()).then_some(Record::Boots { replica, latest });
        boots.into_iter().chain(self.is_old_copy().then_some(Record::OldCopy(replica)))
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
