//! What a leader and its voters tell each other, so that no call waits for more requests to the archive than it must.
//!
//! A leader tells of the newest mark, so that a successor can write the next one without a reading. A voter tells if its node is
//! stopping, so that it is recorded as out while it still acknowledges.
//!
//! **Invariant:** hearsay never counts as a reading. It may be stale, and the write that follows it then fails.

use wire::{Crew, LogMark, PeerMessage, ReplicaId};

use super::{StandIn, State};
use crate::{env::Env, group::Group};

impl StandIn {
    /// Whether this replica's leader would have to wait for the archive, if its node stopped now.
    pub fn awaits_relief(&self, group: &Group) -> bool {
        let (consensus, voters) = (&group.consensus, &group.consensus.roster().voters);
        let relieves = |crew: &Crew| crew.term == consensus.term() && !crew.has(consensus.id());
        voters.len() > 2
            && voters.iter().any(|voter| voter.replica == consensus.id())
            && consensus.is_vouched()
            && !consensus.has_scribes()
            && !self.crews().iter().any(relieves)
    }

    /// A leader tells its voters of the newest mark, and a follower tells its leader if its node is stopping.
    pub fn tick(&mut self, is_stopping: bool, group: &Group, env: &mut Env) {
        let consensus = &group.consensus;
        let Some(leader) = consensus.leader() else { return };
        if let Some(office) = group.office().filter(|it| it.term == self.term && consensus.has_entry_of_term()) {
            let has_others = consensus.roster().voters.len() > 1;
            if has_others && self.latest.is_none() && self.read_at.is_none() {
                self.begin_reading(office, env);
            }
            self.tell_voters(group, env);
        } else if let Some(addr) = consensus.addr_of(leader).filter(|_| is_stopping && !consensus.leads()) {
            env.output.send(addr, PeerMessage::Stopping { from: consensus.id(), to: leader });
        }
    }

    fn tell_voters(&mut self, group: &Group, env: &mut Env) {
        let Some(latest) = self.latest.as_ref().filter(|_| self.ruined.is_none()) else { return };
        let consensus = &group.consensus;
        for voter in consensus.roster().voters.iter().filter(|it| it.replica != consensus.id()) {
            if consensus.is_cut_off(voter.replica) || !group.is_responsive(voter, env) {
                // It may restart, and forget.
                self.told.retain(|&told| told != voter.replica);
            } else if !self.told.contains(&voter.replica) {
                self.told.push(voter.replica);
                env.output
                    .send(&voter.addr, PeerMessage::Marked { to: voter.replica, mark: latest.clone().map(Box::new) });
            }
        }
    }

    pub fn hear_of_mark(&mut self, mark: Option<&LogMark>) {
        let number = |mark: Option<&LogMark>| mark.map(|it| it.number);
        if self.latest.is_none() || number(mark) > number(self.newest()) {
            self.latest = Some(mark.cloned());
            if matches!(self.state, State::Known) {
                self.state = State::Unread;
            }
        }
    }

    pub fn hear_of_stop(&mut self, voter: ReplicaId, env: &Env) {
        self.muster.hear_of_stop(voter, env);
    }
}
