//! Decides when a caller sends all of its calls through one [gateway](super::gateway).
//!
//! A caller that spreads its calls over a hundred leaders needs a packet for each, and on small machines packets are what
//! runs out. Through one node its calls fill a frame, and then share the overlay's packets. That adds 20 ms, or twice that among a hundred
//! nodes, so it pays once most calls queue for nearly as long. Only the caller can tell: the queue may be anywhere on the way.
//!
//! [`spell`](super::spell) says when it stops.

use std::time::Duration;

use rand::rngs::SmallRng;

use super::spell::{Spell, Stay};

/// Calls are counted over windows of this length.
const WINDOW: Duration = Duration::from_millis(500);

/// So many windows in a row must be congested. A stall of the caller's own machine is shorter.
const CONGESTED_WINDOWS: u8 = 2;

/// A call has queued if it took this much longer than the fastest, for each doubling of the shards from two.
/// The way through the overlay grows likewise.
const MAX_QUEUEING: Duration = Duration::from_millis(5);

/// A gateway needs about this many frames in a window, so a caller that uses fewer has nothing to save.
const MIN_FRAMES: u32 = 40;

/// Nor has one whose frames hold this many calls already.
const FULL_FRAME: u32 = 4;

/// A gateway and each node on the way handle calls one by one. A caller that makes more than this many a second would swamp
/// them, and [fills its own frames](super::frames).
const MAX_RATE: f32 = 4_000.0;

/// With fewer shards, the pauses that leaders ask for gather calls well enough.
const MIN_SHARDS: usize = 8;

/// The longest that a caller gathers before it tries the leaders again, in case the cause has passed.
const MAX_STAY: Duration = Duration::from_mins(10);

enum State {
    Direct { congested_windows: u8 },
    Gathering(Stay),
}

#[derive(Default)]
struct Window {
    began: Duration,
    calls: u32,
    /// Of calls that went straight to their leaders: the answers, their frames, and those that had queued.
    answers: u32,
    frames: u32,
    queued: u32,
}

pub(super) struct Gathering {
    /// Whether the caller is never to gather through a gateway.
    pub is_ruled_out: bool,
    state: State,
    spell: Spell,
    window: Window,
    /// Calls a second, over about the last two windows.
    rate: f32,
    fastest: Duration,
    max_queueing: Duration,
    /// Whether no answer of the latest frame has been counted.
    is_new_frame: bool,
}

impl Gathering {
    pub fn new() -> Gathering {
        Gathering {
            state: State::Direct { congested_windows: 0 },
            is_ruled_out: false,
            spell: Spell::default(),
            window: Window::default(),
            rate: 0.0,
            fastest: Duration::MAX,
            max_queueing: max_queueing(MIN_SHARDS),
            is_new_frame: false,
        }
    }

    pub fn is_on(&self) -> bool {
        matches!(self.state, State::Gathering { .. })
    }

    pub fn rate(&self) -> f32 {
        self.rate
    }

    /// Whether the caller makes too many calls for one gateway.
    pub fn is_heavy(&self) -> bool {
        self.rate >= MAX_RATE
    }

    pub fn begin_frame(&mut self) {
        self.is_new_frame = true;
    }

    /// A leader has answered. `latency` includes the pause that it asked for.
    pub fn count_answer(&mut self, latency: Duration) {
        self.fastest = self.fastest.min(latency);
        self.window.answers += 1;
        self.window.frames += u32::from(std::mem::take(&mut self.is_new_frame));
        self.window.queued += u32::from(latency >= self.fastest + self.max_queueing);
    }

    /// Returns whether this call has begun a window in which the caller gathers.
    pub fn count_call(&mut self, now: Duration, shards: usize, rng: &mut SmallRng) -> bool {
        self.window.calls += 1;
        if now < self.window.began + WINDOW {
            return false;
        }
        let window = std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let rate = window.calls as f32 / (now - window.began).as_secs_f32();
        self.rate += (rate - self.rate) * (now - window.began).div_duration_f32(2 * WINDOW).min(1.0);
        let is_thin = !self.is_ruled_out && shards >= MIN_SHARDS && rate < MAX_RATE;
        self.max_queueing = max_queueing(shards);
        self.state = match self.state {
            State::Gathering(stay) if stay.lasts(now, rate) && rate < MAX_RATE => return true,
            State::Direct { congested_windows } if window.is_congested() && is_thin => match congested_windows + 1 {
                CONGESTED_WINDOWS => State::Gathering(self.spell.begin_stay(now, rate, MAX_STAY, rng)),
                congested_windows => State::Direct { congested_windows },
            },
            _ => State::Direct { congested_windows: 0 },
        };
        self.is_on()
    }
}

