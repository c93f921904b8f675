//! The archive in a folder, and on a real S3 server.

mod s3;

use std::{collections::HashMap, num::NonZeroU64, path::Path, time::Instant};

use archive::{Archive, Error, Location};
use ledger::{
    AccountId, Entry, Fact, FileId, Key, Link, Prefix, ReceiptId, Record, Rejection, Row, Stream, Timestamp, Transfer,
    TransferId,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const CLUSTER: u64 = 7;

fn file(number: u64) -> FileId {
    FileId(NonZeroU64::new(number).unwrap())
}

fn in_folder(folder: &Path, cluster: u64) -> Archive {
    Archive::new(Location::Folder(folder.into()), cluster).unwrap()
}

/// Both rows of each fare in a busy few seconds, a bad case for size: every id is a random UUID, no rider pays
/// twice, and merchants are as skewed as at the rush.
fn fares(count: u64, seed: u64) -> Vec<Row> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let currency = "PNY".parse().unwrap();
    let merchants: Vec<AccountId> = (0..200_000).map(|_| rng.random::<u128>().into()).collect();
    let mut tills = HashMap::new();
    let mut rows = Vec::new();
    for number in 1..=count {
        let at = Timestamp(1_800_000_000_000 + number / 20);
        let to = merchants[200_000f64.powf(rng.random()) as usize - 1];
        let (id, amount) = (TransferId::new(at, rng.random()), rng.random_range(100..600));
        let transfer = Transfer { id, from: rng.random::<u128>().into(), to, amount: amount.try_into().unwrap() };
        let mut link = || {
            let age = rng.random_range(1..2_000u64);
            Some(Link {
                file: file(age.wrapping_mul(0x9e37_79b9_7f4a_7c15)),
                newest: Timestamp(1_800_000_000_000 - age * 5_000),
            })
        };
        let (payers, payees) = (link(), link());
        let (till, link) = tills.entry(to).or_insert((Entry { currency, sequence: 9_000, balance: 3_000_000 }, payees));
        *till = Entry { currency, sequence: till.sequence + 1, balance: till.balance + amount };
        let entry = Entry { currency, sequence: rng.random_range(1..1_000), balance: rng.random_range(0..20_000) };
        let receipt = Some(ReceiptId { stream: Stream(Key(1 << 63)), number });
        rows.push(Row { record: Record { at, transfer, fact: Fact::Debited(entry, receipt) }, previous: payers });
        rows.push(Row { record: Record { at, transfer, fact: Fact::Credited(*till) }, previous: *link });
    }
    rows
}

/// One row of every kind, with the largest numbers that each field can hold.
fn oddities() -> Vec<Row> {
    let entry = Entry { currency: "ZZZZZZ".parse().unwrap(), sequence: u64::MAX, balance: (1 << 53) - 1 };
    let facts = [
        Fact::Issued(entry),
        Fact::Debited(entry, None),
        Fact::Debited(entry, Some(ReceiptId { stream: Stream(Key(u64::MAX)), number: u64::MAX })),
        Fact::Credited(entry),
        Fact::Rejected(Rejection::InsufficientFunds { sequence: 0, balance: 0 }),
        Fact::Rejected(Rejection::UnknownPayer),
        Fact::Rejected(Rejection::UnknownPayee),
        Fact::Rejected(Rejection::CurrencyMismatch),
        Fact::Rejected(Rejection::IdempotencyConflict),
        Fact::Rejected(Rejection::IdTooOld),
    ];
    let row = |(fact, n): (Fact, u128)| {
        let transfer = Transfer { id: (!n).into(), from: n.into(), to: (!n).into(), amount: ledger::Amount::MAX };
        let previous = (n % 2 == 0).then_some(Link { file: file(u64::MAX), newest: Timestamp(0) });
        Row { record: Record { at: Timestamp(0), transfer, fact }, previous }
    };
    facts.into_iter().zip(0..).map(row).collect()
}

