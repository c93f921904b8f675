//! Graceful shutdown: a node transfers every leadership, has its replicas recorded as out, and answers its open requests before it
//! exits. This only saves its callers time. A node may be killed at any moment, this one included.

use super::timeouts::{HANDOVER_TIMEOUT, LINGER, RELIEF_TIMEOUT};
use crate::Node;

impl Node {
    /// Whether the node has been told to [stop](crate::Event::Stop), and can now exit without delaying callers.
    pub fn may_stop(&self) -> bool {
        let Some(since) = self.cx.load.stopping else { return false };
        let leads = self.replicas.values().any(|replica| replica.group.consensus.leads());
        let wait = if leads || self.waiting.open() > 0 {
            HANDOVER_TIMEOUT
        } else if self.replicas.values().any(|it| it.stand_in.awaits_relief(&it.group)) {
            RELIEF_TIMEOUT
        } else {
            LINGER
        };
        self.cx.env.now >= since + wait
    }
}
