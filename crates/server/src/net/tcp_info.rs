//! What the kernel knows of one TCP connection.

#![expect(unsafe_code, reason = "TCP_INFO has no safe binding")]

use std::{io, os::fd::AsRawFd};

pub fn read(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` holds only integers, so all zeros is a valid one. An older kernel leaves its later fields so.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `info`, and both outlive the call.
    let result = unsafe {
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(info)
}
