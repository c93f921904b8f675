//! Measures how many operations a second a small machine can lead.
//!
//! On one or two cores the kernel takes much of the CPU, and much of the rest is the same at any load. So the share of time that the
//! node's threads work says little. What the whole machine has carried says more.
//!
//! **Invariant:** a light load never lowers the estimate, since most of its cost does not grow. Only a hot machine shows its limit.

use crate::params::{CAPACITY_GAIN, HOT, MIN_CAPACITY_PER_CORE, QUICK_DISCOUNT, SMALL_MACHINE_CORES};

/// The cores that a node may run on, and the share of their time in which they have lately worked, for any process.
#[derive(Clone, Copy, Debug)]
pub struct MachineLoad {
    pub cores: usize,
    pub busy: f32,
    /// Whether the node has had to wait for a core. Work that gives way to it fills a machine only in appearance.
    pub is_contended: bool,
}

#[derive(Default)]
pub(crate) struct MeasuredCapacity(f32);

impl MeasuredCapacity {
    /// `slowness` is 0 while payments are quick, and 1 once many are slow.
    pub fn record(&mut self, ops: f32, busy: f32, slowness: f32, machine: MachineLoad) {
        let heat = busy.max(machine.busy) * (1.0 - QUICK_DISCOUNT * (1.0 - slowness));
        let (before, shown) = (self.0.max(least(machine)), ops / heat.max(0.05));
        if shown > before || heat > HOT {
            self.0 = before + (shown - before) * CAPACITY_GAIN;
        }
    }

    /// None on a larger machine, where a node goes by its threads' time.
    pub fn on(&self, machine: MachineLoad) -> Option<u32> {
        (machine.cores <= SMALL_MACHINE_CORES).then(|| self.0.max(least(machine)) as u32)
    }
}

fn least(machine: MachineLoad) -> f32 {
    (MIN_CAPACITY_PER_CORE * machine.cores as u32) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(stretches: &[(f32, f32, f32)]) -> u32 {
        let machine = |busy| MachineLoad { cores: 2, busy, is_contended: false };
        let mut capacity = MeasuredCapacity::default();
        for &(ops, busy, slowness) in stretches {
            (0..100).for_each(|_| capacity.record(ops, busy / 4.0, slowness, machine(busy)));
        }
        capacity.on(machine(0.0)).unwrap().next_multiple_of(100)
    }

    #[test]
    fn a_night_does_not_undo_what_a_rush_has_shown_but_a_slower_rush_does() {
        let (night, rush) = ((500.0, 0.4, 0.0), (6_000.0, 0.6, 1.0));
        assert_eq!(after(&[night]), 2 * MIN_CAPACITY_PER_CORE);
        assert_eq!(after(&[night, rush, night]), 10_000);
        assert_eq!(after(&[rush, (3_990.0, 0.8, 1.0)]), 5_000);
    }

    #[test]
    fn a_machine_that_other_processes_fill_keeps_the_least() {
        assert_eq!(after(&[(10.0, 1.0, 1.0)]), 2 * MIN_CAPACITY_PER_CORE);
    }
}
