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
use disk::{Directory, Disk, Folder, Sizes};
use uuid::Uuid;

/// Memory-backed on Linux. Where it does not exist, every start is like one after a power cut.
pub const WITNESS_DIR: &str = "/dev/shm";

/// Held by one process at a time, until that drops it or dies.
pub struct DataFolder {
    path: PathBuf,
    witness: PathBuf,
    _lock: File,
}

impl DataFolder {
    /// Creates the folder if need be.
    pub fn lock(path: &Path, witness_dir: &Path) -> Result<DataFolder> {
        let (path, lock) = lock(path)?;
        Ok(DataFolder { witness: witness_path(&path, witness_dir), path, _lock: lock })
    }

    pub(crate) fn disk(&self) -> Disk<Directory> {
        let witness = open_witness(&self.witness).inspect_err(|error| {
            tracing::warn!(
                "cannot keep a witness at {} ({error}), so after each restart this node's replicas must be vouched \
                 for again; give --witness-dir a memory-backed folder",
                self.witness.display()
            );
        });
        Disk { folder: Directory(self.path.clone()), witness: witness.ok().map(Into::into), sizes: Sizes::default() }
    }

    /// Leaves the folder as a power cut could have: unsynced writes are lost, and so is the witness.
    pub fn lose_power(&self) -> Result<()> {
        self.disk().lose_unsynced().with_context(|| self.unusable())?;
        Ok(if_there(fs::remove_file(&self.witness))?)
    }

    pub(crate) fn unusable(&self) -> String {
        format!("cannot use the data folder {}", self.path.display())
    }
}

/// Locks the folder itself, so that the lock cannot be deleted or copied. Also returns its canonical path.
pub(crate) fn lock(path: &Path) -> Result<(PathBuf, File)> {
    let open = || -> io::Result<_> {
        fs::create_dir_all(path)?;
        let path = path.canonicalize()?;
        // A folder that has just been made is not durable until its parent is.
        path.parent().map_or(Ok(()), |parent| Directory(parent.into()).sync())?;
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

/// Named after the folder's path, since nothing inside the folder can be trusted to name it.
pub(crate) fn witness_path(canonical_folder: &Path, witness_dir: &Path) -> PathBuf {
    let name = Uuid::new_v5(&Uuid::NAMESPACE_URL, canonical_folder.as_os_str().as_bytes());
    witness_dir.join(format!("pennyrail-{name}.witness"))
}

fn open_witness(path: &Path) -> io::Result<File> {
    // Anyone can put a link in /dev/shm.
    let no_links = rustix::fs::OFlags::NOFOLLOW.bits() as i32;
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).custom_flags(no_links).open(path)
}

/// Removing what is not there is no error.
pub(crate) fn if_there(removal: io::Result<()>) -> io::Result<()> {
    removal.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
