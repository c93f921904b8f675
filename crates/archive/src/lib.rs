//! The archive: immutable Parquet files of history, in a folder or an S3 bucket. It knows nothing of shards, and
//! does not decide which files count: committed state does, by naming them.
//!
//! **Invariant:** a write that returns `Ok` is durable where every node of the cluster reads, and a read gives
//! exactly the rows that were written or fails. It never gives fewer, for "no such row" is an answer about money.

mod activity;
mod backups;
mod columns;
mod completeness;
mod error;
mod fees;
mod fence;
mod file;
mod filter;
mod folder;
mod gateway;
mod index;
mod lineage;
mod location;
mod marks;
mod reader;
mod revocations;
mod scan;
mod store;

use std::ffi::OsString;

use bytes::Bytes;
use chrono::DateTime;
use ledger::{Contents, Excerpt, FileId, Wanted};
use object_store::path::Path;
use tokio::sync::OnceCell;

pub use crate::{completeness::Scrutiny, error::Error, folder::make_folder, location::Location};
use crate::{
    lineage::{Ancestors, REPLACED_BY},
    reader::Reader,
    store::Store,
};
pub use fence::{Fence, FenceState};
pub use index::VERSION;

/// Holds the id of the cluster that the archive belongs to.
const OWNER: &str = "cluster";
/// More than a packet holds, so that a path which drops full packets (an MTU black hole) fails a probe as it does a file.
const PROBE_BYTES: usize = 4 << 10;

/// One cluster's archive.
pub struct Archive {
    store: Store,
    location: Location,
    variables: Vec<(String, String)>,
    cluster: u64,
    owner: Bytes,
    reader: Reader,
    inherited_days: OnceCell<String>,
    /// The archives whose fences [led here](Archive::current).
    predecessors: Vec<Location>,
}

impl Archive {
    /// Sends nothing, so a node can start while the store is down.
    pub fn new(location: Location, cluster: u64) -> Result<Archive, Error> {
        Archive::with_variables(location, cluster, environment())
    }

    /// Takes the `AWS_*` variables from the caller, not from the environment.
    pub fn with_variables(
        location: Location,
        cluster: u64,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Archive, Error> {
        if let Location::Folder(folder) = &location {
            make_folder(folder)?;
        }
        Archive::connect(location, cluster, Vec::from_iter(variables))
    }

    fn connect(location: Location, cluster: u64, variables: Vec<(String, String)>) -> Result<Archive, Error> {
        let (store, owner) = (location.connect(Some(cluster), variables.clone())?, format!("{cluster:016x}\n").into());
        let reader = Reader::new(store.clone(), Ancestors::new(variables.clone()));
        Ok(Archive {
            reader,
            store,
            location,
            variables,
            cluster,
            owner,
            inherited_days: OnceCell::new(),
            predecessors: Vec::new(),
        })
    }

    /// The id of the cluster that it belongs to.
    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    /// Marks the archive as this cluster's. Only founding does this, so that a node with a folder of its own
    /// finds no mark there.
    pub async fn claim(&self) -> Result<(), Error> {
        match self.verify().await {
            Err(Error::NotShared(_)) => self.check_conditional_writes().await?,
            claimed => return claimed,
        }
        let is_ours = self.store.claim(self.owner.clone()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// Some servers ignore the condition of a write. On those a file, a claim or a fence could replace another.
    async fn check_conditional_writes(&self) -> Result<(), Error> {
        if let Location::Bucket { .. } = self.location {
            let path = probe_path(self.cluster);
            self.store.create(&path, self.owner.clone()).await?;
            if self.store.create(&path, "a second write".into()).await? {
                return Err(Error::Overwrites(self.location.clone()));
            }
        }
        Ok(())
    }

    /// Checks that this is the archive which the cluster's founder claimed, and that it has not been fenced.
    pub async fn verify(&self) -> Result<(), Error> {
        match self.store.owner().await? {
            Some(owner) if owner == self.owner => Ok(()),
            Some(owner) if owner.starts_with(&[&self.owner, REPLACED_BY.as_bytes()].concat()) => {
                Err(Error::Fenced(self.location.clone()))
            }
            Some(_) => Err(Error::Foreign(self.location.clone())),
            None => Err(Error::NotShared(self.location.clone())),
        }
    }

    /// Checks that a file could be written, as a store that is full, read-only or cannot be listed passes
    /// [`Archive::verify`]. It leaves one small object, under `history/probes/`, which nothing reads.
    pub async fn probe(&self, name: u64) -> Result<(), Error> {
        self.marks().await?;
        self.store.create(&probe_path(name), vec![0; PROBE_BYTES].into()).await?;
        Ok(())
    }

    /// Writes a new file, and gives its size. It is safe to repeat with the same contents.
    pub async fn write(&self, id: FileId, contents: Contents) -> Result<u64, Error> {
        let contents = compute(move || file::encode(id, contents)).await;
        let size = contents.len() as u64;
        self.verify().await?;
        let is_ours = !self.inherits(id).await? && self.store.create(&path(id), contents).await?;
        is_ours.then_some(size).ok_or(Error::Taken(id))
    }

    /// However big the file, this fetches only its index, a filter and a row group or two, unless they are cached.
    /// It decodes rows on the caller's thread, for some hundreds of microseconds at most.
    pub async fn read(&self, id: FileId, wanted: Wanted) -> Result<Excerpt, Error> {
        self.reader.read(id, wanted).await
    }

    /// Reads several parts at once, and gives them in the same order. It fails if any of them does.
    pub async fn read_all(&self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Excerpt>, Error> {
        self.reader.read_all(parts).await
    }
}

/// The cluster that the object [`OWNER`] names, whether or not it has been fenced since.
fn owner_in(object: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(object).ok()?.lines().next()?, 16).ok()
}

/// In a folder for each day, named as Hive names a partition, so that a query for one day opens no other.
fn path(id: FileId) -> Path {
    let midnight = DateTime::from_timestamp_millis(id.day().start().0 as i64).expect("a file's day has no date");
    format!("history/date={}/{id}.parquet", midnight.date_naive()).into()
}

fn probe_path(name: u64) -> Path {
    format!("history/probes/{name:016x}").into()
}

fn environment() -> Vec<(String, String)> {
    let text = |(name, value): (OsString, OsString)| name.into_string().ok().zip(value.into_string().ok());
    std::env::vars_os().filter_map(text).collect()
}

/// Keeps compression, and waiting for a disk, off the threads that move bytes.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The runtime is shutting down, and is about to drop this task too.
        Err(error) if error.is_cancelled() => std::future::pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
