//! Each group's [`LogMark`]s, as one small object for each number, with the newest first.
//!
//! **Invariant:** a mark counts as stored only if its number was free, and a listing then showed it as the newest. So this is a
//! compare-and-swap, though old numbers are freed again, and every later listing finds it, though listings may be late.
//!
//! A group's first marks lie in one folder, which is all that format 5 knows. A versioned bucket would keep every deleted name
//! there, for each listing to pass over. So from format 6 that folder is *closed* once it is full, by an object that is listed
//! ahead of every mark. No later mark counts there. Readers then give its last mark the number before [`FIRST_IN_TREE`], so all
//! of its successors compete for one number, in a tree of small folders.
//!
//! An object holds its mark twice, since a bare majority must wait if it cannot read the newest.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use futures_util::future::{Either, FutureExt, OptionFuture, select, select_ok};
use ledger::GroupId;
use object_store::path::Path;
use wire::LogMark;

use crate::{Archive, Error, listings::await_listing, sealed, store::Store};

/// How many of a group's marks are kept. They fill a listing's first page, which so passes over no deleted versions.
const KEPT: u64 = 32;
/// The names in one folder of a tree.
const FAN_OUT: u64 = 256;
/// No flat folder comes near it: at a thousand marks a second that would take thousands of years.
const FIRST_IN_TREE: u64 = 1 << 48;
/// The number of the empty object that closes a flat folder.
const CLOSED: u64 = u64::MAX;

/// Numbered objects that list with the highest first.
#[derive(Clone, Copy, PartialEq)]
enum Series {
    Flat(GroupId),
    Tree(GroupId),
    /// One process's trial marks.
    Trials(u64),
}

/// This process's series of trial marks, and its next number.
pub(super) struct Trials(u64, AtomicU64);

impl Default for Trials {
    fn default() -> Trials {
        Trials(rand::random(), AtomicU64::new(0))
    }
}

impl Archive {
    pub async fn newest_log_mark(&self, group: GroupId) -> Result<Option<LogMark>, Error> {
        let store = self.store.urgent();
        let (verified, newest) = tokio::join!(self.verify_through(&store), self.find_newest(group));
        let Some(Newest { stored_as, number }) = verified.and(newest)? else { return Ok(None) };
        let path = Series::of(group, stored_as).path(stored_as);
        let contents = store.get(&path).await?.ok_or_else(|| Error::Unreachable(format!("{path} has gone")))?;
        let (first, second) = contents.split_at(contents.len() / 2);
        let mark = decode(&path, first).or_else(|_| decode(&path, second));
        mark.map(|mark| Some(LogMark { number, ..mark })).map_err(|reason| Error::RuinedLogMark(number, reason))
    }

    /// Returns whether it is now the group's newest. It may be so after an error too.
    pub async fn put_log_mark(&self, group: GroupId, mark: &LogMark) -> Result<bool, Error> {
        let series = Series::of(group, mark.number);
        let contents = encode(&series.path(mark.number), mark).repeat(2).into();
        // A whole shard stands still for such a mark, and they are few. Two requests are seldom both slow.
        let is_awaited = mark.tip.term < mark.term || mark.crews.iter().any(|crew| crew.number == mark.number);
        let copies = if is_awaited && self.store.is_bucket() { 2 } else { 1 };
        let is_newest = self.append(series, mark.number, contents, copies).await?;
        if is_newest && series == Series::Flat(group) && mark.number + 1 >= KEPT {
            let store = self.store.clone();
            // No payment waits for this. If it fails, the next mark tries again.
            tokio::spawn(async move { store.probe_again(&series.path(CLOSED), Bytes::new()).await });
        }
        Ok(is_newest)
    }

    /// Checks that the archive could stand in for a voter now, by making each request that this takes for a trial mark.
    pub async fn try_log_mark(&self) -> Result<(), Error> {
        let Trials(id, next) = &self.marks.trials;
        let (series, number) = (Series::Trials(*id), next.fetch_add(1, Relaxed));
        self.append(series, number, "a trial".into(), 1).await?;
        self.store.urgent().get(&series.path(number)).await.map(drop)
    }

