//! Buckets in memory that are slow, fail, hang and lose answers, all by one seed.
//!
//! **Invariant:** a request takes effect at one moment or never. That moment may come after its caller has crashed or given up.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fmt,
    future::pending,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore},
    memory::InMemory,
    path::Path,
    prefix::PrefixStore,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::{sync::Notify, time::sleep};

use crate::{Location, bucket::Bucket, store::Store};

pub struct Cloud {
    objects: Arc<InMemory>,
    pub rng: SmallRng,
    /// The share of requests that meet each kind of fault.
    pub faults: f64,
    /// What each request takes beyond its usual time.
    pub delay: Duration,
    /// The buckets that answer nothing.
    pub hung: BTreeSet<String>,
    /// The buckets that answer nothing to the nodes of a cluster, or with 0, to everybody else.
    pub cut_off: BTreeSet<(u64, String)>,
    pub requests: u64,
    /// How often each name has been written in each bucket.
    pub writes: BTreeMap<(String, Path), u64>,
    /// A bucket refuses a name that has been written so often.
    pub max_versions: u64,
    /// The writes that are still on their way, though their senders have been [killed](killed_at).
    late: Vec<(Contents, Path, PutPayload, PutOptions)>,
}

tokio::task_local! {
    /// The cluster of the node that is looking at its fence.
    pub static NODE_OF: u64;
    /// How many more writes a command makes, and what kills it at the next.
    static DOOM: (Cell<u64>, Rc<Notify>);
}

thread_local! {
    static CLOUD: RefCell<Option<Cloud>> = const { RefCell::new(None) };
}

/// From now on, every bucket that this thread connects to is simulated.
pub fn begin(seed: u64) {
    let rng = SmallRng::seed_from_u64(seed);
    let (objects, hung, cut_off, writes, late) = Default::default();
    CLOUD.set(Some(Cloud {
        objects,
        rng,
        faults: 0.0,
        delay: Duration::ZERO,
        hung,
        cut_off,
        requests: 0,
        writes,
        max_versions: u64::MAX,
        late,
    }));
}

/// Kills a command as it sends the write that follows so many others. That one [arrives late](deliver_late_writes). None if it was killed.
pub async fn killed_at<T>(writes: u64, command: impl Future<Output = T>) -> Option<T> {
    let kill = Rc::new(Notify::new());
    tokio::select! {
        biased;
        () = kill.notified() => None,
        result = DOOM.scope((Cell::new(writes), kill.clone()), command) => Some(result),
    }
}

pub async fn deliver_late_writes() {
    for (bucket, path, payload, options) in cloud(|it| std::mem::take(&mut it.late)) {
        _ = bucket.put_opts(&path, payload, options).await;
    }
}

pub fn is_simulated() -> bool {
    CLOUD.with_borrow(Option::is_some)
}

pub fn cloud<T>(act: impl FnOnce(&mut Cloud) -> T) -> T {
    CLOUD.with_borrow_mut(|cloud| act(cloud.as_mut().expect("no simulation has begun")))
}

pub fn connect(location: &Location) -> Option<Store> {
    let Location::Bucket { bucket, .. } = location else { return None };
    let server = Arc::new(is_simulated().then(|| Server(bucket.clone()))?);
    let client = Bucket { objects: server.clone(), pages: server, root: "".into(), dates: Default::default() };
    Some(Store::with_clients([client.clone(), client]))
}

/// Makes a copy of a bucket as it is now.
pub async fn copy(from: &str, to: &str) -> Result<()> {
    let [from, to] = [from, to].map(contents);
    for object in from.list(None).try_collect::<Vec<_>>().await? {
        to.put(&object.location, from.get(&object.location).await?.bytes().await?.into()).await?;
    }
    Ok(())
}

type Contents = PrefixStore<Arc<InMemory>>;

fn contents(bucket: &str) -> Contents {
    PrefixStore::new(cloud(|it| it.objects.clone()), bucket)
}

#[derive(Clone, Debug)]
struct Server(String);

impl Server {
    fn serve<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static, R: FnOnce(Contents) -> F>(
        &self,
        request: R,
    ) -> impl Future<Output = Result<T>> + use<T, F, R> {
        let leg = |it: &mut Cloud| {
            let most = if it.rng.random_bool(it.faults / 2.0) { 25_000 } else { 40 };
            (Duration::from_millis(it.rng.random_range(1..most)), it.rng.random_bool(it.faults))
        };
        let ((there, is_refused), (back, is_lost)) = cloud(|it| {
            it.requests += 1;
            (leg(it), leg(it))
        });
        let (bucket, request) = (self.0.clone(), request(contents(&self.0)));
        let failure = || Error::Generic { store: "simulated", source: "the connection was reset".into() };
        let way = (NODE_OF.try_with(|cluster| *cluster).unwrap_or_default(), bucket);
        let exchange = tokio::spawn(async move {
            sleep(there + cloud(|it| it.delay)).await;
            while cloud(|it| it.hung.contains(&way.1) || it.cut_off.contains(&way)) {
                sleep(Duration::from_secs(1)).await;
            }
            let answer = if is_refused { Err(failure()) } else { request.await };
            sleep(back).await;
            if is_lost { Err(failure()) } else { answer }
        });
        exchange.map(|answer| answer.expect("the store has panicked"))
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Server {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let path = path.clone();
        let is_full = cloud(|it| {
            let versions = it.writes.entry((self.0.clone(), path.clone())).or_default();
            *versions += 1;
            *versions > it.max_versions
        });
        if is_full {
            return Err(Error::Generic { store: "simulated", source: "the object has too many versions".into() });
        }
        let is_last = |(left, kill): &(Cell<u64>, Rc<Notify>)| {
            let is_last = left.replace(left.get().saturating_sub(1)) == 0;
            is_last.then(|| kill.notify_one()).is_some()
        };
        if DOOM.try_with(is_last).unwrap_or(false) {
            let write = (contents(&self.0), path, payload, options);
            cloud(|it| it.late.push(write));
            return pending().await;
        }
        self.serve(|it| async move { it.put_opts(&path, payload, options).await }).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let path = path.clone();
        match self.serve(|it| async move { it.get_opts(&path, options).await }).await {
            Err(Error::NotFound { path, .. }) => Err(Error::NotFound { path, source: "<Code>NoSuchKey</Code>".into() }),
            answer => answer,
        }
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let server = self.clone();
        paths.and_then(move |path| server.serve(|it| async move { it.delete(&path).await.map(|()| path) })).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        self.serve(|it| async move { Ok(it.list(prefix.as_ref())) }).into_stream().try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let prefix = prefix.cloned();
        self.serve(|it| async move { it.list_with_delimiter(prefix.as_ref()).await }).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("the fence began an upload in parts")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("the fence asked the store for a copy")
    }
}

#[async_trait::async_trait]
impl PaginatedListStore for Server {
    async fn list_paginated(&self, prefix: Option<&str>, _: PaginatedListOptions) -> Result<PaginatedListResult> {
        let prefix = prefix.unwrap_or_default();
        let folder = prefix.rsplit_once('/').map(|(folder, _)| Path::from(folder));
        let mut result = self.list_with_delimiter(folder.as_ref()).await?;
        result.objects.retain(|object| object.location.as_ref().starts_with(prefix));
        Ok(PaginatedListResult { result, page_token: None })
    }
}
