//! Making secrets, and hashing them.

use aws_lc_rs::{
    digest::{SHA256, digest},
    hmac,
};
use wire::{Fingerprint, Secret};

pub(crate) const PREFIX: &str = "pny_";
pub(crate) const DIGITS: usize = 64;

/// 256 random bits, behind a prefix that a scanner for leaked secrets can look for.
pub fn new_secret() -> Secret {
    let mut bits = [0; DIGITS / 2];
    aws_lc_rs::rand::fill(&mut bits).expect("the system gave no random numbers");
    format!("{PREFIX}{}", hex::encode(bits)).as_str().into()
}

/// A secret is too long to guess, so the hash need be neither slow nor salted. And since a token is looked up
/// only by its hash, the time that this takes says nothing about the secret.
pub fn fingerprint(secret: &Secret) -> Fingerprint {
    Fingerprint(digest(&SHA256, secret.reveal().as_bytes()).as_ref().try_into().expect("a SHA-256 is not 32 bytes"))
}

/// The time that it takes says nothing of where they differ, unless their lengths do.
pub fn are_equal_in_constant_time(one: &[u8], other: &[u8]) -> bool {
    aws_lc_rs::constant_time::verify_slices_are_equal(one, other).is_ok()
}

/// The first 64 bits of an HMAC under the secret. Without the secret, nobody can choose bytes for their hash.
pub(crate) fn keyed_hash(secret: &Secret) -> impl Fn(&[u8]) -> u64 + Send + use<> {
    let key = hmac::Key::new(hmac::HMAC_SHA256, secret.reveal().as_bytes());
    move |bytes| u64::from_be_bytes(*hmac::sign(&key, bytes).as_ref().first_chunk().expect("an HMAC is too short"))
}
