//! The archive in a folder, and on a real S3 server.

mod careless;
mod credentials;
mod dataset;
mod descent;
mod disasters;
mod fences;
mod gateways;
mod generations;
mod marks;
mod memory;
mod minio;
mod s3;
mod throttling;
mod unconditional;
mod unmounts;

use std::{collections::HashMap, num::NonZeroU64, path::Path, time::Instant};

use archive::{Archive, Error, Location};
use ledger::{
    AccountId, Contents, Entry, Excerpt, Fact, Fee, FileId, Key, Link, Period, ReceiptId, Record, Rejection, Row, Rows,
    Stream, Terms, Timestamp, Transfer, TransferId, Wanted,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const CLUSTER: u64 = 7;

fn file(number: u64) -> FileId {
    FileId(NonZeroU64::new(number).unwrap())
}

fn in_folder(folder: &Path, cluster: u64) -> Archive {
    Archive::new(Location::Folder(folder.into()), cluster).unwrap()
}

fn on_s3(server: &s3::Server, prefix: &str, cluster: u64) -> Archive {
    let credentials = s3::CREDENTIALS.map(|(name, value)| (name.into(), value.into()));
    Archive::with_variables(server.url(prefix).parse().unwrap(), cluster, credentials).unwrap()
}

/// Both rows of each fare in a busy few seconds, a bad case for size: every id is a random UUID, no rider pays
/// twice, and merchants are as skewed as at the rush.
fn fares(count: u64, seed: u64) -> Contents {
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
        let mut link = || Some(file(rng.random_range(1..2_000u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)));
        let (payers, payees) = (link(), link());
        let (till, link) = tills.entry(to).or_insert((Entry { currency, sequence: 9_000, balance: 3_000_000 }, payees));
        *till = Entry { currency, sequence: till.sequence + 1, balance: till.balance + amount };
        let entry = Entry { currency, sequence: rng.random_range(1..1_000), balance: rng.random_range(0..20_000) };
        let receipt = Some(ReceiptId { stream: Stream(Key(1 << 63)), number });
        rows.push(Row { record: Record::new(at, transfer, Fact::Debited(entry, receipt)), previous: payers });
        rows.push(Row { record: Record::new(at, transfer, Fact::Credited(*till)), previous: *link });
    }
    // One of a shard's eight files has a fork for each of its buckets. This has an eighth of them.
    let mut link = |age: u64| {
        let oldest = Timestamp(1_800_000_000_000 + 5_000 * age + rng.random_range(0..200));
        let dates = Some((oldest, Timestamp(oldest.0 + rng.random_range(4_800..5_000))));
        Link {
            file: file(!age),
            level: 0,
            start: 1_000_000 + 100 * age + rng.random_range(0..100),
            dates,
            times: dates,
        }
    };
    let forks = (0..256).map(|bucket| (Key(bucket << 53), (0..8).map(&mut link).collect())).collect();
    Contents { pieces: vec![rows], forks, active: Vec::new(), era: 0, mark: 0 }
}

