//! The real file system.
//!
//! The log and snapshots are read only at start-up, so their writes bypass the kernel's cache where they can. Caching
//! them would take as much memory as the shards do, and fresh memory can be slower to get than the disk.

use std::{
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::PathBuf,
};

use rustix::fs::OFlags;

use crate::{File, Folder, shredder::shred};

/// A folder of the operating system.
#[derive(Clone, Debug)]
pub struct Directory(pub PathBuf);

impl Folder for Directory {
    type File = LocalFile;

    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<LocalFile> {
        fs::File::create(self.0.join(name))?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<LocalFile> {
        let (path, mut options) = (self.0.join(name), fs::File::options());
        let cached = options.read(true).write(true).open(&path)?;
        Ok(LocalFile { cached, direct: options.custom_flags(OFlags::DIRECT.bits() as i32).open(path).ok() })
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
        let path = self.0.join(name);
        let open = fs::File::options().write(true).open(&path);
        fs::remove_file(path)?;
        open.into_iter().for_each(shred);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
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

    fn sync(&self) -> io::Result<()> {
        self.cached.sync_data()
    }
}
