//! Reading and writing a socket that never blocks, and the options that every socket gets.
//!
//! The system calls are made directly. The C library would prepare each for a cancellation of the thread.

use std::{
    io::{self, ErrorKind},
    ops::Range,
    time::Duration,
};

use mio::{event::Event, net::TcpStream};
use rustix::{
    io::Errno,
    net::{RecvFlags, SendFlags},
};

/// Whether a socket may hold bytes that have not been read yet. It announces them only once.
#[derive(Default)]
pub struct Unread {
    may_exist: bool,
    /// The end of the stream is on its way, and no further event will announce it.
    is_ending: bool,
}

impl Unread {
    /// For a socket whose earlier events may have gone to another thread.
    pub const PERHAPS: Unread = Unread { may_exist: true, is_ending: false };

    pub fn may_exist(&self) -> bool {
        self.may_exist
    }

    pub fn is_ending(&self) -> bool {
        self.is_ending
    }

    pub fn wake(&mut self, event: &Event) {
        self.is_ending |= event.is_read_closed() || event.is_error();
        self.may_exist |= event.is_readable() || self.is_ending;
    }

    /// Gives what has come, which may be nothing. The end of the stream is an error.
    pub fn read<'a>(&mut self, socket: &TcpStream, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let count = match rustix::net::recv(socket, &mut *buffer, RecvFlags::empty()) {
            Ok((0, _)) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok((count, _)) => count,
            Err(Errno::INTR) => return Ok(&[]),
            Err(Errno::AGAIN) => 0,
            Err(error) => return Err(error.into()),
        };
        // A short read has emptied the socket. Reading again to hear so would add a system call to every request.
        self.may_exist = count == buffer.len() || (self.is_ending && count > 0);
        Ok(&buffer[..count])
    }
}

/// Bytes that a socket has not taken yet.
#[derive(Default)]
pub struct Unsent {
    pub bytes: Vec<u8>,
    sent: usize,
    /// All that has been consumed, ever.
    total: u64,
}

impl Unsent {
    /// A buffer that grew beyond this is freed once it is empty.
    const KEPT_BYTES: usize = 256 << 10;

    pub fn len(&self) -> usize {
        self.bytes.len() - self.sent
    }

    /// Where they are among all that has ever waited here.
    pub fn place(&self) -> Range<u64> {
        self.total..self.total + self.len() as u64
    }

    pub fn flush(&mut self, socket: &TcpStream) -> io::Result<()> {
        write(socket, self.waiting()).map(|count| self.consume(count))
    }

    pub fn waiting(&self) -> &[u8] {
        &self.bytes[self.sent..]
    }

    pub fn consume(&mut self, count: usize) {
        self.sent += count;
        self.total += count as u64;
        if self.len() == 0 && self.bytes.capacity() > Unsent::KEPT_BYTES {
            (self.bytes, self.sent) = (Vec::new(), 0);
        } else if self.sent >= self.len() {
            self.bytes.drain(..std::mem::take(&mut self.sent));
        }
    }

    /// Sends `bytes` after what is waiting, copying only what the socket does not take at once.
    pub fn send(&mut self, socket: &TcpStream, bytes: &[u8]) -> io::Result<()> {
        let taken = if self.len() == 0 { write(socket, bytes)? } else { 0 };
        self.bytes.extend_from_slice(&bytes[taken..]);
        Ok(())
    }
}

/// Writes until the socket is full, after which it will say when it has room.
fn write(socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut taken = 0;
    while taken < bytes.len() {
        match rustix::net::send(socket, &bytes[taken..], SendFlags::NOSIGNAL) {
            Ok(count) => taken += count,
            Err(Errno::AGAIN) => break,
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(taken)
}

/// Makes the connection fail once sent bytes have gone unacknowledged, or unread, for `timeout`. TCP alone would back
/// off for minutes, and so stay silent long after a partition had healed.
pub fn give_up_after(socket: socket2::SockRef, timeout: Duration) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(timeout))?;
    socket.set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(timeout))
}

/// Gives the connection its own random time between keepalive probes. A thousand clients that connected together would
/// otherwise be probed in the same instant, every minute. It also keeps the path to a machine of many idle clients from going cold.
pub fn jitter_keepalive(socket: socket2::SockRef) {
    let _ = socket
        .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(Duration::from_secs(rand::random_range(20..100))));
}

/// Some systems default to BBR, which spends a timer and a model of the path on every packet. Ours are a few bytes
/// that must go at once. Where the system refuses, its default is only slower.
pub fn send_unpaced(socket: socket2::SockRef) {
    let _ = socket.set_tcp_congestion(b"reno");
}
