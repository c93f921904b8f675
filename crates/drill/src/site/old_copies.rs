//! The copies of the nodes' folders from which a drill rolls one back.
//!
//! **Invariant:** putting a copy back waits for no copying, so the victim returns on time however large the folders are.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use tempfile::TempDir;

use super::disks::files;

/// The copies for one rollback. They are of every node, since the victim is named only when the event fires.
pub struct OldCopies {
    age: Duration,
    /// The oldest first.
    copies: Mutex<Vec<FolderCopy>>,
}

struct FolderCopy {
    of: PathBuf,
    began: Duration,
    dir: TempDir,
}

impl OldCopies {
    pub fn new(age: Duration) -> OldCopies {
        OldCopies { age, copies: Mutex::default() }
    }

    /// The node goes on writing meanwhile, as under any backup of a live disk.
    pub fn take(&self, folder: &Path, now: Duration) -> Result<()> {
        let outdated = {
            let mut copies = self.copies();
            let needed = self.latest_old_enough(&copies, folder, now).unwrap_or(0);
            Vec::from_iter(copies.extract_if(..needed, |copy| copy.of == folder))
        };
        drop(outdated);
        let dir = tempfile::Builder::new().prefix("copy-").tempdir_in(folder.with_file_name(""))?;
        copy_files(folder, dir.path())?;
        self.copies().push(FolderCopy { of: folder.into(), began: now, dir });
        Ok(())
    }

    /// Moves a copy to where its wiped folder was: the latest that was old enough at `now`, or else the oldest.
    pub fn put_back(&self, folder: &Path, now: Duration) -> Result<()> {
        let mut copies = self.copies();
        let oldest = copies.iter().position(|copy| copy.of == folder);
        let at = self.latest_old_enough(&copies, folder, now).or(oldest);
        let copy = copies.remove(at.context("no copy of the disk was made in time; raise the rollback's `age`")?);
        Ok(fs::rename(copy.dir.keep(), folder)?)
    }

    fn latest_old_enough(&self, copies: &[FolderCopy], folder: &Path, now: Duration) -> Option<usize> {
        copies.iter().rposition(|copy| copy.of == folder && copy.began + self.age <= now)
    }

    fn copies(&self) -> MutexGuard<'_, Vec<FolderCopy>> {
        self.copies.lock().expect("a thread panicked while it held this lock")
    }
}

fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for (path, _) in files(from) {
        match fs::copy(&path, to.join(path.file_name().unwrap_or_default())) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_copy_that_is_old_enough_is_put_back_and_older_ones_are_deleted() {
        let (site, copies) = (tempfile::tempdir().unwrap(), OldCopies::new(Duration::from_secs(10)));
        let folders = ["n1", "n2"].map(|name| site.path().join(name));
        for second in [0, 10, 20, 30] {
            for folder in &folders {
                fs::create_dir_all(folder).unwrap();
                fs::write(folder.join("log"), format!("{folder:?} {second}")).unwrap();
                copies.take(folder, Duration::from_secs(second)).unwrap();
            }
        }
        assert_eq!(fs::read_dir(&site).unwrap().count(), 6, "each folder has two copies");
        for (folder, now, expected) in [(&folders[0], 39, 20), (&folders[1], 40, 30)] {
            fs::remove_dir_all(folder).unwrap();
            copies.put_back(folder, Duration::from_secs(now)).unwrap();
            assert_eq!(fs::read_to_string(folder.join("log")).unwrap(), format!("{folder:?} {expected}"));
        }
    }
}
