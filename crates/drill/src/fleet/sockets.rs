//! The sockets of one fleet process, and the timer that it sleeps on.

use std::{
    io::{self, ErrorKind, Read, Write},
    mem,
    net::{SocketAddr, ToSocketAddrs},
    ops::{Index, IndexMut},
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use access::{Credentials, Tls};
use mio::{Events, Interest, Poll, Token, event::Event, net::TcpStream, unix::SourceFd};
use rustc_hash::FxHashMap;
use rustix::{
    event::{PollFd, PollFlags},
    process::Resource,
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec},
};
use server::prefetch;
use slab::Slab;
use wire::Addr;

use super::handshakes::{Handshake, Handshakes};

const TIMER: Token = Token(usize::MAX);

/// The table of open files is made ready for no more than this many, which takes half a megabyte.
const MAX_FILES_AHEAD: u64 = 1 << 16;

/// Before the load, connections are opened this many at a time, so that a node's queue of new ones never overflows.
pub const OPENED_AT_ONCE: usize = 32;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Each connection goes by a key, and has a `T` that says what it is for.
pub struct Sockets<T> {
    /// None without TLS.
    handshakes: Option<Handshakes>,
    poll: Poll,
    /// `Poll` rounds a timeout up to a millisecond, which would show in every wait.
    timer: OwnedFd,
    connections: Slab<Connection<T>>,
    resolved: FxHashMap<Addr, SocketAddr>,
    /// These are shared, so that they stay in the cache, and an idle connection holds no buffer.
    scratch: Vec<u8>,
    output: Vec<u8>,
    /// The connection that had the last turn. The next takes its buffer, if all of that has been used.
    last_read: usize,
}

pub struct Connection<T> {
    pub purpose: T,
    /// What has arrived, in the clear.
    pub unread: Vec<u8>,
    unsent: Vec<u8>,
    socket: Socket,
    tls: Option<Tls>,
}

enum Socket {
    Here(Arc<TcpStream>),
    /// Until it comes back, what is unsent stays in the clear.
    Away(Handshake),
}

impl Socket {
    fn stream(&self) -> io::Result<&TcpStream> {
        if let Socket::Here(stream) = self { Ok(stream) } else { Err(ErrorKind::WouldBlock.into()) }
    }
}

