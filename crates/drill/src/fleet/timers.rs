//! One timer for each of a set of numbered things. Most are cleared long before they are due, which costs one write.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

#[derive(Default)]
pub struct Timers {
    timers: Vec<Timer>,
    /// Holds each timer's `queued_for`, and perhaps later times that it no longer needs.
    queue: BinaryHeap<Reverse<(Nanos, usize)>>,
}

type Nanos = u64;
const NEVER: Nanos = Nanos::MAX;

#[derive(Clone, Copy)]
struct Timer {
    due: Nanos,
    /// It is looked at then, which is no later than it is due.
    queued_for: Nanos,
}

impl Timers {
    /// Replaces this one's timer.
    pub fn set(&mut self, number: usize, due: Option<Duration>) {
        if number >= self.timers.len() {
            self.timers.resize(number + 1, Timer { due: NEVER, queued_for: NEVER });
        }
        self.timers[number].due = due.and_then(|due| due.as_nanos().try_into().ok()).unwrap_or(NEVER);
        self.enqueue(number);
    }

    /// None is due before this.
    pub fn next_due(&self) -> Option<Duration> {
        self.queue.peek().map(|&Reverse((time, _))| Duration::from_nanos(time))
    }

    /// Clears a timer that is due, and gives its number.
    pub fn take_due(&mut self, now: Duration) -> Option<usize> {
        while self.next_due()? <= now {
            let Reverse((time, number)) = self.queue.pop()?;
            let timer = &mut self.timers[number];
            if timer.queued_for == time {
                timer.queued_for = NEVER;
                if Duration::from_nanos(timer.due) <= now {
                    timer.due = NEVER;
                    return Some(number);
                }
                self.enqueue(number);
            }
        }
        None
    }

    fn enqueue(&mut self, number: usize) {
        let Timer { due, queued_for } = &mut self.timers[number];
        if due < queued_for {
            *queued_for = *due;
            self.queue.push(Reverse((*due, number)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_fires_once_at_the_last_time_that_it_was_given() {
        let mut timers = Timers::default();
        for (number, times) in [[Some(2), Some(6)], [Some(7), Some(3)], [Some(4), None]].into_iter().enumerate() {
            times.into_iter().for_each(|time| timers.set(number, time.map(Duration::from_secs)));
        }
        let fired = (0..10).filter_map(|second| Some((second, timers.take_due(Duration::from_secs(second))?)));
        assert_eq!(Vec::from_iter(fired), [(3, 1), (6, 0)]);
        assert_eq!(timers.next_due(), None);
    }
}
