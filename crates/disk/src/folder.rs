//! The little that the log asks of a file system, and the real one.

use std::{fs, io, os::unix::fs::FileExt, path::PathBuf};

/// One folder of files. A power cut may undo any change of names since the last [`Folder::sync`].
pub trait Folder: Clone {
    type File: File;

    /// The names in it, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes an empty file, in place of any with that name.
    fn create(&self, name: &str) -> io::Result<Self::File>;
    fn open(&self, name: &str) -> io::Result<Self::File>;
    /// Atomically replaces `to`, which may be `subfolder/name`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A power cut may undo any part of what was written since the last [`File::sync`]. So it may with what was written
/// before a sync that failed, though that can still be read and later syncs succeed, unless it is written again.
pub trait File {
    fn size(&self) -> io::Result<u64>;
    /// Fills all of `buffer`.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// Says that what is synced will not be read again soon, so that it need not take up memory.
    fn evict(&self) {}

    /// Up to `limit` bytes from `offset`: fewer where the file ends.
    fn read_up_to(&self, offset: u64, limit: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()?.saturating_sub(offset).min(limit) as usize];
        self.read(offset, &mut bytes)?;
        Ok(bytes)
    }
}

/// A folder of the operating system.
#[derive(Clone, Debug)]
pub struct Directory(pub PathBuf);

impl Folder for Directory {
    type File = fs::File;

    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<fs::File> {
        fs::File::options().read(true).write(true).create(true).truncate(true).open(self.0.join(name))
    }

    fn open(&self, name: &str) -> io::Result<fs::File> {
        fs::File::options().read(true).write(true).open(self.0.join(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let subfolder = to.split_once('/').map(|(subfolder, _)| Directory(self.0.join(subfolder)));
        if let Some(subfolder) = &subfolder {
            fs::create_dir_all(&subfolder.0)?;
        }
        fs::rename(self.0.join(from), self.0.join(to))?;
        subfolder.map_or(Ok(()), |subfolder| subfolder.sync())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn evict(&self) {
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }
}
