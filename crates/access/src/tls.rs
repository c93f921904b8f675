//! TLS 1.3 as a filter on bytes. It touches no socket, so its users keep their one read and one write for a turn.

use std::{
    io::{self, BufRead, ErrorKind, Write},
    sync::Arc,
};

use anyhow::{Context, Result};
use rustls::{
    ClientConfig, ClientConnection, ConfigBuilder, Connection, RootCertStore, ServerConfig, ServerConnection,
    WantsVerifier,
    client::WantsClientCert,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, pem::PemObject},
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
pub struct Tls(Box<Connection>);

impl Tls {
    pub fn client(config: &Arc<ClientConfig>) -> io::Result<Tls> {
        ClientConnection::new(config.clone(), node_name()).map(Tls::new).map_err(io::Error::other)
    }

    pub fn server(config: &Arc<ServerConfig>) -> io::Result<Tls> {
        ServerConnection::new(config.clone()).map(Tls::new).map_err(io::Error::other)
    }

    fn new(connection: impl Into<Connection>) -> Tls {
        let mut connection = Box::new(connection.into());
        // Its users bound what they send.
        connection.set_buffer_limit(None);
        Tls(connection)
    }

    pub fn is_handshaking(&self) -> bool {
        self.0.is_handshaking()
    }

    /// Whether the other end has proved that it holds a certificate of the cluster's authority.
    pub fn is_from_a_node(&self) -> bool {
        !self.is_handshaking() && self.0.peer_certificates().is_some()
    }

    /// Whether [`Tls::seal`] has something of its own to send: a step of the handshake, or why it failed.
    pub fn has_output(&self) -> bool {
        self.0.wants_write()
    }

    /// Takes bytes from the socket, and appends what they say to `plain`.
    pub fn open(&mut self, mut sealed: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        while !sealed.is_empty() {
            if self.0.read_tls(&mut sealed)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let state = self.0.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            let end = plain.len() + state.plaintext_bytes_to_read();
            while plain.len() < end {
                let mut reader = self.0.reader();
                let count = reader.fill_buf().inspect(|chunk| plain.extend_from_slice(chunk))?.len();
                reader.consume(count);
            }
        }
        Ok(())
    }

    /// Replaces `bytes[from..]` with what the socket must send for them. During the handshake they are held back, and
    /// come out of a later call.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, from: usize) -> io::Result<()> {
        self.0.writer().write_all(&bytes[from..])?;
        bytes.truncate(from);
        while self.0.wants_write() {
            self.0.write_tls(bytes)?;
        }
        Ok(())
    }
}
