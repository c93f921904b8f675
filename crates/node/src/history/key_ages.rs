//! How much longer than the retry window a shard remembers, while its callers have a backlog.
//!
//! In an overload a payer's later key often overtakes an earlier one. Once the later is forgotten, the earlier needs a look-up,
//! which costs several payments' time, so that the backlog grows and yet more keys need one. The backlog is with the callers, and
//! shows only in the ages of the new keys that are applied.
//!
//! **Invariant:** this only delays forgetting by age. The limits on a shard's records hold as ever.

use std::time::Duration;

use ledger::{Timestamp, TransferId};

/// So many look-ups in a period do no harm, and nor do those of one key in `HARMLESS_SHARE`.
const HARMLESS_KEYS: u64 = 1024;
const HARMLESS_SHARE: u64 = 10;
/// Retries succeed by chance, so the longest waits are up to this many times the 90th percentile.
const TAIL_FACTOR: u32 = 4;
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
    /// This period's, and the last one's.
    periods: [Histogram; 2],
}

impl KeyAges {
    pub fn new(now: Duration) -> KeyAges {
        KeyAges { since: now, period_began: now, periods: [[0; _]; 2] }
    }

    /// A key has had its first outcome at this time.
    #[inline]
    pub fn note(&mut self, id: TransferId, time: Timestamp) {
        let age = Some(time.0.saturating_sub(id.date().0)).filter(|&age| age <= MAX_WAIT_MS).unwrap_or(0) as u32;
        self.periods[0][(u32::BITS - age.leading_zeros()) as usize] += 1;
    }

    pub fn tick(&mut self, retry_window: Duration, now: Duration) {
        if now >= self.period_began + retry_window / PERIODS_PER_RETRY_WINDOW {
            (self.period_began, self.periods) = (now, [[0; _], self.periods[0]]);
        }
    }

    /// How long a shard with so many records should remember each.
    pub fn window(&self, retry_window: Duration, records: u64, now: Duration) -> Duration {
        let counts = |bits: usize| self.periods[0][bits] + self.periods[1][bits];
        let seen: u64 = self.periods.as_flattened().iter().sum();
        let is_new = now < self.since + retry_window / PERIODS_PER_RETRY_WINDOW;
        let is_unknown = is_new && seen < SAMPLE_KEYS && records > SAMPLE_KEYS;
        let (harmless, mut older) = (HARMLESS_KEYS.max(seen / HARMLESS_SHARE), 0);
        let bits = (0..=u32::BITS as usize).rfind(|&bits| {
            older += counts(bits);
            is_unknown || older > harmless
        });
        retry_window.max(TAIL_FACTOR * Duration::from_millis((1 << bits.unwrap_or(0)) - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_secs(60);

    #[test]
    fn keys_that_are_older_than_any_backlog_keep_nothing_in_memory() {
        let (mut ages, time) = (KeyAges::new(Duration::ZERO), Timestamp(1 << 40));
        (0..100_000).for_each(|n| ages.note(TransferId::new(time.minus(Duration::from_hours(720)), n), time));
        assert_eq!(ages.window(WINDOW, u64::MAX, WINDOW), WINDOW);
    }

    #[test]
    fn a_few_old_keys_keep_nothing_in_memory_and_many_do_until_they_stop() {
        let (mut ages, time) = (KeyAges::new(Duration::ZERO), Timestamp(1 << 40));
        let note = |ages: &mut KeyAges, count, age| {
            (0..count).for_each(|n| ages.note(TransferId::new(time.minus(age), n), time))
        };
        note(&mut ages, 95_000, WINDOW / 1000);
        note(&mut ages, 5_000, 60 * WINDOW);
        assert_eq!(ages.window(WINDOW, u64::MAX, WINDOW), WINDOW);
        note(&mut ages, 20_000, WINDOW);
        ages.tick(WINDOW, WINDOW);
        assert!((4 * WINDOW..8 * WINDOW).contains(&ages.window(WINDOW, u64::MAX, WINDOW)));
        ages.tick(WINDOW, 2 * WINDOW);
        assert_eq!(ages.window(WINDOW, u64::MAX, 2 * WINDOW), WINDOW);
    }
}
