//! Tells whether the thread that serves HTTP is itself what is overloaded.
//!
//! Requests then queue for the thread and not for the cluster, so no count of calls shows them. A task that only
//! beats waits in that same queue.
//!
//! Each beat also renews a budget for validating batches that will be refused in any case. The later the thread, the
//! fewer its beats, so that work takes a few percent of its time at most.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

const INTERVAL: Duration = Duration::from_millis(250);
/// A request needs several turns, and each would wait this long.
const LATE: Duration = Duration::from_millis(750);

/// The bytes of refused batches that are parsed between two beats: about ten full ones, which take 7 ms.
const VALIDATION_BUDGET: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct LagMonitor(Arc<Mutex<Beat>>);

struct Beat {
    at: Instant,
    bytes_left: usize,
}

impl Default for Beat {
    fn default() -> Beat {
        Beat { at: Instant::now(), bytes_left: VALIDATION_BUDGET }
    }
}

impl LagMonitor {
    /// It must be spawned as the connections are.
    pub async fn beat(self) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            *self.last_beat() = Beat::default();
        }
    }

    pub(crate) fn is_late(&self) -> bool {
        self.last_beat().at.elapsed() > INTERVAL + LATE
    }

    /// Takes so many bytes from the budget for validation, if it has them.
    pub(crate) fn afford_validation(&self, bytes: usize) -> bool {
        let mut beat = self.last_beat();
        beat.bytes_left.checked_sub(bytes).map(|left| beat.bytes_left = left).is_some()
    }

    fn last_beat(&self) -> MutexGuard<'_, Beat> {
        self.0.lock().expect("a thread panicked while it held this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_is_late_only_while_the_thread_is_held() {
        let lag = LagMonitor::default();
        tokio::spawn(lag.clone().beat());
        std::thread::sleep(INTERVAL + LATE + INTERVAL);
        assert!(lag.is_late());
        tokio::time::sleep(2 * INTERVAL).await;
        assert!(!lag.is_late());
    }

    #[tokio::test]
    async fn the_budget_for_validation_runs_out_until_the_next_beat() {
        let lag = LagMonitor::default();
        tokio::spawn(lag.clone().beat());
        assert!(lag.afford_validation(VALIDATION_BUDGET) && !lag.afford_validation(1));
        tokio::task::yield_now().await;
        tokio::time::sleep(2 * INTERVAL).await;
        assert!(lag.afford_validation(VALIDATION_BUDGET / 2));
    }
}
