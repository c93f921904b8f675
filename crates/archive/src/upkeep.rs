//! Keeps the number of objects from following the ledger's age. Each shard's leader does its own share, and nothing waits for it.

use std::{
    collections::BTreeMap,
    sync::{Mutex, atomic::Ordering},
    time::Duration,
};

use ledger::{Prefix, Timestamp};
use tokio::time::Instant;

use crate::{Archive, Error, lock};

/// A shard stores some 360 marks in this time.
const INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) struct Turns {
    /// When each prefix last began one, of those that this process has lately led.
    began: Mutex<BTreeMap<Prefix, Instant>>,
    /// A process packs for one shard at a time, which bounds its memory.
    packing: tokio::sync::Mutex<()>,
    /// A packer holds about twice this, which is as much as the cache.
    pub pack_bytes: u64,
}

impl Default for Turns {
    fn default() -> Turns {
        let pack_bytes = crate::reader::CACHE_BYTES.load(Ordering::Relaxed) / 2;
        Turns { began: Mutex::default(), packing: Default::default(), pack_bytes }
    }
}

impl Archive {
    /// Deletes these keys' superseded marks, and packs their share of old files, unless that was done lately. The leader calls it
    /// with each of its writes. `now` is the cluster's date: by one fast clock, today's files would go.
    pub async fn keep_up(&self, keys: Prefix, now: Timestamp) -> Result<(), Error> {
        {
            let mut began = lock(&self.upkeep.began);
            began.retain(|_, at| at.elapsed() < INTERVAL);
            if began.contains_key(&keys) {
                return Ok(());
            }
            began.insert(keys, Instant::now());
        }
        let trimmed = self.trim_marks(keys).await;
        let _turn = self.upkeep.packing.lock().await;
        self.pack_history(keys, now).await.and(trimmed)
    }
}
