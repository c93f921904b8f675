//! The hash by which two copies of the same state are compared. It detects accidents, not attacks.

use std::hash::{Hash, Hasher};

use crate::account::mix;

/// Snapshots hold these, so the result must be the same on every machine and in every release.
pub(crate) fn digest(value: &impl Hash) -> u64 {
    let mut words = Words(0);
    value.hash(&mut words);
    words.finish()
}

/// Takes every integer as one 64-bit word, whatever the machine's width and byte order.
struct Words(u64);

impl Hasher for Words {
    fn write_u64(&mut self, word: u64) {
        // One-to-one in both the state and the word, so a difference in one word never cancels.
        self.0 = (self.0.rotate_left(29) ^ word).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn write_u32(&mut self, word: u32) {
        self.write_u64(word.into());
    }

    fn write_u8(&mut self, word: u8) {
        self.write_u64(word.into());
    }

    fn write_usize(&mut self, word: usize) {
        self.write_u64(word as u64);
    }

    fn write(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        words.iter().for_each(|&word| self.write_u64(u64::from_le_bytes(word)));
        rest.iter().for_each(|&byte| self.write_u8(byte));
    }

    fn finish(&self) -> u64 {
        mix(self.0)
    }
}
