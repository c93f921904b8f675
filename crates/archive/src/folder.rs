//! An archive in a folder, and making folders that survive a power cut.
//!
//! **Invariant:** each request opens the folder once, reads there whose archive it is, and does all else relative to that
//! descriptor. So what was checked is what is used, though a shared folder may be unmounted or mounted at any moment, and
//! its path then leads to an empty folder on this machine's own disk.
//!
//! It may also lead to a copy of the archive. The file [`ORIGINAL`] gives that away, and a copy takes nothing from a node.

use std::{
    fs::{self, File, Metadata, Permissions},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{self, Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::UNIX_EPOCH,
};

use bytes::Bytes;
use ledger::Timestamp;
use rustix::{
    fs::{
        Advice, AtFlags, FileType, Mode, OFlags, RawDir, fadvise, linkat, mkdirat, openat, renameat, statat, syncfs,
        unlinkat,
    },
    io::Errno,
};

use crate::{Error, HISTORY, Location, OWNER, clock, compute, object::Object, owner_in};

/// The most that is written between two syncs. A node's log may be on the same disk, and its syncs wait behind these.
/// Every shard writes its part of a backup at the same time, so this is smaller than what a snapshot allows itself.
const PIECE_BYTES: usize = 128 << 10;
const NO_HARD_LINKS: &str = "its file system refuses hard links; use one that has them, or a bucket";
/// A listing is read in pieces of this size, each of about a thousand names.
const LISTING_BYTES: usize = 64 << 10;
/// A file that holds the number of its own inode and the time of its birth, which a copy of it does not have. On a file system that does
/// not keep those an operator empties it, and it then fits any. Its second line is the inode of [`OWNER`].
pub(crate) const ORIGINAL: &str = "original";
/// New volumes number their first files alike, and NFS may tell no birth. So [`ORIGINAL`] passes over a random number of inodes.
const SKIPPED_INODES: Range<usize> = 32..160;
/// An old copy's marks would hide that a shard has been rolled back, so they are not even read.
const MARKS: &str = "marks";
/// What would be lost if a copy took it. The rest is written by commands that may be meant for a copy, such as a restore.
const WRITTEN_BY_NODES: [&str; 6] = [HISTORY, MARKS, "backups/", "log/", "revoked/", "probes/"];
const ONLY_A_COPY: &str = "this folder is only a copy of the archive. Mount the original, or if the archive has been moved \
                           here, run `pennyrail fence --move-to` with the fence's place";

/// Makes a folder and any missing ancestors, and returns its canonical path. Syncing what is inside a folder does not
/// make its own name durable, so without this a power cut could take the folder and all that is in it.
pub fn make_folder(folder: &Path) -> io::Result<PathBuf> {
    make_with(folder, |parent| File::open(parent)?.sync_all())
}

/// Makes what is missing of a folder for the users of `model`.
pub(crate) fn make_folder_like(folder: &Path, model: &Path) -> io::Result<()> {
    let folder = path::absolute(folder)?;
    let missing = Vec::from_iter(folder.ancestors().take_while(|path| !path.exists()));
    make_folder(&folder)?;
    missing.into_iter().try_for_each(|made| hand_over(&File::open(made)?, &fs::metadata(model)?))
}

/// Lets a folder's users use what another user has just made for them, as root does with a command. Otherwise that user's umask
/// could lock the nodes out. Where it cannot be given to the folder's owner, it gets the folder's group, or else the rights that the
/// folder gives to everyone.
fn hand_over(made: &File, folder: &Metadata) -> io::Result<()> {
    let own = made.metadata()?;
    if own.uid() != folder.uid() {
        let has_group = fchown(made, Some(folder.uid()), Some(folder.gid()))
            .or_else(|_| fchown(made, None, Some(folder.gid())))
            .is_ok();
        let shared = if has_group { 0o070 } else { 0o007 } & if own.is_dir() { 0o777 } else { 0o666 };
        // Some network file systems fix the owner and the mode when they are mounted.
        _ = made.set_permissions(Permissions::from_mode(own.mode() | folder.mode() & shared));
    }
    Ok(())
}

fn make_with(folder: &Path, mut sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<PathBuf> {
    let missing = path::absolute(folder)?.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(folder)?;
    let folder = folder.canonicalize()?;
    // Whoever made the older ancestors may not have synced them, so all are tried. Those may be unreadable or read-only.
    for (height, parent) in folder.ancestors().skip(1).enumerate() {
        sync(parent).or_else(|error| if height < missing { Err(error) } else { Ok(()) })?;
    }
    Ok(folder)
}

#[derive(Clone)]
pub(crate) struct Folder {
    path: Arc<Path>,
    /// The cluster whose archive it must be. With none, any will do.
    cluster: Option<u64>,
    /// Once it has had [`ORIGINAL`], a folder without that is a copy from an earlier version.
    was_marked: Arc<AtomicBool>,
}

/// How a file is written.
#[derive(Clone, Copy)]
pub(crate) enum Pace {
    AtOnce,
    /// For a large file that nobody will read soon. It neither holds up the disk's other users nor fills the page cache.
    InPieces,
}

impl Folder {
    pub fn new(path: &Path, cluster: Option<u64>) -> Folder {
        Folder { path: path.into(), cluster, was_marked: Arc::default() }
    }

    pub async fn owner(&self) -> Result<Option<Bytes>, Error> {
        let folder = self.clone();
        compute(move || Ok(folder.open()?.map(|(_, owner)| owner))).await
    }

    /// This alone leaves anything in a folder that has no owner.
    pub async fn claim(&self, owner: Bytes) -> Result<bool, Error> {
        let folder = self.clone();
        compute(move || {
            let claim = || {
                let root = OpenFolder(File::open(&folder.path)?);
                let is_ours = root.create(OWNER, &owner, Pace::AtOnce)?;
                if is_ours { root.mark_as_original().map(|()| true) } else { Ok(false) }
            };
            claim().map_err(|error| folder.failure(OWNER, error))
        })
        .await
    }

    /// Writes a file and deletes it again, and gives the names that are there.
    pub async fn try_unclaimed(&self) -> Result<Vec<String>, Error> {
        let folder = self.clone();
        compute(move || {
            let attempt = || {
                let root = OpenFolder(File::open(&folder.path)?);
                root.delete(&root.stage(OWNER, b"trial", Pace::AtOnce)?)?;
                root.names(".")
            };
            attempt().map_err(|error| folder.failure("", error))
        })
        .await
    }

    /// Makes one request about `path`, unless the folder is not the archive.
    pub async fn with<T: Send + 'static>(
        &self,
        path: impl AsRef<str>,
        request: impl FnOnce(&OpenFolder, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let (folder, path) = (self.clone(), path.as_ref().to_owned());
        compute(move || {
            let location = || Location::Folder(folder.path.to_path_buf());
            match (folder.open()?, folder.cluster) {
                (None, None) => Err(Error::NoArchive(location())),
                (None, Some(_)) => Err(Error::NotShared(location())),
                (Some((_, owner)), Some(cluster)) if owner_in(&owner) != Some(cluster) => {
                    Err(Error::Foreign(location()))
                }
                (Some((root, _)), _) => {
                    let checked = folder.check_mark(&root, &path);
                    checked.and_then(|()| request(&root, &path)).map_err(|error| folder.failure(&path, error))
                }
            }
        })
        .await
    }

    fn check_mark(&self, root: &OpenFolder, path: &str) -> io::Result<()> {
        if self.cluster.is_some() {
            let is_marked = if path.starts_with(MARKS) { root.refuse_copy()? } else { root.size(ORIGINAL)?.is_some() };
            if self.was_marked.fetch_or(is_marked, Relaxed) && !is_marked && is_written_by_nodes(path) {
                return Err(io::Error::other(ONLY_A_COPY));
            }
        }
        Ok(())
    }

    /// What the path leads to now, and the object there that names its owner. None if either is missing.
    fn open(&self) -> Result<Option<(OpenFolder, Bytes)>, Error> {
        let open = || {
            let Some(root) = found(File::open(&self.path))?.map(OpenFolder) else { return Ok(None) };
            Ok(root.read(OWNER)?.map(|owner| (root, owner)))
        };
        open().map_err(|error| self.failure(OWNER, error))
    }

    fn failure(&self, path: &str, error: io::Error) -> Error {
        Error::Unreachable(format!("{}: {error}", self.path.join(path).display()))
    }
}

/// A folder that stays the same one, wherever its path comes to lead. Paths are relative to it.
pub(crate) struct OpenFolder(File);

impl OpenFolder {
    pub fn read_clock(&self) -> io::Result<Option<clock::Shown>> {
        clock::of_folder(&self.0)
    }

    pub fn is_folder(&self, path: &str) -> io::Result<bool> {
        Ok(found(self.open(path, OFlags::RDONLY | OFlags::DIRECTORY))?.is_some())
    }

    pub fn read(&self, path: &str) -> io::Result<Option<Bytes>> {
        let Some(mut file) = found(self.open(path, OFlags::RDONLY))? else { return Ok(None) };
        let mut contents = Vec::new();
        file.read_to_end(&mut contents)?;
        Ok(Some(contents.into()))
    }

    pub fn read_range(&self, path: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let Some(mut file) = found(self.open(path, OFlags::RDONLY))? else { return Ok(None) };
        let mut contents = vec![0; range.end.min(file.metadata()?.len()).saturating_sub(range.start) as usize];
        file.seek(SeekFrom::Start(range.start))?;
        file.read_exact(&mut contents)?;
        Ok(Some(contents.into()))
    }

    pub fn size(&self, path: &str) -> io::Result<Option<u64>> {
        // A network file system checks what it has cached only when a file is opened.
        found(self.open(path, OFlags::RDONLY))?.map(|file| Ok(file.metadata()?.len())).transpose()
    }

    /// Fails if a file at `path` would be lost in a copy.
    pub fn admit_write(&self, path: &str) -> io::Result<()> {
        if is_written_by_nodes(path) { self.refuse_copy().map(drop) } else { Ok(()) }
    }

    /// Marks a folder of an earlier version, which the caller knows to be no copy.
    pub fn mark(&self) -> io::Result<()> {
        if !self.refuse_copy()? {
            // A node may have the right to write only in the subfolders.
            _ = self.mark_as_original();
        }
        Ok(())
    }

    /// Whoever has made a copy may not have synced it. Returns whether it may be one.
    pub fn sync_copy(&self) -> io::Result<bool> {
        let is_copy = self.is_original()? != Some(true);
        if is_copy {
            syncfs(&self.0)?;
        }
        Ok(is_copy)
    }

    pub fn adopt_copy(&self) -> io::Result<()> {
        if self.sync_copy()? { self.mark_as_original() } else { Ok(()) }
    }

    /// Returns whether the folder is marked.
    fn refuse_copy(&self) -> io::Result<bool> {
        match self.is_original()? {
            Some(false) => Err(io::Error::other(ONLY_A_COPY)),
            is_original => Ok(is_original.is_some()),
        }
    }

    /// None if the folder is not marked.
    pub fn is_original(&self) -> io::Result<Option<bool>> {
        let Some(mut file) = found(self.open(ORIGINAL, OFlags::RDONLY))? else { return Ok(None) };
        let mut named = Vec::new();
        file.read_to_end(&mut named)?;
        // Only some of the machines that share a folder may be told a file's birth.
        let (named, own) = (String::from_utf8_lossy(&named), traits(&file)?);
        let named = named.trim_start_matches('\u{feff}');
        Ok(Some(named.lines().take(1).flat_map(str::split_whitespace).zip(&own).all(|(named, own)| named == own)))
    }

    /// Whether it is a copy whose [`OWNER`] has the same inode as the original's, so that a link of the fence would fit both.
    pub fn is_lookalike(&self) -> io::Result<bool> {
        let ending = format!("\n{}\n", self.owners_inode()?);
        Ok(self.is_original()? == Some(false) && self.read(ORIGINAL)?.is_some_and(|it| it.ends_with(ending.as_bytes())))
    }

    /// Whether an operator has emptied [`ORIGINAL`], and so turned off every check by inodes.
    pub fn is_unchecked(&self) -> io::Result<bool> {
        let is_blank = |it: Bytes| String::from_utf8_lossy(&it).trim_start_matches('\u{feff}').trim().is_empty();
        Ok(self.read(ORIGINAL)?.is_some_and(is_blank))
    }

    fn owners_inode(&self) -> io::Result<u64> {
        Ok(self.open(OWNER, OFlags::RDONLY)?.metadata()?.ino())
    }

    fn mark_as_original(&self) -> io::Result<()> {
        let skip = |_| {
            let name = staged_name(ORIGINAL);
            self.open(&name, OFlags::WRONLY | OFlags::CREATE).ok().map(|_| name)
        };
        let skipped = Vec::from_iter((0..rand::random_range(SKIPPED_INODES)).map_while(skip));
        let staged = self.stage(ORIGINAL, &[], Pace::AtOnce);
        skipped.iter().for_each(|name| _ = self.delete(name));
        let staged = staged?;
        let mut file = self.open(&staged, OFlags::WRONLY)?;
        file.write_all(format!("{}\n{}\n", traits(&file)?.join(" "), self.owners_inode()?).as_bytes())?;
        file.sync_all()?;
        renameat(&self.0, staged, &self.0, ORIGINAL)?;
        self.0.sync_all()
    }

    /// The file appears whole or not at all. Returns whether it now has these contents: one that exists is never replaced.
    pub fn create(&self, path: &str, contents: &[u8], pace: Pace) -> io::Result<bool> {
        let (folder, name) = self.make_parent(path)?;
        let link_from = |staging: &OpenFolder| -> io::Result<()> {
            let staged = staging.stage(name, contents, pace)?;
            let linked = linkat(&staging.0, &staged, &folder.0, name, AtFlags::empty());
            _ = unlinkat(&staging.0, &staged, AtFlags::empty());
            linked.map_err(|errno| match errno {
                Errno::PERM | Errno::OPNOTSUPP | Errno::NOSYS => io::Error::new(errno.kind(), NO_HARD_LINKS),
                _ => errno.into(),
            })
        };
        // Readers of Parquet take every file under `history/` for theirs, so those are staged outside it where that is possible.
        let linked =
            link_from(if path.starts_with(HISTORY) { self } else { &folder }).or_else(|error| match error.kind() {
                ErrorKind::CrossesDevices | ErrorKind::PermissionDenied => link_from(&folder),
                _ => Err(error),
            });
        let is_ours = match linked {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                folder.read(name)?.ok_or(ErrorKind::NotFound)? == contents
            }
            linked => linked.map(|()| true)?,
        };
        folder.0.sync_all()?;
        Ok(is_ours)
    }

    /// As [`OpenFolder::create`], in a folder that has had a file. Its name was synced before that file could appear, so this takes
    /// two syncs, however deep the folder is.
    pub fn create_another(&self, path: &str, contents: &[u8]) -> io::Result<bool> {
        if let Some((parent, name)) = path.rsplit_once('/')
            && let Some(folder) = found(self.open(parent, OFlags::DIRECTORY))?
        {
            return OpenFolder(folder).create(name, contents, Pace::AtOnce);
        }
        self.create(path, contents, Pace::AtOnce)
    }

    pub fn replace(&self, path: &str, contents: &[u8]) -> io::Result<()> {
        let (folder, name) = self.make_parent(path)?;
        renameat(&folder.0, folder.stage(name, contents, Pace::AtOnce)?, &folder.0, name)?;
        folder.0.sync_all()
    }

    /// Syncs what is at `path`, if anything is, and each folder on the way to it.
    pub fn sync(&self, path: &str) -> io::Result<()> {
        let Some(file) = found(self.open(path, OFlags::RDONLY))? else { return Ok(()) };
        sync_found(&file)?;
        path.rsplit_once('/').map_or_else(|| sync_found(&self.0), |(parent, _)| self.sync(parent))
    }

    /// As in a bucket, a folder goes with its last object, and it is no error if the object has gone already.
    pub fn delete(&self, mut path: &str) -> io::Result<()> {
        found(unlinkat(&self.0, path, AtFlags::empty()))?;
        while let Some((parent, _)) = path.rsplit_once('/')
            && unlinkat(&self.0, parent, AtFlags::REMOVEDIR).is_ok()
        {
            path = parent;
        }
        Ok(())
    }

    pub fn names(&self, path: &str) -> io::Result<Vec<String>> {
        let Some(folder) = found(self.open(path, OFlags::DIRECTORY))? else { return Ok(Vec::new()) };
        let (mut buffer, mut names) = (Vec::with_capacity(LISTING_BYTES), Vec::new());
        let mut entries = RawDir::new(folder, buffer.spare_capacity_mut());
        // A folder that is deleted meanwhile has no more names.
        while let Some(entry) = found(entries.next().transpose())?.flatten() {
            names.extend(entry.file_name().to_str().ok().filter(|name| ![".", ".."].contains(name)).map(String::from));
        }
        Ok(names)
    }

    pub fn objects(&self, path: &str) -> io::Result<Vec<Object>> {
        self.objects_named(path, |_| true)
    }

    /// The same, under only the names in this folder that are wanted.
    pub fn objects_named(&self, path: &str, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<Object>> {
        let mut objects = Vec::new();
        for path in self.names(path)?.iter().filter(|name| is_wanted(name)).map(|name| format!("{path}/{name}")) {
            let Some(stat) = found(statat(&self.0, &path, AtFlags::empty()))? else { continue };
            if FileType::from_raw_mode(stat.st_mode).is_dir() {
                objects.extend(self.objects(&path)?);
            } else if let Ok(path) = object_store::path::Path::parse(path) {
                let written = Timestamp(stat.st_mtime.max(0) as u64 * 1000 + stat.st_mtime_nsec / 1_000_000);
                objects.push(Object { path, size: stat.st_size as u64, written });
            }
        }
        Ok(objects)
    }

    /// The first `count` paths under `prefix` that begin with `start`, and that `parse` understands.
    pub fn leading<T>(
        &self,
        prefix: &str,
        start: &str,
        count: usize,
        parse: fn(&str) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let (mut names, mut found) = (self.names(&format!("{prefix}/{start}"))?, Vec::new());
        names.sort_unstable();
        for name in names {
            match parse(&format!("{start}{name}")) {
                Some(parsed) => found.push(parsed),
                None => found.extend(self.leading(prefix, &format!("{start}{name}/"), count - found.len(), parse)?),
            }
            if found.len() == count {
                break;
            }
        }
        Ok(found)
    }

    /// Makes the folder that is to hold `path`, and gives it and the name in it.
    fn make_parent<'a>(&self, path: &'a str) -> io::Result<(OpenFolder, &'a str)> {
        let Some((first, rest)) = path.split_once('/') else { return Ok((OpenFolder(self.0.try_clone()?), path)) };
        match mkdirat(&self.0, first, Mode::from(0o777)) {
            Ok(()) => hand_over(&self.open(first, OFlags::DIRECTORY | OFlags::NOFOLLOW)?, &self.0.metadata()?)?,
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        // Whoever made it may not have synced its name.
        self.0.sync_all()?;
        OpenFolder(self.open(first, OFlags::DIRECTORY)?).make_parent(rest)
    }

    /// Writes and syncs a file under a name that means nothing to the archive, and gives that name.
    fn stage(&self, name: &str, contents: &[u8], pace: Pace) -> io::Result<String> {
        let staged = staged_name(name);
        let mut file = self.open(&staged, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        let handed_over = self.0.metadata().and_then(|folder| hand_over(&file, &folder));
        let written = handed_over.and_then(|()| match pace {
            Pace::AtOnce => file.write_all(contents),
            Pace::InPieces => contents.chunks(PIECE_BYTES).try_for_each(|piece| {
                file.write_all(piece)?;
                file.sync_data()?;
                // This is only advice, and not every file system takes it.
                _ = fadvise(&file, 0, None, Advice::DontNeed);
                Ok(())
            }),
        });
        written.and_then(|()| file.sync_all()).inspect_err(|_| _ = unlinkat(&self.0, &staged, AtFlags::empty()))?;
        Ok(staged)
    }

    /// The umask decides who may read a new file, unless it is [handed over](hand_over).
    fn open(&self, path: &str, flags: OFlags) -> io::Result<File> {
        Ok(openat(&self.0, path, flags | OFlags::CLOEXEC, Mode::from(0o666))?.into())
    }
}

fn is_written_by_nodes(path: &str) -> bool {
    WRITTEN_BY_NODES.iter().any(|area| path.starts_with(area))
}

fn staged_name(name: &str) -> String {
    format!("{name}#{}", rand::random::<u64>())
}

/// What tells a file from its copies.
fn traits(file: &File) -> io::Result<Vec<String>> {
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).filter(|it| !it.is_zero());
    // Protocols round the nanoseconds differently.
    Ok([metadata.ino().to_string()].into_iter().chain(birth.map(|it| it.as_micros().to_string())).collect())
}

/// A file system that can only be read, such as an image, has no sync and needs none.
fn sync_found(file: &File) -> io::Result<()> {
    file.sync_all().or_else(|error| if error.kind() == ErrorKind::InvalidInput { Ok(()) } else { Err(error) })
}

/// As in a bucket, there is nothing under the name of a file.
fn found<T>(result: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    match result.map_err(Into::into) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_pieces_is_whole_and_is_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let root = OpenFolder(File::open(dir.path()).unwrap());
        let contents = Vec::from_iter((0..2 * PIECE_BYTES + 7).map(|at| (at % 251) as u8));
        let attempts = [&contents[..], &contents[1..], &contents[..]];
        assert_eq!(attempts.map(|it| root.create("backups/part", it, Pace::InPieces).unwrap()), [true, false, true]);
        assert_eq!(fs::read(dir.path().join("backups/part")).unwrap(), contents);
        assert_eq!(fs::read_dir(dir.path().join("backups")).unwrap().count(), 1);
    }

    #[test]
    fn a_file_that_another_has_deleted_is_deleted_without_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let root = OpenFolder(File::open(dir.path()).unwrap());
        let [manifest, part] = ["backups/one/manifest", "backups/one/part"];
        assert!([manifest, part].iter().all(|path| root.create(path, &[], Pace::AtOnce).unwrap()));
        assert!(root.delete("backups/one").is_err(), "any other failure is still reported");
        // The part's folder goes with it.
        [manifest, manifest, part, part].into_iter().for_each(|path| root.delete(path).unwrap());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn a_request_keeps_to_the_folder_that_it_has_checked() {
        let dir = tempfile::tempdir().unwrap();
        let [share, detached] = ["share", "detached"].map(|name| dir.path().join(name));
        let folder = Folder::new(&make_folder(&share).unwrap(), Some(1));
        assert!(folder.claim("1\n".into()).await.unwrap());
        let listed = folder.with("marks/new", move |root, path| {
            fs::rename(&share, detached)?;
            fs::create_dir(share)?;
            root.create(path, &[], Pace::AtOnce)?;
            root.names("marks")
        });
        assert_eq!(listed.await.unwrap(), ["new"]);
        assert!(dir.path().join("detached/marks/new").exists() && !dir.path().join("share/marks").exists());
    }

    #[test]
    fn every_ancestor_is_synced_and_one_that_was_changed_must_be() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().canonicalize().unwrap();
        // The second time, it finds what a process could have left that died before it synced.
        for _ in 0..2 {
            let mut synced = Vec::new();
            let note = |parent: &Path| {
                synced.push(parent.to_owned());
                Ok(())
            };
            make_with(&root.join("a/b/c"), note).unwrap();
            assert_eq!(synced[..3], [root.join("a/b"), root.join("a"), root.clone()]);
        }
        let fail_at_root = |parent: &Path| if parent == root { Err(io::ErrorKind::Other.into()) } else { Ok(()) };
        assert!(make_with(&root.join("a/d"), fail_at_root).is_ok());
        assert!(make_with(&root.join("e/f/g"), fail_at_root).is_err());
    }
}
