//! The time that the node is told.

use std::{
    fs,
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use ledger::Timestamp;
use node::Now;
use uuid::Uuid;

/// The kernel draws it at each boot, which is also when the clock of [`Now::uptime`] starts again.
pub static MACHINE_BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
    let id: Uuid = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().parse().ok()?;
    Some(id.as_u64_pair().1)
});

pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The last moment at which the wall clock showed a whole multiple of `period`. The system slews the monotonic clock
/// along with the wall clock, so machines that count from such moments stay in phase until a clock is stepped.
pub fn last_multiple_of(period: Duration) -> Instant {
    Instant::now() - Duration::from_nanos_u128(since_1970().as_nanos() % period.as_nanos())
}

/// Reads the clocks of one moment. A pause between two of them would look like a step of the wall clock.
pub fn read(start: Instant, skew_ms: i64) -> Now {
    loop {
        let now = now(start.elapsed(), skew_ms);
        if start.elapsed().saturating_sub(now.elapsed).as_millis() == 0 {
            return now;
        }
    }
}

pub fn now(elapsed: Duration, skew_ms: i64) -> Now {
    let uptime = rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().unwrap_or_default();
    let wall = Timestamp((since_1970().as_millis() as u64).saturating_add_signed(skew_ms));
    Now { elapsed, wall, uptime, boot: *MACHINE_BOOT, chimes: 0 }
}
