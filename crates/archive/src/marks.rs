//! The shards' [`ArchiveMark`]s: empty objects under `marks/`, whose names say everything, so that one request reads them all.

use bytes::Bytes;
use ledger::ArchiveMark;
use object_store::path::Path;

use crate::{Archive, Error};

const FOLDER: &str = "marks";

impl Archive {
    /// Stores a mark, and then drops those that it makes redundant. One that is left behind is still true.
    pub async fn put_mark(&self, mark: ArchiveMark, redundant: &[ArchiveMark]) -> Result<(), Error> {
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
    pub async fn marks(&self) -> Result<Vec<ArchiveMark>, Error> {
        self.verify().await?;
        Ok(self.store.names(&FOLDER.into()).await?.iter().filter_map(|name| parse(name)).collect())
    }
}

fn path(ArchiveMark { prefix, number }: ArchiveMark) -> Path {
    format!("{FOLDER}/keys{prefix}-{number}").into()
}

fn parse(name: &str) -> Option<ArchiveMark> {
    let (prefix, number) = name.strip_prefix("keys")?.split_once('-')?;
    Some(ArchiveMark { prefix: prefix.parse().ok()?, number: number.parse().ok()? })
}
