//! What the kernel knows of one TCP connection.

#![expect(unsafe_code, reason = "TCP_INFO has no safe binding")]

use std::{io, os::fd::AsRawFd, time::Duration};

/// The kernel's number for the state in which neither side has closed.
const ESTABLISHED: u8 = 1;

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

/// How long ago the peer's last byte arrived, whether or not it has been read. None unless the connection has been
/// closed, at least for sending, or reset.
pub fn silence_if_closed(socket: &impl AsRawFd) -> Option<Duration> {
    let info = read(socket).ok().filter(|info| info.tcpi_state != ESTABLISHED)?;
    Some(Duration::from_millis(info.tcpi_last_data_recv.into()))
}
