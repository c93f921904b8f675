//! How many calls a node keeps open for HTTP's batches.
//!
//! A call that is let in waits for all that are open. If that takes longer than callers wait, they hang up and ask again, and every
//! answer is work for nobody. No fixed count prevents that on every machine. So while the node or its leaders are short of time, the
//! room is what they lately got through in [`TARGET_LATENCY`], which by Little's law is then about what a call takes.

use std::time::{Duration, Instant};

use http::MAX_BATCHED_CALLS;

/// The slowest calls take a few times as long, and should still end within the second after which callers commonly give up.
const TARGET_LATENCY: Duration = Duration::from_millis(250);

/// Each review takes the rate over this time. It at most halves or doubles the room, so one stall closes no door.
const INTERVAL: Duration = Duration::from_millis(250);

/// Two full batches, so that one is read while the other commits.
const MIN_CALLS: usize = 2000;

/// Without congestion, the room doubles in this time.
const DOUBLING: Duration = Duration::from_secs(1);

/// Fewer answers than this in an interval show an outage, and say nothing of how fast the cluster is.
const MIN_ANSWERS: usize = 250;

pub struct Room {
    calls: usize,
    since: Instant,
    answers: usize,
    /// Whether a leader has refused or paced a call since then.
    has_met_congestion: bool,
}

impl Room {
    pub fn new(now: Instant) -> Room {
        Room { calls: MAX_BATCHED_CALLS, since: now, answers: 0, has_met_congestion: false }
    }

    pub fn hear(&mut self, responses: &[wire::Response]) {
        use wire::{Answer, Unavailable};
        for response in responses {
            self.answers += usize::from(!matches!(response.answer, Answer::Retry(_) | Answer::Redirect(_)));
            self.has_met_congestion |=
                response.pause_ms > 0 || matches!(response.answer, Answer::Retry(Unavailable::Overloaded));
        }
    }

    /// Gives the new room, once in each interval. `is_behind` is about this node.
    pub fn review(&mut self, now: Instant, is_behind: bool) -> Option<usize> {
        let span = Some(now - self.since).filter(|&span| span >= INTERVAL)?;
        let (before, fit) = (self.calls as f32, self.answers as f32 * TARGET_LATENCY.div_duration_f32(span));
        let calls = match is_behind || self.has_met_congestion {
            true if self.answers < MIN_ANSWERS => before,
            true => fit.clamp(before / 2.0, before * 2.0),
            false => before * span.div_duration_f32(DOUBLING).exp2(),
        };
        *self = Room { calls: (calls as usize).clamp(MIN_CALLS, MAX_BATCHED_CALLS), ..Room::new(now) };
        Some(self.calls)
    }
}

#[cfg(test)]
mod tests {
    use wire::{Answer, Response, Unavailable};

    use super::*;

    /// The room after so many intervals, in each of which the relay hears so many answers, and perhaps a refusal.
    fn after(room: &mut Room, intervals: u32, answers: usize, is_behind: bool, is_refused: bool) -> usize {
        for _ in 0..intervals {
            room.hear(&vec![Response::new(1, Answer::Account(None)); answers]);
            room.hear(&vec![Response::new(1, Answer::Retry(Unavailable::Overloaded)); usize::from(is_refused)]);
            room.review(room.since + INTERVAL, is_behind).unwrap();
        }
        room.calls
    }

    #[test]
    fn the_room_follows_the_rate_of_a_node_that_is_behind_and_then_comes_back() {
        let room = &mut Room::new(Instant::now());
        assert_eq!(after(room, 1, 3000, true, false), MAX_BATCHED_CALLS / 2);
        assert_eq!([3000, 9000, 300].map(|answers| after(room, 4, answers, true, false)), [3000, 9000, MIN_CALLS]);
        assert_eq!(after(room, 20, 300, false, false), MAX_BATCHED_CALLS);
    }

    #[test]
    fn an_idle_node_heeds_a_leader_that_is_full() {
        assert_eq!(after(&mut Room::new(Instant::now()), 4, 5000, false, true), 5000);
    }

    #[test]
    fn neither_a_light_load_nor_an_outage_takes_room_away() {
        let room = &mut Room::new(Instant::now());
        assert_eq!([after(room, 8, 300, false, false), after(room, 8, 10, true, true)], [MAX_BATCHED_CALLS; 2]);
    }
}
