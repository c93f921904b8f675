//! Reads the settings from a policy and its version, as older folders and every founder's log have them. Format 5 had no field for the
//! number of replicas, and hid it in the low bits of that version.

use crate::{Choices, Policy, Settings};

/// No term has so many changes that their count reaches this bit.
const HAS_REPLICAS: u64 = 1 << 31;
const REPLICAS: u64 = 0xf;

impl From<(u64, Policy)> for Settings {
    fn from((version, policy): (u64, Policy)) -> Settings {
        let replicas = Some((version & REPLICAS) as u8).filter(|&count| version & HAS_REPLICAS != 0 && count > 0);
        Settings { version, policy, choices: Choices { replicas } }
    }
}
