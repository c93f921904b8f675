//! The connections to one port that have not yet shown who they are.
//!
//! **Invariant:** strangers hold few seats, and none for long. When there are too many, the one that has waited longest
//! goes, never the newcomer: a real caller needs only a round trip or two, so a crowd of silent ones cannot keep it out.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    time::{Duration, Instant},
};

/// For the handshake and the token.
const PATIENCE: Duration = Duration::from_secs(10);

/// Connections go by numbers, which must rise.
pub struct Lobby {
    room: usize,
    waiting: BTreeMap<u64, (IpAddr, Instant)>,
    by_address: HashMap<IpAddr, BTreeSet<u64>>,
}

impl Lobby {
    /// One address may have half of the room.
    pub fn new(room: usize) -> Lobby {
        Lobby { room, waiting: BTreeMap::new(), by_address: HashMap::new() }
    }

    /// Returns the connection to close, if one must make way.
    pub fn enter(&mut self, connection: u64, from: IpAddr, now: Instant) -> Option<u64> {
        self.waiting.insert(connection, (from, now));
        let neighbours = self.by_address.entry(from).or_default();
        neighbours.insert(connection);
        let oldest = match neighbours.first() {
            Some(&oldest) if neighbours.len() > self.room / 2 => oldest,
            _ => *self.waiting.keys().next().filter(|_| self.waiting.len() > self.room)?,
        };
        self.leave(oldest);
        Some(oldest)
    }

    pub fn leave(&mut self, connection: u64) {
        let Some((from, _)) = self.waiting.remove(&connection) else { return };
        let neighbours = self.by_address.get_mut(&from).expect("it entered both");
        neighbours.remove(&connection);
        if neighbours.is_empty() {
            self.by_address.remove(&from);
        }
    }

    /// The next connection to close because its time is up.
    pub fn overdue(&mut self, now: Instant) -> Option<u64> {
        let (&oldest, _) = self.waiting.first_key_value().filter(|(_, (_, since))| now > *since + PATIENCE)?;
        self.leave(oldest);
        Some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_from_one_address_pushes_out_only_its_own() {
        let (mut lobby, now, host) = (Lobby::new(4), Instant::now(), |last| IpAddr::from([10, 0, 0, last]));
        let closed = [1, 2, 2, 2, 2, 3, 4].into_iter().zip(0..).map(|(last, id)| lobby.enter(id, host(last), now));
        assert_eq!(Vec::from_iter(closed), [None, None, None, Some(1), Some(2), None, Some(0)]);
        lobby.leave(3);
        assert_eq!((lobby.overdue(now + PATIENCE), lobby.overdue(now + 2 * PATIENCE)), (None, Some(4)));
    }
}
