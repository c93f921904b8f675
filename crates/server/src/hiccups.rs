//! Measures the share of time in which this process cannot run, as jHiccup does: a thread sleeps, and notes how late
//! it wakes.
//!
//! The thread does no other work, and a scheduler soon runs a thread that has slept. So the figure does not rise with
//! the node's own load. It rises when the process is stopped, or when something that outranks it takes the machine.
//!
//! A sample needs about ten wake-ups, which a quiet node should be spared. So the thread takes one long sleep for each sample
//! until a sleep ends late, and then samples closely for a while.

use std::{
    io, thread,
    time::{Duration, Instant},
};

use node::HEALTH_PERIOD;

use crate::inbox::{Bell, InboxSender, Message};

/// Sleeps have random lengths, in microseconds, so that they cannot fall into step with a periodic stall.
const SLEEP_MICROS: std::ops::Range<u64> = 5_000..15_000;
const LONG_SLEEP_MICROS: std::ops::Range<u64> = 100_000..125_000;
/// A share of this much makes the next `CLOSE_SAMPLES` close ones. It is well below what makes a node slow.
const SUSPECT_SHARE: f32 = 0.05;
const CLOSE_SAMPLES: u32 = 10;
/// This much lateness is not counted. The node's own busy threads may keep a core for a scheduler's time slice.
const GRACE: Duration = Duration::from_millis(4);

/// Posts a [`Message::Stalled`] about every [`HEALTH_PERIOD`], for as long as the process lives.
pub fn spawn(to_loop: InboxSender) -> io::Result<()> {
    let measure = move || {
        // The node is awake often enough to take the samples.
        let (muted, mut close_samples) = (Bell::default(), 0u32);
        muted.answer();
        loop {
            let share = stalled_share(if close_samples > 0 { SLEEP_MICROS } else { LONG_SLEEP_MICROS }, thread::sleep);
            close_samples = if share >= SUSPECT_SHARE { CLOSE_SAMPLES } else { close_samples.saturating_sub(1) };
            to_loop.post_with(&muted, Message::Stalled(share));
        }
    };
    thread::Builder::new().name("hiccups".into()).spawn(measure).map(drop)
}

fn stalled_share(sleep_micros: std::ops::Range<u64>, sleep: impl Fn(Duration)) -> f32 {
    let start = Instant::now();
    let (mut now, mut stalled) = (start, Duration::ZERO);
    while now - start < HEALTH_PERIOD {
        let span = Duration::from_micros(rand::random_range(sleep_micros.clone()));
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
        let share = stalled_share(SLEEP_MICROS, |span| thread::sleep(span + Duration::from_millis(80)));
        assert!((0.75..1.0).contains(&share), "{share}");
    }
}
