//! The keyed hash for in-memory tables whose keys a caller chooses.
//!
//! Account ids and transfer ids come from callers. If a caller could predict their hashes, it could send ids that all
//! collide, and each lookup would then scan them all (hash flooding).
//!
//! **Invariant:** nothing that leaves a replica depends on its secret. A keyed table is used only to find things. It is
//! never iterated, digested or copied, so replicas with different secrets hold the same state, byte for byte.

use std::{fmt, hash::BuildHasher};

use siphasher::sip::SipHasher13;

/// The key of a SipHash-1-3. A node draws one from the operating system at each start, and never stores or sends it.
#[derive(Clone, Copy)]
pub struct HashSecret([u64; 2]);

impl HashSecret {
    pub const fn new(random: u128) -> HashSecret {
        HashSecret([(random >> 64) as u64, random as u64])
    }
}

impl BuildHasher for HashSecret {
    type Hasher = SipHasher13;

    #[inline]
    fn build_hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_keys(self.0[0], self.0[1])
    }
}

impl fmt::Debug for HashSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("HashSecret(..)")
    }
}
