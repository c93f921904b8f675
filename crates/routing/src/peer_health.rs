//! What a caller has heard from each node. A past fault is never held against a node that has spoken since.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::{sync::Arc, time::Duration};

use rustc_hash::FxHashMap;
use wire::Addr;

/// The worst lag that has been reported counts for half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(8);

/// A node that has not answered is not dialled for the sake of carried calls more often than this.
const DIAL_INTERVAL: Duration = Duration::from_millis(100);

/// The least step of the estimate of the median latency.
const MIN_STEP: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(crate) struct PeerHealth {
    nodes: FxHashMap<Addr, Contact>,
    /// How many of them are connected.
    connections: usize,
    /// When each node that is not was last dialled for the sake of carried calls.
    dialled: FxHashMap<Addr, Duration>,
    /// When each node last answered for a group, and which. It may lead one group and only follow in another.
    served: FxHashMap<Addr, (Duration, Arc<[Addr]>)>,
    /// The worst lag that has been reported of any leader, and when.
    worst_lag: (Duration, Duration),
    /// An estimate of the median latency of calls that may cross the overlay, and when it was last moved.
    median_latency: (Duration, Duration),
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Contact {
    /// When it last sent anything.
    pub heard: Duration,
    /// When the latest request that it has answered was sent.
    pub answered: Duration,
    /// How long its latest answer took.
    pub round_trip: Duration,
    /// Whether it has spoken since its connection last broke.
    pub is_connected: bool,
    /// How many other nodes were connected when it was.
    pub connected_after: usize,
    /// When it last left a relayed call or a question for any replica unanswered, unless it has spoken since.
    pub silent: Option<Duration>,
}

impl Contact {
    fn has_spoken(&self) -> bool {
        self.silent.is_none() || !self.heard.is_zero()
    }
}

impl PeerHealth {
    /// Returns whether this is the first that `node` has said at this instant, and so began a frame.
    pub fn hear(&mut self, now: Duration, node: &Addr) -> bool {
        let (is_first, contact) = match self.nodes.get_mut(node) {
            Some(contact) => (contact.heard != now, contact),
            None => (true, self.nodes.entry(node.clone()).or_default()),
        };
        if !contact.is_connected {
            contact.connected_after = self.connections;
            self.connections += 1;
            self.dialled.remove(node);
        }
        (contact.heard, contact.is_connected, contact.silent) = (now, true, None);
        is_first
    }

    pub fn disconnect(&mut self, node: &Addr) {
        let was_connected = self.nodes.get_mut(node).is_some_and(|contact| std::mem::take(&mut contact.is_connected));
        self.connections -= usize::from(was_connected);
    }

    pub fn note_silence(&mut self, now: Duration, node: &Addr) {
        self.nodes.entry(node.clone()).or_default().silent = Some(now);
    }

    pub fn connections(&self) -> usize {
        self.connections
    }

    /// Returns whether `node` may be dialled now. If so, it counts as dialled.
    pub fn dial(&mut self, now: Duration, node: &Addr) -> bool {
        let is_due = self.dialled.get(node).is_none_or(|&at| now >= at + DIAL_INTERVAL);
        if is_due {
            self.dialled.insert(node.clone(), now);
        }
        is_due
    }

    /// Whether `node` has ever spoken, or been dialled aside.
    pub fn has_met(&self, node: &Addr) -> bool {
        self.nodes.get(node).is_some_and(Contact::has_spoken) || self.dialled.contains_key(node)
    }

    pub fn of(&self, node: &Addr) -> Contact {
        self.nodes.get(node).copied().unwrap_or_default()
    }

    pub fn last_heard(&self, is_wanted: impl Fn(&&Addr) -> bool) -> Option<&Addr> {
        let wanted = self.nodes.iter().filter(|(node, contact)| contact.has_spoken() && is_wanted(node));
        wanted.max_by_key(|&(node, contact)| (contact.heard, node)).map(|(node, _)| node)
    }

    /// `round_trip` is None if this answer says nothing of the node's speed.
    pub fn note_answer(&mut self, node: &Addr, sent: Duration, round_trip: Option<Duration>) {
        if let Some(contact) = self.nodes.get_mut(node) {
            contact.answered = contact.answered.max(sent);
            contact.round_trip = round_trip.unwrap_or(contact.round_trip);
        }
    }

    /// Moves the estimate a small step towards `latency`, so that it comes to rest where half of the calls are slower.
    pub fn note_latency(&mut self, now: Duration, latency: Duration) {
        let median = self.usual_latency(now);
        let step = (median / 32).max(MIN_STEP);
        self.median_latency = (if latency > median { median + step } else { median.saturating_sub(step) }, now);
    }

    /// How long calls have lately taken. Far longer is usual across a large overlay than between neighbours, and a node
    /// that took that for silence would add inquiries and copies to an overlay that is already slow.
    pub fn usual_latency(&self, now: Duration) -> Duration {
        let (median, at) = self.median_latency;
        if now < at + HALF_LIFE { median } else { Duration::ZERO }
    }

    pub fn note_served(&mut self, now: Duration, node: &Addr, group: &Arc<[Addr]>) {
        self.served.insert(node.clone(), (now, group.clone()));
    }

    pub fn last_served(&self, node: &Addr, group: &[Addr]) -> Option<Duration> {
        self.served.get(node).filter(|(_, served)| **served == *group).map(|(at, _)| *at)
    }

    pub fn note_lag(&mut self, now: Duration, lag: Duration) {
        if lag >= self.feared_lag(now) {
            self.worst_lag = (lag, now);
        }
    }

    /// Any leader may be this slow. A crowd of callers cannot afford to find out for each: their inquiries would
    /// overload its followers too.
    pub fn feared_lag(&self, now: Duration) -> Duration {
        let (lag, at) = self.worst_lag;
        lag.div_f32(1.0 + now.saturating_sub(at).div_duration_f32(HALF_LIFE).powi(2))
    }
}
