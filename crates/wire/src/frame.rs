//! Frames: a length (4 bytes, little-endian), a version (1 byte), and a postcard body.
//!
//! A connection opens with a [`Hello`]. A client then sends `Vec<Request>` and gets `Vec<Response>`, in any order
//! and grouping. A node is answered with the other's [`Addr`], and then both send [`Packet`]s.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Addr, ClusterId, Packet, Relay, Request, Response, Secret, TokenId, codec::PEER_OP};

/// The version of the clients' protocol, which is also that of the frames themselves. A new operation leaves it alone,
/// and so does any change between nodes: their packets name a [`Format`](crate::Format) of their own.
pub const VERSION: u8 = 22;

/// The most that one node sends another at once. Clients are held to less.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// A frame's length and version.
const HEADER_BYTES: usize = 5;

/// The most that a client sends in one frame.
const MAX_CLIENT_FRAME_BYTES: usize = 1 << 20;

/// The most that one request of a client may take, which bounds every list and string in it. The longest valid one is
/// a token that names 100 accounts, at about 2,100 bytes.
pub const MAX_REQUEST_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// With a token.
    Client(Secret),
    /// With the secret that the cluster's nodes share.
    Node(Addr, Secret),
    /// Like `Client`, from one that has used this cluster, and must be refused by any other.
    ClientOf(ClusterId, Secret),
    /// Like `ClientOf`, from a node that relays its HTTP callers' calls. Since format 6.
    Relay(ClusterId, Secret),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {bytes} bytes is over the limit of {limit}; send less at once, and HTTP to the HTTP port")]
    TooLong { bytes: usize, limit: usize },
    #[error("the other end speaks wire version {0}, and this program speaks version {VERSION}; use matching builds")]
    Version(u8),
    #[error("the frame is not a Pennyrail message; check the address, and send HTTP to the HTTP port")]
    Garbage,
    /// It would cost its token nothing.
    #[error("a frame must hold at least one request")]
    Empty,
    #[error("a request is over {MAX_REQUEST_BYTES} bytes, which no valid one is; check its fees or its accounts")]
    LongRequest,
    #[error("request {id} is one that only a node may make")]
    OnlyForNodes { id: u64 },
}

/// Appends one frame to `out`.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0, 0, 0, 0, VERSION]);
    *out = postcard::to_extend(message, std::mem::take(out)).expect("a message could not be encoded");
    let length = u32::try_from(out.len() - start - 4).expect("a message is over 4 GiB");
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Takes a frame of responses off the front of `input`, if all of it has arrived.
pub fn decode_responses(input: &mut &[u8]) -> Result<Option<Vec<Response>>, FrameError> {
    decode(input, MAX_FRAME_BYTES)
}

/// Appends a packet, in several frames if its messages are too long for one. A message that is too long by itself is left out,
/// like one that is lost, since the other node would close the connection that all shards share.
pub fn encode_packet(packet: &Packet, out: &mut Vec<u8>) {
    let start = out.len();
    encode(packet, out);
    if body(&out[start..], MAX_FRAME_BYTES).is_ok() {
        return;
    }
    out.truncate(start);
    if packet.messages.len() > 1 {
        for half in packet.messages.chunks(packet.messages.len().div_ceil(2)) {
            encode_packet(&Packet { messages: half.to_vec(), ..*packet }, out);
        }
    }
}

/// Takes one frame off the front of `input`, if all of it has arrived.
pub fn decode<T: DeserializeOwned>(input: &mut &[u8], limit: usize) -> Result<Option<T>, FrameError> {
    let Some(body) = body(input, limit)? else { return Ok(None) };
    let Ok((message, [])) = postcard::take_from_bytes(body) else { return Err(FrameError::Garbage) };
    *input = &input[HEADER_BYTES + body.len()..];
    Ok(Some(message))
}

/// The body of the frame at the front of `input`, if all of it has arrived.
fn body(input: &[u8], limit: usize) -> Result<Option<&[u8]>, FrameError> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let bytes = u32::from_le_bytes(*length) as usize;
    if bytes > limit {
        return Err(FrameError::TooLong { bytes, limit });
    }
    match rest.get(..bytes) {
        None => Ok(None),
        Some([VERSION, body @ ..]) => Ok(Some(body)),
        Some(&[version, ..]) => Err(FrameError::Version(version)),
        Some([]) => Err(FrameError::Garbage),
    }
}

/// Decodes a client's frames one request at a time, so that a node can stop between any two.
///
/// **Invariant:** each call decodes at most [`MAX_REQUEST_BYTES`], and never an operation that only nodes may send.
#[derive(Default)]
pub struct RequestDecoder {
    /// What is left of the frame that has been begun.
    requests: usize,
    bytes: usize,
}

