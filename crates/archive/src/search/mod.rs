//! Finds payments by their key or their reference, through an index that says which files of history may have each.
//!
//! | object | holds |
//! | --- | --- |
//! | `index/new/FILE` | one file's [terms], until a run has them |
//! | `index/runs/NAME` | part of a sorted [run](runs) of many files' terms |
//! | `index/states-1/NUMBER` | which runs make up the index, and which files it lacks. See [`state`] |
//! | `marks/index/new/FILE`, `marks/index/states-1/NUMBER` | nothing: each is the *witness* of that object of the index |
//!
//! It is a log-structured merge tree (O'Neil and others, 1996), which the [`indexer`] keeps shallow. It is derived from the files,
//! and is built again if it is found damaged. A state names its runs, but nothing names a state or a new file's terms, so a loss
//! of those would look like an earlier time. Their witnesses show it, whatever has been deleted or put back under `index/`.
//!
//! **Invariant:** every file that a shard has named is listed as new, or is in a run of the newest state, or among the files which
//! that state says it lacks. A file's terms are stored and listed before its write ends, and deleted only once a state has them. A search lists
//! them before it reads the state, so it cannot miss both.
//!
//! An index that is built afresh learns of older files from a listing, from the shards, and from the files that name them. Before
//! format 7 it cannot ask the shards, so a search also tries the files that a node has [missed](crate::missing).

mod indexer;
mod inherited;
mod older;
mod runs;
mod state;
mod terms;
mod witness;

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{Day, FileId, Matches, PaymentCursor, PaymentPage, PaymentSearch, Timestamp, Unsearched};

pub(crate) use self::{indexer::Turns, terms::Terms};
use self::{
    state::State,
    terms::{Seconds, Term},
};
use crate::{Archive, Error};

/// The requests for parts of the index that one search has open at once. It has about 30 runs at a billion references.
const MAX_REQUESTS: usize = 32;
/// The files that it reads at once.
const MAX_FILES: usize = 16;
/// After so many row groups, a page ends short. That takes a reference which is common, among accounts that seldom use it.
const MAX_GROUPS: usize = 256;
/// So does one that has taken this long, once it has read as many files as it reads at once. A call is given up after 5 s.
const PAGE_TIMEOUT: Duration = Duration::from_secs(2);
/// How often a search starts again because a merge has deleted a run that it was reading.
const MAX_ATTEMPTS: usize = 4;

impl Archive {
    /// Searches every file whose write had ended before the call, or says which it has not. Buckets have this `depth`.
    pub async fn find_payments(&self, search: &PaymentSearch, depth: u8) -> Result<PaymentPage, Error> {
        self.find_payments_until(Instant::now() + PAGE_TIMEOUT, search, depth).await
    }

    async fn find_payments_until(
        &self,
        deadline: Instant,
        search: &PaymentSearch,
        depth: u8,
    ) -> Result<PaymentPage, Error> {
        // A note is deleted only once the index has its file, or is being built again. So the notes come first.
        let noted = self.list_missing().await?;
        let (mut candidates, state) = self.candidates(Term::of(&search.term)).await?;
        for file in noted {
            candidates.entry(file).or_insert(Seconds::of_day(file.day()));
        }
        let period = search.remaining_period();
        let mut files = Vec::from_iter(candidates.into_iter().filter(|(_, times)| period.overlaps(times.span())));
        files.sort_by_key(|&(_, times)| std::cmp::Reverse(times.span().1));

        let (mut matches, mut lost, mut groups, mut floor) = (Matches::new(search), state.lost, 0, None);
        let read = async |file| self.unless_lost(|| self.payments_in(file, search, depth)).await;
        let mut reads = stream::iter(files.clone()).map(|(file, _)| read(file)).buffered(MAX_FILES);
        for (done, (file, times)) in files.into_iter().enumerate() {
            let is_long = groups >= MAX_GROUPS || done >= MAX_FILES && Instant::now() >= deadline;
            let (latest, after) = (times.span().1, Timestamp(times.span().1.0 + 1));
            // The next page must start earlier than this one did.
            if matches.is_full_after(latest) || is_long && after.0 + 1 < period.until.0 {
                floor = Some(PaymentCursor::before(after));
                break;
            }
            match reads.try_next().await?.flatten() {
                Some((payments, read)) => {
                    groups += read;
                    matches.extend(payments);
                }
                None => _ = lost.insert(file),
            }
        }
        // The files under a lost fork are older than it, and as unknown.
        lost.retain(|file| period.since <= Seconds::of_day(file.day()).span().1);
        let unread = state.unread.map(FileId::day).filter(|&day| period.since <= Seconds::of_day(day).span().1);
        let last_day = lost.iter().map(|file| file.day()).chain(unread).max();
        let unsearched = last_day.map(|day| Unsearched {
            until: end_of(day),
            is_indexing: unread.is_some(),
            lost_files: lost.len() as u64,
        });
        Ok(matches.into_page(floor, unsearched))
    }

    /// The files that may have the term, and the state that says which others have not been considered.
    async fn candidates(&self, term: Term) -> Result<(BTreeMap<FileId, Seconds>, State), Error> {
        let mut failed = None;
        for _ in 0..MAX_ATTEMPTS {
            let new = self.new_files().await?;
            let of_new = stream::iter(new).map(|file| async move {
                Ok::<_, Error>(match self.new_terms(file).await? {
                    Some(terms) => terms.has(term).then_some((file, terms.times)),
                    // A later state than ours may be the first to have it.
                    None => Some((file, Seconds::of_day(file.day()))),
                })
            });
            let of_runs = async {
                let (mut number, mut state) = self.index_state().await?;
                if failed == Some(number) {
                    (number, state) = self.forget_index(&state).await?;
                }
                let reads = Vec::from_iter(state.runs.iter().map(|run| self.entries_with(run, term)));
                let found: Vec<_> = stream::iter(reads).buffer_unordered(MAX_REQUESTS).try_collect().await?;
                Ok((number, found.into_iter().collect::<Option<Vec<_>>>(), state))
            };
            let (of_new, (number, of_runs, state)) =
                tokio::try_join!(of_new.buffer_unordered(MAX_REQUESTS).try_collect::<Vec<_>>(), of_runs)?;
            if let Some(of_runs) = of_runs {
                let of_runs = of_runs.into_iter().flatten().map(|entry| (entry.file, entry.times));
                return Ok((of_new.into_iter().flatten().chain(of_runs).collect(), state));
            }
            failed = Some(number);
        }
        Ok((BTreeMap::new(), State::default()))
    }
}

/// The midnight after it, even if that has not come: no clock here says how late another node may have dated a record.
fn end_of(day: Day) -> Timestamp {
    Timestamp(Seconds::of_day(day).span().1.0 + 1)
}

/// Whether the index is being built, and has yet to read its first files.
pub fn is_index_unbegun(unsearched: Unsearched) -> bool {
    unsearched.is_indexing && unsearched.until == end_of(Day(u16::MAX))
}

#[cfg(test)]
pub(crate) mod tests;
