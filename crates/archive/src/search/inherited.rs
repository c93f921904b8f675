//! Decides which rows of an earlier cluster's files are this ledger's.
//!
//! **Invariant:** such a row counts only if its own bucket's catalogue leads to its file, as for a look-up by key. After a salvage one
//! bucket can lead to a file in which another has rows that were lost, or that have been made again at a later time.

use std::{collections::HashSet, num::NonZeroU64};

use ledger::{FileId, FoundPayment, Key, Link, Matches, PaymentSearch, Prefix, Transfer};

use crate::{Archive, Error};

/// What the links that this cluster began with are cached as. No file or part of a run has this name.
const ORIGIN: FileId = FileId(NonZeroU64::new(0xfe << 56).unwrap());

impl Archive {
    /// The newest matches that this ledger has in the file, and how many row groups were read for them. Buckets have this `depth`.
    pub(super) async fn payments_in(
        &self,
        file: FileId,
        search: &PaymentSearch,
        depth: u8,
    ) -> Result<(Vec<FoundPayment>, usize), Error> {
        let (mut found, mut groups) = self.reader.find_payments(file, search).await?;
        if found.is_empty() || self.is_own(file).await? {
            return Ok((found, groups));
        }
        let memory = |links: &Vec<(Key, Link)>| size_of_val(&links[..]);
        let origin = self.reader.of_index(ORIGIN, memory, self.origin_links()).await?.ok_or(Error::Missing(file))?;
        let (mut kept, mut rest) = (Matches::new(search), search.clone());
        while let Some(oldest) = found.last().map(FoundPayment::cursor) {
            let has_more = found.len() > search.limit.min(PaymentSearch::MAX_LIMIT).into();
            for payment in found {
                if self.leads_to(&origin, file, payment.transfer, depth).await? {
                    kept.extend([payment]);
                }
            }
            if !has_more || kept.is_full_after(ledger::Timestamp(0)) {
                break;
            }
            // Those that do not count may have crowded out some that do.
            rest.before = Some(oldest);
            let read;
            (found, read) = self.reader.find_payments(file, &rest).await?;
            groups += read;
        }
        Ok((kept.into_all(), groups))
    }

    /// Whether a look-up of this payer's key would read the file. It fails if a lost fork keeps that from being known.
    async fn leads_to(&self, origin: &[(Key, Link)], file: FileId, key: Transfer, depth: u8) -> Result<bool, Error> {
        let bucket = Prefix::of(key.from.key(), depth).first();
        let mut pending = Vec::from_iter(origin.iter().filter(|it| it.0 == bucket).map(|it| it.1));
        let (mut opened, mut answer) = (HashSet::new(), Ok(false));
        while let Some(link) = pending.pop() {
            if !link.may_hold(key.id.date()) {
                continue;
            }
            if link.level == 0 && link.file == file {
                return Ok(true);
            }
            if link.level > 0 && opened.insert(link.file) {
                let mut fork = self.fork_in(&[link.file], bucket).await?;
                if fork.is_none() {
                    fork = self.fork_in(&self.substitutes(link.file).await?, bucket).await?;
                }
                match fork {
                    Some(links) => pending.extend(links),
                    None => answer = Err(Error::Missing(link.file)),
                }
            }
        }
        answer
    }
}
