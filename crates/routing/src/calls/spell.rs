//! How long a caller keeps to a gateway, once congestion has sent it there.
//!
//! Gateways shorten the queues, so short queues are no reason to return. A caller returns once its own rate has halved. The cause may
//! also have been a stall, or somebody else's burst. So it returns, too, when the congestion has lasted about twice as long as it had
//! at the start. That is exponential backoff: a short spell is soon forgotten, and in a long one few callers are back at any time.

use std::time::Duration;

use rand::{Rng, rngs::SmallRng};

/// The shortest stay at a gateway is half of this.
const FIRST_STAY: Duration = Duration::from_secs(3);

/// Congestion that comes back within this long of a stay's end belongs to the same spell.
const RELAPSE: Duration = Duration::from_secs(5);

/// A time of congestion, with the stays that it has caused.
#[derive(Default)]
pub(super) struct Spell {
    began: Duration,
    ends: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct Stay {
    until: Duration,
    /// The caller's calls a second when it began.
    first_rate: f32,
}

impl Spell {
    pub fn begin_stay(&mut self, now: Duration, rate: f32, longest: Duration, rng: &mut SmallRng) -> Stay {
        if now >= self.ends {
            self.began = now;
        }
        let until = now + (now - self.began).clamp(FIRST_STAY, longest) * rng.random_range(50..=100) / 100;
        self.ends = self.ends.max(until + RELAPSE);
        Stay { until, first_rate: rate }
    }
}

impl Stay {
    pub fn lasts(self, now: Duration, rate: f32) -> bool {
        now < self.until && 2.0 * rate >= self.first_rate
    }
}
