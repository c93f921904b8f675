//! Spares a refund the files of a merchant who refunds old payments all the time. Each of those has a mark of some old date, so no link's
//! dates rule it out. A *summary* lists one account's late ids under a whole fork, and is made once a look-up has had to go through that.
//!
//! **Invariant:** each id of the account that is under the fork, and is dated before `listed_before`, has its fingerprint in the summary.
//! Files never change, so that stays true. A summary that is missing or damaged costs only time, and no listing is needed to find one.

use std::sync::Arc;

use futures_util::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use ledger::{AccountId, Excerpt, FeedTime, FileId, Key, Link, Timestamp, TransferId};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::Reader;
use crate::{
    Error,
    filter::{Fingerprint, fingerprint_of},
    lock, sealed,
    store::Overwrite::Same,
};

/// The cache has a summary under this offset of its fork's file, plus a hash of its account.
const SUMMARY: u64 = 1 << 62;
/// A fork needs none if fewer of its links cover the date, as in the one that the date falls in.
const MIN_COVERING_LINKS: usize = 3;
/// The most that wait to be made. A later look-up asks for the others.
const MAX_WANTED: usize = 256;
/// One with more fingerprints rules nothing out, and leaves that to those of its links. It would take over 4 MB.
const MAX_FINGERPRINTS: usize = 1 << 20;
/// The ids under a link are listed only if one is dated this long before its first record.
const MIN_LATENESS: std::time::Duration = std::time::Duration::from_secs(60);
/// The files that are read at once for one. Payments wait for the reader's other requests.
const MAX_FILES: usize = 4;

/// One account's part of its bucket's fork.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub file: FileId,
    pub bucket: Key,
    pub account: AccountId,
}

#[derive(Clone, Serialize, Deserialize)]
struct Summary {
    account: AccountId,
    listed_before: Timestamp,
    /// In order.
    fingerprints: Vec<Fingerprint>,
}

impl Subject {
    fn path(self) -> Path {
        format!("index/late/{:032x}-{}", u128::from(self.account), self.file).into()
    }
}

impl Summary {
    fn of_none(account: AccountId, listed_before: Timestamp) -> Summary {
        Summary { account, listed_before, fingerprints: Vec::new() }
    }

    fn join(account: AccountId, parts: Vec<Summary>) -> Summary {
        let listed_before = parts.iter().map(|it| it.listed_before).min().unwrap_or(Timestamp(u64::MAX));
        let mut fingerprints = Vec::from_iter(parts.into_iter().flat_map(|it| it.fingerprints));
        if listed_before == Timestamp(0) || fingerprints.len() > MAX_FINGERPRINTS {
            return Summary::of_none(account, Timestamp(0));
        }
        fingerprints.sort_unstable();
        Summary { account, listed_before, fingerprints }
    }

    fn rules_out(&self, id: TransferId) -> bool {
        id.date() < self.listed_before && self.fingerprints.binary_search(&fingerprint_of(self.account, id)).is_err()
    }
}

impl Reader {
    pub(super) async fn fork_for(&self, subject: Subject, id: TransferId) -> Result<Excerpt, Error> {
        let summary = self.stored_summary(subject).await;
        if summary.as_ref().is_some_and(|it| it.rules_out(id)) {
            return Ok(Excerpt::Inactive);
        }
        let links = self.fork(&*self.index(subject.file).await?, subject.bucket).await?;
        let mut wanted = lock(&self.unsummarised);
        let is_wide = links.iter().filter(|link| link.may_hold(id.date())).count() >= MIN_COVERING_LINKS;
        if summary.is_none() && is_wide && wanted.len() < MAX_WANTED {
            wanted.insert(subject);
        }
        Ok(Excerpt::Fork(links))
    }

    /// Makes the summaries that look-ups have lacked, unless another call is doing so.
    pub async fn summarise(&self) -> Result<(), Error> {
        let Ok(_turn) = self.summarising.try_lock() else { return Ok(()) };
        let next = || lock(&self.unsummarised).pop_first();
        while let Some(subject) = next() {
            self.summary(subject).await?;
        }
        Ok(())
    }

    pub fn lacks_summaries(&self) -> bool {
        !lock(&self.unsummarised).is_empty()
    }

    async fn stored_summary(&self, subject: Subject) -> Option<Arc<Summary>> {
        let fetch = || async {
            let (path, _turn) = (subject.path(), self.requests.acquire().await);
            let stored = self.store.get(&path).await?.and_then(|it| sealed::unseal(&path, &it).ok());
            stored.ok_or(Error::Missing(subject.file))
        };
        let (key, memory) = (SUMMARY | subject.account.key().0 >> 2, |it: &Summary| size_of_val(&it.fingerprints[..]));
        // A caller can give two accounts one key.
        self.cached((subject.file, key), memory, fetch).await.ok().filter(|it| it.account == subject.account)
    }

    fn summary(&self, subject: Subject) -> BoxFuture<'_, Result<Summary, Error>> {
        let make = async move {
            if let Some(stored) = self.stored_summary(subject).await {
                return Ok(Summary::clone(&stored));
            }
            let (summary, path) = (self.summarise_fork(subject).await?, subject.path());
            self.store.replace(Same, &path, sealed::seal(&path, &summary)).await.map(|()| summary)
        };
        make.boxed()
    }

    fn summarise_fork(&self, subject: Subject) -> BoxFuture<'_, Result<Summary, Error>> {
        let make = async move {
            let links = self.fork(&*self.index(subject.file).await?, subject.bucket).await?;
            let first = links.first().ok_or_else(|| Error::Damaged(subject.file, "it lacks a fork".into()))?;
            let width = if first.level == 0 { MAX_FILES } else { 1 };
            let parts = stream::iter(links).map(|link| self.summarise_link(link, subject)).buffered(width);
            Ok(Summary::join(subject.account, parts.try_collect().await?))
        };
        make.boxed()
    }

    async fn summarise_link(&self, link: Link, subject @ Subject { account, .. }: Subject) -> Result<Summary, Error> {
        let oldest = link.dates.map_or(Timestamp(u64::MAX), |(oldest, _)| oldest);
        let first_record = link.times.map_or(Timestamp(u64::MAX), |(earliest, _)| FeedTime(earliest.0).date());
        match link.level {
            _ if oldest >= first_record.minus(MIN_LATENESS) => Ok(Summary::of_none(account, oldest)),
            0 => {
                let index = self.index(link.file).await?;
                let lists = index.groups_of(account).iter().map(|group| group.ids.late());
                let part =
                    |(listed_before, late): (_, &[_])| Summary { account, listed_before, fingerprints: late.to_vec() };
                Ok(Summary::join(account, lists.map(part).collect()))
            }
            // No look-up asks for the summary of so low a fork.
            1 => self.summarise_fork(Subject { file: link.file, ..subject }).await,
            _ => self.summary(Subject { file: link.file, ..subject }).await,
        }
    }
}
