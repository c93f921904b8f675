//! Ships every group's log to the archive, so that the ledger can be rolled forward to a recent cut when no node is left.
//!
//! The node in `charge` runs the `rounds`, and `tally` says whether a round's cut is whole. Each node's `dock` stores its
//! replicas' entries. A `lead` knows where its shard stood at a cut, and makes a `copy` when a trail needs a fresh base. `replay`
//! reads it all back.

mod charge;
mod copy;
pub(crate) mod dock;
pub(crate) mod lead;
mod probe;
pub(crate) mod replay;
pub(crate) mod rounds;
mod tally;

use std::time::Duration;

/// A segment is closed at this many bytes, as a backup's part is.
const SEGMENT_BYTES: usize = 4 << 20;

/// The age of a cut, by the monotonic clock. It may be older than the process.
#[derive(Clone, Copy)]
pub(crate) struct Age {
    age: Duration,
    as_of: Duration,
}

impl Age {
    pub fn at(self, now: Duration) -> Duration {
        self.age + now.saturating_sub(self.as_of)
    }
}
