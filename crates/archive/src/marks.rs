//! The shards' [`StoredMark`]s: empty objects under `marks/`, whose names say everything, so that one request reads them all.

use bytes::Bytes;
use ledger::{ArchiveMark, StoredMark};
use object_store::path::Path;

use crate::{Archive, Error};

const FOLDER: &str = "marks";

impl Archive {
    /// Stores a mark, and then drops those that it makes redundant. One that is left behind is still true.
    pub async fn put_mark(&self, mark: StoredMark, redundant: &[StoredMark]) -> Result<(), Error> {
        self.verify().await?;
        self.store.create(&path(mark), Bytes::new()).await?;
        for &old in redundant {
            if self.store.delete(&path(old)).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// The marks of every shard.
    pub async fn marks(&self) -> Result<Vec<StoredMark>, Error> {
        self.verify().await?;
        Ok(self.store.names(&FOLDER.into()).await?.iter().filter_map(|name| parse(name)).collect())
    }
}

/// The last release passes over the name of an idle mark.
fn path(StoredMark { mark: ArchiveMark { prefix, number }, idle_at }: StoredMark) -> Path {
    match idle_at {
        None => format!("{FOLDER}/keys{prefix}-{number}").into(),
        Some(records) => format!("{FOLDER}/keys{prefix}-{number}-idle{records}").into(),
    }
}

fn parse(name: &str) -> Option<StoredMark> {
    let (name, idle_at) = match name.split_once("-idle") {
        Some((name, records)) => (name, Some(records.parse().ok()?)),
        None => (name, None),
    };
    let (prefix, number) = name.strip_prefix("keys")?.split_once('-')?;
    Some(StoredMark { mark: ArchiveMark { prefix: prefix.parse().ok()?, number: number.parse().ok()? }, idle_at })
}
