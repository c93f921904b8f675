//! Slows a shard whose payments outrun the copy that it is giving.
//!
//! **Invariant:** the changes that wait to be copied are bounded, and so is what a seal leaves to send. A flooded shard
//! makes changes faster than its receiver imports them, so each round of the copy would be longer than the last. Once
//! too many wait, only a trickle of commands goes into the log until they are packed. The rest queue, and are refused
//! as in any overload. A receiver that is silent gains nothing by that, so then the handoff is given up instead.

use std::time::Duration;

use ledger::Giving;

use crate::config::Limits;

/// While the brake is on, an entry goes this often, so that callers still hear from the shard.
pub(crate) const TRICKLE_INTERVAL: Duration = Duration::from_millis(100);

/// The commands in such an entry. As payments they make less than a slice of changes; a delivery goes whole.
pub(crate) fn trickle(limits: &Limits) -> usize {
    (limits.slice_records as usize).div_ceil(10).min(limits.batch_commands)
}

/// The changes of about 25,000 payments. A sound receiver leaves that many waiting only in a flood.
const BACKPRESSURE_SLICES: usize = 64;
/// What is in the log already when the brake goes on comes on top.
const SEAL_SLICES: usize = 2 * BACKPRESSURE_SLICES;
const ABORT_SLICES: usize = 8 * BACKPRESSURE_SLICES;
/// Long enough for the receiver to elect a leader.
const SILENCE: Duration = Duration::from_secs(1);

/// The changes that wait for the next parcel, in slices.
#[derive(Clone, Copy)]
pub(crate) struct CopyBacklog(usize);

impl CopyBacklog {
    pub fn of(giving: &Giving, limits: &Limits) -> CopyBacklog {
        CopyBacklog(giving.unpacked_changes().div_ceil(limits.slice_records as usize))
    }

    /// A seal would cost no more than its two commits.
    pub fn is_small(self) -> bool {
        self.0 <= 1
    }

    pub fn allows_seal(self) -> bool {
        self.0 <= SEAL_SLICES
    }

    pub fn needs_backpressure(self, receiver_silence: Duration) -> bool {
        self.0 > BACKPRESSURE_SLICES && receiver_silence < SILENCE
    }

    pub fn is_hopeless(self) -> bool {
        self.0 > ABORT_SLICES
    }
}
