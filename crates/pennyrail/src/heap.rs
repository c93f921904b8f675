//! The allocator, and a thread that touches memory before the others need it.
//!
//! A virtual machine may be given its memory only as it first touches it. We measured 50 ms for one huge page while
//! a dozen processes grew at once, and a shard grows with every payment. That wait must not fall on a payer.
#![expect(unsafe_code, reason = "neither the allocator's options nor madvise have a safe binding")]

use std::{hint::black_box, thread, time::Duration};

use rustix::mm::{Advice, madvise};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// How long freed memory is kept before the system gets it back.
const KEPT_MS: i64 = 60_000;

/// The reserve is a quarter of what the process holds, within these bounds.
const RESERVE_BYTES: [usize; 2] = [8 << 20, 256 << 20];
const STEP_BYTES: usize = 2 << 20;
const INTERVAL: Duration = Duration::from_millis(50);

/// For the processes that somebody waits for: nodes, and the clients of a drill.
pub fn keep_warm() {
    // SAFETY: the option may be set at any time, and no other thread runs yet.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, KEPT_MS) };
    // Without the thread the process is only slower.
    let _ = thread::Builder::new().name("heap".into()).spawn(|| {
        loop {
            warm((resident_bytes() / 4).clamp(RESERVE_BYTES[0], RESERVE_BYTES[1]));
            thread::sleep(INTERVAL);
        }
    });
}

fn warm(bytes: usize) {
    // The allocator hands out its lowest free addresses first, so a large block shows where the heap will grow.
    // It is freed at once: while it is held, other threads would be sent beyond it.
    let probe = black_box(Vec::<u8>::with_capacity(bytes));
    let start = probe.as_ptr().addr().next_multiple_of(4096);
    drop(probe);
    for address in (start..start + bytes - STEP_BYTES).step_by(STEP_BYTES) {
        // SAFETY: this advice changes no byte, whoever owns the pages by now, and fails if they are not mapped.
        let _ = unsafe { madvise(std::ptr::without_provenance_mut(address), STEP_BYTES, Advice::LinuxPopulateWrite) };
    }
}

fn resident_bytes() -> usize {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0) * 4096
}
