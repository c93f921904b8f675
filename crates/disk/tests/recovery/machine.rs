//! A machine with a fake disk, and a stand-in for the node that keeps all it is given.

use std::{cell::Cell, collections::BTreeMap, io};

use disk::{Disk, Error, Fault, File, Folder, Memory, Opened, Reader, Sizes, Standing};
use node::{Identity, LogWrite, SnapshotId, SnapshotWrite};
use wire::Boot;

pub const VOUCHING: u64 = 77;

pub type Run = Opened<Memory, Contents>;

#[derive(Default)]
pub struct Machine {
    pub folder: Memory,
    pub ram: Memory,
    pub starts: Cell<u64>,
    /// In place of segments that are so small that each is filled at once.
    pub sizes: Option<Sizes>,
}

impl Machine {
    pub fn disk(&self) -> Disk<Memory> {
        self.starts.set(self.starts.get() + 1);
        let sizes = self.sizes.unwrap_or(Sizes { first_segment_bytes: 512, largest_segment_bytes: 1024 });
        Disk { folder: self.folder.clone(), witness: Some(self.ram.open_or_create("witness")), sizes }
    }

    pub fn try_start(&self) -> Result<Run, Error> {
        self.disk().open_with(self.starts.get(), Contents::default)
    }

    pub fn start(&self) -> Run {
        self.try_start().unwrap()
    }

    pub fn found(&self) -> Result<(), Error> {
        self.disk().found_with(self.starts.get(), |_| bytes(0))
    }

    pub fn lose_power(&mut self, seed: u64) {
        self.folder.lose_power(seed);
        self.ram = Memory::default();
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        self.folder.open(name).unwrap().read_up_to(0, u64::MAX).unwrap()
    }
}

/// A write that holds its number names, if that is a multiple of ten, the snapshot with that number.
#[derive(Debug, Default)]
pub struct Contents {
    pub writes: Vec<u64>,
    pub slices: BTreeMap<SnapshotId, Vec<u64>>,
}

impl Reader for Contents {
    type Output = Contents;

    fn replay(&mut self, write: &[u8]) -> Result<(), Fault> {
        self.writes.push(number(write));
        Ok(())
    }

    /// Once a later boot has begun, the write [`VOUCHING`] stands for the record that vouches.
    fn note_broken_log(&mut self, since: Option<Boot>) -> bool {
        since.is_none() || !self.writes.contains(&VOUCHING)
    }

    fn snapshots(&self) -> Vec<SnapshotId> {
        self.writes
            .iter()
            .rfind(|&&number| names_snapshot(number))
            .map(|&number| SnapshotId(number))
            .into_iter()
            .collect()
    }

    fn load(&mut self, id: SnapshotId, slice: &[u8]) -> Result<(), Fault> {
        self.slices.entry(id).or_default().push(number(slice));
        Ok(())
    }

    fn finish(self, _: Identity) -> Result<Contents, Fault> {
        assert!(self.snapshots().iter().all(|id| self.slices[id] == [1, 2, 3]));
        Ok(self)
    }
}

pub fn names_snapshot(number: u64) -> bool {
    number > 0 && number.is_multiple_of(10)
}

fn bytes(number: u64) -> Vec<u8> {
    (!number).to_le_bytes().repeat(1 + number as usize % 23)
}

fn number(found: &[u8]) -> u64 {
    let number = !u64::from_le_bytes(*found.first_chunk().unwrap());
    assert_eq!(found, bytes(number), "a write comes back whole or not at all");
    number
}

/// Hands a write to the file system, after the snapshot that it names.
pub fn write(run: &mut Run, number: u64) -> io::Result<()> {
    if names_snapshot(number) {
        for slice in 1..=3 {
            run.snapshots.write(SnapshotId(number), SnapshotWrite::Append(bytes(slice).into()))?;
        }
        run.snapshots.write(SnapshotId(number), SnapshotWrite::Finish)?;
    }
    run.log.append(&LogWrite { number, restates: names_snapshot(number), bytes: bytes(number) });
    run.log.flush()
}

pub fn do_chores(run: &mut Run) -> io::Result<()> {
    run.log.chore().map_or(Ok(()), |chore| chore.run())
}

/// Syncs each write by itself.
pub fn commit(run: &mut Run, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        write(run, number).unwrap();
        assert_eq!(run.log.sync().unwrap(), Some(number));
        do_chores(run).unwrap();
    }
}

#[track_caller]
pub fn assert_set_aside(run: &Run) {
    assert!(matches!(run.standing, Standing::SetAside { .. }), "{:?}", run.standing);
    assert_eq!(run.node.writes, []);
}
