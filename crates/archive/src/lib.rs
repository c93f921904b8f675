//! The archive: immutable Parquet files of history, in a folder or an S3 bucket. It knows nothing of shards, and
//! does not decide which files count: committed state does, by naming them.
//!
//! **Invariant:** a write that returns `Ok` is durable where every node of the cluster reads, and a read gives
//! exactly the rows that were written or fails. It never gives fewer, for "no such row" is an answer about money.

mod activity;
mod authorities;
mod backups;
mod bucket;
mod clock;
mod columns;
mod completeness;
mod cuts;
mod error;
mod fees;
mod fence;
mod file;
mod filter;
mod fingerprints;
mod fitness;
mod folder;
mod founding;
mod gateway;
mod hedging;
mod index;
mod late_revocations;
mod leaps;
mod lineage;
mod listings;
mod location;
mod lookout;
mod lost_fence;
mod marks;
mod mirror;
mod missing;
mod moves;
mod notes;
mod object;
mod orders;
mod origin;
mod packs;
mod pages;
mod reader;
mod rebuilds;
mod reel;
mod remade;
mod revocations;
mod rules;
mod scan;
mod sealed;
mod search;
mod second;
mod shipped;
mod signs_of_life;
#[cfg(test)]
mod simulation;
mod standby;
mod store;
mod succession;
mod suspension;
mod timeouts;
mod upkeep;
mod vacancy;
mod variables;

use std::{
    ffi::OsString,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use chrono::{DateTime, NaiveDate, NaiveTime};
use ledger::{Contents, Day, Excerpt, FileId, Timestamp, Wanted};
use object_store::path::Path;
use tokio::sync::OnceCell;

pub use crate::{error::Error, folder::make_folder, location::Location, store::WRITE_TIMEOUT};
use crate::{
    lineage::{Ancestors, REPLACED_BY},
    marks::Marks,
    reader::Reader,
    store::Store,
};
pub use completeness::KnownFiles;
pub use fence::{Fence, FenceChange, FenceState};
pub use index::VERSION;
pub use listings::LISTING_TIMEOUT;
pub use lookout::{Bearings, Lookout, Verdict};
pub use mirror::{Mirror, Step};
pub use orders::Orders;
pub use reader::limit_cache;
pub use search::is_index_unbegun;
pub use second::SecondPlace;
pub use shipped::LOG_BLOCK;
pub use signs_of_life::{LogCover, MAX_UNCOVERED, SignOfLife};
pub use standby::{HeldCut, LooseEnd, Promotion, StandbyOrder, StandbyReport, StandbyStage};
pub use succession::{FencePlan, Succession};

/// Holds the id of the cluster that the archive belongs to.
const OWNER: &str = "cluster";
/// Analysts read this folder as one Parquet dataset.
const HISTORY: &str = "history/";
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
    marks: Marks,
    turns: search::Turns,
    upkeep: upkeep::Turns,
    inherited_days: OnceCell<String>,
    /// The archives whose fences [led here](Archive::current).
    predecessors: Vec<Location>,
}

impl Archive {
    /// Sends nothing, so a node can start while the store is down. Its requests soon fail, since a node tries again by itself.
    pub fn new(location: Location, cluster: u64) -> Result<Archive, Error> {
        Archive::with_variables(location, cluster, environment())
    }

    /// The same, but it makes no folder.
    pub fn existing(location: Location, cluster: u64) -> Result<Archive, Error> {
        Ok(Archive::connect(location, cluster, environment())?.through(Store::prompt))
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
        Ok(Archive::connect(location, cluster, Vec::from_iter(variables))?.through(Store::prompt))
    }

    /// The same archive, for work that one failure would waste. Its requests outlast throttling and brief errors, as do those of
    /// an archive that was [opened](Archive::open). In a folder that hangs they never end.
    pub fn patient(&self) -> Archive {
        self.through(Store::patient)
    }

    fn through(&self, change: fn(&Store) -> Store) -> Archive {
        Archive::in_store(change(&self.store), self.location.clone(), self.cluster, self.variables.clone())
    }

