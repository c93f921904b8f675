//! The real file system.
//!
//! The log and snapshots are read only at start-up, so their writes bypass the kernel's cache where they can. Caching
//! them would take as much memory as the shards do, and fresh memory can be slower to get than the disk.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use rustix::{
    fs::{AtFlags, Dir, FallocateFlags, Mode, OFlags, fallocate, major, minor, mkdirat, openat, renameat, unlinkat},
    io::Errno,
};

use crate::{File, Folder, Stamp, room::is_nearly_full, shredder::shred};

/// How often a file is tried again while no descriptor is free. A caller's connection may take the next that is, so it is short.
const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// A folder of the operating system. It is held open and never looked up by its path, because a volume may be mounted
/// on that path while the node runs, and the node would then write over another disk's files.
#[derive(Clone, Debug)]
pub struct Directory(Arc<fs::File>);

impl From<fs::File> for Directory {
    fn from(folder: fs::File) -> Directory {
        Directory(Arc::new(folder))
    }
}

impl Directory {
    fn open_with(&self, name: &str, flags: OFlags) -> io::Result<fs::File> {
        once_free(|| Ok(openat(&self.0, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into()))
    }
}

/// Waits while the process or the system has no descriptor to spare. That is no failure of the disk, and connections can
/// bring it about, so it must not stop the node. The node sees a slow disk.
fn once_free<T>(open: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                thread::sleep(OPEN_RETRY_INTERVAL)
            }
            opened => return opened,
        }
    }
}

impl Folder for Directory {
    type File = LocalFile;

    fn list(&self) -> io::Result<Vec<String>> {
        let names = once_free(|| Ok(Dir::read_from(&self.0)?))?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<LocalFile> {
        self.open_with(name, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<LocalFile> {
        let cached = self.open_with(name, OFlags::RDWR)?;
        Ok(LocalFile { cached, direct: self.open_with(name, OFlags::RDWR | OFlags::DIRECT).ok() })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let subfolder = to.split_once('/').map(|(subfolder, _)| subfolder);
        match subfolder.map(|subfolder| mkdirat(&self.0, subfolder, Mode::from_raw_mode(0o777))) {
            Some(Err(error)) if error != Errno::EXIST => return Err(error.into()),
            _ => renameat(&self.0, from, &self.0, to)?,
        }
        subfolder.map_or(Ok(()), |subfolder| self.open_with(subfolder, OFlags::RDONLY)?.sync_all())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let open = self.open_with(name, OFlags::WRONLY);
        unlinkat(&self.0, name, AtFlags::empty())?;
        open.into_iter().for_each(shred);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn is_nearly_full(&self) -> bool {
        is_nearly_full(&self.0)
    }
}

pub struct LocalFile {
    cached: fs::File,
    /// The same file, opened to bypass the cache. Not every file system allows that.
    direct: Option<fs::File>,
}

impl From<fs::File> for LocalFile {
    fn from(cached: fs::File) -> LocalFile {
        LocalFile { cached, direct: None }
    }
}

impl File for LocalFile {
    const BLOCK_BYTES: usize = 4096;

    fn size(&self) -> io::Result<u64> {
        Ok(self.cached.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.cached.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let is_blocks = [offset as usize, bytes.len()].iter().all(|it| it.is_multiple_of(Self::BLOCK_BYTES));
        if let Some(direct) = self.direct.as_ref().filter(|_| is_blocks) {
            // The bytes must start at a block's boundary in memory too.
            let mut buffer = Vec::<u8>::with_capacity(Self::BLOCK_BYTES + bytes.len());
            let start = buffer.as_ptr().addr().wrapping_neg() % Self::BLOCK_BYTES;
            buffer.resize(start, 0);
            buffer.extend_from_slice(bytes);
            match direct.write_all_at(&buffer[start..], offset) {
                // This device has larger blocks.
                Err(error) if error.kind() == ErrorKind::InvalidInput => {}
                result => return result,
            }
        }
        self.cached.write_all_at(bytes, offset)
    }

    /// Where blocks cannot be reserved, the file gets a hole. A lack of room then shows when that is written.
    fn allocate(&self, size: u64) -> io::Result<()> {
        fallocate(&self.cached, FallocateFlags::empty(), 0, size).or_else(|_| self.cached.set_len(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.cached.sync_data()
    }

    /// A copy of the file has another inode or time of birth. A snapshot of the whole volume keeps both, but it has to
    /// be attached.
    fn stamp(&self) -> io::Result<Stamp> {
        let file = self.cached.metadata()?;
        let born = file.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        Ok([file.dev(), attachment(file.dev()).unwrap_or(0), file.ino(), born.as_nanos() as u64])
    }
}

/// The number that Linux 5.15 and later give a block device each time that one is attached. A partition has its disk's.
fn attachment(device: u64) -> Option<u64> {
    let device = format!("/sys/dev/block/{}:{}", major(device), minor(device));
    ["diskseq", "../diskseq"]
        .iter()
        .find_map(|name| once_free(|| fs::read_to_string(format!("{device}/{name}"))).ok()?.trim().parse().ok())
}
