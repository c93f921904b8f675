//! Which files make up the log, and the slow work of making and retiring them.
//!
//! **The head names every segment that the log may have written to, and each of them exists.** A segment is labelled
//! and synced before the head names it, and is reused only after the head has stopped naming it. So a segment that
//! is missing has been lost, and a file that the head does not name can be deleted.
//!
//! **At least a block of [`filler`] follows the log's end**, so whatever else lies there, zeros included, is a broken record, and a
//! file without that block was cut short. A new segment is all filler, so that syncing a write changes none of the file system's
//! own records. One that is used again keeps its old bytes, and each write brings its own block of filler.
//! So it is with a new one that was only [allocated](Segments::allocate), whose old bytes are zeros.

use std::io;

use rand::{Rng, rngs::SmallRng};
use wire::DiskId;

use crate::{
    Fault, File, Folder, Stamp, filler,
    format::{self, LABEL_BYTES, Name},
};

/// The most that is written between two syncs off the log's path. The log's own sync may have to wait behind it.
pub const BACKGROUND_SYNC_BYTES: u64 = 1 << 20;

/// Set in a label's count of filled bytes if they are filler. Version 0.1.0 filled segments with zeros. It reads a segment that has
/// this bit as one that was cut short, and so keeps every record.
const HAS_FILLER: u64 = 1 << 63;

/// Segments start small, and double only while many are filled between two checkpoints. So a quiet node takes little space.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub first_segment_bytes: u64,
    pub largest_segment_bytes: u64,
}

impl Default for Sizes {
    fn default() -> Self {
        Sizes { first_segment_bytes: 256 << 10, largest_segment_bytes: 16 << 20 }
    }
}

/// A record, and the segment that holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u64,
    pub record: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub disk: DiskId,
    pub start: Place,
    pub last_segment: u64,
    /// Whether the files are the very ones that the log's last run wrote, on a volume that has stayed attached since.
    /// The head's file shows that by holding its own [`Stamp`], after the label.
    pub has_stayed: bool,
    /// The number of the last broken record that a start has dropped with no witness to say that it was never synced, while
    /// anything on the disk may still lack it. It comes after the stamp.
    pub broken_record: Option<u64>,
}

impl Head {
    pub fn empty(disk: DiskId) -> Head {
        Head { disk, start: Place { segment: 1, record: 1 }, last_segment: 0, has_stayed: false, broken_record: None }
    }

    pub fn read(folder: &impl Folder) -> Result<Head, Fault> {
        let (file, [disk, segment, record, last_segment]) = Name::Head.open(folder)?;
        // No real count comes near this, and those that follow from these can then never overflow.
        if segment.max(record).max(last_segment) > u64::MAX / 2 {
            return Err(Fault::Rejected("`head` makes no sense".into()));
        }
        let written = file.read_up_to(LABEL_BYTES as u64, size_of::<Stamp>() as u64)?;
        let has_stayed = format::words(&written) == Some(file.stamp()?);
        let rest = file.read_up_to((LABEL_BYTES + size_of::<Stamp>()) as u64, size_of::<u64>() as u64)?;
        let broken_record = format::words(&rest).map(|[number]| number);
        Ok(Head { disk: DiskId(disk), start: Place { segment, record }, last_segment, has_stayed, broken_record })
    }

    pub fn write(&self, folder: &impl Folder) -> io::Result<()> {
        let file = folder.create(&Name::NewHead.text())?;
        let mut bytes = format::label([self.disk.0, self.start.segment, self.start.record, self.last_segment]);
        if self.has_stayed {
            bytes.extend(file.stamp()?.map(u64::to_le_bytes).as_flattened());
        }
        if let Some(number) = self.broken_record {
            bytes.resize(LABEL_BYTES + size_of::<Stamp>(), 0);
            bytes.extend(number.to_le_bytes());
        }
        file.write(0, &bytes)?;
        file.sync()?;
        folder.rename(&Name::NewHead.text(), &Name::Head.text())?;
        folder.sync()
    }

