//! Checks that the history which a backup leads to is all there. A copy of an archive is made in no fixed order, so it can
//! have a whole backup, and lack an earlier file.
//!
//! **Invariant:** a whole check visits every file that a search could. A search reaches a file only by a bucket's catalogue, or
//! by an account's chain, whose files are in that catalogue too. Only a file that a salvage has given up may be lost.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures_util::future::try_join_all;
use ledger::{Excerpt, FileId, Key, Link, Timestamp, Wanted};
use wire::BackupName;

use crate::{Archive, Error, lock};

/// The files that are checked at once, of about 12 MB at most.
const MAX_FILES: usize = 16;

/// How much of each file a check reads.
#[derive(Clone, Copy)]
enum Scrutiny {
    /// Its index, which shows that it is the right file, and has not been cut short.
    Index,
    /// Every byte that a search could read.
    Contents,
}

/// The files that a backup's links lead to.
#[derive(Default)]
pub struct KnownFiles {
    links: HashSet<(Key, u8, FileId)>,
    files: HashSet<FileId>,
    /// Whether those links lead to more, by forks that have been remade.
    hides_any: bool,
}

impl KnownFiles {
    pub fn is_of(&self, links: &[(Key, Link)]) -> bool {
        self.links == links.iter().map(target).collect()
    }

    pub(crate) fn contains(&self, file: &FileId) -> bool {
        self.files.contains(file)
    }
}

fn target(&(bucket, link): &(Key, Link)) -> (Key, u8, FileId) {
    (bucket, link.level, link.file)
}

/// For each level and file, the buckets that link there. The lowest level is taken first, which makes the walk depth-first, so
/// this stays small however long the history is.
type Pending = BTreeMap<(u8, FileId), Vec<Key>>;

impl Archive {
    /// Follows a backup's links, each with its bucket's lowest key, through this archive and its ancestors. Returns the number of
    /// files, and tells `progress` how many it has checked so far.
    pub async fn check_history(
        &self,
        backup: BackupName,
        links: impl IntoIterator<Item = (Key, Link)>,
        progress: impl Fn(u64),
    ) -> Result<u64, Error> {
        let visit = |file, is_new: bool, buckets| self.check_file(file, is_new.then_some(Scrutiny::Contents), buckets);
        Ok(walk(links, visit, progress).await.map_err(|error| blame(backup, error))?.len() as u64)
    }

    /// Looks for about so many of the newest files, which an old copy of an archive lacks first. Returns whether those were all.
    pub async fn check_recent_history(
        &self,
        backup: BackupName,
        links: impl IntoIterator<Item = (Key, Link)>,
        count: usize,
    ) -> Result<bool, Error> {
        let mut pending = BTreeMap::<(u8, FileId), (Option<Timestamp>, Vec<Key>)>::new();
        let (mut links, mut files) = (Vec::from_iter(links), HashSet::new());
        loop {
            for (bucket, link) in links {
                let (latest, buckets) = pending.entry((link.level, link.file)).or_default();
                *latest = link.times.or(link.dates).map(|(_, latest)| latest).max(*latest);
                buckets.extend((link.level > 0).then_some(bucket));
            }
            if pending.is_empty() || files.len() >= count {
                return Ok(pending.is_empty());
            }
            let mut newest = Vec::from_iter(pending.iter().map(|(&target, &(latest, _))| (Reverse(latest), target)));
            if newest.len() > MAX_FILES {
                newest.select_nth_unstable(MAX_FILES);
            }
            let next = newest.iter().take(MAX_FILES).filter_map(|(_, target)| pending.remove_entry(target));
            let visits = next.map(|((_, file), (_, buckets))| {
                self.check_file(file, files.insert(file).then_some(Scrutiny::Index), buckets)
            });
            links = try_join_all(visits).await.map_err(|error| blame(backup, error))?.concat();
        }
    }

    /// Reads all the history that a backup needs, and that the `earlier` links of another do not lead to.
    pub async fn check_history_since(
        &self,
        backup: BackupName,
        links: &[(Key, Link)],
        earlier: &[(Key, Link)],
    ) -> Result<(), Error> {
        let shared: HashSet<_> = earlier.iter().map(target).collect();
        let unshared = |links: &[_]| Vec::from_iter(links.iter().copied().filter(|it| !shared.contains(&target(it))));
        let visit = |file, is_new: bool, buckets| async move {
            Ok(unshared(&self.check_file(file, is_new.then_some(Scrutiny::Contents), buckets).await?))
        };
        walk(unshared(links), visit, drop).await.map(drop).map_err(|error| blame(backup, error))
    }

    /// Those of the files that these links lead to which are missing, or whose index or forks are damaged. It asks the store,
    /// whatever is cached.
    pub async fn unreadable_files(&self, links: Vec<(Key, Link)>) -> Result<BTreeSet<FileId>, Error> {
        let (archive, unreadable) = (&self.patient(), &Mutex::new(BTreeSet::new()));
        let visit = |file, is_new: bool, buckets| async move {
            match archive.check_file(file, is_new.then_some(Scrutiny::Index), buckets).await {
                Err(Error::Missing(file) | Error::Damaged(file, _)) => _ = lock(unreadable).insert(file),
                visited => return visited,
            }
            Ok(Vec::new())
        };
        walk(links, visit, drop).await.map(|_| lock(unreadable).clone())
    }

