//! What a client needs to get in: a token, and for TLS the certificate of the cluster's authority.

use std::{
    env,
    io::{self, Read, Write},
    net::TcpStream,
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Result};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};
use wire::Secret;

use crate::{membership::Identity, pin::Pin, read_text, tls};

/// The default has no token, and speaks in the clear.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct Credentials {
    secret: Secret,
    /// The text of a `ca.pem`.
    ca: Option<Arc<str>>,
    tls: Option<Arc<ClientConfig>>,
}

/// A blocking connection, with or without TLS.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

impl Credentials {
    /// With a token of `pennyrail up` it speaks TLS, and only to the nodes that the token names. With any other it speaks in the clear.
    pub fn new(token: &str) -> Credentials {
        let secret = token.into();
        Credentials { tls: Pin::within(&secret).map(Pin::client), ..Credentials::in_the_clear(secret) }
    }

    pub(crate) fn in_the_clear(secret: Secret) -> Credentials {
        Credentials { secret, ca: None, tls: None }
    }

    /// The token in `PENNYRAIL_TOKEN`, and TLS if `PENNYRAIL_CA` names a `ca.pem`.
    pub fn from_env() -> Result<Credentials> {
        let credentials = Credentials::new(&env::var("PENNYRAIL_TOKEN").unwrap_or_default());
        let Some(path) = env::var_os("PENNYRAIL_CA").filter(|path| !path.is_empty()) else { return Ok(credentials) };
        read_text(Path::new(&path))
            .and_then(|pem| credentials.trusting(&pem))
            .context("PENNYRAIL_CA must name a ca.pem")
    }

    /// Speaks TLS, and only to the nodes of the cluster whose `ca.pem` has this text. It may hold several authorities.
    pub fn trusting(self, pem: &str) -> Result<Credentials> {
        let mut config = tls::client(tls::roots(pem)?).with_no_client_auth();
        config.enable_secret_extraction = true;
        Ok(Credentials { ca: Some(pem.into()), tls: Some(Arc::new(config)), ..self })
    }

    /// Like [`trusting`](Self::trusting), and shows the certificate in this `node` folder.
    pub(crate) fn certified(self, pem: &str, dir: &Path) -> Result<Credentials> {
        Ok(Credentials { ca: Some(pem.into()), tls: Some(Identity::read(dir)?.client(tls::roots(pem)?)?), ..self })
    }

    pub fn with_token(&self, token: &str) -> Credentials {
        if self.tls.is_some() { Credentials { secret: token.into(), ..self.clone() } } else { Credentials::new(token) }
    }

    /// The secret of another token for the same cluster. It names the nodes' certificate, if this one does.
    pub fn new_secret(&self) -> Secret {
        Pin::new_secret(Pin::within(&self.secret))
    }

    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    pub fn tls(&self) -> Option<&Arc<ClientConfig>> {
        self.tls.as_ref()
    }

    /// The handshake happens with the first read or write.
    pub fn wrap(&self, socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        let Some(config) = self.tls() else { return Ok(Box::new(socket)) };
        let connection = ClientConnection::new(config.clone(), tls::node_name()).map_err(io::Error::other)?;
        Ok(Box::new(StreamOwned::new(connection, socket)))
    }
}

/// For a pipe to another process.
#[derive(Serialize, Deserialize)]
struct Written(Secret, Option<Arc<str>>);

impl From<Credentials> for Written {
    fn from(credentials: Credentials) -> Written {
        Written(credentials.secret, credentials.ca)
    }
}

impl TryFrom<Written> for Credentials {
    type Error = anyhow::Error;

    fn try_from(Written(secret, pem): Written) -> Result<Credentials> {
        pem.iter().try_fold(Credentials::new(secret.reveal()), |credentials, pem| credentials.trusting(pem))
    }
}
