//! What the things in a store take, in memory and in a copy. `tests/rules/footprint.rs` compares these figures with the allocator's.
//!
//! A node's limits are counted in two units, which nodes of every version tell each other. What lasts is counted in *accounts*,
//! and what leaves by itself in *records*. Everything else is weighed in bytes, and counts as so many of either.

/// The memory of an account whose id has 64 bits or fewer, with its share of the index.
pub const ACCOUNT_BYTES: u64 = 32;
/// What a longer id adds, in memory and in a copy.
pub(super) const LONG_ID_BYTES: u64 = 16;
/// What a bucket's sum for one more currency takes.
pub(super) const SUM_BYTES: u64 = 40;
/// What an account with a short id takes in a copy.
pub(super) const COPIED_ACCOUNT_BYTES: u64 = 24;

/// The memory that a record takes, with its share of the index. It takes no more in a copy, and nor does a receipt.
pub(super) const RECORD_BYTES: usize = 64;
/// What a fingerprint takes in a copy.
pub(super) const COPIED_FINGERPRINT_BYTES: u64 = 20;

/// The memory of an allocation of so many bytes. The allocator's sizes are 16 bytes apart, and from 128 on a quarter.
pub(super) const fn allocated(bytes: usize) -> usize {
    bytes.next_multiple_of(if bytes <= 128 { 16 } else { bytes.next_power_of_two() / 8 })
}

/// The memory of one entry of a B-tree, whose nodes are as little as half full.
pub(super) const fn in_tree<T>() -> usize {
    2 * size_of::<T>()
}

/// The memory of a list that has no room to spare.
pub(super) const fn listed<T>(items: &[T]) -> usize {
    allocated(size_of_val(items))
}
