//! Measures how busy the cores are that this process may run on, whichever process keeps them so.

use std::{
    fs, io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use node::{Event, MachineLoad};

use crate::inbox::{InboxSender, Message};

const PERIOD: Duration = Duration::from_secs(1);

/// On cores that are busier than this, threads wait for one so often that long beats shorten a payment's wait.
/// See journal/decisions/long-beats.md.
const MAX_BUSY_WITH_SPARE: f32 = 0.65;

/// Whether more work for callers would find idle cores.
#[derive(Clone, Default)]
pub struct SpareCores(Arc<AtomicBool>);

impl SpareCores {
    pub fn exist(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// The kernel's running totals over some cores, in clock ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Ticks {
    cores: usize,
    all: u64,
    spare: u64,
}

/// The nanoseconds for which the event loop, which is the main thread, has run, and has waited for a core.
fn schedule() -> Option<[u64; 2]> {
    let text = fs::read_to_string("/proc/self/schedstat").ok()?;
    let mut figures = text.split(' ').map(str::parse);
    Some([figures.next()?.ok()?, figures.next()?.ok()?])
}

/// Posts an [`Event::Machine`] in each [`PERIOD`], unless the kernel keeps no such figures.
pub fn spawn(to_loop: InboxSender) -> io::Result<SpareCores> {
    let (spare_cores, usable) = (SpareCores::default(), crate::machine::cores());
    let SpareCores(exist) = spare_cores.clone();
    let read = || {
        let allowed = rustix::thread::sched_getaffinity(None).ok()?;
        let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core);
        Some((count(&fs::read_to_string("/proc/stat").ok()?, is_allowed), schedule().unwrap_or_default()))
    };
    let measure = move || -> Option<()> {
        let (mut before, mut earlier) = read()?;
        loop {
            thread::sleep(PERIOD);
            // The process may be out of file descriptors for a while.
            let Some((now, later)) = read() else { continue };
            if now.cores == before.cores && now.all > before.all {
                let [ran, waited] = [0, 1].map(|at| later[at].saturating_sub(earlier[at]));
                let busy = 1.0 - now.spare.saturating_sub(before.spare) as f32 / (now.all - before.all) as f32;
                let load = MachineLoad { cores: now.cores, busy, is_contended: 2 * waited > ran };
                exist.store(has_spare(load, usable), Relaxed);
                to_loop.post(Message::Event(Event::Machine(load)));
            }
            (before, earlier) = (now, later);
        }
    };
    thread::Builder::new().name("spare-cores".into()).spawn(measure).map(|_| spare_cores)
}

/// A container's quota may leave it fewer `usable` cores than it sees. Their idle time then says nothing.
fn has_spare(load: MachineLoad, usable: usize) -> bool {
    load.busy <= MAX_BUSY_WITH_SPARE && load.cores <= usable
}

/// Time that is idle, waits for a disk, or goes to processes of low priority is there to be had.
fn count(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Ticks {
    let cores = stat.lines().filter_map(|line| {
        let (core, figures) = line.strip_prefix("cpu")?.split_once(' ')?;
        let figures = Vec::from_iter(figures.split(' ').map_while(|figure| figure.parse::<u64>().ok()).take(8));
        let [_, nice, _, idle, waiting, ..] = figures[..] else { return None };
        is_allowed(core.parse().ok()?).then(|| (figures.iter().sum::<u64>(), nice + idle + waiting))
    });
    cores.fold(Ticks::default(), |sum, (all, spare)| Ticks {
        cores: sum.cores + 1,
        all: sum.all + all,
        spare: sum.spare + spare,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_cores_are_spare_unless_a_quota_keeps_the_node_from_them() {
        let load = |busy| MachineLoad { cores: 8, busy, is_contended: false };
        assert_eq!(
            [(0.3, 8), (0.8, 8), (0.3, 2)].map(|(busy, usable)| has_spare(load(busy), usable)),
            [true, false, false]
        );
    }

    #[test]
    fn only_the_allowed_cores_are_counted() {
        let stat =
            "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 1 1 1 1 1 1 1 1 1 1\ncpu1 50 1 20 10 2 3 4 5 6 7\nintr 1 2 3 4 5 6\n";
        assert_eq!(count(stat, |core| core == 1), Ticks { cores: 1, all: 95, spare: 13 });
    }
}