    fn connect(location: Location, cluster: u64, variables: Vec<(String, String)>) -> Result<Archive, Error> {
        let store = location.connect(Some(cluster), &variables)?;
        Ok(Archive::in_store(store, location, cluster, variables))
    }

    fn in_store(store: Store, location: Location, cluster: u64, variables: Vec<(String, String)>) -> Archive {
        let owner = format!("{cluster:016x}\n").into();
        let reader = Reader::new(store.clone(), Ancestors::new(variables.clone()));
        Archive {
            reader,
            marks: Marks::default(),
            turns: search::Turns::default(),
            upkeep: upkeep::Turns::default(),
            store,
            location,
            variables,
            cluster,
            owner,
            inherited_days: OnceCell::new(),
            predecessors: Vec::new(),
        }
    }

    /// The id of the cluster that it belongs to.
    pub fn cluster(&self) -> u64 {
        self.cluster
    }

    /// Marks the archive as this cluster's. Only founding does this, so that a node with a folder of its own
    /// finds no mark there.
    pub async fn claim(&self) -> Result<(), Error> {
        let is_claimed = self.is_claimed().await?;
        self.check_store().await?;
        if is_claimed { Ok(()) } else { self.write_claim().await }
    }

    /// It fails if the claim is another cluster's, or is fenced.
    async fn is_claimed(&self) -> Result<bool, Error> {
        match self.verify().await {
            Err(Error::NotShared(_)) => Ok(false),
            claimed => claimed.map(|()| true),
        }
    }