/// One row of every kind, with the largest numbers that each field can hold.
fn oddities() -> Contents {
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
        Fact::Rejected(Rejection::AccountFrozen),
        Fact::Rejected(Rejection::FundsHeld { sequence: u64::MAX, balance: 1 }),
        Fact::Rejected(Rejection::HoldNotOpen),
        Fact::Rejected(Rejection::TooManyHolds),
        Fact::Held,
        Fact::Rejected(Rejection::IdempotencyConflict),
        Fact::Rejected(Rejection::UnknownFeePayee),
        Fact::Rejected(Rejection::UnknownPayment),
        Fact::Rejected(Rejection::RefundExceedsPayment),
        Fact::Rejected(Rejection::AlreadyRefunded),
        Fact::Refunded,
    ];
    let row = |(fact, n): (Fact, u128)| {
        let transfer = Transfer { id: (!n).into(), from: n.into(), to: (!n).into(), amount: ledger::Amount::MAX };
        let previous = (n % 2 == 0).then_some(file(u64::MAX));
        let fees = vec![Fee { to: (!n).into(), amount: ledger::Amount::MAX }; n as usize % 4];
        let refund_of = (n % 5 == 1).then_some((!n).into());
        let reference = [None, Some(""), Some("\0 \"é\"\n")][n as usize % 3].map(|text| text.parse().unwrap());
        let holds = [ledger::HoldTerm::Open(ledger::Lifetime::MAX), ledger::HoldTerm::Capture((!n).into())];
        let hold = holds.get(n as usize % 4).copied();
        Row {
            record: Record {
                at: Timestamp(0),
                transfer,
                fact,
                terms: Terms { reference, fees, refund_of, hold, ..Terms::default() }.boxed(),
                token: ledger::TokenId(n as u32 % 3),
            },
            previous,
        }
    };
    let link = Link { file: file(u64::MAX), level: u8::MAX, start: u64::MAX, dates: None, times: None };
    Contents {
        era: 258,
        mark: 1 << 40 | 3,
        pieces: vec![facts.into_iter().zip(0..).map(row).collect()],
        forks: [(Key(u64::MAX), vec![link])].into(),
        active: vec![vec![AccountId::from(1).key()]],
    }
}

/// The ways to ask for a row, and for what is near it.
fn around(row: &Row) -> [Wanted; 8] {
    let Record { transfer, at, .. } = row.record;
    let sequence = row.record.entry().map_or(0, |entry| entry.sequence);
    let ways = [
        Rows::Outcome(transfer.id),
        Rows::Entries(sequence, sequence),
        Rows::Entries(sequence.saturating_sub(5000), sequence),
        Rows::Entries(0, 0),
        Rows::RefundMark(transfer.to, transfer.id),
        Rows::RefundMark(transfer.from, transfer.id),
        Rows::Newest(Period { since: at, ..Period::ALL }, sequence),
        Rows::Newest(Period { until: at, ..Period::ALL }, u64::MAX),
    ];
    ways.map(|which| Wanted::Rows(row.record.account(), which))
}

const ODD_FORK: Wanted = Wanted::Fork(Key(u64::MAX));

async fn gives_back_exactly_what_was_written(archive: &Archive) {
    archive.claim().await.unwrap();
    // Enough that the footer is longer than the first guess.
    let files = [fares(300_000, 1), oddities(), Contents::default()];
    for (contents, number) in files.iter().zip(1..) {
        archive.write(file(number), contents.clone()).await.unwrap();
    }
    let rows = files[0].rows().step_by(20_001).chain(files[1].rows()).flat_map(around);
    let forks = [0, 1, 127 << 53, 128 << 53, 256 << 53].map(|key| Wanted::Fork(Key(key)));
    for wanted in rows.chain(forks).chain([ODD_FORK]) {
        for (contents, number) in files.iter().zip(1..) {
            assert!(archive.read(file(number), wanted).await.unwrap() == contents.excerpt(wanted), "{wanted:?}");
        }
    }
    assert!(matches!(archive.read(file(4), ODD_FORK).await, Err(Error::Missing(_))));

    archive.write(file(2), oddities()).await.unwrap();
    assert!(matches!(archive.write(file(2), fares(1, 1)).await, Err(Error::Taken(_))));
}

#[tokio::test]
async fn no_row_is_lost_at_the_edge_of_a_group_or_anywhere_else() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, contents) = (in_folder(folder.path(), CLUSTER), fares(5_000, 3));
    archive.claim().await.unwrap();
    archive.write(file(1), contents.clone()).await.unwrap();
    for row in contents.rows() {
        let [by_id, by_sequence, .., by_time, _] = around(row);
        for wanted in row.record.outcome().map(|_| by_id).into_iter().chain([by_sequence, by_time]) {
            assert_eq!(archive.read(file(1), wanted).await.unwrap(), Excerpt::Rows(vec![row.clone()]), "{wanted:?}");
        }
    }
}

