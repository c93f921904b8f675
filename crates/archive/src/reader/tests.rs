//! What reads cost at the store. Time is simulated, and each request takes one second of it.

use std::{num::NonZeroU64, time::Duration};

use futures_util::future::join_all;
use ledger::{Amount, Contents, Fact, Record, Rejection, Timestamp, Transfer, TransferId};
use object_store::{
    ObjectStoreExt,
    list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore},
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::time::Instant;

use super::*;
use crate::{bucket::Bucket, path, timeouts::REQUEST_TIMEOUT};

const NOW: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;
const FILE: FileId = FileId(NonZeroU64::MIN);

fn row(payer: u128, date: u64) -> Row {
    let transfer =
        Transfer { id: TransferId::new(Timestamp(date), 0), from: payer.into(), to: 1.into(), amount: Amount::MAX };
    Row { record: Record::new(Timestamp(NOW), transfer, Fact::Rejected(Rejection::UnknownPayer)), previous: None }
}

fn outcome(Row { record: Record { transfer, .. }, .. }: &Row) -> Wanted {
    Wanted::Rows(transfer.from, Rows::Outcome(transfer.id))
}

/// One row group, of timely and late ids.
fn rows() -> Vec<Row> {
    Vec::from_iter((0..2000).flat_map(|payer| [row(payer, NOW), row(payer, NOW - HOUR)]))
}

/// A reader lists nothing.
struct Unlisted;

#[async_trait::async_trait]
impl PaginatedListStore for Unlisted {
    async fn list_paginated(
        &self,
        _: Option<&str>,
        _: PaginatedListOptions,
    ) -> object_store::Result<PaginatedListResult> {
        unreachable!("a reader asked for a listing")
    }
}

fn prompt(objects: Arc<dyn object_store::ObjectStore>) -> Store {
    let client = Bucket { objects, pages: Arc::new(Unlisted), root: "".into(), dates: Default::default() };
    Store::with_clients([client.clone(), client]).prompt()
}

async fn store_with(rows: Vec<Row>) -> Arc<ThrottledStore<InMemory>> {
    let store = ThrottledStore::new(InMemory::new(), ThrottleConfig::default());
    let file = file::encode(FILE, Contents { pieces: vec![rows], ..Contents::default() });
    store.put(&path(FILE), file.into()).await.unwrap();
    store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(1));
    Arc::new(store)
}

#[tokio::test(start_paused = true)]
async fn reads_of_one_group_share_their_requests() {
    let (reader, began) = (Reader::new(prompt(store_with(rows()).await), Ancestors::default()), Instant::now());
    let rows = Vec::from_iter(rows().into_iter().take(200));
    let excerpts = join_all(rows.iter().map(|row| reader.read(FILE, outcome(row)))).await;
    assert!(excerpts.into_iter().zip(rows).all(|(excerpt, row)| excerpt.unwrap() == Excerpt::Rows(vec![row])));
    // The size, the index, and then the filter beside the rows.
    assert_eq!(began.elapsed().as_secs(), 3);
}

#[tokio::test(start_paused = true)]
async fn unused_ids_need_no_rows() {
    let (reader, began) = (Reader::new(prompt(store_with(rows()).await), Ancestors::default()), Instant::now());
    for (date, requests) in [(NOW - HOUR, 2), (NOW, 3)] {
        for payer in 2000..2010 {
            assert_eq!(reader.read(FILE, outcome(&row(payer, date))).await.unwrap(), Excerpt::Rows(Vec::new()));
        }
        assert_eq!(began.elapsed().as_secs(), requests);
    }
}

#[tokio::test(start_paused = true)]
async fn when_the_store_hangs_only_reads_that_need_it_wait() {
    let store = store_with(rows()).await;
    let (reader, used) = (Reader::new(prompt(store.clone()), Ancestors::default()), rows().remove(0));
    reader.read(FILE, outcome(&used)).await.unwrap();

    store.config_mut(|config| config.wait_get_per_call = Duration::from_secs(3600));
    let others = (2..100).map(|number| reader.read(FileId(number.try_into().unwrap()), outcome(&used)));
    let cached = async {
        let began = Instant::now();
        (reader.read(FILE, outcome(&used)).await.unwrap(), began.elapsed())
    };
    let (others, cached) = tokio::join!(biased; join_all(others), cached);
    assert_eq!(cached, (Excerpt::Rows(vec![used]), Duration::ZERO));
    assert!(others.iter().all(|read| matches!(read, Err(Error::TimedOut(_)))));
}

