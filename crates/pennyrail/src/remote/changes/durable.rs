//! Writes of whole files that outlast a power cut.

use std::{
    fs::{self, File},
    io::{self, BufWriter},
    os::unix::fs::FileExt,
    path::{self, Path, PathBuf},
};

/// A kill or a power cut meanwhile leaves the old contents or the new, and never a part.
pub fn replace(path: &Path, fill: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>) -> io::Result<()> {
    let (path, draft) = &with_draft(path);
    let mut file = BufWriter::new(File::create(draft)?);
    fill(&mut file)?;
    file.into_inner()?.sync_all()?;
    fs::rename(draft, path).inspect_err(|_| _ = fs::remove_file(draft))?;
    sync_name(path)
}

/// Fails if [`replace`] could not make the file.
pub fn check_folder(path: &Path) -> io::Result<()> {
    let (_, draft) = with_draft(path);
    File::create(&draft).and_then(|_| fs::remove_file(draft))
}

/// The file to replace, and the name of its draft. A link's target may be all that outlasts a container.
fn with_draft(path: &Path) -> (PathBuf, PathBuf) {
    match fs::read_link(path) {
        Ok(target) => with_draft(&path.with_file_name(target)),
        Err(_) => (path.into(), path.with_added_extension("new")),
    }
}

/// For a short text in a file that cannot be replaced. One write covers all of the old text, with spaces if need be.
pub fn overwrite(path: &Path, text: &str) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let mut padded = text.as_bytes().to_vec();
    padded.resize(text.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all_at(&padded, 0)?;
    file.sync_all()?;
    file.set_len(text.len() as u64)
}

pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}
