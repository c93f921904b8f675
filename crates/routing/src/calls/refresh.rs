//! Keeps the routes of a caller that hears no gossip from going stale while all is well.
//!
//! An answer has no route in it. So a caller whose leader or carrier keeps answering would never hear that the shard's other
//! machines have been replaced, and would know no live node once that one had gone. Beside a call it therefore now and then asks
//! for that call's route. No call waits for the answer, no connection is made for it, and an idle caller asks nothing.

use std::time::Duration;

use wire::Op;

use super::Calls;

/// A busy caller asks this often, which is less than it takes to replace a shard's machines.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// So a crowd's questions add about 3% to its requests at most, unless its callers each call less than once a second.
const CALLS_PER_REFRESH: u32 = 32;
/// A caller with fewer calls asks with the first one after this long.
const MAX_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Refresh {
    /// The time of the last question, or else of the first call.
    since: Option<Duration>,
    calls: u32,
}

impl Refresh {
    /// Returns whether a question is due.
    fn count_call(&mut self, now: Duration) -> bool {
        self.calls = self.calls.saturating_add(1);
        now >= *self.since.get_or_insert(now) + if self.calls < CALLS_PER_REFRESH { MAX_INTERVAL } else { MIN_INTERVAL }
    }
}

impl<T> Calls<T> {
    /// For a caller whose routes come only from its own calls.
    pub fn keep_routes_fresh(&mut self) {
        self.refresh = Some(Refresh::default());
    }

    pub(super) fn refresh_route(&mut self, now: Duration, op: &Op) {
        if self.refresh.as_mut().is_some_and(|refresh| refresh.count_call(now))
            && let Some(key) = op.key()
            && let Some(node) = self.health.last_heard(|node| self.health.of(node).is_connected)
        {
            self.refresh = Some(Refresh { since: Some(now), calls: 0 });
            self.ask_for_route(node.clone(), key);
        }
    }
}
