//! The shards' [`ArchiveMark`]s.
//!
//! | under `marks/` | holds |
//! | --- | --- |
//! | [`tree`] | the latest marks, filed by their prefixes, with the newest first |
//! | [`sheets`] | the later marks of idle shards, in one write for all that a node leads |
//! | [`flat`] | the marks of formats 1 to 3, which must all be listed to find any |
//! | [`logs`] | marks of another kind, by which the archive stands in for a voter |
//!
//! **Invariant:** a shard that is behind any stored mark is behind one that [`Archive::marks`] gives for its keys. A mark is left
//! out only for a higher one that covers the same keys, and a key's number never falls.

mod flat;
mod logs;
mod sheets;
mod tree;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::future::{OptionFuture, try_join_all};
use ledger::{ArchiveMark, MarkQuery, Prefix};
use tokio::time::Instant;

use self::{
    sheets::Sheet,
    tree::{Filed, Sequel},
};
use crate::{Archive, Error, lock};

/// How often a shard files a mark below the wider prefixes again, in case somebody has deleted its old ones there.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(3600);

/// What this process knows of the marks that it writes. To forget it would only cost requests.
#[derive(Default)]
pub(crate) struct Marks {
    shards: Mutex<BTreeMap<Prefix, Known>>,
    sheet: Mutex<Arc<Sheet>>,
    trials: logs::Trials,
}

/// What has been learnt of a shard since its marks were last read.
#[derive(Clone, Default)]
struct Known {
    /// The newest mark that this process has stored in the tree, and its leader's Raft term if it is an idle one.
    newest: Option<Filed>,
    idle_term: Option<u64>,
    /// When this process last filed a mark of it below the wider prefixes.
    announced: Option<Instant>,
    /// The flat marks of its keys, while they count.
    flat: Option<Vec<ArchiveMark>>,
}

impl Archive {
    /// The marks that decide whether a shard is behind the archive.
    pub async fn marks(&self, query: MarkQuery) -> Result<Vec<ArchiveMark>, Error> {
        let (verified, reading) = tokio::join!(self.verify(), tree::read(&self.store, query));
        let tree::Reading { mut marks, sequels } = verified.and(reading)?;
        let sheets = BTreeSet::from_iter(sequels.iter().filter_map(|sequel| sequel.sheet()));
        let (sheets, flat) = tokio::join!(
            try_join_all(sheets.into_iter().map(|id| sheets::read(&self.store, id))),
            OptionFuture::from(sequels.contains(&Sequel::Flat).then(|| flat::read(&self.store, query.keys))),
        );
        let flat = flat.transpose()?;
        marks.extend(sheets?.iter().chain(&flat).flatten().filter(|mark| mark.prefix.overlaps(query.keys)));
        lock(&self.marks.shards).insert(query.keys, Known { flat, ..Known::default() });
        Ok(marks.into_iter().collect())
    }

    /// Deletes the marks that later ones of these keys have superseded.
    pub async fn trim_marks(&self, keys: Prefix) -> Result<(), Error> {
        self.verify().await?;
        tree::trim(&self.store, keys).await
    }

    /// Stores the mark that comes before a file.
    pub async fn put_mark(&self, mark: ArchiveMark) -> Result<(), Error> {
        self.file_mark(Filed { mark, sequel: Sequel::Tree }, None).await
    }

    /// Stores a mark that has no file, for the leader of this Raft term. Only the first of a run of them costs a request of its own.
    pub async fn put_idle_mark(&self, mark: ArchiveMark, term: u64) -> Result<(), Error> {
        loop {
            let (sheet, known) = (lock(&self.marks.sheet).clone(), self.known(mark));
            let sequel = Sequel::Sheet(sheet.id);
            // In another term, another leader may have stored a newer mark, which leads no reader to this sheet.
            if known.idle_term != Some(term) || known.newest.is_none_or(|newest| newest.sequel != sequel) {
                return self.file_mark(Filed { mark, sequel }, Some(term)).await;
            }
            if sheet.put(self, mark).await? {
                return Ok(());
            }
            let mut current = lock(&self.marks.sheet);
            if current.id == sheet.id {
                *current = Arc::default();
                let store = self.store.patient();
                // Nothing waits for this, and what it leaves behind does no harm.
                tokio::spawn(async move { sheets::trim(&store, sheet.id).await });
            }
        }
    }

    /// A shard's first mark in format 4 is a flat one too. That outdates the folders from before the upgrade, even if they come back
    /// with a program that reads no others.
    async fn file_mark(&self, filed: Filed, idle_term: Option<u64>) -> Result<(), Error> {
        let (mark, known) = (filed.mark, self.known(filed.mark));
        // A write that fails may take effect, and then hides the mark that leads to a sheet.
        lock(&self.marks.shards).entry(mark.prefix).or_default().idle_term = None;
        self.verify().await?;
        if let Some(earlier) = &known.flat {
            flat::put(&self.store, mark, earlier).await?;
        }
        let announced = known.newest.and(known.announced).filter(|at| at.elapsed() < ANNOUNCEMENT_INTERVAL);
        if announced.is_none() {
            tree::announce(&self.store, filed).await?;
        }
        tree::put(&self.store, filed).await?;
        let announced = announced.or(Some(Instant::now()));
        let known = Known { newest: Some(filed), idle_term, announced, flat: None };
        lock(&self.marks.shards).insert(mark.prefix, known);
        Ok(())
    }

    /// A mark of an earlier epoch was another shard's, which had the same prefix.
    fn known(&self, mark: ArchiveMark) -> Known {
        let known = lock(&self.marks.shards).get(&mark.prefix).cloned().unwrap_or_default();
        Known { newest: known.newest.filter(|newest| newest.mark.epoch() == mark.epoch()), ..known }
    }
}
