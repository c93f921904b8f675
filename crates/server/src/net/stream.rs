//! A socket with or without TLS, for a thread that lends it buffers. It holds no memory while nothing is on its way.

use std::{
    io::{self, ErrorKind},
    net::Shutdown,
    time::Duration,
};

use access::Tls;
use mio::{Interest, Registry, event::Event, net::TcpStream};

use crate::net::{
    socket::{Unread, Unsent},
    source::Source,
    tcp_info,
};

/// How a TLS handshake begins. No HTTP request does, nor any frame that is short enough for a hello.
const HANDSHAKE: [u8; 2] = [22, 3];

pub struct Stream {
    pub socket: TcpStream,
    pub tls: Option<Tls>,
    /// Whether it does without TLS, unless its first bytes begin a handshake.
    pub may_be_plain: bool,
    /// Whether nothing has been read from it yet.
    is_fresh: bool,
    unread: Unread,
    unsent: Unsent,
}

/// What one read brings, before and after it is decrypted.
pub struct ReadBuffers {
    sealed: Vec<u8>,
    plain: Vec<u8>,
}

impl ReadBuffers {
    pub fn new(bytes: usize) -> ReadBuffers {
        ReadBuffers { sealed: vec![0; bytes], plain: Vec::new() }
    }
}

impl Stream {
    pub fn new(socket: TcpStream, tls: Option<Tls>) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        Ok(Stream {
            socket,
            tls,
            may_be_plain: false,
            is_fresh: true,
            unread: Unread::default(),
            unsent: Unsent::default(),
        })
    }

    /// The poller then announces whatever has come already.
    pub fn register(&mut self, registry: &Registry, source: Source) -> io::Result<()> {
        registry.register(&mut self.socket, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn wake(&mut self, event: &Event) -> io::Result<()> {
        self.unread.wake(event);
        if event.is_writable() && self.unsent.len() > 0 { self.unsent.flush(&self.socket) } else { Ok(()) }
    }

    pub fn has_input(&self) -> bool {
        self.unread.may_exist() || self.has_ended()
    }

    /// Whether the next read begins a TLS handshake. That is its costly step, and can bring no plain bytes.
    pub fn awaits_hello(&self) -> bool {
        self.is_fresh && self.tls.is_some() && !self.may_be_plain
    }

    /// Whether the other end has closed, though what it sent before that may be unread. TCP does not show whether it still listens.
    pub fn has_hung_up(&self) -> bool {
        self.unread.is_ending()
    }

    /// How long ago the last bytes reached the kernel.
    pub fn quiet_for(&self) -> Duration {
        Duration::from_millis(tcp_info::read(&self.socket).map_or(0, |info| info.tcpi_last_data_recv.into()))
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    /// The memory that it holds for bytes on their way. A buffer counts whole until its last byte has left.
    pub fn held_bytes(&self) -> usize {
        let unsent = if self.unsent.len() > 0 { self.unsent.bytes.capacity() } else { 0 };
        unsent + self.tls.as_ref().map_or(0, Tls::unopened_bytes)
    }

    /// Gives what has come, which may be nothing. The end of the stream is an error.
    pub fn read<'a>(&mut self, ReadBuffers { sealed, plain }: &'a mut ReadBuffers) -> io::Result<&'a [u8]> {
        if self.has_ended() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let bytes = self.unread.read(&self.socket, sealed)?;
        if self.is_fresh && !bytes.is_empty() {
            self.is_fresh = false;
            self.tls.take_if(|_| self.may_be_plain && !bytes.starts_with(&HANDSHAKE));
        }
        let Some(tls) = &mut self.tls else { return Ok(bytes) };
        plain.clear();
        let opened = tls.open(bytes, plain);
        if tls.has_output() {
            self.send(&mut Vec::new())?;
        }
        opened.map(|()| &plain[..])
    }

    /// Leaves `bytes` empty.
    pub fn send(&mut self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let sealed = self.tls.as_mut().map_or(Ok(()), |tls| tls.seal(bytes, 0));
        let sent = sealed.and_then(|()| self.unsent.send(&self.socket, bytes));
        bytes.clear();
        sent
    }

    /// Tells the other end that it has been sent everything. Nothing may be unsent.
    pub fn end(&mut self) -> io::Result<()> {
        self.tls.iter_mut().for_each(Tls::end);
        self.send(&mut Vec::new())?;
        self.socket.shutdown(Shutdown::Write)
    }

    fn has_ended(&self) -> bool {
        self.tls.as_ref().is_some_and(Tls::has_ended)
    }
}
