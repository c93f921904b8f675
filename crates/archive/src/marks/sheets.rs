//! A *sheet* is one object with the latest marks of the idle shards that a process leads, so that they share one write
//! (group commit). Readers find it by the mark in the tree that each of those shards stored first.
//!
//! **Invariant:** only the process that named a sheet writes it, one write at a time, and never after a write that failed, which
//! could yet land on top of the next.

use std::{collections::BTreeMap, sync::Mutex, time::Duration};

use ledger::{ArchiveMark, Prefix};
use object_store::path::Path;

use crate::{Archive, Error, lock, sealed, store::Store};

/// How long a mark waits for others. A node's leaders hear of a round together, and commit their marks within this time.
const LINGER: Duration = Duration::from_millis(200);
/// A versioned bucket keeps each write as a version, and some servers read all of an object's versions at every request.
const MAX_WRITES: u32 = 256;

type Numbers = BTreeMap<Prefix, u64>;

pub struct Sheet {
    pub id: u64,
    wanted: Mutex<Numbers>,
    stored: tokio::sync::Mutex<Stored>,
}

struct Stored {
    numbers: Numbers,
    writes_left: u32,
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
            let Some(writes_left) = std::mem::take(&mut stored.writes_left).checked_sub(1) else { return Ok(false) };
            archive.verify().await?;
            let (path, numbers) = (path(self.id), lock(&self.wanted).clone());
            archive.store.replace(&path, sealed::seal(&path, &numbers)).await?;
            *stored = Stored { numbers, writes_left };
        }
        Ok(true)
    }
}

/// A sheet is named before its first write, so it may not exist.
pub async fn read(store: &Store, id: u64) -> Result<Vec<ArchiveMark>, Error> {
    let path = path(id);
    let Some(contents) = store.get(&path).await? else { return Ok(Vec::new()) };
    let numbers: Numbers = sealed::unseal(&path, &contents).map_err(Error::Unreachable)?;
    Ok(numbers.into_iter().map(|(prefix, number)| ArchiveMark { prefix, number }).collect())
}

fn path(id: u64) -> Path {
    format!("marks/sheets/{id:016x}").into()
}
