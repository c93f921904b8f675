//! Buckets that are no longer needed, freed a little at a time by the thread that used them.
//!
//! Freeing millions of records at once would stall that thread. So would freeing them on another: the allocator only
//! lists a block that another thread frees, and the thread that owns it later walks all such lists in one go.

use super::Bucket;

/// Allocations that one sweep frees.
const SWEEP: usize = 512;

#[derive(Default)]
pub struct Garbage {
    #[expect(clippy::vec_box, reason = "unboxing thousands of buckets at once would take milliseconds")]
    buckets: Vec<Box<Bucket>>,
}

impl Garbage {
    pub(super) fn push(&mut self, bucket: Box<Bucket>) {
        self.buckets.push(bucket);
    }

    pub fn add(&mut self, other: Garbage) {
        self.buckets.extend(other.buckets);
    }

    /// Frees a little, and says whether there is more.
    pub fn sweep(&mut self) -> bool {
        for _ in 0..SWEEP {
            let Some(bucket) = self.buckets.last_mut() else {
                self.buckets.shrink_to_fit();
                return false;
            };
            if !bucket.shed() {
                self.buckets.pop();
            }
        }
        !self.buckets.is_empty()
    }
}
