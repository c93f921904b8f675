//! Frames: a length (4 bytes, little-endian), a version (1 byte), and a postcard body.
//!
//! A connection opens with a [`Hello`]. A client then sends `Vec<Request>` and gets `Vec<Response>`, in any order
//! and grouping. A node is answered with the other's [`Addr`], and then both send [`Packet`](crate::Packet)s.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Addr, ClusterId, Secret};

/// The version of the clients' protocol, which is also that of the frames themselves. A new operation leaves it alone,
/// and so does any change between nodes: their packets name a [`Format`](crate::Format) of their own.
pub const VERSION: u8 = 22;

/// The most that one node sends another at once. Clients are held to less.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// With a token.
    Client(Secret),
    /// With the secret that the cluster's nodes share.
    Node(Addr, Secret),
    /// Like `Client`, from one that has used this cluster, and must be refused by any other.
    ClientOf(ClusterId, Secret),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {bytes} bytes is over the limit of {limit}; send less at once, and HTTP to the HTTP port")]
    TooLong { bytes: usize, limit: usize },
    #[error("the other end speaks wire version {0}, and this program speaks version {VERSION}; use matching releases")]
    Version(u8),
    #[error("the frame is not a Pennyrail message; check the address, and send HTTP to the HTTP port")]
    Garbage,
}

/// Appends one frame to `out`.
pub fn encode<T: Serialize + ?Sized>(message: &T, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0, 0, 0, 0, VERSION]);
    *out = postcard::to_extend(message, std::mem::take(out)).expect("a message could not be encoded");
    let length = u32::try_from(out.len() - start - 4).expect("a message is over 4 GiB");
    out[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

/// Takes one frame off the front of `input`, if all of it has arrived.
pub fn decode<T: DeserializeOwned>(input: &mut &[u8], limit: usize) -> Result<Option<T>, FrameError> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let bytes = u32::from_le_bytes(*length) as usize;
    if bytes > limit {
        return Err(FrameError::TooLong { bytes, limit });
    }
    let Some((frame, rest)) = rest.split_at_checked(bytes) else { return Ok(None) };
    let message = match frame.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body) {
            Ok((message, [])) => message,
            _ => return Err(FrameError::Garbage),
        },
        Some((&version, _)) => return Err(FrameError::Version(version)),
        None => return Err(FrameError::Garbage),
    };
    *input = rest;
    Ok(Some(message))
}
