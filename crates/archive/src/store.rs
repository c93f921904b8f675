//! The requests that an archive makes of its folder or bucket.
//!
//! **Invariant:** every answer is the archive's own. "No such object" and an empty list never come from what lies beneath a
//! mount point, and nothing is written there: see [`Folder`]. Nor do they come from a gateway in front of a [`Bucket`].
//!
//! A store is *patient* or *prompt*. A patient one retries throttling and brief errors, for work that one failure would waste. A
//! prompt one soon fails, for a node, which tries again by itself. Time is limited for each request, and not for a task of many.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::{aws::AmazonS3Builder, path::Path};
use tokio::time::{sleep, timeout};

use crate::{
    Error, Location, OWNER,
    bucket::Bucket,
    clock::Shown,
    folder::{Folder, OpenFolder, Pace},
    object::Object,
    timeouts::{REQUEST_TIMEOUT, Timeouts, URGENT_TIMEOUT},
};

/// However well a prompt store's write progresses. A node sizes its files and parts to take half of this at most.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// An upload is late after this time, and that of its bytes at this rate.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(700);
const SLOW_BYTES_PER_SECOND: f64 = 4e6;
/// The deletions that a folder is given at once.
const MAX_DELETIONS: usize = 16;

/// Why an object may be written with no condition. A write can arrive at any time after its sender has given up, and so after a
/// later one. Whatever is none of these must be [created](Store::create), or be a [`Versioned`](crate::notes::Versioned) note.
#[derive(Clone, Copy)]
pub(crate) enum Overwrite {
    /// Every write of this name means the same.
    Same,
    /// The contents say when they were written, and their readers go by that.
    Dated,
    /// A late write puts an earlier value back. A comment says what that costs.
    Unordered,
}

#[derive(Clone)]
pub(crate) struct Store {
    place: Place,
    /// None if it is patient.
    timeouts: Option<Arc<Timeouts>>,
    /// The least time that those give a request.
    min_timeout: Duration,
}

#[derive(Clone)]
enum Place {
    Folder(Folder),
    /// The prompt client, and the patient one.
    Bucket(Arc<[Bucket; 2]>),
}

/// How a prompt store limits a request's time.
#[derive(Clone, Copy)]
enum Limit {
    /// By the [`Timeouts`] of the requests with this method.
    Learnt(&'static str),
    /// By [`WRITE_TIMEOUT`]. An upload that went on in the background would take the link from the next.
    Write,
}

impl Store {
    pub fn folder(folder: Folder) -> Store {
        Store { place: Place::Folder(folder), timeouts: None, min_timeout: REQUEST_TIMEOUT }
    }

    pub fn bucket(s3: AmazonS3Builder, root: &str) -> Result<Store, Error> {
        Bucket::connect(s3, root).map(Store::with_clients)
    }

    pub fn with_clients(clients: [Bucket; 2]) -> Store {
        Store { place: Place::Bucket(clients.into()), timeouts: None, min_timeout: REQUEST_TIMEOUT }
    }

    pub fn prompt(&self) -> Store {
        Store { timeouts: Some(Arc::default()), ..self.clone() }
    }

    pub fn patient(&self) -> Store {
        Store { timeouts: None, ..self.clone() }
    }

    /// For requests that payments wait for. A bucket that is silent then fails soon, so that a leader can give way to another.
    /// A folder keeps its time, since a busy disk is as slow for the other.
    pub fn urgent(&self) -> Store {
        Store { min_timeout: if self.is_bucket() { URGENT_TIMEOUT } else { self.min_timeout }, ..self.clone() }
    }

    pub fn is_bucket(&self) -> bool {
        matches!(self.place, Place::Bucket(_))
    }

    /// This store, which is at `location`, made as prompt or as patient as the one that led to it.
    pub fn like(self, other: &Store, location: &Location) -> Store {
        Store { timeouts: other.timeouts.as_ref().map(|timeouts| timeouts.of_another(location.to_string())), ..self }
    }

