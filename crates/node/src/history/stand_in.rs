//! Lets the archive stand in for a voter that is away.
//!
//! A payment on two disks of three is lost if one of those machines is reverted to a snapshot, and then elects the third. So a leader
//! applies and answers a command when *every* voter has it. If one is late, the leader commits a mark and stores it, and then goes on
//! without that voter until it has caught up with the mark. An [election](super::accession) that lacks a vote reads the marks.
//!
//! **Invariant:** while the archive answers in time, every voter has each confirmed command, or else has not acknowledged a stored
//! mark. To lose the command, a snapshot or the laggard must therefore hold the shard's latest mark.

use ledger::{ArchiveMark, Command, Step};

use super::{
    rollback::RollbackCheck,
    timeouts::{STAND_IN_TIMEOUT, VOTER_TIMEOUT},
};
use crate::{
    ArchiveTask, context::archive::Archive, env::Env, group::Group, payments::proposals::Proposals, time::Clock,
};

#[derive(Clone, Copy)]
pub(crate) enum StandIn {
    Unneeded,
    /// The marks are being read. This leader may itself have been reverted, and a mark of its own would hide that.
    Comparing,
    /// The mark has been proposed, at this index.
    Committing(ArchiveMark, u64),
    Storing(ArchiveMark, u64),
}

/// Whether the shard may cease to serve some of its keys at this command, and so refuse a later mark.
pub(super) fn may_end_service(command: &Command) -> bool {
    match command {
        Command::Handoff(step) => matches!(**step, Step::Seal(_)),
        other => matches!(other, Command::Compare(_)),
    }
}

impl StandIn {
    pub fn new(group: &mut Group) -> StandIn {
        if !crate::ex("off") {
            group.consensus.excuse_voters_below(0);
        }
        StandIn::Unneeded
    }

    pub fn advance(
        &mut self,
        rollback: &mut RollbackCheck,
        proposals: &mut Proposals,
        group: &mut Group,
        archive: &Archive,
        clock: &Clock,
        env: &mut Env,
    ) {
        let Some(since) = group.consensus.withheld_since() else { return *self = StandIn::Unneeded };
        let (committed, has_lost_a_voter) = (group.consensus.hard_state().commit, group.consensus.has_lost_a_voter());
        if let StandIn::Unneeded = self {
            // A voter that has been away since the election has had the time that the marks took to read.
            if has_lost_a_voter && !crate::ex("always") && !crate::ex("batch") {
                if !env.is_due(since + VOTER_TIMEOUT) {
                    return;
                }
                rollback.repeat();
            }
            *self = StandIn::Comparing;
        }
        let mut is_hopeless = archive.is_failing() || env.is_due(since + STAND_IN_TIMEOUT);
        match *self {
            StandIn::Comparing => match group.shard.next_mark(group.consensus.term()) {
                Some(mark) if rollback.objection(group).is_none() && !proposals.has_in_flight(may_end_service) => {
                    rollback.tick(group, env);
                    if rollback.has_passed(&group.shard) && group.consensus.can_propose() && !is_hopeless {
                        *self = StandIn::Committing(mark, proposals.propose_now(Command::Mark(mark), group, clock, env));
                    }
                }
                _ => is_hopeless = true,
            },
            // It cannot be applied yet, but nothing before it in the log can make the shard refuse it.
            StandIn::Committing(mark, index) if committed >= index => {
                env.use_archive(ArchiveTask::WriteMark { mark, idle_term: None });
                *self = StandIn::Storing(mark, index);
            }
            _ => {}
        }
        if is_hopeless {
            self.go_on_without_voters_below(committed, group);
        }
    }

    pub fn mark_stored(&mut self, stored: ArchiveMark, group: &mut Group) {
        if let StandIn::Storing(mark, index) = *self
            && mark == stored
        {
            self.go_on_without_voters_below(index, group);
        }
    }

    fn go_on_without_voters_below(&mut self, index: u64, group: &mut Group) {
        group.consensus.excuse_voters_below(index);
        *self = StandIn::Unneeded;
    }
}
