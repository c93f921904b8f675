//! How fast a handoff copies. No answer depends on it, and every wait does.
//!
//! A parcel holds the thread of each replica that packs or imports it, and the payments of all of that node's shards
//! wait behind it. So parcels stay small, and only a few are under way: when nodes are busy the copy slows, and their
//! turns stay short. The exception is a shard that is overloaded, whose payments the copy itself must throttle.

use std::time::Duration;

use ledger::Handoff;

use super::repair::is_responsive;
use crate::{context::Context, replica::Group};

/// The pause between parcels. A split races the load; a merge only saves machines.
const SPLIT_INTERVAL: Duration = Duration::from_millis(1);
const MERGE_INTERVAL: Duration = Duration::from_millis(1);
/// Parcels that may be asked for before the oldest is imported.
const WINDOW: u64 = 8;
/// A payment adds about six to what is left to copy, so the copy gains on any load.
const RECORDS_PER_COMMAND: u64 = 12;
/// With this share of its open requests in one shard, a node is overloaded. Its waits are lost until the shard has
/// split, so the copy then gets half of its time. A smaller share would turn any short stall into an overload.
const OVERLOADED_SHARE: usize = 2;
const RECORDS_PER_COMMAND_OVERLOADED: u64 = 96;
const MAX_PARCEL_SLICES: u64 = 32;

/// A voter that is this many entries behind is catching up. One that is further behind is not waited for.
const CATCHING_UP: std::ops::Range<u64> = 8..512;

pub(super) struct Pace {
    interval: Duration,
    next_parcel: Duration,
    commands_at_parcel: u64,
}

/// What holds a copy back.
pub(super) struct Pressure {
    /// Parcels asked for, and not known to be imported.
    pub parcels: u64,
    /// Whether both groups [keep up](keeps_up).
    pub keep_up: bool,
    /// The giver's commands and reads that are not applied yet.
    pub open_requests: usize,
}

impl Pace {
    pub fn new(handoff: Handoff, group: &Group, cx: &Context) -> Pace {
        let interval = if handoff.is_split() { SPLIT_INTERVAL } else { MERGE_INTERVAL };
        Pace { interval, next_parcel: cx.now, commands_at_parcel: group.commands }
    }

    /// The number of records for the next parcel, if it is time for one.
    pub fn next(&mut self, pressure: Pressure, group: &Group, cx: &mut Context) -> Option<u32> {
        let window = if pressure.keep_up { WINDOW } else { 1 };
        if pressure.parcels >= window || !cx.is_due(self.next_parcel) {
            return None;
        }
        self.next_parcel = cx.now + self.interval;
        cx.wake_by(self.next_parcel);
        let limits = &cx.config.limits;
        let is_overloaded = pressure.open_requests > limits.open_requests / OVERLOADED_SHARE;
        let per_command = if is_overloaded { RECORDS_PER_COMMAND_OVERLOADED } else { RECORDS_PER_COMMAND };
        let commands = group.commands - std::mem::replace(&mut self.commands_at_parcel, group.commands);
        let slice = u64::from(limits.slice_records);
        Some((4 * slice + commands * per_command).min(slice * MAX_PARCEL_SLICES) as u32)
    }
}

/// Whether every voter that can has applied all but the last few entries, so that losing one would cost no wait.
pub(super) fn keeps_up(group: &Group, cx: &Context) -> bool {
    let consensus = &group.consensus;
    !consensus.roster().voters.iter().any(|voter| {
        let progress = consensus.progress(voter.replica);
        is_responsive(voter, group, cx) && CATCHING_UP.contains(&(progress.entries_behind + progress.entries_unapplied))
    })
}
