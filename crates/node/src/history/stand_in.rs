//! Lets the archive stand in for a voter that is away.
//!
//! A payment on two disks of three is lost if one of those machines is reverted to a snapshot, and then elects the third. So a leader
//! applies and answers a command when *every* voter has it. If one is late, the leader commits a mark and stores it. That voter is then
//! *excused* until it has caught up with the mark. An [election](super::accession) that lacks a vote reads the marks.
//!
//! **Invariant:** while the archive answers in time, every voter has each confirmed command, or else has not acknowledged a stored
//! mark. The one exception is a leader whose voters keep being late. It withholds nothing, so its marks follow its answers.

use std::time::Duration;

use ledger::{ArchiveMark, Command, Step};
use placement::Peers as _;
use wire::{Member, ReplicaId};

use super::{
    rollback::RollbackCheck,
    timeouts::{ERRATIC_VOTER_TIMEOUT, LATENESS_MEMORY, SILENT_VOTER_TIMEOUT, STAND_IN_TIMEOUT, VOTER_TIMEOUT},
};
use crate::{
    ArchiveTask, cluster::peers::Peers, context::archive::Archive, env::Env, group::Group,
    payments::proposals::Proposals, time::Clock,
};

/// Voters that have been late this often in a row are *erratic*. To wait for them would slow every payment.
const MAX_TIMES_LATE: u32 = 3;

/// What a stand-in borrows from its node for one turn.
pub(crate) struct StandInContext<'a> {
    pub env: &'a mut Env,
    pub archive: &'a Archive,
    pub clock: &'a Clock,
    pub peers: &'a Peers,
}

#[derive(Default)]
pub(crate) struct StandIn {
    /// A committed entry that not every awaited voter has. One is timed at once.
    probe: Option<Probe>,
    /// How often a voter has been late in a row, and when last.
    times_late: u32,
    last_late: Duration,
    /// The last voter to say that it does not follow.
    pub refuser: Option<ReplicaId>,
    /// The mark that is being made, and since when.
    attempt: Option<(Stage, Duration)>,
}

struct Probe {
    index: u64,
    since: Duration,
    is_late: bool,
}

#[derive(Clone, Copy)]
enum Stage {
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
    pub fn advance(
        &mut self,
        rollback: &mut RollbackCheck,
        proposals: &mut Proposals,
        group: &mut Group,
        cx: &mut StandInContext,
    ) {
        let Some(matched) = self.find_absentee(group, cx) else { return self.attempt = None };
        let (stage, since) = self.attempt.get_or_insert_with(|| {
            // This leader may itself have been reverted since that voter last answered, and a mark of its own would hide that.
            if matched > 0 {
                rollback.repeat();
            }
            (Stage::Comparing, cx.env.now)
        });
        let mut is_hopeless = cx.archive.is_failing() || cx.env.is_due(*since + STAND_IN_TIMEOUT);
        match *stage {
            _ if is_hopeless => {}
            Stage::Comparing => match group.shard.next_mark(group.consensus.term()) {
                Some(mark) if rollback.objection(group).is_none() && !proposals.has_in_flight(may_end_service) => {
                    rollback.tick(group, cx.env);
                    if rollback.has_passed(&group.shard) && group.consensus.can_propose() {
                        let index = proposals.propose_now(Command::Mark(mark), group, cx.clock, cx.env);
                        *stage = Stage::Committing(mark, index);
                    }
                }
                _ => is_hopeless = true,
            },
            // It may not have been applied, but nothing before it in the log can make the shard refuse it.
            Stage::Committing(mark, index) if group.consensus.hard_state().commit >= index => {
                cx.env.use_archive(ArchiveTask::WriteMark { mark, idle_term: None });
                *stage = Stage::Storing(mark, index);
            }
            Stage::Committing(..) | Stage::Storing(..) => {}
        }
        if is_hopeless {
            self.excuse_voters_below(matched + 1, group);
        }
    }

    /// How far the log of a voter reaches that has been awaited for too long. Of several, the furthest.
    fn find_absentee(&mut self, group: &mut Group, cx: &mut StandInContext) -> Option<u64> {
        let (consensus, now) = (&mut group.consensus, cx.env.now);
        let (shared, committed) = (consensus.last_shared(), consensus.hard_state().commit);
        self.probe.take_if(|probe| probe.index <= shared);
        if shared < committed {
            let probe = self.probe.get_or_insert(Probe { index: committed, since: now, is_late: false });
            if !probe.is_late && cx.env.is_due(probe.since + VOTER_TIMEOUT) {
                (probe.is_late, self.times_late, self.last_late) = (true, self.times_late.saturating_add(1), now);
            }
        }
        if now > self.last_late + LATENESS_MEMORY {
            self.times_late = 0;
        }
        let is_slow = |voter: &Member| cx.peers.report(&voter.addr).is_some_and(|it| it.condition.is_slow());
        let is_erratic = self.times_late >= MAX_TIMES_LATE || consensus.awaited_voters().any(|(it, _)| is_slow(it));
        consensus.withhold_commands(!is_erratic);

        let timeout = if is_erratic { ERRATIC_VOTER_TIMEOUT } else { VOTER_TIMEOUT };
        let overdue = self.probe.as_ref().filter(|probe| cx.env.is_due(probe.since + timeout)).map_or(0, |it| it.index);
        let absentees = consensus.awaited_voters().filter(|&(voter, matched)| {
            matched < overdue
                || self.refuser == Some(voter.replica)
                || consensus.silence(voter.replica, cx.env) >= SILENT_VOTER_TIMEOUT
        });
        absentees.map(|(_, matched)| matched).max()
    }

    pub fn mark_stored(&mut self, stored: ArchiveMark, group: &mut Group) {
        if let Some((Stage::Storing(mark, index), _)) = self.attempt
            && mark == stored
        {
            self.excuse_voters_below(index, group);
        }
    }

    fn excuse_voters_below(&mut self, index: u64, group: &mut Group) {
        group.consensus.excuse_voters_below(index);
        (self.attempt, self.refuser) = (None, None);
    }
}
