//! How fast a handoff copies. No answer depends on it, and every wait does.
//!
//! A parcel holds the thread of each replica that packs or imports it, and the payments of all of that node's shards
//! wait behind it. A parcel's round trip goes through both logs, and so meets the same queues as those payments do.
//! The copy takes only what time the nodes can spare, by shrinking its parcels whenever that trip grows. But it always
//! does so much for each of the giver's payments and credits that it gains on them. A copy that races a steep rise of
//! the load does not yield, since the waits would be far longer if it lost. And a sealed range that must be copied
//! again is not paced at all, since nobody serves it meanwhile.

use std::{ops::Range, time::Duration};

use ledger::Handoff;

use crate::env::Env;

/// The pause between parcels. A split races the load; a merge only saves machines.
const SPLIT_INTERVAL: Duration = Duration::from_millis(1);
const MERGE_INTERVAL: Duration = Duration::from_millis(3);
/// Parcels that may be asked for before the oldest is imported.
const WINDOW: u64 = 8;
const SHARES: u64 = 32;
const MIN_SHARES: u64 = 8;
/// A hurried copy has large parcels, as on a slow network it is the window that limits it. On a fast one, this pause
/// keeps it to about a sixth of the giver's thread.
const URGENT_SHARES: u64 = 64;
const URGENT_INTERVAL: Duration = Duration::from_millis(3);
/// How much longer a trip may take than half again the shortest.
const QUEUEING: Duration = Duration::from_millis(5);
/// A payment adds about six to what is left to copy, and a credit three. The larger of these two covers both.
const RECORDS_PER_COMMAND: u64 = 24;
const RECORDS_PER_CREDIT: u64 = 6;
/// With this share of its open requests in one shard, a node is overloaded. Its waits are lost until the shard has
/// split, so the copy then gets half of its time. A smaller share would turn any short stall into an overload.
const OVERLOADED_SHARE: usize = 2;
const RECORDS_PER_COMMAND_OVERLOADED: u64 = 96;
const MAX_PARCEL_SLICES: u64 = 32;
/// A window of these keeps both groups busy, and yet leaves their nodes time for heartbeats.
const SEALED_PARCEL_SLICES: u32 = 8;

pub(crate) struct CopyPacer {
    interval: Duration,
    next_parcel: Duration,
    commands_at_parcel: u64,
    credits_at_parcel: Option<u64>,
    is_urgent: bool,
    /// The size of a parcel, in [`SHARES`] of a slice.
    shares: u64,
    /// The parcel that is being timed, and when it was asked for.
    timed: Option<(u64, Duration)>,
    shortest_trip: Duration,
}

/// What holds a copy back.
pub(crate) struct Pressure {
    /// The numbers of the parcels that were asked for, and are not known to be imported.
    pub parcels: Range<u64>,
    pub is_sealed: bool,
    /// Whether the voters of both groups have applied nearly all that is committed.
    pub keep_up: bool,
    /// The giver's commands and reads that are not applied yet.
    pub open_requests: usize,
    /// A running count of the commands that the giver has applied.
    pub commands: u64,
    /// A count of the receipts that the giver has been sent.
    pub credits: u64,
}

impl CopyPacer {
    pub fn new(handoff: Handoff, commands: u64, now: Duration) -> CopyPacer {
        CopyPacer {
            interval: if handoff.is_split() { SPLIT_INTERVAL } else { MERGE_INTERVAL },
            next_parcel: now,
            commands_at_parcel: commands,
            credits_at_parcel: None,
            is_urgent: false,
            shares: MIN_SHARES,
            timed: None,
            shortest_trip: Duration::MAX,
        }
    }

    /// The number of records for the next parcel, if it is time for one.
    pub fn next(&mut self, pressure: Pressure, env: &mut Env) -> Option<u32> {
        if pressure.is_sealed {
            let has_room = pressure.parcels.end < pressure.parcels.start + WINDOW;
            return has_room.then_some(env.config.limits.slice_records * SEALED_PARCEL_SLICES);
        }
        if let Some((_, asked)) = self.timed.take_if(|(number, _)| *number < pressure.parcels.start) {
            self.adjust(env.now - asked);
        }
        // On a slow network a voter is always some entries behind, and a race that waited for it lost half its speed.
        let window = if pressure.keep_up || self.is_urgent { WINDOW } else { 1 };
        if pressure.parcels.end >= pressure.parcels.start + window || !env.is_due(self.next_parcel) {
            return None;
        }
        self.timed.get_or_insert((pressure.parcels.end, env.now));
        let (shares, interval) =
            if self.is_urgent { (URGENT_SHARES, URGENT_INTERVAL) } else { (self.shares, self.interval) };
        self.next_parcel = env.now + interval;
        env.wake_by(self.next_parcel);

        let limits = &env.config.limits;
        let is_overloaded = pressure.open_requests > limits.open_requests / OVERLOADED_SHARE;
        let per_command = if is_overloaded { RECORDS_PER_COMMAND_OVERLOADED } else { RECORDS_PER_COMMAND };
        let commands = pressure.commands - std::mem::replace(&mut self.commands_at_parcel, pressure.commands);
        let slice = u64::from(limits.slice_records);
        let credits = pressure.credits - self.credits_at_parcel.replace(pressure.credits).unwrap_or(pressure.credits);
        let records = (slice * shares).div_ceil(SHARES).max(commands * per_command).max(credits * RECORDS_PER_CREDIT);
        Some(records.min(slice * MAX_PARCEL_SLICES) as u32)
    }

    fn adjust(&mut self, trip: Duration) {
        self.shortest_trip = self.shortest_trip.min(trip);
        let is_queueing = trip > self.shortest_trip * 3 / 2 + QUEUEING;
        self.shares = if is_queueing { self.shares * 3 / 4 } else { self.shares + 1 }.clamp(MIN_SHARES, SHARES);
    }

    pub fn make_urgent(&mut self) {
        self.is_urgent = true;
    }

    pub fn rest(&mut self, until: Duration) {
        self.next_parcel = until;
    }
}
