//! One connection that somebody opened: bytes in, requests out, and responses back. A node's becomes a `PeerConnection`.
//!
//! **Invariant:** nothing reaches the node from a caller that has not shown who it is. Only a node's connection becomes a
//! link, and a client's yields only the requests that its token allows at that moment. A pass decodes a bounded
//! number of a connection's bytes, and its token pays for each of them, whether the request is allowed or not.

use std::io::{self, ErrorKind};

use access::{ConnectionPermit, Refusal, Tls, TokenState};
use mio::{Interest, Registry, net::TcpStream};
use node::ClientId;
use wire::{
    Addr, AdminOp, Answer, Claim, ClusterId, DataOp, Denial, FrameError, Hello, Op, Request, RequestDecoder, Response,
    Scope, Unavailable,
};

use crate::{
    clients::auth::Auth,
    net::fd_budget::FdPermit,
    net::peer_connection::PeerConnection,
    net::socket::{Unread, Unsent},
    net::source::Source,
};

const HELLO_BYTES: usize = 1 << 10;
const RESPONSES_PER_FRAME: usize = 4096;

/// What one connection may bring to one pass, so that a flood on it cannot starve the others.
pub const SHARE_BYTES: usize = 64 << 10;
const SHARE_REQUESTS: usize = 4096;

/// No valid payment is longer than this. A request counts as one more for every [`EXCESS_BYTES_PER_REQUEST`] beyond it,
/// so that a token at the default rate can have a node decode only a few long ones a second.
const USUAL_REQUEST_BYTES: usize = 512;
const EXCESS_BYTES_PER_REQUEST: usize = 8;
/// A refused request counts as one refusal for each of these, which is about the size of a plain payment.
const BYTES_PER_REFUSAL: usize = 32;

/// A client has this many reviews, a second apart, to finish a frame that it has begun.
const REVIEWS_PER_FRAME: u8 = 10;

pub enum Caller {
    Unknown,
    Client(ConnectionPermit),
    Node(Addr),
}

pub struct Connection {
    pub id: ClientId,
    pub caller: Caller,
    /// The only cluster that the caller will use, if it has said.
    cluster: Option<ClusterId>,
    has_asked_cluster: bool,
    /// It asked before the node had joined one. It is closed once the node has, so that its client asks again.
    was_told_no_cluster: bool,
    socket: TcpStream,
    tls: Option<Tls>,
    fd: FdPermit,
    unread: Unread,
    /// Read and not yet decoded, and the reviews that have found a frame in it unfinished.
    partial: Vec<u8>,
    reviews: u8,
    decoder: RequestDecoder,
    /// Whether its last share of a pass ended before `partial` did. Nothing more is read until that is decoded.
    has_backlog: bool,
    pub responses: Vec<Response>,
    unsent: Unsent,
    /// What [`Connection::held_bytes`] last came to, as a part of its token's share.
    buffer_claim: Option<Claim>,
}

/// Why a connection must close, as its caller is told.
struct CloseReason(Response);

impl From<Answer> for CloseReason {
    fn from(answer: Answer) -> CloseReason {
        CloseReason(Response::new(0, answer))
    }
}

impl From<FrameError> for CloseReason {
    fn from(error: FrameError) -> CloseReason {
        match error {
            FrameError::OnlyForNodes { id } => CloseReason(Response::new(id, Answer::Denied(Denial::Forbidden))),
            _ => Answer::Invalid(error.to_string()).into(),
        }
    }
}

