//! Writes secrets, for their owner's eyes only.
//!
//! **Invariant:** a file that exists is whole, and one that has been written outlasts a power cut.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{self, Path},
};

use anyhow::{Context, Result};

pub(crate) fn write(path: &Path, text: &str) -> Result<()> {
    // A link is written through, since it may lead to a safer volume.
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    let draft = target.with_added_extension("new");
    let write = || {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        writeln!(file, "{}", text.trim_end())?;
        file.sync_all()?;
        fs::rename(&draft, &target)?;
        sync_parent(&target)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft)).with_context(|| format!("cannot write {}", path.display()))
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
