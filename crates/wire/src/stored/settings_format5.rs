//! Format 5 has no field for the number of replicas, and hides it in the low bits of the policy's version.

use crate::{Choices, Policy, Settings};

/// No term has so many changes that their count reaches this bit.
const HAS_REPLICAS: u64 = 1 << 31;
const REPLICAS: u64 = 0xf;

/// From a policy and its version, as format 5 writes them.
impl From<(u64, Policy)> for Settings {
    fn from((version, policy): (u64, Policy)) -> Settings {
        let replicas = Some((version & REPLICAS) as u8).filter(|&count| version & HAS_REPLICAS != 0 && count > 0);
        Settings { version, policy, choices: Choices { replicas } }
    }
}

/// The version that follows this one, is `least` at least, and holds this number of replicas.
pub(super) fn next_version(version: u64, least: u64, replicas: u8) -> u64 {
    ((version | REPLICAS) + 1).max(least) | HAS_REPLICAS | u64::from(replicas)
}