    /// A bucket's is the latest in its answers since [`Store::forget_clock`], which costs no request.
    pub async fn read_clock(self) -> Option<Shown> {
        match self.place {
            Place::Folder(folder) => folder.with("", |root, _| root.read_clock()).await.ok()?,
            Place::Bucket(clients) => clients[0].dates.latest(),
        }
    }

    pub fn forget_clock(&self) {
        if let Place::Bucket(clients) = &self.place {
            clients[0].dates.forget();
        }
    }

    /// The object that says whose archive this is. It can be read in anybody's.
    pub async fn owner(&self) -> Result<Option<Bytes>, Error> {
        match self.place.clone() {
            Place::Folder(folder) => {
                self.timed(Limit::Learnt("get"), &OWNER.into(), async move { folder.owner().await }).await
            }
            Place::Bucket(_) => self.get(&OWNER.into()).await,
        }
    }

    /// Creates that object, unless there is one. Returns whether it now has these contents.
    pub async fn claim(&self, owner: Bytes) -> Result<bool, Error> {
        match &self.place {
            Place::Folder(folder) => folder.claim(owner).await,
            Place::Bucket(_) => self.create(&OWNER.into(), owner).await,
        }
    }

    /// The names at the top of a place that has no owner. It fails for a folder that cannot be written.
    pub async fn try_unclaimed(&self) -> Result<Vec<String>, Error> {
        match &self.place {
            Place::Folder(folder) => folder.try_unclaimed().await,
            Place::Bucket(_) => self.names(&Path::default()).await,
        }
    }

    pub async fn sync_copy(&self) -> Result<(), Error> {
        let Place::Folder(folder) = &self.place else { return Ok(()) };
        folder.with("", |root, _| root.sync_copy().map(drop)).await
    }

    /// It takes as long as the copy's disk needs.
    pub async fn adopt_copy(&self) -> Result<(), Error> {
        match &self.place {
            Place::Folder(folder) => folder.with("", |root, _| root.adopt_copy()).await,
            Place::Bucket(_) => Ok(()),
        }
    }

    /// See [`OpenFolder::is_lookalike`].
    pub async fn is_lookalike(&self) -> Result<bool, Error> {
        self.send(Limit::Write, &Path::default(), |root, _| root.is_lookalike(), async |_, _| Ok(false)).await
    }

    /// See [`OpenFolder::is_unchecked`].
    pub async fn is_unchecked(&self) -> Result<bool, Error> {
        self.send(Limit::Write, &Path::default(), |root, _| root.is_unchecked(), async |_, _| Ok(false)).await
    }

    /// Marks a folder of an earlier version, so that its copies can be told from it.
    pub async fn mark(&self) -> Result<(), Error> {
        self.send(Limit::Write, &Path::default(), |root, _| root.mark(), async |_, _| Ok(())).await
    }

    pub async fn get(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        self.send(Limit::Learnt("get"), path, OpenFolder::read, async |bucket, path| bucket.get(&path).await).await
    }

    /// For an object that the caller will rely on to outlast a power cut.
    pub async fn get_durable(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        let Some(contents) = self.get(path).await? else { return Ok(None) };
        self.sync(path).await.map(|()| Some(contents))
    }

    /// Makes an object durable that was only found, or the names under a prefix. A folder shows a name before its writer has
    /// synced it, and the writer may never do so. A bucket shows only what is durable.
    pub async fn sync(&self, path: &Path) -> Result<(), Error> {
        self.send(Limit::Write, path, OpenFolder::sync, async |_, _| Ok(())).await
    }

    /// It gives fewer bytes if the object ends within the range.
    pub async fn get_range(&self, path: &Path, Range { start, end }: Range<u64>) -> Result<Option<Bytes>, Error> {
        let of_bucket = async move |bucket: Bucket, path| bucket.get_range(&path, start..end).await;
        self.send(Limit::Learnt("get"), path, move |root, path| root.read_range(path, start..end), of_bucket).await
    }

