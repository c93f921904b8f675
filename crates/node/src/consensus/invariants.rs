//! Asserts what the other files of this folder promise, before each of Raft's outputs is acted on. A node that has broken one of
//! them stops, since the others can do without it.

use std::collections::BTreeSet;

use raft::StateRole;

use super::{Consensus, codec};

impl Consensus {
    pub(super) fn assert_invariants(&self) {
        let (raft, log) = (&self.raw.raft, &self.raw.raft.raft_log);
        self.assert_commit_was_granted();
        if let Some(backing) = self.backing().filter(|_| self.is_victory_withheld()) {
            assert_eq!(log.last_index(), backing.won_with.index, "a winner wrote an entry before it was endorsed");
        }
        if self.is_contradicted() {
            let is_aloof = raft.state == StateRole::Follower && self.leader().is_none();
            assert!(is_aloof, "a contradicted replica follows, campaigns or leads");
        }
    }

    /// Raft commits by itself, in more calls than one would think, and each must go through `within_backing`.
    pub(super) fn assert_commit_was_granted(&self) {
        let committed = self.raw.raft.raft_log.committed;
        let granted = self.backing().map_or(committed, |it| it.granted);
        assert!(committed <= granted, "a leader committed entry {committed}, whose backing was never checked");
    }

    /// A sole voter needs no vote.
    pub(super) fn assert_victory_is_sound(&self) {
        let is_sound = self.is_vouched() || self.won_unanimously() || self.raw.raft.prs().is_singleton();
        assert!(is_sound, "an unvouched replica won without every vote");
        assert!(!self.leads_alone(), "a survivor won another term before it had resigned");
    }

    /// A roster comes from the log, so one that Raft's changes cannot reach stops the node with a message, and no panic.
    pub(super) fn raft_has(&self, roster: &wire::Roster) -> bool {
        let (actual, wanted) = (self.raw.raft.prs().conf().to_conf_state(), codec::conf_state(roster));
        let sets = |it: raft::eraftpb::ConfState| [it.voters, it.voters_outgoing, it.learners].map(BTreeSet::from_iter);
        sets(actual) == sets(wanted)
    }
}
