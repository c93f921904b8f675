//! Bloom filters of the accounts that have entries under a file's forks. They let a statement of some period pass over
//! the times in which its account did nothing. They are stored apart from the forks, which look-ups of old ids read.
//!
//! **Invariant:** a filter never rules out an account that it was given. That would leave entries out of a statement.

use ledger::Key;
use parquet::bloom_filter::Sbbf;

use crate::filter;

/// Makes a filter of 20 KB.
pub const FILTER_KEYS: usize = 16_384;

pub struct Activity(Sbbf);

impl Activity {
    pub fn encode(keys: &[Key]) -> Vec<u8> {
        filter::bloom(keys.iter().map(|key| key.0.to_be_bytes()))
    }

    pub fn decode(bytes: &[u8]) -> Activity {
        Activity(Sbbf::new(bytes))
    }

    pub fn may_include(&self, key: Key) -> bool {
        self.0.check(&key.0.to_be_bytes()[..])
    }

    pub fn memory(&self) -> usize {
        self.0.num_blocks() * filter::BLOOM_BLOCK_BYTES
    }
}
