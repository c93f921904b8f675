//! How much longer than the retry window a shard remembers, while its callers have a backlog, and how long it keeps fingerprints.
//!
//! In an overload a payer's later key often overtakes an earlier one. Once the later is forgotten, the earlier needs a look-up,
//! which costs several payments' time, so that the backlog grows and yet more keys need one. The backlog is with the callers, and
//! shows only in the ages of the new keys that are applied.
//!
//! **Invariant:** only time and memory depend on this. The limits on a shard's records hold as ever.

use std::time::Duration;

use ledger::{Timestamp, TransferId};

/// So many look-ups in a period do no harm, and nor do those of one key in `HARMLESS_SHARE`.
const HARMLESS_KEYS: u64 = 1024;
const HARMLESS_SHARE: u64 = 10;
/// Retries succeed by chance, so the longest waits are up to this many times the 90th percentile.
const TAIL_FACTOR: u32 = 4;
/// A fingerprint is far smaller than a record, so it is kept for this many times as long.
const FINGERPRINT_FACTOR: u32 = 4;
/// Shorter waits are no backlog.
const MIN_BACKLOG_WAIT: Duration = Duration::from_secs(1);
/// An older key has waited in no backlog. It counts as fresh, or such keys would keep the memory full at any load.
const MAX_WAIT_MS: u64 = 3_600_000;
/// A key counts in its own period, and in the next.
const PERIODS_PER_RETRY_WINDOW: u32 = 2;
/// A new leader of a shard with more records than this forgets none by age until it has seen as many keys, or led for a period.
const SAMPLE_KEYS: u64 = HARMLESS_KEYS * HARMLESS_SHARE;

/// Keys, by the number of bits in their age in milliseconds.
type Histogram = [u64; u32::BITS as usize + 1];

pub(crate) struct KeyAges {
    since: Duration,
    period_began: Duration,
    /// The keys since the last review. They are in neither period yet.
    recent: Histogram,
    /// This period's, and the last one's.
    periods: [Histogram; 2],
}

impl KeyAges {
    pub fn new(now: Duration) -> KeyAges {
        KeyAges { since: now, period_began: now, recent: [0; _], periods: [[0; _]; 2] }
    }

    /// A key has had its first outcome at this time.
    #[inline]
    pub fn note(&mut self, id: TransferId, time: Timestamp) {
        let age = Some(time.0.saturating_sub(id.date().0)).filter(|&age| age <= MAX_WAIT_MS).unwrap_or(0) as u32;
        self.recent[(u32::BITS - age.leading_zeros()) as usize] += 1;
    }

    /// Call it whenever a pass to forget is due. None while a new leader of a shard with so many records cannot tell.
    pub fn review(&mut self, retry_window: Duration, records: u64, now: Duration) -> Option<Backlog> {
        let recent = std::mem::replace(&mut self.recent, [0; _]);
        let period = retry_window / PERIODS_PER_RETRY_WINDOW;
        if now >= self.period_began + period {
            (self.period_began, self.periods) = (now, [[0; _], self.periods[0]]);
        }
        self.periods[0].iter_mut().zip(recent).for_each(|(count, more)| *count += more);
        let both: Histogram = std::array::from_fn(|bits| self.periods[0][bits] + self.periods[1][bits]);
        let is_known = now >= self.since + period || both.iter().sum::<u64>() >= SAMPLE_KEYS || records <= SAMPLE_KEYS;
        // A backlog's first keys would be lost among a minute's fresh ones.
        is_known.then(|| Backlog { longest_wait: longest_wait(&both).max(longest_wait(&recent)) })
    }
}

fn longest_wait(ages: &Histogram) -> Duration {
    let (harmless, mut older) = (HARMLESS_KEYS.max(ages.iter().sum::<u64>() / HARMLESS_SHARE), 0);
    let bits = ages.iter().rposition(|count| {
        older += count;
        older > harmless
    });
    TAIL_FACTOR * Duration::from_millis((1 << bits.unwrap_or(0)) - 1)
}

/// What the ages of new keys show of those that have yet to come.
#[derive(Clone, Copy)]
pub(crate) struct Backlog {
    longest_wait: Duration,
}

impl Backlog {
    /// How long a shard should remember each record.
    pub fn window(self, retry_window: Duration) -> Duration {
        retry_window.max(self.longest_wait)
    }

    /// The date after which a shard that must forget sooner should keep fingerprints, if it should keep any.
    pub fn horizon(self, now: Timestamp) -> Option<Timestamp> {
        (self.longest_wait >= MIN_BACKLOG_WAIT).then(|| now.minus(FINGERPRINT_FACTOR * self.longest_wait))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(60);

    fn window(ages: &mut KeyAges, now: Duration) -> Duration {
        ages.review(WINDOW, u64::MAX, now).unwrap().window(WINDOW)
    }

    #[test]
    fn keys_that_are_older_than_any_backlog_keep_nothing_in_memory() {
        let (mut ages, time) = (KeyAges::new(Duration::ZERO), Timestamp(1 << 40));
        (0..100_000).for_each(|n| ages.note(TransferId::new(time.minus(Duration::from_hours(720)), n), time));
        assert_eq!(window(&mut ages, WINDOW), WINDOW);
    }

    #[test]
    fn a_few_old_keys_keep_nothing_in_memory_and_many_do_until_they_stop() {
        let (mut ages, time) = (KeyAges::new(Duration::ZERO), Timestamp(1 << 40));
        let note = |ages: &mut KeyAges, count, age| {
            (0..count).for_each(|n| ages.note(TransferId::new(time.minus(age), n), time))
        };
        note(&mut ages, 95_000, WINDOW / 1000);
        note(&mut ages, 5_000, 60 * WINDOW);
        assert_eq!(window(&mut ages, WINDOW), WINDOW);
        note(&mut ages, 20_000, WINDOW);
        assert!((4 * WINDOW..8 * WINDOW).contains(&window(&mut ages, WINDOW)));
        window(&mut ages, 2 * WINDOW);
        assert_eq!(window(&mut ages, 3 * WINDOW), WINDOW);
    }
}