    /// Makes each request so many times at once.
    async fn append(&self, series: Series, number: u64, contents: Bytes, copies: usize) -> Result<bool, Error> {
        let (store, own) = (self.store.urgent(), series.path(number));
        let write = || {
            let (store, own, contents) = (store.clone(), own.clone(), contents.clone());
            async move {
                match number % FAN_OUT {
                    0 => store.probe(&own, contents).await,
                    _ => store.probe_again(&own, contents).await,
                }
            }
        };
        if !first_of(copies, write).await? {
            return Ok(false);
        }
        let lacks_it = |listed: &Result<Vec<u64>, Error>| listed.as_ref().is_ok_and(|it| it.first() < Some(&number));
        // A series' first mark has no predecessor, so its check need not wait for the listing.
        let is_first = number == 0 || number == FIRST_IN_TREE;
        let early_check = OptionFuture::from(is_first.then(|| self.verify_through(&store)));
        let (listed, early_check) = tokio::join!(
            await_listing(|| first_of(copies, || two_newest(store.clone(), series)), lacks_it),
            early_check
        );
        match listed?[..] {
            // Its predecessor shows that this is still the archive in which that was found. So shards share no object.
            [newest, before] if newest == number && before + 1 == number => {}
            [newest, ..]
                if newest == number
                    && let Some(checked) = early_check =>
            {
                checked?
            }
            [newest, ..] if newest == number => self.verify_through(&store).await?,
            [newest, ..] if newest > number => return Ok(false),
            _ => return Err(Error::Unreachable(format!("`{own}` was acknowledged, and is not listed"))),
        }
        if let Some(old) = number.checked_sub(KEPT).filter(|_| !(FIRST_IN_TREE..FIRST_IN_TREE + KEPT).contains(&number))
        {
            // No payment waits for this, and one that is left behind does no harm.
            tokio::spawn(async move { store.delete(&series.path(old)).await });
        }
        Ok(true)
    }

    /// A mark in the tree settles it, without a wait for a flat folder that format 5 may have made slow.
    async fn find_newest(&self, group: GroupId) -> Result<Option<Newest>, Error> {
        let list = |series| two_newest(self.store.urgent(), series);
        let (tree, flat) = (pin!(list(Series::Tree(group))), pin!(list(Series::Flat(group))));
        let (tree, flat) = match select(tree, flat).await {
            Either::Left((tree, flat)) => (tree, Either::Left(flat)),
            Either::Right((flat, tree)) => (tree.await, Either::Right(std::future::ready(flat))),
        };
        if let Some(&number) = tree?.first() {
            return Ok(Some(Newest { stored_as: number, number }));
        }
        Ok(match flat.await?[..] {
            [CLOSED, last] => Some(Newest { stored_as: last, number: FIRST_IN_TREE - 1 }),
            [CLOSED] => return Err(Error::RuinedLogMark(FIRST_IN_TREE - 1, "a group's log marks have gone".into())),
            [number, ..] => Some(Newest { stored_as: number, number }),
            [] => None,
        })
    }
}

async fn two_newest(store: Store, series: Series) -> Result<Vec<u64>, Error> {
    let parse = |name: &str| {
        let digits = Some(name.replace('/', "")).filter(|digits| digits.len() == 16)?;
        u64::from_str_radix(&digits, 16).ok().map(|it| !it)
    };
    store.leading(&series.folder().into(), 2, parse).await
}

/// The first success of so many requests, or else the last failure. The others run to their end, which keeps their connections open.
async fn first_of<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
    copies: usize,
    request: impl Fn() -> F,
) -> Result<T, Error> {
    if copies == 1 {
        return request().await;
    }
    let start =
        |_| tokio::spawn(request()).map(|ended| ended.unwrap_or_else(|it| Err(Error::Unreachable(it.to_string()))));
    select_ok((0..copies).map(start)).await.map(|(first, _)| first)
}

/// A mark with crews is sealed under another name. A build that would pass over them thus finds it damaged, and waits for every voter.
fn encode(path: &Path, mark: &LogMark) -> Bytes {
    match mark.crews[..] {
        [] => sealed::seal(path, &(mark.number, mark.term, mark.leader, mark.tip)),
        _ => sealed::seal(&with_crews(path), mark),
    }
}

fn decode(path: &Path, contents: &[u8]) -> Result<LogMark, String> {
    let plain = |(number, term, leader, tip)| LogMark { number, term, leader, tip, crews: Vec::new() };
    sealed::unseal(&with_crews(path), contents).or_else(|_| sealed::unseal(path, contents).map(plain))
}

fn with_crews(path: &Path) -> Path {
    format!("{path}/crews").into()
}

struct Newest {
    stored_as: u64,
    /// The number that its successor follows.
    number: u64,
}

impl Series {
    fn of(group: GroupId, number: u64) -> Series {
        if number < FIRST_IN_TREE { Series::Flat(group) } else { Series::Tree(group) }
    }

    fn folder(self) -> String {
        match self {
            Series::Flat(group) => format!("marks/logs/{:016x}", group.0),
            Series::Tree(group) => format!("marks/logs/tree/{:016x}", group.0),
            Series::Trials(id) => format!("marks/logs/probes/{id:016x}"),
        }
    }

    fn path(self, number: u64) -> Path {
        let mut digits = format!("{:016x}", !number);
        if !matches!(self, Series::Flat(_)) {
            [14, 12, 10].into_iter().for_each(|at| digits.insert(at, '/'));
        }
        format!("{}/{digits}", self.folder()).into()
    }
}
