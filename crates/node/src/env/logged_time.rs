//! What one run of a node tells the next about the time.

use std::time::Duration;

use ledger::Timestamp;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoggedTime {
    /// It has passed, whatever the clocks say after a restart.
    pub time: Timestamp,
    /// How far the store's clock was ahead of the node's. So much of what it shows later is no outage.
    pub store_lead: Duration,
    pub uptime: Option<LoggedUptime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoggedUptime {
    pub boot: u64,
    pub uptime: Duration,
    pub gaps: Gaps,
}

/// The most that the kept time has left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gaps {
    pub all: Duration,
    /// The part of that which it may still be carried over.
    pub stops: Duration,
}

ledger::extensible! {
    /// The node's stopwatch, and what its machine's clocks showed at that reading.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    pub struct LoggedReading {
        pub reading: ledger::Reading,
        pub wall: Timestamp,
        pub uptime: Duration,
        pub boot: Option<u64>,
        /// What it had seen at the first of the jumps in `jumped_lately`.
        pub lately_began: ledger::Millis,
    }
}
