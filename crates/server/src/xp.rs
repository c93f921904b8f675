//! Switches for experiments. Those in `XP` are set at random in each window, and those in `XP_ON` are always on.
use std::{cell::RefCell, sync::{LazyLock, atomic::{AtomicU64, Ordering::Relaxed}}, time::Duration};

static MASK: AtomicU64 = AtomicU64::new(0);
pub fn var(name: &str) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}
static VARS: LazyLock<[u64; 3]> = LazyLock::new(|| [var("XP"), var("XP_ON"), var("XP_MS").max(50)]);
pub static THREADS: LazyLock<u64> = LazyLock::new(|| var("XP_THREADS"));

pub fn on(bit: u32) -> bool {
    MASK.load(Relaxed) >> bit & 1 == 1
}

#[derive(Default)]
struct Window {
    number: u64,
    cpu: u64,
    passes: u64,
    waits: Vec<u32>,
}

thread_local!(static WINDOW: RefCell<Window> = RefCell::default());

pub fn answered(wait: Duration) {
    WINDOW.with_borrow_mut(|it| it.waits.push(wait.as_micros() as u32));
}

pub fn pass(name: &str) {
    let number = crate::clock::since_1970().as_millis() as u64 / VARS[2];
    WINDOW.with_borrow_mut(|it| {
        it.passes += 1;
        if number != it.number {
            let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
            let cpu = cpu.tv_sec as u64 * 1_000_000_000 + cpu.tv_nsec as u64;
            let mask = |window| client::types::mix(window) & VARS[0] | VARS[1];
            if number == it.number + 1 {
                let count = it.waits.len();
                let [median, tail] = [50, 99].map(|at| if count == 0 { 0 } else { *it.waits.select_nth_unstable(count * at / 100).1 });
                let line = format!("XP {name} {} {} {} {count} {median} {tail} {}\n", it.number, mask(it.number), cpu - it.cpu, it.passes);
                eprint!("{line}");
            }
            *it = Window { number, cpu, ..Window::default() };
            MASK.store(mask(number), Relaxed);
        }
    })
}
