//! Searches the archive for payments, and has its index and its upkeep seen to in the background.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use archive::{Archive, Error, LISTING_TIMEOUT, is_index_unbegun};
use client::{Client, Credentials};
use ledger::{PaymentPage, PaymentSearch};
use wire::Addr;

use super::lost_files::LostFiles;

/// A new ledger's index is complete within a few requests of its wait for late listings, so a search that finds it incomplete waits
/// this much longer.
const INDEXING_WAIT: Duration = Duration::from_secs(1);
const INDEXING_POLL: Duration = Duration::from_millis(50);
/// The pause after the check of inherited history has failed. An ancestor may be gone for good.
const CHECK_RETRY: Duration = Duration::from_secs(60);
/// How long the indexer waits for one shard to name its files. It begins again with the next write or search.
const SHARD_TIMEOUT: Duration = Duration::from_secs(60);

/// What work on the index needs beside the archive. All the pools share it.
#[derive(Default)]
pub(super) struct Indexing {
    pub lost: LostFiles,
    /// How this node reaches the shards as a caller. It is set once the cluster has format 7, in which they name their files.
    pub door: OnceLock<(Addr, Credentials)>,
}

impl Indexing {
    async fn complete(&self, archive: &Archive) -> Result<(), Error> {
        let linked = async {
            let Some((node, credentials)) = self.door.get().cloned() else { return Ok(BTreeSet::new()) };
            let files = Client::new(vec![node], credentials).with_timeout(SHARD_TIMEOUT).linked_files().await;
            files.map_err(|error| Error::Unreachable(format!("a shard has not named its files: {error}")))
        };
        archive.check_and_complete_index(linked, |file| self.lost.note_unreadable(file)).await
    }
}

/// Whoever leads the first key's shard calls this with each of its writes, so one node does the work.
pub(super) fn tend_index(archive: Arc<Archive>, indexing: Arc<Indexing>) {
    tokio::spawn(async move {
        let (tended, completed) = tokio::join!(archive.tend_index(), indexing.complete(&archive));
        // Searches say what they lack, and the archive's own checks report an outage.
        tended.and(completed).unwrap_or_else(|error| tracing::debug!(event = "index_failed", "{error}"));
    });
}

/// That leader begins this in a restored cluster, which may stay idle for long.
pub(super) async fn check_inherited_history(archive: Arc<Archive>, indexing: Arc<Indexing>) {
    while let Err(error) = indexing.complete(&archive).await {
        tracing::warn!(
            event = "history_unchecked",
            "the history from before the restore cannot be checked yet: {error}"
        );
        tokio::time::sleep(CHECK_RETRY).await;
    }
}

/// `indexer` is the same archive. A ledger that is idle makes no writes, so a search also has the index tended.
pub(super) async fn find_payments(
    archive: &Archive,
    indexer: Arc<Archive>,
    indexing: Arc<Indexing>,
    search: &PaymentSearch,
    depth: u8,
) -> Result<PaymentPage, Error> {
    let (mut page, began) = (archive.find_payments(search, depth).await?, tokio::time::Instant::now());
    if page.unsearched.is_some() {
        tend_index(indexer, indexing);
    }
    let listing = if page.unsearched.is_some_and(is_index_unbegun) { LISTING_TIMEOUT } else { Duration::ZERO };
    while page.unsearched.is_some_and(|it| it.is_indexing) && began.elapsed() < listing + INDEXING_WAIT {
        tokio::time::sleep(INDEXING_POLL.max(began.elapsed() / 16)).await;
        page = archive.find_payments(search, depth).await?;
    }
    Ok(page)
}
