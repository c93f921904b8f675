//! What the archive shows and has not synced. A folder shows a name before it is durable, so whatever a failed write has left can be
//! read, and is then lost if the store loses power.

use std::collections::BTreeSet;

use ledger::{ArchiveMark, FileId};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{BackupName, PartId};

use super::World;
use crate::Path;

pub struct Unsynced {
    pub files: Vec<FileId>,
    pub parts: Vec<PartId>,
    pub manifests: BTreeSet<BackupName>,
    /// The marks that would be left.
    pub synced_marks: BTreeSet<ArchiveMark>,
    /// A stream of its own, so that it leaves the course of other faults alone.
    rng: SmallRng,
}

impl Unsynced {
    pub fn new(seed: u64) -> Unsynced {
        let (files, parts, manifests, synced_marks) = Default::default();
        Unsynced { files, parts, manifests, synced_marks, rng: SmallRng::seed_from_u64(seed ^ 1 << 63) }
    }
}

impl World {
    /// Whoever reads a manifest syncs it, so no later fault takes that backup away.
    pub(crate) fn sync_manifest(&mut self, name: BackupName) {
        self.unsynced.manifests.remove(&name);
    }

    /// Every other fault of the archive ends in a power cut.
    pub(super) fn end_archive_fault(&mut self) {
        let Unsynced { files, parts, manifests, synced_marks, rng } = &mut self.unsynced;
        if rng.random() {
            self.coverage.count_if(!files.is_empty() || self.marks != *synced_marks, Path::UnsyncedNameLost);
            files.drain(..).for_each(|file| _ = self.archive.remove(&file));
            parts.drain(..).for_each(|part| _ = self.backups.parts.remove(&part));
            self.backups.manifests.retain(|name, _| !manifests.remove(name));
            self.marks.clone_from(synced_marks);
        }
    }
}
