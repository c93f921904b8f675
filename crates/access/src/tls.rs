//! TLS 1.3 as a filter on bytes. It touches no socket, so its users keep their one read and one write for a turn.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig, CommonState, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
    client::{UnbufferedClientConnection, WantsClientCert},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, pem::PemObject},
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, UnbufferedStatus},
    version::TLS13,
};

/// Every node's certificate has this name. What a caller must know is that it has reached a node of its own cluster.
/// Which one is a hint, like any route, so a machine can be added without signing anything.
pub(crate) const NODE_NAME: &str = "node.pennyrail.internal";

pub fn node_name() -> ServerName<'static> {
    NODE_NAME.try_into().expect("it is a DNS name")
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

pub(crate) fn roots(pem: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(pem.as_bytes()).context("that is not a certificate")?)?;
    Ok(Arc::new(roots))
}

pub(crate) fn client(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    builder.expect("the provider has TLS 1.3").with_root_certificates(roots)
}

pub(crate) fn server() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]).expect("the provider has TLS 1.3")
}

/// One end of one connection. Boxed, so that a connection without it pays for a pointer.
pub struct Tls(Box<(End, Buffers)>);

enum End {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// All are empty between requests, and then hold no memory. Those of rustls would keep 4 KiB for each connection.
#[derive(Default)]
struct Buffers {
    /// The start of a record.
    incoming: Vec<u8>,
    /// What waits for the handshake to end.
    held: Vec<u8>,
    /// For the socket.
    outgoing: Vec<u8>,
}

/// What rustls adds to a record, and the most that it puts in one.
const RECORD_OVERHEAD: usize = 22;
const RECORD_BYTES: usize = 16 << 10;

/// For the last record's overhead, and for a change of keys, which comes every few million records.
const SPARE_BYTES: usize = 128;

/// A handshake message may span records. Ours are a few hundred bytes.
const INCOMING_BYTES: usize = 64 << 10;

impl Tls {
    pub fn client(config: &Arc<ClientConfig>) -> io::Result<Tls> {
        let end = UnbufferedClientConnection::new(config.clone(), node_name()).map_err(invalid)?;
        Ok(Tls(Box::new((End::Client(end), Buffers::default()))))
    }

    pub fn server(config: &Arc<ServerConfig>) -> io::Result<Tls> {
        let end = UnbufferedServerConnection::new(config.clone()).map_err(invalid)?;
        Ok(Tls(Box::new((End::Server(end), Buffers::default()))))
    }

    pub fn is_handshaking(&self) -> bool {
        self.state().is_handshaking()
    }

    /// Whether the other end has proved that it holds a certificate of the cluster's authority.
    pub fn is_from_a_node(&self) -> bool {
        !self.is_handshaking() && self.state().peer_certificates().is_some()
    }

    /// Whether [`Tls::seal`] has something of its own to send: a step of the handshake, or why it failed.
    pub fn has_output(&self) -> bool {
        !self.0.1.outgoing.is_empty()
    }

    /// Takes bytes from the socket, and appends what they say to `plain`.
    pub fn open(&mut self, sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        self.0.1.incoming.extend_from_slice(sealed);
        // The second call fetches the alert that tells the other end what went wrong.
        self.advance(&[], plain).inspect_err(|_| _ = self.advance(&[], &mut Vec::new()))
    }

    /// Replaces `bytes[from..]` with what the socket must send for them. During the handshake they are held back, and
    /// come out of a later call.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        self.advance(&bytes[from..], &mut Vec::new())?;
        bytes.truncate(from);
        bytes.append(&mut std::mem::take(&mut self.0.1.outgoing));
        Ok(())
    }

    fn state(&self) -> &CommonState {
        match &self.0.0 {
            End::Client(end) => end,
            End::Server(end) => end,
        }
    }