    pub async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        self.send(Limit::Learnt("size"), path, OpenFolder::size, async |bucket, path| bucket.size(&path).await).await
    }

    /// Whether the object now has these contents. One that exists is never replaced.
    pub async fn create(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.create_at(Pace::AtOnce, path, contents).await
    }

    pub async fn create_at(&self, pace: Pace, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.create_within(Limit::Write, path, contents, move |root, path, it| root.create(path, it, pace)).await
    }

    /// Creates a small object, and is given up as soon as a read would be.
    pub async fn probe(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.create_within(Limit::Learnt("create"), path, contents, |root, path, it| {
            root.create(path, it, Pace::AtOnce)
        })
        .await
    }

    /// As [`Store::probe`], under a prefix where an object has been created before. See [`OpenFolder::create_another`].
    pub async fn probe_again(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.create_within(Limit::Learnt("create"), path, contents, OpenFolder::create_another).await
    }

    async fn create_within(
        &self,
        limit: Limit,
        path: &Path,
        contents: Bytes,
        in_folder: impl FnOnce(&OpenFolder, &str, &[u8]) -> std::io::Result<bool> + Send + 'static,
    ) -> Result<bool, Error> {
        let copy = contents.clone();
        let of_bucket = |bucket: Bucket, path| async move {
            let is_ours = bucket.create(&path, copy.clone()).await?;
            // Whoever depends on what a probe writes confirms it by a listing.
            if is_ours && matches!(limit, Limit::Write) {
                bucket.confirm(&path, copy.len() as u64).await?;
            }
            Ok(is_ours)
        };
        let of_folder = move |root: &OpenFolder, path: &str| {
            root.admit_write(path)?;
            in_folder(root, path, &contents)
        };
        self.send(limit, path, of_folder, of_bucket).await
    }

    pub async fn replace(&self, _: Overwrite, path: &Path, contents: Bytes) -> Result<(), Error> {
        let copy = contents.clone();
        let of_bucket = |bucket: Bucket, path| async move { bucket.replace(&path, copy).await };
        self.send(Limit::Write, path, move |root, path| root.replace(path, &contents), of_bucket).await
    }

    pub async fn replace_insistently(&self, why: Overwrite, path: &Path, contents: Bytes) -> Result<(), Error> {
        self.insist(contents.len(), || self.replace(why, path, contents.clone())).await
    }

    pub async fn create_insistently(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.insist(contents.len(), || self.create(path, contents.clone())).await
    }

