//! A process that shares this one's memory and outlives it, so that a killed node's sockets close before its memory is freed.
#![expect(unsafe_code, reason = "clone has no safe binding")]

use std::{
    ffi::{c_int, c_void},
    io,
    os::fd::{AsRawFd, IntoRawFd},
};

const STACK_BYTES: usize = 64 << 10;

pub fn spawn() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let top = Vec::leak(vec![0u128; STACK_BYTES / 16]).as_mut_ptr_range().end;
    let pipe = std::ptr::without_provenance_mut(reader.as_raw_fd() as usize);
    // SAFETY: the child has a stack of its own, which is never freed, and only makes system calls.
    if unsafe { libc::clone(outlive, top.cast(), libc::CLONE_VM, pipe) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let _ = writer.into_raw_fd();
    Ok(())
}

extern "C" fn outlive(pipe: *mut c_void) -> c_int {
    let mut byte = 0u8;
    // SAFETY: these are this process's own copies of the descriptors, and the buffer outlives the call.
    unsafe {
        libc::syscall(libc::SYS_dup3, pipe.addr(), 0, 0);
        libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0);
        libc::syscall(libc::SYS_read, 0, &raw mut byte, 1);
    }
    0
}
