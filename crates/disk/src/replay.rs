//! Reading the log back, and telling a torn tail from damage.
//!
//! Records are numbered without gaps, and each says which had been synced when it was written. Replay stops at the
//! first number that is missing, but the scan does not: **if any later record says that the missing one had been
//! synced, the disk is damaged.** Otherwise the gap is a write that a crash cut short, and what follows it was never
//! acknowledged. The next run takes up the numbering at the gap in a new segment, so those leftovers never return.
//!
//! No later record speaks for the very last sync. The witness does, and without one the disk is not vouched for.

use std::collections::VecDeque;

use crate::{
    Fault, File, Folder,
    format::{Kind, Record},
    segments::{Head, Segment},
    witness::Run,
};

/// Where the log ends.
#[derive(Clone, Copy, Debug)]
pub struct Tail {
    pub run: Run,
    pub record: u64,
    /// The segment that holds that record.
    pub segment: u64,
}

/// Passes each write to `each`, oldest first.
pub fn replay<F: Folder>(
    folder: &F,
    head: &Head,
    mut each: impl FnMut(&[u8]) -> Result<(), Fault>,
) -> Result<Tail, Fault> {
    let damaged = |number| Fault::Rejected(format!("record {number} of the log was synced, and is damaged"));
    let mut next = head.start.record;
    let mut tail: Option<Tail> = None;
    for number in head.segments() {
        let segment = Segment::open(folder, head.disk, number)?;
        let bytes = segment.file.read_up_to(0, segment.size)?;
        let mut unconfirmed = VecDeque::new();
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
            tail = Some(Tail { run: run.ok_or_else(|| damaged(next))?, record: next, segment: number });
            next += 1;
            while unconfirmed.pop_front_if(|(number, _)| *number <= record.synced).is_some() {}
            unconfirmed.push_back((record.number, offset..offset + record.size()));
        }
        // The last writes may be only in the kernel's cache, and this run will rely on them. If their sync failed, the
        // kernel has given up on them, and a sync alone would succeed without writing anything.
        for (_, span) in unconfirmed {
            segment.file.write(span.start as u64, &bytes[span])?;
        }
        segment.file.sync()?;
    }
    tail.ok_or_else(|| damaged(next))
}
