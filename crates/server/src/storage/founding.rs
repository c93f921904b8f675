//! Lets a founding that has failed be finished by the same command. A cluster's claims on its archive and its fence are for good,
//! so the second attempt needs the first one's id.
//!
//! **Invariant:** an id is used again only for the same wishes, and in the same folder, while that holds no node. And no node runs
//! on a founded folder before the archive [names that founding](archive::Archive::note_founding), so an old folder founds nothing twice.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result, anyhow};
use archive::Error;
use wire::{Addr, ClusterId};

use super::data_folder::once_released;
use crate::{ArchivePlace, DataFolder};

const NAME: &str = "founding";
/// The ids of the cluster and of this founding, until the archive has been seen to name that.
const UNNOTED: &str = "founding-unnoted";
/// A folder that has served, and has lost its head, may look the same. So nothing is deleted.
const MAY_BE_KILLED: &str = "this command may have been killed as it wrote there. If no node has served from it, move every \
                             file but `founding` elsewhere, and run the command again";

impl DataFolder {
    /// Gives `found` the new cluster's id. `wishes` is one line, which must differ for any two commands that would found different clusters.
    pub fn found_with<T>(&self, node: &Addr, wishes: &str, found: impl FnOnce(ClusterId) -> Result<T>) -> Result<T> {
        if startup::has_only_waited(&self.disk(node)) {
            self.clear();
        }
        if self.intended(wishes).is_some() && !self.files()?.is_empty() && !self.has_node(node)? {
            return Err(anyhow!(MAY_BE_KILLED).context(self.unusable()));
        }
        self.disk(node).check_unused().with_context(|| self.unusable())?;
        let cluster = self.intend(wishes).with_context(|| self.unusable())?;
        let founded = found(cluster).inspect_err(|_| self.clear())?;
        // The archive may name this founding, so nothing may undo it now. A note that stays does no harm.
        _ = once_released(|| fs::remove_file(self.path().join(NAME)));
        Ok(founded)
    }

    /// Runs the write that makes the folder a node of `cluster`. It must be followed by [`DataFolder::note_founding`].
    pub(crate) fn write_founding(
        &self,
        cluster: ClusterId,
        write: impl FnOnce() -> Result<(), disk::Error>,
    ) -> Result<()> {
        let found = || -> Result<()> {
            let mut file = File::create(self.path().join(UNNOTED))?;
            write!(file, "{:016x} {:016x}", cluster.0, rand::random::<u64>())?;
            file.sync_all()?;
            File::open(self.path())?.sync_all()?;
            Ok(write()?)
        };
        found().with_context(|| self.unusable())
    }

    /// Says whether the archive names the founding that this folder holds. If it cannot tell, the node's start tries again.
    /// It fails if another has won.
    pub(crate) async fn note_founding(&self, archive: &ArchivePlace) -> Result<bool> {
        match self.try_to_note_founding(archive).await {
            Err(error) if !matches!(error.downcast_ref(), Some(Error::Founded(_))) => Ok(false),
            noted => noted.map(|()| true),
        }
    }

    /// For a node that is about to start. It has something to do only if the founding command has stopped just before its end.
    pub(crate) fn finish_founding(&self, node: &Addr, archive: &ArchivePlace) -> Result<()> {
        let path = self.path().join(UNNOTED);
        if !path.exists() {
            return Ok(());
        } else if !self.has_node(node)? {
            return fs::remove_file(path).with_context(|| self.unusable());
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.try_to_note_founding(archive)).context("the founding of this cluster cannot be finished")
    }

    async fn try_to_note_founding(&self, archive: &ArchivePlace) -> Result<()> {
        let path = self.path().join(UNNOTED);
        let ids = fs::read_to_string(&path)?;
        let ids = Vec::from_iter(ids.split(' ').flat_map(|id| u64::from_str_radix(id, 16)));
        let [cluster, founding] = ids[..] else { return Err(anyhow!("{} is damaged", path.display())) };
        archive.connect(ClusterId(cluster))?.note_founding(founding).await?;
        Ok(fs::remove_file(path)?)
    }

    /// Whatever stays only makes the folder count as used.
    fn clear(&self) {
        self.files().unwrap_or_default().iter().for_each(|file| _ = fs::remove_file(file));
    }

    /// Whether a founding, or a node's start, has ever got to its end here.
    pub fn has_node(&self, node: &Addr) -> Result<bool> {
        self.disk(node).has_head().with_context(|| self.unusable())
    }

    /// The same, but for a node that has never found a cluster to join. A founding clears such a folder.
    pub fn has_member(&self, node: &Addr) -> Result<bool> {
        Ok(self.has_node(node)? && !startup::has_only_waited(&self.disk(node)))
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
