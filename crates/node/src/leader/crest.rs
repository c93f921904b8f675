//! Remembers that a shard's load has lately climbed, for longer than the meter's samples do.
//!
//! The top of a rush is level, and a fast node is cool there. But a rush that has just come may well go on rising, and a
//! copy costs most just then. So nothing merges or gathers until the load has fallen, or has stayed level for long.

use std::time::Duration;

use super::urge::MIN_HOT_OPS;

/// A load that changes by this factor has climbed, or fallen.
const CHANGE: f32 = 1.2;
/// How long a crest lasts, in `merge_after`s.
const LASTS: u32 = 4;

#[derive(Default)]
pub(super) struct Crest {
    /// The load after its last change.
    level: Option<u32>,
    reached: Option<Duration>,
}

impl Crest {
    /// Of a shard that a split has just made. Its load was worth that.
    pub fn after_a_split(now: Duration) -> Crest {
        Crest { level: None, reached: Some(now) }
    }

    pub fn follow(&mut self, ops: u32, now: Duration) {
        let level = *self.level.get_or_insert(ops) as f32;
        if ops as f32 > level * CHANGE {
            (self.level, self.reached) = (Some(ops), Some(now));
        } else if ops as f32 * CHANGE < level {
            (self.level, self.reached) = (Some(ops), None);
        }
    }

    /// Less than the half of a hot shard is no rush.
    pub fn is_on(&self, merge_after: Duration, now: Duration) -> bool {
        self.level.is_some_and(|level| level >= MIN_HOT_OPS / 2)
            && self.reached.is_some_and(|reached| now - reached < merge_after * LASTS)
    }
}
