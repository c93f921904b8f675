//! The care of the shipped log, which falls to the node that writes its waybills. No payment waits for any of it.

use std::{sync::Arc, time::Duration};

use node::{ArchiveResult, Event, LogEnd};
use tokio::time::sleep;
use wire::ClusterId;

use super::Store;
use crate::inbox::Message;

/// With a round each second, a roll then names a time at most five seconds before the loss.
const IDLE_NOTE_INTERVAL: Duration = Duration::from_secs(3);
/// A node first checks the log once it has been in charge for so long, and so not at each step of a rolling restart.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(30);
/// A check reads up to 20,000 waybills.
const CHECK_INTERVAL: Duration = Duration::from_mins(15);

impl Store {
    /// What one attempt leaves goes in the next.
    pub(super) async fn trim_log(self: Arc<Store>, cluster: ClusterId) {
        let mut trimmable = self.trimmable.subscribe();
        while trimmable.changed().await.is_ok() {
            let keep_from = *trimmable.borrow_and_update();
            if let Err(reason) = async { self.patient(cluster)?.trim_log(keep_from).await }.await {
                tracing::warn!(event = "log_untrimmed", "the old part of the shipped log cannot be deleted: {reason}");
            }
        }
    }

    /// An idle ledger writes no waybill, and a roll could not tell that from a log which has stopped.
    pub(super) async fn note_idleness(self: Arc<Store>, cluster: ClusterId) {
        let mut log_end = self.log_end.subscribe();
        while log_end.changed().await.is_ok() {
            let Some(LogEnd { waybill, idle_until: Some(until) }) = *log_end.borrow_and_update() else { continue };
            let note = async {
                self.check_whereabouts(cluster).await?;
                self.archive(cluster)?.note_idle(waybill, until).await
            };
            // Without it a roll only names an earlier time.
            _ = tokio::join!(note, sleep(IDLE_NOTE_INTERVAL));
        }
    }

    /// Tells the node of a lost object, without which no roll would get past it.
    pub(super) async fn check_log(self: Arc<Store>, cluster: ClusterId) {
        let mut log_end = self.log_end.subscribe();
        while log_end.wait_for(Option::is_some).await.is_ok() {
            sleep(FIRST_CHECK_DELAY).await;
            let Some(LogEnd { waybill, .. }) = *log_end.borrow() else { continue };
            let Ok(lost) = async { self.patient(cluster)?.last_hole_in_log(waybill).await }.await else { continue };
            if let Some((waybill, why)) = lost {
                tracing::warn!(
                    event = "log_object_lost",
                    "{why}, so no roll gets past that until the shards are copied afresh"
                );
                self.to_loop.post(Message::Event(Event::Archive(ArchiveResult::LogLacks(waybill))));
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}
