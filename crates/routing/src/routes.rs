//! The routing map.
//!
//! Invariant: the spans are disjoint and in key order, and each key has the latest route ever learned for it, unless a client has forgotten that.
//! So the map depends on what was heard, not on the order of hearing.

use std::sync::Arc;

use types::{Key, Prefix};
use wire::{Route, RouteVersion};

type Span = (Prefix, Arc<Route>);

/// Hints about who owns each key.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    spans: Vec<Span>,
    changes: u64,
}

impl Routes {
    /// Takes `route` for every key that has no later one. Returns whether anything changed.
    pub fn learn(&mut self, route: Arc<Route>) -> bool {
        let prefix = route.marker.prefix;
        let start = self.spans.partition_point(|(span, _)| span.last() < prefix.first());
        let end = self.spans.partition_point(|(span, _)| span.first() <= prefix.last());
        let overlapped = &self.spans[start..end];

        let mut tiles = Vec::new();
        match overlapped {
            [(span, known)] if span.covers(prefix) => {
                if !route.is_later_than(known) {
                    return false;
                }
                tile(*span, known, &[(prefix, route)], &mut tiles);
            }
            _ => {
                let later: Vec<Span> =
                    overlapped.iter().filter(|(_, known)| !route.is_later_than(known)).cloned().collect();
                tile(prefix, &route, &later, &mut tiles);
                if tiles.len() == later.len() {
                    return false;
                }
            }
        }
        self.spans.splice(start..end, tiles);
        self.changes += 1;
        true
    }

    /// Leaves the keys that had this route with none.
    pub(crate) fn forget(&mut self, route: &Route) {
        self.spans.retain(|(_, known)| (known.marker, known.version()) != (route.marker, route.version()));
        self.changes += 1;
    }

    /// It grows with every change, so a copy is current while it has the same.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn get(&self, key: Key) -> Option<&Arc<Route>> {
        let (span, route) = self.spans.get(self.spans.partition_point(|(span, _)| span.last() < key))?;
        span.contains(key).then_some(route)
    }

    /// The span that has this key, or else the widest prefix around it for which no route is known.
    pub fn span_of(&self, key: Key) -> Prefix {
        let place = self.spans.partition_point(|(span, _)| span.last() < key);
        let neighbours = self.spans[place.saturating_sub(1)..].iter().take(2).map(|(span, _)| *span);
        neighbours.clone().find(|span| span.contains(key)).unwrap_or_else(|| {
            let depths = neighbours.map(|span| (span.first().0 ^ key.0).leading_zeros() as u8 + 1);
            Prefix::of(key, depths.max().unwrap_or(0))
        })
    }

    /// A route later than `known` that parts the keys around `key` from their sibling, if no whole route to them has been
    /// learned. So it is while a split is sealed: the half that stays has a new route, and the frozen half has none yet.
    pub fn later_sibling(&self, key: Key, known: RouteVersion) -> Option<&Arc<Route>> {
        let span = self.span_of(key);
        let sibling = span.sibling().filter(|_| self.get(key).is_none_or(|route| route.marker.prefix != span))?;
        let start = self.spans.partition_point(|(span, _)| span.last() < sibling.first());
        let under = self.spans[start..].iter().take_while(|(span, _)| sibling.covers(*span));
        under.map(|(_, route)| route).find(|route| route.version() > known)
    }

    /// Disjoint prefixes in key order. A prefix is narrower than its route's where a later route hides a part.
    pub fn spans(&self) -> impl ExactSizeIterator<Item = (Prefix, &Arc<Route>)> {
        self.spans.iter().map(|(span, route)| (*span, route))
    }

    pub fn covers_every_key(&self) -> bool {
        self.spans().map(|(span, _)| 1 << (64 - span.depth())).sum::<u128>() == 1 << 64
    }

    /// Whether every key has a route, and no route is known to be partly out of date.
    pub fn is_complete(&self) -> bool {
        self.covers_every_key() && self.spans().all(|(span, route)| span == route.marker.prefix)
    }

    /// No route leads to the receiver of a sealed split. And one with no leader is only what some replica found on its disk,
    /// which may have been replaced long ago.
    pub fn names_every_member(&self) -> bool {
        self.is_complete() && self.spans().all(|(_, route)| route.term > 0)
    }

    /// Some route or other.
    pub fn pick(&self, number: usize) -> Option<&Arc<Route>> {
        Some(&self.spans[number.checked_rem(self.spans.len())?].1)
    }
}

/// Covers `prefix` with the spans in `later`, which all lie under it, and gives the gaps to `route`.
fn tile(prefix: Prefix, route: &Arc<Route>, later: &[Span], tiles: &mut Vec<Span>) {
    match later {
        [] => tiles.push((prefix, route.clone())),
        [only] if only.0 == prefix => tiles.push(only.clone()),
        _ => {
            let [lower, upper] = prefix.halves().expect("a prefix of the greatest depth has a narrower one under it");
            let (below, above) = later.split_at(later.partition_point(|(span, _)| lower.covers(*span)));
            tile(lower, route, below, tiles);
            tile(upper, route, above, tiles);
        }
    }
}
