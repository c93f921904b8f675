//! Some stores, and some caches in front of one, list a new object only after a while. Whoever needs it listed waits for that.
//!
//! The archive assumes only that once a listing has shown an object, every later one does.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// A store whose listings are later than this counts as failing.
pub const LISTING_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_PAUSE: Duration = Duration::from_millis(10);

/// Lists again while the result `is_late`, for a limited time, and gives the last result.
pub(crate) async fn await_listing<T, F: Future<Output = T>>(list: impl Fn() -> F, is_late: impl Fn(&T) -> bool) -> T {
    let began = Instant::now();
    loop {
        let asked_after = began.elapsed();
        let listed = list().await;
        if !is_late(&listed) || asked_after >= LISTING_TIMEOUT {
            return listed;
        }
        sleep(MIN_PAUSE.max(asked_after / 4)).await;
    }
}
