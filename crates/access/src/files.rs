//! Writes secrets, for their owner's eyes only.
//!
//! **Invariant:** a file that exists is whole, and one that has been written outlasts a power cut. A file that is written again
//! keeps the mode and the owners that an operator has given it.

use std::{
    fs::{self, DirBuilder, File, Metadata, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{self, Path},
};

use anyhow::{Context, Result};

pub(crate) fn write(path: &Path, text: &str) -> Result<()> {
    // A link is written through, since it may lead to a safer volume.
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    let draft = target.with_added_extension("new");
    let write = || {
        // The draft of an interrupted run may be read-only already.
        if draft.metadata().is_ok_and(|draft| draft.permissions().readonly()) {
            fs::remove_file(&draft)?;
        }
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        target.metadata().map_or(Ok(()), |old| give_same_readers(&file, &old))?;
        writeln!(file, "{}", text.trim_end())?;
        file.sync_all()?;
        fs::rename(&draft, &target)?;
        sync_parent(&target)
    };
    let advice = "so the files may not fit together; mend that, and run the same command again";
    write()
        .inspect_err(|_| _ = fs::remove_file(&draft))
        .with_context(|| format!("cannot write {}, {advice}", path.display()))
}

/// Only root can give a file away, and only a member can give it to a group. The old group's rights never pass to another.
fn give_same_readers(file: &File, old: &Metadata) -> io::Result<()> {
    let kept = if fchown(file, None, Some(old.gid())).is_ok() { 0o777 } else { 0o707 };
    if file.metadata()?.mode() & 0o777 != old.mode() & kept {
        file.set_permissions(Permissions::from_mode(old.mode() & kept))?;
    }
    _ = fchown(file, Some(old.uid()), None);
    Ok(())
}

/// Makes any missing ancestors too.
pub(crate) fn make_private_folder(folder: &Path) -> Result<()> {
    let make = || {
        let folder = path::absolute(folder)?;
        let ancestors = Vec::from_iter(folder.ancestors().map(|it| (it, it.exists())));
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        // An interrupted run may have made the older ones without syncing them. But their parents may be unreadable.
        let failure = ancestors.into_iter().find_map(|(it, is_old)| sync_parent(it).err().filter(|_| !is_old));
        failure.map_or(Ok(()), Err)
    };
    make().with_context(|| format!("cannot make {}", folder.display()))
}

/// Makes it durable that this name exists, or that it does not.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::chown;

    use super::*;

    #[test]
    fn a_new_file_is_private_and_a_rewritten_one_keeps_its_readers() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("ca.pem");
        let readers = || path.metadata().map(|it| (it.mode() & 0o777, it.uid(), it.gid())).unwrap();
        write(&path, "old").unwrap();
        assert_eq!(readers().0, 0o600);
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        _ = chown(&path, Some(1234), Some(5678)); // Only root may.
        let before = readers();
        write(&path, "new").unwrap();
        assert_eq!(readers(), before);
    }
}