impl<T> Sockets<T> {
    pub fn new(credentials: &Credentials, has_own_cores: bool) -> io::Result<Sockets<T>> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        // The kernel takes tens of milliseconds each time that it enlarges a process's table of files, so it does that now.
        let files = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_FILES_AHEAD);
        _ = rustix::io::fcntl_dupfd_cloexec(&timer, files as i32 - 1);
        let (connections, resolved, scratch) = (Slab::new(), FxHashMap::default(), vec![0; 64 << 10]);
        let handshakes =
            credentials.tls().map(|config| Handshakes::new(config.clone(), poll.registry(), has_own_cores));
        Ok(Sockets {
            handshakes: handshakes.transpose()?,
            poll,
            timer,
            connections,
            resolved,
            scratch,
            output: Vec::new(),
            last_read: 0,
        })
    }

    /// Starts to connect. What is sent meanwhile waits.
    pub fn connect(&mut self, client: usize, node: &Addr, purpose: T) -> io::Result<usize> {
        xp::mark(21, 0, 0, 0);
        let stream = tuned(TcpStream::connect(self.resolve(node)?)?)?;
        let socket = match &mut self.handshakes {
            Some(handshakes) => Socket::Away(handshakes.start(client, stream, Token(self.connections.vacant_key()))?),
            None => Socket::Here(stream.into()),
        };
        self.adopt(socket, None, purpose)
    }

    /// Blocks until TCP has connected.
    pub fn connect_now(&mut self, client: usize, node: &Addr, purpose: T) -> io::Result<usize> {
        let stream = std::net::TcpStream::connect_timeout(&self.resolve(node)?, CONNECT_TIMEOUT)?;
        stream.set_nonblocking(true)?;
        let tls = self.handshakes.as_mut().map(|it| Tls::client(it.config(client))).transpose()?;
        self.adopt(Socket::Here(tuned(TcpStream::from_std(stream))?.into()), tls, purpose)
    }

    /// Blocks, and serves only this connection, until `is_ready`.
    pub fn await_ready(
        &mut self,
        key: usize,
        mut is_ready: impl FnMut(&mut Connection<T>) -> io::Result<bool>,
    ) -> io::Result<()> {
        let (connection, deadline) = (&mut self.connections[key], Instant::now() + CONNECT_TIMEOUT);
        while !is_ready(connection)? {
            let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
            let left = left.try_into().map_err(io::Error::other)?;
            rustix::event::poll(&mut [PollFd::new(connection.socket.stream()?, PollFlags::IN)], Some(&left))?;
            connection.read(&mut self.scratch, false).and_then(|()| connection.flush())?;
        }
        Ok(())
    }

    /// Sleeps until a connection needs a turn, or for `span`.
    pub fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        if !span.is_zero() {
            let once =
                Itimerspec { it_interval: Timespec::default(), it_value: span.try_into().map_err(io::Error::other)? };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        match self.poll.poll(events, span.is_zero().then_some(span)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        events.iter().filter_map(|event| self.get(event.token().0)).for_each(Connection::prefetch);
        Ok(())
    }

    /// Reads and writes the event's connection. Gives its key, and whether it is broken and must be closed.
    pub fn turn(&mut self, event: &Event) -> Option<(usize, bool)> {
        let Token(key) = event.token();
        let last = mem::replace(&mut self.last_read, key);
        if let Ok([last, next]) = self.connections.get_disjoint_mut([last, key])
            && last.unread.is_empty()
            && next.unread.is_empty()
        {
            next.unread = mem::take(&mut last.unread);
        }
        let connection = self.connections.get_mut(key)?;
        let is_closing = event.is_read_closed() || event.is_error();
        let mut opened = Ok(());
        if let Socket::Away(handshake) = &mut connection.socket {
            // If it is still away, the event was for an earlier connection with this key.
            let (stream, tls) = handshake.try_recv().ok()?;
            connection.socket = Socket::Here(stream);
            opened = tls.and_then(|tls| connection.tls.insert(tls).seal(&mut connection.unsent, 0));
        }
        let read = opened.and_then(|()| connection.read(&mut self.scratch, is_closing));
        Some((key, read.and_then(|()| connection.flush()).is_err()))
    }

    /// Sends what `write` appends to a buffer. An error means that the connection is broken.
    pub fn send(&mut self, key: usize, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let connection = &mut self.connections[key];
        if connection.unsent.is_empty() {
            connection.unsent = mem::take(&mut self.output);
        }
        connection.send(write)?;
        if connection.unsent.is_empty() {
            self.output = mem::take(&mut connection.unsent);
        }
        Ok(())
    }

    pub fn get(&self, key: usize) -> Option<&Connection<T>> {
        self.connections.get(key)
    }

    pub fn close(&mut self, key: usize) -> T {
        self.connections.remove(key).purpose
    }

    fn resolve(&mut self, node: &Addr) -> io::Result<SocketAddr> {
        if let Some(address) = self.resolved.get(node) {
            return Ok(*address);
        }
        let address = node.as_str().to_socket_addrs()?.min().ok_or(ErrorKind::NotFound)?;
        self.resolved.insert(node.clone(), address);
        Ok(address)
    }

    fn adopt(&mut self, socket: Socket, tls: Option<Tls>, purpose: T) -> io::Result<usize> {
        if let Socket::Here(stream) = &socket {
            let (source, token) = (&mut SourceFd(&stream.as_raw_fd()), Token(self.connections.vacant_key()));
            self.poll.registry().register(source, token, Interest::READABLE | Interest::WRITABLE)?;
        }
        Ok(self.connections.insert(Connection { purpose, unread: Vec::new(), unsent: Vec::new(), socket, tls }))
    }
}

fn tuned(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    server::send_unpaced((&stream).into());
    // A hundred thousand sockets left in TIME_WAIT would use up the ports that the next drill needs.
    rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
    Ok(stream)
}

impl<T> Index<usize> for Sockets<T> {
    type Output = Connection<T>;

    fn index(&self, key: usize) -> &Connection<T> {
        &self.connections[key]
    }
}

impl<T> IndexMut<usize> for Sockets<T> {
    fn index_mut(&mut self, key: usize) -> &mut Connection<T> {
        &mut self.connections[key]
    }
}

impl<T> Connection<T> {
    pub fn prefetch(&self) {
        prefetch(self);
        self.socket.stream().into_iter().for_each(prefetch);
    }

    pub fn is_handshaking(&self) -> bool {
        self.socket.stream().is_err() || self.tls.as_ref().is_some_and(Tls::is_handshaking)
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    fn send(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let end = self.unsent.len();
        write(&mut self.unsent);
        if let Some(tls) = &mut self.tls {
            tls.seal(&mut self.unsent, end)?;
        }
        self.flush()
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.socket.stream().and_then(|mut stream| stream.write(&self.unsent)) {
                Ok(bytes) => drop(self.unsent.drain(..bytes)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn read(&mut self, scratch: &mut [u8], is_closing: bool) -> io::Result<()> {
        loop {
            let bytes = match self.socket.stream().and_then(|mut stream| stream.read(scratch)) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            };
            match &mut self.tls {
                None => self.unread.extend_from_slice(&scratch[..bytes]),
                Some(tls) => {
                    tls.open(&scratch[..bytes], &mut self.unread)?;
                    let end = self.unsent.len();
                    tls.seal(&mut self.unsent, end)?;
                }
            }
            // A short read has emptied the socket, which saves a system call for each answer.
            if bytes < scratch.len() && !is_closing {
                return Ok(());
            }
        }
    }
}
