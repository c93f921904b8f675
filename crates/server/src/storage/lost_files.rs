//! The files of history that a node's shards name, and that the archive lacks.
//!
//! A look-up finds those only when a caller needs one, and by then the original of a stale copy may have been deleted. So the
//! node also looks for each new leader's newest files, for those that it has lately written, and for those that any node
//! has noted in the archive as missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, MutexGuard},
};

use archive::{Archive, Error};
use ledger::{FileId, Wanted};

/// More would not tell an operator more, and each is read again at every review.
const MAX_LOST_FILES: usize = 16;
/// Any few show a stale copy, and a slow store must not let them pile up.
const MAX_EXPECTED_FILES: usize = 1024;

#[derive(Default)]
pub(super) struct LostFiles(Mutex<Files>);

#[derive(Clone, Default)]
struct Files {
    /// Each with the read that showed it, unless it was only looked for.
    lost: BTreeMap<FileId, Option<Wanted>>,
    /// Each is looked for until the archive has answered once.
    expected: BTreeSet<FileId>,
    /// It is looked for at every review, since a copy may take the archive's address at any time.
    last_written: Option<FileId>,
    /// Those that the archive lists as missing. None until that list has been read.
    noted: Option<BTreeSet<FileId>>,
}

impl LostFiles {
    pub fn expect(&self, files: impl IntoIterator<Item = FileId>) {
        let expected = &mut self.files().expected;
        expected.extend(files.into_iter().take(MAX_EXPECTED_FILES - expected.len()));
    }

    /// The file before may have been the last that the original took.
    pub fn note_written(&self, file: FileId) {
        let before = self.files().last_written.replace(file);
        self.expect(before);
    }

    /// Returns whether the file is on the list.
    pub fn note_lost(&self, file: FileId, read: Option<Wanted>) -> bool {
        let lost = &mut self.files().lost;
        if lost.len() < MAX_LOST_FILES {
            let known = lost.entry(file).or_default();
            *known = read.or(*known);
        }
        lost.contains_key(&file)
    }

    /// Gives the files that are lost now, unless none is and none was.
    pub async fn review(&self, archive: &Archive) -> Option<Vec<FileId>> {
        if self.files().noted.is_none()
            && let Ok(noted) = archive.noted_missing().await
        {
            let mut files = self.files();
            files.expected.extend(&noted);
            files.noted = Some(noted.into_iter().collect());
        }
        let Files { lost, expected, last_written, .. } = self.files().clone();
        for (&file, &read) in &lost {
            let result = match read {
                Some(wanted) => archive.read(file, wanted).await.map(drop),
                None => archive.find(file).await,
            };
            if result.is_ok() {
                self.files().lost.remove(&file);
            }
        }
        for file in expected.into_iter().chain(last_written) {
            match archive.find(file).await {
                // A bucket that is not the archive at all is an outage.
                Err(Error::Missing(_)) if archive.verify().await.is_ok() => {
                    // One for which the list has no room is looked for again.
                    if !self.note_lost(file, None) {
                        break;
                    }
                }
                // An ancestor is away, which says nothing of this archive.
                Ok(()) | Err(Error::NoArchive(_)) => {}
                Err(_) => break,
            }
            self.files().expected.remove(&file);
        }
        let now = Vec::from_iter(self.files().lost.keys().copied());
        self.update_notes(archive).await;
        (!lost.is_empty() || !now.is_empty()).then_some(now)
    }

    async fn update_notes(&self, archive: &Archive) {
        let Files { lost, expected, noted: Some(mut noted), .. } = self.files().clone() else { return };
        for file in Vec::from_iter(noted.extract_if(.., |it| !lost.contains_key(it) && !expected.contains(it))) {
            // A note that stays costs each node one look when it starts.
            _ = archive.note_found(file).await;
        }
        for &file in lost.keys() {
            if !noted.contains(&file) && archive.note_missing(file).await.is_err() {
                break;
            }
            noted.insert(file);
        }
        self.files().noted = Some(noted);
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("a thread panicked while it held this lock")
    }
}
