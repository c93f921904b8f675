//! The timeouts of requests, calls, searches and the lease.

use std::time::Duration;

/// A search that nobody has asked after for this long is dropped.
pub(super) const IDLE_SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

/// A page of a statement that has taken this long ends with its next file, and gives a cursor. Callers wait 2 s for each attempt.
pub(super) const PAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long a result that nobody has fetched is kept. Callers retry sooner than this.
pub(crate) const RESULT_TTL: Duration = Duration::from_secs(1);

/// How long a look-up's proof is kept. It outlasts a call's attempts, and is over before an operator can take a shard back to an old disk.
pub(super) const PROOF_TTL: Duration = Duration::from_secs(3);

/// The pause between health checks of an archive that is failing.
pub(super) const ARCHIVE_RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A node is cut off once it has gone this long without the archive while another node had it. All nodes notice an outage,
/// and its end, within 8 s of each other. An upload that fills the link, so that checks fail, has ended by this time.
pub(super) const CUT_OFF_TIMEOUT: Duration = Duration::from_secs(30);

/// The pause after a look at the fence has failed, and between rounds of questions while a lease is running out.
pub(super) const LEASE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The pause between rounds of questions while the node has no lease, and payments may be waiting.
pub(super) const URGENT_LEASE_INTERVAL: Duration = Duration::from_millis(100);

/// A look at the fence that takes longer counts as trouble, though the node still awaits its result.
pub(super) const SLOW_LOOK: Duration = Duration::from_millis(500);

/// The pause between a scout's looks. Its reports then come before any asker's own look is due, if a look takes under 0.2 s.
pub(super) const SCOUTS_PAUSE: Duration = Duration::from_millis(700);

/// The pause between a report and the next question, which then comes just before the scout's next look.
pub(super) const QUESTION_PAUSE: Duration = Duration::from_millis(550);

/// A scout that has not reported for this long is passed over.
pub(super) const SCOUT_TIMEOUT: Duration = Duration::from_millis(1500);

/// A node that has a scout still looks this often, to find out whether it could, and to keep a lease for its next run.
pub(super) const OWN_LOOK_INTERVAL: Duration = Duration::from_secs(30);

/// How long a node holds a request that is waiting for an owner or for a credit, before it answers "try again".
/// The gap after a seal, and a leadership transfer, normally end well within this.
pub(crate) const PENDING_TIMEOUT: Duration = Duration::from_millis(100);

/// How long a call to another node is retried. After this, whoever made it is told so and decides afresh.
pub(crate) const RPC_TIMEOUT: Duration = Duration::from_secs(1);

const _: () = {
    // A request that another node holds is answered before its caller gives up.
    assert!(PENDING_TIMEOUT.as_millis() < RPC_TIMEOUT.as_millis());
};

/// A peer's clock has leapt if it has moved by this much more, or less, than the node's own.
pub(super) const MIN_LEAP: Duration = Duration::from_secs(1);

/// How long anything waits for a search for rebuilds. A failover may include it, and must take under a second.
pub(super) const SEARCH_TIMEOUT: Duration = Duration::from_millis(400);

/// The pause before such a search is repeated while anything waits for it, and the least between any two.
pub(super) const SEARCH_RETRY_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(10);
