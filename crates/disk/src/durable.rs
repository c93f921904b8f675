//! Making the files that a start has read durable. Whatever has copied or moved the folder may not have synced them.
//!
//! **A sync proves nothing about a file whose earlier sync has failed**, even in another process. So a note lies in the folder
//! while a start syncs, and a start that finds it replaces each file by a copy. The note needs no sync: only a power cut can
//! take it, and that also takes whatever the kernel had given up on.

use std::io;

use node::SnapshotId;

use crate::{
    File, Folder,
    format::Name,
    replay::read_around_torn_blocks,
    segments::{BACKGROUND_SYNC_BYTES, Head},
};

const NOTE: &str = "syncing";

/// Covers `snapshots`, and all but the last segment of `head`, which must be the one on the disk.
/// [`Head::replace_last_segment`] must follow, which also syncs the folder.
pub fn make_durable(folder: &impl Folder, head: &Head, snapshots: &[SnapshotId]) -> io::Result<()> {
    let may_have_failed = folder.list()?.iter().any(|name| name == NOTE);
    folder.create(NOTE)?;
    let segments = (head.start.segment..head.last_segment).map(Name::Segment);
    for name in segments.chain(snapshots.iter().copied().map(Name::Snapshot)) {
        let file = folder.open(&name.text())?;
        match name {
            _ if !may_have_failed => file.sync()?,
            Name::Segment(_) => head.replace(folder, name, |copy| copy.write(0, &read_around_torn_blocks(&file)?))?,
            _ => head.replace(folder, name, |copy| copy_in_pieces(&file, copy))?,
        }
    }
    folder.remove(NOTE)
}

fn copy_in_pieces<F: File>(from: &F, to: &F) -> io::Result<()> {
    let mut offsets = (0..from.size()?).step_by(BACKGROUND_SYNC_BYTES as usize);
    offsets.try_for_each(|offset| to.write(offset, &from.read_up_to(offset, BACKGROUND_SYNC_BYTES)?))
}
