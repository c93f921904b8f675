//! The socket of a link to another node, with or without TLS. Frames go one way only.

use std::io::{self, ErrorKind, Read};

use access::Tls;
use mio::net::TcpStream;
use wire::{Answer, Response};

use crate::socket::Unsent;

/// Frames are encrypted only as the socket takes them, so that a link's bound on waiting frames still holds.
const SEALED_BYTES: usize = 128 << 10;

pub struct Channel {
    socket: TcpStream,
    tls: Option<Tls>,
    sealed: Unsent,
}

impl Channel {
    pub fn new(socket: TcpStream, tls: Option<Tls>) -> Channel {
        Channel { socket, tls, sealed: Unsent::default() }
    }

    /// Takes the next step towards being open, and says whether it is.
    pub fn open(&mut self) -> io::Result<bool> {
        if self.socket.peer_addr().is_err() {
            return Ok(false);
        }
        let Some(tls) = &mut self.tls else { return Ok(true) };
        let (end, is_open) = (self.sealed.bytes.len(), !tls.is_handshaking());
        tls.seal(&mut self.sealed.bytes, end)?;
        self.sealed.flush(&self.socket).map(|()| is_open)
    }

    /// Only the handshake is ever sent back, or else why the link is refused: an `InvalidData` error.
    pub fn read(&mut self) -> io::Result<()> {
        let (mut bytes, mut said) = ([0; 4096], Vec::new());
        while said.is_empty() {
            match (self.socket.read(&mut bytes), &mut self.tls) {
                (Ok(0), _) => return Err(ErrorKind::UnexpectedEof.into()),
                (Ok(count), Some(tls)) => tls.open(&bytes[..count], &mut said)?,
                (Ok(count), None) => said.extend(&bytes[..count]),
                (Err(error), _) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                (Err(error), _) => return Err(error),
            }
        }
        let why = match wire::decode::<Vec<Response>>(&mut &said[..], said.len()).ok().flatten().as_deref() {
            Some([Response { answer: Answer::Denied(denial), .. }]) => denial.to_string(),
            Some([Response { answer: Answer::Invalid(why), .. }]) => why.clone(),
            _ => "it does not answer like a node".into(),
        };
        Err(io::Error::new(ErrorKind::InvalidData, why))
    }

    /// Sends as much of `frames` as the socket takes.
    pub fn flush(&mut self, frames: &mut Unsent) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return frames.flush(&self.socket) };
        self.sealed.flush(&self.socket)?;
        while self.sealed.len() == 0 && frames.len() > 0 {
            let (end, count) = (self.sealed.bytes.len(), frames.len().min(SEALED_BYTES));
            self.sealed.bytes.extend_from_slice(&frames.waiting()[..count]);
            frames.consume(count);
            tls.seal(&mut self.sealed.bytes, end)?;
            self.sealed.flush(&self.socket)?;
        }
        Ok(())
    }
}
