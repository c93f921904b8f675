//! A node's proof that it belongs to its cluster.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};
use wire::{Fingerprint, Grant, Secret, Token};

use crate::{
    Authority, Credentials,
    authority::{ADMIN_FINGERPRINT, CA, CERTIFICATE, FOR_REHEARSAL, KEY, OTHER_SECRET, SECRET},
    read_text,
    secret::keyed_hash,
    text::certificates,
    tls,
};

/// A shorter secret might be guessed.
const MIN_SECRET_BYTES: usize = 32;

/// The default is that of a node without credentials, which lets anybody in.
#[derive(Clone, Default)]
pub struct Membership {
    /// The secret that all nodes share, and the authority that they trust. It is also good as an admin's token.
    pub credentials: Credentials,
    /// During a [`Rotation`](crate::Rotation), a second secret that this node accepts, and does not show.
    pub other_secret: Option<Secret>,
    /// The token that the cluster was made with.
    pub first_token: Option<Token>,
    /// Whether that token was [made for a rehearsal](Authority::dedicate_to_rehearsal).
    pub is_for_rehearsal: bool,
    /// It stands for that token, at this process alone, and only while that has its HTTP port. So a browser may send it there in the
    /// clear: whoever takes the port later learns nothing of use.
    pub pass: Option<Secret>,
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
    /// Whether a caller may speak in the clear all the same.
    pub are_optional: bool,
}

impl Membership {
    /// From the `node` folder of an [`Authority`].
    pub fn read(dir: &Path) -> Result<Membership> {
        let (own, other) = (dir.join(SECRET), dir.join(OTHER_SECRET));
        let secret = read_secret(&own)?.with_context(|| format!("{} is empty", own.display()))?;
        let credentials = Credentials::in_the_clear(secret);
        let other_secret = if other.exists() { read_secret(&other)? } else { None };
        let fingerprint = FromHex::from_hex(read_text(&dir.join(ADMIN_FINGERPRINT))?.trim()).map(Fingerprint);
        let fingerprint = fingerprint.with_context(|| format!("{ADMIN_FINGERPRINT} is damaged"))?;
        let first_token = Some(Token { fingerprint, grant: Grant::unlimited("first"), revoked: false });
        let is_for_rehearsal = dir.join(FOR_REHEARSAL).exists();
        let plain = Membership { credentials, other_secret, first_token, is_for_rehearsal, ..Membership::default() };
        let is_certified = [CA, CERTIFICATE, KEY].iter().any(|file| dir.join(file).exists());
        match Authority::of_links(dir).node() {
            _ if is_certified => plain.certified(dir, false),
            links if links.join(CERTIFICATE).exists() => plain.certified(&links, true),
            _ => Ok(plain),
        }
    }

    /// Whether every caller must speak TLS.
    pub fn demands_tls(&self) -> bool {
        self.servers.as_ref().is_some_and(|it| !it.are_optional)
    }

    /// None if anybody may come in.
    pub fn secret(&self) -> Option<&Secret> {
        self.first_token.is_some().then(|| self.credentials.secret())
    }

    /// The secret that this node shows, and the other that it accepts. Outside a rotation they are the same.
    pub(crate) fn secrets(&self) -> Option<[&Secret; 2]> {
        self.secret().map(|shown| [shown, self.other_secret.as_ref().unwrap_or(shown)])
    }

    /// Hashes bytes under the secret that this node shows, and under the other that it accepts.
    pub fn keyed_hash(&self) -> Option<impl Fn(&[u8]) -> [u64; 2] + Send + use<>> {
        let hashes = self.secrets()?.map(keyed_hash);
        Some(move |bytes: &[u8]| hashes.each_ref().map(|hash| hash(bytes)))
    }

    /// Tells two steps of a rotation apart if they differ in their secrets. It is too short to test a guess of one.
    pub fn secrets_tag(&self) -> u32 {
        let [shown, other] = self.keyed_hash().map_or([0; 2], |hash| hash(b"a standby's secrets"));
        u32::from(shown as u16) << 16 | u32::from(other as u16)
    }

    fn certified(self, dir: &Path, are_optional: bool) -> Result<Membership> {
        let ca = read_text(&dir.join(CA))?;
        let roots = tls::roots(&ca).with_context(unusable(dir, CA))?;
        let identity = Identity::read(dir)?;
        let server = |verifier| -> Result<_> {
            let config = tls::server().with_client_cert_verifier(verifier);
            let mut config = config
                .with_single_cert(identity.chain.clone(), identity.key.clone_key())
                .with_context(unusable(dir, KEY))?;
            // With no resumption, every connection proves itself afresh, and nothing is ever sent back on a link.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            config.enable_secret_extraction = true;
            Ok(Arc::new(config))
        };
        let nodes = WebPkiClientVerifier::builder_with_provider(roots.clone(), tls::provider());
        let frames = server(nodes.allow_unauthenticated().build()?)?;
        let http = server(WebPkiClientVerifier::no_client_auth())?;
        Ok(Membership {
            credentials: self.credentials.trusting(&ca)?,
            servers: Some(ServerConfigs { frames, http, are_optional }),
            links: Some(identity.client(roots)?),
            ..self
        })
    }
}

/// The nodes' certificate, and its key.
pub(crate) struct Identity {
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Identity {
    pub fn read(dir: &Path) -> Result<Identity> {
        let chain = certificates(&read_text(&dir.join(CERTIFICATE))?).with_context(unusable(dir, CERTIFICATE))?;
        let key = PrivateKeyDer::from_pem_slice(read_text(&dir.join(KEY))?.as_bytes());
        let key = key.context("that is not an unencrypted private key in PEM").with_context(unusable(dir, KEY))?;
        Ok(Identity { chain, key })
    }

    pub fn client(self, roots: Arc<RootCertStore>) -> Result<Arc<ClientConfig>> {
        let mut config = tls::client(roots).with_client_auth_cert(self.chain, self.key)?;
        config.enable_secret_extraction = true;
        Ok(Arc::new(config))
    }
}

/// None if the file is blank.
fn read_secret(file: &Path) -> Result<Option<Secret>> {
    let secret = Secret::from(read_text(file)?.as_str());
    let bytes = secret.reveal().len();
    ensure!(bytes == 0 || bytes >= MIN_SECRET_BYTES, "{} is too short", file.display());
    Ok((bytes > 0).then_some(secret))
}

fn unusable(dir: &Path, file: &str) -> impl FnOnce() -> String {
    move || format!("cannot use {}", dir.join(file).display())
}
