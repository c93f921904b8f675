//! The connections to one port that have not yet authenticated.
//!
//! **Invariant:** they hold few file descriptors, and none for long. When there are too many, the oldest is closed, never
//! the newest: a real caller needs only a round trip or two, so a flood of silent connections cannot keep it out.
//! But the oldest is first given a grace period, during which newcomers wait in the kernel's backlog. Otherwise a client
//! that opens many connections at once would have each push out an earlier one, reconnect those, and never be served.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    time::{Duration, Instant},
};

/// For the handshake and the token.
const AUTH_TIMEOUT: Duration = Duration::from_secs(10);

/// The grace period is this much for each place. So however few places there are, silent connections are cleared at
/// 4,000 a second, which empties the kernel's usual backlog in one.
const GRACE_PER_PLACE: Duration = Duration::from_micros(250);

/// How often a listener looks again while it may not accept.
pub const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(5);

/// Connections go by numbers, which must rise.
pub struct Unauthenticated {
    capacity: usize,
    waiting: BTreeMap<u64, Stranger>,
    by_address: HashMap<IpAddr, BTreeSet<u64>>,
}

#[derive(Clone, Copy)]
pub struct Stranger {
    pub from: IpAddr,
    since: Instant,
    /// How often it has had input, when it last had, and how long that was after the time before.
    pub steps: u32,
    last_step: Instant,
    pub pause: Duration,
}

impl Unauthenticated {
    pub fn new(capacity: usize) -> Unauthenticated {
        Unauthenticated { capacity, waiting: BTreeMap::new(), by_address: HashMap::new() }
    }

    /// Whether another connection may be accepted: there is room, or the oldest has had its grace period.
    pub fn is_open(&self, now: Instant) -> bool {
        let grace = GRACE_PER_PLACE * self.capacity as u32;
        self.waiting.len() < self.capacity
            || self.waiting.values().next().is_none_or(|oldest| now >= oldest.since + grace)
    }

    /// Returns the connection to close, if one must make way. An address with over half of the places loses its own.
    pub fn enter(&mut self, connection: u64, from: IpAddr, now: Instant) -> Option<u64> {
        self.waiting.insert(connection, Stranger { from, since: now, steps: 0, last_step: now, pause: Duration::ZERO });
        let same_address = self.by_address.entry(from).or_default();
        same_address.insert(connection);
        if self.waiting.len() <= self.capacity {
            return None;
        }
        let oldest = match same_address.first() {
            Some(&oldest) if same_address.len() > self.capacity / 2 => oldest,
            _ => *self.waiting.keys().next()?,
        };
        self.leave(oldest);
        Some(oldest)
    }

    pub fn contains(&self, connection: u64) -> bool {
        self.waiting.contains_key(&connection)
    }

    pub fn get(&self, connection: u64) -> Option<&Stranger> {
        self.waiting.get(&connection)
    }

    pub fn count_from(&self, address: IpAddr) -> usize {
        self.by_address.get(&address).map_or(0, BTreeSet::len)
    }

    /// Gives the connection as it was before this step.
    pub fn count_step(&mut self, connection: u64, now: Instant) -> Option<Stranger> {
        let stranger = self.waiting.get_mut(&connection)?;
        let (steps, pause) = (stranger.steps.saturating_add(1), now - stranger.last_step);
        Some(std::mem::replace(stranger, Stranger { steps, last_step: now, pause, ..*stranger }))
    }

    pub fn leave(&mut self, connection: u64) {
        let Some(Stranger { from, .. }) = self.waiting.remove(&connection) else { return };
        let same_address = self.by_address.get_mut(&from).expect("a connection is missing from its address's list");
        same_address.remove(&connection);
        if same_address.is_empty() {
            self.by_address.remove(&from);
        }
    }

    /// The next connection to close because its time is up.
    pub fn overdue(&mut self, now: Instant) -> Option<u64> {
        let (&oldest, _) = self.waiting.first_key_value().filter(|(_, it)| now > it.since + AUTH_TIMEOUT)?;
        self.leave(oldest);
        Some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_from_one_address_pushes_out_only_its_own() {
        let (mut unauthenticated, now, host) =
            (Unauthenticated::new(4), Instant::now(), |last| IpAddr::from([10, 0, 0, last]));
        let closed =
            [1, 2, 2, 2, 2, 3, 4].into_iter().zip(0..).map(|(last, id)| unauthenticated.enter(id, host(last), now));
        assert_eq!(Vec::from_iter(closed), [None, None, None, None, Some(1), Some(0), Some(2)]);
        assert!(!unauthenticated.is_open(now) && unauthenticated.is_open(now + 4 * GRACE_PER_PLACE));
        unauthenticated.leave(3);
        assert!(unauthenticated.is_open(now));
        assert_eq!(
            (unauthenticated.overdue(now + AUTH_TIMEOUT), unauthenticated.overdue(now + 2 * AUTH_TIMEOUT)),
            (None, Some(4))
        );
    }
}
