//! How long a request may take.
//!
//! **Invariant:** only a request whose body has not arrived gets a 408, and nothing has been done for it. One that is cut
//! short later may have taken effect, and gets the 503 that says so.

use std::time::{Duration, Instant};

use client::{Error, Unknown};
use tokio::time::timeout_at;

use crate::Problem;

/// From the end of one request to the end of the next one's head.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

pub const BODY_TIMEOUT: Duration = Duration::from_secs(20);

/// For a body to arrive and be answered. It leaves the slowest body time for one call to the cluster.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(25);

/// Outlasts any failover or handoff in which the shards keep their majorities.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest that a request for the change feed waits for an event. It leaves time for a call that fails after that.
pub(crate) const MAX_WAIT: Duration = REQUEST_TIMEOUT.saturating_sub(CALL_TIMEOUT.saturating_mul(2));

/// From a transfer's commit to its credits. After that it is answered as committed.
pub(crate) const SETTLE_TIMEOUT: Duration = Duration::from_secs(1);

/// A node that has just started hears of the cluster's tokens within moments, so a request waits that long for them.
pub(crate) const TOKENS_TIMEOUT: Duration = Duration::from_millis(500);
pub const TOKENS_POLL: Duration = Duration::from_millis(10);

/// When a request's head arrived. The router needs it as an extension of each request.
#[derive(Clone, Copy)]
pub struct Arrival(pub Instant);

/// Whether a request of the fast path may make yet another call.
pub(crate) fn has_time_for_a_call(began: Instant) -> bool {
    began.elapsed() + CALL_TIMEOUT <= REQUEST_TIMEOUT
}

pub(crate) async fn answer_in_time<T>(arrival: Arrival, handler: impl Future<Output = T>) -> Result<T, Problem> {
    timeout_at((arrival.0 + REQUEST_TIMEOUT).into(), handler).await.map_err(|_| Error::Unknown(Unknown::Silence).into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Code;

    #[tokio::test(start_paused = true)]
    async fn a_handler_that_is_cut_short_has_an_unknown_outcome() {
        let cut_short = answer_in_time(Arrival(Instant::now()), std::future::pending::<()>());
        assert_eq!(cut_short.await.unwrap_err().code, Code::Unavailable);
    }
}
