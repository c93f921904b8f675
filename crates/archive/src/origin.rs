//! What a restored cluster's archive keeps of the backup that it began with, since that backup may be pruned or lost.
//!
//! | object | holds |
//! | --- | --- |
//! | `origin-links` | the backup's links to its history |
//! | `given-up` | the files that salvages have gone on without, here or in an ancestor |
//!
//! **Invariant:** the links lead only to records from before the backup's cut. A file that has been given up is still read if it is
//! there, and is never taken to be empty if it is not.

use std::collections::{BTreeMap, BTreeSet};

use ledger::{Excerpt, FileId, Key, Link, Wanted};
use wire::BackupName;

use crate::{Archive, Error, file_named, sealed, store::Overwrite::Same};

const LINKS: &str = "origin-links";
const GIVEN_UP: &str = "given-up";

impl Archive {
    /// Notes that this archive's cluster begins with this backup of `source`, which has these links. The attempts of a promotion
    /// have different backups, so this must come only after the [founding](Archive::note_founding) that has won.
    pub async fn note_origin(&self, source: &Archive, backup: BackupName, links: &[(Key, Link)]) -> Result<(), Error> {
        self.inherit_losses_of(source, backup).await?;
        self.store.replace(Same, &LINKS.into(), sealed::seal(&LINKS.into(), &links)).await
    }

    /// Takes what `source`, and the salvage that made this backup, say of lost files.
    pub async fn inherit_losses_of(&self, source: &Archive, backup: BackupName) -> Result<(), Error> {
        self.give_up(source, source.files_that_salvage_lacked(backup).await?).await
    }

    async fn give_up(&self, source: &Archive, more: impl IntoIterator<Item = String>) -> Result<(), Error> {
        let mut given_up: BTreeSet<String> = source.read_note(GIVEN_UP).await?;
        given_up.extend(more);
        if !given_up.is_empty() {
            self.write_note(Same, GIVEN_UP, &given_up).await?;
        }
        self.inherit_remade_forks(source).await
    }

    /// Gives a standby's copy what the primary's archive says of lost files.
    pub(crate) async fn inherit_losses(&self, primary: &Archive) -> Result<(), Error> {
        self.give_up(primary, []).await
    }

    /// None if the note is missing or damaged.
    pub async fn origin_links(&self) -> Result<Option<Vec<(Key, Link)>>, Error> {
        Ok(self.store.get(&LINKS.into()).await?.and_then(|it| sealed::unseal(&LINKS.into(), &it).ok()))
    }

    /// The ancestors' files that hold the history from before this cluster began. None if no sound note says which those are.
    pub async fn inherited_files(&self) -> Result<Option<Vec<FileId>>, Error> {
        let Some(links) = self.origin_links().await? else { return Ok(None) };
        Ok(Some(Vec::from_iter(BTreeSet::from_iter(self.all_files_under(links, |_| true).await?))))
    }

    /// The links that this cluster began with, given those of any of its own backups. In each bucket they come before the first
    /// link to its own records. None if a file on the way is lost.
    pub async fn inherited_among(&self, links: Vec<(Key, Link)>) -> Result<Option<Vec<(Key, Link)>>, Error> {
        let (own, mut inherited) = (BTreeSet::from_iter(self.own_files().await?), Vec::new());
        for catalogue in links.chunk_by(|one, next| one.0 == next.0) {
            let (bucket, mut links) = (catalogue[0].0, Vec::from_iter(catalogue.iter().map(|&(_, link)| link)));
            loop {
                let first_own = links.iter().position(|link| own.contains(&link.file)).unwrap_or(links.len());
                inherited.extend(links[..first_own].iter().map(|&link| (bucket, link)));
                let Some(fork) = links.get(first_own).filter(|link| link.level > 0) else { break };
                let Some(below) = self.fork_in(&[fork.file], bucket).await? else { return Ok(None) };
                links = below;
            }
        }
        // A file that is nowhere may have been its own.
        for file in BTreeSet::from_iter(inherited.iter().map(|(_, link)| link.file)) {
            if self.unless_lost(|| self.reader.index(file)).await?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(inherited))
    }

    /// Whether the caller is the first to ask for this turn at making `origin-links`.
    pub async fn take_origin_turn(&self, turn: u64, caller: u64) -> Result<bool, Error> {
        self.store.create(&format!("probes/{LINKS}-{turn}").into(), format!("{caller:016x}\n").into()).await
    }

    pub(crate) async fn has_given_up(&self, file: FileId) -> Result<bool, Error> {
        let names: Vec<String> = self.read_note(GIVEN_UP).await?;
        Ok(names.iter().any(|name| file_named(name) == Some(file)))
    }

    /// Like [`read_all`](Archive::read_all), but a missing or damaged file that a salvage has given up gives
    /// [what takes its place](Archive::in_place_of).
    pub async fn read_unless_given_up(&self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Excerpt>, Error> {
        let mut gone = BTreeMap::<FileId, std::vec::IntoIter<Excerpt>>::new();
        loop {
            let is_gone = |(file, _): &(FileId, Wanted)| gone.contains_key(file);
            match self.read_all(parts.iter().copied().filter(|it| !is_gone(it)).collect()).await {
                Ok(excerpts) => {
                    let mut excerpts = excerpts.into_iter();
                    let next = |(file, _): &(FileId, Wanted)| gone.get_mut(file).unwrap_or(&mut excerpts).next();
                    return Ok(parts.iter().filter_map(next).collect());
                }
                Err(error @ (Error::Missing(file) | Error::Damaged(file, _))) => {
                    if !self.has_given_up(file).await? {
                        return Err(error);
                    }
                    let wanted = Vec::from_iter(parts.iter().filter(|it| it.0 == file).map(|it| it.1));
                    gone.insert(file, self.in_place_of(file, &wanted).await?.into_iter());
                }
                Err(error) => return Err(error),
            }
        }
    }
}
