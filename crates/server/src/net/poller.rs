//! Waits for a thread's sockets, and measures the thread's utilization and how long events wait for it.

use std::{
    io::{self, ErrorKind},
    time::{Duration, Instant},
};

use mio::{Events, Poll, Registry};

/// Passes are at least this far apart. Waking a sleeping thread costs the sender as much as serving its request
/// costs here, and a thread that is only resting between passes needs no waking.
const PASS_INTERVAL: Duration = Duration::from_micros(200);

const BUSY_WINDOW: Duration = Duration::from_millis(500);

pub struct Poller {
    poll: Poll,
    events: Events,
    pass_began: Instant,
    window_began: Instant,
    idle: Duration,
    waited: Duration,
}

impl Poller {
    pub fn new(poll: Poll) -> Poller {
        let now = Instant::now();
        let (idle, waited) = Default::default();
        Poller { poll, events: Events::with_capacity(4096), pass_began: now, window_began: now, idle, waited }
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn events(&self) -> &Events {
        &self.events
    }

    /// How long this pass's events may have waited for the thread. The kernel does not say when they came. If the
    /// thread had no time to sleep, they came during its last pass; if it overslept, it was kept from running.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// Waits for events, for about `limit` at most. Twice a second, returns the share of time spent not waiting.
    pub fn wait(&mut self, limit: Duration) -> io::Result<Option<f32>> {
        let before = Instant::now();
        let worked = before - self.pass_began;
        let rest = PASS_INTERVAL.saturating_sub(worked).min(limit);
        std::thread::sleep(rest);
        match self.poll.poll(&mut self.events, Some(limit - rest)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => self.pass_began = Instant::now(),
        }
        let slept = self.pass_began - before;
        self.waited = worked.saturating_sub(slept) + slept.saturating_sub(limit);
        self.idle += slept;
        let window = self.pass_began - self.window_began;
        Ok((window >= BUSY_WINDOW).then(|| {
            self.window_began = self.pass_began;
            (1.0 - std::mem::take(&mut self.idle).div_duration_f32(window)).max(0.0)
        }))
    }
}
