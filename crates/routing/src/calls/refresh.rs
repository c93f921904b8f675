//! Keeps the routes of a caller that hears no gossip from going stale.
//!
//! An answer has no route in it. So a caller whose leader or carrier keeps answering would never hear that the shard's other
//! machines have been replaced, and would know no live node once that one had gone. Beside a call it therefore now and then asks
//! for that call's route. No call waits for the answer, no connection is made for it, and an idle caller asks nothing.
//!
//! A caller that has missed several splits of a shard fetches the whole map, since an inquiry finds only one part at a time.
//!
//! A later route is not always the better one: a shard whose folders have been put back uses its epochs and terms again.
//! So a route that has long led nowhere gives way to any other, once that one's leader has said that it leads.

use std::{sync::Arc, time::Duration};

use wire::{Addr, DataOp, Op, Route};

use super::{
    Calls,
    suspicion::{DISBELIEVE_AFTER, Path},
};
use crate::Routes;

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
            self.route_fetch = Some((node.clone(), self.route_question(key)));
        }
    }

    /// Compares a route that `from` has offered with those that are suspected. `is_news` says that the map has taken it.
    pub(super) fn weigh_route(
        &mut self,
        now: Duration,
        routes: &mut Routes,
        from: &Addr,
        offered: &Arc<Route>,
        is_news: bool,
    ) {
        let Some(leader) = offered.leader().map(|leader| &leader.addr).filter(|_| self.refresh.is_some()) else {
            return;
        };
        let prefix = offered.marker.prefix;
        let concerned = self.suspicions.iter().filter(|(_, suspicion)| prefix.contains(suspicion.key));
        for which in Vec::from_iter(concerned.map(|(&which, _)| which)) {
            let suspicion = &self.suspicions[&which];
            let leads_nowhere = now >= suspicion.began + DISBELIEVE_AFTER && !matches!(suspicion.path, Path::Via(_));
            let (key, is_rival) = (suspicion.key, !is_news && leads_nowhere && suspicion.leader() != leader);
            if is_news && prefix.depth() > which.0.depth() + 1 {
                self.route_fetch = Some((from.clone(), self.question(DataOp::Routes)));
            } else if is_rival && from != leader {
                let question = self.route_question(key);
                self.outgoing.push((leader.clone(), question));
            } else if is_rival {
                routes.forget(&suspicion.route);
                routes.learn(offered.clone());
                self.suspicions.remove(&which);
                let misled = Vec::from_iter(
                    self.find(|call| call.route_id() == Some(which)).into_iter().map(|id| self.take(id)),
                );
                self.end_outages(now, routes, |(span, _), _| which.0.covers(span));
                for mut call in misled {
                    call.route = None;
                    self.send(now, routes, call);
                }
            }
        }
    }
}
