//! The time by which a node dates entries, forgets ids, and refuses ids that are dated in the future.
//!
//! No right answer depends on it, but a wrong time refuses good ids or admits bad ones. So a node goes by the median of
//! its own wall clock and its peers'. One bad time server can step most clocks at once, so the node also keeps
//! a *trusted* time on its monotonic clock, which follows a step of the median only once that has lasted ten minutes.
//! Until then ids are admitted up to the later of the two, and a step that is undone leaves no trace.
//! A node that starts cannot know of such a step, so it inherits the trusted time from its peers if any has one.
//!
//! Every clock is held as its *origin*: what it would have read when this run's `elapsed` was zero.

use std::time::Duration;

use ledger::Timestamp;

use crate::Now;

/// Clocks that differ by no more than this agree. A larger change between two reviews is a step.
const TOLERANCE_MS: u64 = 1_000;
/// How long the median must hold still to be trusted, in a node that trusts no time yet.
const TRUST_FIRST_AFTER: Duration = Duration::from_secs(3);
/// How long it must hold still to replace the trusted time.
const TRUST_STEP_AFTER: Duration = Duration::from_secs(600);

pub(crate) struct ClusterClock {
    own: Timestamp,
    /// None until a quorum of clocks has been heard.
    median: Option<Timestamp>,
    /// When the median last stepped, or too few clocks were heard to know it.
    steady_since: Duration,
    trust: Trust,
}

/// The origins of a peer's wall clock and of its trusted time.
#[derive(Clone, Copy)]
pub(crate) struct PeerClock {
    pub wall: Timestamp,
    pub trusted: Option<Timestamp>,
}

#[derive(Clone, Copy)]
enum Trust {
    /// Nothing can break a tie yet. The median is the earlier of the two middle clocks. This is the later, or the time
    /// that the peers trust if that is later still.
    Undecided(Timestamp),
    Trusted(Timestamp),
}

impl ClusterClock {
    pub fn new(now: Now) -> ClusterClock {
        let own = now.wall.minus(now.elapsed);
        ClusterClock { own, median: None, steady_since: now.elapsed, trust: Trust::Undecided(own) }
    }

    /// Fewer than `quorum` clocks, with its own, decide nothing.
    pub fn review(&mut self, now: Now, peers: impl Iterator<Item = PeerClock> + Clone, quorum: usize) {
        self.own = now.wall.minus(now.elapsed);
        let mut origins = Vec::from_iter(peers.clone().map(|peer| peer.wall).chain([self.own]));
        if origins.len() < quorum {
            self.steady_since = now.elapsed;
            return;
        }
        origins.sort_unstable();
        let (earlier, later) = (origins[(origins.len() - 1) / 2], origins[origins.len() / 2]);
        let median = match self.trust {
            Trust::Trusted(trusted) if distance(later, trusted) < distance(earlier, trusted) => later,
            _ => earlier,
        };
        if !agree(median, self.median()) {
            self.steady_since = now.elapsed;
        }
        self.median = Some(median);

        let inherited = || upper_median(peers.clone().filter_map(|peer| peer.trusted).collect());
        let steady_for = now.elapsed - self.steady_since;
        self.trust = match self.trust {
            Trust::Undecided(_) if agree(earlier, later) && steady_for >= TRUST_FIRST_AFTER => {
                Trust::Trusted(inherited().unwrap_or(median))
            }
            Trust::Undecided(_) => Trust::Undecided(inherited().map_or(later, |trusted| trusted.max(later))),
            Trust::Trusted(trusted) if agree(median, trusted) || steady_for >= TRUST_STEP_AFTER => {
                Trust::Trusted(median)
            }
            trust => trust,
        };
    }

    /// Until there is one, the node goes by its own clock as last read. A reading from before it replayed its log is
    /// behind by as long as that took, since `elapsed` begins only afterwards.
    fn median(&self) -> Timestamp {
        self.median.unwrap_or(self.own)
    }

    pub fn time(&self, elapsed: Duration) -> Timestamp {
        self.median().plus(elapsed)
    }

    pub fn trusted_time(&self, elapsed: Duration) -> Option<Timestamp> {
        match self.trust {
            Trust::Trusted(trusted) => Some(trusted.plus(elapsed)),
            Trust::Undecided(_) => None,
        }
    }

    /// The latest that the time might be. To refuse every fresh id is worse than to admit one that is early.
    pub fn latest_time(&self, elapsed: Duration) -> Timestamp {
        let (Trust::Undecided(other) | Trust::Trusted(other)) = self.trust;
        self.median().max(other).plus(elapsed)
    }

