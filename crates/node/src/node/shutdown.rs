//! Graceful shutdown: a node transfers every leadership and answers its open requests before it exits. This only saves
//! its callers time. A node may be killed at any moment, this one included.

use super::timeouts::{HANDOVER_TIMEOUT, LINGER};
use crate::Node;

impl Node {
    /// Whether the node has been told to [stop](crate::Event::Stop), and can now exit without delaying callers.
    pub fn may_stop(&self) -> bool {
        let Some(since) = self.cx.load.stopping else { return false };
        let leads = self.replicas.values().any(|replica| replica.group.consensus.leads());
        self.cx.env.now >= since + if leads || self.waiting.open() > 0 { HANDOVER_TIMEOUT } else { LINGER }
    }
}
