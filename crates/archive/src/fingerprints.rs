//! Which of a file's row groups may hold an outcome with some key or reference, whoever its payer is.
//!
//! **Invariant:** no group that has the term is ever ruled out. A file of format 5 or earlier has no fingerprints, and then none is.
//!
//! They are three bytes for each term, in the order of the rows, so writing them takes no sort and no table. A full file gives a
//! false positive for about one search in 130. Files are kept for ever, so the hashes are fixed and have no secret.

use ledger::{Record, Reference, SearchTerm, mix};
use parquet::errors::Result;

use crate::columns::malformed;

const BYTES: usize = 3;

/// For each row group, those of its outcomes.
#[derive(Default)]
pub struct Fingerprints(Vec<Vec<u8>>);

/// Of a key, or of an account's id.
pub fn hash_id(id: impl Into<u128>) -> u64 {
    let id = id.into();
    mix(mix((id >> 64) as u64) ^ id as u64)
}

pub fn hash_reference(reference: &Reference) -> u64 {
    let bytes = reference.as_str().as_bytes();
    let word = |chunk: &[u8]| chunk.iter().fold(0, |word, &byte| word << 8 | u64::from(byte));
    bytes.chunks(8).fold(mix(bytes.len() as u64), |hash, chunk| mix(hash ^ word(chunk)))
}

fn fingerprint(hash: u64) -> [u8; BYTES] {
    *hash.to_le_bytes().first_chunk().expect("a hash is shorter than a fingerprint")
}

impl Fingerprints {
    pub fn add_group<'a>(&mut self, records: impl Iterator<Item = &'a Record>) {
        let mut group = Vec::with_capacity(BYTES * records.size_hint().0);
        for record in records.filter(|record| record.is_keyed()) {
            group.extend(fingerprint(hash_id(record.transfer.id)));
            record.terms().reference.iter().for_each(|it| group.extend(fingerprint(hash_reference(it))));
        }
        self.0.push(group);
    }

    /// Each group's are preceded by their length in bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.memory() + 4 * self.0.len());
        self.0.iter().for_each(|group| crate::pages::write_text(group, &mut bytes));
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Fingerprints> {
        let mut groups = Vec::new();
        while let Some((length, rest)) = bytes.split_first_chunk() {
            let parts = rest.split_at_checked(u32::from_le_bytes(*length) as usize);
            let (group, rest) = parts.ok_or_else(|| malformed("its fingerprints are cut short"))?;
            groups.push(group.to_vec());
            bytes = rest;
        }
        Ok(Fingerprints(groups))
    }

    /// Whether the group with this number may have the term.
    pub fn may_hold(&self, group: usize, term: &SearchTerm) -> bool {
        let wanted = fingerprint(match term {
            SearchTerm::Key(id) => hash_id(*id),
            SearchTerm::Reference(reference) => hash_reference(reference),
            // The index of the file says where an account's rows are.
            SearchTerm::Rejected(_) => return true,
        });
        self.0.get(group).is_none_or(|group| group.as_chunks().0.contains(&wanted))
    }

    pub fn memory(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Any other hash would rule out the payments of every older file.
    #[test]
    fn the_hashes_never_change() {
        assert_eq!(hash_id(7u128 << 64 | 9), 0x845c_0914_2154_9e4a);
        assert_eq!(hash_reference(&"invoice 2027/0001".parse().unwrap()), 0x8f08_eeac_202c_7133);
    }
}
