//! Writes a node's notes to standard error. Each line has an `event` to search by, and each decision a `why`.
//!
//! What an operator would ask about afterwards is at `info`. The steps in between are at `debug`.

use ledger::Handoff;
use tracing::{debug, field, info, warn};
use wire::{Member, Note, Stage};

pub fn log(note: &Note) {
    match note {
        Note::Decided { group, shard, reason } => {
            let (what, why) = reason.split_once(": ").unzip();
            info!(event = "decided", shard = shard.map(field::debug), ?group, why, "{}", what.unwrap_or(reason));
        }
        &Note::Handoff { handoff, stage } => log_handoff(handoff, stage),
        Note::Leads { group, marker, term, unanimous } => {
            let (shard, unanimous) = (marker.map(|marker| field::debug(marker.prefix)), unanimous.then_some(true));
            info!(event = "leads", shard, ?group, term, unanimous, "this node leads");
        }
        Note::Roster { group, roster } => {
            let (voters, learners) = (names(&roster.voters), Some(names(&roster.learners)).filter(|it| !it.is_empty()));
            info!(event = "roster", ?group, voters, learners, "the group has changed");
        }
        Note::Created { group, replica } => info!(event = "created", ?group, ?replica, "a replica begins here"),
        Note::Dropped { group, replica } => info!(event = "dropped", ?group, ?replica, "a replica here has ended"),
        Note::Crew { group, out } if out.is_empty() => {
            info!(event = "taken_back", ?group, "every replica counts again")
        }
        Note::Crew { group, out } => {
            info!(event = "recorded_out", ?group, nodes = out.join(","), "the other replicas commit by themselves")
        }
        Note::Vouched { group, replica } => info!(event = "vouched", ?group, ?replica, "a replica here may vote"),
        Note::Restored { group, replica } => {
            info!(event = "restored", ?group, ?replica, "a replica here has taken its leader's snapshot")
        }
        Note::HeadStart { group, replica, matches: true } => {
            info!(
                event = "head_start",
                ?group,
                ?replica,
                "this folder's shard and the entries since match the leader's"
            )
        }
        Note::HeadStart { group, replica, matches: false } => warn!(
            event = "head_start_differs",
            ?group,
            ?replica,
            "this folder's shard is no earlier state of the leader's, so the shard is copied afresh"
        ),
        Note::ClocksTied(true) => warn!(
            event = "clocks_tied",
            "the clocks in reach differ, counting that of the fence's store, and nothing tells which is right; new transfers \
             wait until the wrong one is set or another node is up"
        ),
        Note::ClocksTied(false) => info!(event = "clocks_untied", "the time is known again, and transfers go on"),
        Note::BackedUp { name, trouble: None } => info!(event = "backed_up", %name, "the backup is complete"),
        Note::BackedUp { name, trouble: Some(why) } => {
            warn!(event = "backup_failed", %name, why, "the backup is given up")
        }
        Note::Halted => warn!(
            event = "halted",
            "a salvage has ended this cluster; keep this node running until `pennyrail salvage` has printed a backup's name"
        ),
        Note::Checkpointed => debug!(event = "checkpointed", "the older log is deleted"),
    }
}

fn log_handoff(handoff: Handoff, stage: Stage) {
    let (shard, group, moving) = (handoff.giver.prefix, handoff.giver.group, handoff.moving());
    let kind = if handoff.is_split() { "split" } else { "merge" };
    match stage {
        Stage::Released => info!(event = kind, ?shard, ?group, ?moving, "the {kind} is done"),
        Stage::Aborted => info!(event = "aborted", ?shard, ?group, ?moving, "the {kind} is aborted"),
        _ => debug!(event = "handoff", ?shard, ?group, ?moving, ?stage, "the {kind} goes on"),
    }
}

fn names(members: &[Member]) -> String {
    Vec::from_iter(members.iter().map(|member| &*member.name)).join(",")
}
