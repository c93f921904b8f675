//! The queries in `docs/guides/analytics.md`: one on the archive that a drill with faults has left, and one on a single day.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use archive::{Archive, Location};
use client::Client;
use ledger::{
    Absence, Account, AccountId, Amount, Collecting, Command, FileId, GroupId, HashSecret, Payee, Shard, Timestamp,
    Transfer, TransferId,
};
use server::local::{Cluster, Plan};

use crate::{PROGRAM, SHORT, python::python_with, report};

const DOCUMENT: &str = include_str!("../../../../docs/guides/analytics.md");
const DUCKDB: &str = "2.0.1";
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

const FAULTS: &str = "
[[event]]
at = 4
do = 'reboot'
on = 'all'
when = 'sealed'
for = 1

[[event]]
at = 10
do = 'kill'
on = 'leader:1'
for = 1
";

#[test]
#[ignore = "needs Python and pip, with which it installs DuckDB into the target folder"]
fn an_analyst_sees_each_entry_once_and_gets_every_balance() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("faults.toml"), format!("{SHORT}{FAULTS}")).unwrap();
    report(dir.path(), "faults.toml --keep nodes", true);

    let dir = dir.path().join("nodes");
    let archive = dir.join("archive");
    let plan = Plan::new(PROGRAM, dir, 5);
    let mut cluster = Cluster::start(&plan).unwrap();
    cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    let started = Instant::now();
    while cluster.statuses().iter().flat_map(|node| &node.replicas).any(|replica| replica.unarchived > 0) {
        assert!(started.elapsed() < TEST_TIMEOUT, "the archive does not catch up");
        thread::sleep(Duration::from_millis(100));
    }

    // The faults may or may not have struck between a file and its commit, so make sure of repeated rows.
    let first_in = |folder: PathBuf| folder.read_dir().unwrap().next().unwrap().unwrap().path();
    let file = first_in(first_in(archive.join("history")));
    fs::copy(&file, file.with_file_name("again.parquet")).unwrap();

    let seen = query(&archive);
    let pack = async {
        let opened = Archive::open(Location::Folder(archive.clone())).await?;
        opened.pack_history(ledger::Prefix::ROOT, Timestamp(u64::MAX / 2)).await?;
        opened.pack_history(ledger::Prefix::ROOT, Timestamp(u64::MAX / 2)).await
    };
    tokio::runtime::Runtime::new().unwrap().block_on(pack).unwrap();
    assert!(!file.exists() && query(&archive) == seen, "the packs give other rows");
    let ids: Vec<_> = seen.iter().map(|account| account.id).collect();
    let (accounts, totals) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(vec![cluster.nodes[0].addr.clone()], cluster.admin.clone()).with_timeout(TEST_TIMEOUT);
        (client.account_batch(&ids).await, client.audit().await.unwrap())
    });
    assert!(seen.len() > 2_000, "{} accounts", seen.len());
    seen.iter().zip(accounts).for_each(|(seen, account)| assert_eq!(Ok(Some(*seen)), account));
    assert_eq!(seen.iter().map(|account| account.balance).sum::<u64>(), totals[0].supply, "no account is missing");
    cluster.destroy().unwrap();
}

