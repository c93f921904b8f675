//! One connection that somebody opened, to either port.

use std::io;

use crate::{
    clients::{
        desk::Desk,
        edge::{Edge, Serial},
        frames::Frames,
        http::Http,
    },
    net::{
        fd_budget::FdPermit,
        stream::{ReadBuffers, Stream},
    },
};

pub struct Connection {
    pub serial: Serial,
    pub stream: Stream,
    pub protocol: Protocol,
    pub fd: FdPermit,
    /// Whether it has a place in one of its worker's queues.
    pub is_queued: bool,
}

pub enum Protocol {
    Frames(Frames),
    Http(Http),
}

impl Connection {
    pub fn is_http(&self) -> bool {
        matches!(self.protocol, Protocol::Http(_))
    }

    /// Whether its caller has shown a token, or the nodes' secret.
    pub fn is_known(&self) -> bool {
        match &self.protocol {
            Protocol::Frames(frames) => frames.token().is_some() || frames.node().is_some(),
            Protocol::Http(http) => http.is_known(),
        }
    }

    /// Whether another worker could take it over now.
    pub fn may_move(&self) -> bool {
        match &self.protocol {
            Protocol::Frames(frames) => frames.token().is_some(),
            Protocol::Http(http) => http.is_known() && http.is_between_requests(),
        }
    }

    /// Whether [`Connection::receive`] has anything to do.
    pub fn has_input(&self) -> bool {
        match &self.protocol {
            Protocol::Frames(frames) => frames.has_backlog() || self.stream.has_input(),
            Protocol::Http(http) => http.has_input(&self.stream),
        }
    }

    /// Counts what it holds in memory, and returns whether it may. HTTP's own limits bound that of its connections.
    pub fn is_within_limits(&mut self, edge: &Edge) -> bool {
        match &mut self.protocol {
            Protocol::Frames(frames) => frames.claim_buffers(&self.stream, edge),
            Protocol::Http(_) => true,
        }
    }

    /// Takes its share of a pass, and returns how many bytes it worked on. After an error it must be closed.
    pub fn receive(&mut self, buffers: &mut ReadBuffers, desk: &mut Desk) -> io::Result<usize> {
        match &mut self.protocol {
            Protocol::Frames(frames) => frames.receive(self.serial, &mut self.stream, buffers, desk),
            Protocol::Http(http) => http.receive(&mut self.stream, buffers, desk),
        }
    }

    /// Once a second. After an error it must be closed.
    pub fn review(&mut self, desk: &mut Desk) -> io::Result<()> {
        match &mut self.protocol {
            Protocol::Frames(frames) => frames.review(),
            Protocol::Http(http) => http.review(&mut self.stream, desk),
        }
    }
}
