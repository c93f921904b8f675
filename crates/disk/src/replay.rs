//! Reading the log back, and telling a torn tail from damage.
//!
//! Records are numbered without gaps, and each says which had been synced when it was written. Replay stops at the
//! first number that is missing, but the scan does not: **if any later record says that the missing one had been
//! synced, the disk is damaged.** Otherwise the log ends at the gap.
//! The next run takes up the numbering at the gap in a new segment, so those leftovers never return.
//!
//! No later record speaks for the very last sync. The witness does, and without one the disk is not vouched for. A write
//! that a power cut tore then looks just like one that was acknowledged and damaged afterwards, but both differ from a log
//! that ends cleanly, and [`Tail::is_broken`] says which this is.

use std::io;

use crate::{
    Fault, File, Folder,
    folder::EIO,
    format::{Kind, LABEL_BYTES, Record},
    run::Run,
    segments::{Head, Segment},
};

/// Where the log ends.
#[derive(Clone, Copy, Debug)]
pub struct Tail {
    pub run: Run,
    pub record: u64,
    /// The segment that holds that record.
    pub segment: u64,
    /// Whether anything but filler follows that record, or a file that could have held more has been cut short.
    pub is_broken: bool,
    /// Whether an earlier version wrote that record. It took zeros for a clean end, so it may have dropped a broken record
    /// without a note when it began this boot, or any before it.
    pub is_of_an_earlier_version: bool,
}

/// Passes each write to `each`, oldest first. Also returns the tail's segment as it was read, with only filler after the tail.
pub fn replay<F: Folder>(
    folder: &F,
    head: &Head,
    mut each: impl FnMut(&[u8]) -> Result<(), Fault>,
) -> Result<(Tail, Vec<u8>), Fault> {
    let damaged = |number| Fault::Rejected(format!("record {number} of the log was synced, and is damaged"));
    let mut next = head.start.record;
    let mut tail: Option<Tail> = None;
    let mut tail_bytes = Vec::new();
    for number in head.segments() {
        let segment = Segment::open(folder, head.disk, number)?;
        let bytes = read_around_torn_blocks(&segment.file)?;
        let mut end = None;
        for (offset, record) in
            Record::scan(segment.salt, &bytes).filter(|(_, record)| record.number >= head.start.record)
        {
            if record.number < next || record.synced >= next {
                return Err(damaged(next));
            }
            if record.number > next {
                continue;
            }
            let run = match record.kind {
                Kind::Mark => Run::decode(record.body),
                Kind::Contents => each(record.body).map(|()| tail.map(|tail| tail.run))?,
            };
            let run = run.ok_or_else(|| damaged(next))?;
            let is_of_an_earlier_version = segment.filled.is_none();
            tail = Some(Tail { run, record: next, segment: number, is_broken: false, is_of_an_earlier_version });
            next += 1;
            end = Some(offset + record.size());
        }
        if let Some(tail) = &mut tail {
            tail.is_broken |= !segment.ends_at(&bytes, end.unwrap_or(LABEL_BYTES));
        }
        if let Some(end) = end {
            tail_bytes = segment.cut(head.disk, bytes, end);
        }
    }
    Ok((tail.ok_or_else(|| damaged(next))?, tail_bytes))
}

/// Some disks give an error for a sector that a power cut has torn. Such a block reads as zeros here, which never pass for filler.
/// It must fail twice, around a good read of the file's label, so that a disk which is away for a moment loses no record.
pub fn read_around_torn_blocks<F: File>(file: &F) -> io::Result<Vec<u8>> {
    let is_unreadable = |offset: usize, buffer: &mut [u8]| match file.read(offset as u64, buffer) {
        Err(error) if error.raw_os_error() == Some(EIO) => Ok(true),
        result => result.map(|()| false),
    };
    let mut bytes = vec![0; file.size()? as usize];
    if is_unreadable(0, &mut bytes)? {
        for (block, offset) in bytes.chunks_mut(F::BLOCK_BYTES).zip((0..).step_by(F::BLOCK_BYTES)) {
            if is_unreadable(offset, block)? && file.read(0, &mut [0]).and(is_unreadable(offset, block))? {
                block.fill(0);
            }
        }
    }
    Ok(bytes)
}
