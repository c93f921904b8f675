//! The folder that holds all of a cluster's secrets.
//!
//! | file | goes to |
//! | --- | --- |
//! | `admin.token` | the operator |
//! | `ca.pem` | every client |
//! | `ca.key` | nobody: it is needed only to sign again |
//! | `node/` | every node, and no client |
//! | `node/links/` | every node of `up`, whose callers need no TLS |
//! | `rotation/` | nobody: it is there only during a [`Rotation`](crate::Rotation) |

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::ServerName;

use crate::{
    Credentials,
    files::{make_private_folder, write},
    fingerprint,
    pin::Pin,
    read_text,
    text::certificates,
    tls::NODE_NAME,
};

const ADMIN_TOKEN: &str = "admin.token";
pub(crate) const CA_KEY: &str = "ca.key";
pub(crate) const CA: &str = "ca.pem";

pub(crate) const SECRET: &str = "secret";
pub(crate) const OTHER_SECRET: &str = "other-secret";
pub(crate) const ADMIN_FINGERPRINT: &str = "admin.sha256";
pub(crate) const CERTIFICATE: &str = "node.pem";
pub(crate) const KEY: &str = "node.key";
pub(crate) const FOR_REHEARSAL: &str = "for-rehearsal";
const LINKS: &str = "links";

pub struct Authority(pub PathBuf);

impl Authority {
    /// Makes the folder, unless it exists.
    pub fn make_folder(&self) -> Result<()> {
        make_private_folder(&self.0)
    }

    /// Waits until no other command changes the folder, and keeps them out until the result is dropped. Two would mix their keys.
    pub fn lock(&self) -> Result<File> {
        let missing = || format!("cannot open {}; give the folder that `pennyrail credentials` made", self.0.display());
        let folder = File::open(&self.0).with_context(missing)?;
        // NFS locks no folder, and the secrets must still be usable there.
        _ = folder.lock();
        Ok(folder)
    }

    /// Makes the nodes' secret and the first token, unless they have been made. They name the certificate of [the links](Self::certify_links),
    /// if that was made before.
    pub fn make_secrets(&self) -> Result<()> {
        let node = self.node();
        // Made again, they would shut out every node and overwrite what the operator cannot get back.
        let is_certified = [self.ca(), node.join(CA)].iter().any(|file| file.exists());
        for file in [self.ca(), node.join(SECRET)] {
            ensure!(!is_certified || file.exists(), "{} is missing; copy it back from a node", file.display());
        }
        make_private_folder(&node)?;
        if !node.join(SECRET).exists() {
            let (links, mut pin) = (Authority::of_links(&node).node().join(CERTIFICATE), None);
            if links.exists() {
                pin = certificates(&read_text(&links)?)?.first().map(Pin::of);
            }
            let token = Pin::new_secret(pin);
            write(&self.admin_token(), token.reveal())?;
            write(&node.join(ADMIN_FINGERPRINT), &hex::encode(fingerprint(&token).0))?;
            write(&node.join(SECRET), Pin::new_secret(pin).reveal())?;
        }
        Ok(())
    }

    /// Notes that the first token will be a rehearsal's own, and no live application's. It does nothing once the secrets have been
    /// made, since those may be a copy of the live ledger's.
    pub fn dedicate_to_rehearsal(&self) -> Result<()> {
        if self.node().join(SECRET).exists() {
            return Ok(());
        }
        make_private_folder(&self.node())?;
        write(
            &self.node().join(FOR_REHEARSAL),
            "A rehearsal takes this folder's first token. Give it to no live ledger.",
        )
    }

    /// Gives the nodes a new certificate, from the same authority as any earlier one. HTTPS clients may reach them
    /// by any of `hosts`.
    pub fn certify(&self, hosts: &[String]) -> Result<()> {
        for host in hosts {
            let is_valid = ServerName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok();
            ensure!(is_valid, "{host:?} is not a DNS name or an address; give it without a scheme, a port or brackets");
        }
        let usual = [NODE_NAME, "localhost", "127.0.0.1"].map(String::from);
        let names = usual.iter().chain(hosts.iter().filter(|host| !usual.contains(host)));
        let mut node =
            CertificateParams::new(Vec::from_iter(names.cloned())).context("a host is a DNS name or an address")?;
        node.distinguished_name.push(DnType::CommonName, NODE_NAME);
        node.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        node.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        node.use_authority_key_identifier_extension = true;
        let key = new_key()?;
        let certificate = node.signed_by(&key, &self.issuer()?)?;
        write(&self.node().join(CA), &read_text(&self.ca())?)?;
        write(&self.node().join(KEY), &key.serialize_pem())?;
        write(&self.node().join(CERTIFICATE), &certificate.pem())
    }

    /// The authority by which the nodes with this `node` folder speak TLS to each other, if they have no other.
    pub(crate) fn of_links(node: &Path) -> Authority {
        Authority(node.join(LINKS))
    }

    /// Has the nodes speak TLS to each other, so that whoever takes a stopped one's port is not told their secret. Callers may do without
    /// it until the folder is [certified](Self::certify).
    pub fn certify_links(&self) -> Result<()> {
        let links = Authority::of_links(&self.node());
        if links.node().join(CERTIFICATE).exists() {
            return Ok(());
        }
        make_private_folder(&links.node())?;
        links.certify(&[])
    }

    /// What `pennyrail node --credentials` takes.
    pub fn node(&self) -> PathBuf {
        self.0.join("node")
    }

    pub fn admin_token(&self) -> PathBuf {
        self.0.join(ADMIN_TOKEN)
    }

    pub fn ca(&self) -> PathBuf {
        self.0.join(CA)
    }

    /// What a caller trusts: [`ca`](Self::ca), or until there is one, that of the links.
    pub fn callers_ca(&self) -> PathBuf {
        Some(self.ca()).filter(|ca| ca.exists()).unwrap_or_else(|| Authority::of_links(&self.node()).ca())
    }

    pub fn admin(&self) -> Result<Credentials> {
        let credentials = Credentials::new(&read_text(&self.admin_token())?);
        if self.ca().exists() { credentials.trusting(&read_text(&self.ca())?) } else { Ok(credentials) }
    }

    fn issuer(&self) -> Result<Issuer<'static, KeyPair>> {
        let mut ca = CertificateParams::default();
        ca.distinguished_name.push(DnType::CommonName, "Pennyrail cluster");
        ca.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        ca.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        if !self.ca().exists() {
            let key = new_key()?;
            write(&self.0.join(CA_KEY), &key.serialize_pem())?;
            write(&self.ca(), &ca.self_signed(&key)?.pem())?;
        }
        Ok(Issuer::new(ca, KeyPair::from_pem(&read_text(&self.0.join(CA_KEY))?)?))
    }
}

/// A node signs once in each handshake, and on the library's default curve, P-384, that takes several times as long.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}
