//! The timeouts of joining, of what peers report, and of the overlay.

use std::time::Duration;

/// After one seed answers from another cluster, the node waits this long for a seed of its own cluster before it stops.
pub(super) const WRONG_CLUSTER_TIMEOUT: Duration = Duration::from_secs(2);

/// While a neighbour is used to forward, it is sent a probe this often, which it must forward back.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(50);

/// A quiet node probes a neighbour this often while it uses it, and while it uses only others. Its probes need packets of their
/// own, and a failed neighbour loses it few envelopes meanwhile.
pub(super) const QUIET_PROBE_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];

/// A neighbour that returns no probe for this long is routed around, until it returns one.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// How often a quiet node sends packets for letters and probes alone. Nobody waits for those.
pub(super) const POST_INTERVAL: Duration = Duration::from_millis(100);

/// With posts as frequent as this, a letter arrives about as soon as a call would.
pub(super) const BUSY_POST_INTERVAL: Duration = Duration::from_millis(16);

/// The overlay's graph is kept this long for each shard, however routes change. Building it takes about a thousandth of that.
pub(super) const GRAPH_LIFE_PER_SHARD: Duration = Duration::from_millis(1);

/// After a burst, a node goes round the overlay to one more node this often.
pub(super) const BYPASS_INTERVAL: Duration = Duration::from_millis(250);

/// A bypass that has not been used for this long counts as new again.
pub(super) const BYPASS_TIMEOUT: Duration = Duration::from_secs(10);

/// A shortcut lapses if its node is not heard for this long. The server closes a connection that has been idle for 30 s.
pub(super) const SHORTCUT_LIFE: Duration = Duration::from_secs(25);

/// Questions go round by the overlay once a shortcut has owed an answer for this long. No node holds a request for longer.
pub(super) const SHORTCUT_TIMEOUT: Duration = Duration::from_millis(110);

/// A node sends one packet by a shortcut this often, on average. That is about a fifth of what it sends anyway when it is busy.
pub(super) const SHORTCUT_INTERVAL: Duration = Duration::from_millis(2);

/// A node opens one shortcut this often at most, and tries one that has failed again after this long.
pub(super) const KNOCK_INTERVAL: Duration = Duration::from_millis(125);
pub(super) const KNOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// A round of the overlay takes this long for each neighbour.
pub(super) const ROUND_PER_NEIGHBOUR: Duration = Duration::from_micros(750);

/// Retries go direct to a node that has left a request unanswered for this long. That is longer than a failover or a seal, each
/// of which makes every leader retry: a thousand new connections would swamp the shard's new leader.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);

/// What a peer has reported is forgotten once it has been silent for this long.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(3);

const _: () = {
    // A neighbour is not routed around between two probes.
    assert!(PROBE_INTERVAL.as_millis() < PROBE_TIMEOUT.as_millis());
};
