//! Copies files of history, and all that their forks lead to. Those of the primary's ancestors become the copy's own, so it needs
//! no other archive.
//!
//! **Invariant:** each file that one in the copy leads to is there too, or is noted as pending or lost. So a walk stops at any file
//! that the copy has, and no run lists the history or walks it twice. The note has versions, so that holds whatever writes arrive
//! late, and however many standbys use the copy.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use futures_util::future::try_join_all;
use ledger::FileId;
use parquet::errors::ParquetError;
use tokio::time::{Instant, sleep};

use super::Mirror;
use crate::{Error, compute, file, index::Index, path, store::Overwrite::Same};

/// The files that are copied at once, of about 12 MB at most.
const MAX_FILES: usize = 32;
/// Forks mostly lead to recent files, so forgetting the others costs few requests.
const MAX_REMEMBERED: usize = 1 << 20;

/// Between attempts at the lost files, which an operator may bring back.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// A file counts as lost only if the rest of its archive has outlasted it by so long.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// A file's bytes, and the files that its forks lead to.
type Fetched = (Bytes, BTreeSet<FileId>);

impl Mirror {
    /// The next step copies these files again, and whatever they lead to that the copy lacks.
    pub fn mend(&mut self, files: BTreeSet<FileId>) {
        for file in files {
            self.copied.remove(&file);
            self.wanted.insert(file);
            self.damaged.insert(file);
        }
    }

    pub(crate) async fn copy_history(&mut self, mut wanted: BTreeSet<FileId>) -> Result<(), Error> {
        if self.copied.len() > MAX_REMEMBERED {
            self.copied.clear();
        }
        wanted.append(&mut self.wanted);
        let (mut progress, mut has_waited) = (self.progress.get().clone(), false);
        let known_lost = progress.lost.clone();
        if self.retried.is_none_or(|at| at.elapsed() >= RETRY_INTERVAL) {
            self.retried = Some(Instant::now());
            progress.pending.append(&mut progress.lost);
        }
        loop {
            let is_settled = |file: &FileId| self.copied.contains(file) || progress.lost.contains(file);
            progress.pending.retain(|file| !is_settled(file));
            wanted.retain(|file| !is_settled(file) && !progress.pending.contains(file));
            let batch = Vec::from_iter(progress.pending.iter().chain(&wanted).copied().take(MAX_FILES));
            if batch.is_empty() {
                return self.progress.set(&self.copy, progress).await;
            }
            let sizes = try_join_all(batch.iter().map(async |&file| self.copy.store.size(&path(file)).await)).await?;
            let (present, absent): (Vec<_>, Vec<_>) =
                batch.into_iter().zip(sizes).partition(|(file, size)| size.is_some() && !self.damaged.remove(file));
            if !present.is_empty() {
                // Whoever wrote those has first noted what they lead to, perhaps in a version that this run has not read.
                self.progress.check_last(&self.copy).await?;
            }
            self.copied.extend(present.into_iter().map(|(file, _)| file));
            let fetch = || try_join_all(absent.iter().map(|&(file, _)| self.fetch_file(file)));
            let mut fetched = fetch().await?;
            // An archive that is being deleted may lose a file first. A cut without that file would be worse than the one before it.
            if absent.iter().zip(&fetched).any(|((file, _), fetched)| fetched.is_none() && !known_lost.contains(file)) {
                if !std::mem::replace(&mut has_waited, true) {
                    sleep(LOSS_TIMEOUT).await;
                    fetched = fetch().await?;
                }
                self.primary.check_owner().await?;
            }
            let mut writes = Vec::new();
            for ((file, _), fetched) in absent.into_iter().zip(fetched) {
                let Some((contents, below)) = fetched else {
                    progress.pending.remove(&file);
                    match self.copy.has_given_up(file).await? {
                        true => self.copied.insert(file),
                        false => progress.lost.insert(file),
                    };
                    continue;
                };
                progress.pending.extend(below.into_iter().filter(|it| !self.copied.contains(it)));
                writes.push((file, contents));
            }
            self.progress.set(&self.copy, progress.clone()).await?;
            let write = async |(file, contents): &(FileId, Bytes)| {
                self.copy.store.replace_insistently(Same, &path(*file), contents.clone()).await
            };
            try_join_all(writes.iter().map(write)).await?;
            self.copied.extend(writes.into_iter().map(|(file, _)| file));
        }
    }

    /// None if the primary has lost it.
    async fn fetch_file(&self, file: FileId) -> Result<Option<Fetched>, Error> {
        let fetch = async {
            let reader = &self.primary.reader;
            let contents = reader.read_range(file, 0..reader.size(file).await?).await?;
            let checked = compute(move || files_below(file, &contents).map(|below| (contents, below))).await;
            checked.map_err(|why| Error::Damaged(file, why.to_string()))
        };
        match fetch.await {
            Err(Error::Missing(_) | Error::Damaged(..)) => Ok(None),
            fetched => fetched.map(Some),
        }
    }
}

/// It fails unless every part of the file passes its checksum.
fn files_below(file: FileId, contents: &[u8]) -> Result<BTreeSet<FileId>, ParquetError> {
    let (index, mut below) = (Index::parse(file, contents)?, BTreeSet::new());
    let part = |span: &std::ops::Range<u64>| contents.get(span.start as usize..span.end as usize).unwrap_or_default();
    index.extents().try_for_each(|extent| extent.check(part(&extent.span)))?;
    for block in &index.blocks {
        below.extend(file::decode_forks(part(&block.forks.span))?.values().flatten().map(|link| link.file));
    }
    Ok(below)
}
