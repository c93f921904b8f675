//! The timeouts of handoffs. The one after which a giver aborts is `Limits::abort_after`.

use std::time::Duration;

use crate::context::RPC_TIMEOUT;

/// The pause after a failed call to the receiver, and between parcels while a failpoint holds the handoff.
pub(super) const IDLE_INTERVAL: Duration = Duration::from_millis(20);
/// How long a giver that has packed every record waits for the rounds of changes to shrink, before it seals anyway.
pub(super) const CONVERGE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a closing parcel goes unanswered before it is sent through another node, and then through the next.
pub(super) const DETOUR_AFTER: Duration = Duration::from_millis(150);

const _: () = {
    // A failed call is made again before any detour.
    assert!(IDLE_INTERVAL.as_millis() < DETOUR_AFTER.as_millis());
    // A sealed range does not wait for a lost call to time out.
    assert!(DETOUR_AFTER.as_millis() < RPC_TIMEOUT.as_millis());
    // One lost call does not end the wait for a small seal.
    assert!(RPC_TIMEOUT.as_millis() + IDLE_INTERVAL.as_millis() < CONVERGE_TIMEOUT.as_millis());
};

/// A split's new group that has been silent for this long since the seal is sought on other nodes too. It is two failovers.
pub(super) const SEARCH_AFTER: Duration = Duration::from_secs(2);
