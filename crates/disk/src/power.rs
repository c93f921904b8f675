//! For drills on real files: what a power cut could have done to the folder of a node that was only killed.

use crate::{
    Disk, Error, Fault, File, Folder, filler,
    format::{Name, Record},
    segments::{Head, Segment},
    snapshots,
};

impl<F: Folder> Disk<F> {
    /// Erases every record that the witness did not see synced, and empties unfinished snapshots. The caller then
    /// removes the witness.
    pub fn lose_unsynced(&self) -> Result<(), Error> {
        match self.erase_unsynced() {
            // A folder that is empty or already damaged is left so.
            Ok(()) | Err(Fault::Rejected(_)) => Ok(()),
            Err(Fault::Stop(error)) => Err(error),
        }
    }

    fn erase_unsynced(&self) -> Result<(), Fault> {
        let head = Head::read(&self.folder)?;
        let Some(witness_state) = self.witness_state()?.filter(|it| it.disk == head.disk && head.has_stayed) else {
            return Ok(());
        };
        for number in head.segments().rev() {
            let segment = Segment::open(&self.folder, head.disk, number)?;
            let bytes = segment.file.read_up_to(0, segment.size)?;
            let mut reached_synced = false;
            for (offset, record) in Record::scan(segment.salt, &bytes) {
                if record.number > witness_state.synced {
                    let (start, end) = (offset as u64, (offset + record.size()) as u64);
                    segment.file.write(start, &filler::of(segment.salt, start..end))?;
                } else {
                    reached_synced = true;
                }
            }
            if reached_synced {
                break;
            }
        }
        for name in Name::list(&self.folder)? {
            if let Name::Snapshot(id) = name
                && let Err(Fault::Rejected(_)) = snapshots::read(&self.folder, head.disk, id, |_| Ok(()))
            {
                self.folder.create(&name.text())?;
            }
        }
        Ok(())
    }
}
