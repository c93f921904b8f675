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
