//! How far an archive had got at some moment. History is never deleted, and nor is the newest backup, so no copy that was made before
//! that moment has got further by the same way.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Archive, Error, HISTORY};

/// Times of writing may be whole seconds, so the last file of a listing need not be the newest.
const NEWEST_FILES: usize = 16;
/// A large cluster's day may have too many files to list, and its history waits meanwhile.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Extent {
    /// The folder of the last day of history, and the number of its files.
    history: (String, usize),
    newest_files: Vec<String>,
    newest_backup: Option<wire::BackupName>,
}

impl Archive {
    pub(crate) async fn extent(&self) -> Result<Extent, Error> {
        let days = self.store.names(&HISTORY.into()).await?.into_iter().filter(|name| name.starts_with("date="));
        let day = days.max().unwrap_or("date=".into());
        let listed = timeout(LISTING_TIMEOUT, self.store.objects(&format!("{HISTORY}{day}").into())).await;
        let mut files = listed.unwrap_or(Err(Error::TimedOut(LISTING_TIMEOUT)))?;
        files.retain(|file| file.path.extension() == Some("parquet"));
        files.sort_by_key(|file| file.written);
        Ok(Extent {
            history: (day, files.len()),
            newest_files: files.iter().rev().take(NEWEST_FILES).map(|file| file.path.to_string()).collect(),
            newest_backup: self.backups().await?.pop(),
        })
    }

    /// Whether this archive has what that one had, and more.
    pub(crate) async fn has_outgrown(&self, other: &Extent) -> Result<bool, Error> {
        for file in &other.newest_files {
            if self.store.size(&file.as_str().into()).await?.is_none() {
                return Ok(false);
            }
        }
        let own = self.extent().await?;
        Ok((&own.history, own.newest_backup) > (&other.history, other.newest_backup))
    }
}
