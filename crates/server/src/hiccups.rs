//! Measures the share of time in which this process cannot run, as jHiccup does: a thread sleeps, and notes how late
//! it wakes.
//!
//! The thread does no other work, and a scheduler soon runs a thread that has slept. So the figure does not rise with
//! the node's own load. It rises when the process is stopped, or when something that outranks it takes the machine.
//!
//! A sample needs about ten wake-ups, which a quiet node should be spared. So the thread takes one long sleep for each sample
//! until a sleep ends late or a peer stalls, and then samples closely for a while. A long sleep that ends on time proves nothing,
//! since the process may have been stopped for most of it.

use std::{
    io,
    sync::mpsc::{self, RecvTimeoutError, SyncSender},
    thread,
    time::{Duration, Instant},
};

use node::HEALTH_PERIOD;

use crate::inbox::{Bell, InboxSender, Message};

/// Sleeps have random lengths, in microseconds, so that they cannot fall into step with a periodic stall.
const SLEEP_MICROS: std::ops::Range<u64> = 5_000..15_000;
const LONG_SLEEP_MICROS: std::ops::Range<u64> = 100_000..125_000;
/// A share of this much makes the next `CLOSE_SAMPLES` close ones. It is well below what makes a node slow.
const SUSPECT_SHARE: f32 = 0.05;
const CLOSE_SAMPLES: u32 = 3;
/// This much lateness is not counted. The node's own busy threads may keep a core for a scheduler's time slice.
const GRACE: Duration = Duration::from_millis(4);

pub struct Hiccups(SyncSender<()>);

impl Hiccups {
    /// Makes the next samples close ones.
    pub fn look_closely(&self) {
        let _ = self.0.try_send(());
    }
}

/// Posts a [`Message::Stalled`] about every [`HEALTH_PERIOD`], until the result is dropped.
pub fn spawn(to_loop: InboxSender) -> io::Result<Hiccups> {
    let (asker, asked) = mpsc::sync_channel(1);
    let measure = move || {
        // The node is awake often enough to take the samples.
        let (muted, mut close_samples) = (Bell::default(), 0u32);
        muted.answer();
        loop {
            let share = if close_samples > 0 {
                Some(stalled_share(thread::sleep))
            } else {
                let (start, span) = (Instant::now(), Duration::from_micros(rand::random_range(LONG_SLEEP_MICROS)));
                match asked.recv_timeout(span) {
                    Ok(()) => Some(stalled_share(thread::sleep)),
                    Err(RecvTimeoutError::Timeout) => {
                        Some(1.0 - (span + GRACE).div_duration_f32(start.elapsed())).filter(|&it| it >= SUSPECT_SHARE)
                    }
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            };
            close_samples = if share >= Some(SUSPECT_SHARE) { CLOSE_SAMPLES } else { close_samples.saturating_sub(1) };
            to_loop.post_with(&muted, Message::Stalled(share));
        }
    };
    thread::Builder::new().name("hiccups".into()).spawn(measure).map(|_| Hiccups(asker))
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
