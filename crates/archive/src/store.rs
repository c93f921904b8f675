//! The requests that an archive makes of its folder or bucket.
//!
//! **Invariant:** every answer is the archive's own. "No such object" and an empty list never come from what lies beneath a
//! mount point, and nothing is written there: see [`Folder`]. Nor do they come from a [gateway](crate::gateway) in front of a bucket.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures_util::TryStreamExt;
use ledger::Timestamp;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, path::Path};

use crate::{
    Error, OWNER,
    folder::{Folder, Pace},
};

#[derive(Clone)]
pub(crate) enum Store {
    Folder(Folder),
    Bucket(Arc<dyn ObjectStore>),
}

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
            Store::Bucket(bucket) => self.found(path, async { bucket.get(path).await?.bytes().await }.await).await,
        }
    }

    /// It gives fewer bytes if the object ends within the range.
    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.read_range(path, range)).await,
            Store::Bucket(bucket) => self.found(path, bucket.get_range(path, range).await).await,
        }
    }

    pub async fn size(&self, path: &Path) -> Result<Option<u64>, Error> {
        match self {
            Store::Folder(folder) => folder.with(path, |root, path| root.size(path)).await,
            Store::Bucket(bucket) => match bucket.head(path).await {
                // The answer to a HEAD has no body to show whose it is.
                Err(object_store::Error::NotFound { .. }) => {
                    self.found(path, bucket.get(path).await.map(|it| it.meta.size)).await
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

    /// S3's own 404 has the code `NoSuchKey` or `NoSuchBucket` in its body. Any other may be a gateway's, so it counts only
    /// if a listing agrees, which a gateway cannot give by itself.
    async fn found<T>(&self, path: &Path, result: object_store::Result<T>) -> Result<Option<T>, Error> {
        let Err(object_store::Error::NotFound { source, .. }) = &result else { return Ok(Some(result?)) };
        if source.to_string().contains("NoSuch") {
            return Ok(None);
        }
        let neighbours = self.names(&path.parent().unwrap_or_default()).await?;
        let is_listed = neighbours.iter().any(|name| path.filename() == Some(name));
        if is_listed { Ok(Some(result?)) } else { Ok(None) }
    }
}
