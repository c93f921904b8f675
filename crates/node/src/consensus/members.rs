//! Who is in the group, what is known of each member, and how the roster changes.
//!
//! **Invariant:** Raft's configuration is the roster, which changes only when its entry is applied, one version at a time.

use std::time::Duration;

use ledger::Invalid;
use raft::eraftpb::{ConfChange, ConfChangeV2, Message, MessageType};
use wire::{Addr, ReplicaId, Roster};

use super::{
    Consensus, codec,
    state::{Heard, Lagging},
};
use crate::env::Env;

/// A voter that lacks this many committed entries is reported as missing. It is about a second's worth under load.
const MAX_ENTRIES_BEHIND: u64 = 512;

/// What a leader knows of one member's log.
pub(crate) struct Progress {
    /// Whether it has acknowledged anything to this leader.
    pub has_started: bool,
    /// The index of the last entry that it has acknowledged.
    pub matched: u64,
    /// Committed entries that the member does not have.
    pub entries_behind: u64,
    /// Committed entries that the member has, and has not applied yet.
    pub entries_unapplied: u64,
    /// The index of the next entry to send it: Raft's `nextIndex`.
    pub next: u64,
    /// Whether the next entry that it needs has been trimmed from the leader's memory.
    pub needs_snapshot: bool,
}

impl Consensus {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Whether this replica is in its roster, and would still know that roster after a power cut.
    pub fn keeps_roster(&self, env: &Env) -> bool {
        self.roster.member(self.id()).is_some() && env.wal.is_synced(self.roster_write)
    }

    pub fn addr_of(&self, replica: ReplicaId) -> Option<&Addr> {
        let listed = self.roster.member(replica).map(|member| &member.addr);
        listed.or_else(|| self.heard.get(&replica).map(|heard| &heard.from))
    }

    /// How long a member has been silent. The count restarts when this replica starts or wins an election.
    pub fn silence(&self, replica: ReplicaId, env: &Env) -> Duration {
        let heard = self.heard.get(&replica).map_or(self.since, |heard| heard.at.max(self.since));
        if replica == self.id() { Duration::ZERO } else { env.now - heard }
    }

    pub fn progress(&self, replica: ReplicaId) -> Progress {
        let raft = &self.raw.raft;
        let progress = raft.prs().get(replica.0).expect("Raft does not track a member of the roster");
        Progress {
            has_started: progress.matched > 0,
            matched: progress.matched,
            entries_behind: raft.raft_log.committed.saturating_sub(progress.matched),
            entries_unapplied: self.heard.get(&replica).map_or(0, |heard| heard.unapplied),
            next: progress.next_idx,
            needs_snapshot: progress.next_idx < raft.raft_log.first_index(),
        }
    }

    /// The last entry that a replica has synced for this leader. It is 0 for one that is no member.
    pub fn matched(&self, replica: ReplicaId) -> u64 {
        self.raw.raft.prs().get(replica.0).map_or(0, |progress| progress.matched)
    }

    /// Notes which members have entries to sync. One whose disk hangs still answers heartbeats, so only this shows it.
    pub(super) fn watch_members(&mut self, env: &Env) {
        let (raft, earlier) = (&self.raw.raft, std::mem::take(&mut self.lagging));
        let lagging = self.roster.members().map(|member| member.replica).filter_map(|member| {
            let &raft::Progress { matched, next_idx, .. } = raft.prs().get(member.0)?;
            let unchanged = earlier.iter().find(|it| (it.member, it.matched) == (member, matched));
            let since = unchanged.map_or(env.now, |it| it.since);
            let awaits_entries = matched < raft.raft_log.last_index() && next_idx >= raft.raft_log.first_index();
            awaits_entries.then_some(Lagging { member, matched, since })
        });
        self.lagging = lagging.collect();
    }

    /// How long a member has had entries to sync, and has synced none. The count restarts when this replica wins an
    /// election, and does not run while the member needs a snapshot.
    pub fn stall(&self, member: ReplicaId, env: &Env) -> Duration {
        let lagging = self.lagging.iter().find(|it| it.member == member);
        lagging.map_or(Duration::ZERO, |it| env.now - it.since.max(self.since))
    }

    /// Whether commits would have to wait for this voter, were another to stop. Only a leader can tell, and it judges
    /// its own disk too.
    pub fn misses(&self, voter: ReplicaId, env: &Env) -> bool {
        let is_behind = || {
            let Progress { has_started, entries_behind, needs_snapshot, .. } = self.progress(voter);
            needs_snapshot || has_started && entries_behind > MAX_ENTRIES_BEHIND
        };
        let wait = self.silence(voter, env).max(self.stall(voter, env));
        self.leads() && (wait.as_secs() >= 1 || voter != self.id() && is_behind())
    }

