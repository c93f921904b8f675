//! Lets a founding that has failed be finished by the same command. A cluster's claims on its archive and its fence are for good,
//! so the second attempt needs the first one's id.
//!
//! **Invariant:** an id is used again only for the same wishes, and in the same folder, while that holds no node.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow};
use wire::{Addr, ClusterId};

use crate::DataFolder;

const NAME: &str = "founding";
/// A folder that has served, and has lost its head, may look the same. So nothing is deleted.
const MAY_BE_KILLED: &str = "this command may have been killed as it wrote there. If no node has served from it, move every \
                             file but `founding` elsewhere, and run the command again";

impl DataFolder {
    /// Gives `found` the new cluster's id. `wishes` is one line, which must differ for any two commands that would found different clusters.
    pub fn found_with<T>(&self, node: &Addr, wishes: &str, found: impl FnOnce(ClusterId) -> Result<T>) -> Result<T> {
        if self.intended(wishes).is_some() && !self.files()?.is_empty() && !self.has_node(node)? {
            return Err(anyhow!(MAY_BE_KILLED).context(self.unusable()));
        }
        self.disk(node).check_unused().with_context(|| self.unusable())?;
        let cluster = self.intend(wishes).with_context(|| self.unusable())?;
        let forget =
            |founded| fs::remove_file(self.path().join(NAME)).map(|()| founded).with_context(|| self.unusable());
        // Whatever stays only makes the folder count as used.
        let clear = || self.files().unwrap_or_default().iter().for_each(|file| _ = fs::remove_file(file));
        found(cluster).and_then(forget).inspect_err(|_| clear())
    }

    /// Whether a founding, or a node's start, has ever got to its end here.
    pub fn has_node(&self, node: &Addr) -> Result<bool> {
        self.disk(node).has_head().with_context(|| self.unusable())
    }

    fn intended(&self, wishes: &str) -> Option<u64> {
        let noted = fs::read_to_string(self.path().join(NAME)).ok()?;
        u64::from_str_radix(noted.lines().find_map(|line| line.strip_suffix(wishes)?.strip_suffix(' '))?, 16).ok()
    }

    fn intend(&self, wishes: &str) -> io::Result<ClusterId> {
        let path = self.path().join(NAME);
        // The notes of other wishes stay, since this attempt may be refused for a claim that one of them has made.
        let cluster = match self.intended(wishes) {
            Some(cluster) => cluster,
            None => {
                let (cluster, mut file) = (rand::random(), File::options().create(true).append(true).open(&path)?);
                write!(file, "\n{cluster:016x} {wishes}").map(|()| cluster)?
            }
        };
        File::open(&path)?.sync_all()?;
        File::open(self.path())?.sync_all().map(|()| ClusterId(cluster))
    }

    /// Only those of a node's disk, since an operator may keep others in the folder.
    fn files(&self) -> io::Result<Vec<PathBuf>> {
        let mut entries = fs::read_dir(self.path())?.collect::<io::Result<Vec<_>>>()?;
        entries.retain(|entry| entry.file_name().to_str().is_some_and(disk::is_own_file));
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }
}
