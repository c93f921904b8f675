//! A reverted leader may leave the longest log on one voter, and a rival of it on a majority. If one of those has rebooted, only the
//! longest can win every vote, and only the others can be endorsed. So its holder *concedes*: it votes for their shorter logs.
//!
//! **Invariant:** such a vote drops no entry, and is no endorsement, since it says where this log ends. Its winner needs the scribes or
//! the archive, just as if this replica were away.

use raft::eraftpb::{Message, MessageType};
use wire::ReplicaId;

use super::{Consensus, Position, state::Outvoted};

impl Consensus {
    /// This voter's log ends here, and differs from this winner's. An overruled one may have committed with no trace in the archive.
    pub(super) fn note_rival(&mut self, voter: ReplicaId, end: Position) {
        self.backing.rivals.insert(voter, end);
        let is_outvoted = self.roster.is_quorum(|it| self.backing.rivals.contains_key(&it));
        if is_outvoted && self.is_victory_withheld() && !self.is_overruled() {
            let (mut rivals, is_in_doubt) = (self.backing.rivals.clone(), self.is_in_doubt());
            rivals.retain(|id, theirs| {
                !is_in_doubt
                    || theirs.term == self.log_end().term
                    || self.vouching.plain_voters(&self.raw.raft).any(|it| it == id.0)
            });
            self.holdout.outvoted = Some(Outvoted { own: self.tip_at(self.last_index()), rivals, is_in_doubt });
        }
    }

    /// The majority that it has last won against, if its log has not changed since, and it would concede to any of them.
    pub(super) fn outvoted(&self) -> Option<&Outvoted> {
        self.holdout.outvoted.as_ref().filter(|it| !it.rivals.is_empty() && it.own == self.tip_at(self.last_index()))
    }

    /// Has Raft take such a candidate's log for as long as this one. Old copies that have run on their own may outnumber the latest
    /// folder. But they have terms of their own. So a winner in doubt concedes only to a voter that is vouched for outright, or whose log
    /// ends in the same term as its own. That one's commits must include its own, and agree with them unless they are of that term.
    pub(super) fn concede_to(&self, ballot: &mut Message) {
        let is_ballot = matches!(ballot.msg_type, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote);
        let Some(outvoted) = self.outvoted().filter(|_| is_ballot) else { return };
        let (log, end) = (&self.raw.raft.raft_log, Position { index: ballot.index, term: ballot.log_term });
        // The term is 0 by now unless the digests agree.
        let shares_commits = ballot.commit_term > 0
            && ballot.commit >= log.committed
            && log.match_term(ballot.commit, ballot.commit_term);
        let has_committed_rival =
            ballot.commit > log.committed && end.term == log.last_term() && log.match_term(ballot.commit, end.term);
        let may_concede = shares_commits || has_committed_rival || !outvoted.is_in_doubt;
        if outvoted.rivals.get(&ReplicaId(ballot.from)) == Some(&end) && may_concede {
            Position { index: ballot.index, term: ballot.log_term } = self.log_end();
        }
    }
}
