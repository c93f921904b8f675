//! Decides whether a *survivor*, a replica that has outlasted its group's majority, is *complete*: whether its log holds every
//! entry that the group has committed. Nothing else decides that.
//!
//! **Invariant:** a replica that passes is complete, unless it is an old copy, or its group was overruled and no news of that has reached it.
//!
//! Each commit is on every voter, on all three scribes, on a recorded crew, or under a log mark, and the newest mark covers all earlier
//! ones. So a voter has everything if it holds the tips of the newest mark and of one sound scribe, and belongs to each open crew.
//! The commit of a roster is no exception, so its log also shows whether it is still a voter.
//! Any new way to commit without a voter must leave a trace that is checked here.

use ledger::{ArchiveMark, Command};
use wire::{Incomplete, LogMark, Page, Rebuilt, Roster};

use crate::{
    context::rebuilds::Rebuilds,
    env::Env,
    group::{Change, Group},
};

/// What the replica knows against itself. `gossiped` is the latest roster of its group that its node has heard of.
pub(crate) fn check_alone(group: &Group, gossiped: Option<&Roster>) -> Result<(), Incomplete> {
    let (consensus, roster) = (&group.consensus, group.consensus.last_roster());
    // While a voter joins, entries after the one that adds it may still be committed by the roster before.
    let is_needed = roster.old_voters().iter().any(|voter| voter.replica == consensus.id());
    let lacks_roster = gossiped.is_some_and(|it| it.version > roster.version);
    if group.shard.is_outdated() || consensus.has_forked() {
        Err(Incomplete::Outdated)
    } else if consensus.is_old_copy() {
        Err(Incomplete::OldCopy)
    } else if consensus.is_overruled() {
        Err(Incomplete::Overruled)
    } else if consensus.has_broken_log() && !consensus.is_vouched() {
        // Only an election, or an operator who accepts that loss, has vouched for such a log.
        Err(Incomplete::BrokenLog)
    } else if consensus.last_index() == 0 || !is_needed {
        Err(Incomplete::NoVoter)
    } else if lacks_roster {
        Err(Incomplete::Late)
    } else {
        Ok(())
    }
}

/// `newest` must have been read after the others' last commit. If it was not, the survivor fails to store its successor.
pub(crate) fn check_log_mark(group: &Group, newest: Option<&LogMark>) -> Result<(), Incomplete> {
    let consensus = &group.consensus;
    match newest {
        Some(mark) if !consensus.holds(mark.tip) => Err(Incomplete::Late),
        Some(mark) if consensus.open_among(&mark.crews).any(|crew| !crew.has(consensus.id())) => Err(Incomplete::Out),
        _ => Ok(()),
    }
}

/// `pages` are those of the scribes that have answered, of which there must be one. Two of them include a sound one. One alone does on
/// the operator's word.
pub(crate) fn check_scribes(group: &Group, pages: &[Page]) -> Result<(), Incomplete> {
    let covered = pages.iter().filter(|page| group.consensus.covers(page.tip)).count();
    if covered >= pages.len().clamp(1, 2) { Ok(()) } else { Err(Incomplete::Late) }
}

/// A leader that neither this replica, the archive nor a scribe knows of can have served only on an operator's word. `marked` is the
/// latest term of the newest log mark and the scribes, and `gossiped` the latest that its node has heard of.
pub(crate) fn check_terms(group: &Group, marked: u64, gossiped: u64) -> Result<(), Incomplete> {
    if gossiped <= marked.max(group.consensus.term()) { Ok(()) } else { Err(Incomplete::Overruled) }
}

/// Exposes an old copy before it shuts out the latest folders. Entries that it has not applied may raise its keys' numbers, or move
/// the keys. Only the comparison that every leader in doubt makes can then tell.
pub(crate) fn check_archive_marks(group: &Group, marks: &[ArchiveMark]) -> Result<(), Incomplete> {
    let may_catch_up = |change| match change {
        Ok(Change::Batch(batch)) => {
            batch.commands.iter().any(|it| matches!(it, Command::Mark(_) | Command::Handoff(_)))
        }
        _ => false,
    };
    let is_behind = marks.iter().any(|&mark| group.shard.is_behind(mark))
        && !group.consensus.iter_after(group.applied.index).map(|entry| Change::of(&entry)).any(may_catch_up);
    // Scribes leave no log mark, so this is the first sign of a survivor that was only late.
    let reason = if group.consensus.scribes().is_empty() { Incomplete::OldCopy } else { Incomplete::Late };
    if is_behind { Err(reason) } else { Ok(()) }
}

/// A survivor leaves a joint roster, and so gets a majority without the lost voters, only once that roster's tip has been recorded.
/// An earlier tip would not do, since a copy of the survivor might hold that and still have the old voters.
pub(crate) fn awaits_record(group: &mut Group, rebuilds: &mut Rebuilds, env: &mut Env) -> bool {
    if !group.consensus.is_overruled() && awaits_record_of_bypass(group, rebuilds, env) {
        return group.consensus.roster().joint.is_some();
    }
    let consensus = &group.consensus;
    let is_due = consensus.leads_alone() && consensus.roster().joint.is_some() && consensus.can_change_roster();
    is_due && !rebuilds.record(Rebuilt { group: group.id, tip: consensus.tip_at(group.applied.index) }, env)
}

/// The same for a survivor whose log had the end of that change already. Call it before each review of its backing.
pub(crate) fn record_first_entry(group: &mut Group, rebuilds: &mut Rebuilds, env: &mut Env) {
    if group
        .consensus
        .unrecorded_first_entry()
        .is_some_and(|tip| rebuilds.record(Rebuilt { group: group.id, tip }, env))
    {
        group.consensus.note_record_of_first_entry();
    }
}

/// The same for a leader that has [bypassed](crate::consensus::crew) a crew. It must have passed its comparison with the archive.
pub(crate) fn awaits_record_of_bypass(group: &mut Group, rebuilds: &mut Rebuilds, env: &mut Env) -> bool {
    group.consensus.record_bypass(|tip| rebuilds.record(Rebuilt { group: group.id, tip }, env))
}