    /// How far this node's wall clock is ahead of the trusted time, or of the median if it trusts none.
    pub fn error_ms(&self) -> i64 {
        let reference = if let Trust::Trusted(trusted) = self.trust { trusted } else { self.median() };
        self.own.0.wrapping_sub(reference.0) as i64
    }
}

fn upper_median(mut times: Vec<Timestamp>) -> Option<Timestamp> {
    times.sort_unstable();
    times.get(times.len() / 2).copied()
}

fn distance(one: Timestamp, other: Timestamp) -> u64 {
    one.0.abs_diff(other.0)
}

fn agree(one: Timestamp, other: Timestamp) -> bool {
    distance(one, other) <= TOLERANCE_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAWN: i64 = 1_800_000_000_000;
    const YEAR: i64 = 365 * 86_400_000;

    /// Plays spells of so many seconds, in which the clocks have these skews, the node's own first. Gives the errors
    /// of its time, of its latest time, and that which it reports of its own clock.
    fn after(spells: &[(u64, &[i64])]) -> [i64; 3] {
        among_peers_that_trust(None, spells)
    }

    fn among_peers_that_trust(skew: Option<i64>, spells: &[(u64, &[i64])]) -> [i64; 3] {
        let origin = |skew: &i64| Timestamp((DAWN + skew) as u64);
        let trusted = skew.as_ref().map(origin);
        let mut elapsed = Duration::ZERO;
        let mut clock = ClusterClock::new(Now { elapsed, wall: origin(&spells[0].1[0]) });
        for (seconds, skews) in spells {
            for _ in 0..seconds * 5 {
                elapsed += Duration::from_millis(200);
                let peers = skews[1..].iter().map(|skew| PeerClock { wall: origin(skew), trusted });
                clock.review(Now { elapsed, wall: origin(&skews[0]).plus(elapsed) }, peers, 2);
            }
        }
        let error = |time: Timestamp| time.minus(elapsed).0 as i64 - DAWN;
        [error(clock.time(elapsed)), error(clock.latest_time(elapsed)), clock.error_ms()]
    }

    #[test]
    fn the_time_that_a_start_took_does_not_set_the_time_back() {
        let (opened, elapsed) = (Timestamp(DAWN as u64), Duration::ZERO);
        let mut clock = ClusterClock::new(Now { elapsed, wall: opened });
        let replayed = opened.plus(Duration::from_millis(700));
        clock.review(Now { elapsed, wall: replayed }, [].into_iter(), 2);
        assert_eq!(clock.time(elapsed), replayed);
    }

    #[test]
    fn a_wrong_start_leaves_no_trace() {
        assert_eq!(after(&[(1, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
        assert_eq!(after(&[(60, &[YEAR]), (1, &[YEAR, 0, 0])]), [0, 0, YEAR]);
    }

    #[test]
    fn a_step_forward_that_is_undone_leaves_no_trace() {
        assert_eq!(after(&[(5, &[0; 3]), (500, &[YEAR; 3])]), [YEAR; 3]);
        assert_eq!(after(&[(5, &[0; 3]), (500, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_step_back_refuses_no_fresh_id_until_it_has_lasted() {
        assert_eq!(after(&[(5, &[0; 3]), (599, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(5, &[YEAR; 3]), (601, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_node_that_starts_before_or_during_a_step_back_inherits_the_time() {
        let after = |spells: &[(u64, &[i64])]| among_peers_that_trust(Some(0), spells);
        assert_eq!(after(&[(2, &[0; 3]), (1, &[-YEAR; 3])])[1], 0);
        assert_eq!(after(&[(2, &[0; 3]), (500, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(500, &[-YEAR; 3])]), [-YEAR, 0, -YEAR]);
        assert_eq!(after(&[(500, &[-YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn a_node_that_starts_during_a_step_forward_does_not_keep_it() {
        assert_eq!(among_peers_that_trust(Some(0), &[(500, &[YEAR; 3]), (1, &[0; 3])]), [0; 3]);
    }

    #[test]
    fn one_clock_of_two_does_not_decide() {
        for wrong in [YEAR, -YEAR] {
            assert_eq!(after(&[(5, &[0; 3]), (1000, &[wrong, 0])]), [0, 0, wrong]);
            assert_eq!(after(&[(5, &[0; 3]), (1000, &[0, wrong])]), [0; 3]);
        }
    }

    #[test]
    fn a_node_that_starts_in_a_tie_refuses_no_fresh_id_and_trusts_neither_clock() {
        assert_eq!(after(&[(1000, &[-YEAR, 0])])[1], 0);
        assert_eq!(after(&[(1000, &[YEAR, 0]), (1, &[YEAR, 0, 0])]), [0, 0, YEAR]);
    }
}
