//! The timeouts of enrolment and of token checks.

use std::time::Duration;

use crate::context::RPC_TIMEOUT;

/// The least and the most time between two rounds of an enrolment. The first rounds are quick, since callers may be waiting.
pub(super) const ENROLMENT_INTERVAL: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
/// In a large cluster, an enrolment keeps asking the same other shard for this long.
pub(super) const DRAW_INTERVAL: Duration = Duration::from_secs(1);

/// The least time between two rounds of token checks. One round serves every request that came before it.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// How long a request waits for its check. It is above the longest round trip at which a shard works.
/// The caller is then told to try again.
pub(super) const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// The pause after an attempt to keep revocations at the fence has failed.
pub(super) const FENCE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long the answer to a revocation waits for the fence. The caller is then told to try again.
pub(super) const FENCE_TIMEOUT: Duration = Duration::from_secs(2);

const _: () = {
    // The pause between rounds only grows.
    assert!(ENROLMENT_INTERVAL[0].as_millis() <= ENROLMENT_INTERVAL[1].as_millis());
    // Other shards are asked only in the second half of a request's wait, which must hold a round.
    assert!(CHECK_INTERVAL.as_millis() < CHECK_TIMEOUT.as_millis() / 2);
    // A call to a voter stays open for as long as its request waits.
    assert!(CHECK_TIMEOUT.as_millis() + CHECK_INTERVAL.as_millis() <= RPC_TIMEOUT.as_millis());
};
