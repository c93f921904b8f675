//! The sockets of one fleet process, and the timer that it sleeps on.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, ToSocketAddrs},
    ops::RangeInclusive,
    os::fd::{AsRawFd, OwnedFd},
    time::{Duration, Instant},
};

use access::{Credentials, Tls};
use mio::{Events, Interest, Poll, Token, event::Event, net::TcpStream, unix::SourceFd};
use rustc_hash::FxHashMap;
use rustix::{
    event::{PollFd, PollFlags},
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec},
};
use serde::Serialize;
use slab::Slab;
use wire::{Addr, Hello, MAX_FRAME_BYTES, Request, Response};

const TIMER: Token = Token(usize::MAX);

/// A node that has left this much unread gets no more. The session will ask again.
const UNSENT_BYTES: usize = 64 << 10;

const HANDSHAKES: usize = 32;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Each client's own connection to each node.
pub struct Links {
    credentials: Credentials,
    poll: Poll,
    /// `Poll` rounds a timeout up to a millisecond, which would show in every wait.
    timer: OwnedFd,
    links: Slab<Link>,
    by_client: Vec<FxHashMap<Addr, usize>>,
    resolved: FxHashMap<Addr, SocketAddr>,
    /// Shared, so that an idle link holds no buffer.
    scratch: Vec<u8>,
}

struct Link {
    client: usize,
    node: Addr,
    stream: TcpStream,
    tls: Option<Tls>,
    unsent: Vec<u8>,
    unread: Vec<u8>,
}

/// What came of one link's turn.
pub struct Heard {
    pub client: usize,
    pub node: Addr,
    pub broken: bool,
}

impl Links {
    pub fn new(clients: usize, credentials: Credentials) -> io::Result<Links> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (by_client, scratch) = (vec![FxHashMap::default(); clients], vec![0; 64 << 10]);
        Ok(Links { credentials, poll, timer, links: Slab::new(), by_client, resolved: FxHashMap::default(), scratch })
    }

    /// Connects every client to `node`, one after another, so that its queue of new connections never overflows.
    /// The handshakes of TLS are done too, a few at a time.
    pub fn warm_up(&mut self, node: &Addr) -> io::Result<()> {
        for client in 0..self.by_client.len() {
            let stream = std::net::TcpStream::connect_timeout(&self.resolve(node)?, CONNECT_TIMEOUT)?;
            stream.set_nonblocking(true)?;
            let key = self.adopt(client, node, TcpStream::from_std(stream))?;
            self.links[key].flush()?;
            if client % HANDSHAKES == HANDSHAKES - 1 || client + 1 == self.by_client.len() {
                self.finish_handshakes(node, client - client % HANDSHAKES..=client)?;
            }
        }
        Ok(())
    }

    fn finish_handshakes(&mut self, node: &Addr, clients: RangeInclusive<usize>) -> io::Result<()> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        for client in clients {
            let link = &mut self.links[self.by_client[client][node]];
            while link.tls.as_ref().is_some_and(Tls::is_handshaking) {
                let left = deadline.checked_duration_since(Instant::now()).ok_or(ErrorKind::TimedOut)?;
                let left = left.try_into().map_err(io::Error::other)?;
                rustix::event::poll(&mut [PollFd::new(&link.stream, PollFlags::IN)], Some(&left))?;
                link.read(&mut self.scratch, false, &mut Vec::new()).and_then(|()| link.flush())?;
            }
        }
        Ok(())
    }

    /// An error means that the link is broken.
    pub fn send(&mut self, client: usize, node: &Addr, requests: &[Request]) -> io::Result<()> {
        let key = match self.by_client[client].get(node) {
            Some(key) => *key,
            None => {
                let stream = TcpStream::connect(self.resolve(node)?)?;
                self.adopt(client, node, stream)?
            }
        };
        let link = &mut self.links[key];
        if link.unsent.len() < UNSENT_BYTES {
            link.queue(requests)?;
        }
        link.flush().inspect_err(|_| self.close(key))
    }

    /// Sleeps until a link needs a turn, or for `span`.
    pub fn wait(&mut self, events: &mut Events, span: Duration) -> io::Result<()> {
        if !span.is_zero() {
            let once =
                Itimerspec { it_interval: Timespec::default(), it_value: span.try_into().map_err(io::Error::other)? };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        match self.poll.poll(events, span.is_zero().then_some(span)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    /// Writes what waits on the event's link, and adds what has arrived on it to `responses`.
    pub fn turn(&mut self, event: &Event, responses: &mut Vec<Response>) -> Option<Heard> {
        let Token(key) = event.token();
        let link = self.links.get_mut(key)?;
        let is_closing = event.is_read_closed() || event.is_error();
        let broken = link.read(&mut self.scratch, is_closing, responses).and_then(|()| link.flush()).is_err();
        let heard = Heard { client: link.client, node: link.node.clone(), broken };
        if broken {
            self.close(key);
        }
        Some(heard)
    }

    fn resolve(&mut self, node: &Addr) -> io::Result<SocketAddr> {
        if let Some(address) = self.resolved.get(node) {
            return Ok(*address);
        }
        let address = node.as_str().to_socket_addrs()?.min().ok_or(ErrorKind::NotFound)?;
        self.resolved.insert(node.clone(), address);
        Ok(address)
    }

    fn adopt(&mut self, client: usize, node: &Addr, mut stream: TcpStream) -> io::Result<usize> {
        stream.set_nodelay(true)?;
        server::send_unpaced((&stream).into());
        // A hundred thousand sockets left in TIME_WAIT would use up the ports that the next drill needs.
        rustix::net::sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        let key = self.links.vacant_key();
        self.poll.registry().register(&mut stream, Token(key), Interest::READABLE | Interest::WRITABLE)?;
        let tls = self.credentials.tls().map(Tls::client).transpose()?;
        let mut link = Link { client, node: node.clone(), stream, tls, unsent: Vec::new(), unread: Vec::new() };
        link.queue(&Hello::Client(self.credentials.secret().clone()))?;
        self.by_client[client].insert(node.clone(), key);
        Ok(self.links.insert(link))
    }

    fn close(&mut self, key: usize) {
        let link = self.links.remove(key);
        self.by_client[link.client].remove(&link.node);
    }
}

impl Link {
    fn queue(&mut self, message: &(impl Serialize + ?Sized)) -> io::Result<()> {
        let end = self.unsent.len();
        wire::encode(message, &mut self.unsent);
        self.tls.as_mut().map_or(Ok(()), |tls| tls.seal(&mut self.unsent, end))
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(bytes) => drop(self.unsent.drain(..bytes)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn read(&mut self, scratch: &mut [u8], is_closing: bool, responses: &mut Vec<Response>) -> io::Result<()> {
        loop {
            let bytes = match self.stream.read(scratch) {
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
            let mut rest = &self.unread[..];
            while let Some(frame) = wire::decode::<Vec<_>>(&mut rest, MAX_FRAME_BYTES).map_err(io::Error::other)? {
                responses.extend(frame);
            }
            self.unread.drain(..self.unread.len() - rest.len());
            // A short read has emptied the socket, which saves a system call for each answer.
            if bytes < scratch.len() && !is_closing {
                return Ok(());
            }
        }
    }
}
