//! Numbers stored in fewer than eight bytes, and with no padding around them.

#[derive(Clone, Copy)]
pub(super) struct Narrow<const BYTES: usize>([u8; BYTES]);

/// A date, as a UUIDv7 holds it.
pub(super) type U48 = Narrow<6>;
/// A sum, which is below 2^53, or a count, which at a million a second lasts 2,000 years.
pub(super) type U56 = Narrow<7>;

impl<const BYTES: usize> Narrow<BYTES> {
    pub const MAX: u64 = u64::MAX >> (64 - 8 * BYTES);

    pub fn new(number: u64) -> Self {
        assert!(number <= Self::MAX, "a number is too large for its stored field");
        Narrow(std::array::from_fn(|byte| number.to_le_bytes()[byte]))
    }

    pub fn get(self) -> u64 {
        let mut bytes = [0; 8];
        bytes[..BYTES].copy_from_slice(&self.0);
        u64::from_le_bytes(bytes)
    }
}