    /// Works out whose votes make an election unanimous. Most of a full roster will do, with any voter that its log adds to that.
    pub(super) fn review_electorate(&mut self, env: &Env) {
        let (least, size) = (usize::from(env.min_voters()), self.roster.voters.len());
        let is_most = size < least && 2 * size > env.full_voters().into();
        let voters = if is_most { self.last_roster().voters } else { Vec::new() };
        let added = voters.into_iter().filter(|it| !self.roster.voters.contains(it));
        self.vouching.newcomers = added.map(|it| it.replica.0).collect();
        self.vouching.full_size = if is_most { size } else { least };
    }

    /// Raft asks only the voters that it has applied. A newcomer that has rebooted would follow no winner that had not asked it too.
    pub(super) fn ask_newcomers(&self, messages: &mut Vec<Message>) {
        let is_ballot =
            |it: &&Message| matches!(it.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        if !self.vouching.newcomers.is_empty()
            && let Some(ballot) = messages.iter().rfind(is_ballot).cloned()
        {
            let unasked = self.vouching.newcomers.iter().filter(|&&it| it != ballot.to);
            messages.extend(unasked.map(|&to| Message { to, ..ballot.clone() }));
        }
    }

    /// Whether it is a founder that is still alone, and must not yet add a member. `replica::set::refounding` says why.
    pub fn awaits_claim(&self, env: &Env) -> bool {
        let is_alone = self.raw.raft.prs().is_singleton() && env.min_voters() > 1;
        is_alone && !env.is_founding_settled && self.last_roster().members().count() == 1
    }

    pub fn can_change_roster(&self) -> bool {
        self.can_propose() && !self.raw.raft.has_pending_conf()
    }

    /// Proposes the next roster. Unless either is joint, it may differ from the present one in one voter at most. This leader stays one.
    pub fn propose_roster(&mut self, roster: &Roster) {
        assert!(roster.voters.iter().any(|voter| voter.replica == self.id()), "a leader proposed its own demotion");
        assert!(!self.is_in_doubt() || self.is_doubt_deferred(), "a leader in doubt proposed a roster");
        assert!(self.keeps_crew(roster), "a roster was to drop a member of a recorded crew");
        // A machine that was restored with its memory may draw the id of a member again. Its next attempt draws another.
        if roster.learners.iter().any(|new| roster.members().filter(|it| it.replica == new.replica).count() > 1) {
            return;
        }
        // Raft looks only at whether the change ends a joint configuration. The roster says the rest.
        let contents = self.chain(&crate::env::wal::encode(roster), 0);
        let proposed = match self.roster.joint {
            Some(_) => self.raw.propose_conf_change(contents, ConfChangeV2::default()),
            None => self.raw.propose_conf_change(contents, ConfChange::default()),
        };
        proposed.expect("a roster was proposed while can_change_roster was false");
    }

    /// Applies a committed roster. Fails if no leader could have proposed it after the present one.
    pub fn apply_roster(&mut self, roster: Roster, env: &mut Env) -> Result<(), Invalid> {
        let follows = self.roster.version.checked_add(1) == Some(roster.version) && roster.is_well_formed();
        let changes = codec::conf_changes(&self.roster, &roster);
        if !follows
            || changes.is_empty()
            || changes.iter().any(|change| self.within_backing(|raw| raw.apply_conf_change(change)).is_err())
            || !self.raft_has(&roster)
        {
            return Err(Invalid("a roster does not follow from the one before"));
        }
        let old = std::mem::replace(&mut self.roster, roster);
        self.forget_boots_of_leavers();
        self.note_leavers(&old);
        let new = &self.roster;
        let added = new.learners.iter().filter(|learner| old.member(learner.replica).is_none());
        self.heard.retain(|&replica, _| new.member(replica).is_some());
        self.heard.extend(
            added.map(|member| (member.replica, Heard { from: member.addr.clone(), at: env.now, unapplied: 0 })),
        );

        // The previous leader proposed a roster that demotes this one. Raft would go on leading, and panic at the next
        // commit.
        if self.leads() && !self.raw.raft.promotable() {
            let term = self.term();
            self.raw.raft.become_follower(term, raft::INVALID_ID);
        }
        // Log the commit index now. Otherwise a power cut could bring back a roster with a voter that has left, and
        // every unanimous election would wait for that voter.
        self.write(Vec::new(), env);
        self.roster_write = self.last_write;
        Ok(())
    }
}