impl Connection {
    pub fn new(id: ClientId, socket: TcpStream, fd: FdPermit, auth: &Auth) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        Ok(Connection {
            id,
            caller: Caller::Unknown,
            cluster: None,
            has_asked_cluster: false,
            was_told_no_cluster: false,
            socket,
            tls: auth.tls.as_ref().map(|tls| Tls::server(&tls.frames)).transpose()?,
            fd,
            unread: Unread::default(),
            partial: Vec::new(),
            reviews: 0,
            decoder: RequestDecoder::default(),
            has_backlog: false,
            responses: Vec::new(),
            unsent: Unsent::default(),
            buffer_claim: None,
        })
    }

    pub fn register(&mut self, registry: &Registry, source: Source) -> io::Result<()> {
        registry.register(&mut self.socket, source.into(), Interest::READABLE | Interest::WRITABLE)
    }

    /// None unless it is another node's. If it fails it closes, and that node dials again.
    pub fn into_peer_connection(mut self, registry: &Registry) -> Option<PeerConnection> {
        let Caller::Node(from) = self.caller else { return None };
        let is_free = self.unsent.len() == 0 && registry.deregister(&mut self.socket).is_ok();
        is_free.then(|| PeerConnection::accepted(from, self.socket, self.tls, self.fd, self.partial))
    }

    pub fn wake(&mut self, event: &mio::event::Event) {
        self.unread.wake(event);
    }

    pub fn has_input(&self) -> bool {
        self.unread.may_exist() || self.has_backlog
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.unsent.len() + self.partial.len()
    }

    pub fn token(&self) -> Option<&TokenState> {
        match &self.caller {
            Caller::Client(permit) => Some(permit.token()),
            Caller::Unknown | Caller::Node(_) => None,
        }
    }

    /// Brings its token's share of the buffers up to date.
    pub fn claim_held_bytes(&mut self) {
        let held = self.held_bytes();
        self.buffer_claim = self.token().filter(|_| held > 0).map(|token| token.buffered_bytes.claim(held));
    }

    /// Once a second. Returns whether it must be closed: it is too slow to send a frame, or its token has been revoked.
    pub fn review(&mut self) -> bool {
        self.reviews = self.reviews.saturating_add(u8::from(!self.partial.is_empty() && !self.has_backlog));
        self.reviews > REVIEWS_PER_FRAME || self.token().is_some_and(TokenState::must_disconnect)
    }

    /// Adds this connection's share of a pass to `allowed`, and returns how many bytes it decoded. After an error it must be closed.
    pub fn receive(&mut self, auth: &Auth, buffer: &mut [u8], allowed: &mut Vec<Request>) -> io::Result<usize> {
        let mut bytes = &[][..];
        if !self.has_backlog {
            bytes = self.unread.read(&self.socket, buffer)?;
            bytes = self.decrypt(bytes)?;
        }
        let mut requests = Vec::new();
        if let Err(CloseReason(response)) = self.absorb(auth, bytes, &mut requests) {
            if let Some(token) = self.token() {
                let decoded = requests.iter().map(|(_, bytes)| bytes).sum::<usize>() + wire::MAX_REQUEST_BYTES;
                token.count_refusal((decoded / BYTES_PER_REFUSAL) as u32);
            }
            self.responses.push(response);
            return self.send(&mut Vec::new()).and(Err(ErrorKind::InvalidData.into()));
        }
        let Caller::Client(permit) = &self.caller else { return Ok(0) };
        let (token, mut decoded, mut refusals) = (permit.token(), 0, 0);
        let is_unjudged = !requests.is_empty() && auth.keyring.cannot_judge(token);
        allowed.reserve(requests.len());
        for (request, bytes) in requests {
            decoded += bytes;
            // A client must learn which cluster it has reached even when its token's rate is spent, so the first question is free.
            let is_free = matches!(request.op, Op::Data(DataOp::Cluster))
                && !std::mem::replace(&mut self.has_asked_cluster, true);
            self.was_told_no_cluster |= is_free && auth.cluster.get().is_none();
            let excess = bytes.saturating_sub(usual_bytes(&request.op)) / EXCESS_BYTES_PER_REQUEST;
            let weight = request.op.weight() + excess as u32;
            let answer =
                match token.permit(&request.op).and_then(|()| if is_free { Ok(()) } else { token.spend(weight) }) {
                    Ok(()) if is_unjudged && !request.op.is_for_recovery() => Answer::Retry(Unavailable::NoOwner),
                    Ok(()) => {
                        allowed.push(Request { token: token.owner_of(&request), ..request });
                        continue;
                    }
                    Err(Denial::TooFast) => Answer::Retry(Unavailable::TooFast),
                    Err(denial) => Answer::Denied(denial),
                };
            self.responses.push(Response::new(request.id, answer));
            refusals += (bytes / BYTES_PER_REFUSAL).max(1) + excess;
        }
        if refusals > 0 {
            token.count_refusal(refusals as u32);
            self.send(&mut Vec::new())?;
        }
        Ok(decoded)
    }

    /// Sends the node's responses, unless it has joined a cluster since their requests were read, which the client must learn
    /// first. After an error it must be closed.
    pub fn respond(&mut self, auth: &Auth, buffer: &mut Vec<u8>) -> io::Result<()> {
        let Err(CloseReason(reason)) = self.check_cluster(auth) else { return self.send(buffer) };
        self.responses = vec![reason];
        self.send(buffer).and(Err(ErrorKind::InvalidData.into()))
    }

    /// Writes all of a pass's responses at once.
    fn send(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        buffer.clear();
        if let Caller::Client(permit) = &self.caller
            && let token = permit.token()
            && !token.grant.has(Scope::Read)
        {
            self.responses.iter_mut().for_each(|response| response.answer.conceal_from(&token.grant));
        }
        std::mem::take(&mut self.responses).chunks(RESPONSES_PER_FRAME).for_each(|frame| wire::encode(frame, buffer));
        if let Some(tls) = &mut self.tls {
            tls.seal(buffer, 0)?;
        }
        self.unsent.send(&self.socket, buffer)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.unsent.flush(&self.socket)
    }

    /// With TLS, moves all that the bytes say to `partial`, and leaves none.
    fn decrypt<'a>(&mut self, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        let Some(tls) = &mut self.tls else { return Ok(bytes) };
        let opened = tls.open(bytes, &mut self.partial);
        if tls.has_output() {
            self.send(&mut Vec::new())?;
        }
        opened.map(|()| &[][..])
    }

    /// Takes whole frames straight from the shared buffer, and keeps only what is left over. Adds each request to
    /// `requests`, with its size in bytes.
    fn absorb(&mut self, auth: &Auth, bytes: &[u8], requests: &mut Vec<(Request, usize)>) -> Result<(), CloseReason> {
        if self.partial.is_empty() {
            self.partial = self.take_share(auth, bytes, requests)?.to_vec();
        } else {
            let mut joined = std::mem::take(&mut self.partial);
            joined.extend_from_slice(bytes);
            let rest = self.take_share(auth, &joined, requests)?;
            (self.partial, self.reviews) =
                if rest.len() == joined.len() { (joined, self.reviews) } else { (rest.to_vec(), 0) };
        }
        Ok(())
    }

    fn check_cluster(&self, auth: &Auth) -> Result<(), CloseReason> {
        match self.cluster.zip(auth.cluster.get()) {
            Some((wanted, &ours)) if wanted != ours => Err(Answer::Denied(Denial::OtherCluster).into()),
            _ if self.was_told_no_cluster && auth.cluster.get().is_some() => {
                Err(Answer::Retry(Unavailable::NoOwner).into())
            }
            _ => Ok(()),
        }
    }

    /// Returns the bytes that it has left.
    fn take_share<'a>(
        &mut self,
        auth: &Auth,
        mut bytes: &'a [u8],
        requests: &mut Vec<(Request, usize)>,
    ) -> Result<&'a [u8], CloseReason> {
        // The node may have joined a cluster since the hello.
        self.check_cluster(auth)?;
        let offered = bytes.len();
        loop {
            let before = bytes.len();
            match &self.caller {
                Caller::Unknown => match wire::decode(&mut bytes, HELLO_BYTES)? {
                    Some(hello) => {
                        self.cluster = if let Hello::ClientOf(cluster, _) = hello { Some(cluster) } else { None };
                        self.check_cluster(auth)?;
                        self.caller = identify(hello, auth, self.tls.as_ref())?;
                    }
                    None => return Ok(bytes),
                },
                Caller::Client(_) => {
                    self.has_backlog = requests.len() == SHARE_REQUESTS || offered - before >= SHARE_BYTES;
                    let request = if self.has_backlog { None } else { self.decoder.next(&mut bytes)? };
                    let Some(request) = request else { return Ok(bytes) };
                    requests.push((request, before - bytes.len()));
                }
                Caller::Node(_) => return Ok(bytes),
            }
        }
    }
}

/// How long a request may be before it counts as more than one. A valid token can be longer than any payment.
fn usual_bytes(op: &Op) -> usize {
    match op {
        Op::Admin(AdminOp::PutTokenAt(_, token, _)) if token.grant.validate().is_ok() => wire::MAX_REQUEST_BYTES,
        _ => USUAL_REQUEST_BYTES,
    }
}

/// A node must have the cluster's secret, and over TLS its certificate too.
fn identify(hello: Hello, auth: &Auth, tls: Option<&Tls>) -> Result<Caller, Answer> {
    let (keyring, free) = (&auth.keyring, auth.fds.free_for_clients());
    match hello {
        Hello::Node(addr, secret) if keyring.is_nodes_secret(&secret) && tls.is_none_or(Tls::is_from_a_node) => {
            Ok(Caller::Node(addr))
        }
        Hello::Node(..) => Err(Answer::Denied(Denial::NotAMember)),
        Hello::Client(secret) | Hello::ClientOf(_, secret) => {
            keyring.admit(&secret, free).map(Caller::Client).map_err(|refusal| match refusal {
                Refusal::Denied(denial) => Answer::Denied(denial),
                Refusal::CannotTell => Answer::Retry(Unavailable::NoOwner),
            })
        }
    }
}
