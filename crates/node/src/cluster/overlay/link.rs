//! The overlay's link to one node: the envelopes that wait for a packet, and whether the node forwards.

use std::time::Duration;

use wire::Envelope;

use crate::{
    cluster::timeouts::{PROBE_INTERVAL, PROBE_TIMEOUT},
    env::Env,
};

/// A link may send this many packets in a round for payee checks, since payments wait for those.
const URGENT_PACKETS_PER_ROUND: u32 = 4;

#[derive(Default)]
pub(super) struct OverlayLink {
    pub queue: Vec<Envelope>,
    /// Whether a payment waits for something in the queue before it can commit.
    pub is_urgent: bool,
    pub last_packet: Duration,
    next_probe: Duration,
    /// When the oldest probe that has not come back was sent.
    unanswered_since: Option<Duration>,
}

impl OverlayLink {
    /// Whether it may send a packet of its own. A payee check goes in any turn, but does not wake a busy node before its beat.
    pub fn is_due(&self, round: Duration, env: &mut Env) -> bool {
        let due = self.last_packet + if self.is_urgent { round / URGENT_PACKETS_PER_ROUND } else { round };
        self.is_urgent && due <= env.now || env.is_due_on_beat(due)
    }

    /// Whether a probe is due. If so, it is counted as sent.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_probe;
        if is_due {
            self.next_probe = now + PROBE_INTERVAL;
            self.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    pub fn probe_returned(&mut self) {
        self.unanswered_since = None;
    }

    pub fn forwards(&self, now: Duration) -> bool {
        self.unanswered_since.is_none_or(|sent| now < sent + PROBE_TIMEOUT)
    }

    /// Whether it holds nothing that a new link would not.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.queue.is_empty() && self.unanswered_since.is_none() && now >= self.last_packet + PROBE_INTERVAL
    }
}
