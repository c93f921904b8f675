//! What this machine has.

use std::{fs, path::Path};

use sysinfo::System;

/// The machine's memory, or the limit of this process's cgroup or of any above it, if that is less. None if all are hidden.
pub fn memory_bytes() -> Option<u64> {
    let mut system = System::new();
    system.refresh_memory();
    let [cgroups, mounts] =
        ["/proc/self/cgroup", "/proc/self/mountinfo"].map(|path| fs::read(path).unwrap_or_default());
    // A sandbox may hide /proc/meminfo, and a container may have a smaller one of its own.
    let kernel = rustix::system::sysinfo();
    let totals = [system.total_memory(), (kernel.totalram as usize as u64).saturating_mul(kernel.mem_unit.into())];
    let totals = totals.into_iter().filter(|&bytes| bytes > 0);
    memory_limits(&String::from_utf8_lossy(&cgroups), &String::from_utf8_lossy(&mounts)).chain(totals).min()
}

/// The limits from the process's cgroup up to the top of what is mounted, in both versions of cgroups.
fn memory_limits(cgroups: &str, mounts: &str) -> impl Iterator<Item = u64> {
    let has_memory = |controllers: &str| controllers.split(',').any(|name| name == "memory");
    mounts.lines().filter_map(move |mount| {
        let (place, kind) = mount.split_once(" - ")?;
        // A container may have only its own part of the tree mounted.
        let [_, _, _, top, mount_point, ..] = Vec::from_iter(place.split(' '))[..] else { return None };
        let (is_unified, file) = match Vec::from_iter(kind.split(' '))[..] {
            ["cgroup2", ..] => (true, "memory.max"),
            ["cgroup", _, options] if has_memory(options) => (false, "memory.limit_in_bytes"),
            _ => return None,
        };
        let mut memberships = cgroups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        let (_, own) = memberships.find(|(names, _)| if is_unified { names.is_empty() } else { has_memory(names) })?;
        // The table of mounts escapes the backslashes that systemd puts in a unit's name.
        let own = Path::new(own).strip_prefix(top.replace("\\134", "\\")).ok()?;
        let limit =
            |cgroup| fs::read_to_string(Path::new(mount_point).join(cgroup).join(file)).ok()?.trim().parse().ok();
        own.ancestors().filter_map(limit).min()
    })
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn host_name() -> String {
    System::host_name().unwrap_or_else(|| "localhost".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_limit_is_the_least_of_the_own_cgroup_and_its_ancestors() {
        for (cgroups, kind, file) in [
            ("1:cpu:/other\n0::/slice/unit", "cgroup2 cgroup2 rw", "memory.max"),
            ("5:cpu:/other\n4:memory:/slice/unit\n0::/other", "cgroup cgroup rw,memory", "memory.limit_in_bytes"),
        ] {
            for (top, limits, least) in [
                ("/", ["max", "max", "7"], Some(7)),
                ("/", ["9", "5", "7"], Some(5)),
                ("/", ["3", "max", "7"], Some(3)),
                ("/", ["max", "max", "max"], None),
                ("/slice", ["3", "8", "7"], Some(7)),
                ("/slice/unit", ["3", "5", "7"], Some(7)),
                ("/other", ["3", "5", "7"], None),
            ] {
                let tree = tempfile::tempdir().unwrap();
                for (cgroup, limit) in ["", "slice", "slice/unit"].into_iter().zip(limits).chain([("other", "1")]) {
                    fs::create_dir_all(tree.path().join(cgroup)).unwrap();
                    fs::write(tree.path().join(cgroup).join(file), format!("{limit}\n")).unwrap();
                }
                let mounts = format!("40 36 0:36 {top} {}{top} rw shared:9 - {kind}", tree.path().display());
                assert_eq!(memory_limits(cgroups, &mounts).min(), least, "{kind} at {top}: {limits:?}");
            }
        }
    }
}
