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
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::clients::{edge::Serial, staffing::WINDOW};

/// Under the second after which callers commonly dial again.
const MAX_DELAY: Duration = Duration::from_millis(750);

/// One hello in this time goes at once, which takes about a twentieth of a core.
const INTERVAL: Duration = Duration::from_millis(5);
/// So many of those may be saved up. An address with other handshakes under way leaves half of them for the rest.
const BURST: u32 = 32;

/// A caller that waits for its connection sends a request within this time of the handshake's last message.
pub const EAGER: Duration = Duration::from_millis(2);

/// A node is busy if its event loop or any worker has worked for this share of one of so many windows.
const BUSY_ABOVE: f32 = 0.4;
const BUSY_WINDOWS: u32 = 20;
/// The same for a node that is behind.
const BEHIND_ABOVE: f32 = 0.9;
const BEHIND_WINDOWS: u32 = 6;

/// How short of CPU the node has lately been. The event loop writes it, and the door reads it. Windows are counted and not
/// timed, so that a stall erases nothing.
#[derive(Default)]
pub struct Pressure {
    busy_windows_left: AtomicU32,
    behind_windows_left: AtomicU32,
}

impl Pressure {
    /// Takes a window's length, and the share of it for which the busiest thread worked. One that holds a stall may look idle.
    pub fn review(&self, window: Duration, busiest: f32) {
        let count = |left: &AtomicU32, is_renewed, windows| {
            left.store(if is_renewed { windows } else { left.load(Relaxed).saturating_sub(1) }, Relaxed)
        };
        count(&self.busy_windows_left, busiest > BUSY_ABOVE, BUSY_WINDOWS);
        count(&self.behind_windows_left, busiest > BEHIND_ABOVE || window > 2 * WINDOW, BEHIND_WINDOWS);
    }

    pub fn is_busy(&self) -> bool {
        self.busy_windows_left.load(Relaxed) > 0
    }

    pub fn is_behind(&self) -> bool {
        self.is_busy() && self.behind_windows_left.load(Relaxed) > 0
    }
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
            self.delayed.insert((now + MAX_DELAY.mul_f32(rand::random()), connection));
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
    fn a_stall_puts_only_a_busy_node_behind_and_not_for_long() {
        let pressure = Pressure::default();
        let windows = [(4, 0.0, 1), (1, 0.6, 10), (4, 0.1, 1), (1, 0.6, 10), (1, 1.0, 1), (1, 0.1, 30)];
        let states = windows.map(|(length, busiest, count)| {
            (0..count).for_each(|_| pressure.review(length * WINDOW, busiest));
            u8::from(pressure.is_busy()) + u8::from(pressure.is_behind())
        });
        assert_eq!(states, [0, 1, 2, 1, 2, 0]);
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
