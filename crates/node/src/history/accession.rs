//! Lets the archive vote in the place of a voter that has not.
//!
//! A voter whose machine was reverted to a snapshot may help to elect a laggard. But whatever was confirmed without that laggard
//! came after a [stand-in's](super::stand_in) mark. So a winner that lacks a vote reads the marks before it takes office.
//!
//! **Invariant:** a winner renounces only if its log lacks a stored mark, and so a committed entry. No sound election has such a
//! winner. It has written and sent nothing by then, so the log has not forked, and the shard goes on when a replica with the mark returns.

use std::time::Duration;

use ledger::{ArchiveMark, Command};

use super::{rollback::RollbackCheck, stand_in::may_end_service, timeouts::ACCESSION_TIMEOUT};
use crate::{
    context::archive::Archive,
    env::Env,
    group::{Change, Group},
};

#[derive(Default)]
pub(crate) struct Accession {
    /// The last term that this replica has won, and when.
    term: u64,
    since: Duration,
    /// The leader goes on with it, so that the marks are read only once.
    pub rollback: RollbackCheck,
}

impl Accession {
    pub fn review(&mut self, group: &mut Group, archive: &Archive, env: &mut Env) {
        let consensus = &group.consensus;
        if consensus.leads() && consensus.term() != self.term {
            *self = Accession { term: consensus.term(), since: env.now, rollback: RollbackCheck::default() };
            group.consensus.review_victory();
            // Old folders that a power cut or an operator has let vote are judged through their log.
            let is_judged_later = group.consensus.is_in_doubt() || group.consensus.is_overruled();
            if group.shard.served().is_some() && !group.shard.is_outdated() && !is_judged_later {
                self.rollback.begin_before_leading(group, env);
                group.consensus.withhold_victory(true, env);
            }
        }
        if group.consensus.is_victory_withheld()
            && (group.consensus.has_every_vote() || archive.is_failing() || env.is_due(self.since + ACCESSION_TIMEOUT))
        {
            group.consensus.withhold_victory(false, env);
        }
    }

    /// `marks` is None if they could not be read.
    pub fn marks_read(&mut self, marks: Option<&[ArchiveMark]>, group: &mut Group, env: &Env) {
        self.rollback.read_before_leading(marks, &group.shard, env);
        if !group.consensus.is_victory_withheld() {
            return;
        }
        match marks.unwrap_or_default().iter().any(|&mark| log_lacks(mark, group)) {
            true => group.consensus.renounce_victory(),
            false => group.consensus.withhold_victory(false, env),
        }
    }
}

/// Whether the shard is sure to be behind the mark when it has applied its whole log.
fn log_lacks(mark: ArchiveMark, group: &Group) -> bool {
    let may_settle = |command: &Command| {
        may_end_service(command) || matches!(command, Command::Mark(own) if own.number >= mark.number)
    };
    let mut unapplied = group.consensus.iter_after(group.applied.index).map(|entry| Change::of(&entry));
    group.shard.is_behind(mark)
        && !unapplied.any(|change| matches!(change, Ok(Change::Batch(batch)) if batch.commands.iter().any(may_settle)))
}