    /// Makes what a start has read of the last segment durable. This head must be the one on the disk.
    ///
    /// The last writes may be only in the kernel's cache. If their sync failed, the kernel has given up on them, and a
    /// sync alone would succeed without writing anything. They may as well have been synced and acknowledged, so they
    /// are not written again where they lie: a power cut could destroy that sector. A synced copy takes the file's name.
    pub fn replace_last_segment(&self, folder: &impl Folder, bytes: &[u8]) -> io::Result<()> {
        self.replace(folder, Name::Segment(self.last_segment), |copy| copy.write(0, bytes))?;
        folder.sync()
    }

    /// Gives `name` to a new file, once `write` has filled it and it is synced. This head must be the one on the disk.
    pub fn replace<F: Folder>(
        &self,
        folder: &F,
        name: Name,
        write: impl FnOnce(&F::File) -> io::Result<()>,
    ) -> io::Result<()> {
        // The head does not name this one, so after a crash any release deletes it.
        let copy = Name::Segment(self.last_segment + 1).text();
        let file = folder.create(&copy)?;
        write(&file)?;
        file.sync()?;
        folder.rename(&copy, &name.text())
    }

    pub fn segments(&self) -> std::ops::RangeInclusive<u64> {
        self.start.segment..=self.last_segment
    }
}

pub struct Segment<F: Folder> {
    pub number: u64,
    pub file: F::File,
    pub salt: u64,
    pub size: u64,
    /// How many bytes of filler it was made with. None if an earlier version made it, which wrote no filler.
    pub filled: Option<u64>,
}

impl<F: Folder> Segment<F> {
    pub fn label(&self, disk: DiskId) -> Vec<u8> {
        format::label([disk.0, self.number, self.salt, self.filled.map_or(0, |bytes| bytes | HAS_FILLER)])
    }

    /// The least length of a file whose records end at `end`: the rest of that block, and one more.
    fn min_length(end: usize) -> u64 {
        (end.next_multiple_of(F::File::BLOCK_BYTES) + F::File::BLOCK_BYTES) as u64
    }

    /// Whether the file's `bytes` show that nothing was written after `end`, where the last whole record ends, or else the label.
    pub fn ends_at(&self, bytes: &[u8], end: usize) -> bool {
        // Only a segment that is used again, and so was given the least filler, may have other bytes after its filler.
        let known_end = |filled| if filled > Self::min_length(LABEL_BYTES) { bytes.len() as u64 } else { 0 };
        let clean_end = self.filled.map(|filled| filled.max(known_end(filled)).max(Self::min_length(end)));
        clean_end.is_some_and(|to| {
            to <= bytes.len() as u64 && bytes[end..to as usize] == filler::of(self.salt, end as u64..to)
        })
    }

    /// Turns the file's `bytes` into those of a segment that ends cleanly at `end`.
    pub fn cut(mut self, disk: DiskId, mut bytes: Vec<u8>, end: usize) -> Vec<u8> {
        self.filled = Some(Self::min_length(end));
        bytes.truncate(end);
        bytes[..LABEL_BYTES].copy_from_slice(&self.label(disk));
        filler::append(self.salt, end as u64..Self::min_length(end), &mut bytes);
        bytes
    }

    pub fn open(folder: &F, disk: DiskId, number: u64) -> Result<Segment<F>, Fault> {
        let name = Name::Segment(number);
        let (file, [owner, labelled, salt, filled]) = name.open(folder)?;
        if (owner, labelled) != (disk.0, number) {
            return Err(Fault::Rejected(format!("`{}` is a copy of another file", name.text())));
        }
        let filled = filled.checked_sub(HAS_FILLER);
        Ok(Segment { number, size: file.size()?, file, salt, filled })
    }
}

