//! Limits on how fast the simulated hardware works. A cluster has none unless its shape or a fault gives it some.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Capacity {
    /// The time that a node's thread spends on each packet that it sends: one for each node or client in a turn.
    pub packet_cost: Duration,
    /// The time that it spends on each frame from a client. With this set, frames wait in their sockets to be read.
    pub frame_cost: Duration,
    /// The time that it spends on each record that a replica adds to its history.
    pub record_cost: Duration,
    /// The time that it takes each of two nodes to connect, if they have not spoken for 30 s. A node makes one connection at a time.
    pub connect_cost: Duration,
    /// Bytes a second, from each node or client to each other.
    pub link_bandwidth: Option<u64>,
    /// Bytes a second, shared by the reads and writes of all nodes.
    pub archive_bandwidth: Option<u64>,
}

/// Carries one thing at a time, in the order given.
#[derive(Clone, Copy, Default)]
pub struct Pipe {
    free_at: Duration,
}

impl Pipe {
    /// Returns when the last of these bytes has gone through.
    pub fn carry(&mut self, now: Duration, bytes: u64, bandwidth: u64) -> Duration {
        self.free_at = self.free_at.max(now) + Duration::from_nanos(bytes * 1_000_000_000 / bandwidth);
        self.free_at
    }

    pub fn busy_until(self, time: Duration) -> Pipe {
        Pipe { free_at: self.free_at.max(time) }
    }
}

/// A process that is stopped for the first part of every period.
#[derive(Clone, Copy)]
pub struct Stutter {
    stopped: Duration,
    phase: Duration,
}

impl Stutter {
    const PERIOD: Duration = Duration::from_millis(100);

    /// Nodes stop out of step with each other.
    pub fn new(node: usize, stopped_ms: u64) -> Stutter {
        Stutter { stopped: Duration::from_millis(stopped_ms), phase: Duration::from_millis(37 * node as u64) }
    }

    pub fn stopped_share(self) -> f32 {
        self.stopped.div_duration_f32(Self::PERIOD)
    }

    /// The first time from `due` on at which it runs.
    pub fn defer(self, due: Duration) -> Duration {
        let into_period = (due.saturating_add(self.phase).as_nanos() % Self::PERIOD.as_nanos()) as u64;
        due.saturating_add(self.stopped.saturating_sub(Duration::from_nanos(into_period)))
    }
}
