//! The time that a real object store takes for a task: a median of 25 ms for each request and a 99th percentile of 150, with
//! throttling and dead connections. The archive's client retries and hedges those, so here they cost only time.

use std::time::Duration;

use node::ArchiveTask;
use rand::{Rng, rngs::SmallRng};

/// A log-normal distribution, as the thousandths of requests that take up to so many milliseconds. Whole numbers replay
/// alike on every machine.
const QUANTILES: [(u64, u64); 9] =
    [(0, 3), (100, 9), (250, 15), (500, 25), (750, 42), (900, 67), (990, 150), (999, 270), (1000, 440)];
/// Of a thousand requests, those that are throttled, and those that stall or meet a dead connection.
const THROTTLED: u32 = 2;
const SILENT: u32 = 2;
const BACKOFF: Duration = Duration::from_millis(100);
const HEDGE_DELAY: Duration = Duration::from_millis(300);

pub fn latency(task: &ArchiveTask, rng: &mut SmallRng) -> Duration {
    let requests_in_turn = match task {
        ArchiveTask::FindOwner | ArchiveTask::ReadMarks(..) | ArchiveTask::ReadPart(_) => 1,
        ArchiveTask::Check | ArchiveTask::WriteMark { .. } | ArchiveTask::WriteManifest(_) => 4,
        ArchiveTask::Write { .. } => 6,
        _ => 2,
    };
    (0..requests_in_turn).map(|_| request(rng)).sum()
}

fn request(rng: &mut SmallRng) -> Duration {
    match rng.random_range(0..1000) {
        ..THROTTLED => answer(rng) + BACKOFF + request(rng),
        lot if lot < THROTTLED + SILENT => HEDGE_DELAY + request(rng),
        _ => answer(rng),
    }
}

fn answer(rng: &mut SmallRng) -> Duration {
    let rank = rng.random_range(0..1000);
    let above = QUANTILES.partition_point(|&(thousandths, _)| thousandths <= rank);
    Duration::from_micros(rng.random_range(1000 * QUANTILES[above - 1].1..1000 * QUANTILES[above].1))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn requests_have_a_real_stores_median_and_p99() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut times = Vec::from_iter((0..100_000).map(|_| request(rng).as_millis()));
        times.sort_unstable();
        assert!((24..27).contains(&times[50_000]) && (145..200).contains(&times[99_000]) && times[99_900] > 300);
    }
}
