//! A node's proof that it belongs to its cluster.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use rustls::{
    ClientConfig, ServerConfig,
    pki_types::{PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use wire::{Fingerprint, Grant, Secret, Token};

use crate::{
    Credentials,
    authority::{ADMIN_FINGERPRINT, CA, CERTIFICATE, KEY, SECRET},
    read_text,
    text::certificates,
    tls,
};

/// The default is that of a node without credentials, which lets anybody in.
#[derive(Clone, Default)]
pub struct Membership {
    /// The secret that all nodes share, and the authority that they trust. It is also good as an admin's token.
    pub credentials: Credentials,
    /// The token that the cluster was made with.
    pub first_token: Option<Token>,
    pub servers: Option<ServerConfigs>,
    /// For links to other nodes. It shows this node's certificate.
    pub links: Option<Arc<ClientConfig>>,
}

#[derive(Clone)]
pub struct ServerConfigs {
    /// Asks for a certificate, which only a node has.
    pub frames: Arc<ServerConfig>,
    /// Does not ask, since a browser would pester its user for one.
    pub http: Arc<ServerConfig>,
}

impl Membership {
    /// From the `node` folder of an [`Authority`](crate::Authority).
    pub fn read(dir: &Path) -> Result<Membership> {
        let credentials = Credentials::new(&read_text(&dir.join(SECRET))?);
        ensure!(credentials.secret().reveal().len() >= 32, "{} is too short", dir.join(SECRET).display());
        let fingerprint = FromHex::from_hex(read_text(&dir.join(ADMIN_FINGERPRINT))?.trim()).map(Fingerprint);
        let fingerprint = fingerprint.with_context(|| format!("{ADMIN_FINGERPRINT} is damaged"))?;
        let first_token = Some(Token { fingerprint, grant: Grant::unlimited("first"), revoked: false });
        let plain = Membership { credentials, first_token, servers: None, links: None };
        let is_certified = [CA, CERTIFICATE, KEY].iter().any(|file| dir.join(file).exists());
        if is_certified { plain.certified(dir) } else { Ok(plain) }
    }

    /// None if anybody may come in.
    pub fn secret(&self) -> Option<&Secret> {
        self.first_token.is_some().then(|| self.credentials.secret())
    }

    fn certified(self, dir: &Path) -> Result<Membership> {
        let ca = read_text(&dir.join(CA))?;
        let unusable = |file| move || format!("cannot use {}", dir.join(file).display());
        let roots = tls::roots(&ca).with_context(unusable(CA))?;
        let chain = certificates(&read_text(&dir.join(CERTIFICATE))?).with_context(unusable(CERTIFICATE))?;
        let key = PrivateKeyDer::from_pem_slice(read_text(&dir.join(KEY))?.as_bytes());
        let key = key.context("that is not an unencrypted private key in PEM").with_context(unusable(KEY))?;
        let server = |verifier| -> Result<_> {
            let config = tls::server().with_client_cert_verifier(verifier);
            let mut config = config.with_single_cert(chain.clone(), key.clone_key()).with_context(unusable(KEY))?;
            // With no resumption, every connection proves itself afresh, and nothing is ever sent back on a link.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            config.enable_secret_extraction = true;
            Ok(Arc::new(config))
        };
        let nodes = WebPkiClientVerifier::builder_with_provider(roots.clone(), tls::provider());
        let frames = server(nodes.allow_unauthenticated().build()?)?;
        let http = server(WebPkiClientVerifier::no_client_auth())?;
        let mut links = tls::client(roots).with_client_auth_cert(chain, key)?;
        links.enable_secret_extraction = true;
        Ok(Membership {
            credentials: self.credentials.trusting(&ca)?,
            servers: Some(ServerConfigs { frames, http }),
            links: Some(Arc::new(links)),
            ..self
        })
    }
}
