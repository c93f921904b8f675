//! Among thousands of connections, each has left the processor's cache by the time of its next request.

const CACHE_LINE_BYTES: usize = 64;

/// Asks the processor for all of a value, and does not wait. Do so for a pass's connections before working on the first.
pub fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line in 0..=size_of::<T>() / CACHE_LINE_BYTES {
        branches::prefetch_read_data::<u8, 0>(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}
