//! What this machine has.

use sysinfo::System;

/// The machine's memory, or the container's limit if that is less.
pub fn memory_bytes() -> u64 {
    let mut system = System::new();
    system.refresh_memory();
    system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory).min(system.total_memory())
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn host_name() -> String {
    System::host_name().unwrap_or_else(|| "localhost".into())
}
