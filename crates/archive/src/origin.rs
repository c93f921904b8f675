//! What a restored cluster's archive keeps of the backup that it began with, since that backup may be pruned or lost.
//!
//! | object | holds |
//! | --- | --- |
//! | `origin-links` | the backup's links to its history |
//! | `given-up` | the files that salvages have gone on without, here or in an ancestor |
//!
//! **Invariant:** the links lead only to records from before the backup's cut. A file that has been given up is still read if it is
//! there, and is never taken to be empty if it is not.

use std::collections::BTreeSet;

use ledger::{Excerpt, FileId, Key, Link, Wanted};
use wire::BackupName;

use crate::{Archive, Error, file_named, sealed};

const LINKS: &str = "origin-links";
const GIVEN_UP: &str = "given-up";

impl Archive {
    /// Notes that this archive's cluster begins with this backup of `source`, which has these links.
    pub async fn note_origin(&self, source: &Archive, backup: BackupName, links: &[(Key, Link)]) -> Result<(), Error> {
        let mut given_up: BTreeSet<String> = source.read_note(GIVEN_UP).await?;
        given_up.extend(source.files_that_salvage_lacked(backup).await?);
        if !given_up.is_empty() {
            self.write_note(GIVEN_UP, &given_up).await?;
        }
        self.store.replace(&LINKS.into(), sealed::seal(&LINKS.into(), &links)).await
    }

    /// None if the note is missing or damaged.
    pub async fn origin_links(&self) -> Result<Option<Vec<(Key, Link)>>, Error> {
        Ok(self.store.get(&LINKS.into()).await?.and_then(|it| sealed::unseal(&LINKS.into(), &it).ok()))
    }

    /// The ancestors' files that hold the history from before this cluster began. None if no sound note says which those are.
    pub async fn inherited_files(&self) -> Result<Option<Vec<FileId>>, Error> {
        let Some(links) = self.origin_links().await? else { return Ok(None) };
        Ok(Some(Vec::from_iter(BTreeSet::from_iter(self.files_under(links, |_| true).await?))))
    }

    pub(crate) async fn has_given_up(&self, file: FileId) -> Result<bool, Error> {
        let names: Vec<String> = self.read_note(GIVEN_UP).await?;
        Ok(names.iter().any(|name| file_named(name) == Some(file)))
    }

    /// Like [`read_all`](Archive::read_all), but a missing or damaged file that a salvage has given up gives [`Excerpt::GivenUp`].
    pub async fn read_unless_given_up(&self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Excerpt>, Error> {
        let mut gone = BTreeSet::new();
        loop {
            let is_gone = |(file, _): &(FileId, Wanted)| gone.contains(file);
            match self.read_all(parts.iter().copied().filter(|it| !is_gone(it)).collect()).await {
                Ok(excerpts) => {
                    let mut excerpts = excerpts.into_iter();
                    let next = |part| if is_gone(part) { Some(Excerpt::GivenUp) } else { excerpts.next() };
                    return Ok(parts.iter().filter_map(next).collect());
                }
                Err(error @ (Error::Missing(file) | Error::Damaged(file, _))) => {
                    if !self.has_given_up(file).await? {
                        return Err(error);
                    }
                    gone.insert(file);
                }
                Err(error) => return Err(error),
            }
        }
    }
}
