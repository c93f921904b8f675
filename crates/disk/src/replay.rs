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

use crate::{
    Fault, File, Folder,
    format::{Kind, LABEL_BYTES, Record},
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
    /// Whether anything follows that record, or a file that could have held more has been cut short.
    pub is_broken: bool,
    /// The last broken record that an earlier release has dropped with no witness, if this release has not run since. That
    /// one notes nothing, but leaves the record where it lies.
    pub unnoted: Option<u64>,
}

/// Passes each write to `each`, oldest first. Also returns the tail's segment as it was read, as far as the tail's block,
/// and then a block of zeros.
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
        let mut segment = Segment::open(folder, head.disk, number)?;
        let mut bytes = segment.file.read_up_to(0, segment.size)?;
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
            let unnoted = tail
                .filter(|_| segment.is_of_an_earlier_release())
                .and_then(|last| (last.is_broken && last.run.boot != run.boot).then_some(next).or(last.unnoted));
            tail = Some(Tail { run, record: next, segment: number, is_broken: false, unnoted });
            next += 1;
            end = Some(offset + record.size());
        }
        if let Some(tail) = &mut tail {
            tail.is_broken |= segment.may_be_written(&bytes, end.unwrap_or(LABEL_BYTES));
        }
        if let Some(end) = end {
            let length = end.next_multiple_of(F::File::BLOCK_BYTES);
            bytes.truncate(length);
            // The copy that a start makes of these bytes must not pass for a file that was cut short.
            bytes.resize(length + F::File::BLOCK_BYTES, 0);
            segment.zeroed = segment.zeroed.min(bytes.len() as u64);
            bytes[..LABEL_BYTES].copy_from_slice(&segment.label(head.disk));
            tail_bytes = bytes;
        }
        // Whatever has copied or moved the folder may not have synced it.
        segment.file.sync()?;
    }
    Ok((tail.ok_or_else(|| damaged(next))?, tail_bytes))
}
