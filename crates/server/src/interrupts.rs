//! Keeps threads off the core that serves the disk's interrupts.
//!
//! A disk with one queue, as virtual machines often have, completes every write and sync on one core. The scheduler
//! does not count that time, so it takes the core for idle and moves a busy thread to it, which then crawls for tens of
//! milliseconds. See `journal/decisions/slow-seconds.md`.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use rustix::{
    fs::{major, minor},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// With fewer cores, giving one up would cost more than the interrupts do.
const MIN_CORES: u32 = 8;

/// Takes that core from this thread, and so from the threads and processes that it goes on to start. It does nothing if
/// the disk under `folder` spreads its interrupts, or if the system does not say where they go.
pub fn avoid_disk_interrupts(folder: &Path) {
    let core = interrupt_counts(folder).and_then(|counts| dominant(&counts)).filter(|&core| core < CpuSet::MAX_CPU);
    let (Some(core), Ok(mut cores)) = (core, sched_getaffinity(None)) else { return };
    if cores.count() >= MIN_CORES && cores.is_set(core) {
        cores.unset(core);
        if sched_setaffinity(None, &cores).is_ok() {
            tracing::debug!("core {core} serves the disk's interrupts, and is left to them");
        }
    }
}

/// How many interrupts each core has had from the disk under `folder`.
fn interrupt_counts(folder: &Path) -> Option<Vec<u64>> {
    let device = fs::metadata(folder).ok()?.dev();
    let device = fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    let mut counts = Vec::new();
    for line in device.ancestors().find_map(|parent| fs::read_dir(parent.join("msi_irqs")).ok())? {
        let path = Path::new("/sys/kernel/irq").join(line.ok()?.file_name()).join("per_cpu_count");
        for (core, count) in fs::read_to_string(path).ok()?.trim().split(',').enumerate() {
            counts.resize(counts.len().max(core + 1), 0);
            counts[core] += count.parse::<u64>().ok()?;
        }
    }
    Some(counts)
}

/// The core that has had more than half of them.
fn dominant(counts: &[u64]) -> Option<usize> {
    let total: u64 = counts.iter().sum();
    counts.iter().position(|&count| count > total / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_with_most_of_the_interrupts_is_avoided() {
        assert_eq!([[0, 3, 900], [400, 300, 300], [0, 0, 0]].map(|counts| dominant(&counts)), [Some(2), None, None]);
    }
}
