//! The digest of a log up to one entry. `digests` says what it is for.

use raft::eraftpb::Entry;
use twox_hash::XxHash3_64;

/// Each half is 0 if it is unknown, as it may be after a snapshot.
#[derive(Clone, Copy, Default)]
pub(super) struct Digest {
    /// Of the last entry that is not empty. In format 5 that entry ends with the digest before it.
    pub last: u32,
    /// Of all the entries of the last term. Format 4 needs it, since two logs may end in the same entry.
    pub run: u32,
}

impl Digest {
    /// With one more entry, which follows one of this term.
    pub fn then(self, term: u64, entry: &Entry) -> Digest {
        let run = if entry.term == term { self.run } else { 1 };
        let contents = if entry.data.is_empty() { &entry.context } else { &entry.data };
        if contents.is_empty() {
            return Digest { run, ..self };
        }
        let hash = |bytes: &[u8]| (XxHash3_64::oneshot(bytes) as u32).max(1);
        let last = hash(contents);
        Digest { last, run: if run == 0 { 0 } else { hash([run, last].map(u32::to_le_bytes).as_flattened()) } }
    }

    pub fn contradicts(self, other: Digest) -> bool {
        [(self.last, other.last), (self.run, other.run)]
            .iter()
            .any(|&(own, theirs)| own != theirs && own.min(theirs) > 0)
    }

    pub fn encode(self) -> Option<u64> {
        (self.last > 0).then_some(u64::from(self.run) << 32 | u64::from(self.last))
    }

    pub fn decode(bits: Option<u64>) -> Digest {
        bits.map_or_else(Digest::default, |bits| Digest { last: bits as u32, run: (bits >> 32) as u32 })
    }
}
