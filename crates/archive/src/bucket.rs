//! An archive in an S3 bucket.
//!
//! **Invariant:** "no such object" and an empty object never come from a [gateway] in front of the bucket.

use std::{collections::BTreeSet, future::ready, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::TryStreamExt;
use ledger::Timestamp;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
    prefix::PrefixStore,
};

use crate::{Error, clock::Dates, gateway, listings::await_listing, object::Object, timeouts::BACKGROUND_TIMEOUT};

/// How long a patient caller's request is retried. That outlasts a burst of S3's `SlowDown`, or one attempt that hangs.
const PATIENT_RETRY_TIMEOUT: Duration = Duration::from_secs(45);
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// A node tries again by itself, and must soon hear that the store is down.
const PROMPT_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// So many names in order show that the store lists in order. A directory bucket does not.
const FIRST_PAGE_NAMES: usize = 24;

#[derive(Clone)]
pub(crate) struct Bucket {
    pub objects: Arc<dyn ObjectStore>,
    /// The whole bucket, in which the archive lies under `root`. Only this interface can ask for a short page.
    pub pages: Arc<dyn PaginatedListStore>,
    pub root: Path,
    pub dates: Dates,
}

impl Bucket {
    /// One client that soon gives up, and one that is patient.
    pub fn connect(s3: AmazonS3Builder, root: &str) -> Result<[Bucket; 2], Error> {
        // Credentials may come from services that do not speak S3, so they keep the usual client.
        let retry = RetryConfig { max_retries: 2, retry_timeout: PROMPT_RETRY_TIMEOUT, ..Default::default() };
        let s3 = s3.with_retry(retry);
        let credentials = s3.clone().build()?.credentials().clone();
        let connector = gateway::Connector::default();
        let dates = connector.dates.clone();
        let s3 = s3.with_credentials(credentials).with_http_connector(connector);
        let build = |s3: AmazonS3Builder| {
            let s3 = s3.build()?;
            let objects = Arc::new(PrefixStore::new(s3.clone(), root));
            Ok::<_, Error>(Bucket { objects, pages: Arc::new(s3), root: root.into(), dates: dates.clone() })
        };
        let timeout = format!("{}s", BACKGROUND_TIMEOUT.as_secs());
        let backoff = BackoffConfig { max_backoff: MAX_BACKOFF, ..Default::default() };
        Ok([
            build(s3.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), timeout))?,
            build(s3.with_retry(RetryConfig { backoff, max_retries: 1000, retry_timeout: PATIENT_RETRY_TIMEOUT }))?,
        ])
    }

    /// A blank page has nothing that shows whose it is, so it counts only if a listing agrees.
    pub async fn get(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        let contents = self.found(path, async { self.objects.get(path).await?.bytes().await }.await).await?;
        if contents.as_ref().is_some_and(Bytes::is_empty) && !self.is_listed_as_empty(path).await? {
            return Err(Error::Unreachable(format!("a blank page came in place of `{path}`")));
        }
        Ok(contents)
    }

    async fn is_listed_as_empty(&self, path: &Path) -> Result<bool, Error> {
        let list = async || self.as_listed(path).await;
        Ok(await_listing(list, |listed| matches!(listed, Ok(None))).await?.is_some_and(|it| it.size == 0))
    }

    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        self.found(path, self.objects.get_range(path, range).await).await
    }

    pub async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        match self.objects.head(path).await {
            // The answer to a HEAD has no body to show whose it is.
            Err(object_store::Error::NotFound { .. }) => {
                self.found(path, self.objects.get(path).await.map(|it| it.meta.size)).await
            }
            result => Ok(Some(result?.size)),
        }
    }

    pub async fn create(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        match self.objects.put_opts(path, contents.clone().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => {
                Ok(self.objects.get(path).await?.bytes().await? == contents)
            }
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Fails unless the object is there, with this size. A gateway can acknowledge a write by itself, but cannot describe it later.
    pub async fn confirm(&self, path: &Path, size: u64) -> Result<(), Error> {
        let is_stored =
            if size == 0 { self.is_listed_as_empty(path).await? } else { self.size(path).await? == Some(size) };
        is_stored.then_some(()).ok_or_else(|| Error::Unreachable(format!("`{path}` was acknowledged, and not stored")))
    }

    pub async fn replace(&self, path: &Path, contents: Bytes) -> Result<(), Error> {
        Ok(self.objects.put(path, contents.into()).await.map(drop)?)
    }

    pub async fn delete(&self, path: &Path) -> Result<(), Error> {
        Ok(self.objects.delete(path).await?)
    }

    /// One request deletes a thousand.
    pub async fn delete_all(&self, paths: Vec<Path>) -> Result<(), Error> {
        let deleted = self.objects.delete_stream(Box::pin(futures_util::stream::iter(paths.into_iter().map(Ok))));
        Ok(deleted.try_for_each(|_| ready(Ok(()))).await?)
    }

    pub async fn names(&self, prefix: &Path) -> Result<Vec<String>, Error> {
        let listed = self.objects.list_with_delimiter(Some(prefix)).await?;
        let paths = listed.objects.iter().map(|object| &object.location).chain(&listed.common_prefixes);
        Ok(paths.filter_map(Path::filename).map(String::from).collect())
    }

    pub async fn list(&self, prefix: &Path) -> Result<Vec<Object>, Error> {
        Ok(self.objects.list(Some(prefix)).map_ok(describe).try_collect().await?)
    }

    /// It stops early only at a store that lists in order.
    pub async fn between(&self, folder: &Path, paths: Range<Path>) -> Result<Vec<Object>, Error> {
        let (mut listing, mut objects) = (self.objects.list_with_offset(Some(folder), &paths.start), Vec::new());
        let (mut last, mut is_in_order, mut beyond) = (Path::default(), true, 0);
        while let Some(object) = listing.try_next().await? {
            is_in_order &= std::mem::replace(&mut last, object.location.clone()) < last;
            beyond += usize::from(last >= paths.end);
            objects.extend((paths.start < last && last < paths.end).then(|| describe(object)));
            if is_in_order && beyond >= FIRST_PAGE_NAMES {
                break;
            }
        }
        Ok(objects)
    }

    /// It takes one request, at a store that lists in order.
    pub async fn leading<T>(&self, prefix: &Path, count: usize, parse: fn(&str) -> Option<T>) -> Result<Vec<T>, Error> {
        let prefix = format!("{}/", Path::from_iter(self.root.parts().chain(prefix.parts())));
        let mut options = PaginatedListOptions { max_keys: Some(FIRST_PAGE_NAMES), ..Default::default() };
        let mut paths = Vec::new();
        loop {
            let page = self.pages.list_paginated(Some(&prefix), options).await?;
            paths.extend(page.result.objects.into_iter().map(|object| object.location));
            let sorted = BTreeSet::from_iter(&paths).into_iter();
            let found =
                Vec::from_iter(sorted.filter_map(|path| parse(path.as_ref().strip_prefix(&prefix)?)).take(count));
            if page.page_token.is_none() || found.len() == count && paths.len() >= FIRST_PAGE_NAMES && paths.is_sorted()
            {
                return Ok(found);
            }
            options = PaginatedListOptions { page_token: page.page_token, ..Default::default() };
        }
    }

    /// S3's own 404 has the code `NoSuchKey` or `NoSuchBucket` in its body. Any other may be a gateway's, so it counts only
    /// if a listing agrees, which a gateway cannot give by itself.
    async fn found<T>(&self, path: &Path, result: object_store::Result<T>) -> Result<Option<T>, Error> {
        let Err(object_store::Error::NotFound { source, .. }) = &result else { return Ok(Some(result?)) };
        if source.to_string().contains("<Code>NoSuch") {
            return Ok(None);
        }
        if self.as_listed(path).await?.is_some() { Ok(Some(result?)) } else { Ok(None) }
    }

    /// A day's folder has too many objects to list them all. Some stores ignore where a listing is to start, so its prefix is the
    /// whole name too.
    async fn as_listed(&self, path: &Path) -> Result<Option<ObjectMeta>, Error> {
        let whole = Path::from_iter(self.root.parts().chain(path.parts()));
        let mut before = whole.to_string();
        before.pop();
        let mut options = PaginatedListOptions { offset: Some(before), ..Default::default() };
        loop {
            let page = self.pages.list_paginated(Some(whole.as_ref()), options).await?;
            let next = page.result.objects.into_iter().find(|object| object.location >= whole);
            if next.is_some() || page.page_token.is_none() {
                return Ok(next.filter(|object| object.location == whole));
            }
            options = PaginatedListOptions { page_token: page.page_token, ..Default::default() };
        }
    }
}

fn describe(object: ObjectMeta) -> Object {
    let written = Timestamp(object.last_modified.timestamp_millis().max(0) as u64);
    Object { path: object.location, size: object.size, written }
}