    async fn write_claim(&self) -> Result<(), Error> {
        let is_ours = self.store.claim(self.owner.clone()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// Makes a copy of the archive's folder durable, and lets nodes use it as the archive from now on.
    pub async fn adopt_copy(&self) -> Result<(), Error> {
        self.store.adopt_copy().await
    }

    /// Makes a copy of the archive's folder durable, and leaves it a copy.
    pub async fn sync_copy(&self) -> Result<(), Error> {
        self.store.sync_copy().await
    }

    /// Checks that this is the archive which the cluster's founder claimed, and that it has not been fenced.
    pub async fn verify(&self) -> Result<(), Error> {
        self.verify_through(&self.store).await
    }

    async fn verify_through(&self, store: &Store) -> Result<(), Error> {
        match store.owner().await? {
            Some(owner) if owner == self.owner => Ok(()),
            Some(owner) if owner.starts_with(&[&self.owner, REPLACED_BY.as_bytes()].concat()) => {
                Err(Error::Fenced(self.location.clone()))
            }
            Some(_) => Err(Error::Foreign(self.location.clone())),
            None => Err(Error::NotShared(self.location.clone())),
        }
    }

    /// Checks that a file could be written, as a store that is full, read-only or cannot be listed passes
    /// [`Archive::verify`]. It leaves two small objects, which nothing reads. The one under `history/` is empty and has a name that
    /// begins with an underscore, since each reader of Parquet passes over one such kind of file.
    pub async fn probe(&self, name: u64) -> Result<(), Error> {
        self.verify().await?;
        let (marks, full, empty) =
            ("marks/probe".into(), probe_path(name), format!("{HISTORY}probes/_{name:016x}").into());
        let (listed, full, empty) = tokio::join!(
            self.store.first(&marks, |_| Some(())),
            self.store.probe(&full, vec![0; PROBE_BYTES].into()),
            self.store.probe(&empty, Bytes::new()),
        );
        listed.and(full).and(empty).map(drop)
    }

    /// Deletes the probes of programs of formats 1 to 3, which readers of Parquet take for damaged files.
    pub async fn tidy_history(&self) -> Result<(), Error> {
        self.verify().await?;
        let probes = self.store.objects(&format!("{HISTORY}probes").into()).await?;
        self.store.delete_all(probes.into_iter().filter(|probe| probe.size > 0).map(|probe| probe.path).collect()).await
    }

    /// Writes a new file, and gives its size. It is safe to repeat with the same contents.
    pub async fn write(&self, id: FileId, contents: Contents) -> Result<u64, Error> {
        let encode = move || {
            let terms = search::Terms::of(contents.rows().map(|row| &row.record)).map(|terms| terms.seal(id));
            (file::encode(id, contents), terms)
        };
        let (contents, terms) = compute(encode).await;
        let size = contents.len() as u64;
        self.verify().await?;
        let is_ours = !self.inherits(id).await? && self.store.create(&path(id), contents).await?;
        if let Some(terms) = terms.filter(|_| is_ours) {
            self.note_terms(id, terms).await?;
        }
        is_ours.then_some(size).ok_or(Error::Taken(id))
    }

    /// Writes several files side by side. It fails if any of them does.
    pub async fn write_all(&self, files: Vec<(FileId, Contents)>) -> Result<(), Error> {
        let writes = files.into_iter().map(|(id, contents)| self.write(id, contents));
        futures_util::future::join_all(writes).await.into_iter().try_for_each(|written| written.map(drop))
    }

    /// However big the file, this fetches only its index, a filter and a row group or two, unless they are cached.
    /// It decodes rows on the caller's thread, for some hundreds of microseconds at most.
    pub async fn read(&self, id: FileId, wanted: Wanted) -> Result<Excerpt, Error> {
        self.reader.read(id, wanted).await
    }

    /// Fails unless the file is here or in an ancestor, and can be read. It asks the store, whatever is cached.
    pub async fn find(&self, id: FileId) -> Result<(), Error> {
        // A store gives the size of an object in a cold storage class, and none of its bytes.
        self.reader.read_range(id, 0..1).await.map(drop)
    }

    /// Reads several parts at once, and gives them in the same order. It fails if any of them does.
    pub async fn read_all(&self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Excerpt>, Error> {
        self.reader.read_all(parts).await
    }

    /// Whether look-ups of refunds have gone through forks that have no summary yet.
    pub fn lacks_summaries(&self) -> bool {
        self.reader.lacks_summaries()
    }

    /// Stores those summaries, so that later look-ups need not.
    pub async fn summarise(&self) -> Result<(), Error> {
        self.reader.summarise().await
    }
}

/// The cluster that the object [`OWNER`] names, whether or not it has been fenced since.
fn owner_in(object: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(object).ok()?.lines().next()?, 16).ok()
}

/// Where a file is until it is [packed](packs).
fn path(id: FileId) -> Path {
    format!("{}/{id}.parquet", folder_of(id.day())).into()
}

/// It is named as Hive names a partition, so that a query for one day opens no other.
fn folder_of(day: Day) -> String {
    let midnight = DateTime::from_timestamp_millis(day.start().0 as i64).expect("a file's day has no date");
    format!("{HISTORY}date={}", midnight.date_naive())
}

/// The day whose folder has this name.
fn day_named(name: &str) -> Option<Day> {
    let date: NaiveDate = name.strip_prefix("date=")?.parse().ok()?;
    Some(Day::of(Timestamp(date.and_time(NaiveTime::MIN).and_utc().timestamp_millis().try_into().ok()?)))
}

/// The file that has this name in its day's folder.
fn loose_named(name: &str) -> Option<FileId> {
    file_named(name.strip_suffix(".parquet")?)
}

/// The file whose id is displayed so.
fn file_named(name: &str) -> Option<FileId> {
    u64::from_str_radix(name, 16).ok()?.try_into().ok().map(FileId)
}

fn probe_path(name: u64) -> Path {
    format!("probes/{name:016x}").into()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it held this lock")
}

fn environment() -> Vec<(String, String)> {
    let text = |(name, value): (OsString, OsString)| name.into_string().ok().zip(value.into_string().ok());
    std::env::vars_os().filter_map(text).collect()
}

/// Keeps compression, and waiting for a disk, off the threads that move bytes.
async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    #[cfg(test)]
    if simulation::store::is_simulated() {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        // The runtime is shutting down, and is about to drop this task too.
        Err(error) if error.is_cancelled() => std::future::pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    }
}
