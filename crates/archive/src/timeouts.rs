//! How long a node waits for each request. It must soon hear that the store hangs, and yet work with one that is merely slow.
//!
//! **Invariant:** a request that is given up goes on in the background, and if it succeeds, the next of its kind is given twice
//! as long as it took. So slowness fails a first attempt, and not every attempt.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures_util::FutureExt;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout, timeout_at},
};

use crate::{Error, OWNER, lock};

/// For a store that has been quick.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The same, for a request that payments wait for. By then it has been sent on four connections.
pub(crate) const URGENT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// For a request that has been given up. A listing may have to pass over millions of deleted versions.
pub(crate) const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(600);
/// How many requests of one kind go on in the background, so that a store which hangs holds few connections.
const MAX_IN_BACKGROUND: usize = 4;

/// A request's method, and the first part of its path.
pub(crate) type Kind = (&'static str, String);

#[derive(Default)]
pub(crate) struct Timeouts {
    kinds: Mutex<HashMap<Kind, Experience>>,
    others: Mutex<HashMap<String, Arc<Timeouts>>>,
}

struct Experience {
    /// How long the last request that succeeded took.
    latency: Duration,
    background: Arc<Semaphore>,
}

impl Default for Experience {
    fn default() -> Experience {
        Experience { latency: Duration::ZERO, background: Arc::new(Semaphore::new(MAX_IN_BACKGROUND)) }
    }
}

impl Timeouts {
    /// Those of the store with this address, which may be slow while this one is quick.
    pub fn of_another(&self, address: String) -> Arc<Timeouts> {
        lock(&self.others).entry(address).or_default().clone()
    }

    pub async fn limit<T: 'static>(
        self: &Arc<Self>,
        kind: Kind,
        least: Duration,
        request: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let (began, timeouts, measured) = (Instant::now(), self.clone(), kind.clone());
        let note = move || timeouts.kinds().entry(measured).or_default().latency = began.elapsed();
        let mut request = async move { request.await.inspect(|_| note()) }.boxed();
        let mut allowed = Duration::ZERO;
        // An earlier request may show the store to be slow while this one waits.
        while allowed < self.allowed(&kind, least) {
            allowed = self.allowed(&kind, least);
            if let Ok(result) = timeout_at(began + allowed, &mut request).await {
                return result;
            }
        }
        if let Ok(place) = self.kinds().entry(kind).or_default().background.clone().try_acquire_owned() {
            tokio::spawn(timeout(BACKGROUND_TIMEOUT, request.map(move |_| drop(place))));
        }
        Err(Error::TimedOut(allowed))
    }

    /// A node reads the archive's owner every few seconds, and no request is quicker than that one.
    fn allowed(&self, kind: &Kind, least: Duration) -> Duration {
        let latency = |kind: &Kind| self.kinds().get(kind).map_or(Duration::ZERO, |experience| experience.latency);
        (2 * latency(kind).max(latency(&("get", OWNER.into())))).clamp(least, BACKGROUND_TIMEOUT)
    }

    fn kinds(&self) -> MutexGuard<'_, HashMap<Kind, Experience>> {
        lock(&self.kinds)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a request that takes this many seconds succeeds, and for how many its caller waits.
    async fn ask(timeouts: &Arc<Timeouts>, method: &'static str, seconds: u64) -> (bool, u64) {
        let (began, request) = (Instant::now(), tokio::time::sleep(Duration::from_secs(seconds)).map(Ok));
        (timeouts.limit((method, "marks".into()), REQUEST_TIMEOUT, request).await.is_ok(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_kind_of_request_fails_only_until_one_has_ended() {
        let timeouts = Arc::default();
        assert_eq!(ask(&timeouts, "list", 9).await, (false, 5));
        for _ in 0..3 {
            assert_eq!(ask(&timeouts, "get", 0).await, (true, 0));
            assert_eq!(ask(&timeouts, "list", 9).await, (true, 9));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_hangs_is_given_no_more_time_however_long_it_does() {
        let timeouts = Arc::default();
        for _ in 0..200 {
            assert_eq!(ask(&timeouts, "get", 3600).await, (false, 5));
        }
    }
}
