//! Keeps the index shallow, and reads the files that are older than it. No payment and no file waits for any of this.
//!
//! Runs are in tiers by size, and eight of one tier are merged into one. So a billion references make some 30 runs, and each has
//! been written six times.

use std::{
    collections::{BTreeSet, HashSet},
    time::Duration,
};

use futures_util::{
    StreamExt, TryStreamExt,
    future::try_join_all,
    stream::{self, FuturesUnordered},
};
use ledger::FileId;
use tokio::sync::Mutex;

use super::{
    older::{ANCESTORS, Gleaned, MAX_BATCH_ENTRIES, MAX_BATCH_FILES, MAX_DECODINGS, OlderFiles, entries},
    runs::{Entry, RUNS, Run},
    state::State,
    terms::path_of_new,
    witness::with_witness,
};
use crate::{Archive, Error, lineage::Ancestors, listings::LISTING_TIMEOUT};

/// So many new files, or runs of one tier, are merged at once.
const FAN_IN: usize = 8;
/// The runs of the lowest tier have fewer entries than this.
const SMALLEST_TIER: u64 = if cfg!(test) { 16 } else { 8192 };
const TIERS: usize = 12;
/// The new files whose terms are fetched at once. A full batch may still grow by so many.
const MAX_TERMS_READ: usize = 30;
/// Each search reads the terms of all new files. So while this many keep coming, the indexer does not wait to be called again.
const BUSY_FILES: usize = 64;
/// That ends after so many passes, since another node may have taken over.
const MAX_PASSES: usize = 8;
/// After this time, a listing has every file that had been written. The unit tests' stores list at once.
const LISTING_WAIT: Duration = if cfg!(test) { Duration::ZERO } else { LISTING_TIMEOUT };
/// A part that no state has named for this long was left by a merge that failed.
const ORPHAN_AGE: Duration = Duration::from_secs(86_400);
/// A merge of this tier or a higher one also looks for such parts.
const SWEEPING_TIER: usize = 2;

/// One process does each job once at a time. A long merge so holds up no shorter one.
#[derive(Default)]
pub(crate) struct Turns {
    absorbing: Mutex<()>,
    catching_up: Mutex<()>,
    merging: [Mutex<()>; TIERS],
}

#[derive(Default)]
struct NewBatch {
    files: Vec<FileId>,
    entries: Vec<Entry>,
    /// Those of the files that have neither their terms nor their contents.
    lost: Vec<FileId>,
}

fn tier(run: &Run) -> usize {
    ((run.entries * FAN_IN as u64 / SMALLEST_TIER).max(1).ilog(FAN_IN as u64) as usize).min(TIERS - 1)
}

impl Archive {
    /// Puts the terms of the newest files in a run, once there are enough of them, and merges runs.
    pub async fn tend_index(&self) -> Result<(), Error> {
        for _ in 0..MAX_PASSES {
            if self.take_in_new_files().await? < BUSY_FILES {
                break;
            }
        }
        Ok(())
    }

    /// Gives their number.
    async fn take_in_new_files(&self) -> Result<usize, Error> {
        let Ok(turn) = self.turns.absorbing.try_lock() else { return Ok(0) };
        let new = self.new_files().await?;
        if new.len() < FAN_IN {
            return Ok(0);
        }
        self.verify().await?;
        let (count, mut new) = (new.len(), new.into_iter());
        while new.len() > 0 {
            let NewBatch { files, entries, lost } = self.read_new(&mut new).await?;
            let run = self.write_run(entries).await?;
            let add = |state: &mut State| {
                state.runs.extend(run.clone());
                state.lost.extend(&lost);
                true
            };
            self.change_index(add, files.iter().flat_map(|&file| with_witness(path_of_new(file))).collect()).await?;
        }
        drop(turn);
        self.merge_tiers().await.map(|()| count)
    }

