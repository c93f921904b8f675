//! What links a restored cluster's archive to the one that its backup came from.
//!
//! | object | in the archive of | says |
//! | --- | --- | --- |
//! | `ancestors` | the restored cluster | where the files from before its backup are, one location on each line |
//! | `inherited-days` | the restored cluster | the days of which those archives have files, one folder's name on each line |
//! | `fence` | a cluster that has been replaced | the id of the cluster that replaced it, and where that one's archive is |
//!
//! The object `fence` only leads to the successor. What ends the old nodes' leases is in [`crate::Fence`].
//!
//! **Invariant:** of a cluster and all that have replaced it, one at most is not fenced. A fence is created only once, and is
//! changed only to lead further along, so the fences form one chain, and a replacement is founded only after it has
//! fenced the end of that chain. And a file's name means one file: an archive's own files are read first, so none takes
//! the name of one that it inherited.

use std::{collections::BTreeSet, sync::Mutex};

use bytes::Bytes;
use ledger::FileId;
use wire::Fingerprint;

use crate::{
    Archive, Error, Location, OWNER, environment, owner_in, path,
    store::{Overwrite, Store},
};

const ANCESTORS: &str = "ancestors";
const INHERITED_DAYS: &str = "inherited-days";
const FENCE: &str = "fence";
const TRIAL: &str = "trial-write";
/// Follows the owner's id in a fenced archive, so that the one read by which a node checks its archive shows the fence.
pub(crate) const REPLACED_BY: &str = "replaced by ";

impl Archive {
    /// Opens an archive that exists, as the cluster that it belongs to. It creates nothing.
    pub async fn open(location: Location) -> Result<Archive, Error> {
        Archive::open_with(location, &environment()).await
    }

    pub(crate) async fn open_with(location: Location, variables: &[(String, String)]) -> Result<Archive, Error> {
        let unowned = Archive::connect(location.clone(), 0, variables.to_vec())?;
        match unowned.owner().await {
            Err(Error::NotShared(_)) => Err(Error::NoArchive(location)),
            cluster => Archive::connect(location, cluster?, variables.to_vec()),
        }
    }

    /// The cluster that has claimed this place, whether or not it has been fenced since.
    pub async fn owner(&self) -> Result<u64, Error> {
        let owner = self.store.owner().await?.ok_or_else(|| Error::NotShared(self.location.clone()))?;
        owner_in(&owner).ok_or_else(|| Error::BadLineage(self.location.clone(), OWNER))
    }

    /// Lets this archive read the history of that one, and of its ancestors. It writes nothing there.
    pub async fn descend_from(&self, parent: &Archive) -> Result<(), Error> {
        let older = read_text(&parent.store, ANCESTORS).await?.unwrap_or_default();
        // It has no checksum, and is copied for good.
        let is_place = |line: &str| line.starts_with('/') || line.contains("://") && line.parse::<Location>().is_ok();
        if !older.lines().all(|line| line.is_empty() || is_place(line)) {
            return Err(Error::BadLineage(parent.location.clone(), ANCESTORS));
        }
        let lines = format!("{}\n{older}", parent.location.absolute()?);
        let is_ours = self.store.create(&ANCESTORS.into(), lines.into()).await?;
        is_ours.then_some(()).ok_or_else(|| Error::Foreign(self.location.clone()))
    }

    /// The archive that this one's cluster was restored from, if it was.
    pub async fn parent(&self) -> Result<Option<Archive>, Error> {
        let Some(location) = Ancestors::list(&self.store).await?.into_iter().next() else { return Ok(None) };
        Archive::open_with(location, &self.variables).await.map(Some)
    }

    /// Fails unless every ancestor can be read.
    pub async fn check_ancestors(&self) -> Result<(), Error> {
        for location in Ancestors::list(&self.store).await? {
            self.ancestor(location).await?;
        }
        Ok(())
    }

    pub(crate) async fn ancestor(&self, location: Location) -> Result<Archive, Error> {
        let opened = Archive::open_with(location.clone(), &self.variables).await;
        opened.map_err(|why| Error::AncestorUnread(self.location.clone(), location.to_string(), why.into()))
    }

