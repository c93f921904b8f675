//! The binary protocol on one connection: bytes in, requests out, and responses back.
//!
//! **Invariant:** nothing reaches the node from a caller that has not shown who it is. Only a node's connection becomes a
//! link, and a client's yields only the requests that its token allows at that moment. A pass decodes a bounded
//! number of a connection's bytes, and its token pays for each of them, whether the request is allowed or not.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use access::{ConnectionPermit, Refusal, Tls, TokenState};
use wire::{
    Addr, AdminOp, Answer, ClusterId, DataOp, Denial, FrameError, Hello, Op, Request, RequestDecoder, Response, Scope,
    TokenId, Unavailable,
};

use crate::{
    clients::{
        auth::Auth,
        desk::{Desk, SHARE_BYTES},
        edge::Serial,
    },
    net::stream::{ReadBuffers, Stream},
};

const HELLO_BYTES: usize = 1 << 10;
const RESPONSES_PER_FRAME: usize = 4096;

/// The most requests in one connection's share of a pass.
const SHARE_REQUESTS: usize = 4096;

/// No valid payment is longer than this. A request counts as one more for every [`EXCESS_BYTES_PER_REQUEST`] beyond it,
/// so that a token at the default rate can have a node decode only a few long ones a second.
const USUAL_REQUEST_BYTES: usize = 512;
const EXCESS_BYTES_PER_REQUEST: usize = 8;
/// About the size of a plain payment. A refused request counts as one refusal for each of these.
const PAYMENT_BYTES: usize = 32;

/// A client has this many reviews, a second apart, to finish a frame that it has begun.
const REVIEWS_PER_FRAME: u8 = 10;

/// A relay that brings more requests than this between two reviews has frames so full that a hop between threads costs
/// them little, and decoding them would take the event loop's time.
const MAX_LIGHT_REQUESTS: usize = 16_000;

#[derive(Default)]
enum Caller {
    #[default]
    Unknown,
    Client(ConnectionPermit),
    Node(Addr),
}

#[derive(Default)]
pub struct Frames {
    caller: Caller,
    /// The only cluster that the caller will use, if it has said.
    cluster: Option<ClusterId>,
    is_relay: bool,
    /// The requests since the last review, and between the two before.
    request_counts: [usize; 2],
    has_asked_cluster: bool,
    has_asked_routes: bool,
    /// It asked before the node had joined one. It is closed once the node has, so that its client asks again.
    was_told_no_cluster: bool,
    /// Read and not yet decoded, and the reviews that have found a frame in it unfinished.
    partial: Vec<u8>,
    reviews: u8,
    decoder: RequestDecoder,
    /// Whether its last share of a pass ended before `partial` did. Nothing more is read until that is decoded.
    has_backlog: bool,
    responses: Vec<Response>,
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

impl Frames {
    pub fn token(&self) -> Option<&Arc<TokenState>> {
        match &self.caller {
            Caller::Client(permit) => Some(permit.token()),
            Caller::Unknown | Caller::Node(_) => None,
        }
    }

    /// The caller, if it is another node.
    pub fn node(&self) -> Option<&Addr> {
        if let Caller::Node(node) = &self.caller { Some(node) } else { None }
    }

    /// Whether the caller is another node's relay, and has lately brought few enough requests for the event loop to read them itself.
    pub fn is_light_relay(&self) -> bool {
        self.is_relay && self.request_counts.iter().all(|&count| count <= MAX_LIGHT_REQUESTS)
    }

    /// What a node has sent after its hello.
    pub fn take_unread(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.partial)
    }

    pub fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    pub fn has_responses(&self) -> bool {
        !self.responses.is_empty()
    }

    /// Whether it is not to be read for now, because its token has been refused too often.
    pub fn must_wait(&self) -> bool {
        self.token().is_some_and(|token| !token.refusal_delay().is_zero())
    }

    pub fn unread_bytes(&self) -> usize {
        self.partial.len()
    }