    fn advance(&mut self, said: &[u8], heard: &mut Vec<u8>) -> io::Result<()> {
        let (end, buffers) = &mut *self.0;
        let (mut incoming, mut start) = (std::mem::take(&mut buffers.incoming), 0);
        loop {
            let (used, is_done) = match end {
                End::Client(end) => buffers.step(end.process_tls_records(&mut incoming[start..]), said, heard),
                End::Server(end) => buffers.step(end.process_tls_records(&mut incoming[start..]), said, heard),
            }?;
            start += used;
            if is_done {
                buffers.incoming = incoming[start..].to_vec();
                return if buffers.incoming.len() > INCOMING_BYTES { Err(invalid("too long")) } else { Ok(()) };
            }
        }
    }
}

impl Buffers {
    fn step<D>(&mut self, status: UnbufferedStatus<D>, said: &[u8], heard: &mut Vec<u8>) -> io::Result<(usize, bool)> {
        let mut used = status.discard;
        match status.state.map_err(invalid)? {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                    heard.extend_from_slice(record.payload);
                    used += record.discard;
                }
            }
            ConnectionState::EncodeTlsData(mut data) => {
                self.append(RECORD_BYTES + SPARE_BYTES, |room| data.encode(room))?
            }
            ConnectionState::TransmitTlsData(data) => data.done(),
            ConnectionState::BlockedHandshake => {
                self.held.extend_from_slice(said);
                return Ok((used, true));
            }
            ConnectionState::WriteTraffic(mut traffic) => {
                for plain in [&std::mem::take(&mut self.held)[..], said].into_iter().filter(|plain| !plain.is_empty()) {
                    let room = plain.len() + plain.len() / RECORD_BYTES * RECORD_OVERHEAD + SPARE_BYTES;
                    self.append(room, |room| traffic.encrypt(plain, room))?;
                }
                return Ok((used, true));
            }
            _ => return Err(ErrorKind::UnexpectedEof.into()),
        }
        Ok((used, false))
    }

    fn append<E: ToString>(
        &mut self,
        room: usize,
        write: impl FnOnce(&mut [u8]) -> Result<usize, E>,
    ) -> io::Result<()> {
        let end = self.outgoing.len();
        self.outgoing.resize(end + room, 0);
        write(&mut self.outgoing[end..]).map(|count| self.outgoing.truncate(end + count)).map_err(invalid)
    }
}

fn invalid(error: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Membership};

    /// A node's link, and the other node's end of it.
    fn pair() -> (Tls, Tls) {
        let dir = tempfile::tempdir().unwrap();
        let authority = Authority(dir.path().into());
        authority.make_secrets().and_then(|()| authority.certify(&[])).unwrap();
        let node = Membership::read(&authority.node()).unwrap();
        (Tls::client(&node.links.unwrap()).unwrap(), Tls::server(&node.servers.unwrap().frames).unwrap())
    }

    fn carry(from: &mut Tls, to: &mut Tls, said: &[u8], piece: usize) -> Vec<u8> {
        let (mut bytes, mut heard) = (said.to_vec(), Vec::new());
        from.seal(&mut bytes, 0).unwrap();
        bytes.chunks(piece).for_each(|piece| to.open(piece, &mut heard).unwrap());
        heard
    }

    #[test]
    fn all_that_is_said_arrives_in_any_pieces_even_if_said_before_the_handshake() {
        let long = Vec::from_iter((0..200_000u32).map(|number| (number % 251) as u8));
        for piece in [7, 1460, 1 << 20] {
            let (mut client, mut server) = pair();
            assert_eq!(carry(&mut client, &mut server, b"hello", piece), b"");
            assert!(!server.is_from_a_node() && carry(&mut server, &mut client, b"", piece).is_empty());
            assert_eq!(carry(&mut client, &mut server, &long, piece), [b"hello", &long[..]].concat());
            assert!(server.is_from_a_node() && carry(&mut server, &mut client, &long, piece) == long);
        }
    }

    #[test]
    fn a_changed_byte_is_refused_and_the_sender_is_told() {
        let (mut client, mut server) = pair();
        for _ in 0..2 {
            carry(&mut client, &mut server, b"", 99);
            carry(&mut server, &mut client, b"", 99);
        }
        let (mut bytes, mut heard) = (b"pay 1".to_vec(), Vec::new());
        client.seal(&mut bytes, 0).unwrap();
        bytes[9] ^= 8;
        assert!(server.open(&bytes, &mut heard).is_err() && heard.is_empty() && server.has_output());
    }
}
