//! Making folders and files that survive a power cut, for the archive and for a node's data.

use std::{
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::{self, Path, PathBuf},
};

use rustix::fs::{Advice, fadvise};

/// The most that is written between two syncs. A node's log may be on the same disk, and its syncs wait behind these.
/// Every shard writes its part of a backup at the same time, so this is smaller than what a snapshot allows itself.
const PIECE_BYTES: usize = 128 << 10;

/// Makes a folder and any missing ancestors, and returns its canonical path. Syncing what is inside a folder does not
/// make its own name durable, so without this a power cut could take the folder and all that is in it.
pub fn make_folder(folder: &Path) -> io::Result<PathBuf> {
    make_with(folder, |parent| File::open(parent)?.sync_all())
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

/// Creates a large file that nobody will read soon, without holding up the disk's other users or filling the page cache.
/// It appears whole or not at all. Returns whether the file now has these contents: one that exists is never replaced.
pub(crate) fn create_in_pieces(path: &Path, contents: &[u8]) -> io::Result<bool> {
    let folder = make_folder(path.parent().expect("a file has no folder"))?;
    // The umask decides who may read it, as for any other file of the archive.
    let mut staged = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(&folder)?;
    for piece in contents.chunks(PIECE_BYTES) {
        staged.write_all(piece)?;
        staged.as_file().sync_data()?;
        // This is only advice, and not every file system takes it.
        let _ = fadvise(&staged, 0, None, Advice::DontNeed);
    }
    let is_ours = match staged.persist_noclobber(path).map_err(|failed| failed.error) {
        Ok(file) => file.sync_all().map(|()| true)?,
        Err(error) if error.kind() == ErrorKind::AlreadyExists => fs::read(path)? == contents,
        Err(error) => return Err(error),
    };
    File::open(folder)?.sync_all()?;
    Ok(is_ours)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_in_pieces_is_whole_and_is_never_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backups/part");
        let contents = Vec::from_iter((0..2 * PIECE_BYTES + 7).map(|at| (at % 251) as u8));
        let attempts = [&contents[..], &contents[1..], &contents[..]];
        assert_eq!(attempts.map(|it| create_in_pieces(&path, it).unwrap()), [true, false, true]);
        assert_eq!(fs::read(&path).unwrap(), contents);
        assert_eq!(fs::read_dir(dir.path().join("backups")).unwrap().count(), 1);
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