#[tokio::test]
#[ignore = "needs Python and pip, with which it installs DuckDB into the target folder"]
async fn an_analyst_reads_one_day_and_opens_no_other() {
    const DAY: u64 = 86_400_000;
    /// The start of 16 January 2027.
    const MIDNIGHT: u64 = 20_834 * DAY;
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::new(Location::Folder(folder.path().into()), 1).unwrap();
    archive.claim().await.unwrap();

    // Each payment's amount is a bit of its own. A clock is a year ahead for one of them, and a day behind for another.
    let (mut shard, rider) = (Shard::root(GroupId(1), 4, HashSecret::new(1)), AccountId::from(1001));
    let currency = "PNY".parse().unwrap();
    for command in [Command::Issue { currency, supply: Amount::MAX }, Command::Open { account: rider, currency }] {
        shard.apply(Timestamp(MIDNIGHT - DAY), command).unwrap();
    }
    let times = [-1, 0, 365 * DAY as i64, 5, -(DAY as i64), DAY as i64 - 1, DAY as i64];
    for (bit, at) in times.map(|offset| Timestamp(MIDNIGHT.strict_add_signed(offset))).into_iter().enumerate() {
        let (id, amount) = (TransferId::new(at, 0), (1 << bit).try_into().unwrap());
        let transfer = Transfer { id, from: AccountId::reserve(currency), to: rider, amount };
        shard.apply(at, Command::pay(transfer, Payee::Unchecked, Absence::default())).unwrap();
    }
    // All of it is archived at once, as after an outage of the store.
    while shard.unarchived() > 0 {
        let mut collecting = Collecting::default();
        while collecting.step(&shard, 100) {}
        let file = FileId::new(collecting.day.unwrap(), rand::random());
        archive.write(file, collecting.contents).await.unwrap();
        for step in collecting.steps {
            shard.apply(Timestamp(MIDNIGHT + DAY), Command::Archived(file, step)).unwrap();
        }
    }

    let days = folder.path().join("history").read_dir().unwrap().map(|day| day.unwrap().path());
    let others = Vec::from_iter(days.filter(|day| !day.ends_with("date=2027-01-16")));
    assert_eq!(others.len(), 3, "{others:?}");
    others.iter().flat_map(|day| day.read_dir().unwrap()).for_each(|file| fs::write(file.unwrap().path(), "").unwrap());
    let net = 0b010_1010;
    let expected = format!("00000000-0000-0000-0000-0000000003e9 {net} 3\n{} -{net} 3\n", AccountId::reserve(currency));
    assert_eq!(run_query(1, folder.path()), expected);
}

#[tokio::test]
#[ignore = "needs Python and pip, with which it installs pyarrow, Polars and DuckDB into the target folder"]
async fn an_analyst_reads_the_folder_of_history_as_one_dataset_though_it_has_been_probed() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::new(Location::Folder(folder.path().into()), 1).unwrap();
    archive.claim().await.unwrap();
    let (mut shard, mut collecting) = (Shard::root(GroupId(1), 4, HashSecret::new(1)), Collecting::default());
    shard.apply(Timestamp(1), Command::Issue { currency: "PNY".parse().unwrap(), supply: Amount::MAX }).unwrap();
    while collecting.step(&shard, 100) {}
    // The row is in two files, which are both in a pack too.
    for _ in 0..2 {
        archive.write(FileId::new(collecting.day.unwrap(), rand::random()), collecting.contents.clone()).await.unwrap();
    }
    archive.pack_history(ledger::Prefix::ROOT, Timestamp(u64::MAX / 2)).await.unwrap();
    archive.probe(1).await.unwrap();
    fs::write(folder.path().join("history/probes/0000000000000002"), "a probe of format 3").unwrap();
    archive.tidy_history().await.unwrap();

    let (example, _) = DOCUMENT.split_once("```python").unwrap().1.split_once("```").unwrap();
    let polars = format!("import polars{example}assert len(entries) == 1 and len(polars.read_parquet('history')) == 4");
    for (package, version, script) in [
        ("pyarrow", "27.0.0", "import pyarrow.parquet; assert len(pyarrow.parquet.read_table('history')) == 4"),
        ("polars", "2.2.0", &polars),
        ("duckdb", DUCKDB, "import duckdb; assert len(duckdb.read_parquet('history')) == 4"),
    ] {
        let output = python_with(package, version).args(["-c", script]).current_dir(folder.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

/// What the document's query with this number prints, a row to a line.
pub fn run_query(number: usize, archive: &Path) -> String {
    let sql = DOCUMENT.split("```sql").nth(1 + number).and_then(|rest| rest.split_once("```")).unwrap().0;
    let script = "import duckdb, sys\nfor row in duckdb.execute(sys.argv[1]).fetchall(): print(*row)";
    let mut python = python_with("duckdb", DUCKDB);
    let output = python.args(["-c", script, sql]).current_dir(archive).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Each account as the documented query has it, with the number of its entries as its sequence number.
fn query(archive: &Path) -> Vec<Account> {
    let account = |line: &str| {
        let [id, currency, balance, entries] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let (id, currency) = (id.parse::<AccountId>().unwrap(), currency.parse().unwrap());
        Account::new(id, currency, balance.parse().unwrap(), entries.parse().unwrap())
    };
    let mut accounts = Vec::from_iter(run_query(0, archive).lines().map(account));
    accounts.sort_by_key(|account| account.id);
    accounts
}