    /// Takes files until it has a batch. Each batch costs a change of state, so many small files must share one.
    async fn read_new(&self, new: &mut impl Iterator<Item = FileId>) -> Result<NewBatch, Error> {
        let (mut batch, mut reads, mut unread) = (NewBatch::default(), FuturesUnordered::new(), Vec::new());
        let mut new = new.take(MAX_BATCH_FILES);
        loop {
            let room = if batch.entries.len() < MAX_BATCH_ENTRIES && unread.len() < MAX_DECODINGS {
                MAX_TERMS_READ - reads.len()
            } else {
                0
            };
            reads.extend(new.by_ref().take(room).map(|file| async move { (file, self.new_terms(file).await) }));
            let Some((file, terms)) = reads.next().await else { break };
            batch.files.push(file);
            match terms? {
                Some(terms) => batch.entries.extend(entries(file, &terms)),
                None => unread.push(file),
            }
        }
        let older = &OlderFiles::of(self);
        let read = |file| async move { Ok::<_, Error>((file, older.read(file).await?)) };
        let mut reads = stream::iter(unread).map(read).buffer_unordered(MAX_DECODINGS);
        while let Some((file, read)) = reads.try_next().await? {
            match read {
                Some(gleaned) => batch.entries.extend(gleaned.entries),
                None => batch.lost.push(file),
            }
        }
        Ok(batch)
    }

    /// Indexes the files that are older than the index, and begins again if a lost one is back. Call it only once every node that writes files
    /// stores their terms too, as all do from format 6 on. This is for an archive that has no shards to ask.
    pub async fn complete_index(&self) -> Result<(), Error> {
        self.check_and_complete_index(async { Ok(BTreeSet::new()) }, drop).await
    }

    /// The same. It reads every file that a restored cluster has inherited, the newest first, so it is also the check of those.
    /// It reports each that is lost, unless a salvage has given it up. `linked` asks every shard for the files that it links to.
    pub async fn check_and_complete_index(
        &self,
        linked: impl Future<Output = Result<BTreeSet<FileId>, Error>>,
        report: impl Fn(FileId),
    ) -> Result<(), Error> {
        let Ok(_turn) = self.turns.catching_up.try_lock() else { return Ok(()) };
        let (_, mut state) = self.index_state().await?;
        if state.unread.is_none() && state.lost.is_empty() {
            return Ok(());
        }
        self.verify().await?;
        // A lost file may have been the only one to name others, which may have come back with it.
        for file in state.lost.clone() {
            if self.is_back(file).await? {
                (_, state) = self.forget_index(&state).await?;
                break;
            }
            self.report_lost(file, &report).await?;
        }
        if state.generation == 0 {
            self.change_index(|state| state.generation == 0, Vec::new()).await?;
            (_, state) = self.index_state().await?;
        }
        let Some(unread) = state.unread else { return Ok(()) };
        // The listing must have every file that is older than the state, since only a forgotten index may have had its terms.
        tokio::time::sleep(LISTING_WAIT).await;
        let linked = linked.await?;
        let listed = BTreeSet::from_iter(self.files_of_ledger().await?);
        let mut files = BTreeSet::from_iter(listed.range(..=unread).copied());
        let mut seen = &listed | &state.lost;
        // If a bucket's newest files have been deleted, only its shard knows of them.
        files.extend(linked.into_iter().filter(|&it| seen.insert(it)));
        let older = OlderFiles::of(self);
        loop {
            let (mut all, mut lost, mut batch) = (Vec::new(), Vec::new(), BTreeSet::new());
            for (file, read) in older.read_batch(&mut files).await? {
                batch.insert(file);
                let Some(Gleaned { entries, earlier, .. }) = read else {
                    self.report_lost(file, &report).await?;
                    lost.push(file);
                    continue;
                };
                all.extend(entries);
                // No listing shows a file that has been deleted, but the files after it still name it. It is lost until it has been read.
                for unlisted in earlier.into_iter().filter(|&it| seen.insert(it)) {
                    lost.push(unlisted);
                    files.insert(unlisted);
                }
            }
            let run = self.write_run(all).await?;
            let unread = state.unread.min(files.last().copied());
            let advance = |newest: &mut State| {
                newest.runs.extend(run.clone());
                newest.lost.retain(|file| !batch.contains(file));
                newest.lost.extend(&lost);
                (newest.generation, std::mem::replace(&mut newest.unread, unread)) == (state.generation, state.unread)
            };
            if !self.change_index(advance, Vec::new()).await? {
                // Another node is doing the same.
                return self.store.delete_all(run.iter().flat_map(Run::paths).collect()).await;
            }
            self.merge_tiers().await?;
            if files.is_empty() {
                return Ok(());
            }
            state.unread = unread;
        }
    }

