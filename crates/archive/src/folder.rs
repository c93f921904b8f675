//! Making a folder that survives a power cut, for the archive and for a node's data.

use std::{
    fs::{self, File},
    io,
    path::{self, Path, PathBuf},
};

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

#[cfg(test)]
mod tests {
    use super::*;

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