#[tokio::test]
async fn a_fork_is_given_for_every_active_account_and_for_few_others() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, mut contents) = (in_folder(folder.path(), CLUSTER), fares(40_000, 4));
    contents.active = vec![contents.rows().map(|row| row.record.transfer.from.key()).collect()];
    archive.claim().await.unwrap();
    archive.write(file(1), contents.clone()).await.unwrap();
    let read = async |account| archive.read(file(1), Wanted::ForkWith(Key(0), account)).await.unwrap();
    for payer in contents.rows().map(|row| row.record.transfer.from) {
        assert_eq!(read(payer).await, Excerpt::Fork(contents.forks[&Key(0)].clone()));
    }
    let mut ruled_out = 0;
    for idle in 0..10_000 {
        ruled_out += u32::from(read(idle.into()).await == Excerpt::Inactive);
    }
    assert!(ruled_out > 9_800, "{ruled_out}");
}

#[tokio::test]
async fn in_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    gives_back_exactly_what_was_written(&in_folder(folder.path(), CLUSTER)).await;
}

#[tokio::test]
async fn a_folder_survives_a_disaster() {
    let root = tempfile::tempdir().unwrap();
    disasters::survives_a_disaster([1, 2, 3].map(|n| in_folder(&root.path().join(n.to_string()), n))).await;
}

#[tokio::test]
#[ignore = "builds an S3 server"]
async fn on_s3_and_through_an_outage() {
    let root = tempfile::tempdir().unwrap();
    let port = s3::Port::reserve();
    let server = s3::Server::start(root.path(), &port);
    let archive = on_s3(&server, "eu/1", CLUSTER);
    gives_back_exactly_what_was_written(&archive).await;
    assert!(matches!(on_s3(&server, "eu/2", CLUSTER).verify().await, Err(Error::NotShared(_))));
    disasters::survives_a_disaster([1, 2, 3].map(|n| on_s3(&server, &format!("us/{n}"), n))).await;
    assert!(matches!(on_s3(&server, "eu/1", CLUSTER + 1).claim().await, Err(Error::Foreign(_))));

    let cold = on_s3(&server, "eu/1", CLUSTER);
    drop(server);
    assert!(matches!(archive.write(file(5), oddities()).await, Err(Error::Unreachable(_))));
    assert!(matches!(cold.read(file(2), ODD_FORK).await, Err(Error::Unreachable(_))));
    assert_eq!(archive.read(file(2), ODD_FORK).await.unwrap(), oddities().excerpt(ODD_FORK), "it is cached");
    let _server = s3::Server::start(root.path(), &port);
    archive.write(file(5), oddities()).await.unwrap();
    assert_eq!(archive.read(file(5), ODD_FORK).await.unwrap(), cold.read(file(2), ODD_FORK).await.unwrap());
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

    let other_cluster = in_folder(founders.path(), CLUSTER + 1);
    assert!(matches!(other_cluster.claim().await, Err(Error::Foreign(_))));
    assert!(matches!(other_cluster.write(file(1), oddities()).await, Err(Error::Foreign(_))));
}

/// Bug 2015. The newest file comes into sight just before the fault model's three seconds are over.
#[tokio::test]
#[ignore = "long"]
async fn an_index_that_is_built_again_has_a_file_that_was_listed_late() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    let mut last = None;
    for number in 1..=8 {
        let record = fares(1, number).rows().find(|row| row.record.is_keyed()).unwrap().record.clone();
        last = Some(record.clone());
        let contents = Contents { pieces: vec![vec![Row { record, previous: None }]], ..Contents::default() };
        archive.write(file(number), contents).await.unwrap();
    }
    archive.tend_index().await.unwrap();
    std::fs::remove_dir_all(folder.path().join("index")).unwrap();

    let path = folder.path().join(format!("history/date=1970-01-01/{}.parquet", file(8)));
    let (unlisted, last) = (folder.path().join("unlisted"), last.unwrap());
    std::fs::rename(&path, &unlisted).unwrap();
    let list_late = async {
        tokio::time::sleep(std::time::Duration::from_millis(2900)).await;
        std::fs::rename(&unlisted, &path).unwrap();
    };
    tokio::join!(list_late, archive.complete_index()).1.unwrap();
    let search = ledger::PaymentSearch::new(ledger::SearchTerm::Key(last.transfer.id));
    let page = archive.find_payments(&search, 0).await.unwrap();
    assert_eq!((page.payments, page.unsearched), (vec![search.judge(&last).unwrap()], None));
}

