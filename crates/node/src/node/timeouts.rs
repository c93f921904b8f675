//! The timeouts of admission, inquiries and shutdown.

use std::time::Duration;

/// A write that somebody waits for is held this long at most, for others to share its sync.
pub(super) const FOLLOWERS_LINGER: Duration = Duration::from_micros(400);

/// A shard seems lost once questions about it have found no evidence for this long, which is longer than an election takes.
pub(super) const LOST_AFTER: Duration = Duration::from_millis(500);

/// Fruitless questions about a shard are forgotten when nobody has asked for this long.
pub(super) const IDLE_INQUIRY_TIMEOUT: Duration = Duration::from_secs(1);

/// A caller that has been told of a loss asks again within this time.
pub(super) const TOLD_FOR: Duration = Duration::from_secs(10);

/// A node counts as overloaded for this long after it has had to refuse a request.
pub(super) const OVERLOAD_DURATION: Duration = Duration::from_secs(2);

/// A gateway answers the requests that it has relayed this often. They return from many leaders, one by one.
pub(super) const RELAY_ANSWER_INTERVAL: Duration = Duration::from_millis(8);

/// A stopping node stays up at least this long, so that requests in flight get a redirect rather than a broken
/// connection.
pub(super) const LINGER: Duration = Duration::from_millis(200);

/// A stopping node waits this long at most for its replicas to be recorded as out. It is several slow requests to the archive.
pub(super) const RELIEF_TIMEOUT: Duration = Duration::from_millis(800);

/// A node stops after this long even if it still leads, as when every other node is stopping too.
pub(super) const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// A shard that calls failed to reach is reported for this long, which is longer than the time between two surveys of 1,000 nodes.
pub(super) const UNREACHED_TIMEOUT: Duration = Duration::from_secs(15);
