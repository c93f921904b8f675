//! The processor's instruction for prefetching. [`prefetch`](super::prefetch) says how a batch uses it.

pub(super) const CACHE_LINE: usize = 64;

/// Asks for the cache line at an address, and does not wait for it. The address need not be valid.
#[inline(always)]
pub(super) fn fetch<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}

/// Likewise for every line of a value.
#[inline(always)]
pub(crate) fn fetch_all<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    (0..size.div_ceil(CACHE_LINE)).for_each(|line| fetch(start.wrapping_add(line * CACHE_LINE)));
    if size > 0 {
        fetch(start.wrapping_add(size - 1));
    }
}
