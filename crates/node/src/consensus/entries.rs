//! The entries that are about backing, and change nothing in the shard. Each begins with bytes that are no number, as no batch does.

use raft::eraftpb::Entry;
use wire::Scribe;

/// How the recall of a crew begins.
pub(super) const RECALL: [u8; 10] = [0xff; 10];

/// How an entry begins that enlists or dismisses scribes.
pub(super) const CHANGE: [u8; 10] = [0xfe; 10];

/// Whether an entry with these contents recalls a crew or changes the scribes.
pub fn is_about_backing(data: &[u8]) -> bool {
    data.starts_with(&RECALL) || data.starts_with(&CHANGE)
}

/// The scribes that an entry with these contents enlists, which are none in a dismissal. None if it is any other entry.
pub(crate) fn enlisted_by(data: &[u8]) -> Option<postcard::Result<Vec<Scribe>>> {
    data.strip_prefix(&CHANGE).map(postcard::from_bytes)
}

/// The same, for an entry that has been accepted into a log.
pub(super) fn change_in(entry: &Entry) -> Option<Vec<Scribe>> {
    enlisted_by(&entry.data).map(|scribes| scribes.expect("an enlistment could not be decoded"))
}
