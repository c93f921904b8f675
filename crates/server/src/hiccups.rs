//! Measures the share of time in which this process cannot run, as jHiccup does: a thread sleeps, and notes how late
//! it wakes.
//!
//! The thread does no other work, and a scheduler soon runs a thread that has slept. So the figure does not rise with
//! the node's own load. It rises when the process is stopped, or when something that outranks it takes the machine.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use node::HEALTH_PERIOD;

use crate::inbox::{InboxSender, Message};

/// Sleeps have random lengths, in microseconds, so that they cannot fall into step with a periodic stall.
const SLEEP_MICROS: std::ops::Range<u64> = 5_000..15_000;
/// This much lateness is not counted. The node's own busy threads may keep a core for a scheduler's time slice.
const GRACE: Duration = Duration::from_millis(4);

/// Posts a [`Message::Stalled`] about every [`HEALTH_PERIOD`], for as long as the process lives.
pub fn spawn(to_loop: InboxSender) -> io::Result<()> {
    let measure = move || {
        loop {
            to_loop.post(Message::Stalled(stalled_share(thread::sleep)));
        }
    };
    thread::Builder::new().name("hiccups".into()).spawn(measure).map(drop)
}

fn stalled_share(sleep: impl Fn(Duration)) -> f32 {
    let start = Instant::now();
    let (mut now, mut stalled) = (start, Duration::ZERO);
    while now - start < HEALTH_PERIOD {
        let span = Duration::from_micros(rand::random_range(SLEEP_MICROS));
        let due = now + span + GRACE;
        sleep(span);
        now = Instant::now();
        stalled += now.saturating_duration_since(due);
    }
    stalled.div_duration_f32(now - start)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversleeping_counts_as_a_stall() {
        let share = stalled_share(|span| thread::sleep(span + Duration::from_millis(80)));
        assert!((0.75..1.0).contains(&share), "{share}");
    }
}
