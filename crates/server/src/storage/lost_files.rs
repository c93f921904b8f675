//! The files of history that a node's shards name, and that the archive lacks or will not give.
//!
//! A look-up finds those only when a caller needs one, and by then the original of a stale copy may have been deleted. So the
//! node also looks for each new leader's newest files, for those that it has lately written, and for those that any node
//! has noted in the archive as missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, MutexGuard},
};

use archive::{Archive, Error};
use ledger::{FileId, Period, Prefix, Wanted};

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
    /// Reads of these have failed for another reason, such as a cold storage class. That may have been an outage, or chance.
    suspects: BTreeMap<FileId, Option<Wanted>>,
    /// Whether the last review gave any file.
    has_shown_any: bool,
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

    /// A read of the whole file has found it missing or damaged.
    pub fn note_unreadable(&self, file: FileId) {
        add(&mut self.files().lost, file, Some(Wanted::Keys(Prefix::ROOT.into(), Period::ALL)));
    }

    /// Notes why a caller's read of these parts has failed. `of_cursor` is a file that only the caller has named, and so may never
    /// have existed.
    pub fn note_failure(&self, parts: &[(FileId, Wanted)], error: &Error, of_cursor: Option<FileId>) {
        let files = &mut *self.files();
        for &(part, wanted) in parts {
            let list = match *error {
                Error::Missing(file) if file == part && Some(file) != of_cursor => &mut files.lost,
                Error::Damaged(file, _) if file == part => &mut files.lost,
                Error::Missing(_) | Error::Damaged(..) => continue,
                _ => &mut files.suspects,
            };
            add(list, part, Some(wanted));
        }
    }

    /// Gives the files that are lost or unreadable now, unless none is and none was.
    pub async fn review(&self, archive: &Archive) -> Option<Vec<FileId>> {
        if self.files().noted.is_none()
            && let Ok(noted) = archive.noted_missing().await
        {
            let mut files = self.files();
            files.expected.extend(&noted);
            files.noted = Some(noted.into_iter().collect());
        }
        let mut now = self.try_suspects(archive).await;
        let Files { lost, expected, last_written, .. } = self.files().clone();
        for (file, read) in lost {
            if read_again(archive, file, read).await.is_ok() {
                self.files().lost.remove(&file);
            }
        }
        for file in expected.into_iter().chain(last_written) {
            let is_settled = match archive.find(file).await {
                // An ancestor is away, which says nothing of this archive.
                Ok(()) | Err(Error::NoArchive(_)) => true,
                // A bucket that is not the archive at all is an outage.
                Err(_) if archive.verify().await.is_err() => false,
                Err(Error::Missing(_)) => add(&mut self.files().lost, file, None),
                Err(_) => add(&mut self.files().suspects, file, None),
            };
            if !is_settled {
                break;
            }
            self.files().expected.remove(&file);
        }
        now.extend(self.files().lost.keys());
        self.update_notes(archive).await;
        let had_any = std::mem::replace(&mut self.files().has_shown_any, !now.is_empty());
        (had_any || !now.is_empty()).then(|| now.into_iter().collect())
    }

    /// Gives those that fail again, while the archive itself answers.
    async fn try_suspects(&self, archive: &Archive) -> BTreeSet<FileId> {
        let (suspects, mut unreadable) = (self.files().suspects.clone(), BTreeSet::new());
        for (file, read) in suspects {
            match read_again(archive, file, read).await {
                Ok(()) => {}
                // A caller may have made it up. If not, that caller's next attempt notes it as lost.
                Err(Error::Missing(_)) => self.expect(read.is_none().then_some(file)),
                Err(_) if archive.verify().await.is_err() => return BTreeSet::new(),
                Err(error) => {
                    if !self.files().has_shown_any {
                        tracing::warn!(
                            event = "archive_file_unreadable",
                            "archive file {file} cannot be read: {error}"
                        );
                    }
                    unreadable.insert(file);
                    continue;
                }
            }
            self.files().suspects.remove(&file);
        }
        unreadable
    }

    async fn update_notes(&self, archive: &Archive) {
        let Files { lost, suspects, expected, noted: Some(mut noted), .. } = self.files().clone() else { return };
        let is_found = |it: &FileId| !lost.contains_key(it) && !suspects.contains_key(it) && !expected.contains(it);
        for file in Vec::from_iter(noted.extract_if(.., is_found)) {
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

/// Returns whether the file is on the list, which may have had no room for it.
fn add(list: &mut BTreeMap<FileId, Option<Wanted>>, file: FileId, read: Option<Wanted>) -> bool {
    if list.len() < MAX_LOST_FILES {
        let known = list.entry(file).or_default();
        *known = read.or(*known);
    }
    list.contains_key(&file)
}

async fn read_again(archive: &Archive, file: FileId, read: Option<Wanted>) -> Result<(), Error> {
    match read {
        Some(wanted) => archive.read(file, wanted).await.map(drop),
        None => archive.find(file).await,
    }
}
