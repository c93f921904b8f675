//! How many calls a node keeps open for HTTP's batches.
//!
//! A call that is let in waits for all that are open. If that takes longer than callers wait, they hang up and ask again, and every
//! answer is work for nobody. No fixed count prevents that on every machine. So while the node or its leaders are short of time, the
//! room is what they lately got through in [`TARGET_LATENCY`], which by Little's law is then about what a call takes.

use std::time::{Duration, Instant};

use http::MAX_BATCHED_CALLS;
use wire::{Answer, Response, Unavailable};

/// The slowest calls take a few times as long, and should still end within the second after which callers commonly give up.
pub const TARGET_LATENCY: Duration = Duration::from_millis(250);

/// The rate is the best of the last few intervals, so that one stall does not pass for a slow cluster.
const INTERVAL: Duration = Duration::from_millis(250);
const INTERVALS: usize = 4;

/// Two full batches, so that one is read while the other commits.
const MIN_CALLS: usize = 2000;

/// While calls do not queue, the room doubles in this time.
const DOUBLING: Duration = Duration::from_secs(1);

/// Fewer answers than this in a second show an outage, and say nothing of how fast the cluster is.
const MIN_RATE: f32 = 1000.0;

pub struct Room {
    calls: usize,
    /// The answers in a second, in each of the last intervals.
    rates: [f32; INTERVALS],
    since: Instant,
    answers: usize,
    /// Whether a leader has refused or paced a call since then.
    has_met_congestion: bool,
}

impl Room {
    pub fn new(now: Instant) -> Room {
        Room { calls: MAX_BATCHED_CALLS, rates: [0.0; INTERVALS], since: now, answers: 0, has_met_congestion: false }
    }

    pub fn hear(&mut self, responses: &[Response]) {
        for response in responses {
            self.answers += usize::from(!matches!(response.answer, Answer::Retry(_) | Answer::Redirect(_)));
            self.has_met_congestion |=
                response.pause_ms > 0 || matches!(response.answer, Answer::Retry(Unavailable::Overloaded));
        }
    }

    /// Gives the new room, once in each interval. `open` counts the calls that take room, and `is_behind` is about this node.
    pub fn review(&mut self, now: Instant, open: usize, is_behind: bool) -> Option<usize> {
        let span = Some(now - self.since).filter(|&span| span >= INTERVAL)?;
        self.rates.rotate_right(1);
        self.rates[0] = self.answers as f32 / span.as_secs_f32();
        let rate = self.rates.into_iter().fold(0.0, f32::max);
        let fit = (rate * TARGET_LATENCY.as_secs_f32()) as usize;
        // Unless calls queue, the rate is only what callers have asked for.
        let calls = match (is_behind || self.has_met_congestion) && open > fit / 2 {
            true if rate < MIN_RATE => self.calls,
            true => fit,
            false => (self.calls as f32 * span.div_duration_f32(DOUBLING).exp2()) as usize,
        };
        *self = Room { calls: calls.clamp(MIN_CALLS, MAX_BATCHED_CALLS), rates: self.rates, ..Room::new(now) };
        Some(self.calls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room after so many intervals, in each of which a node that is behind hears so many answers, with so many calls open.
    fn after(room: &mut Room, intervals: u32, answers: usize, open: usize) -> usize {
        for _ in 0..intervals {
            room.hear(&vec![Response::new(1, Answer::Account(None)); answers]);
            room.review(room.since + INTERVAL, open, true).unwrap();
        }
        room.calls
    }

    #[test]
    fn the_room_follows_the_rate_of_an_overloaded_node_and_then_comes_back() {
        let room = &mut Room::new(Instant::now());
        assert_eq!([3000, 9000, 300].map(|answers| after(room, 4, answers, 9000)), [3000, 9000, MIN_CALLS]);
        assert_eq!(after(room, 20, 10, 9000), MIN_CALLS);
        assert_eq!(after(room, 20, 300, 10), MAX_BATCHED_CALLS);
    }

    #[test]
    fn a_node_with_time_to_spare_keeps_its_room_unless_a_leader_is_full() {
        let rooms = [Answer::Account(None), Answer::Retry(Unavailable::Overloaded)].map(|last| {
            let mut room = Room::new(Instant::now());
            room.hear(&vec![Response::new(1, Answer::Account(None)); 5000]);
            room.hear(&[Response::new(1, last)]);
            room.review(room.since + INTERVAL, 30_000, false)
        });
        assert_eq!(rooms, [Some(MAX_BATCHED_CALLS), Some(5000)]);
    }

    #[test]
    fn neither_a_light_load_nor_a_stall_nor_an_outage_takes_room_away() {
        let room = &mut Room::new(Instant::now());
        let intervals = [(8, 3000, 300), (1, 40_000, 4000), (3, 200, 30_000), (8, 10, 30_000)];
        let rooms = intervals.map(|(count, answers, open)| after(room, count, answers, open));
        assert_eq!(rooms, [MAX_BATCHED_CALLS; 4]);
    }
}
