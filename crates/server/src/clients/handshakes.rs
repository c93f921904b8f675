//! The order in which the door reads one port's unauthenticated connections. A step of a TLS handshake costs as much as many
//! requests, so a crowd's steps take seconds.
//!
//! **Invariant:** a handshake that waits for its peer holds no place, so silent connections cannot keep others out.
//!
//! Addresses take turns, so a crowd at one waits only for itself. Before its request, nothing tells a caller from a crowd at
//! its own address. So there a handshake that has just begun goes first, and then that of the newest connection, as in the last-in,
//! first-out queues of overloaded servers. Nobody waits for a crowd that connected earlier, or that says hello later.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    net::IpAddr,
};

use crate::clients::edge::Serial;

/// A handshake and its token need three steps, or a few more if their messages come in pieces. One that has had these goes
/// first no longer, since peers that send a byte at a time could otherwise keep every place.
const FAVOURED_STEPS: u32 = 5;

/// The connections that have input.
#[derive(Default)]
pub struct Handshakes {
    /// Each address's, of which the last goes first. No set is empty.
    waiting: HashMap<IpAddr, BTreeSet<Rank>>,
    /// The same addresses, in the order of their turns.
    turns: VecDeque<IpAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_finishing: bool,
    connection: Serial,
}

impl Handshakes {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Queues a connection that has had so many `steps`. In a lasting flood the oldest are closed before their turn comes,
    /// so this also forgets those.
    pub fn push(&mut self, from: IpAddr, connection: Serial, steps: u32, is_open: impl Fn(Serial) -> bool) {
        let waiting = self.waiting.entry(from).or_default();
        if waiting.is_empty() {
            self.turns.push_back(from);
        }
        while waiting.first().is_some_and(|oldest| !is_open(oldest.connection)) {
            waiting.pop_first();
        }
        waiting.insert(Rank { is_finishing: (1..FAVOURED_STEPS).contains(&steps), connection });
    }

    /// The next to take a step. It may have been closed.
    pub fn pop(&mut self) -> Option<Serial> {
        let from = self.turns.pop_front()?;
        let waiting = self.waiting.get_mut(&from)?;
        let next = waiting.pop_last()?;
        if waiting.is_empty() {
            self.waiting.remove(&from);
        } else {
            self.turns.push_back(from);
        }
        Some(next.connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CROWDED: [u8; 4] = [10, 0, 0, 1];

    /// Connections 1 to 3,000 come from one address, and have had `crowds_steps` each. Then this one has input.
    fn assert_prompt_in_a_crowd(crowds_steps: u32, from: [u8; 4], connection: Serial, steps: u32) {
        let mut handshakes = Handshakes::default();
        (1..=3000).for_each(|number| handshakes.push(CROWDED.into(), number, crowds_steps, |_| true));
        handshakes.push(from.into(), connection, steps, |_| true);
        let ahead = std::iter::from_fn(|| handshakes.pop()).position(|next| next == connection).unwrap();
        assert!(ahead <= 1, "a new connection waited for a crowd: {ahead} handshakes went first");
    }

    #[test]
    fn a_new_connection_does_not_wait_for_a_crowd_at_another_address() {
        assert_prompt_in_a_crowd(0, [10, 0, 0, 2], 0, 0);
    }

    #[test]
    fn a_new_connection_does_not_wait_for_a_crowd_at_its_own_address() {
        assert_prompt_in_a_crowd(0, CROWDED, 3001, 0);
    }

    /// Which of them is the caller cannot be known, and whoever goes last has waited for all the others.
    #[test]
    #[should_panic(expected = "a new connection waited for a crowd")]
    fn known_bug_37_a_new_connection_does_not_wait_for_a_crowd_that_connects_at_the_same_moment() {
        assert_prompt_in_a_crowd(0, CROWDED, 1500, 0);
    }

    #[test]
    fn a_handshake_that_has_begun_does_not_wait_for_a_later_crowd() {
        assert_prompt_in_a_crowd(0, CROWDED, 0, 1);
    }

    /// Their peers send a byte at a time, and always have another ready.
    #[test]
    fn a_new_connection_does_not_wait_for_handshakes_that_never_end() {
        assert_prompt_in_a_crowd(10, CROWDED, 3001, 0);
    }

    #[test]
    fn handshakes_that_are_closed_while_they_wait_keep_no_other_waiting() {
        let mut handshakes = Handshakes::default();
        (1..=3000).for_each(|number| handshakes.push(CROWDED.into(), number, 0, |other| other + 100 > number));
        assert!(std::iter::from_fn(|| handshakes.pop()).eq((2901..=3000).rev()));
    }
}
