//! A file in a raised data folder, which says that its cluster may not have a fence yet.
//!
//! Clusters had none before format 4. Any other cluster that seems to have none has lost it, and must not get a second.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use super::data_folder::if_there;

const NAME: &str = "unfenced";

pub struct Unfenced(PathBuf);

impl Unfenced {
    pub fn of(folder: &Path) -> Unfenced {
        Unfenced(folder.into())
    }

    pub fn set(&self) -> io::Result<()> {
        File::create(self.0.join(NAME))?;
        File::open(&self.0)?.sync_all()
    }

    pub fn is_set(&self) -> bool {
        self.0.join(NAME).exists()
    }

    pub fn clear(self) -> io::Result<()> {
        if_there(fs::remove_file(self.0.join(NAME)))?;
        File::open(&self.0)?.sync_all()
    }
}
