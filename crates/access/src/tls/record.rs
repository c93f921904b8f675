//! The records of one direction of a connection, as section 5 of RFC 8446 defines them.
//!
//! **Invariant:** a sequence number is used once with a key, since only [`Keys::next_record`] reads it.
//!
//! A key is kept as its few bytes, and expanded for each record. Among thousands of connections that takes less
//! time than to fetch an expanded key from memory. A node's few busy links [keep theirs](Keys::keep_expanded).

use aws_lc_rs::aead::{self, Aad, Algorithm, LessSafeKey, UnboundKey};
use rustls::{
    ConnectionTrafficSecrets, ContentType, Error, PeerMisbehaved,
    crypto::cipher::{AeadKey, Iv, Nonce, make_tls13_aad},
};

const HEADER_BYTES: usize = 5;
pub const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;

/// The record at the start of `bytes`, if all of it has come.
pub fn whole(bytes: &[u8]) -> Option<&[u8]> {
    bytes.get(..stated_bytes(bytes)?)
}

/// Refuses the start of a record that cannot be an encrypted one.
pub fn check_header(bytes: &[u8]) -> Result<(), Error> {
    match stated_bytes(bytes) {
        Some(_) if ContentType::from(bytes[0]) != ContentType::ApplicationData => Err(Error::DecryptError),
        Some(length) if length > MAX_RECORD_BYTES => Err(Error::PeerSentOversizedRecord),
        _ => Ok(()),
    }
}

fn stated_bytes(bytes: &[u8]) -> Option<usize> {
    let &[.., high, low] = bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

pub struct Keys {
    algorithm: &'static Algorithm,
    key: AeadKey,
    iv: Iv,
    expanded: Option<Box<LessSafeKey>>,
    /// The number of the next record.
    sequence: u64,
}

impl Keys {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Keys, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("the cipher is none of TLS 1.3's three".into())),
        };
        Ok(Keys { algorithm, key, iv, expanded: None, sequence })
    }

    pub fn keep_expanded(&mut self) {
        if self.expanded.is_none() {
            self.expanded = Some(Box::new(self.expand()));
        }
    }

    /// How many records the key has been used for.
    pub fn records(&self) -> u64 {
        self.sequence
    }

    /// Turns `bytes[from..]`, which is at most [`MAX_CONTENT_BYTES`], into a record.
    pub fn seal(&mut self, kind: ContentType, bytes: &mut Vec<u8>, from: usize) -> Result<(), Error> {
        let (end, tag_bytes) = (bytes.len(), self.algorithm.tag_len());
        let header = make_tls13_aad(end - from + 1 + tag_bytes);
        bytes.reserve(HEADER_BYTES + 1 + tag_bytes);
        bytes.resize(end + HEADER_BYTES, 0);
        bytes.copy_within(from..end, from + HEADER_BYTES);
        bytes.push(kind.into());
        let (room, body) = bytes[from..].split_at_mut(HEADER_BYTES);
        room.copy_from_slice(&header);
        let tag = self.next_record(|key, nonce| key.seal_in_place_separate_tag(nonce, Aad::from(header), body));
        bytes.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(())
    }

    /// Appends the content of a [`whole`] record to `plain`, and gives its kind. After an error `plain` is as it was.
    pub fn open(&mut self, record: &[u8], plain: &mut Vec<u8>) -> Result<ContentType, Error> {
        let ((header, body), from) = (record.split_at(HEADER_BYTES), plain.len());
        plain.extend_from_slice(body);
        let opened = self.decrypt(header, &mut plain[from..]);
        plain.truncate(from + opened.as_ref().map_or(0, |&(_, length)| length));
        opened.map(|(kind, _)| kind)
    }

    /// Gives the kind and the length of the content, which is left at the start of `body`.
    fn decrypt(&mut self, header: &[u8], body: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let padded = self.next_record(|key, nonce| key.open_in_place(nonce, Aad::from(header), body));
        let padded = padded.map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length = padded.iter().rposition(|&byte| byte != 0).ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[length].into(), length))
    }

    fn expand(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(self.algorithm, self.key.as_ref()).expect("a key does not fit its cipher"))
    }

    fn next_record<T>(&mut self, cipher: impl FnOnce(&LessSafeKey, aead::Nonce) -> T) -> T {
        let Nonce(nonce) = Nonce::new(&self.iv, self.sequence);
        self.sequence += 1;
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        match &self.expanded {
            Some(key) => cipher(key, nonce),
            None => cipher(&self.expand(), nonce),
        }
    }
}