impl RequestDecoder {
    /// Takes one request off the front of `input`, if all of its frame has arrived. Each call must be given what the
    /// last one left, and whatever has come since.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<Request>, FrameError> {
        if self.requests == 0 {
            let Some(body) = body(input, MAX_CLIENT_FRAME_BYTES)? else { return Ok(None) };
            let (requests, rest) = postcard::take_from_bytes(body).map_err(|_| FrameError::Garbage)?;
            if requests == 0 {
                return Err(FrameError::Empty);
            }
            *self = RequestDecoder { requests, bytes: rest.len() };
            *input = &input[HEADER_BYTES + body.len() - rest.len()..];
        }
        let window = &input[..self.bytes.min(MAX_REQUEST_BYTES)];
        if let Ok(((id, _, _, PEER_OP), _)) = postcard::take_from_bytes::<(u64, Relay, TokenId, u32)>(window) {
            return Err(FrameError::OnlyForNodes { id });
        }
        let (request, rest) = postcard::take_from_bytes(window).map_err(|error| match error {
            postcard::Error::DeserializeUnexpectedEnd if window.len() < self.bytes => FrameError::LongRequest,
            _ => FrameError::Garbage,
        })?;
        let taken = window.len() - rest.len();
        *self = RequestDecoder { requests: self.requests - 1, bytes: self.bytes - taken };
        if self.requests == 0 && self.bytes > 0 {
            return Err(FrameError::Garbage);
        }
        *input = &input[taken..];
        Ok(Some(request))
    }
}

#[cfg(test)]
mod tests {
    use types::{AccountId, Amount, Fee, Instruction, Terms, Transfer};

    use super::*;
    use crate::{AdminOp, DataOp, Fingerprint, Grant, NodesDigest, Op, PeerOp, Token};

    fn frame(ops: impl IntoIterator<Item = Op>) -> Vec<u8> {
        let mut bytes = Vec::new();
        encode(&Vec::from_iter(ops.into_iter().zip(1..).map(|(op, id)| Request::new(id, false, op))), &mut bytes);
        bytes
    }

    fn ops(mut input: &[u8]) -> Result<Vec<Op>, FrameError> {
        let mut decoder = RequestDecoder::default();
        std::iter::from_fn(|| decoder.next(&mut input).transpose()).map(|request| Ok(request?.op)).collect()
    }

    #[test]
    fn requests_come_from_whole_frames_only() {
        let bytes = [
            frame([Op::Data(DataOp::Routes), Op::Data(DataOp::Read(7.into()))]),
            frame([Op::Admin(AdminOp::Status), Op::Admin(AdminOp::Audit)]),
        ]
        .concat();
        assert_eq!(
            ops(&bytes),
            Ok(vec![
                Op::Data(DataOp::Routes),
                Op::Data(DataOp::Read(7.into())),
                Op::Admin(AdminOp::Status),
                Op::Admin(AdminOp::Audit)
            ])
        );
        assert_eq!(
            ops(&bytes[..bytes.len() - 1]),
            Ok(vec![Op::Data(DataOp::Routes), Op::Data(DataOp::Read(7.into()))])
        );
    }

    #[test]
    fn a_frame_must_hold_as_many_requests_as_it_says() {
        for count in [1, 3] {
            let mut bytes =
                [frame([Op::Data(DataOp::Routes), Op::Admin(AdminOp::Status)]), frame([Op::Admin(AdminOp::Audit)])]
                    .concat();
            bytes[HEADER_BYTES] = count;
            assert_eq!(ops(&bytes), Err(FrameError::Garbage));
        }
        assert_eq!(ops(&frame([])), Err(FrameError::Empty));
    }

    #[test]
    fn a_nodes_operation_is_refused_unread() {
        let mut bytes = frame([Op::Data(DataOp::Cluster), Op::Peer(PeerOp::Capacity)]);
        *bytes.last_mut().unwrap() = 0xff;
        assert_eq!(ops(&bytes), Err(FrameError::OnlyForNodes { id: 2 }));
    }

    #[test]
    fn the_longest_valid_request_is_read_and_an_endless_list_is_not() {
        let payees = (0..Grant::MAX_ACCOUNTS as u128).map(|n| AccountId::from(u128::MAX - n)).collect();
        let grant = Grant { payees: Some(payees), ..Grant::unlimited(&"x".repeat(64)) };
        let token = Token { fingerprint: Fingerprint([0xff; 32]), grant, revoked: false };
        let put = Op::Admin(AdminOp::PutTokenAt("n1".into(), token.into(), NodesDigest::default()));
        assert_eq!(ops(&frame([put.clone()])), Ok(vec![put]));

        let transfer = Transfer { id: 1.into(), from: 1.into(), to: 2.into(), amount: Amount::MAX };
        let terms = Terms { fees: vec![Fee { to: 2.into(), amount: Amount::MAX }; 1000], ..Terms::default() };
        assert_eq!(ops(&frame([Op::pay(Instruction { transfer, terms })])), Err(FrameError::LongRequest));
    }
}
