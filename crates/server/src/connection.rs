//! One connection that a client or another node opened: bytes in, events out, and a client's responses.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read},
};

use mio::{Interest, Registry, net::TcpStream};
use node::{ClientId, Event};
use wire::{Addr, Answer, FrameError, Hello, MAX_FRAME_BYTES, Request, Response};

use crate::{seats::Seat, socket::Unsent, tokens::Source};

const HELLO_BYTES: usize = 1 << 10;
const CLIENT_FRAME_BYTES: usize = 1 << 20;
const RESPONSES_PER_FRAME: usize = 4096;

/// What one connection may bring to one turn, so that a flood on it cannot starve the others.
pub const CLIENT_READ_BYTES: usize = 64 << 10;
const CLIENT_REQUESTS: usize = 4096;
pub const NODE_READ_BYTES: usize = 1 << 20;

#[derive(PartialEq, Eq)]
pub enum Caller {
    Unknown,
    Client,
    Node(Addr),
}

pub struct Connection {
    pub id: ClientId,
    pub caller: Caller,
    socket: TcpStream,
    _seat: Seat,
    /// The socket may hold more bytes.
    readable: bool,
    /// The end of the stream is on its way, and no further event will announce it.
    ending: bool,
    /// The start of a frame.
    partial: Vec<u8>,
    /// Read, but beyond this connection's share of a turn.
    backlog: VecDeque<Request>,
    pub responses: Vec<Response>,
    unsent: Unsent,
}

impl Connection {
    pub fn new(id: ClientId, socket: TcpStream, seat: Seat) -> Connection {
        Connection {
            id,
            caller: Caller::Unknown,
            socket,
            _seat: seat,
            readable: false,
            ending: false,
            partial: Vec::new(),
            backlog: VecDeque::new(),
            responses: Vec::new(),
            unsent: Unsent::default(),
        }
    }

    pub fn register(&mut self, registry: &Registry, source: Source) -> io::Result<()> {
        registry.register(&mut self.socket, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.socket)
    }

    pub fn wake(&mut self, ending: bool) {
        self.readable = true;
        self.ending |= ending;
    }

    pub fn has_input(&self) -> bool {
        self.readable || !self.backlog.is_empty()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.unsent.len() + self.partial.len() + self.backlog.len() * size_of::<Request>()
    }

    /// Delivers this connection's share of a turn. After an error it must be closed.
    pub fn receive(&mut self, buffer: &mut [u8], deliver: &mut impl FnMut(Event)) -> io::Result<()> {
        if self.backlog.is_empty() {
            let share = if matches!(self.caller, Caller::Node(_)) { NODE_READ_BYTES } else { CLIENT_READ_BYTES };
            let count = self.read(&mut buffer[..share])?;
            if let Err(error) = self.absorb(&buffer[..count], deliver) {
                self.refuse(&error.to_string());
                return Err(ErrorKind::InvalidData.into());
            }
        }
        let share = self.backlog.len().min(CLIENT_REQUESTS);
        self.backlog.drain(..share).for_each(|request| deliver(Event::Request(self.id, request)));
        if self.backlog.is_empty() {
            self.backlog = VecDeque::new();
        }
        Ok(())
    }

    /// Writes all of a turn's responses at once.
    pub fn send(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.clear();
        std::mem::take(&mut self.responses).chunks(RESPONSES_PER_FRAME).for_each(|frame| wire::encode(frame, buffer));
        self.unsent.send(&self.socket, buffer)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.unsent.flush(&self.socket)
    }

    /// Says why the connection is about to close, if the socket takes it.
    fn refuse(&mut self, reason: &str) {
        self.responses.push(Response { id: 0, answer: Answer::Invalid(reason.into()) });
        let _ = self.send(&mut Vec::new());
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read has emptied the socket. Reading again to hear so would add a system call to every request.
        self.readable = count == buffer.len() || (self.ending && count > 0);
        Ok(count)
    }

    /// Takes whole frames straight from the shared buffer, and keeps only what is left over.
    fn absorb(&mut self, bytes: &[u8], deliver: &mut impl FnMut(Event)) -> Result<(), FrameError> {
        if self.partial.is_empty() {
            self.partial = self.take_frames(bytes, deliver)?.to_vec();
        } else {
            let mut joined = std::mem::take(&mut self.partial);
            joined.extend_from_slice(bytes);
            let rest = self.take_frames(&joined, deliver)?;
            self.partial = if rest.len() == joined.len() { joined } else { rest.to_vec() };
        }
        Ok(())
    }

    fn take_frames<'a>(
        &mut self,
        mut bytes: &'a [u8],
        deliver: &mut impl FnMut(Event),
    ) -> Result<&'a [u8], FrameError> {
        loop {
            match &self.caller {
                Caller::Unknown => match wire::decode(&mut bytes, HELLO_BYTES)? {
                    Some(Hello::Client) => self.caller = Caller::Client,
                    Some(Hello::Node(addr)) => self.caller = Caller::Node(addr),
                    None => return Ok(bytes),
                },
                Caller::Client => match wire::decode::<Vec<Request>>(&mut bytes, CLIENT_FRAME_BYTES)? {
                    Some(requests) if self.backlog.is_empty() => self.backlog = requests.into(),
                    Some(requests) => self.backlog.extend(requests),
                    None => return Ok(bytes),
                },
                Caller::Node(addr) => match wire::decode(&mut bytes, MAX_FRAME_BYTES)? {
                    Some(packet) => deliver(Event::Packet(addr.clone(), packet)),
                    None => return Ok(bytes),
                },
            }
        }
    }
}
