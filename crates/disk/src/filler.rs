//! What a segment holds wherever no record has been written.
//!
//! Damage often reads as zeros, so zeros cannot stand for "never written". Filler depends on the segment's salt and on the
//! offset, so neither a block of another file nor one from elsewhere in this file passes for it.

use std::ops::Range;

/// One word is repeated through each sector of this many bytes, so that filler costs little more than zeros to make or to compress.
const SECTOR_BYTES: u64 = 512;
/// Each sector's word is this much more than the one before. Any large odd number would do.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
/// These bits are always set, so that no byte is zero.
const LOW_BITS: u64 = 0x0101_0101_0101_0101;

/// Adds the filler for this range of a segment to `out`.
pub fn append(salt: u64, range: Range<u64>, out: &mut Vec<u8>) {
    out.reserve((range.end - range.start) as usize);
    for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
        let word = (!salt).wrapping_add(STEP.wrapping_mul(sector)) | LOW_BITS;
        let words = [word.to_le_bytes(); SECTOR_BYTES as usize / 8];
        let within = |offset: u64| offset.saturating_sub(sector * SECTOR_BYTES).min(SECTOR_BYTES) as usize;
        out.extend_from_slice(&words.as_flattened()[within(range.start)..within(range.end)]);
    }
}

pub fn of(salt: u64, range: Range<u64>) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(salt, range, &mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filler_has_no_zero_byte_and_is_the_same_wherever_a_range_begins() {
        for salt in [0, 1, u64::MAX] {
            let whole = of(salt, 0..1100);
            assert!(!whole.contains(&0));
            for (start, end) in (500..530).flat_map(|start| (start..=1100).map(move |end| (start, end))) {
                assert_eq!(of(salt, start..end), whole[start as usize..end as usize]);
            }
        }
    }

    /// Other bytes would make every stored log look broken.
    #[test]
    fn filler_never_changes() {
        assert_eq!(of(u64::MAX, 512..520), 0x9f37_79b9_7f4b_7d15_u64.to_le_bytes());
    }
}