fn max_queueing(shards: usize) -> Duration {
    MAX_QUEUEING * (shards.max(MIN_SHARDS) / 2).ilog2()
}

impl Window {
    /// Most calls must have queued, so that one slow machine does not add to everybody's latency.
    fn is_congested(&self) -> bool {
        2 * self.queued > self.answers && self.frames >= MIN_FRAMES && self.answers < FULL_FRAME * self.frames
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    struct Caller {
        gathering: Gathering,
        now: Duration,
        shards: usize,
        /// The latency of a call that queues.
        slow: Duration,
    }

    impl Caller {
        /// It has seen an answer in 3 ms.
        fn new() -> Caller {
            let mut gathering = Gathering::new();
            gathering.count_answer(3 * MS);
            Caller { gathering, now: Duration::ZERO, shards: MIN_SHARDS, slow: 30 * MS }
        }

        /// Makes `rate` calls a second, of which `slow_percent` queue. Returns whether it gathers afterwards.
        fn call(&mut self, millis: u32, rate: u32, slow_percent: u32, calls_a_frame: u32) -> bool {
            let rng = &mut SmallRng::seed_from_u64(1);
            for call in 0..millis * rate / 1_000 {
                self.now += 1_000 * MS / rate;
                self.gathering.count_call(self.now, self.shards, rng);
                let latency = if call * 37 % 100 < slow_percent { self.slow } else { 5 * MS };
                if call % calls_a_frame == 0 {
                    self.gathering.begin_frame();
                }
                self.gathering.count_answer(latency);
            }
            self.gathering.is_on()
        }
    }

    #[test]
    fn a_caller_gathers_until_its_own_load_falls() {
        let mut caller = Caller::new();
        assert!(caller.call(2_000, 400, 80, 1));
        // The queues are back whenever it tries the leaders.
        let mut trials = 0;
        while caller.now < Duration::from_secs(150) {
            while caller.call(100, 400, 0, 1) {}
            assert!(caller.call(1_600, 400, 80, 1));
            trials += 1;
        }
        assert!(trials < 10, "{trials}");
        assert!(caller.call(60_000, 300, 0, 1));
        assert!(!caller.call(2_000, 150, 0, 1));
    }

    #[test]
    fn a_caller_gathers_for_three_seconds_at_most_after_a_short_spell() {
        let mut caller = Caller::new();
        assert!(caller.call(2_000, 400, 80, 1));
        assert!(!caller.call(3_000, 400, 0, 1));
    }

    #[test]
    fn a_caller_leaves_its_gateway_once_it_would_swamp_it() {
        let mut caller = Caller { shards: 128, slow: 50 * MS, ..Caller::new() };
        assert!(caller.call(1_600, 2_000, 100, 1));
        assert!(!caller.call(600, 30_000, 100, 1));
        assert!(!caller.call(2_000, 30_000, 100, 1));
    }

    #[test]
    fn a_caller_stays_direct_while_its_queues_are_shorter_than_the_way_through_the_overlay() {
        let gathers = |shards| Caller { shards, ..Caller::new() }.call(2_000, 400, 100, 1);
        assert_eq!([8, 128].map(gathers), [true, false]);
    }

    #[test]
    fn a_caller_with_nothing_to_gain_stays_direct() {
        assert!(!Caller::new().call(600, 400, 100, 1), "a short stall");
        assert!(!Caller::new().call(5_000, 400, 25, 1), "a few slow leaders");
        assert!(!Caller::new().call(5_000, 20, 100, 1), "few calls");
        assert!(!Caller::new().call(5_000, 2_000, 100, 8), "full frames");
        assert!(!Caller::new().call(2_000, 8_000, 100, 1), "many calls for each shard");
    }
}
