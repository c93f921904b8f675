//! What a listing of a folder or a bucket says about one object.

use ledger::Timestamp;
use object_store::path::Path;

pub(crate) struct Object {
    pub path: Path,
    pub size: u64,
    /// By the store's clock.
    pub written: Timestamp,
}