    /// A request on a connection that has fallen silent is given up only after 30 seconds, so a bucket is sent another write beside
    /// it, and then a third.
    async fn insist<T, F: Future<Output = Result<T, Error>>>(
        &self,
        bytes: usize,
        write: impl Fn() -> F,
    ) -> Result<T, Error> {
        let delay = MIN_RESEND_DELAY + Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND);
        let after = async |delay| {
            sleep(delay).await;
            write().await
        };
        tokio::select! {
            biased;
            result = write() => result,
            Ok(written) = after(delay), if self.is_bucket() => Ok(written),
            Ok(written) = after(3 * delay), if self.is_bucket() => Ok(written),
        }
    }

    pub async fn delete(&self, path: &Path) -> Result<(), Error> {
        self.send(Limit::Write, path, OpenFolder::delete, async |bucket, path| bucket.delete(&path).await).await
    }

    /// Deletes several at once, in any order.
    pub async fn delete_all(&self, paths: Vec<Path>) -> Result<(), Error> {
        if self.is_bucket() && !paths.is_empty() {
            let of_bucket = async |bucket: Bucket, _| bucket.delete_all(paths).await;
            return self.send(Limit::Write, &Path::default(), |_, _| unreachable!("it is a bucket"), of_bucket).await;
        }
        let deletions = stream::iter(paths).map(|path| async move { self.delete(&path).await });
        deletions.buffer_unordered(MAX_DELETIONS).try_collect().await
    }

    /// The names of the objects and folders that are directly under a prefix.
    pub async fn names(&self, prefix: &Path) -> Result<Vec<String>, Error> {
        self.send(Limit::Learnt("names"), prefix, OpenFolder::names, async |bucket, path| bucket.names(&path).await)
            .await
    }

    /// Whether no copying has made it. None for a bucket, or a folder that is not marked.
    pub async fn is_original(&self) -> Result<Option<bool>, Error> {
        let Place::Folder(folder) = &self.place else { return Ok(None) };
        folder.with("", |root, _| root.is_original()).await
    }

    /// Whether a folder keeps an object from having this name. A bucket has none.
    pub async fn is_folder(&self, path: &Path) -> Result<bool, Error> {
        self.send(Limit::Write, path, OpenFolder::is_folder, async |_, _| Ok(false)).await
    }

    /// The objects under a prefix, at any depth.
    pub async fn objects(&self, prefix: &Path) -> Result<Vec<Object>, Error> {
        self.send(Limit::Learnt("list"), prefix, OpenFolder::objects, async |bucket, path| bucket.list(&path).await)
            .await
    }

    /// The objects of one folder whose names lie strictly between these two. A bucket lists few others to find them.
    pub async fn between(&self, folder: &Path, names: Range<String>) -> Result<Vec<Object>, Error> {
        let paths = Path::from(format!("{folder}/{}", names.start))..Path::from(format!("{folder}/{}", names.end));
        let of_bucket = |bucket: Bucket, folder| async move { bucket.between(&folder, paths).await };
        let of_folder = move |root: &OpenFolder, path: &str| {
            root.objects_named(path, |name| *names.start < *name && *name < *names.end)
        };
        self.send(Limit::Learnt("between"), folder, of_folder, of_bucket).await
    }

    /// The first object under a prefix, in the order of their paths, of which `parse` understands the rest of the path.
    pub async fn first<T: Send + 'static>(
        &self,
        prefix: &Path,
        parse: fn(&str) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        Ok(self.leading(prefix, 1, parse).await?.pop())
    }

    /// The first `count` such objects.
    pub async fn leading<T: Send + 'static>(
        &self,
        prefix: &Path,
        count: usize,
        parse: fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        let of_bucket = move |bucket: Bucket, path| async move { bucket.leading(&path, count, parse).await };
        self.send(Limit::Learnt("first"), prefix, move |root, path| root.leading(path, "", count, parse), of_bucket)
            .await
    }

    async fn send<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        limit: Limit,
        path: &Path,
        of_folder: impl FnOnce(&OpenFolder, &str) -> std::io::Result<T> + Send + 'static,
        of_bucket: impl FnOnce(Bucket, Path) -> F,
    ) -> Result<T, Error> {
        let request = match (self.place.clone(), path.clone()) {
            (Place::Folder(folder), path) => async move { folder.with(path, of_folder).await }.boxed(),
            (Place::Bucket(clients), path) => {
                let [prompt, patient] = &*clients;
                of_bucket(if self.timeouts.is_some() { prompt } else { patient }.clone(), path).boxed()
            }
        };
        self.timed(limit, path, request).await
    }

    async fn timed<T: 'static>(
        &self,
        limit: Limit,
        path: &Path,
        request: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        match (&self.timeouts, limit) {
            (None, _) => request.await,
            (Some(_), Limit::Write) => {
                timeout(WRITE_TIMEOUT, request).await.unwrap_or(Err(Error::TimedOut(WRITE_TIMEOUT)))
            }
            (Some(timeouts), Limit::Learnt(method)) => {
                let area = path.as_ref().split('/').next().unwrap_or_default();
                timeouts.limit((method, area.into()), self.min_timeout, request).await
            }
        }
    }
}
