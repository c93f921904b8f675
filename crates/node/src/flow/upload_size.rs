//! Sizes what is sent to the archive by how long the last upload took. The driver gives each upload 30 s however well it
//! progresses, which is how a hung archive is noticed, and all of a cluster's uploads may share one narrow link.
//!
//! **Invariant:** an upload that has run out of time is followed by a smaller one, down to a floor.

use std::time::Duration;

use super::timeouts::{FILE_TIME, MAX_PART_TIME, PART_TIME};

/// In smaller files the index and the marks would outweigh the rows.
const MIN_FILE_ROWS: u64 = 512;
/// A copy's first parts are this small too (slow start), since nothing is known of the link yet.
const MIN_PART_BYTES: usize = 64 << 10;

/// The rows that this node's next files may hold. It outlasts a leader, since the link is the node's.
pub(crate) struct FileLimit(u64);

impl Default for FileLimit {
    fn default() -> FileLimit {
        FileLimit(u64::MAX)
    }
}

impl FileLimit {
    pub fn rows(&self) -> u64 {
        self.0
    }

    /// Only a slow failure lowers the limit, and any full file raises it. A store may be slow whatever a file's size, and
    /// smaller files would then only put it further behind.
    pub fn note(&mut self, rows: u64, took: Duration, is_durable: bool) {
        if is_durable {
            self.0 = self.0.max((rows as f64 * headroom(FILE_TIME, took).clamp(1.125, 2.0)) as u64);
        } else if took >= FILE_TIME {
            self.0 = self.0.min(MIN_FILE_ROWS.max(rows / 4));
        }
    }
}

/// The bytes that a copy's next part may hold.
pub(crate) struct PartLimit {
    bytes: usize,
    /// The least time that any of its parts has taken.
    fastest: Duration,
}

impl Default for PartLimit {
    fn default() -> PartLimit {
        PartLimit { bytes: MIN_PART_BYTES, fastest: Duration::MAX }
    }
}

impl PartLimit {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes note of a part that has been stored. While larger parts take hardly longer than the smallest, it is the store
    /// that is slow and not the link, so they go on growing.
    pub fn note(&mut self, bytes: usize, took: Duration) {
        self.fastest = self.fastest.min(took);
        let is_latency = took <= self.fastest.mul_f64(1.25);
        let least = if is_latency { headroom(MAX_PART_TIME, took).min(2.0) } else { 0.0 };
        self.bytes = MIN_PART_BYTES.max((bytes as f64 * headroom(PART_TIME, took).min(4.0).max(least)) as usize);
    }
}

fn headroom(allowed: Duration, took: Duration) -> f64 {
    allowed.div_duration_f64(took)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_refusal_leaves_files_as_large_as_they_were() {
        let mut limit = FileLimit::default();
        limit.note(10_000, SECOND, false);
        assert_eq!(limit.rows(), u64::MAX);
    }

    #[test]
    fn parts_grow_though_the_store_is_slow_at_any_size() {
        for (took, parts) in [(6 * SECOND, 6), (11 * SECOND, 6), (20 * SECOND, 23)] {
            let mut limit = PartLimit::default();
            (0..parts).for_each(|_| limit.note(limit.bytes(), took));
            assert!(limit.bytes() >= 4_000_000, "{} bytes at {took:?}", limit.bytes());
        }
    }

    #[test]
    fn no_part_outgrows_a_link_that_carries_the_smallest_in_time() {
        for smallest in 1..30 {
            let mut limit = PartLimit::default();
            for _ in 0..20 {
                let took = (smallest * SECOND).mul_f64(limit.bytes() as f64 / MIN_PART_BYTES as f64);
                assert!(took < 30 * SECOND, "{took:?} where the smallest takes {smallest} s");
                limit.note(limit.bytes(), took);
            }
        }
    }

    #[test]
    fn files_grow_back_after_a_hang_even_if_the_store_is_slow_at_any_size() {
        for (took, files) in [(Duration::ZERO, 9), (25 * SECOND, 54)] {
            let mut limit = FileLimit::default();
            limit.note(1, 30 * SECOND, false);
            assert_eq!(limit.rows(), MIN_FILE_ROWS);
            (0..files).for_each(|_| limit.note(limit.rows(), took, true));
            assert!(limit.rows() >= 262_144);
        }
    }
}
