//! Reads whole files of history, for tools. Nodes only ever read small parts of them.

use std::num::NonZeroU64;

use ledger::{FileId, Record, Timestamp};

use crate::{
    Archive, Error,
    columns::{self, RowGroup},
    compute,
    index::{Group, Index},
    path,
};

impl Archive {
    /// The files that the store says were written at or after this time, whether or not any shard has named them.
    pub async fn files_since(&self, since: Timestamp) -> Result<Vec<FileId>, Error> {
        let objects = self.store.objects(&"history".into()).await?;
        let files = objects.iter().filter(|object| object.written >= since).filter_map(|object| {
            let name = object.path.filename()?.strip_suffix(".parquet")?;
            NonZeroU64::new(u64::from_str_radix(name, 16).ok()?).map(FileId)
        });
        Ok(files.collect())
    }

    /// Every record of a file.
    pub async fn records(&self, file: FileId) -> Result<Vec<Record>, Error> {
        Ok(self.era_and_records(file).await?.1)
    }

    /// The same, after the era that they are of.
    pub async fn era_and_records(&self, file: FileId) -> Result<(u16, Vec<Record>), Error> {
        let bytes = self.store.get(&path(file)).await?.ok_or(Error::Missing(file))?;
        let decode = move || {
            let (Index { groups, era, .. }, mut records) = (Index::parse(file, &bytes)?, Vec::new());
            for Group { rows, layout, .. } in groups {
                let part = bytes.get(rows.span.start as usize..rows.span.end as usize).unwrap_or_default();
                rows.check(part)?;
                records.extend(columns::read_all(&RowGroup::open(part, &layout)?)?.into_iter().map(|row| row.record));
            }
            Ok((era, records))
        };
        compute(decode).await.map_err(|error: parquet::errors::ParquetError| Error::Damaged(file, error.to_string()))
    }
}
