//! Graceful shutdown: a node transfers every leadership and answers its open requests before it exits. This only saves
//! its callers time. A node may be killed at any moment, this one included.

use std::time::Duration;

use crate::Node;

/// A stopping node stays up at least this long, so that requests in flight get a redirect rather than a broken
/// connection.
const LINGER: Duration = Duration::from_millis(200);
/// A node stops after this long even if it still leads, as when every other node is stopping too.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    /// Whether the node has been told to [stop](crate::Event::Stop), and can now exit without delaying callers.
    pub fn may_stop(&self) -> bool {
        let Some(since) = self.cx.load.stopping else { return false };
        let leads = self.replicas.values().any(|replica| replica.group.consensus.leads());
        self.cx.env.now >= since + if leads || self.waiting.open() > 0 { HANDOVER_TIMEOUT } else { LINGER }
    }
}
