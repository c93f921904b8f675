//! How long one attempt is waited for.
//!
//! Waiting too long makes a failover slow. Waiting too little is worse: each copy is load, load makes more answers
//! late, and a cluster that was slow for a moment never recovers. So the limits follow how long answers have lately
//! taken. Only an overload stretches them beyond what a failover can afford.

use std::time::Duration;

use wire::Addr;

use crate::peer_health::{Lag, PeerHealth};

/// A node that owes an answer and says nothing at all for this long is silent. Nodes hold a request for less.
pub(crate) const SILENCE: Duration = Duration::from_millis(150);

/// A node may answer a great many calls in one burst, after a long quiet. So a call that was sent behind many others
/// allows this much more silence for each.
const QUEUEING_PER_CALL: Duration = Duration::from_micros(30);

/// The most that one node is allowed for being busy or slow, which keeps a failover under a second.
const MAX_ALLOWED_LAG: Duration = Duration::from_millis(500);

/// A node that answers other calls gets this long for one, before it is taken as lost.
const LOST_CALL_TIMEOUT: Duration = Duration::from_millis(400);

/// A sound node may stall for this long, and keep its lead. That is no sign of overload.
pub(crate) const HICCUP: Duration = Duration::from_millis(250);

pub(crate) struct Attempt {
    pub node: Addr,
    pub sent: Duration,
    pub relay: bool,
    /// Whether the node is relaying it to an owner.
    pub is_held: bool,
    /// The caller's other open calls at the time.
    pub behind: u32,
}

pub(crate) enum Verdict {
    WaitUntil(Duration),
    /// Its node seems to have gone.
    Silent,
    /// Its node answers others.
    Lost,
}

impl Attempt {
    pub fn quiet_since(&self, health: &PeerHealth) -> Duration {
        health.last_heard(&self.node).unwrap_or_default().max(self.sent)
    }

    /// `timeouts` counts the call's earlier attempts that were given up.
    pub fn judge(&self, now: Duration, timeouts: u8, health: &PeerHealth) -> Verdict {
        let is_silent = health.is_silent(&self.node);
        let queueing = if is_silent { 0 } else { self.behind };
        let queueing = (QUEUEING_PER_CALL * queueing).min(MAX_ALLOWED_LAG);
        let least = match self.is_held {
            // A node that relays a call says nothing meanwhile, and asks again by itself.
            true => LOST_CALL_TIMEOUT * (1 << timeouts.saturating_sub(1).min(2)),
            // It stays short for as long as two elections take.
            false => SILENCE * (1 << (timeouts / 8).min(2)),
        };
        let (lag, when_overloaded) = match health.lag(now, self.sent, &self.node) {
            Lag::Feared(lag) if !is_silent => (lag, lag.saturating_sub(HICCUP) * 5 / 2),
            Lag::Feared(lag) | Lag::Known(lag) => (lag, Duration::ZERO),
        };
        // A call may meet two faults in turn, and both waits must fit in its second.
        let most = if timeouts == 0 { MAX_ALLOWED_LAG } else { LOST_CALL_TIMEOUT };
        let silence = (queueing + least).max(most.min(3 * lag)).max(when_overloaded);
        let timeout = (LOST_CALL_TIMEOUT * (1 << timeouts.min(2))).max(2 * lag);

        // A call is not lost sooner than its node could be silent: sending it again would start that wait afresh.
        let (silent_at, lost_at) = (self.quiet_since(health) + silence, self.sent + silence.max(queueing + timeout));
        if silent_at <= now {
            Verdict::Silent
        } else if lost_at <= now {
            Verdict::Lost
        } else {
            Verdict::WaitUntil(silent_at.min(lost_at))
        }
    }
}
