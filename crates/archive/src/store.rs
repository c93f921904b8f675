//! The requests that an archive makes of its folder or bucket.
//!
//! **Invariant:** every answer is the archive's own. "No such object" and an empty list never come from what lies beneath a
//! mount point, and nothing is written there: see [`Folder`]. Nor do they come from a [gateway](crate::gateway) in front of a bucket.

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use futures_util::{TryStreamExt, stream::BoxStream};
use ledger::Timestamp;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, path::Path};

use crate::{
    Error, OWNER,
    folder::{Folder, Pace},
};

#[derive(Clone)]
pub(crate) enum Store {
    Folder(Folder),
    Bucket(Bucket),
}

type Bucket = Arc<dyn ObjectStore>;

pub(crate) struct Object {
    pub path: Path,
    pub size: u64,
    /// By the store's clock.
    pub written: Timestamp,
}

impl Store {
    /// The object that says whose archive this is. It can be read in anybody's.
    pub async fn owner(&self) -> Result<Option<Bytes>, Error> {
        match self {
            Store::Folder(folder) => folder.owner().await,
            Store::Bucket(_) => self.get(&OWNER.into()).await,
        }
    }

    /// Creates that object, unless there is one. Returns whether it now has these contents.
    pub async fn claim(&self, owner: Bytes) -> Result<bool, Error> {
        match self {
            Store::Folder(folder) => folder.claim(owner).await,
            Store::Bucket(_) => self.create(&OWNER.into(), owner).await,
        }
    }

    pub async fn get(&self, path: &Path) -> Result<Option<Bytes>, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.read(path)).await,
            Store::Bucket(bucket) => read(bucket, path).await,
        }
    }

    /// It gives fewer bytes if the object ends within the range.
    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.read_range(path, range)).await,
            Store::Bucket(bucket) => found(bucket, path, bucket.get_range(path, range).await).await,
        }
    }

    pub async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.size(path)).await,
            Store::Bucket(bucket) => match bucket.head(path).await {
                // The answer to a HEAD has no body to show whose it is.
                Err(object_store::Error::NotFound { .. }) => {
                    found(bucket, path, bucket.get(path).await.map(|it| it.meta.size)).await
                }
                result => Ok(Some(result?.size)),
            },
        }
    }

    /// Whether the object now has these contents. One that exists is never replaced.
    pub async fn create(&self, path: &Path, contents: Bytes) -> Result<bool, Error> {
        self.create_at(Pace::AtOnce, path, contents).await
    }

    pub async fn create_at(&self, pace: Pace, path: &Path, contents: Bytes) -> Result<bool, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, move |root, path| root.create(path, &contents, pace)).await,
            Store::Bucket(bucket) => match bucket.put_opts(path, contents.clone().into(), PutMode::Create.into()).await
            {
                Err(object_store::Error::AlreadyExists { .. }) => {
                    Ok(bucket.get(path).await?.bytes().await? == contents)
                }
                result => Ok(result.map(|_| true)?),
            },
        }
    }

    pub async fn replace(&self, path: &Path, contents: Bytes) -> Result<(), Error> {
        match self {
            Store::Folder(folder) => folder.with(path, move |root, path| root.replace(path, &contents)).await,
            Store::Bucket(bucket) => Ok(bucket.put(path, contents.into()).await.map(drop)?),
        }
    }

    pub async fn delete(&self, path: &Path) -> Result<(), Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.delete(path)).await,
            Store::Bucket(bucket) => Ok(bucket.delete(path).await?),
        }
    }

    /// The names of the objects and folders that are directly under a prefix.
    pub async fn names(&self, prefix: &Path) -> Result<Vec<String>, Error> {
        match self {
            Store::Folder(folder) => folder.with(prefix, |root, prefix| root.names(prefix)).await,
            Store::Bucket(bucket) => {
                let listed = bucket.list_with_delimiter(Some(prefix)).await?;
                let paths = listed.objects.iter().map(|object| &object.location).chain(&listed.common_prefixes);
                Ok(paths.filter_map(Path::filename).map(String::from).collect())
            }
        }
    }

    /// The objects under a prefix, at any depth.
    pub async fn objects(&self, prefix: &Path) -> Result<Vec<Object>, Error> {
        match self {
            Store::Folder(folder) => folder.with(prefix, |root, prefix| root.objects(prefix)).await,
            Store::Bucket(bucket) => {
                let objects = bucket.list(Some(prefix)).map_ok(|object| {
                    let written = Timestamp(object.last_modified.timestamp_millis().max(0) as u64);
                    Object { path: object.location, size: object.size, written }
                });
                Ok(objects.try_collect().await?)
            }
        }
    }
}

/// S3's own 404 has the code `NoSuchKey` or `NoSuchBucket` in its body. Any other may be a gateway's, so it counts only
/// if a listing agrees, which a gateway cannot give by itself.
async fn found<T>(bucket: &Bucket, path: &Path, result: object_store::Result<T>) -> Result<Option<T>, Error> {
    let Err(object_store::Error::NotFound { source, .. }) = &result else { return Ok(Some(result?)) };
    if source.to_string().contains("<Code>NoSuch") {
        return Ok(None);
    }
    let next = listed_from(bucket, path).try_filter(|it| ready(it.location >= *path)).try_next().await?;
    if next.is_some_and(|it| it.location == *path) { Ok(Some(result?)) } else { Ok(None) }
}

/// A blank page has nothing that shows whose it is, so it too counts only if a listing agrees.
async fn read(bucket: &Bucket, path: &Path) -> Result<Option<Bytes>, Error> {
    let contents = found(bucket, path, async { bucket.get(path).await?.bytes().await }.await).await?;
    if contents.as_ref().is_some_and(Bytes::is_empty) {
        let listed = listed_from(bucket, path).try_filter(|it| ready(it.location == *path)).try_next().await?;
        if listed.is_none_or(|it| it.size > 0) {
            return Err(Error::Unreachable(format!("a blank page came in place of `{path}`")));
        }
    }
    Ok(contents)
}

/// The objects of its folder in order, from just before it on. A day's folder has too many to list them all.
fn listed_from(bucket: &Bucket, path: &Path) -> BoxStream<'static, object_store::Result<ObjectMeta>> {
    let mut before = path.to_string();
    before.pop();
    bucket.list_with_offset(path.parent().as_ref(), &before.into())
}