#[tokio::test(start_paused = true)]
async fn a_failure_is_not_cached() {
    let store = store_with(rows()).await;
    let (reader, used) = (Reader::new(prompt(store.clone()), Ancestors::default()), rows().remove(0));
    reader.read(FILE, Wanted::Fork(Key(0))).await.unwrap();
    store.config_mut(|config| config.wait_get_per_call = 2 * REQUEST_TIMEOUT);
    assert!(reader.read(FILE, outcome(&used)).await.is_err());
    store.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
    assert_eq!(reader.read(FILE, outcome(&used)).await.unwrap(), Excerpt::Rows(vec![used]));
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_longer_than_the_first_guess_is_fetched_whole() {
    let rows = Vec::from_iter((0..TAIL_BYTES).map(|payer| row(payer.into(), NOW - HOUR)));
    let reader = Reader::new(prompt(store_with(rows.clone()).await), Ancestors::default());
    assert_eq!(reader.read(FILE, outcome(&rows[7])).await.unwrap(), Excerpt::Rows(vec![rows[7].clone()]));
}

const BUCKET: Key = Key(0);
const MERCHANT: u128 = 7;

/// Stores the files under a link of this level, a minute apart. Each has a timely id of the merchant, and one from over a day before.
async fn plant(store: &Store, level: u8, rows: &mut Vec<Row>) -> Link {
    let mut links = Vec::new();
    for _ in (0..8).filter(|_| level > 0) {
        links.push(Box::pin(plant(store, level - 1, rows)).await);
    }
    let (number, at) = (rows.len() as u64, NOW + 30_000 * rows.len() as u64);
    let dated = |date| Row { record: Record { at: Timestamp(at), ..row(MERCHANT, date).record }, previous: None };
    let own = if level == 0 { vec![dated(NOW - 30 * HOUR + 2 * number), dated(at)] } else { Vec::new() };
    rows.extend(own.clone());
    let file = FileId((1 + 4 * number + u64::from(level)).try_into().unwrap());
    let forks = links.first().map(|_| (BUCKET, links.clone())).into_iter().collect();
    let pieces = Vec::from_iter((level == 0).then_some(own));
    store.create(&path(file), file::encode(file, Contents { pieces, forks, ..Contents::default() })).await.unwrap();
    let leaf = Link { file, level, start: number, dates: None, times: None };
    let first = links.first().copied().unwrap_or(leaf);
    let span = |of_first: Option<(Timestamp, Timestamp)>, own| {
        Some((of_first.map_or(Timestamp(own), |it| it.0), Timestamp(at)))
    };
    Link {
        start: first.start,
        dates: span(first.dates, NOW - 30 * HOUR + 2 * number),
        times: span(first.times, at),
        ..leaf
    }
}

/// Bug 2441. The merchant has 512 files, and any of them may have a mark of yesterday's payments.
#[tokio::test]
async fn a_summary_rules_out_a_whole_fork_in_one_request_and_never_an_id_that_is_under_it() {
    let (folder, mut rows) = (tempfile::tempdir().unwrap(), Vec::new());
    let store = crate::search::tests::archive(folder.path()).await.store;
    let top = plant(&store, 3, &mut rows).await;
    let cold = || Reader::new(store.clone(), Ancestors::default());
    let rules_out = async |reader: &Reader, account: u128, id| {
        reader.read(top.file, Wanted::ForkFor(BUCKET, account.into(), id)).await.unwrap() == Excerpt::Inactive
    };
    let (first, unused) = (cold(), TransferId::new(Timestamp(NOW - 29 * HOUR), 0));
    assert!(!rules_out(&first, MERCHANT, unused).await && first.lacks_summaries());
    first.summarise().await.unwrap();

    let (reader, [history, away]) = (cold(), ["history", "away"].map(|it| folder.path().join(it)));
    std::fs::rename(&history, &away).unwrap();
    assert!(rules_out(&reader, MERCHANT, unused).await, "it has needed a file");
    std::fs::rename(&away, &history).unwrap();
    for row in rows {
        assert!(!rules_out(&reader, MERCHANT, row.record.transfer.id).await, "it has ruled out {row:?}");
    }
    assert!(!rules_out(&reader, MERCHANT + 1, unused).await, "another account's summary has been used");

    let summary = folder.path().join(format!("index/late/{MERCHANT:032x}-{}", top.file));
    let mut bytes = std::fs::read(&summary).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&summary, bytes).unwrap();
    assert!(!rules_out(&cold(), MERCHANT, unused).await, "a damaged summary has been used");
}

/// Nothing has made a summary yet, as after an upgrade. With one, a look-up reads about 130 files at most.
#[tokio::test]
#[should_panic(expected = "it has to read")]
async fn known_bug_2441_the_first_old_refund_reads_few_files_too() {
    let folder = tempfile::tempdir().unwrap();
    let store = crate::search::tests::archive(folder.path()).await.store;
    let mut links = vec![plant(&store, 3, &mut Vec::new()).await];
    let (reader, unused) = (Reader::new(store, Ancestors::default()), TransferId::new(Timestamp(NOW - 29 * HOUR), 0));
    let mut files = 0;
    while let Some(link) = links.pop() {
        if link.level == 0 {
            files += usize::from(link.dates.is_some_and(|(first, last)| (first..=last).contains(&unused.date())));
        } else if let Excerpt::Fork(below) =
            reader.read(link.file, Wanted::ForkFor(BUCKET, MERCHANT.into(), unused)).await.unwrap()
        {
            links.extend(below);
        }
    }
    assert!(files <= 130, "it has to read {files} files");
}
