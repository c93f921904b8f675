//! The little that the log asks of a file system.

use std::io;

/// Linux's error for a sector that cannot be read.
pub(crate) const EIO: i32 = 5;

/// Tells a file from its copies. It survives writes, renames and restarts of the process, and changes when the file's
/// volume is attached anew.
pub type Stamp = [u64; 4];

/// One folder of files. A power cut may undo any change of names since the last [`Folder::sync`].
pub trait Folder: Clone {
    type File: File;

    /// The names in it, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    fn open(&self, name: &str) -> io::Result<Self::File>;
    /// Atomically replaces `to`, which may be `subfolder/name`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// Whether its disk has no room for files that are kept only for speed.
    fn is_nearly_full(&self) -> bool;
}

/// A power cut may undo any part of what was written since the last [`File::sync`]. So it may with what was written
/// before a sync that failed, though that can still be read and later syncs succeed, unless it is written again.
pub trait File {
    /// Writes of whole blocks of this size are the cheapest.
    const BLOCK_BYTES: usize;

    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Lengthens the file to `size` with zeros, and does not write them.
    fn allocate(&self, size: u64) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    fn stamp(&self) -> io::Result<Stamp>;

    /// Up to `limit` bytes from `offset`: fewer where the file ends.
    fn read_up_to(&self, offset: u64, limit: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()?.saturating_sub(offset).min(limit) as usize];
        self.read(offset, &mut bytes)?;
        Ok(bytes)
    }
}
