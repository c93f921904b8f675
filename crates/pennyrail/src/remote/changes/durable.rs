//! Writes of whole files that outlast a power cut.

use std::{
    fs::{self, File},
    io::{self, BufWriter},
    path::{self, Path},
};

/// A kill or a power cut meanwhile leaves the old contents or the new, and never a part.
pub fn replace(path: &Path, fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<()> {
    // A link's target may be all that outlasts a container.
    if let Ok(target) = fs::read_link(path) {
        return replace(&path.with_file_name(target), fill);
    }
    let draft = path.with_added_extension("new");
    let mut file = BufWriter::new(File::create(&draft)?);
    fill(&mut file)?;
    file.into_inner()?.sync_all()?;
    fs::rename(draft, path)?;
    sync_name(path)
}

pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}