    /// What a backup's links lead to. It reads every fork of this cluster's own, and passes over those that are lost, so its time
    /// grows with the ledger's age.
    pub async fn files_of(&self, links: &[(Key, Link)]) -> Result<KnownFiles, Error> {
        // An ancestor's files lead to none of this cluster's.
        let (own, hides_any) = (&HashSet::<_>::from_iter(self.own_files().await?), &AtomicBool::new(false));
        let visit = |file, _, buckets: Vec<Key>| async move {
            if own.contains(&file)
                && let Some(links) = self.unless_lost(|| self.visit(file, None, buckets.clone())).await?
            {
                return Ok(links);
            }
            hides_any.fetch_or(!self.remade_links(file, &buckets).await?.is_empty(), Relaxed);
            Ok(Vec::new())
        };
        let files = walk(links.iter().copied(), visit, drop).await?;
        Ok(KnownFiles { links: links.iter().map(target).collect(), files, hides_any: hides_any.load(Relaxed) })
    }

    /// The files that these links lead to, through the forks of those that it `opens`, and through forks that have been remade.
    pub(crate) async fn all_files_under(
        &self,
        links: impl IntoIterator<Item = (Key, Link)>,
        opens: impl Fn(FileId) -> bool,
    ) -> Result<HashSet<FileId>, Error> {
        self.files_under_but(&KnownFiles::default(), Vec::from_iter(links), opens).await
    }

    /// The same, but it may leave out the `known` files.
    pub(crate) async fn files_under_but(
        &self,
        known: &KnownFiles,
        links: Vec<(Key, Link)>,
        opens: impl Fn(FileId) -> bool,
    ) -> Result<HashSet<FileId>, Error> {
        let is_new = |link: &_| known.hides_any || !known.links.contains(&target(link));
        let (opens, is_new) = (&opens, &is_new);
        let visit = |file, _, buckets: Vec<Key>| async move {
            let read = || self.visit(file, None, buckets.clone());
            let mut links = match if opens(file) { self.unless_lost(read).await? } else { None } {
                Some(links) => links,
                None => self.remade_links(file, &buckets).await?,
            };
            links.retain(is_new);
            Ok(links)
        };
        walk(Vec::from_iter(links.into_iter().filter(is_new)), visit, drop).await
    }

    /// Like `visit`, but a lost file that has been given up leads on only by its remade forks.
    async fn check_file(
        &self,
        file: FileId,
        scrutiny: Option<Scrutiny>,
        buckets: Vec<Key>,
    ) -> Result<Vec<(Key, Link)>, Error> {
        match self.visit(file, scrutiny, buckets.clone()).await {
            Err(Error::Missing(_) | Error::Damaged(..)) if self.has_given_up(file).await? => {
                self.remade_links(file, &buckets).await
            }
            visited => visited,
        }
    }

    /// Checks a file, unless `scrutiny` is None, and gives the links in its forks of these buckets.
    async fn visit(
        &self,
        file: FileId,
        scrutiny: Option<Scrutiny>,
        buckets: Vec<Key>,
    ) -> Result<Vec<(Key, Link)>, Error> {
        match scrutiny {
            Some(Scrutiny::Index) => drop(self.reader.index(file).await?),
            Some(Scrutiny::Contents) => self.reader.check_contents(file).await?,
            None => {}
        }
        let mut links = Vec::new();
        for bucket in buckets {
            match self.reader.read(file, Wanted::Fork(bucket)).await? {
                Excerpt::Fork(fork) if !fork.is_empty() => links.extend(fork.into_iter().map(|link| (bucket, link))),
                _ => return Err(Error::Damaged(file, "it lacks a fork that leads to older files".into())),
            }
        }
        Ok(links)
    }
}

/// Gives the files that the links lead to. `visit` is told whether a file is new, and gives the links in its forks of some buckets.
async fn walk<F: Future<Output = Result<Vec<(Key, Link)>, Error>>>(
    links: impl IntoIterator<Item = (Key, Link)>,
    visit: impl Fn(FileId, bool, Vec<Key>) -> F,
    progress: impl Fn(u64),
) -> Result<HashSet<FileId>, Error> {
    let (mut pending, mut files) = (Pending::new(), HashSet::new());
    add(&mut pending, links);
    while !pending.is_empty() {
        let next = std::iter::from_fn(|| pending.pop_first()).take(MAX_FILES);
        let visits = next.map(|((level, file), buckets)| {
            visit(file, files.insert(file), if level > 0 { buckets } else { Vec::new() })
        });
        let forks = try_join_all(visits).await?;
        add(&mut pending, forks.into_iter().flatten());
        progress(files.len() as u64);
    }
    Ok(files)
}

fn add(pending: &mut Pending, links: impl IntoIterator<Item = (Key, Link)>) {
    links.into_iter().for_each(|(bucket, link)| pending.entry((link.level, link.file)).or_default().push(bucket));
}

/// A store that cannot be reached says nothing about the backup.
fn blame(backup: BackupName, error: Error) -> Error {
    let problem = match error {
        Error::Missing(file) => format!("{} is missing", crate::path(file)),
        Error::Damaged(file, how) => format!("{} is damaged ({how})", crate::path(file)),
        Error::NoArchive(_) => format!("{error}, which the object `ancestors` names"),
        error => return error,
    };
    Error::LacksHistory(backup, problem)
}
