//! What the index knows one file by: each of its references, each payer that has a rejection, and each second in which one of its
//! keys is dated.
//!
//! So a plain payment adds nothing to the index. Its key's second leads to a file or two of each shard, and the
//! [fingerprints](crate::fingerprints) in those to its row group. A key that was used late has the same path, since its second is
//! listed for the file that has it.

use std::{num::NonZeroU64, sync::Arc};

use ledger::{Day, FileId, Record, SearchTerm, Timestamp, TransferId, mix};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use crate::{
    Archive, Error,
    fingerprints::{hash_id, hash_reference},
    listings::await_listing,
    sealed,
};

const NEW: &str = "index/new";
/// Among a billion references, one search in a thousand looks in a file for nothing.
const TERM_BITS: u32 = 40;
/// The seconds that are remembered while a file's records are read, so that each is listed about once.
const RECENT_SECONDS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

/// The whole seconds that some records' times lie in: the first, and how many follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seconds(u64, u64);

/// Those of one file.
pub struct Terms {
    pub times: Seconds,
    /// In order, each once.
    pub terms: Vec<Term>,
}

impl Term {
    pub fn of(term: &SearchTerm) -> Term {
        match term {
            SearchTerm::Key(id) => Term::of_second(second_of(*id)),
            SearchTerm::Reference(reference) => Term::of_reference(reference),
            SearchTerm::Rejected(payer) => Term(hash_id(*payer) >> (u64::BITS - TERM_BITS)),
        }
    }

    fn of_reference(reference: &ledger::Reference) -> Term {
        Term(hash_reference(reference) >> (u64::BITS - TERM_BITS))
    }

    fn of_second(second: u64) -> Term {
        Term(mix(second) >> (u64::BITS - TERM_BITS))
    }
}

fn second_of(id: TransferId) -> u64 {
    id.date().0 / 1000
}

impl Seconds {
    pub fn of_day(day: Day) -> Seconds {
        Seconds(day.start().0 / 1000, 86_399)
    }

    /// The first millisecond and the last.
    pub fn span(self) -> (Timestamp, Timestamp) {
        (Timestamp(self.0 * 1000), Timestamp((self.0 + self.1) * 1000 + 999))
    }
}

impl Terms {
    /// None if the file has no outcome.
    pub fn of<'a>(records: impl Iterator<Item = &'a Record>) -> Option<Terms> {
        let (mut terms, mut recent) = (Vec::new(), [u64::MAX; RECENT_SECONDS]);
        let (mut earliest, mut latest) = (u64::MAX, 0);
        for record in records.filter(|record| record.is_keyed()) {
            (earliest, latest) = (earliest.min(record.at.0), latest.max(record.at.0));
            let second = second_of(record.transfer.id);
            if std::mem::replace(&mut recent[second as usize % RECENT_SECONDS], second) != second {
                terms.push(Term::of_second(second));
            }
            terms.extend(record.terms().reference.iter().map(Term::of_reference));
            if let ledger::Fact::Rejected(_) = record.fact {
                terms.push(Term::of(&SearchTerm::Rejected(record.transfer.from)));
            }
        }
        terms.sort_unstable();
        terms.dedup();
        (!terms.is_empty()).then(|| Terms { times: Seconds(earliest / 1000, latest / 1000 - earliest / 1000), terms })
    }

    /// Those of a file, given those of its parts.
    pub fn join(parts: Vec<Terms>) -> Option<Terms> {
        let first = parts.iter().map(|it| it.times.0).min()?;
        let last = parts.iter().map(|it| it.times.0 + it.times.1).max()?;
        let mut terms = Vec::from_iter(parts.into_iter().flat_map(|it| it.terms));
        terms.sort_unstable();
        terms.dedup();
        Some(Terms { times: Seconds(first, last - first), terms })
    }

    pub fn has(&self, term: Term) -> bool {
        self.terms.binary_search(&term).is_ok()
    }

    /// The bytes of the object that holds them.
    pub fn seal(&self, file: FileId) -> bytes::Bytes {
        let gaps = self.terms.iter().scan(0, |last, term| Some(term.0 - std::mem::replace(last, term.0)));
        sealed::seal(&path_of_new(file), &(self.times, Vec::from_iter(gaps)))
    }

    fn unseal(file: FileId, bytes: &[u8]) -> Option<Terms> {
        let (times, gaps): (_, Vec<u64>) = sealed::unseal(&path_of_new(file), bytes).ok()?;
        let terms = gaps.into_iter().scan(0, |sum: &mut u64, gap| {
            *sum += gap;
            Some(Term(*sum))
        });
        Some(Terms { times, terms: terms.collect() })
    }
}

pub fn path_of_new(file: FileId) -> Path {
    format!("{NEW}/{file}").into()
}

impl Archive {
    /// The file must be durable, so that the index leads to none that never was. Once this has returned, every listing shows the
    /// terms until a state has them.
    pub(crate) async fn note_terms(&self, file: FileId, sealed: bytes::Bytes) -> Result<(), Error> {
        // An indexer may take them, and delete them, before they have been seen. It does no harm to store them again.
        let store = async || {
            let path = path_of_new(file);
            tokio::try_join!(self.store.create(&path, sealed.clone()), self.add_witness(&path))?;
            let is_listed = self.lists_both(NEW, file.0.get()).await?;
            is_listed.then_some(()).ok_or_else(|| Error::Unreachable(format!("`{path}` is not listed")))
        };
        await_listing(store, |stored| matches!(stored, Err(Error::Unreachable(_)))).await
    }

    /// The files whose terms are not known to be in a run.
    pub(super) async fn new_files(&self) -> Result<Vec<FileId>, Error> {
        Ok(self.list_witnessed(NEW).await?.either().into_iter().filter_map(NonZeroU64::new).map(FileId).collect())
    }

    /// None if they have been deleted, or are damaged.
    pub(super) async fn new_terms(&self, file: FileId) -> Result<Option<Arc<Terms>>, Error> {
        let fetch = async { Ok(self.store.get(&path_of_new(file)).await?.and_then(|it| Terms::unseal(file, &it))) };
        self.reader.of_index(file, |terms: &Terms| size_of_val(&terms.terms[..]), fetch).await
    }
}
