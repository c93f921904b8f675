//! A *sheet* holds the latest marks of the idle shards that a process leads, so that they share one write
//! (group commit). Readers find it by the mark in the tree that each of those shards stored first.
//!
//! **Invariant:** each write is a new object, which has every mark of those before it and is listed ahead of them. So a write that
//! lands late, or twice, hides nothing.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use ledger::{ArchiveMark, Prefix};
use object_store::path::Path;

use crate::{Archive, Error, lock, sealed, store::Store};

/// How long a mark waits for others. A node's leaders hear of a round together, and commit their marks within this time.
const LINGER: Duration = Duration::from_millis(200);
/// A new sheet keeps the folder small, and leaves out the shards that the process has stopped leading.
const MAX_WRITES: u8 = u8::MAX;
/// The writes that a full sheet keeps. A reader may have listed the one before the newest.
const KEPT: usize = 2;

type Numbers = BTreeMap<Prefix, u64>;

pub struct Sheet {
    pub id: u64,
    wanted: Mutex<Numbers>,
    stored: tokio::sync::Mutex<Stored>,
}

struct Stored {
    numbers: Numbers,
    writes_left: u8,
}

impl Default for Sheet {
    fn default() -> Sheet {
        let stored = Stored { numbers: Numbers::new(), writes_left: MAX_WRITES };
        Sheet { id: rand::random(), wanted: Mutex::default(), stored: stored.into() }
    }
}

impl Sheet {
    /// Returns whether the mark is stored. If not, this sheet takes no more.
    pub async fn put(&self, archive: &Archive, ArchiveMark { prefix, number }: ArchiveMark) -> Result<bool, Error> {
        lock(&self.wanted).entry(prefix).and_modify(|wanted| *wanted = number.max(*wanted)).or_insert(number);
        tokio::time::sleep(LINGER).await;
        let mut stored = self.stored.lock().await;
        if stored.numbers.get(&prefix) < Some(&number) {
            let Some(writes_left) = stored.writes_left.checked_sub(1) else { return Ok(false) };
            // A write that fails may yet take its name.
            stored.writes_left = writes_left;
            archive.verify().await?;
            let (path, numbers) = (path(self.id, writes_left), lock(&self.wanted).clone());
            archive.store.create(&path, sealed::seal(&path, &numbers)).await?;
            stored.numbers = numbers;
        }
        Ok(true)
    }
}

/// A sheet is named before its first write, so it may not exist.
pub async fn read(store: &Store, id: u64) -> Result<Vec<ArchiveMark>, Error> {
    let newest = store.first(&folder(id).into(), parse).await?;
    let Some(path) = newest.map(|writes_left| path(id, writes_left)) else { return Ok(Vec::new()) };
    let contents =
        store.get(&path).await?.ok_or_else(|| Error::Unreachable(format!("{path} is listed but missing")))?;
    let numbers: Numbers = sealed::unseal(&path, &contents).map_err(Error::Unreachable)?;
    Ok(numbers.into_iter().map(|(prefix, number)| ArchiveMark { prefix, number }).collect())
}

/// Deletes the writes of a full sheet that later ones have superseded.
pub async fn trim(store: &Store, id: u64) -> Result<(), Error> {
    let writes = store.leading(&folder(id).into(), MAX_WRITES.into(), parse).await?;
    store.delete_all(writes.into_iter().skip(KEPT).map(|writes_left| path(id, writes_left)).collect()).await
}

fn parse(name: &str) -> Option<u8> {
    u8::from_str_radix(name, 16).ok()
}

fn folder(id: u64) -> String {
    format!("marks/sheets/{id:016x}")
}

fn path(id: u64, writes_left: u8) -> Path {
    format!("{}/{writes_left:02x}", folder(id)).into()
}
