//! The query in `docs/guides/analytics.md`, on the archive that a drill with faults has left.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use client::Client;
use ledger::{Account, AccountId};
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

/// Each account as the documented query has it, with the number of its entries as its sequence number.
fn query(archive: &Path) -> Vec<Account> {
    let sql = DOCUMENT.split_once("```sql").and_then(|(_, rest)| rest.split_once("```")).unwrap().0;
    let script = "import duckdb, sys\nfor row in duckdb.execute(sys.argv[1]).fetchall(): print(*row)";
    let mut python = python_with("duckdb", DUCKDB);
    let output = python.args(["-c", script, sql]).current_dir(archive).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let account = |line: &str| {
        let [id, currency, balance, entries] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let (id, currency) = (id.parse::<AccountId>().unwrap(), currency.parse().unwrap());
        Account::new(id, currency, balance.parse().unwrap(), entries.parse().unwrap())
    };
    String::from_utf8(output.stdout).unwrap().lines().map(account).collect()
}
