//! Stopping with nobody kept waiting: a node hands over every lead, and answers what it holds, before it goes.
//! This only saves time. A node may be killed at any moment, this one included.

use std::time::Duration;

use crate::Node;

/// Callers whose requests are on their way get a redirect, rather than a broken connection.
const LINGER: Duration = Duration::from_millis(200);
/// A lead that has found no taker by then has none, as when every node is stopping.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    /// Whether it has been told to [stop](crate::Event::Stop), and has done what it can to go unnoticed.
    pub fn may_stop(&self) -> bool {
        let Some(since) = self.cx.load.stopping else { return false };
        let leads = self.replicas.values().any(|replica| replica.group.consensus.leads());
        self.cx.env.now >= since + if leads || self.waiting.open() > 0 { HANDOVER_TIMEOUT } else { LINGER }
    }
}
