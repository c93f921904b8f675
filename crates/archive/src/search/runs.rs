//! A run: the terms of many files, in order, each with the file that has it. It never changes.
//!
//! It is cut into parts of a few megabytes, so that a merge of any size needs little memory. A part is its pages, and then a list of
//! them. So one term takes two requests to find, or one if the list is cached.

use std::{cmp::Reverse, collections::BinaryHeap, num::NonZeroU64, ops::RangeInclusive};

use bytes::Bytes;
use ledger::FileId;
use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::terms::{Seconds, Term};
use crate::{Archive, Error, compute, index::Extent};

pub const RUNS: &str = "index/runs";
/// About 16 KB, which a store sends as soon as it does one byte.
const PAGE_ENTRIES: usize = 1024;
const PART_ENTRIES: usize = if cfg!(test) { 3000 } else { 256 * PAGE_ENTRIES };
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub term: Term,
    pub file: FileId,
    pub times: Seconds,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Run {
    pub entries: u64,
    /// In the order of their terms. It has one at least.
    pub parts: Vec<Part>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Part {
    /// Random. Its top bits are all set, as those of no file are for a century, so the two can share a cache.
    name: FileId,
    terms: RangeInclusive<Term>,
    pages: Extent,
}

type Pages = Vec<(RangeInclusive<Term>, Extent)>;

impl Run {
    pub fn is(&self, other: &Run) -> bool {
        self.parts[0].name == other.parts[0].name
    }

    pub fn paths(&self) -> impl Iterator<Item = Path> {
        self.parts.iter().map(Part::path)
    }
}

impl Part {
    fn path(&self) -> Path {
        format!("{RUNS}/{}", self.name).into()
    }

    /// There must be an entry at least.
    fn encode(entries: &[Entry]) -> (Part, Bytes) {
        let terms = |entries: &[Entry]| entries[0].term..=entries[entries.len() - 1].term;
        let mut bytes = Vec::new();
        let mut append = |part: &[u8]| {
            bytes.extend(part);
            Extent::new(&bytes, bytes.len() - part.len())
        };
        let pages: Pages = entries.chunks(PAGE_ENTRIES).map(|page| (terms(page), append(&encode_page(page)))).collect();
        let pages = append(&postcard::to_stdvec(&pages).expect("a list of pages could not be encoded"));
        let name = FileId(NonZeroU64::MIN | rand::random::<u64>() | 0xff << 56);
        (Part { name, terms: terms(entries), pages }, bytes.into())
    }

    /// None if it is damaged.
    fn decode(&self, bytes: &[u8]) -> Option<Vec<Entry>> {
        let within = |extent: &Extent| bytes.get(extent.span.start as usize..extent.span.end as usize);
        let pages = decode_list(&self.pages, within(&self.pages)?)?;
        let pages = pages.iter().map(|(_, page)| decode_page(page, within(page)?));
        Some(pages.collect::<Option<Vec<_>>>()?.concat())
    }
}

fn encode_page(entries: &[Entry]) -> Vec<u8> {
    let gaps = entries.iter().scan(0, |last, it| Some(it.term.0 - std::mem::replace(last, it.term.0)));
    let columns = (Vec::from_iter(gaps), Vec::from_iter(entries.iter().map(|it| (it.file, it.times))));
    let bytes = postcard::to_stdvec(&columns).expect("a page could not be encoded");
    zstd::bulk::compress(&bytes, ZSTD_LEVEL).expect("a page could not be compressed")
}

fn decode_page(page: &Extent, bytes: &[u8]) -> Option<Vec<Entry>> {
    page.check(bytes).ok()?;
    let (gaps, files): (Vec<u64>, Vec<(FileId, Seconds)>) =
        postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()?;
    let entries = gaps.into_iter().zip(files).scan(0, |sum, (gap, (file, times))| {
        *sum += gap;
        Some(Entry { term: Term(*sum), file, times })
    });
    Some(entries.collect())
}

fn decode_list(list: &Extent, bytes: &[u8]) -> Option<Pages> {
    list.check(bytes).ok().and_then(|()| postcard::from_bytes(bytes).ok())
}

/// A merge that is under way.
struct Merge {
    /// What is left of the part that each run has reached, the lowest last, and how many of its parts have been read.
    inputs: Vec<(Vec<Entry>, usize)>,
    output: Vec<Entry>,
}

impl Merge {
    /// Moves entries to the output until that fills a part, or the part of some input runs out.
    fn step(mut self) -> Merge {
        let first = |(place, (entries, _)): (usize, &(Vec<Entry>, usize))| Some(Reverse((*entries.last()?, place)));
        let mut lowest = BinaryHeap::from_iter(self.inputs.iter().enumerate().filter_map(first));
        while self.output.len() < PART_ENTRIES
            && let Some(mut top) = lowest.peek_mut()
        {
            let Reverse((entry, place)) = *top;
            // A file is indexed twice if an indexer fails at the wrong moment.
            self.output.extend((self.output.last() != Some(&entry)).then_some(entry));
            self.inputs[place].0.pop();
            let Some(&next) = self.inputs[place].0.last() else { break };
            *top = Reverse((next, place));
        }
        self
    }
}

impl Archive {
    /// None if a part that it needs is missing or damaged.
    pub(super) async fn entries_with(&self, run: &Run, term: Term) -> Result<Option<Vec<Entry>>, Error> {
        let mut entries = Vec::new();
        for part in run.parts.iter().filter(|part| part.terms.contains(&term)) {
            let path = part.path();
            let list = async {
                let bytes = self.store.get_range(&path, part.pages.span.clone()).await?;
                Ok(bytes.and_then(|bytes| decode_list(&part.pages, &bytes)))
            };
            let Some(list) = self.reader.of_index(part.name, |it: &Pages| size_of_val(&it[..]), list).await? else {
                return Ok(None);
            };
            let pages = Vec::from_iter(list.iter().filter(|(terms, _)| terms.contains(&term)).map(|(_, page)| page));
            let Some((first, last)) = pages.first().zip(pages.last()) else { continue };
            let Some(bytes) = self.store.get_range(&path, first.span.start..last.span.end).await? else {
                return Ok(None);
            };
            for page in &pages {
                let span = (page.span.start - first.span.start) as usize..(page.span.end - first.span.start) as usize;
                let Some(page) = bytes.get(span).and_then(|bytes| decode_page(page, bytes)) else { return Ok(None) };
                entries.extend(page.into_iter().filter(|entry| entry.term == term));
            }
        }
        Ok(Some(entries))
    }

    /// None if there is no entry.
    pub(super) async fn write_run(&self, mut entries: Vec<Entry>) -> Result<Option<Run>, Error> {
        let mut entries = compute(move || {
            entries.sort_unstable();
            entries
        })
        .await
        .into_iter();
        let mut run = Run::default();
        while entries.len() > 0 {
            self.extend_run(&mut run, entries.by_ref().take(PART_ENTRIES).collect()).await?;
        }
        Ok((run.entries > 0).then_some(run))
    }

    /// None if a part of one of them is missing or damaged.
    pub(super) async fn merge_runs(&self, runs: &[Run]) -> Result<Option<Run>, Error> {
        let (mut merged, inputs) = (Run::default(), vec![(Vec::new(), 0); runs.len()]);
        let mut merge = Merge { inputs, output: Vec::new() };
        loop {
            for (run, (entries, read)) in runs.iter().zip(&mut merge.inputs).filter(|(_, input)| input.0.is_empty()) {
                let Some(part) = run.parts.get(*read).cloned() else { continue };
                let bytes = self.store.get(&part.path()).await?;
                let Some(decoded) = compute(move || part.decode(&bytes?)).await else {
                    return self.store.delete_all(merged.paths().collect()).await.map(|()| None);
                };
                (*entries, *read) = (decoded, *read + 1);
                entries.reverse();
            }
            let is_done = merge.inputs.iter().all(|(entries, _)| entries.is_empty());
            if merge.output.len() == PART_ENTRIES || is_done && !merge.output.is_empty() {
                self.extend_run(&mut merged, std::mem::take(&mut merge.output)).await?;
            }
            if is_done {
                return Ok(Some(merged));
            }
            merge = compute(move || merge.step()).await;
        }
    }

    async fn extend_run(&self, run: &mut Run, entries: Vec<Entry>) -> Result<(), Error> {
        run.entries += entries.len() as u64;
        let (part, bytes) = compute(move || Part::encode(&entries)).await;
        if !self.store.create(&part.path(), bytes).await? {
            return Err(Error::Taken(part.name));
        }
        run.parts.push(part);
        Ok(())
    }
}
