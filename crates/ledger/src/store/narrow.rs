//! Numbers stored in fewer than eight bytes, and with no padding around them.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::Invalid;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub(crate) struct Narrow<const BYTES: usize>([u8; BYTES]);

/// A date, as a UUIDv7 holds it.
pub(crate) type U48 = Narrow<6>;
/// A sum, which is below 2^53, or a count, which at a million a second lasts 2,000 years.
pub(crate) type U56 = Narrow<7>;

impl<const BYTES: usize> Narrow<BYTES> {
    pub const MAX: u64 = u64::MAX >> (64 - 8 * BYTES);

    pub fn new(number: u64) -> Self {
        number.try_into().expect("a stored number fits its field")
    }

    pub fn get(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..BYTES].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }
}

impl<const BYTES: usize> Default for Narrow<BYTES> {
    fn default() -> Self {
        Narrow([0; BYTES])
    }
}

impl<const BYTES: usize> TryFrom<u64> for Narrow<BYTES> {
    type Error = Invalid;

    fn try_from(number: u64) -> Result<Self, Invalid> {
        let narrow = Narrow(std::array::from_fn(|byte| number.to_le_bytes()[byte]));
        (number <= Self::MAX).then_some(narrow).ok_or(Invalid("a stored number fits its field"))
    }
}

impl<const BYTES: usize> From<Narrow<BYTES>> for u64 {
    fn from(narrow: Narrow<BYTES>) -> u64 {
        narrow.get()
    }
}

impl<const BYTES: usize> Hash for Narrow<BYTES> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.get().hash(state);
    }
}
