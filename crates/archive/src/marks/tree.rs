//! Marks filed by prefix, as empty objects whose names say everything. None is ever replaced, and only those that a listing has
//! shown behind others are deleted, so a late write harms nothing.
//!
//! Each prefix has two *series*: `of` has its own marks, and `below` has the first mark of each shard that has served a part of it,
//! and a few later ones. A series lists its newest mark first, so one short listing reads it however long it is.
//!
//! **Invariant:** a shard's first mark is `below` every wider prefix before any is in its own series. So a mark that covers a prefix,
//! and is higher than the newest below it, came after all of those shards, and is higher than every mark of theirs.

use std::{collections::BTreeSet, iter::successors};

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use ledger::{ArchiveMark, MarkQuery, Prefix};
use object_store::path::Path;

use crate::{Error, store::Store};

const OWN: &str = "of";
const BELOW: &str = "below";
/// The narrower prefixes that are read at once.
const MAX_PARTS: usize = 16;
/// The marks that a series keeps. They fill a listing's first page, which so passes over no deleted versions.
const KEPT: usize = 32;
/// The superseded marks that are listed at once. With the kept ones they fill one page.
const MAX_TRIMMED: usize = 1000 - KEPT;

/// A mark in a series.
#[derive(Clone, Copy)]
pub struct Filed {
    pub mark: ArchiveMark,
    pub sequel: Sequel,
}

/// Where else than in the tree a mark's keys may have higher marks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sequel {
    /// Among the flat marks, since a node that writes no others could still lead.
    Flat,
    /// Nowhere.
    Tree,
    /// On the sheet with this id.
    Sheet(u64),
}

impl Sequel {
    pub fn sheet(self) -> Option<u64> {
        if let Sequel::Sheet(id) = self { Some(id) } else { None }
    }
}

#[derive(Default)]
pub struct Reading {
    pub marks: BTreeSet<ArchiveMark>,
    /// What remains to be read.
    pub sequels: BTreeSet<Sequel>,
}

/// A prefix, with the highest mark that covers it, and the newest of the series below it.
struct Part {
    prefix: Prefix,
    cover: Option<Filed>,
    below: Option<Filed>,
}

/// It takes one round of listings, unless the keys have been merged since their last mark.
pub async fn read(store: &Store, MarkQuery { keys, decisive }: MarkQuery) -> Result<Reading, Error> {
    let covering = successors(Some(keys), |prefix| prefix.parent()).map(|prefix| newest(store, OWN, prefix));
    let (covering, below) = try_join(try_join_all(covering), newest(store, BELOW, keys)).await?;
    let mut reading = Reading::default();
    let (mut parts, mut unread) = (vec![Part { prefix: keys, cover: highest(covering), below }], Vec::new());
    while !parts.is_empty() {
        for Part { prefix, cover, below } in parts {
            let below = below.filter(|below| cover.is_none_or(|cover| cover.mark.number < below.mark.number));
            reading.marks.extend(cover.iter().chain(&below).map(|filed| filed.mark));
            match below.and(prefix.halves()) {
                Some(halves) => unread.extend(halves.map(|half| (half, cover))),
                None => _ = reading.sequels.insert(cover.map_or(Sequel::Flat, |cover| cover.sequel)),
            }
        }
        if reading.marks.iter().any(|mark| mark.number >= decisive) {
            return Ok(Reading { marks: reading.marks, ..Reading::default() });
        }
        let next = unread.split_off(unread.len().saturating_sub(MAX_PARTS));
        parts = try_join_all(next.into_iter().map(|(half, cover)| read_part(store, half, cover))).await?;
    }
    Ok(reading)
}

async fn read_part(store: &Store, prefix: Prefix, wider: Option<Filed>) -> Result<Part, Error> {
    let (own, below) = try_join(newest(store, OWN, prefix), newest(store, BELOW, prefix)).await?;
    Ok(Part { prefix, cover: highest([wider, own]), below })
}

fn highest(marks: impl IntoIterator<Item = Option<Filed>>) -> Option<Filed> {
    marks.into_iter().flatten().max_by_key(|filed| filed.mark.number)
}

async fn newest(store: &Store, series: &str, prefix: Prefix) -> Result<Option<Filed>, Error> {
    store.first(&folder(series, prefix).into(), parse).await
}

/// Files a mark below every wider prefix.
pub async fn announce(store: &Store, filed: Filed) -> Result<(), Error> {
    let wider = successors(filed.mark.prefix.parent(), |prefix| prefix.parent());
    let paths = Vec::from_iter(wider.map(|prefix| path(BELOW, prefix, filed)));
    try_join_all(paths.iter().map(|path| store.create(path, Bytes::new()))).await.map(drop)
}

pub async fn put(store: &Store, filed: Filed) -> Result<(), Error> {
    store.create(&path(OWN, filed.mark.prefix, filed), Bytes::new()).await.map(drop)
}

/// Deletes the marks that no reader will ask for, from the series that a shard with this prefix writes.
pub async fn trim(store: &Store, keys: Prefix) -> Result<(), Error> {
    let wider = successors(keys.parent(), |prefix| prefix.parent()).map(|prefix| (BELOW, prefix));
    // Of all the shards below a prefix, the first trims its series.
    for (series, prefix) in wider.filter(|(_, prefix)| prefix.first() == keys.first()).chain([(OWN, keys)]) {
        loop {
            let listed = store.leading(&folder(series, prefix).into(), KEPT + MAX_TRIMMED, parse).await?;
            store.delete_all(listed.iter().skip(KEPT).map(|&filed| path(series, prefix, filed)).collect()).await?;
            if listed.len() < KEPT + MAX_TRIMMED {
                break;
            }
        }
    }
    Ok(())
}

fn folder(series: &str, prefix: Prefix) -> String {
    format!("marks/tree/{series}{prefix}")
}

/// The number is inverted, so that the highest comes first. Its digits are spread over three levels of folders, since a file system,
/// and a server that keeps its objects in one, must read a whole folder to find its first name.
fn path(series: &str, under: Prefix, Filed { mark: ArchiveMark { prefix, number }, sequel }: Filed) -> Path {
    let mut digits = format!("{:016x}", !number);
    [13, 10, 3].into_iter().for_each(|at| digits.insert(at, '/'));
    let sequel = match sequel {
        Sequel::Flat => "flat".into(),
        Sequel::Tree => "tree".into(),
        Sequel::Sheet(id) => format!("{id:016x}"),
    };
    format!("{}/{digits}-keys{prefix}-{sequel}", folder(series, under)).into()
}

fn parse(path: &str) -> Option<Filed> {
    let (digits, rest) = path.split_once("-keys")?;
    let (prefix, sequel) = rest.split_once('-')?;
    let sequel = match sequel {
        "flat" => Sequel::Flat,
        "tree" => Sequel::Tree,
        id => Sequel::Sheet(u64::from_str_radix(id, 16).ok()?),
    };
    let number = !u64::from_str_radix(&digits.replace('/', ""), 16).ok()?;
    Some(Filed { mark: ArchiveMark { prefix: prefix.parse().ok()?, number }, sequel })
}
