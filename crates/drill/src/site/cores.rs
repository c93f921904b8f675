//! Which cores the load runs on, and which the nodes.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cores(CpuSet);

impl Cores {
    /// Those that this thread may use, other than these.
    pub(super) fn others(self) -> Result<Cores> {
        let mut left = sched_getaffinity(None)?;
        for core in (0..CpuSet::MAX_CPU).filter(|&core| self.0.is_set(core)) {
            ensure!(left.is_set(core), "--client-cores names core {core}, which this process may not use");
            left.unset(core);
        }
        ensure!(left.count() > 0, "--client-cores leaves no core for the nodes");
        Ok(Cores(left))
    }
}

/// Does the work on these cores, if there are any. The threads and processes that it starts stay on them.
pub fn on_cores<T>(cores: Option<Cores>, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(Cores(cores)) = cores else { return work() };
    let before = sched_getaffinity(None)?;
    sched_setaffinity(None, &cores).context("cannot move to other cores")?;
    let result = work();
    sched_setaffinity(None, &before)?;
    result
}

/// As `taskset` takes them: `0-5,8`.
impl FromStr for Cores {
    type Err = &'static str;

    fn from_str(list: &str) -> Result<Self, Self::Err> {
        let mut cores = CpuSet::new();
        for range in list.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let ends = first.trim().parse::<usize>().ok().zip(last.trim().parse().ok());
            let ends = ends.filter(|(first, last)| (*first..CpuSet::MAX_CPU).contains(last));
            let (first, last) = ends.ok_or("list cores by their numbers, like 0-5,8")?;
            (first..=last).for_each(|core| cores.set(core));
        }
        Ok(Cores(cores))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_listed_singly_and_in_ranges() {
        assert_eq!("0-2, 8".parse::<Cores>().unwrap(), "8,2,1,0".parse().unwrap());
        assert!(["", "3-1", "0-", "a", "0-99999"].iter().all(|list| list.parse::<Cores>().is_err()));
    }

    #[test]
    fn the_clients_cannot_have_every_core() {
        assert!(Cores(sched_getaffinity(None).unwrap()).others().is_err());
    }
}
