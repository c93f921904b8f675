//! The sockets of one fleet process, and the timer that it sleeps on.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{SocketAddr, ToSocketAddrs},
    os::fd::{AsRawFd, OwnedFd},
    time::Duration,
};

use mio::{Events, Interest, Poll, Token, event::Event, net::TcpStream, unix::SourceFd};
use rustc_hash::FxHashMap;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use slab::Slab;
use wire::{Addr, Hello, MAX_FRAME_BYTES, Request, Response};

const TIMER: Token = Token(usize::MAX);

/// A node that has left this much unread gets no more. The session will ask again.
const UNSENT_BYTES: usize = 64 << 10;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Each client's own connection to each node.
pub struct Links {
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
    pub fn new(clients: usize) -> io::Result<Links> {
        let poll = Poll::new()?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let (by_client, scratch) = (vec![FxHashMap::default(); clients], vec![0; 64 << 10]);
        Ok(Links { poll, timer, links: Slab::new(), by_client, resolved: FxHashMap::default(), scratch })
    }

    /// Connects every client to `node`, one after another, so that its queue of new connections never overflows.
    pub fn warm_up(&mut self, node: &Addr) -> io::Result<()> {
        for client in 0..self.by_client.len() {
            let stream = std::net::TcpStream::connect_timeout(&self.resolve(node)?, CONNECT_TIMEOUT)?;
            stream.set_nonblocking(true)?;
            let key = self.adopt(client, node, TcpStream::from_std(stream))?;
            self.links[key].flush()?;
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
            wire::encode(requests, &mut link.unsent);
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
        let mut unsent = Vec::new();
        wire::encode(&Hello::Client, &mut unsent);
        self.by_client[client].insert(node.clone(), key);
        Ok(self.links.insert(Link { client, node: node.clone(), stream, unsent, unread: Vec::new() }))
    }

    fn close(&mut self, key: usize) {
        let link = self.links.remove(key);
        self.by_client[link.client].remove(&link.node);
    }
}

impl Link {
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
            self.unread.extend_from_slice(&scratch[..bytes]);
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
