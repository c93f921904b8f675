//! Finds the files of history that a command or a copy names, without applying it. A standby copies those before it takes a cut.
//!
//! **Invariant:** every file in a shard's catalogues was named by its copy, or by a command that it has applied since.

use std::collections::BTreeSet;

use crate::{Command, FileId, Invalid, Step, store::Batch};

impl Command {
    pub fn note_files(&self, files: &mut BTreeSet<FileId>) {
        match self {
            Command::Archived(file, _) => _ = files.insert(*file),
            Command::Handoff(step) => {
                if let Step::Import { parcel, .. } | Step::Patch { parcel, .. } = &**step {
                    // A shard takes nothing from a parcel beyond its damage either.
                    _ = note_files_of_slice(&parcel.contents, files);
                }
            }
            _ => {}
        }
    }
}

/// For a slice of a snapshot, or a parcel's contents. Both begin with a batch.
pub fn note_files_of_slice(slice: &[u8], files: &mut BTreeSet<FileId>) -> Result<(), Invalid> {
    let (batch, _) = postcard::take_from_bytes::<Batch>(slice).map_err(|_| Invalid("a slice could not be decoded"))?;
    batch.note_files(files)
}
