//! What the operating system says of the nodes' processes.

use std::{
    collections::HashMap,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::Site;
use crate::watch::Watch;

const SAMPLE_EVERY: Duration = Duration::from_millis(250);

/// Of all nodes together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_ms: u64,
    pub peak_rss_bytes: u64,
    /// How each node that stopped by itself did so.
    pub deaths: Vec<String>,
    /// Each process's time at the last sample. None before the first.
    counted: Option<HashMap<u32, u64>>,
}

impl Usage {
    /// Samples all through `work`, since memory need not be at its peak at either end.
    pub fn during<T>(site: &Site, work: impl FnOnce() -> T) -> (T, Usage) {
        let mut usage = Usage::default();
        usage.sample(site);
        let result = thread::scope(|scope| {
            let ((_working, ended), usage) = (mpsc::channel::<()>(), &mut usage);
            scope.spawn(move || {
                while ended.recv_timeout(SAMPLE_EVERY) == Err(RecvTimeoutError::Timeout) {
                    usage.sample(site);
                }
            });
            work()
        });
        usage.sample(site);
        (result, usage)
    }

    /// Counts from the first sample. A process that is killed takes with it what it used since the last.
    pub fn sample(&mut self, site: &Site) {
        let nodes = site.all().filter_map(|(_, node)| node.try_lock().ok()?.pid());
        let (pids, mut system): (Vec<_>, _) = (nodes.map(Pid::from_u32).collect(), System::new());
        let wanted = ProcessRefreshKind::nothing().with_cpu().with_memory().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), false, wanted);
        let processes = || pids.iter().filter_map(|pid| system.process(*pid));

        self.peak_rss_bytes = self.peak_rss_bytes.max(processes().map(|process| process.memory()).sum());
        let is_first = self.counted.is_none();
        for process in processes() {
            let used = process.accumulated_cpu_time();
            let before = self.counted.get_or_insert_default().insert(process.pid().as_u32(), used);
            self.cpu_ms += if is_first { 0 } else { used.saturating_sub(before.unwrap_or(0)) };
        }
    }

    pub fn note_deaths(&mut self, site: &Site, watch: &Watch) {
        for (addr, node) in site.all() {
            // The drill calls a node down before it kills it, and up again only while it holds this lock.
            let Ok(mut node) = node.try_lock() else { continue };
            self.deaths.extend(node.died().filter(|_| !watch.state().picture.nodes[addr].is_down()));
        }
    }
}
