//! TLS 1.3 as a filter on bytes. It touches no socket, so its users keep their one read and one write for a turn.

use std::{
    io::{self, ErrorKind},
    sync::Arc,
};

use anyhow::Result;
use rustls::{
    CipherSuite, ClientConfig, CommonState, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
    client::{UnbufferedClientConnection, WantsClientCert},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
    version::TLS13,
};

use crate::text::certificates;

/// Every node's certificate has this name. What a caller must know is that it has reached a node of its own cluster.
/// Which one is a hint, like any route, so a machine can be added without signing anything.
pub(crate) const NODE_NAME: &str = "node.pennyrail.internal";

pub fn node_name() -> ServerName<'static> {
    NODE_NAME.try_into().expect("NODE_NAME is not a DNS name")
}

pub(crate) fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    // Processors have instructions for SHA-256, and few have any for the SHA-384 of the default suite.
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(crate) fn roots(pem: &str) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(pem)?.into_iter().try_for_each(|authority| roots.add(authority))?;
    Ok(Arc::new(roots))
}

pub(crate) fn client(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    builder.expect("the crypto provider lacks TLS 1.3").with_root_certificates(roots)
}

pub(crate) fn server() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the crypto provider lacks TLS 1.3")
}

/// One end of one connection. Boxed, so that a connection without it pays for a pointer.
pub struct Tls(Box<(End, Buffers)>);

enum End {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
    /// After an error rustls may still point into bytes that have gone, and would panic if it were asked to go on.
    Failed,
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
    /// The other end has said that it will send no more.
    has_ended: bool,
    /// This end is to say so, after what it sends next.
    is_ending: bool,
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
        self.0.0.state().is_none_or(CommonState::is_handshaking)
    }

    /// Whether the other end has proved that it holds a certificate of the cluster's authority.
    pub fn is_from_a_node(&self) -> bool {
        !self.is_handshaking() && self.0.0.state().is_some_and(|state| state.peer_certificates().is_some())
    }

    /// Whether [`Tls::seal`] has something of its own to send: a step of the handshake, or why it failed.
    pub fn has_output(&self) -> bool {
        !self.0.1.outgoing.is_empty()
    }

    /// Whether the other end has said that it will send no more. It may still be sent to.
    pub fn has_ended(&self) -> bool {
        self.0.1.has_ended
    }

    /// Makes the next [`Tls::seal`] the last, which tells the other end that nothing has been cut off.
    pub fn end(&mut self) {
        self.0.1.is_ending = true;
    }

    /// Takes bytes from the socket, and appends what they say to `plain`.
    pub fn open(&mut self, sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        self.0.1.incoming.extend_from_slice(sealed);
        self.advance(&[], plain)
    }

    /// Replaces `bytes[from..]` with what the socket must send for them. During the handshake they are held back, and
    /// come out of a later call.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        if self.0.0.state().is_some() || !self.has_output() {
            self.advance(&bytes[from..], &mut Vec::new())?;
        }
        bytes.truncate(from);
        bytes.append(&mut std::mem::take(&mut self.0.1.outgoing));
        Ok(())
    }

    fn advance(&mut self, said: &[u8], heard: &mut Vec<u8>) -> io::Result<()> {
        let (end, buffers) = &mut *self.0;
        let (mut incoming, mut start) = (std::mem::take(&mut buffers.incoming), 0);
        let error = loop {
            match end.step(&mut incoming[start..], buffers, said, heard) {
                Ok((used, false)) => start += used,
                Ok((used, true)) if incoming.len() - start - used > INCOMING_BYTES => break invalid("too long"),
                Ok((used, true)) => {
                    buffers.incoming = incoming[start + used..].to_vec();
                    return Ok(());
                }
                Err(error) => break error,
            }
        };
        // What is queued comes out before any input is looked at. It is the alert that says what went wrong.
        while end.state().is_some_and(CommonState::wants_write) && end.step(&mut [], buffers, &[], heard).is_ok() {}
        *end = End::Failed;
        Err(error)
    }
}

impl End {
    fn state(&self) -> Option<&CommonState> {
        match self {
            End::Client(end) => Some(end),
            End::Server(end) => Some(end),
            End::Failed => None,
        }
    }

    /// Returns how much of `incoming` it has finished with, and whether it can do no more.
    fn step(
        &mut self,
        incoming: &mut [u8],
        buffers: &mut Buffers,
        said: &[u8],
        heard: &mut Vec<u8>,
    ) -> io::Result<(usize, bool)> {
        match self {
            End::Client(end) => buffers.follow(end.process_tls_records(incoming), said, heard),
            End::Server(end) => buffers.follow(end.process_tls_records(incoming), said, heard),
            End::Failed => Err(ErrorKind::BrokenPipe.into()),
        }
    }
}

impl Buffers {
    fn follow<D>(
        &mut self,
        status: UnbufferedStatus<D>,
        said: &[u8],
        heard: &mut Vec<u8>,
    ) -> io::Result<(usize, bool)> {
        let mut used = status.discard;
        match status.state.map_err(invalid)? {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose().map_err(invalid)? {
                    heard.extend_from_slice(record.payload);
                    used += record.discard;
                }
            }
            ConnectionState::EncodeTlsData(mut data) => {
                if let Err(EncodeError::InsufficientSize(short)) = data.encode(&mut []) {
                    self.append(short.required_size, |room| data.encode(room))?;
                }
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
                if std::mem::take(&mut self.is_ending) {
                    self.append(SPARE_BYTES, |room| traffic.queue_close_notify(room))?;
                }
                return Ok((used, true));
            }
            ConnectionState::PeerClosed => self.has_ended = true,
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
