//! The keyed hash for in-memory tables whose keys a caller chooses.
//!
//! Account ids and transfer ids come from callers. If a caller could predict their hashes, it could send ids that all
//! collide, and each lookup would then scan them all (hash flooding). The hash is aHash, which is not cryptographic. It
//! is enough because a caller sees neither a hash nor the order of a table.
//!
//! **Invariant:** no replicated state depends on a secret. A keyed table is used only to find things. It is never
//! iterated, digested or copied, so replicas with different secrets hold the same state, byte for byte.

use std::{fmt, hash::BuildHasher};

use ahash::{AHasher, RandomState};

use crate::{AccountId, mix};

/// The key of the hash. A node draws one from the operating system at each start, and never stores or sends it.
#[derive(Clone, Copy)]
pub struct HashSecret([u64; 4]);

impl HashSecret {
    pub const fn new(random: u128) -> HashSecret {
        let (high, low) = ((random >> 64) as u64, random as u64);
        HashSecret([high, low, mix(high ^ mix(low)), mix(low ^ mix(!high))])
    }

    /// A keyed hash that, unlike aHash, is the same on every processor. It is for a cache, where the hash decides what
    /// is evicted, and so whether a simulation replays exactly.
    pub fn portable_hash(&self, account: AccountId) -> u64 {
        let id = u128::from(account);
        mix(mix((id >> 64) as u64 ^ self.0[0]) ^ id as u64 ^ self.0[1])
    }
}

impl BuildHasher for HashSecret {
    type Hasher = AHasher;

    #[inline]
    fn build_hasher(&self) -> AHasher {
        let [a, b, c, d] = self.0;
        RandomState::with_seeds(a, b, c, d).build_hasher()
    }
}

impl fmt::Debug for HashSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("HashSecret(..)")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A caller who knew one node's secret could find these. They must be of no use against another.
    #[test]
    fn ids_that_collide_under_one_secret_are_scattered_by_another() {
        let hashes: [fn(HashSecret, u128) -> u64; 2] =
            [|secret, id| secret.hash_one(id), |secret, id| secret.portable_hash(id.into())];
        for hash in hashes {
            let slot = |secret: u128, id| hash(HashSecret::new(secret), id) % 1024;
            let colliding = (0..).filter(|&id| slot(1 << 100 | 1, id) == 0).take(100);
            let slots = BTreeSet::from_iter(colliding.map(|id| slot(u128::MAX / 7, id)));
            assert!(slots.len() > 80, "100 ids fell into {} slots", slots.len());
        }
    }
}
