//! A token of `up` ends in the hash of its nodes' certificate, so a caller that has only the token can tell them from a stranger.
//!
//! **Invariant:** the pin is part of the secret, and nodes give it no meaning. So every version takes such a token.

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use hex::FromHex;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, PeerIncompatible, SignatureScheme,
    client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
};
use wire::Secret;

use crate::{secret, tls};

/// The first half of a certificate's SHA-256. A stranger needs a second preimage, for which that is enough.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pin([u8; 16]);

impl Pin {
    pub fn of(certificate: &CertificateDer) -> Pin {
        Pin(*digest(&SHA256, certificate).as_ref().first_chunk().expect("a SHA-256 is too short"))
    }

    pub fn within(token: &Secret) -> Option<Pin> {
        FromHex::from_hex(token.reveal().strip_prefix(secret::PREFIX)?.get(secret::DIGITS..)?).ok().map(Pin)
    }

    /// A new secret, which ends in the pin if there is one.
    pub fn new_secret(pin: Option<Pin>) -> Secret {
        let ending = pin.map_or_else(String::new, |pin| hex::encode(pin.0));
        format!("{}{ending}", secret::new_secret().reveal()).as_str().into()
    }

    /// Speaks TLS only to whoever has that certificate's key.
    pub fn client(self) -> Arc<ClientConfig> {
        let verifier = Verifier(self, tls::provider().signature_verification_algorithms);
        let mut config =
            tls::any_client().dangerous().with_custom_certificate_verifier(Arc::new(verifier)).with_no_client_auth();
        config.enable_secret_extraction = true;
        Arc::new(config)
    }
}

#[derive(Debug)]
struct Verifier(Pin, WebPkiSupportedAlgorithms);

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        (Pin::of(shown) == self.0).then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, shown, signature, &self.1)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.supported_schemes()
    }
}
