//! Searches the archive for payments, and has its index and its upkeep seen to in the background.

use std::{sync::Arc, time::Duration};

use archive::{Archive, Error};
use ledger::{PaymentPage, PaymentSearch};

use super::lost_files::LostFiles;

/// A new ledger's index is complete within a few requests, so a search that finds it incomplete waits this long for that.
const INDEXING_WAIT: Duration = Duration::from_millis(500);
const INDEXING_POLL: Duration = Duration::from_millis(50);
/// The pause after the check of inherited history has failed. An ancestor may be gone for good.
const CHECK_RETRY: Duration = Duration::from_secs(60);

/// Whoever leads the first key's shard calls this with each of its writes, so one node does the work.
pub(super) fn tend_index(archive: Arc<Archive>, lost: Arc<LostFiles>) {
    tokio::spawn(async move {
        let (tended, completed) = tokio::join!(archive.tend_index(), complete_index(&archive, &lost));
        // Searches say what they lack, and the archive's own checks report an outage.
        tended.and(completed).unwrap_or_else(|error| tracing::debug!(event = "index_failed", "{error}"));
    });
}

async fn complete_index(archive: &Archive, lost: &LostFiles) -> Result<(), Error> {
    archive.check_and_complete_index(|file| lost.note_unreadable(file)).await
}

/// That leader begins this in a restored cluster, which may stay idle for long.
pub(super) async fn check_inherited_history(archive: Arc<Archive>, lost: Arc<LostFiles>) {
    while let Err(error) = complete_index(&archive, &lost).await {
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
    lost: Arc<LostFiles>,
    search: &PaymentSearch,
    depth: u8,
) -> Result<PaymentPage, Error> {
    let (mut page, began) = (archive.find_payments(search, depth).await?, tokio::time::Instant::now());
    if page.unsearched.is_some() {
        tend_index(indexer, lost);
    }
    while page.unsearched.is_some_and(|it| it.is_indexing) && began.elapsed() < INDEXING_WAIT {
        tokio::time::sleep(INDEXING_POLL).await;
        page = archive.find_payments(search, depth).await?;
    }
    Ok(page)
}
