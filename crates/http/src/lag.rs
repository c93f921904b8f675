//! Tells whether the thread that serves HTTP is itself what is overloaded.
//!
//! Requests then queue for the thread and not for the cluster, so no count of calls shows them. A task that only
//! beats waits in that same queue.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

const INTERVAL: Duration = Duration::from_millis(250);
/// A request needs several turns, and each would wait this long.
const LATE: Duration = Duration::from_millis(750);

/// When its last beat was.
#[derive(Clone)]
pub struct LagMonitor(Arc<Mutex<Instant>>);

impl Default for LagMonitor {
    fn default() -> LagMonitor {
        LagMonitor(Arc::new(Mutex::new(Instant::now())))
    }
}

impl LagMonitor {
    /// It must be spawned as the connections are.
    pub async fn beat(self) {
        loop {
            tokio::time::sleep(INTERVAL).await;
            *self.0.lock().expect("a thread panicked while it held this lock") = Instant::now();
        }
    }

    pub(crate) fn is_late(&self) -> bool {
        self.0.lock().expect("a thread panicked while it held this lock").elapsed() > INTERVAL + LATE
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
}
