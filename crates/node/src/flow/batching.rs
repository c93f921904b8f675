//! How often a node proposes a log entry, which costs three syncs and a dozen wake-ups whatever it holds.
//!
//! All of a node's leaders propose at the same regular moments, called *beats*. The slower its commits, the further
//! apart the beats are, and the more each entry holds. So waiting for a beat adds only a fraction to a payment's
//! latency.
//!
//! A *busy* node, which has requests for every beat, spaces them further, and puts them on whole multiples of their
//! interval. If drivers count time from such a multiple, busy nodes beat together: a follower then gets all its
//! leaders' entries at once, and one sync serves them. Only speed depends on any of this.

use std::time::Duration;

use super::long_beats::LongBeats;

/// Beats are half a commit apart, within these bounds. Longer ones add to every wait, and did not shorten the tail.
const INTERVAL: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(3)];
/// A busy node's beats may be two commits apart, so the mean wait for a beat is about one commit. They are rounded up to
/// whole milliseconds, but never beyond this.
const BUSY_INTERVAL: Duration = Duration::from_millis(2);
/// Every interval of a busy node divides this, so nodes beat together if their times agree modulo this.
pub const BEAT_CYCLE: Duration = Duration::from_millis(12);
/// An event loop does about this many times as much work with short beats as with long ones.
const SHORT_BEATS_COST: f32 = 1.2;
/// A node is busy while requests come closer together than this. It is under the shortest interval, so a caller that
/// sends one request after another never makes a node busy, and is not slowed.
const BUSY_GAP: Duration = Duration::from_micros(900);
/// The requests by which a node must be ahead of that rate. It remembers twice as many.
const BURST: u32 = 64;
/// One stall says little about the machine, so a commit counts in the average as no longer than this.
const MAX_COUNTED_COMMIT: Duration = Duration::from_millis(12);

#[derive(Default)]
pub(crate) struct BatchTimer {
    /// A moving average of the time from proposing an entry to applying it.
    commit_time: Duration,
    /// A leaky bucket of clients' requests: when it will be empty, if one leaves in each [`BUSY_GAP`].
    drained_at: Duration,
    /// As of the last beat.
    is_busy: bool,
    last: Duration,
    pub long_beats: LongBeats,
}

impl BatchTimer {
    pub fn committed(&mut self, took: Duration) {
        self.commit_time = (self.commit_time * 63 + took.min(MAX_COUNTED_COMMIT)) / 64;
    }

    pub fn count_requests(&mut self, count: usize, now: Duration) {
        self.long_beats.count_requests(count);
        self.drained_at = (self.drained_at.max(now) + BUSY_GAP * count as u32).min(now + 2 * BURST * BUSY_GAP);
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    fn has_long_beats(&self) -> bool {
        self.is_busy && self.long_beats.are_on() && !xp::on(xp::S::nolong)
    }

    /// How busy the node would be without long beats. That decides when to split, since a handoff brings short ones back.
    pub fn busy_at_short_beats(&self, busy: f32) -> f32 {
        if self.has_long_beats() { (busy * SHORT_BEATS_COST).min(1.0) } else { busy }
    }

    /// A payment's wait, less what long beats may have added. That part is chosen, and is no sign of heat.
    pub fn wait_at_short_beats(&self, wait: Duration) -> Duration {
        if self.has_long_beats() { wait.saturating_sub(INTERVAL[1]) } else { wait }
    }

    /// About how long an entry takes to reach its followers and be synced there, or less. Its leader's own sync can wait as long.
    pub fn leaders_slack(&self) -> Duration {
        (self.commit_time / 2).min(BUSY_INTERVAL)
    }

    /// Whether the next beat is still to come, and will most likely have requests.
    pub fn expects_requests(&self, now: Duration) -> bool {
        self.is_busy && now < self.next_beat()
    }

    /// When the next beat falls. It has passed if nothing has been proposed lately.
    pub fn next_beat(&self) -> Duration {
        if xp::on(xp::S::beat) && self.is_busy {
            return Duration::from_micros((self.last.as_micros() as u64 + 1).next_multiple_of(xp::get(xp::S::beat)));
        }
        let interval = (self.commit_time / 2).clamp(INTERVAL[0], INTERVAL[1]);
        if !self.is_busy {
            return self.last + interval;
        }
        let least =
            if self.commit_time * 2 >= INTERVAL[1] { INTERVAL[1] } else { (self.commit_time * 2).min(BUSY_INTERVAL) };
        let millis = interval.max(least).as_micros().div_ceil(1000) as u64 * if self.has_long_beats() { 2 } else { 1 };
        Duration::from_millis((self.last.as_millis() as u64 + 1).next_multiple_of(millis))
    }

    /// When an entry may next be proposed. All leaders here go on the same beat, and so share a sync and their packets.
    pub fn next(&self, now: Duration) -> Duration {
        if self.last == now { now } else { self.next_beat() }
    }

    pub fn record_proposal(&mut self, now: Duration) {
        if self.next(now) <= now {
            self.last = now;
            self.is_busy = self.drained_at > now + BURST * BUSY_GAP;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The beats, in microseconds, in 6 ms after a second of one request every `gap` microseconds from `start`.
    fn beats(start: u64, gap: usize, commit: Duration) -> Vec<u128> {
        let (mut timer, mut beats) = (BatchTimer::default(), Vec::new());
        (0..1000).for_each(|_| timer.count_requests(1, Duration::ZERO));
        for now in (start..1_100_000).step_by(gap).map(Duration::from_micros) {
            timer.count_requests(1, now);
            if timer.next(now) <= now {
                timer.record_proposal(now);
                timer.committed(commit);
                beats.extend(timer.next_beat().as_micros().checked_sub(1_002_000).filter(|&beat| beat < 6_000));
            }
        }
        beats
    }

    #[test]
    fn busy_nodes_beat_together_whenever_their_requests_come() {
        for (start, gap) in [(0, 10), (777, 330), (1_234, 700)] {
            assert_eq!(beats(start, gap, MS / 3), [0, 1_000, 2_000, 3_000, 4_000, 5_000]);
            assert_eq!(beats(start, gap, MS), [0, 2_000, 4_000]);
            assert_eq!(beats(start, gap, 9 * MS), [0, 3_000]);
        }
    }

    #[test]
    fn after_a_burst_a_caller_that_sends_one_request_a_millisecond_waits_for_no_beat() {
        assert_eq!(beats(300, 1_000, MS), [300, 1_300, 2_300, 3_300, 4_300, 5_300]);
    }
}
