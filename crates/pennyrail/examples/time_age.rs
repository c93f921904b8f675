//! What the archive's age costs, beside a store with real delays: `cargo run --release --example time_age [DAYS...]`.
//!
//! One bucket gets a file every ten seconds, as each of a busy shard's does. No request depends on the other buckets or shards.
//! The files stay in memory, and only those that a request will read are put in the store, and packed if they are old.

use std::{
    collections::{BTreeSet, HashMap},
    time::{Duration, Instant},
};

use archive::Archive;
use drill::{SlowStore, StoreConditions};
use futures_util::{StreamExt, stream};
use ledger::*;

const START: u64 = 20_000 * 86_400_000;
const FILES_A_DAY: u64 = 8640;
const RIDERS: u64 = 100;
const QUERIES: u64 = 21;
/// As many as a restore of 12 shards looks for.
const RECENT_FILES: u64 = 448;

fn time(number: u64) -> Timestamp {
    Timestamp(START + number * 10_000)
}

fn name(number: u64) -> FileId {
    FileId::new(Day::of(time(number)), mix(number))
}

fn top_up(number: u64) -> Transfer {
    let (from, to) = (AccountId::reserve("PNY".parse().unwrap()), u128::from(number % RIDERS).into());
    Transfer { id: TransferId::new(time(number), number.into()), from, to, amount: Amount::MIN }
}

fn live(count: u64) -> (Shard, HashMap<FileId, Contents>) {
    let (mut shard, currency) = (Shard::root(GroupId(1), 0, HashSecret::new(1)), "PNY".parse().unwrap());
    let openings = (0..RIDERS).map(|it| Command::Open { account: u128::from(it).into(), currency });
    for command in [Command::BeginEra(1), Command::Issue { currency, supply: Amount::MAX }].into_iter().chain(openings)
    {
        shard.apply(time(0), command).unwrap();
    }
    let mut files = HashMap::new();
    for number in 0..count {
        let (now, mut collecting) = (time(number), Collecting::default());
        shard.apply(now, Command::pay(top_up(number), Payee::Holds(currency), Absence::default())).unwrap();
        while collecting.step(&shard, 1000) {}
        files.insert(name(number), collecting.contents);
        collecting.steps.into_iter().for_each(|step| _ = shard.apply(now, Command::Archived(name(number), step)));
        let mut forgetting = Forgetting::new(&shard, Duration::ZERO, 0);
        while let Some(spans) = forgetting.step(&shard, now, 1000) {
            shard.apply(now, Command::Forget(spans)).unwrap();
        }
    }
    (shard, files)
}

async fn answer(
    shard: &Shard,
    query: Query,
    mut read: impl AsyncFnMut(Vec<(FileId, Wanted)>) -> Vec<Excerpt>,
) -> QueryResult {
    let mut progress = shard.search(query, Absence::default()).unwrap().unwrap();
    loop {
        progress = match progress {
            Progress::Unfinished(search) => {
                let excerpts = read(search.wants()).await;
                search.absorb(excerpts).unwrap()
            }
            Progress::Found(found) => return found,
            other => panic!("{other:?}"),
        }
    }
}

async fn measure(days: u64, store: &SlowStore) {
    let count = days * FILES_A_DAY;
    let (shard, files) = live(count);
    let statement = |number: u64, until| Query::Statement {
        account: top_up(number).to,
        period: Period { until, ..Period::ALL },
        limit: 20,
        from: None,
    };
    // Each has 20 entries before it.
    let sample = || (0..QUERIES).map(|it| 20 * RIDERS + mix(!it) % (count - 20 * RIDERS));
    let kinds = [
        (
            "a key of any age",
            Vec::from_iter(sample().map(top_up).map(|it| Query::Outcome { payer: it.from, id: it.id })),
        ),
        ("the newest page of a statement", (0..QUERIES).map(|rider| statement(rider, Period::ALL.until)).collect()),
        ("a page of any age", sample().map(|number| statement(number, time(number))).collect()),
    ];

    let (mut needed, mut expected) = (BTreeSet::from_iter((count - 2 * RECENT_FILES..count).map(name)), Vec::new());
    needed.extend(shard.links().map(|(_, link)| link.file));
    for &query in kinds.iter().flat_map(|(_, queries)| queries) {
        let read = async |parts: Vec<(FileId, Wanted)>| {
            needed.extend(parts.iter().map(|part| part.0));
            parts.into_iter().map(|(file, wanted)| files[&file].excerpt(wanted)).collect()
        };
        expected.push(answer(&shard, query, read).await);
    }
    let connect = || Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap().patient();
    let (writer, touched) = (connect(), BTreeSet::from_iter(needed.iter().map(|file| file.day())));
    writer.claim().await.unwrap();
    // A file is packed only with another.
    needed.extend(touched.iter().map(|day| name((day.start().0 - START) / 10_000)));
    let write = async |file| _ = writer.write(file, files[&file].clone()).await.unwrap();
    stream::iter(needed).for_each_concurrent(32, write).await;
    let pack = async |day| while writer.pack_day(day, Prefix::ROOT, Timestamp(u64::MAX / 2)).await.unwrap() {};
    stream::iter(touched.into_iter().filter(|day| day.0 + 7 < Day::of(time(count)).0))
        .for_each_concurrent(32, pack)
        .await;

    println!("{days} days: {count} files, and {} links in the shard", shard.links().count());
    let (reader, mut expected) = (connect(), expected.into_iter());
    for (kind, queries) in kinds {
        let (before, mut latencies) = (store.requests(), Vec::new());
        for query in queries {
            let began = Instant::now();
            let found = answer(&shard, query, async |parts| reader.read_all(parts).await.unwrap()).await;
            latencies.push(began.elapsed());
            assert_eq!(Some(found), expected.next());
        }
        latencies.sort();
        let (median, worst) = (latencies[latencies.len() / 2], latencies[latencies.len() - 1]);
        println!(
            "  {kind}: median {median:.2?}, worst {worst:.2?}, {} requests",
            (store.requests() - before) / QUERIES
        );
    }
    let (before, began) = (store.requests(), Instant::now());
    connect().check_recent_history(wire::BackupName(time(count)), shard.links(), RECENT_FILES as usize).await.unwrap();
    println!("  a restore's check: {:.2?}, {} requests", began.elapsed(), store.requests() - before);
}

fn main() {
    let ages = Vec::from_iter(std::env::args().skip(1).map(|text| text.parse().expect("a number of days")));
    for days in if ages.is_empty() { vec![1, 365] } else { ages } {
        let folder = tempfile::tempdir().unwrap();
        let store = SlowStore::start(folder.path().into(), StoreConditions::default()).unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(measure(days, &store));
    }
}
