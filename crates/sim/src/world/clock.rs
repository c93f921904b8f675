//! A machine's two clocks, either of which may be wrong.

use std::time::Duration;

use ledger::Timestamp;
use node::Now;

/// The true date at which every run begins.
pub const DAWN: Timestamp = Timestamp(1_800_000_000_000);

#[derive(Clone, Copy, Default)]
pub struct Clock {
    /// The true time of the last change, and what the clock read then.
    set_at: Duration,
    read: Duration,
    /// As a percentage of the true rate.
    rate: u32,
    skew_ms: i64,
    /// The time for which the machine was frozen, which none of its clocks has counted.
    missed: Duration,
    /// What freezes have taken from the uptime, and what leaps have added. Unlike the rest, these outlast the process.
    uptime_lost: Duration,
    pub uptime_gained: Duration,
    pub boot: u64,
    /// The time for which the kernel's timer had run at the last change, and the leaps that have fired it.
    ticked: Duration,
    leaps: u32,
}

/// As Linux rounds the timer of [`Now::chimes`].
const CHIME_MS: u128 = 1024;
/// A clock that runs faster than this percentage of the true rate does so by leaps.
const MAX_TICKING_RATE: u32 = 400;

impl Clock {
    /// The clocks of a new process on this machine.
    pub fn start(&self, now: Duration) -> Clock {
        Clock { set_at: now, read: Duration::ZERO, rate: 100, missed: Duration::ZERO, ticked: Duration::ZERO, ..*self }
    }

    pub fn miss(&mut self, span: Duration) {
        self.missed += span;
        self.uptime_lost += span;
    }

    pub fn set(&mut self, now: Duration, rate: u32, skew_ms: i64) {
        let leaps = self.leaps + u32::from(self.rate > MAX_TICKING_RATE && rate != self.rate);
        *self =
            Clock { set_at: now, read: self.now(now).elapsed, rate, skew_ms, ticked: self.ticked(now), leaps, ..*self };
    }

    fn ticked(&self, now: Duration) -> Duration {
        self.ticked + (now - self.set_at) * self.rate.min(MAX_TICKING_RATE) / 100
    }

    /// Moves the monotonic clock and the uptime ahead at once.
    pub fn leap(&mut self, span: Duration) {
        self.read += span;
        self.uptime_gained += span;
        self.leaps += 1;
    }

    pub fn now(&self, now: Duration) -> Now {
        let passed = now - self.set_at;
        let elapsed = self.read + if self.rate == 100 { passed } else { passed * self.rate / 100 };
        // The machine's own clock is as slow as a lease allows.
        let uptime = (now - self.uptime_lost) * 10 / 11 + self.uptime_gained;
        let wall = Timestamp(DAWN.plus(now - self.missed).0.saturating_add_signed(self.skew_ms));
        let chimes = (self.ticked(now).as_millis() / CHIME_MS) as u32 + self.leaps;
        Now { elapsed, wall, uptime, boot: Some(self.boot), chimes }
    }

    /// The true time by which it will read `elapsed`. It must be running.
    pub fn when(&self, elapsed: Duration) -> Duration {
        let ahead = elapsed.saturating_sub(self.read);
        self.set_at + if self.rate == 100 { ahead } else { ahead * 100 / self.rate + Duration::from_micros(1) }
    }
}
