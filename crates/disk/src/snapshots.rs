//! Snapshot files: numbered slices, each under its own checksum, and an end mark.
//!
//! The log names a snapshot only after it is finished and synced. So one that is needed and not whole is damage.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    io,
};

use node::{Event, SnapshotId, SnapshotWrite};
use wire::DiskId;

use crate::{
    Fault, File, Folder,
    format::{self, Kind, LABEL_BYTES, Name, Record},
    segments::BACKGROUND_SYNC_BYTES,
};

pub struct Snapshots<F: Folder> {
    folder: F,
    disk: DiskId,
    unfinished: BTreeMap<SnapshotId, Unfinished<F::File>>,
}

struct Unfinished<F> {
    file: F,
    records: u64,
    written: u64,
    buffer: Vec<u8>,
}

impl<F: Folder> Snapshots<F> {
    pub(crate) fn new(folder: F, disk: DiskId) -> Snapshots<F> {
        Snapshots { folder, disk, unfinished: BTreeMap::new() }
    }

    /// Does one write, and returns what to tell the node.
    pub fn write(&mut self, id: SnapshotId, write: SnapshotWrite) -> io::Result<Option<Event>> {
        match write {
            SnapshotWrite::Append(slice) => {
                self.append(id, Kind::Contents, &slice)?;
                Ok(Some(Event::SnapshotAppended(id)))
            }
            SnapshotWrite::Finish => {
                self.append(id, Kind::Mark, &[])?;
                self.unfinished.remove(&id);
                self.folder.sync()?;
                Ok(Some(Event::SnapshotFinished(id)))
            }
            SnapshotWrite::Delete => {
                self.unfinished.remove(&id);
                match self.folder.remove(&Name::Snapshot(id).text()) {
                    Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                    _ => Ok(None),
                }
            }
        }
    }

    fn append(&mut self, id: SnapshotId, kind: Kind, body: &[u8]) -> io::Result<()> {
        let snapshot = match self.unfinished.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let file = self.folder.create(&Name::Snapshot(id).text())?;
                entry.insert(Unfinished {
                    file,
                    records: 0,
                    written: 0,
                    buffer: format::label([self.disk.0, id.0, 0, 0]),
                })
            }
        };
        let Unfinished { file, records, written, buffer } = snapshot;
        Record { kind, number: *records, synced: 0, body }.encode(id.0, buffer);
        *records += 1;
        let length = match kind {
            Kind::Contents if (buffer.len() as u64) < BACKGROUND_SYNC_BYTES => return Ok(()),
            Kind::Contents => buffer.len() - buffer.len() % F::File::BLOCK_BYTES,
            Kind::Mark => buffer.len(),
        };
        file.write(*written, &buffer[..length])?;
        *written += buffer.drain(..length).len() as u64;
        file.sync()
    }
}

/// Passes each slice of a finished snapshot to `each`.
pub fn read(
    folder: &impl Folder,
    disk: DiskId,
    id: SnapshotId,
    mut each: impl FnMut(&[u8]) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let name = Name::Snapshot(id);
    let (file, [owner, labelled, ..]) = name.open(folder)?;
    if (owner, labelled) != (disk.0, id.0) {
        return Err(Fault::Rejected(format!("`{}` is a copy of another file", name.text())));
    }
    let (mut offset, mut number) = (LABEL_BYTES as u64, 0);
    loop {
        let size = Record::claimed_size(&file.read_up_to(offset, Record::OVERHEAD as u64)?).unwrap_or(0);
        let bytes = file.read_up_to(offset, size)?;
        match Record::decode(id.0, &bytes).filter(|record| record.number == number) {
            Some(Record { kind: Kind::Contents, body, .. }) => each(body)?,
            Some(Record { kind: Kind::Mark, .. }) => return Ok(()),
            None => return Err(Fault::Rejected(format!("slice {number} of `{}` is damaged", name.text()))),
        }
        (offset, number) = (offset + size, number + 1);
    }
}