pub struct Segments<F: Folder> {
    folder: F,
    head: Head,
    rng: SmallRng,
    /// Segments that the head no longer names, kept to be used again.
    retired: Vec<u64>,
    /// The next segment, which the head does not name yet, and how much of its filler it has.
    unfinished: Option<(Segment<F>, u64)>,
    /// Named by the head, and not yet written to.
    pub spare: Option<Segment<F>>,
}

impl<F: Folder> Segments<F> {
    /// For a new run, which must be in the log before the head is first published.
    pub fn new(folder: F, head: Head, rng: SmallRng) -> Segments<F> {
        let head = Head { has_stayed: true, ..head };
        Segments { folder, head, rng, retired: Vec::new(), unfinished: None, spare: None }
    }

    /// Begins the next segment, of at least `size` bytes, as one that needs only the least filler.
    pub fn allocate(&mut self, size: u64) -> io::Result<()> {
        let segment = self.take_file(size)?;
        if segment.file.size()? < size {
            segment.file.allocate(size)?;
        }
        self.unfinished = Some((Segment { filled: Some(Segment::<F>::min_length(LABEL_BYTES)), ..segment }, 0));
        Ok(())
    }

    /// Gives the next segment, of at least `size` bytes, what filler it needs before `end`.
    pub fn fill(&mut self, size: u64, end: u64) -> io::Result<()> {
        let (segment, mut offset) = match self.unfinished.take() {
            Some(unfinished) => unfinished,
            None => (self.take_file(size)?, 0),
        };
        let end = end.min(segment.filled.unwrap_or(0));
        while offset < end {
            let piece = offset..end.min(offset + BACKGROUND_SYNC_BYTES);
            segment.file.write(offset, &filler::of(segment.salt, piece.clone()))?;
            segment.file.sync()?;
            offset = piece.end;
        }
        self.unfinished = Some((segment, offset));
        Ok(())
    }

    /// Completes the next segment, of at least `size` bytes. It is part of the log only after [`Segments::publish`].
    pub fn prepare(&mut self, size: u64) -> io::Result<Segment<F>> {
        self.fill(size, u64::MAX)?;
        let (segment, _) = self.unfinished.take().expect("it has just been filled");
        segment.file.write(0, &segment.label(self.head.disk))?;
        segment.file.sync()?;
        self.folder.sync()?;
        self.head.last_segment = segment.number;
        Ok(segment)
    }

    /// A retired file or a new one, under the next segment's name.
    fn take_file(&mut self, size: u64) -> io::Result<Segment<F>> {
        let number = self.head.last_segment + 1;
        let name = Name::Segment(number).text();
        let file = match self.retired.pop() {
            Some(old) => {
                self.folder.rename(&Name::Segment(old).text(), &name)?;
                self.folder.open(&name)?
            }
            None => self.folder.create(&name)?,
        };
        let old_size = file.size()?;
        let size = size.max(old_size);
        let filled = if old_size == size { Segment::<F>::min_length(LABEL_BYTES) } else { size };
        Ok(Segment { number, file, salt: self.rng.random(), size, filled: Some(filled) })
    }

    pub fn publish(&self) -> io::Result<()> {
        self.head.write(&self.folder)
    }

    /// Makes the log begin at `start`.
    pub fn trim(&mut self, start: Place) -> io::Result<()> {
        if start <= self.head.start {
            return Ok(());
        }
        let freed = self.head.start.segment..start.segment;
        self.head.start = start;
        self.publish()?;
        // What a whole round from one checkpoint to the next did not need, the following round will not need either.
        self.remove_retired()?;
        self.retired = freed.collect();
        Ok(())
    }

    /// Gives up the retired segments if a snapshot may need their room.
    pub fn make_room(&mut self) -> io::Result<()> {
        if self.folder.is_nearly_full() { self.remove_retired() } else { Ok(()) }
    }

    fn remove_retired(&mut self) -> io::Result<()> {
        self.retired.drain(..).try_for_each(|unused| self.folder.remove(&Name::Segment(unused).text()))
    }
}
