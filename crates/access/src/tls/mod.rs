//! TLS 1.3 as a filter on bytes. It touches no socket, so its users keep their one read and one write for a turn.
//!
//! rustls does the [`handshake`], and then hands its keys to [`traffic`], as it would to a kernel.

mod handshake;
mod record;
#[cfg(test)]
mod tests;
mod traffic;

use std::{
    io::{self, ErrorKind},
    mem,
    sync::Arc,
};

use anyhow::Result;
use rustls::{
    CipherSuite, ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier,
    client::{UnbufferedClientConnection, WantsClientCert},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    version::TLS13,
};

use self::{
    handshake::{End, Handshake},
    traffic::Traffic,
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
    any_client().with_root_certificates(roots)
}

pub(crate) fn any_client() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13]);
    builder.expect("the crypto provider lacks TLS 1.3")
}

pub(crate) fn server() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])
        .expect("the crypto provider lacks TLS 1.3")
}

/// One end of one connection. Its buffers are empty between requests, and then hold no memory.
pub struct Tls {
    stage: Stage,
    /// The start of a record, or of a handshake message.
    incoming: Vec<u8>,
    /// For the socket.
    outgoing: Vec<u8>,
    /// This end is to say that it will send no more, after what it sends next.
    is_ending: bool,
    keeps_keys_expanded: bool,
}

enum Stage {
    Handshake(Box<Handshake>),
    Traffic(Traffic),
    Failed,
}

impl Tls {
    /// The configuration must allow `enable_secret_extraction`, as those of this crate do.
    pub fn client(config: &Arc<ClientConfig>) -> io::Result<Tls> {
        UnbufferedClientConnection::new(config.clone(), node_name()).map(End::Client).map(Tls::new).map_err(invalid)
    }

    /// The configuration must allow `enable_secret_extraction`, as those of this crate do.
    pub fn server(config: &Arc<ServerConfig>) -> io::Result<Tls> {
        UnbufferedServerConnection::new(config.clone()).map(End::Server).map(Tls::new).map_err(invalid)
    }

    fn new(end: End) -> Tls {
        let stage = Stage::Handshake(Box::new(Handshake::new(end)));
        Tls { stage, incoming: Vec::new(), outgoing: Vec::new(), is_ending: false, keeps_keys_expanded: false }
    }

    /// For one of a few busy connections. It then holds about a kilobyte more, and does not expand a key for each record.
    pub fn keep_keys_expanded(&mut self) {
        self.keeps_keys_expanded = true;
    }

    pub fn is_handshaking(&self) -> bool {
        !matches!(self.stage, Stage::Traffic(_))
    }

    /// Whether the other end has proved that it holds a certificate of the cluster's authority.
    pub fn is_from_a_node(&self) -> bool {
        matches!(&self.stage, Stage::Traffic(traffic) if traffic.is_peer_certified)
    }

    /// Whether [`Tls::seal`] has something of its own to send: a step of the handshake, or why it failed.
    pub fn has_output(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// What has come of a record or a handshake message that is not yet whole.
    pub fn unopened_bytes(&self) -> usize {
        self.incoming.len()
    }

    /// Whether the other end has said that it will send no more. It may still be sent to.
    pub fn has_ended(&self) -> bool {
        matches!(&self.stage, Stage::Traffic(traffic) if traffic.has_peer_ended)
    }

    /// Makes the next [`Tls::seal`] the last, which tells the other end that nothing has been cut off.
    pub fn end(&mut self) {
        self.is_ending = true;
    }

    /// Takes bytes from the socket, and appends what they say to `plain`.
    pub fn open(&mut self, sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        self.advance(sealed, plain).inspect_err(|_| self.stage = Stage::Failed)
    }

    /// Replaces `bytes[from..]` with what the socket must send for them. During the handshake they are held back, and
    /// come out of a later call.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        match &mut self.stage {
            Stage::Traffic(traffic) => {
                if self.keeps_keys_expanded {
                    traffic.keep_keys_expanded();
                }
                let sealed = traffic.seal(bytes, from, mem::take(&mut self.is_ending));
                sealed.map_err(invalid).inspect_err(|_| self.stage = Stage::Failed)?;
            }
            Stage::Handshake(handshake) => {
                handshake.held.extend(bytes.drain(from..));
                self.open(&[], &mut Vec::new())?;
            }
            Stage::Failed if self.outgoing.is_empty() => return Err(ErrorKind::BrokenPipe.into()),
            Stage::Failed => bytes.truncate(from),
        }
        if self.has_output() {
            bytes.splice(from..from, mem::take(&mut self.outgoing));
        }
        Ok(())
    }

    fn advance(&mut self, sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        let (mut joined, mut rest) = (mem::take(&mut self.incoming), sealed);
        if let Stage::Handshake(handshake) = &mut self.stage {
            joined.extend_from_slice(sealed);
            if !handshake.advance(&mut joined, &mut self.outgoing).map_err(invalid)? {
                self.incoming = joined;
                return Ok(());
            }
            if let Stage::Handshake(handshake) = mem::replace(&mut self.stage, Stage::Failed) {
                self.stage = Stage::Traffic(handshake.finish(&mut self.outgoing).map_err(invalid)?);
            }
            rest = &joined;
        } else if !joined.is_empty() {
            joined.extend_from_slice(sealed);
            rest = &joined;
        }
        let Stage::Traffic(traffic) = &mut self.stage else { return Err(ErrorKind::BrokenPipe.into()) };
        if self.keeps_keys_expanded {
            traffic.keep_keys_expanded();
        }
        traffic.open(&mut rest, plain, &mut self.outgoing).map_err(invalid)?;
        self.incoming = if rest.len() == joined.len() && !rest.is_empty() { joined } else { rest.to_vec() };
        Ok(())
    }
}

fn invalid(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
