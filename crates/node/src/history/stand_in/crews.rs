//! Records the [crew](crate::consensus::crew) that the [`muster`](super::muster) asks for, and drops it again.
//!
//! **Invariant:** each mark carries its predecessor's crews forward, until its tip covers all that they can ever commit. At most one
//! of them is of its own term.

use wire::{Crew, ReplicaId, Tip};

use super::StandIn;
use crate::{consensus::Consensus, env::Env, group::Group, history::timeouts::MEMBER_TIMEOUT};

impl StandIn {
    pub(super) fn crews(&self) -> &[Crew] {
        self.newest().map_or(&[], |mark| &mark.crews)
    }

    /// The crew of this term that is on record. There is never a second.
    pub(super) fn own_crew(&self) -> Option<&Crew> {
        self.crews().iter().find(|crew| crew.term == self.term)
    }

    /// Recalls a crew that is no longer the right one. Gives the members of the crew that the next mark should record.
    pub(super) fn review_crew(
        &mut self,
        is_mark_due: bool,
        is_archive_failing: bool,
        group: &mut Group,
        env: &mut Env,
    ) -> Option<Vec<ReplicaId>> {
        let crews = self.latest.iter().flatten().next().map_or(&[][..], |mark| &mark.crews);
        self.muster.review(crews, group, env);
        group.consensus.review_bypass(crews);
        let recorded = self.own_crew().into_iter().chain(&self.proposed);
        group.consensus.note_recorded(recorded.flat_map(|crew| crew.members.iter().copied()));
        if let Some(crew) = self.own_crew() {
            // Only a mark can finish a recall, so a crew that works is kept for as long as the archive is away.
            let is_kept =
                group.consensus.crew().is_some_and(|it| is_archive_failing || self.muster.is_served_by(it, group));
            let consensus = &mut group.consensus;
            if !is_kept && !consensus.has_recalled(crew.number) && consensus.can_propose() {
                consensus.recall(crew.number);
            }
            if !consensus.has_disbanded(crew, consensus.last_offerable()) {
                return None;
            }
        }
        let consensus = &group.consensus;
        let is_plain = !consensus.is_in_doubt() && !consensus.is_overruled() && !consensus.leads_alone();
        let is_needed = is_mark_due || !consensus.do_scribes_serve(env);
        if is_plain && is_needed && self.ruined.is_none() {
            self.muster.crew_to_record(is_mark_due, group, env)
        } else {
            None
        }
    }

    /// Whether a crew that does not commit is, or may come to be, on record, and the next mark would see to that.
    pub(super) fn must_drop_crew(&self, group: &Group) -> bool {
        let consensus = &group.consensus;
        self.proposed.is_some()
            || self.own_crew().is_some_and(|crew| consensus.has_disbanded(crew, consensus.last_offerable()))
    }

    /// Whether this leader could go on with a mark, were it not for a crew that its voters do not meet.
    pub(super) fn lacks_crew(&self, group: &Group) -> bool {
        let consensus = &group.consensus;
        let commit = consensus.hard_state().commit;
        match self.crews() {
            [] => false,
            crews if consensus.is_victory_withheld() => {
                !consensus.has_archives_vote() && !consensus.do_endorsers_meet(crews)
            }
            crews => {
                let on_quorum = consensus.last_on_quorum();
                on_quorum > commit && consensus.last_markable(crews, on_quorum) <= commit
            }
        }
    }

    /// Whether a leader that lacks its crew should step down. One in office frees the calls that it holds. And a member that has
    /// rebooted, or has no log, endorses only by its vote.
    pub(super) fn needs_election(&self, group: &Group, env: &Env) -> bool {
        let is_back = |&member: &ReplicaId| group.consensus.silence(member, env) < MEMBER_TIMEOUT;
        !group.consensus.is_victory_withheld() || self.awaited_crew(group, env).iter().any(is_back)
    }

    /// The members of open crews that this winner has long been waiting for. One that lacks its scribes waits for every voter.
    pub fn awaited_crew(&self, group: &Group, env: &Env) -> Vec<ReplicaId> {
        let consensus = &group.consensus;
        let members = match () {
            _ if !consensus.is_victory_withheld() || !self.is_stalled(env) => Vec::new(),
            _ if consensus.lacks_scribes() => consensus.roster().voters.iter().map(|it| it.replica).collect(),
            _ if !self.lacks_crew(group) => Vec::new(),
            _ => consensus.open_among(self.crews()).flat_map(|crew| crew.members.iter().copied()).collect(),
        };
        members.into_iter().filter(|&member| !consensus.endorses(member)).collect()
    }

    /// Whether this replica leads, and its successor would need a crew that does without this voter.
    pub fn has_recorded_as_out(&self, voter: ReplicaId, group: &Group) -> bool {
        let mut crews = self.crews().iter().chain(&self.proposed);
        group.consensus.leads() && crews.any(|crew| crew.is_open_after(group.applied.term) && !crew.has(voter))
    }

    /// Those of the mark with this number and tip: the ones that it must carry forward, and a new one if there are `members`.
    pub(super) fn next_crews(
        &mut self,
        number: u64,
        tip: Tip,
        members: Option<Vec<ReplicaId>>,
        consensus: &Consensus,
    ) -> Vec<Crew> {
        let voters = consensus.roster().old_voters().len() as u8;
        let new = members.map(|members| Crew { term: self.term, number, members, voters });
        let is_carried = |crew: &&Crew| {
            (crew.is_open_after(tip.term) || consensus.has_bypassed(crew))
                && !consensus.has_disbanded(crew, tip.index)
                && (crew.term == self.term || new.as_ref().is_none_or(|new| !new.covers(crew)))
        };
        let mut crews = Vec::from_iter(self.crews().iter().filter(is_carried).cloned());
        if let Some(new) = new {
            assert!(crews.iter().all(|crew| crew.term < new.term), "a second crew was to be recorded in one term");
            crews.push(self.proposed.insert(new).clone());
        }
        crews
    }
}