#[tokio::test]
#[ignore = "long"]
async fn damage_anywhere_is_an_error_and_never_other_rows() {
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    archive.write(file(1), oddities()).await.unwrap();
    let path = folder.path().join(format!("history/date=1970-01-01/{}.parquet", file(1)));
    let whole = std::fs::read(&path).unwrap();

    let term = ledger::SearchTerm::Key((!1u128).into());
    let search =
        ledger::PaymentSearch { term, accounts: Vec::new(), period: ledger::Period::ALL, before: None, limit: 9 };
    archive.complete_index().await.unwrap();
    let found = archive.find_payments(&search, 0).await.unwrap();
    // Its fork names a file that was never written.
    let lost = |page: &ledger::PaymentPage| page.unsearched.as_ref().map(|it| (it.is_indexing, it.lost_files));
    assert_eq!((found.payments.len(), lost(&found)), (1, Some((false, 1))));

    // The first four bytes say "PAR1", and are never read.
    for at in 4..whole.len() {
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        for damaged in [&flipped[..], &whole[..at], &whole[at..]] {
            std::fs::write(&path, damaged).unwrap();
            let archive = in_folder(folder.path(), CLUSTER);
            let mut has_failed = false;
            for wanted in [around(&oddities().pieces[0][1])[0], Wanted::ForkWith(Key(u64::MAX), 1.into())] {
                match archive.read(file(1), wanted).await {
                    Ok(excerpt) => assert_eq!(excerpt, oddities().excerpt(wanted), "byte {at}"),
                    Err(_) => has_failed = true,
                }
            }
            match archive.find_payments(&search, 0).await {
                Ok(page) if lost(&page) == lost(&found) => assert_eq!(page.payments, found.payments, "byte {at}"),
                _ => has_failed = true,
            }
            assert!(has_failed, "byte {at}");
        }
    }
}

/// Otherwise it would say that a key which has paid was never used.
#[tokio::test]
async fn a_file_under_another_files_name_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let (archive, contents) = (in_folder(folder.path(), CLUSTER), fares(10, 1));
    let [paid, ..] = around(&contents.pieces[0][0]);
    archive.claim().await.unwrap();
    archive.write(file(1), contents).await.unwrap();
    archive.write(file(2), fares(10, 2)).await.unwrap();
    let path = |number| folder.path().join(format!("history/date=1970-01-01/{}.parquet", file(number)));
    std::fs::copy(path(2), path(1)).unwrap();

    let error = archive.read(file(1), paid).await.unwrap_err();
    assert!(matches!(&error, Error::Damaged(_, why) if why.contains(&file(2).to_string())), "{error}");
}

#[tokio::test]
async fn a_transfer_takes_at_most_100_bytes_and_3_for_its_fingerprint() {
    const FARES: u64 = 100_000;
    let folder = tempfile::tempdir().unwrap();
    let archive = in_folder(folder.path(), CLUSTER);
    archive.claim().await.unwrap();
    let contents = fares(FARES, 2);
    let first = contents.pieces[0][0].clone();

    let started = Instant::now();
    let size = archive.write(file(1), contents).await.unwrap();
    let written = started.elapsed();
    assert_eq!(archive.read(file(1), around(&first)[0]).await.unwrap(), Excerpt::Rows(vec![first]));
    println!(
        "{:.1} bytes a transfer, written in {written:?}; a look-up took {:?}",
        size as f64 / FARES as f64,
        started.elapsed() - written
    );
    assert!(size <= (100 + 3) * FARES);
}
