//! Every limit and timeout of a node's timekeeping.

use std::time::Duration;

/// Dates are whole milliseconds, so two readings of one moment may differ by this much.
pub(super) const ROUNDING: Duration = Duration::from_millis(2);
/// Clocks that differ by no more than this *match*. A wall clock that moves further against the monotonic one has stepped.
pub(crate) const MAX_JITTER: Duration = Duration::from_millis(50);
/// Clocks that differ by no more than this *agree*.
pub(crate) const MAX_SKEW: Duration = Duration::from_secs(1);
/// A date may gain this much between two checks, if a clock of its node runs fast. Then entries wait for the next.
pub(super) const MAX_DRIFT: Duration = Duration::from_millis(200);
/// A check puts a date no further ahead of a clock that may be right, so that with its drift it still agrees with that.
pub(super) const MAX_LEAD: Duration = MAX_SKEW.saturating_sub(MAX_DRIFT).saturating_sub(MAX_JITTER);
/// A node has a turn at every tick. A longer span between two is a *gap*: either a pause, or a leap of its clocks.
pub(crate) const MAX_GAP: Duration = Duration::from_millis(250);
/// Entries wait for a check once a peer shows a time that is this far beyond their date. A date may be 200 ms before its call, and a
/// packet's delay hides some of that.
pub(super) const MAX_LAG: Duration = Duration::from_millis(190);
/// The slower of a machine's two clocks runs at most this many times too fast. A time daemon can speed them up by a tenth.
pub(super) const MAX_RATE: u32 = 4;
/// A sound clock loses no more than one part in so many. A time daemon allows for half of that.
pub(super) const DRIFT_SHARE: u32 = 1000;
/// Clocks that are behind the log after a restart are wrong, and nothing says for how long the nodes were off. Unless the store's
/// clock tells, a key that is up to this far ahead of the log may be right, so it waits and is not called early.
pub(super) const MAX_OUTAGE: Duration = Duration::from_mins(15);

/// The most clocks that one check compares, with the node's own.
pub(super) const MAX_PANEL: usize = 31;
/// A check waits no longer for the nodes that have not answered. A shard cannot work with a longer round trip.
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// A check that gets a slower answer begins again, once. Such an answer would match a count that has lost a whole gap.
pub(super) const MAX_ROUND_TRIP: Duration = MAX_GAP.saturating_sub(MAX_JITTER);
/// Once a quorum has answered, a new hold waits for the rest of a check for so many of its usual round trips, or else this long.
pub(super) const PATIENT_ROUND_TRIPS: u32 = 4;
pub(super) const MIN_PATIENCE: Duration = Duration::from_millis(5);
/// The least time between two checks that requests ask for, so that their number does not grow with the load. It is a busy node's
/// beat. Every new hold waits for a check, and a rush has enough holds to raise its p99. See journal/decisions/busy-loops.md.
pub(super) const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(3);
/// The same for looks at the fence.
pub(crate) const MIN_LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// In a larger cluster, a hold with a fresh key causes no look. So many could get the fence throttled, and so end its leases.
pub(crate) const MAX_NODES_THAT_LOOK: usize = 100;

/// The least time between a node's looks for requests. A cluster that looks for every hold so makes about 700 a second at most.
pub(crate) fn look_interval(nodes: usize) -> Duration {
    MIN_LOOK_INTERVAL * if nodes <= MAX_NODES_THAT_LOOK { nodes.div_ceil(7).max(1) as u32 } else { 1 }
}

/// The least time between two checks for which no request waits, and between two questions of one check to one node.
pub(super) const URGENT_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between the looks at the fence that follow new holds. Each costs about 2 ms of a core.
pub(super) const FOLLOW_UP_INTERVAL: Duration = Duration::from_millis(250);
/// The time between any other looks. Nothing else shows that every machine in reach was frozen with its clocks, so those go by
/// the old time for this long. In a large cluster, a scout's report stands for most of them.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the checks of a node whose leaders are opening or closing holds, or that finds no majority or no store.
pub(super) const BUSY_INTERVAL: Duration = Duration::from_secs(1);
/// The time between the checks of any other node.
pub(super) const IDLE_INTERVAL: Duration = Duration::from_secs(3);
/// A clock that is known to be ahead is remembered for this long, so that its next packet calls for no check.
pub(super) const OUTLIER_TIMEOUT: Duration = Duration::from_secs(60);
/// A reading of the store's clock has a vote for this long. An older one says more about the clocks that have carried it on.
pub(super) const VOTE_TTL: Duration = Duration::from_secs(2);
/// Most clocks date nothing once they are further than this from the store's. It may tell only whole seconds.
pub(crate) const MAX_UNWITNESSED: Duration = Duration::from_secs(3);

/// The kept time follows a step of most clocks once that has lasted so long. A bad time server is often mended sooner.
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(600);
/// A shorter step forward need last only for its own length, but for at least this, in which every hold gets a timer.
pub(super) const MIN_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest between two records of the kept time. It is as much as a key may be ahead anyway.
pub(super) const RECORD_INTERVAL: Duration = Duration::from_secs(10);
