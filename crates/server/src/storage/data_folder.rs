//! A node's data folder on a real file system: its lock, and where its witness lives.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::{ffi::OsStrExt, fs::OpenOptionsExt},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use disk::{Directory, Disk, Sizes};
use uuid::Uuid;
use wire::Addr;

/// Memory-backed on Linux. Where it does not exist, every start is like one after a power cut.
pub const WITNESS_DIR: &str = "/dev/shm";

/// Held by one process at a time, until that drops it or dies.
pub struct DataFolder {
    path: PathBuf,
    /// The open folder, which holds the lock.
    folder: Directory,
    witness_dir: PathBuf,
}

impl DataFolder {
    /// Creates the folder if need be.
    pub fn lock(path: &Path, witness_dir: &Path) -> Result<DataFolder> {
        let (path, lock) = lock(path)?;
        Ok(DataFolder { path, folder: lock.into(), witness_dir: witness_dir.into() })
    }

    /// With the witness of the node at this address.
    pub(crate) fn disk(&self, node: &Addr) -> Disk<Directory> {
        self.disk_and_witness(node).0
    }

    /// The same, and a second handle on that witness.
    pub(crate) fn disk_and_witness(&self, node: &Addr) -> (Disk<Directory>, Option<disk::LocalFile>) {
        let path = witness_path(&self.path, node, &self.witness_dir);
        let witness = open_witness(&path).inspect_err(|error| {
            tracing::warn!(
                "cannot keep a witness at {} ({error}), so after each restart this node's replicas must be vouched \
                 for again; give --witness-dir a memory-backed folder of its own",
                path.display()
            );
        });
        let second = witness.as_ref().ok().and_then(|file| file.try_clone().ok()).map(Into::into);
        (Disk { folder: self.folder.clone(), witness: witness.ok().map(Into::into), sizes: Sizes::default() }, second)
    }

    /// Leaves the folder as a power cut could have: unsynced writes are lost, and so is the witness.
    pub fn lose_power(&self, node: &Addr) -> Result<()> {
        self.disk(node).lose_unsynced().with_context(|| self.unusable())?;
        Ok(if_there(fs::remove_file(witness_path(&self.path, node, &self.witness_dir)))?)
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn unusable(&self) -> String {
        format!("cannot use the data folder {}", self.path.display())
    }
}

/// Locks the folder itself, so that the lock cannot be deleted or copied. Also returns its canonical path.
pub(crate) fn lock(path: &Path) -> Result<(PathBuf, File)> {
    let open = || -> io::Result<_> {
        let path = archive::make_folder(path)?;
        Ok((File::open(&path)?, path))
    };
    let (file, canonical) = open().with_context(|| format!("cannot open the data folder {}", path.display()))?;
    match once_released(|| file.try_lock()) {
        Ok(()) => Ok((canonical, file)),
        Err(TryLockError::WouldBlock) => {
            bail!("the data folder {} is in use by another process; stop that one, or use another", path.display())
        }
        Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("cannot lock {}", path.display())),
    }
}

/// Retries for a second. A node that has just been killed keeps its lock and its ports while its memory is freed.
pub(crate) fn once_released<T, E>(mut take: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    (0..50).fold(take(), |taken, _| {
        taken.or_else(|_| {
            thread::sleep(Duration::from_millis(20));
            take()
        })
    })
}

/// Named after the folder's path and the node's address, since nodes in containers may all have the same path. Nothing
/// inside the folder names it, so whichever disk the node runs on next overwrites it.
pub(crate) fn witness_path(canonical_folder: &Path, node: &Addr, witness_dir: &Path) -> PathBuf {
    let owner = [canonical_folder.as_os_str().as_bytes(), node.as_str().as_bytes()].join(&0);
    witness_dir.join(format!("pennyrail-{}.witness", Uuid::new_v5(&Uuid::NAMESPACE_URL, &owner)))
}

/// Also locks it: nodes on separate networks may have the same address as well, and only the first gets the witness.
fn open_witness(path: &Path) -> io::Result<File> {
    // Anyone can put a link in /dev/shm.
    let no_links = rustix::fs::OFlags::NOFOLLOW.bits() as i32;
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).mode(0o600).custom_flags(no_links).open(path)?;
    once_released(|| file.try_lock()).map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another node is using it"),
        TryLockError::Error(error) => error,
    })?;
    Ok(file)
}

/// Removing what is not there is no error.
pub(crate) fn if_there(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_that_is_in_use_is_not_given_to_a_second_node() {
        let dir = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(&dir.path().join("data"), dir.path()).unwrap();
        let first = folder.disk(&"a:1".into());
        assert!(first.witness.is_some());
        assert!(folder.disk(&"a:1".into()).witness.is_none());
        assert!(folder.disk(&"b:1".into()).witness.is_some());
    }
}
