//! What links a restored cluster's archive to the one that its backup came from.
//!
//! | object | in the archive of | says |
//! | --- | --- | --- |
//! | `ancestors` | the restored cluster | where the files from before its backup are, one location on each line |
//! | `fence` | a cluster that has been replaced | the id of the cluster that replaced it, and where that one's archive is |
//!
//! **Invariant:** of a cluster and all that have replaced it, one at most is not fenced. A fence is created only once, so
//! the fences form one chain, and a replacement is founded only after it has fenced the end of that chain.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::sync::OnceCell;

use crate::{Archive, Error, Location, OWNER, environment};

const ANCESTORS: &str = "ancestors";
const FENCE: &str = "fence";
/// Follows the owner's id in a fenced archive, so that the one read by which a node checks its archive shows the fence.
pub(crate) const REPLACED_BY: &str = "replaced by ";

impl Archive {
    /// Opens an archive that exists, as the cluster that it belongs to. It creates nothing.
    pub async fn open(location: Location) -> Result<Archive, Error> {
        Archive::open_with(location, &environment()).await
    }

    async fn open_with(location: Location, variables: &[(String, String)]) -> Result<Archive, Error> {
        if matches!(&location, Location::Folder(folder) if !folder.is_dir()) {
            return Err(Error::NoArchive(location));
        }
        let unowned = Archive::with_variables(location.clone(), 0, variables.to_vec())?;
        match unowned.owner().await {
            Err(Error::NotShared(_)) => Err(Error::NoArchive(location)),
            cluster => Archive::with_variables(location, cluster?, variables.to_vec()),
        }
    }

    /// The cluster that has claimed this place, whether or not it has been fenced since.
    pub async fn owner(&self) -> Result<u64, Error> {
        let owner = read_text(&*self.store, OWNER).await?.unwrap_or_default();
        let cluster = owner.lines().next().and_then(|id| u64::from_str_radix(id, 16).ok());
        cluster.ok_or_else(|| Error::NotShared(self.location.clone()))
    }

    /// Lets this archive read the history of that one, and of its ancestors. It writes nothing there.
    pub async fn descend_from(&self, parent: &Archive) -> Result<(), Error> {
        let older = read_text(&*parent.store, ANCESTORS).await?.unwrap_or_default();
        let lines = format!("{}\n{older}", parent.location.absolute()?);
        let is_ours = self.create(&ANCESTORS.into(), lines.into()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// The archive of the cluster that holds this ledger now: this one, or the last that has replaced it.
    /// It also completes any fence on the way that was left half made.
    pub async fn current(&self) -> Result<Archive, Error> {
        let mut archive = Archive::open_with(self.location.clone(), &self.variables).await?;
        while let Some(fence) = read_text(&*archive.store, FENCE).await? {
            let unreadable = || Error::BadLineage(archive.location.clone(), FENCE);
            let (id, location) = fence.trim_end().split_once('\n').ok_or_else(unreadable)?;
            let next = Archive::open_with(location.parse().map_err(|_| unreadable())?, &self.variables).await?;
            if id != format!("{:016x}", next.cluster) {
                return Err(Error::Foreign(next.location));
            }
            archive.disown(next.cluster).await?;
            archive = next;
        }
        Ok(archive)
    }

    /// Tells this archive's cluster to stop for good. It fails if any other has replaced that cluster.
    pub async fn fence(&self, successor: &Archive) -> Result<(), Error> {
        let fence = format!("{:016x}\n{}\n", successor.cluster, successor.location.absolute()?);
        if !self.create(&FENCE.into(), fence.into()).await? {
            return Err(Error::Fenced(self.location.clone()));
        }
        self.disown(successor.cluster).await
    }

    async fn disown(&self, successor: u64) -> Result<(), Error> {
        let owner = Bytes::from(format!("{:016x}\n{REPLACED_BY}{successor:016x}\n", self.cluster));
        Ok(self.store.put(&OWNER.into(), owner.into()).await.map(drop)?)
    }
}

/// The stores of an archive's ancestors. They are looked up when a file is first missed.
#[derive(Default)]
pub(crate) struct Ancestors {
    variables: Vec<(String, String)>,
    locations: OnceCell<Vec<Ancestor>>,
}

struct Ancestor {
    location: Location,
    store: OnceCell<Arc<dyn ObjectStore>>,
}

impl Ancestors {
    pub fn new(variables: Vec<(String, String)>) -> Ancestors {
        Ancestors { variables, locations: OnceCell::new() }
    }

    /// The parent's store at 0, and then older ones. None beyond the oldest.
    pub async fn get(&self, own: &dyn ObjectStore, generation: usize) -> Result<Option<Arc<dyn ObjectStore>>, Error> {
        let list = || async {
            // An absent list is not remembered: the archive's own folder may be unmounted just now.
            let lines = read_text(own, ANCESTORS).await.map_err(Some)?.ok_or(None)?;
            Ok(lines
                .lines()
                .filter_map(|line| Some(Ancestor { location: line.parse().ok()?, store: OnceCell::new() }))
                .collect())
        };
        let locations = match self.locations.get_or_try_init(list).await {
            Ok(locations) => locations,
            Err(error) => return Option::map_or(error, Ok(None), Err),
        };
        let Some(Ancestor { location, store }) = locations.get(generation) else { return Ok(None) };
        let connect = || async {
            match location {
                Location::Folder(folder) if !folder.is_dir() => Err(Error::NoArchive(location.clone())),
                _ => location.connect(self.variables.clone()),
            }
        };
        store.get_or_try_init(connect).await.cloned().map(Some)
    }
}

async fn read_text(store: &dyn ObjectStore, name: &str) -> Result<Option<String>, Error> {
    match store.get(&name.into()).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => Ok(Some(String::from_utf8_lossy(&found?.bytes().await?).into())),
    }
}