async fn gives_back_exactly_what_was_written(archive: &Archive) {
    archive.claim().await.unwrap();
    // Enough that the footer is longer than the first guess.
    let mut rows = [fares(400_000, 1), oddities()].concat();
    archive.write(file(1), rows.clone()).await.unwrap();
    archive.write(file(2), oddities()).await.unwrap();
    archive.write(file(3), Vec::new()).await.unwrap();

    let accounts = rows.iter().step_by(40_001).map(|row| Prefix::of(row.record.account().key(), 64));
    let others = ["", "0", "1011", "0000000000000000000000000000000"].map(|bits| bits.parse().unwrap());
    let prefixes: Vec<_> = accounts.chain(others).collect();
    rows.sort_by_key(|row| (row.record.account().key(), row.record.entry().map(|entry| entry.sequence)));
    for prefix in prefixes {
        let expected: Vec<_> = rows.iter().filter(|row| prefix.contains(row.record.account().key())).copied().collect();
        assert!(archive.read(file(1), prefix).await.unwrap() == expected, "{prefix:?}");
    }
    assert_eq!(archive.read(file(2), Prefix::ROOT).await.unwrap().len(), oddities().len());
    assert_eq!(archive.read(file(3), Prefix::ROOT).await.unwrap(), []);
    assert!(matches!(archive.read(file(4), Prefix::ROOT).await, Err(Error::Missing(_))));

    archive.write(file(2), oddities()).await.unwrap();
    assert!(matches!(archive.write(file(2), fares(1, 1)).await, Err(Error::Taken(_))));
}

#[tokio::test]
async fn in_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    gives_back_exactly_what_was_written(&in_folder(folder.path(), CLUSTER)).await;
}

#[tokio::test]
async fn on_s3_and_through_an_outage() {
    let root = tempfile::tempdir().unwrap();
    let server = s3::Server::start(root.path(), None);
    let (archive, port) = (server.archive("eu/1", CLUSTER), server.port);
    gives_back_exactly_what_was_written(&archive).await;
    assert!(matches!(server.archive("eu/2", CLUSTER).verify().await, Err(Error::NotShared(_))));
    assert!(matches!(server.archive("eu/1", CLUSTER + 1).claim().await, Err(Error::Foreign(_))));

    drop(server);
    assert!(matches!(archive.write(file(5), oddities()).await, Err(Error::Unreachable(_))));
    assert!(matches!(archive.read(file(2), Prefix::ROOT).await, Err(Error::Unreachable(_))));
    let _server = s3::Server::start(root.path(), Some(port));
    archive.write(file(5), oddities()).await.unwrap();
    assert_eq!(archive.read(file(5), Prefix::ROOT).await.unwrap(), archive.read(file(2), Prefix::ROOT).await.unwrap());
}

#[tokio::test]
async fn a_folder_that_is_not_shared_is_noticed_and_never_written_to() {
    let [founders, own] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    in_folder(founders.path(), CLUSTER).claim().await.unwrap();
    in_folder(founders.path(), CLUSTER).verify().await.unwrap();

    let unshared = in_folder(own.path(), CLUSTER);
    assert!(matches!(unshared.verify().await, Err(Error::NotShared(_))));
    assert!(matches!(unshared.write(file(1), oddities()).await, Err(Error::NotShared(_))));
    assert_eq!(own.path().read_dir().unwrap().count(), 0);

    let stranger = in_folder(founders.path(), CLUSTER + 1);
    assert!(matches!(stranger.claim().await, Err(Error::Foreign(_))));
    assert!(matches!(stranger.write(file(1), oddities()).await, Err(Error::Foreign(_))));
}

#[tokio::test]
async fn damage_anywhere_is_an_error_and_never_other_rows() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    archive.write(file(1), oddities()).await.unwrap();
    let path = folder.path().join(format!("history/00/{}.parquet", file(1)));
    let whole = std::fs::read(&path).unwrap();

    // The first four bytes say "PAR1", and are never read.
    for at in 4..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [&flipped[..], &whole[..at], &whole[at..]] {
            std::fs::write(&path, damaged).unwrap();
            assert!(archive.read(file(1), Prefix::ROOT).await.is_err(), "byte {at}");
        }
    }
}

#[tokio::test]
async fn a_transfer_takes_at_most_100_bytes() {
    const FARES: u64 = 100_000;
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    let rows = fares(FARES, 2);
    let rider = Prefix::of(rows[0].record.account().key(), 64);

    let started = Instant::now();
    let size = archive.write(file(1), rows).await.unwrap();
    let written = started.elapsed();
    assert_eq!(archive.read(file(1), rider).await.unwrap().len(), 1);
    println!(
        "{} bytes a transfer, written in {written:?}; a look-up took {:?}",
        size / FARES,
        started.elapsed() - written
    );
    assert!(size <= 100 * FARES);
}
