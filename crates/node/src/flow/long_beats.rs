//! When a busy node that is short of CPU doubles the time between its beats. Only speed depends on this.
//!
//! About a third of such a node's work is for its beats, whatever they carry. Long beats halve that, and add a little to every
//! wait. Callers who send only as they are answered would then get less done, and nothing in a request shows who they are. So the
//! node compares: it returns to short beats for one report now and then, and keeps them if they bring it more requests.

use std::time::Duration;

use super::timeouts::AFTER_HANDOFF;

/// Long beats begin once serving takes this share of a core, and end once it takes less than the second. The two differ
/// by what long beats save, so that a load has the same waits after a burst as before it.
const BEGIN_ABOVE: f32 = 0.5;
const END_BELOW: f32 = 0.4;
/// A rate of requests is clearly higher than another if it is this many times as high.
const CLEARLY_HIGHER: f32 = 1.15;
/// In reports: how long beats stay long on trial, and once they have passed one, and how long they stay short once they have failed.
const TRIAL: u32 = 2;
const PASSED: u32 = 16;
const FAILED: u32 = 60;

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Unneeded,
    /// Beats are short for so many more reports. The last of them gives the rate for a comparison.
    Short { left: u32 },
    /// Beats are long for so many more reports. Short ones brought the rate `before`.
    Long { left: u32, before: f32 },
    /// Beats are short for one report. Long ones brought the rate `during`.
    Comparing { before: f32, during: f32 },
}

#[derive(Default)]
pub(crate) struct LongBeats {
    phase: Phase,
    /// The requests since the last report, the time of that report, and the rate in it.
    requests: usize,
    reported: Duration,
    last_rate: f32,
    short_until: Duration,
}

impl LongBeats {
    pub fn are_on(&self) -> bool {
        matches!(self.phase, Phase::Long { .. })
    }

    pub fn count_requests(&mut self, count: usize) {
        self.requests += count;
    }

    /// Keeps beats short at a node that leads either side of a handoff, whose payers have other waits to bear.
    pub fn note_handoff(&mut self, now: Duration) {
        (self.phase, self.short_until) = (Phase::Unneeded, now + AFTER_HANDOFF);
    }

    /// Takes the share of a core that serving has taken since the last report.
    pub fn report(&mut self, core_use: f32, now: Duration) {
        let span = now - std::mem::replace(&mut self.reported, now);
        let rate = std::mem::take(&mut self.requests) as f32 / span.as_secs_f32();
        // A stall moves requests from one report to the next, so the better of two counts.
        let lately = rate.max(std::mem::replace(&mut self.last_rate, rate));
        self.phase = match self.phase {
            _ if core_use < END_BELOW || now < self.short_until => Phase::Unneeded,
            Phase::Unneeded | Phase::Short { left: 1 } | Phase::Comparing { .. } if core_use <= BEGIN_ABOVE => {
                Phase::Unneeded
            }
            Phase::Unneeded => Phase::Short { left: 1 },
            Phase::Short { left: 1 } => Phase::Long { left: TRIAL, before: rate },
            Phase::Short { left } => Phase::Short { left: left - 1 },
            Phase::Long { left, before } if left == 1 || before > CLEARLY_HIGHER * lately => {
                Phase::Comparing { before, during: lately }
            }
            Phase::Long { left, before } => Phase::Long { left: left - 1, before },
            Phase::Comparing { before, during } => match [before, rate].map(|it| it > CLEARLY_HIGHER * during) {
                [_, false] => Phase::Long { left: PASSED, before: rate },
                // The load may only be rising.
                [false, true] => Phase::Long { left: TRIAL, before: rate },
                [true, true] => Phase::Short { left: FAILED },
            },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPORT: Duration = Duration::from_millis(500);

    /// How many of so many reports have long beats. `requests` is given a report's number, and whether its beats are long.
    fn long_reports(beats: &mut LongBeats, reports: usize, core_use: f32, requests: fn(usize, bool) -> usize) -> usize {
        let is_long = |&report: &usize| {
            let is_long = beats.are_on();
            beats.count_requests(requests(report, is_long));
            beats.report(core_use, beats.reported + REPORT);
            is_long
        };
        (0..reports).filter(is_long).count()
    }

    #[test]
    fn beats_are_long_only_while_the_node_is_short_of_cpu() {
        let beats = &mut LongBeats::default();
        assert_eq!(
            [0.45, 0.6, 0.45, 0.6, 0.3].map(|core_use| long_reports(beats, 100, core_use, |_, _| 5_000)),
            [0, 92, 6, 92, 1]
        );
    }

    #[test]
    fn a_load_that_rises_or_falls_steeply_is_not_taken_for_callers_who_wait() {
        assert!(long_reports(&mut LongBeats::default(), 100, 0.9, |report, _| 100 * report * report) > 80);
        assert!(long_reports(&mut LongBeats::default(), 100, 0.9, |report, _| 1_000_000 / (1 + report)) > 80);
    }

    #[test]
    fn callers_who_wait_for_each_answer_keep_short_beats_even_after_a_slow_start() {
        assert_eq!(long_reports(&mut LongBeats::default(), 100, 0.9, |_, is_long| 8_000 >> u8::from(is_long)), 4);
        let warming = |report, is_long| if report < 10 { 1_000 } else { 8_000 >> u8::from(is_long) };
        assert!(long_reports(&mut LongBeats::default(), 1_000, 0.9, warming) < 70);
    }

    #[test]
    fn a_handoff_ends_long_beats_at_once_and_for_two_seconds() {
        let beats = &mut LongBeats::default();
        long_reports(beats, 10, 0.9, |_, _| 5_000);
        beats.note_handoff(beats.reported);
        assert_eq!([5, 2].map(|reports| long_reports(beats, reports, 0.9, |_, _| 5_000)), [0, 2]);
    }
}
