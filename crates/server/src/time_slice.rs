//! Lets a thread that runs only for moments have a core as soon as it wakes.
//!
//! Since Linux 6.12, a waking thread takes the core of one whose time slice is longer. That needs no privilege, and gives it
//! no greater share of the machine. Earlier kernels ignore the request.

#![expect(unsafe_code, reason = "sched_setattr has no safe binding")]

use std::{io, time::Duration};

/// The least that the kernel allows.
pub const SHORTEST: Duration = Duration::from_micros(100);

/// Asks for this slice for this thread. It keeps its niceness, and any policy that an operator has given it.
pub fn shorten(slice: Duration) -> io::Result<()> {
    let attributes = libc::sched_attr { sched_runtime: slice.as_nanos() as u64, ..attributes()? };
    if attributes.sched_policy != libc::SCHED_OTHER as u32 {
        return Ok(());
    }
    // SAFETY: the kernel only reads `attributes`, as far as the size that it has put there itself.
    succeeded(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
}

fn attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: `sched_attr` holds only integers, so all zeros is a valid one.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes to `attributes`, which outlives the call.
    succeeded(unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) }).map(|()| attributes)
}

fn succeeded(result: libc::c_long) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_gets_the_shortest_slice_and_keeps_its_niceness() {
        let test = || {
            rustix::process::setpriority_process(None, 19).unwrap();
            // A sandbox may forbid these calls, and a kernel that has no such slices reports none.
            let Ok(before) = attributes() else { return };
            shorten(SHORTEST).unwrap();
            let after = attributes().unwrap();
            assert_eq!((after.sched_nice, after.sched_runtime), (19, before.sched_runtime.min(100_000)));
        };
        std::thread::spawn(test).join().unwrap();
    }
}
