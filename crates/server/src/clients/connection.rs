//! One connection that somebody opened, to either port.

use std::{io, time::Duration};

use wire::Claim;

use crate::{
    clients::{
        desk::Desk,
        edge::{Edge, RELAYED, Serial, WorkerId},
        frames::Frames,
        http::Http,
    },
    net::{
        fd_budget::FdPermit,
        stream::{ReadBuffers, Stream},
    },
};

/// A client of the binary port that leaves this much unread is closed. An HTTP connection holds only one answer.
const MAX_UNSENT_BYTES: usize = 16 << 20;

/// The limit on all connections' buffers together. One that holds more than `SMALL_BUFFER_BYTES` is closed if its token
/// is beyond its share of this. Those that have shown no token have one share among them.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
const SMALL_BUFFER_BYTES: usize = 16 << 10;

/// An HTTP caller may close its sending half and still await its answer. One that has closed is taken to have left once its request
/// has waited this long, to be read or to be answered. It is under the second after which callers commonly give up.
pub const HALF_CLOSED_TIMEOUT: Duration = Duration::from_millis(750);

pub struct Connection {
    pub serial: Serial,
    pub stream: Stream,
    pub protocol: Protocol,
    pub fd: FdPermit,
    /// Whether it has a place in one of its worker's queues.
    pub is_queued: bool,
    /// What it was last found to hold, as a part of its token's share and of all buffers.
    pub buffer_claims: Option<[Claim; 2]>,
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

    /// The worker that should have it. If it is elsewhere it moves when it next has input, so an idle one costs nothing.
    pub fn home(&self, edge: &Edge) -> WorkerId {
        match &self.protocol {
            Protocol::Frames(frames) if frames.is_light_relay() => RELAYED,
            _ => edge.worker_for(self.serial),
        }
    }

    /// Whether another worker could take it over now.
    pub fn may_move(&self) -> bool {
        match &self.protocol {
            Protocol::Frames(frames) => frames.token().is_some(),
            Protocol::Http(http) => http.is_known() && http.is_between_requests(),
        }
    }

    /// Prefetches what it keeps outside its own block, which should be in the cache by now.
    pub fn prefetch_rest(&self) {
        if let Protocol::Http(http) = &self.protocol {
            http.prefetch_auth();
        }
    }

    /// Whether [`Connection::receive`] has anything to do.
    pub fn has_input(&self) -> bool {
        match &self.protocol {
            Protocol::Frames(frames) => frames.has_backlog() || self.stream.has_input(),
            Protocol::Http(http) => http.has_input(&self.stream),
        }
    }

    /// Whether its caller has left, so that it is to be closed unread. Such a caller has most likely asked again on another connection,
    /// and a node that served both would never catch up. `queued` is how long its input has waited for this worker.
    pub fn is_abandoned(&self, queued: Duration) -> bool {
        let Connection { stream, protocol, .. } = self;
        stream.has_hung_up()
            && (stream.awaits_hello()
                || match protocol {
                    Protocol::Frames(frames) => frames.token().is_some(),
                    // With TLS the last bytes may be the farewell, so their age alone does not tell.
                    Protocol::Http(http) => {
                        // Nor does it if they have waited behind the caller's own requests.
                        http.awaits_input()
                            && queued.max(stream.quiet_for()).min(http.unanswered_for()) >= HALF_CLOSED_TIMEOUT
                    }
                })
    }

    /// Counts what it holds in memory, and returns whether it may.
    pub fn is_within_limits(&mut self, edge: &Edge) -> bool {
        let unread = match &self.protocol {
            Protocol::Frames(_) if self.stream.unsent_bytes() > MAX_UNSENT_BYTES => return false,
            Protocol::Frames(frames) if frames.node().is_some() => return true,
            Protocol::Frames(frames) => frames.unread_bytes(),
            Protocol::Http(http) => http.unread_bytes(),
        };
        let held = unread + self.stream.held_bytes();
        self.buffer_claims = None;
        if held == 0 {
            return true;
        }
        let token = match &self.protocol {
            Protocol::Frames(frames) => frames.token().cloned(),
            Protocol::Http(http) => http.token(),
        };
        let own = token.as_ref().map_or(&edge.strangers_bytes, |token| &token.buffered_bytes);
        self.buffer_claims = Some([own, &edge.buffered_bytes].map(|share| share.claim(held)));
        held <= SMALL_BUFFER_BYTES || own.is_within(MAX_BUFFERED_BYTES.saturating_sub(edge.buffered_bytes.held()))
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
