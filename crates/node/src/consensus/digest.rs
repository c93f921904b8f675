//! The digest of a log up to one entry. `digests` says what it is for.

use std::num::NonZeroU32;

use raft::eraftpb::Entry;
use twox_hash::XxHash3_64;

/// The hash of the last entry that is not empty, which ends with the digest before it. It may be unknown after a snapshot.
#[derive(Clone, Copy, Default)]
pub(super) struct Digest(Option<NonZeroU32>);

impl Digest {
    /// With one more entry.
    pub fn then(self, entry: &Entry) -> Digest {
        let contents = if entry.data.is_empty() { &entry.context } else { &entry.data };
        if contents.is_empty() { self } else { Digest(NonZeroU32::new((XxHash3_64::oneshot(contents) as u32).max(1))) }
    }

    pub fn contradicts(self, other: Digest) -> bool {
        self.0.zip(other.0).is_some_and(|(own, theirs)| own != theirs)
    }

    pub fn encode(self) -> Option<u64> {
        self.0.map(|hash| hash.get().into())
    }

    /// Earlier versions have a second hash in the upper half, and take 0 there for unknown.
    pub fn decode(bits: Option<u64>) -> Digest {
        Digest(bits.and_then(|bits| NonZeroU32::new(bits as u32)))
    }
}
