//! The allocator, and a thread that takes memory from the system and gives it back, so that no other waits for that.
//!
//! A virtual machine may be given its memory only as it first touches it. We measured 50 ms for one huge page while
//! a dozen processes grew at once, and a shard grows with every payment. Giving back a gigabyte took as long.
//!
//! So huge pages are allowed only while that thread touches its reserve. Another thread that strays beyond the reserve
//! then waits for one small page. And the kernel does not merge small pages into huge ones under a serving node, which
//! stopped all of its threads for 20 to 36 ms.
#![expect(unsafe_code, reason = "an allocator is unsafe, and neither its options nor madvise have a safe binding")]

mod code;
mod recycler;

use std::{
    cell::LazyCell,
    hint::black_box,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
    time::Duration,
};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use rustix::{
    mm::{Advice, madvise},
    thread::disable_transparent_huge_pages,
};

#[global_allocator]
static ALLOCATOR: recycler::Recycler = recycler::Recycler;

/// The number of `mi_option_purge_delay`, which the binding does not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The reserve is a quarter of what the process holds, up to this. The allocator gives each size of page whole runs of
/// 32 MiB, and the reserve must cover the next run that it takes. A second run's worth added about 100 MiB to a node.
const MAX_RESERVE_BYTES: usize = 32 << 20;
const INTERVAL: Duration = Duration::from_millis(50);
/// A process this small is idle, and there may be hundreds on the machine. It gets no huge pages either: with them, a
/// node with a few thousand accounts touched 90 MB, and without them 20.
const IDLE_BYTES: usize = 64 << 20;
const IDLE_INTERVAL: Duration = Duration::from_millis(500);
const IDLE_ROUNDS_BETWEEN_PURGES: usize = 10;
/// Even a busy process gives back what is free beyond its reserve. A split or a burst frees blocks of sizes that it may never need again.
const ROUNDS_BETWEEN_PURGES: usize = 40;

/// An overloaded node takes no reserve: its memory must stay flat, and its callers wait anyway. Whenever the allocator
/// starts on the reserve, for however little, a whole new one is touched beyond it, and bursts make it do that.
/// Nor does a node that is still reading its disk, which would outrun any reserve. Both get huge pages as they go.
pub static IS_OVERLOADED: AtomicBool = AtomicBool::new(false);

/// A node whose log grows fast gives nothing back. Giving back part of a huge page breaks it up, and applying entries to a shard
/// in small pages is about a fifth dearer. See journal/decisions/festival.md.
pub static LOGS_FAST: AtomicBool = AtomicBool::new(false);

/// From so many resident bytes on, the process gives back all that is free, however busy it is.
static MAX_KEPT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
const TIGHT_ROUNDS_BETWEEN_PURGES: usize = 4;

/// Keeps the process from reaching this limit with memory that it has freed.
pub fn keep_under(limit: u64) {
    MAX_KEPT_BYTES.store(limit / 4 * 3, Ordering::Relaxed);
}

/// For the processes that somebody waits for: nodes, and the clients of a drill.
pub fn keep_warm() {
    // Otherwise whichever thread next allocates gives back all that has been free for a second.
    // SAFETY: the option may be set at any time.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, i32::MAX.into()) };
    pad_c_heaps();
    let _ = disable_transparent_huge_pages(true);
    // Without the thread the process is only slower.
    let _ = thread::Builder::new().name("heap".into()).spawn(|| {
        // What huge pages of code add to the process does not keep it from being idle again.
        let (mut code_pages, mut code_bytes) = (LazyCell::new(code::huge_pages), 0);
        for round in (0..ROUNDS_BETWEEN_PURGES).cycle() {
            let resident = resident_bytes().saturating_sub(code_bytes);
            let _ = disable_transparent_huge_pages(resident < IDLE_BYTES);
            if resident < IDLE_BYTES {
                if round % IDLE_ROUNDS_BETWEEN_PURGES == 0 {
                    purge();
                }
                thread::sleep(IDLE_INTERVAL);
            } else {
                if let Some(page) = code_pages.pop() {
                    let before = shared_bytes();
                    code::collapse(page);
                    code_bytes += shared_bytes().saturating_sub(before);
                }
                if resident as u64 >= MAX_KEPT_BYTES.load(Ordering::Relaxed) {
                    // A huge page would bring back what lies free around the block that touches it.
                    let _ = disable_transparent_huge_pages(true);
                    if round % TIGHT_ROUNDS_BETWEEN_PURGES == 0 {
                        purge();
                    }
                } else if !IS_OVERLOADED.load(Ordering::Relaxed) {
                    tend((resident / 4).min(MAX_RESERVE_BYTES), round == 0 && !LOGS_FAST.load(Ordering::Relaxed) && !xp::on(xp::S::g));
                    let _ = disable_transparent_huge_pages(true);
                }
                thread::sleep(INTERVAL);
            }
        }
    });
}

/// The TLS library is in C, whose allocator grows a heap by changing the process's mappings. That must wait while the reserve is
/// being touched, so each such heap gets room beforehand. It takes no memory until it is used.
fn pad_c_heaps() {
    #[cfg(target_env = "gnu")]
    for option in [libc::M_TOP_PAD, libc::M_MMAP_THRESHOLD] {
        // SAFETY: these options may be set at any time.
        unsafe { libc::mallopt(option, 32 << 20) };
    }
}

fn tend(reserve_bytes: usize, purges: bool) {
    // The allocator hands out its lowest free addresses first, so a large block shows where the heap will grow.
    // It is freed at once: while it is held, other threads would be sent beyond it.
    let reserve = black_box(Vec::<u8>::with_capacity(reserve_bytes));
    let start = reserve.as_ptr().addr().next_multiple_of(4096);
    if purges {
        purge();
    }
    drop(reserve);
    for address in (start..start + reserve_bytes - HUGE_PAGE_BYTES).step_by(HUGE_PAGE_BYTES) {
        let address = std::ptr::without_provenance_mut(address);
        // SAFETY: this advice changes no byte, whoever owns the pages by now, and fails if they are not mapped.
        let _ = unsafe { madvise(address, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) };
    }
}

/// Gives what is free back to the system.
fn purge() {
    // SAFETY: any thread may ask for this at any time.
    let (began, before) = (std::time::Instant::now(), resident_bytes());
    unsafe { mi_collect(true) };
    xp::mark(44, began.elapsed().as_micros() as u64, before.saturating_sub(resident_bytes()) as u64, 0);
}

fn resident_bytes() -> usize {
    size_of_process(1)
}

/// The part of that which is files' pages.
fn shared_bytes() -> usize {
    size_of_process(2)
}

fn size_of_process(field: usize) -> usize {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').nth(field).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0) * 4096
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_busy_process_gives_back_what_it_has_freed() {
        keep_warm();
        let mut blocks = Vec::from_iter((0..8 << 10).map(|_| black_box(vec![1u8; 32 << 10])));
        let (full, start) = (resident_bytes(), Instant::now());
        blocks.truncate(3 << 10);
        while resident_bytes() > full - (64 << 20) {
            assert!(start.elapsed() < Duration::from_secs(30), "it holds {} of {full} bytes", resident_bytes());
        }
    }
}