    /// Whether an ancestor has a file of this name. They are asked only about the days that they have files of, so after the
    /// day of the restore this cluster archives without them.
    pub(crate) async fn inherits(&self, file: FileId) -> Result<bool, Error> {
        let (path, days) = (path(file), self.inherited_days.get_or_try_init(|| self.find_inherited_days()).await?);
        if path.parts().any(|folder| days.lines().any(|day| day == folder.as_ref())) {
            for generation @ (_, store) in (1..).zip(&self.ancestor_stores().await?) {
                if store.size(&path).await?.is_some() || self.reader.packed(generation, file).await?.is_some() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The first node that needs them lists them. Any list will do, since every file that the backup names is older.
    async fn find_inherited_days(&self) -> Result<String, Error> {
        if let Some(days) = read_text(&self.store, INHERITED_DAYS).await? {
            // It has no checksum, and is remembered.
            let is_list = days.lines().all(is_day);
            return is_list.then_some(days).ok_or_else(|| Error::BadLineage(self.location.clone(), INHERITED_DAYS));
        }
        let (stores, mut days) = (self.ancestor_stores().await?, String::new());
        for store in &stores {
            let folders = store.names(&"history".into()).await?;
            days.extend(folders.iter().filter(|folder| is_day(folder)).map(|day| format!("{day}\n")));
        }
        if !stores.is_empty() {
            self.store.create(&INHERITED_DAYS.into(), days.clone().into()).await?;
        }
        Ok(days)
    }

    /// It fails if any is not an archive, since a prefix that has been moved seems to have no files.
    pub(crate) async fn ancestor_stores(&self) -> Result<Vec<Store>, Error> {
        let mut stores = Vec::new();
        for location in Ancestors::list(&self.store).await? {
            let store = self.reader.ancestors.store(&location)?;
            store.owner().await?.ok_or(Error::NoArchive(location))?;
            stores.push(store);
        }
        Ok(stores)
    }

    /// The archive of the cluster that holds this ledger now: this one, or the last that has replaced it.
    /// It also completes any fence on the way that was left half made.
    pub async fn current(&self) -> Result<Archive, Error> {
        let mut archive = Archive::open_with(self.location.clone(), &self.variables).await?;
        while let Some(next) = archive.successor().await? {
            archive.disown(next.cluster).await?;
            archive.predecessors.push(archive.location);
            archive = Archive { predecessors: archive.predecessors, ..next };
        }
        Ok(archive)
    }

    /// The archive of the cluster that has replaced this one's, if any has.
    pub async fn successor(&self) -> Result<Option<Archive>, Error> {
        let fence = read_text(&self.store, FENCE).await;
        if fence.is_err() && self.store.is_folder(&FENCE.into()).await? {
            return Err(Error::FenceIsFolder(self.location.clone()));
        }
        let Some(fence) = fence? else { return Ok(None) };
        self.store.sync(&FENCE.into()).await?;
        let unreadable = || Error::BadLineage(self.location.clone(), FENCE);
        let (id, location) = fence.trim_end().split_once('\n').ok_or_else(unreadable)?;
        let next = Archive::open_with(location.parse().map_err(|_| unreadable())?, &self.variables).await?;
        if id != format!("{:016x}", next.cluster) {
            return Err(Error::WrongSuccessor(self.location.clone()));
        }
        Ok(Some(next))
    }

    /// Makes this copy lead where another place of its cluster does. Returns whether that one leads anywhere.
    pub async fn point_like(&self, other: Location) -> Result<bool, Error> {
        let Some(next) = self.other(other).await?.successor().await? else { return Ok(false) };
        self.point_to(next.cluster, &next.location.to_string()).await.map(|_| true)
    }

    /// Tries a write beside the object `fence`, since a copy of an archive is often read-only.
    pub async fn check_fenceable(&self) -> Result<(), Error> {
        self.store.replace_insistently(Overwrite::Same, &TRIAL.into(), self.owner.clone()).await?;
        // A restore needs no right to delete.
        _ = self.store.delete(&TRIAL.into()).await;
        Ok(())
    }

    /// Tells this archive's cluster to stop for good. It fails if any other has replaced that cluster.
    pub async fn fence(&self, successor: &Archive) -> Result<(), Error> {
        let fence = self.point_to(successor.cluster, &successor.location.absolute()?.to_string()).await?;
        let mut revoked = self.own_revocations().await?;
        for earlier in &self.predecessors {
            revoked.extend(Archive::open_with(earlier.clone(), &self.variables).await?.own_revocations().await?);
        }
        successor.store_revocations(&Vec::from_iter(revoked.clone())).await?;
        // Earlier fences now lead straight to the successor (path compression), so that the archive of a restore that was
        // abandoned can be deleted. One that cannot be changed still leads there, by way of this one.
        for earlier in self.predecessors.iter().chain(&Ancestors::list(&successor.store).await?) {
            if *earlier != self.location
                && let Ok(earlier) = Archive::open_with(earlier.clone(), &self.variables).await
            {
                _ = earlier.redirect(fence.clone(), revoked.clone()).await;
            }
        }
        Ok(())
    }

    /// Creates the object `fence`, and returns its contents. It fails if that names another successor.
    pub async fn point_to(&self, successor: u64, archive: &str) -> Result<String, Error> {
        let fence = format!("{successor:016x}\n{archive}\n");
        if !self.store.create(&FENCE.into(), fence.clone().into()).await? {
            return Err(Error::Fenced(self.location.clone()));
        }
        self.disown(successor).await.map(|()| fence)
    }

    /// Changes this archive's fence, if it has one. It first stores `revoked`, and whatever else the old fence leads to.
    async fn redirect(&self, fence: String, mut revoked: BTreeSet<Fingerprint>) -> Result<(), Error> {
        if read_text(&self.store, FENCE).await?.is_some_and(|old| old != fence) {
            match self.gather_along_fences(&mut revoked).await {
                // A fence that leads nowhere must be mended, or the next restore from here could not find the live cluster.
                Ok(()) | Err(Error::NoArchive(_)) => self.store_revocations(&Vec::from_iter(revoked)).await?,
                Err(error) => return Err(error),
            };
            // An earlier value leads to the same cluster by a longer way.
            self.store.replace(Overwrite::Unordered, &FENCE.into(), fence.into()).await?;
        }
        Ok(())
    }

    async fn disown(&self, successor: u64) -> Result<(), Error> {
        let owner = Bytes::from(format!("{:016x}\n{REPLACED_BY}{successor:016x}\n", self.cluster));
        self.store.replace_insistently(Overwrite::Same, &OWNER.into(), owner).await
    }
}

/// Connections to an archive's ancestors.
#[derive(Default)]
pub(crate) struct Ancestors {
    variables: Vec<(String, String)>,
    stores: Mutex<Vec<(Location, Store)>>,
}

impl Ancestors {
    pub fn new(variables: Vec<(String, String)>) -> Ancestors {
        Ancestors { variables, stores: Mutex::default() }
    }

    /// The parent first. The list is never remembered, since an operator who moves an archive edits it.
    pub async fn list(own: &Store) -> Result<Vec<Location>, Error> {
        let lines = read_text(own, ANCESTORS).await?.unwrap_or_default();
        Ok(lines.lines().filter_map(|line| line.parse().ok()).collect())
    }

    pub fn store(&self, location: &Location) -> Result<Store, Error> {
        let stores = || self.stores.lock().expect("a thread panicked while it held this lock");
        if let Some((_, store)) = stores().iter().find(|(known, _)| known == location) {
            return Ok(store.clone());
        }
        let store = location.connect(None, &self.variables)?;
        stores().push((location.clone(), store.clone()));
        Ok(store)
    }
}

fn is_day(folder: &str) -> bool {
    folder.starts_with("date=")
}

/// Operators edit these objects, so it drops a byte order mark, blank lines, and the space around each line.
async fn read_text(store: &Store, name: &str) -> Result<Option<String>, Error> {
    let Some(bytes) = store.get(&name.into()).await? else { return Ok(None) };
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
    Ok(Some(lines.flat_map(|line| [line, "\n"]).collect()))
}
