//! The one time line of a drill. Its zero is the start of the load.

use std::time::{Duration, SystemTime};

use check::Time;
use ledger::Timestamp;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Reads the machine's monotonic clock, which unlike an `Instant` can be handed to another process. So all the
/// processes of one machine agree exactly on the order of what they see.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    zero: Duration,
    start: SystemTime,
}

impl Clock {
    /// `start` may be in the future.
    pub fn starting(start: SystemTime) -> Clock {
        let zero = match start.duration_since(SystemTime::now()) {
            Ok(ahead) => monotonic() + ahead,
            Err(past) => monotonic().saturating_sub(past.duration()),
        };
        Clock { zero, start }
    }

    /// Zero until the start.
    pub fn elapsed(self) -> Duration {
        monotonic().saturating_sub(self.zero)
    }

    pub fn now(self) -> Time {
        self.elapsed().into()
    }

    /// How long it is until `time`.
    pub fn until(self, time: Duration) -> Duration {
        (self.zero + time).saturating_sub(monotonic())
    }

    pub fn start(self) -> SystemTime {
        self.start
    }
}

pub fn date(wall: SystemTime) -> Timestamp {
    Timestamp(0).plus(wall.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

pub fn seconds(time: Time) -> f64 {
    time.0 as f64 / 1e6
}

/// What this process has used.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is never negative")
}

fn monotonic() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is never negative")
}
