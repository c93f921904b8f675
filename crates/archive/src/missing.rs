//! The files of history that some node has missed: empty objects under `missing/`, each named for one. A node that starts looks for
//! those again, so no restart or election hides a loss.

use ledger::FileId;
use object_store::path::Path;

use crate::{Archive, Error, file_named, store::Overwrite::Same};

const FOLDER: &str = "missing";

impl Archive {
    pub async fn noted_missing(&self) -> Result<Vec<FileId>, Error> {
        self.verify().await?;
        self.list_missing().await
    }

    /// The same, also in an archive that a restore has fenced.
    pub(crate) async fn list_missing(&self) -> Result<Vec<FileId>, Error> {
        Ok(self.store.names(&FOLDER.into()).await?.iter().filter_map(|name| file_named(name)).collect())
    }

    pub async fn note_missing(&self, file: FileId) -> Result<(), Error> {
        self.store.replace(Same, &path(file), Default::default()).await
    }

    pub async fn note_found(&self, file: FileId) -> Result<(), Error> {
        self.index_returned(file).await?;
        self.store.delete(&path(file)).await
    }
}

fn path(file: FileId) -> Path {
    format!("{FOLDER}/{file}").into()
}
