//! How many threads serve callers. With none, the event loop does so itself.
//!
//! Each thread adds to what a node can carry, if there is a core for it. But its wake-ups add to what the node costs, and its
//! passes are emptier. So there are as few as leave each of them time to spare.

use std::time::Duration;

/// Short, so that a burst or a copy soon gets another core.
pub const WINDOW: Duration = Duration::from_millis(50);

/// A thread is added once one that serves callers has been busy for this share of a window. Beyond it, queues grow quickly.
const GROW_ABOVE: f32 = 0.75;
/// The last thread is given up if the event loop could do its work and be less busy than this. That costs one wake-up.
const RECALL_BELOW: f32 = 0.65;
/// Any other is given up if the rest could do its work and be less busy than this, in so many windows on end. Most
/// connections then move, which costs each about as much as a request.
const SHRINK_BELOW: f32 = 0.55;
const CALM_WINDOWS: u32 = 40;

const MAX_THREADS: usize = 8;

/// The most threads for callers that suit a node with so many cores. The rest are for the event loop, the log and the archive.
pub fn http_threads(cores: usize) -> usize {
    cores.div_ceil(2).clamp(1, MAX_THREADS)
}

pub struct Staffing {
    pub threads: usize,
    pub max_threads: usize,
    calm_windows: u32,
    was_strained: bool,
}

impl Staffing {
    pub fn new(max_threads: usize) -> Staffing {
        Staffing { threads: 0, max_threads, calm_windows: 0, was_strained: false }
    }

    /// Takes the shares of a window for which the event loop and each worker were busy.
    pub fn review(&mut self, event_loop: f32, workers: &[f32]) {
        let (all, busiest) = (workers.iter().sum::<f32>(), workers.iter().copied().fold(0.0, f32::max));
        // A thread that has lost its core for a moment looks busy too, so connections move only after a second such window.
        let is_strained = self.threads > 0 && busiest > GROW_ABOVE;
        let must_grow = if self.threads == 0 { event_loop > GROW_ABOVE } else { is_strained && self.was_strained };
        let is_calm = all < SHRINK_BELOW * self.threads.saturating_sub(1) as f32 && !is_strained;
        self.calm_windows = if is_calm { self.calm_windows + 1 } else { 0 };
        self.was_strained = is_strained && !must_grow;
        if xp::on(xp::S::edge) {
            self.threads = self.max_threads.min(xp::get(xp::S::edge) as usize - 1);
        } else if must_grow {
            self.threads = self.max_threads.min(self.threads + 1);
        } else if self.calm_windows == CALM_WINDOWS || self.threads == 1 && event_loop + all < RECALL_BELOW {
            (self.threads, self.calm_windows) = (self.threads - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Callers bring so many cores of work for so many windows, and the node has 0.3 of its own. Returns the threads at the end.
    fn carry(staffing: &mut Staffing, cores: f32, windows: u32) -> usize {
        for _ in 0..windows {
            let each = (cores / staffing.threads.max(1) as f32).min(1.0);
            let event_loop = 0.3 + if staffing.threads == 0 { each } else { 0.0 };
            staffing.review(event_loop, &vec![each; staffing.threads.max(1)]);
        }
        staffing.threads
    }

    #[test]
    fn threads_follow_the_load_within_their_limit() {
        let staffing = &mut Staffing::new(4);
        let threads = [(0.3, 100), (0.6, 1), (2.0, 4), (2.0, 100), (9.0, 100), (0.8, 10), (0.8, 100), (0.1, 100)]
            .map(|(cores, windows)| carry(staffing, cores, windows));
        assert_eq!(threads, [0, 1, 3, 3, 4, 4, 2, 0]);
        assert_eq!(carry(&mut Staffing::new(0), 2.0, 100), 0);
    }

    #[test]
    fn one_stall_moves_no_connection() {
        let staffing = &mut Staffing::new(4);
        assert_eq!([0.6, 1.0, 0.6, 1.0, 0.6].map(|cores| carry(staffing, cores, 1)), [1; 5]);
    }
}
