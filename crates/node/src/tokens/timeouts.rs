//! The timeouts of enrolment, of token checks and of confirmations.

use std::time::Duration;

use crate::context::RPC_TIMEOUT;

/// The least and the most time between two rounds of an enrolment. The first rounds are quick, since callers may be waiting.
pub(super) const ENROLMENT_INTERVAL: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
/// In a large cluster, an enrolment keeps asking the same other shard for this long.
pub(super) const DRAW_INTERVAL: Duration = Duration::from_secs(1);

/// The least and the most time between two rounds of token checks. One round serves every request that came before it. The pause is
/// as long as the oldest request has waited, so a redirect costs little more than a round trip, and an outage few rounds.
pub(super) const CHECK_INTERVAL: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(20)];
/// Once no check has passed for this long, rounds are this far apart. After a power cut, the rounds of hundreds of nodes would otherwise
/// take the time that the shards need to recover.
pub(super) const OUTAGE_AFTER: Duration = Duration::from_secs(1);
pub(super) const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// How long a request waits for its check. It is above the longest round trip at which a shard works.
/// The caller is then told to try again.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// A check that has only a bare majority by this time asks the fence too. A busy shard has committed by then, so that the loss of a zone
/// does not send every node there.
pub(super) const LAST_VOTER_TIMEOUT: Duration = Duration::from_millis(100);
/// By this time it has a leader commit an entry too, in case the fence is away.
pub(super) const LISTING_TIMEOUT: Duration = Duration::from_millis(200);

/// The least time between two rounds in which the shards that have yet to log a revocation are asked to.
pub(super) const CONFIRMATION_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The pause after an attempt to keep revocations at the fence has failed.
pub(super) const FENCE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

const _: () = {
    // The pause between rounds only grows.
    assert!(ENROLMENT_INTERVAL[0].as_millis() <= ENROLMENT_INTERVAL[1].as_millis());
    // Other shards are asked only in the second half of a request's wait, which must hold a round.
    assert!(CHECK_INTERVAL[1].as_millis() < CHECK_TIMEOUT.as_millis() / 2);
    // A commit has time to be seen before the request is given up.
    assert!(LISTING_TIMEOUT.as_millis() < CHECK_TIMEOUT.as_millis() / 2);
    // A call to a voter stays open for as long as its request waits.
    assert!(CHECK_TIMEOUT.as_millis() + CHECK_INTERVAL[1].as_millis() <= RPC_TIMEOUT.as_millis());
};