    /// Once a second. Fails if it is too slow to send a frame, or its token has been revoked or has expired.
    pub fn review(&mut self) -> io::Result<()> {
        self.reviews = self.reviews.saturating_add(u8::from(!self.partial.is_empty() && !self.has_backlog));
        self.request_counts = [0, self.request_counts[0]];
        let must_close = self.reviews > REVIEWS_PER_FRAME || self.token().is_some_and(|token| token.must_disconnect());
        if must_close { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    /// Delivers this connection's share of a pass, and returns how many bytes it decoded. After an error it must be closed.
    pub fn receive(
        &mut self,
        serial: Serial,
        stream: &mut Stream,
        buffers: &mut ReadBuffers,
        desk: &mut Desk,
    ) -> io::Result<usize> {
        let (auth, bytes) = (&desk.edge.auth, if self.has_backlog { &[][..] } else { stream.read(buffers)? });
        let mut requests = Vec::with_capacity((bytes.len() / PAYMENT_BYTES).min(SHARE_REQUESTS));
        if let Err(CloseReason(response)) = self.absorb((auth, stream), bytes, &mut requests) {
            if let Some(token) = self.token() {
                let decoded = requests.iter().map(|(_, bytes)| bytes).sum::<usize>() + wire::MAX_REQUEST_BYTES;
                token.count_refusal((decoded / PAYMENT_BYTES) as u32);
            }
            self.responses.push(response);
            return self.send(stream, &mut desk.output).and(Err(ErrorKind::InvalidData.into()));
        }
        let Caller::Client(permit) = &self.caller else { return Ok(0) };
        let (token, mut decoded, mut refusals) = (permit.token(), 0, 0);
        let is_unjudged = !requests.is_empty() && auth.keyring.cannot_judge(token);
        self.request_counts[0] += requests.len();
        stream.tls.iter_mut().filter(|_| self.is_relay).for_each(Tls::keep_keys_expanded);
        let mut allowed = Vec::with_capacity(requests.len());
        for (request, bytes) in requests {
            decoded += bytes;
            // A client must learn which cluster it has reached even when its token's rate is spent, so the first question is free.
            let is_free = matches!(request.op, Op::Data(DataOp::Cluster))
                && !std::mem::replace(&mut self.has_asked_cluster, true);
            self.was_told_no_cluster |= is_free && auth.cluster.get().is_none();
            // It then asks for the routes, which must leave a small rate to its first calls.
            let is_connecting =
                matches!(request.op, Op::Data(DataOp::Routes)) && !std::mem::replace(&mut self.has_asked_routes, true);
            let excess = bytes.saturating_sub(usual_bytes(&request.op)) / EXCESS_BYTES_PER_REQUEST;
            let weight = if is_connecting { 1 } else { request.op.weight() } + excess as u32;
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
            refusals += (bytes / PAYMENT_BYTES).max(1) + excess;
        }
        desk.deliver(serial, allowed);
        if refusals > 0 {
            token.count_refusal(refusals as u32);
            self.send(stream, &mut desk.output)?;
        }
        Ok(decoded)
    }

    /// Keeps responses until [`Frames::respond`]. Returns whether they are the first.
    pub fn hold(&mut self, mut responses: Vec<Response>) -> bool {
        if let Some(token) = self.token() {
            // As over HTTP, or calls for paused payers would use up the rate that the others need.
            responses.iter().filter(|response| response.is_paused()).for_each(|_| token.refund(1));
        }
        let is_first = self.responses.is_empty();
        if is_first {
            self.responses = responses
        } else {
            self.responses.append(&mut responses)
        }
        is_first
    }

    /// Sends the node's responses, unless it has joined a cluster since their requests were read, which the client must learn
    /// first. After an error it must be closed.
    pub fn respond(&mut self, stream: &mut Stream, desk: &mut Desk) -> io::Result<()> {
        let Err(CloseReason(reason)) = self.check_cluster(&desk.edge.auth) else {
            return self.send(stream, &mut desk.output);
        };
        self.responses = vec![reason];
        self.send(stream, &mut desk.output).and(Err(ErrorKind::InvalidData.into()))
    }

    /// Writes all of a pass's responses at once.
    fn send(&mut self, stream: &mut Stream, buffer: &mut Vec<u8>) -> io::Result<()> {
        if let Caller::Client(permit) = &self.caller
            && let token = permit.token()
            && !token.grant.has(Scope::Read)
        {
            self.responses.iter_mut().for_each(|response| response.answer.conceal_from(&token.grant));
        }
        std::mem::take(&mut self.responses).chunks(RESPONSES_PER_FRAME).for_each(|frame| wire::encode(frame, buffer));
        stream.send(buffer)
    }

    /// Takes whole frames straight from the shared buffer, and keeps only what is left over. Adds each request to
    /// `requests`, with its size in bytes.
    fn absorb(
        &mut self,
        from: (&Auth, &Stream),
        bytes: &[u8],
        requests: &mut Vec<(Request, usize)>,
    ) -> Result<(), CloseReason> {
        if self.partial.is_empty() {
            self.partial = self.take_share(from, bytes, requests)?.to_vec();
        } else {
            let mut joined = std::mem::take(&mut self.partial);
            joined.extend_from_slice(bytes);
            let rest = self.take_share(from, &joined, requests)?;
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
        (auth, stream): (&Auth, &Stream),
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
                        self.cluster = match hello {
                            Hello::ClientOf(cluster, _) | Hello::Relay(cluster, _) => Some(cluster),
                            Hello::Client(_) | Hello::Node(..) => None,
                        };
                        let claims_to_relay = matches!(hello, Hello::Relay(..));
                        self.check_cluster(auth)?;
                        self.caller = identify(hello, auth, stream.tls.as_ref())?;
                        self.is_relay = claims_to_relay && self.token().is_some_and(|token| token.id == TokenId::NONE);
                        // The rest is left for the thread that the connection now moves to.
                        self.has_backlog = !bytes.is_empty();
                        return Ok(bytes);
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
        Hello::Client(secret) | Hello::ClientOf(_, secret) | Hello::Relay(_, secret) => {
            keyring.admit(&secret, free).map(Caller::Client).map_err(|refusal| match refusal {
                Refusal::Denied(denial) => Answer::Denied(denial),
                Refusal::CannotTell => Answer::Retry(Unavailable::NoOwner),
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_is_light_again_only_after_a_whole_interval_of_few_requests() {
        let mut frames = Frames { is_relay: true, ..Frames::default() };
        let states = [MAX_LIGHT_REQUESTS, MAX_LIGHT_REQUESTS + 1, 0, 0].map(|count| {
            frames.review().unwrap();
            frames.request_counts[0] += count;
            frames.is_light_relay()
        });
        assert_eq!(states, [true, false, false, true]);
    }
}
