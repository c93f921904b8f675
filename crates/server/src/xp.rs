//! Switches for experiments. Those in `XP` are set at random in each window, and those in `XP_ON` are always on.
use std::sync::{LazyLock, atomic::{AtomicU64, Ordering::Relaxed}};

static MASK: AtomicU64 = AtomicU64::new(0);
pub fn var(name: &str) -> u64 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}
static VARS: LazyLock<[u64; 3]> = LazyLock::new(|| [var("XP"), var("XP_ON"), var("XP_MS").max(50)]);

pub fn on(bit: u32) -> bool {
    MASK.load(Relaxed) >> bit & 1 == 1
}

#[derive(Default)]
pub struct Window(u64, u64, u64, u64, u64);

impl Window {
    pub fn pass(&mut self, id: u8, responses: u64, waited: u64) {
        let window = crate::clock::since_1970().as_millis() as u64 / VARS[2];
        self.4 += 1;
        if window != self.0 {
            let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
            let cpu = cpu.tv_sec as u64 * 1_000_000_000 + cpu.tv_nsec as u64;
            let mask = |window| client::types::mix(window) & VARS[0] | VARS[1];
            if window == self.0 + 1 {
                let line = format!("XP {id} {} {} {} {} {} {}\n", self.0, mask(self.0), cpu - self.1, responses - self.2, waited - self.3, self.4);
                eprint!("{line}");
            }
            *self = Window(window, cpu, responses, waited, 0);
            MASK.store(mask(window), Relaxed);
        }
    }
}