    async fn is_back(&self, lost: FileId) -> Result<bool, Error> {
        Ok(if lost == ANCESTORS {
            self.origin_links().await?.is_some()
        } else {
            OlderFiles::of(self).read(lost).await?.is_some()
        })
    }

    async fn report_lost(&self, file: FileId, report: &impl Fn(FileId)) -> Result<(), Error> {
        if file != ANCESTORS && !self.has_given_up(file).await? {
            report(file);
        }
        Ok(())
    }

    /// For a file that a node has missed, and that is back. If the index was built without it, that is begun again.
    pub(crate) async fn index_returned(&self, file: FileId) -> Result<(), Error> {
        let (_, state) = self.index_state().await?;
        let Some(Gleaned { entries, .. }) = OlderFiles::of(self).read(file).await?.filter(|_| state.generation != 0)
        else {
            return Ok(());
        };
        match entries.first() {
            Some(entry) if self.candidates(entry.term).await?.0.contains_key(&file) => Ok(()),
            _ => self.forget_index(&state).await.map(drop),
        }
    }

    /// This cluster's own, and those that it has from before a restore. The ancestors' others have records that were lost.
    async fn files_of_ledger(&self) -> Result<Vec<FileId>, Error> {
        let mut files = self.own_files().await?;
        match self.inherited_files().await? {
            Some(inherited) => files.extend(inherited),
            None if Ancestors::list(&self.store).await?.is_empty() => {}
            // It stands for all of them, and is lost until the note of the origin has been made.
            None => files.push(ANCESTORS),
        }
        Ok(files)
    }

    async fn merge_tiers(&self) -> Result<(), Error> {
        loop {
            let (_, state) = self.index_state().await?;
            if !try_join_all((0..TIERS).map(|tier| self.merge_tier(&state, tier))).await?.contains(&true) {
                return Ok(());
            }
        }
    }

    /// Returns whether it has merged anything.
    async fn merge_tier(&self, state: &State, number: usize) -> Result<bool, Error> {
        let runs = Vec::from_iter(state.runs.iter().filter(|run| tier(run) == number).take(FAN_IN).cloned());
        let (Ok(_turn), FAN_IN) = (self.turns.merging[number].try_lock(), runs.len()) else { return Ok(false) };
        let has_all = |state: &State| runs.iter().all(|run| state.runs.iter().any(|it| it.is(run)));
        let Some(merged) = self.merge_runs(&runs).await? else {
            let (_, newest) = self.index_state().await?;
            return if has_all(&newest) { self.forget_index(&newest).await.map(|_| false) } else { Ok(false) };
        };
        let replace = |state: &mut State| {
            let applies = has_all(state);
            state.runs.retain(|it| !runs.iter().any(|run| run.is(it)));
            state.runs.push(merged.clone());
            applies
        };
        if !self.change_index(replace, runs.iter().flat_map(Run::paths).collect()).await? {
            self.store.delete_all(merged.paths().collect()).await?;
        } else if number >= SWEEPING_TIER {
            self.delete_orphans().await?;
        }
        Ok(true)
    }

    /// The ages are by the store's own dates. If it should delete a part that is needed, the index is built again.
    async fn delete_orphans(&self) -> Result<(), Error> {
        let parts = self.store.objects(&RUNS.into()).await?;
        let named = HashSet::<_>::from_iter(self.index_state().await?.1.runs.iter().flat_map(Run::paths));
        let old = parts.iter().map(|part| part.written).max().unwrap_or_default().minus(ORPHAN_AGE);
        let orphans = parts.into_iter().filter(|part| part.written < old && !named.contains(&part.path));
        self.store.delete_all(orphans.map(|part| part.path).collect()).await
    }
}
