//! Where a node's time goes, by kind of work, so that its driver can say what a slow turn was doing.
//!
//! **Invariant:** nothing in the node reads what is kept here. The stopwatch is lent by the driver, and a node that is
//! given none, as in the simulator, reads no clock.

use std::time::{Duration, Instant};

use strum::{EnumCount, IntoStaticStr, VariantArray};

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Work {
    /// Timers, gossip, and the node's own calls.
    Timers,
    Payees,
    Raft,
    /// Applying entries that hold no step of a handoff.
    Apply,
    /// Applying entries that do.
    Handoff,
    /// What a leader does between entries, except archiving.
    Lead,
    Archive,
    Snapshot,
    /// Freeing the records of a range that has left.
    Free,
    /// Statements, and lists of shards, nodes or replicas.
    Readers,
}

/// What has been measured since the driver last asked.
#[derive(Clone, Copy, Debug, Default)]
pub struct Profile {
    /// Indexed by [`Work`].
    spent: [Duration; Work::COUNT],
    /// The longest time from proposing an entry to applying it.
    pub slowest_commit: Duration,
}

impl Profile {
    /// The name of each kind of work, and the time spent on it.
    pub fn spent(&self) -> impl Iterator<Item = (&'static str, Duration)> {
        Work::VARIANTS.iter().map(<&str>::from).zip(self.spent)
    }
}

#[derive(Default)]
pub(crate) struct Profiler {
    /// The driver's clock, and its last reading.
    stopwatch: Option<(fn() -> Instant, Instant)>,
    profile: Profile,
}

impl Profiler {
    pub fn new(clock: fn() -> Instant) -> Profiler {
        Profiler { stopwatch: Some((clock, clock())), profile: Profile::default() }
    }

    /// Leaves out the time since the last charge, which was the driver's.
    pub fn resume(&mut self) {
        self.lap();
    }

    /// Puts the time since the last charge down to this work.
    pub fn charge(&mut self, work: Work) {
        let lap = self.lap();
        self.profile.spent[work as usize] += lap;
    }

    pub fn committed(&mut self, took: Duration) {
        self.profile.slowest_commit = self.profile.slowest_commit.max(took);
    }

    pub fn take(&mut self) -> Profile {
        std::mem::take(&mut self.profile)
    }

    fn lap(&mut self) -> Duration {
        let Some((clock, last)) = &mut self.stopwatch else { return Duration::ZERO };
        let before = std::mem::replace(last, clock());
        *last - before
    }
}
