//! Spreads a crowd's TLS handshakes over time, while the node is busy. After a stall, every HTTP caller whose connections
//! were all waiting has opened one more. To answer those at once would keep the node late, and so bring yet more.
//!
//! **Invariant:** the ration delays a hello once, by under [`MAX_DELAY`].
//!
//! Nothing in a hello tells a spare connection from a caller's only one. But the latter brings a request as soon as it can,
//! and each that does lets a delayed hello go. So a crowd of spares is spread out, and a crowd that needs its connections is not.
//! That is suspended while the node is behind, since callers then have requests waiting for their spares too.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use crate::clients::edge::Serial;

/// Under the second after which callers commonly dial again.
const MAX_DELAY: Duration = Duration::from_millis(750);

/// One hello in this time goes at once, which takes about a twentieth of a core.
const INTERVAL: Duration = Duration::from_millis(5);
/// So many of those may be saved up. An address with other handshakes under way leaves half of them for the rest.
const BURST: u32 = 32;

/// A caller that waits for its connection sends a request within this time of the handshake's last message.
pub const EAGER: Duration = Duration::from_millis(2);

pub fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

pub struct Ration {
    /// A leaky bucket of the hellos that went at once: when it will be empty.
    drained_at: Instant,
    delayed: BTreeSet<(Instant, Serial)>,
    /// How many of those may go before they are due.
    earned: usize,
}

impl Ration {
    pub fn new(now: Instant) -> Ration {
        Ration { drained_at: now, delayed: BTreeSet::new(), earned: 0 }
    }

    /// Returns whether this hello may be answered now. If not, [`Ration::release`] will give it back.
    pub fn admit(&mut self, connection: Serial, is_alone_at_its_address: bool, now: Instant) -> bool {
        let burst = if is_alone_at_its_address { BURST } else { BURST / 2 };
        let is_admitted = self.drained_at < now + INTERVAL * burst;
        if is_admitted {
            self.drained_at = self.drained_at.max(now) + INTERVAL;
        } else {
            self.delayed.insert((now + Duration::from_millis(knob("ZZ_DELAY", 750)).mul_f32(rand::random()), connection));
        }
        is_admitted
    }

    /// A connection has brought a request as soon as it could.
    pub fn reward(&mut self) {
        self.earned = self.delayed.len().min(self.earned + 1);
    }

    /// The next delayed hello that may be answered. Its connection may have been closed.
    pub fn release(&mut self, now: Instant) -> Option<Serial> {
        if self.next_due()? > now {
            self.earned = self.earned.checked_sub(1)?;
        }
        let (_, connection) = self.delayed.pop_first()?;
        self.earned = self.earned.min(self.delayed.len());
        Some(connection)
    }

    /// How long until a delayed hello may be answered.
    pub fn next_release(&self, now: Instant) -> Option<Duration> {
        self.next_due().map(|due| if self.earned > 0 { Duration::ZERO } else { due.saturating_duration_since(now) })
    }

    fn next_due(&self) -> Option<Instant> {
        self.delayed.first().map(|&(due, _)| due)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    const CROWD: usize = 3000;

    /// A ration at which a crowd from one address has just arrived, and how many of them went at once.
    fn after_a_crowd(now: Instant) -> (Ration, usize) {
        let mut ration = Ration::new(now);
        let at_once = (0..CROWD as Serial).filter(|&connection| ration.admit(connection, false, now)).count();
        (ration, at_once)
    }

    #[test]
    fn a_crowd_of_spares_is_spread_evenly_and_all_are_answered_in_time() {
        let now = Instant::now();
        let (mut ration, at_once) = after_a_crowd(now);
        let thirds = [1, 2, 3].map(|third| from_fn(|| ration.release(now + MAX_DELAY * third / 3)).count());
        assert!(thirds.iter().all(|count| (CROWD / 4..CROWD / 2).contains(count)), "{thirds:?}");
        assert_eq!((at_once + thirds.iter().sum::<usize>(), ration.next_release(now)), (CROWD, None));
    }

    #[test]
    fn a_crowd_that_needs_its_connections_waits_for_no_timer() {
        let now = Instant::now();
        let (mut ration, mut answered) = after_a_crowd(now);
        ration.reward();
        while ration.next_release(now) == Some(Duration::ZERO) {
            answered += from_fn(|| ration.release(now)).count();
            ration.reward();
        }
        assert_eq!(answered, CROWD);
    }

    #[test]
    fn a_caller_at_another_address_or_after_the_crowd_is_not_delayed() {
        let now = Instant::now();
        assert!(after_a_crowd(now).0.admit(Serial::MAX, true, now));
        assert!(after_a_crowd(now).0.admit(Serial::MAX, false, now + INTERVAL));
    }

    #[test]
    fn rewards_are_not_saved_up_for_a_later_crowd() {
        let now = Instant::now();
        let mut ration = Ration::new(now);
        (0..CROWD).for_each(|_| ration.reward());
        (0..CROWD as Serial).for_each(|connection| _ = ration.admit(connection, false, now));
        assert!(from_fn(|| ration.release(now)).count() < 10);
    }
}
