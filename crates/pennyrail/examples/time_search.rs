//! Times searches of an archive beside a store with real delays: `cargo run --release --example time_search [PAYMENTS [SHARDS]]`.
//!
//! It writes the debits of 20,000 payments a second, each with a reference of its own, as that many shards would, and keeps the
//! index as a node does. Each cold search is made by a reader that has nothing cached and no connection.

use std::time::{Duration, Instant};

use archive::Archive;
use drill::{SlowStore, StoreConditions};
use ledger::*;

const START: u64 = 1_800_000_000_000;
const PAYMENTS_A_MILLISECOND: u64 = 20;
/// Each shard writes a file every ten seconds.
const PAYMENTS_A_ROUND: u64 = 10_000 * PAYMENTS_A_MILLISECOND;
const SEARCHES: u64 = 40;

fn payment(number: u64) -> Record {
    let at = Timestamp(START + number / PAYMENTS_A_MILLISECOND);
    let (id, from) = (TransferId::new(at, mix(number).into()), u128::from(mix(!number) % 1_000_000 + 1).into());
    let terms = Terms { reference: format!("order {number}").parse().ok(), ..Terms::default() };
    let entry = Entry { currency: "PNY".parse().unwrap(), sequence: number, balance: 1000 };
    let transfer = Transfer { id, from, to: 0.into(), amount: Amount::MIN };
    Record { terms: terms.boxed(), ..Record::new(at, transfer, Fact::Debited(entry, None)) }
}

fn main() {
    let argument = |place, default| std::env::args().nth(place).map_or(default, |text| text.parse().expect("a number"));
    let (payments, shards, folder) = (argument(1, 10_000_000), argument(2, 16), tempfile::tempdir().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = SlowStore::start(folder.path().into(), StoreConditions::default()).unwrap();
    let connect = || Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap();
    runtime.block_on(write(connect().patient(), payments, shards));
    std::process::Command::new("du").args(["-sm", "history", "index"]).current_dir(&folder).status().unwrap();

    let key: fn(Record) -> SearchTerm = |record| SearchTerm::Key(record.transfer.id);
    let reference: fn(Record) -> SearchTerm = |record| SearchTerm::Reference(record.terms().reference.clone().unwrap());
    for (name, term, offset) in
        [("key", key, 0), ("reference", reference, 0), ("unused reference", reference, payments)]
    {
        for warm in [None, Some(connect())] {
            let (before, mut times) = (store.requests(), Vec::new());
            for number in (0..SEARCHES).map(|search| offset + mix(search) % payments) {
                let (cold, search, began) = (connect(), PaymentSearch::new(term(payment(number))), Instant::now());
                // A caller asks again after a failure, and that counts towards its time.
                let mut attempts =
                    (0..10).map(|_| runtime.block_on(warm.as_ref().unwrap_or(&cold).find_payments(&search, 0)));
                let page = attempts.find_map(Result::ok).expect("the store keeps failing");
                times.push(began.elapsed());
                assert_eq!((page.payments.len(), page.unsearched), (usize::from(offset == 0), None));
            }
            times.sort();
            let [median, worst] = [times[times.len() / 2], times[times.len() - 1]];
            let (cache, requests) = (warm.map_or("cold", |_| "warm"), (store.requests() - before) / SEARCHES);
            println!("{name}, {cache}: median {median:.0?}, worst {worst:.0?}, {requests} requests");
        }
    }
}

async fn write(archive: Archive, payments: u64, shards: u64) {
    archive.claim().await.unwrap();
    archive.complete_index().await.unwrap();
    let mut indexing = Duration::ZERO;
    for first in (0..payments).step_by(PAYMENTS_A_ROUND as usize) {
        let mut rows = vec![Vec::new(); shards as usize];
        for record in (first..payments.min(first + PAYMENTS_A_ROUND)).map(payment) {
            let shard = (u128::from(record.account().key().0) * u128::from(shards)) >> u64::BITS;
            rows[shard as usize].push(Row { record, previous: None });
        }
        let file = |rows: Vec<Row>| {
            (
                FileId::new(Day::of(rows[0].record.at), rand::random()),
                Contents { pieces: vec![rows], ..Contents::default() },
            )
        };
        archive.write_all(rows.into_iter().filter(|rows| !rows.is_empty()).map(file).collect()).await.unwrap();
        let began = Instant::now();
        archive.tend_index().await.unwrap();
        indexing += began.elapsed();
    }
    println!("{payments} payments in {shards} shards; keeping the index took {indexing:.0?}");
}
