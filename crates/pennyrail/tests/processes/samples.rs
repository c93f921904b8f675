//! Every format that there has been is kept in `tests/samples`, as the build that introduced it wrote it.
//!
//! | file | holds |
//! | --- | --- |
//! | `schema.txt` | the shape of every message and command |
//! | `folder/`, `folder.txt` | a node's log and snapshots, and the shards that they give |
//! | `archive/`, `archive.txt` | history and a backup, and the statements that they give |
//! | `cluster.tar.gz`, `cluster.txt` | a [killed cluster](crate::migration) of four nodes, and its statements |

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
};

use archive::Location;
use disk::{Disk, Sizes, Standing};
use node::{Config, Limits, Node, Now};
use serde_json::Value;
use server::local::{Cluster, Plan, ask, reserve_any};
use wire::{AdminOp, Answer, Format, Formats, Op};

use crate::{
    backups::{archive, back_up, forgetful, said},
    harness::{Bench, PROGRAM, Running, TEST_TIMEOUT, eventually},
    schema::schema,
    web::Web,
};

pub const ADVICE: &str = "This build cannot read what an earlier one wrote. Undo the change, or make it in a new format, as \
                      \"Change a format\" in CONTRIBUTING.md says. Never rewrite the samples of a published format.";

pub const NEWEST: Format = Formats::OF_THIS_BUILD.newest;
/// They fall on both sides of the first split.
pub const ACCOUNTS: [&str; 4] = ["1001", "1002", "1003", "1004"];

pub fn sample(format: Format) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/{format}"))
}

pub fn formats() -> impl Iterator<Item = Format> {
    (Format::V1.0..=NEWEST.0).map(Format)
}

fn samples() -> impl Iterator<Item = PathBuf> {
    formats().map(sample)
}

fn read(path: PathBuf) -> String {
    fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}. Run `cargo samples`", path.display()))
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

#[test]
fn messages_and_commands_keep_their_shapes_and_new_ones_come_with_a_new_format() {
    let (schema, recorded) =
        (schema(), |sample: PathBuf| BTreeSet::from_iter(read(sample.join("schema.txt")).lines().map(String::from)));
    for sample in samples() {
        let lost = &recorded(sample) - &schema;
        assert!(lost.is_empty(), "These have changed or gone: {lost:#?}\n{ADVICE}");
    }
    let added = &schema - &recorded(sample(NEWEST));
    assert!(
        added.is_empty(),
        "These are not in format {NEWEST}: {added:#?}\nSee \"Change a format\" in CONTRIBUTING.md."
    );
}

#[test]
fn the_folder_of_every_format_gives_the_same_shards() {
    for sample in samples() {
        assert_eq!(shards(&sample.join("folder")), read(sample.join("folder.txt")), "{ADVICE}");
    }
}

/// The program has no archive here, so it only opens the folder, and adds to its log.
#[test]
fn the_program_starts_on_the_folder_of_every_format_and_leaves_the_same_accounts() {
    let accounts = |folder: &Path| {
        let node = replay(folder);
        let find = |id: &str| node.shards().find_map(|(.., shard)| shard.account(id.parse().unwrap()).ok()?);
        ACCOUNTS.map(|id| find(id).expect(ADVICE).balance)
    };
    for format in formats() {
        let (dir, folder) = (tempfile::tempdir().unwrap(), sample(format).join("folder"));
        let (data, ((port, _reserved), addr)) = (dir.path().join("n1"), (reserve_any(2).unwrap(), address_in(&folder)));
        copy(&folder, &data);
        let (listen, http) = (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        // The samples are rehearsals, which need credentials.
        let authority = access::Authority(dir.path().join("keys"));
        authority.make_secrets().unwrap();
        let secret = access::Membership::read(&authority.node()).unwrap().credentials;
        let words = format!(
            "node --data n1 --credentials keys/node --witness-dir . --advertise {addr} --listen {listen} --http {http}"
        );
        let node = Running::spawn(Command::new(PROGRAM).args(words.split(' ')).current_dir(&dir).stderr(Stdio::null()));
        let answer = eventually(|| ask(&listen.as_str().into(), &secret, Op::Admin(AdminOp::Status)).ok());
        assert!(matches!(answer, Answer::Status(it) if it.format == format.max(Formats::OF_THIS_BUILD.oldest)));
        drop(node);
        assert_eq!(accounts(&data), accounts(&folder), "{ADVICE}");
    }
}

fn address_in(folder: &Path) -> wire::Addr {
    replay(folder).status().replicas[0].roster.voters[0].addr.clone()
}

#[test]
fn the_archive_of_every_format_restores_with_the_same_statements() {
    for sample in samples() {
        let ledger = restore(&sample.join("archive"));
        assert_eq!(statements(ledger.web(0, &ledger.cluster.admin)), read(sample.join("archive.txt")), "{ADVICE}");
    }
}

#[test]
#[ignore = "it is `cargo samples`, which rewrites the samples of the newest format"]
fn by_hand_write_samples() {
    let (sample, schema) = (sample(NEWEST), schema());
    ["archive", "folder"].iter().for_each(|part| _ = fs::remove_dir_all(sample.join(part)));
    fs::create_dir_all(&sample).unwrap();
    fs::write(sample.join("schema.txt"), String::from_iter(schema.into_iter().map(|line| line + "\n"))).unwrap();

    // The backup holds some records, and the others are only in the history files.
    let mut first = forgetful(1);
    do_everything(&mut first);
    eventually(|| first.cluster.statuses()[0].replicas.iter().all(|replica| replica.records == 0).then_some(()));
    first.cluster.nodes[0].stop().unwrap();
    first.cluster.nodes[0].command.retain(|word| !["--retry-window", "60ms"].contains(&word.as_str()));
    first.cluster.nodes[0].start().unwrap();
    do_everything(&mut first);
    back_up(&first);
    fs::write(sample.join("archive.txt"), statements(first.web(0, &first.cluster.admin))).unwrap();
    first.cluster.nodes[0].stop().unwrap();
    copy(&archive(&first), &sample.join("archive"));

    // A restored node starts from snapshots, so its folder has those as well as a log.
    let mut second = restore(&sample.join("archive"));
    do_everything(&mut second);
    second.cluster.nodes[0].stop().unwrap();
    copy(&second.cluster.nodes[0].data, &sample.join("folder"));
    fs::write(sample.join("folder.txt"), shards(&sample.join("folder"))).unwrap();
}

/// Leaves every kind of record that a caller can cause. It begins with a merge if there are two shards, and ends with two.
fn do_everything(bench: &mut Bench) {
    if bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().len() == 2 {
        said(bench.run(["merge", "1"]));
        eventually(|| (bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().len() == 1).then_some(()));
    }
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    leave_every_record(|words| bench.run(words.split(' ')));
    use_every_rule(bench);
    eventually(|| bench.cluster.statuses()[0].replicas.iter().all(|replica| replica.receipts == 0).then_some(()));
}

/// Leaves a cap, a partial refund, a payment that was cut short, a claim, and a new account that has been closed twice.
fn use_every_rule(bench: &Bench) {
    let run = |words: &str| said(bench.run(words.split(' ')));
    let (card, sale) = (rand::random::<u64>(), client::new_transfer_id());
    run(&format!("open {card} PNY"));
    run(&format!("pay 1001 {card} 30 --key {sale} --cap fares:1:1000"));
    run(&format!("pay {card} 1001 5 --refund-of {sale} --partial --if-sequence 1"));
    run(&format!("pay {card} 1002 20 --up-to --cap fares:1:7"));
    // There are no cashiers, but the key is claimed first.
    assert!(!bench.run(["pay", "cashier:PNY", "1001", "1"]).status.success());
    (0..2).for_each(|_| _ = run(&format!("close {card} --sweep-to 1001")));
}

/// Opens the accounts, and gives them every kind of record. `command` runs the command line with these words.
pub fn leave_every_record(command: impl Fn(&str) -> Output) {
    let run = |words: &str| said(command(words));
    let key = |words: &str| {
        let answer: Value = serde_json::from_str(&run(&format!("{words} --json"))).unwrap();
        answer["id"].as_str().unwrap().to_owned()
    };
    for account in ACCOUNTS {
        run(&format!("open {account} PNY"));
        run(&format!("pay reserve:PNY {account} 1000"));
    }
    let payment = key("pay 1001 1002 50 --fee 1003=2 --fee 1004=1 --reference fare");
    run(&format!("pay 1002 1001 20 --refund-of {payment}"));
    run(&format!("pay 1003 1004 30 --hold {}", key("hold 1003 90 --expires-in 1h")));
    run(&format!("release-hold 1003 {}", key("hold 1003 80 --expires-in 1h")));
    run("hold 1004 70 --expires-in 1h");
    run("freeze 1002");
    assert!(!command("pay 1002 1001 1").status.success());
    run("thaw 1002");
    run("audit");
}

/// Starts a cluster from the only backup in an archive, which it leaves untouched.
pub fn restore(archive: &Path) -> Bench {
    let backup = fs::read_dir(archive.join("backups")).unwrap().next().unwrap().unwrap().file_name();
    let restore = Some((backup.to_str().unwrap().parse().unwrap(), Location::Folder(archive.into())));
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(&Plan { restore, ..Plan::new(PROGRAM, dir.path().into(), 1) }).expect(ADVICE);
    cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    Bench::around(cluster, dir)
}

/// The fields are named, so that the HTTP API may gain others.
pub fn statements(mut web: Web) -> String {
    let mut text = String::new();
    for account in ACCOUNTS {
        let (status, page) = web.send(&format!("GET /v1/accounts/{account}/entries"), "").unwrap();
        assert_eq!(status, 200, "{page}\n{ADVICE}");
        for entry in page["entries"].as_array().unwrap() {
            let fields =
                ["sequence", "transfer", "time", "amount", "balance", "reference", "fees", "refund_of", "hold"];
            text += &format!("{account} {}\n", fields.map(|field| entry[field].to_string()).join(" "));
        }
    }
    text
}

/// Replays a copy of the folder in this process.
fn replay(folder: &Path) -> Node {
    let dir = tempfile::tempdir().unwrap();
    copy(folder, &dir.path().join("copy"));
    let config = Config {
        name: "n1".into(),
        addr: "n1".into(),
        domain: "n1".into(),
        seeds: Vec::new(),
        memory_bytes: 1 << 30,
        entropy: 0,
        hash_secret: ledger::HashSecret::new(0),
        takes_back: None,
        formats: Formats::OF_THIS_BUILD,
        limits: Limits::default(),
    };
    let folder = disk::Directory::from(fs::File::open(dir.path().join("copy")).unwrap());
    let opened = startup::open(Disk { folder, witness: None, sizes: Sizes::default() }, &config, None, Now::default());
    let opened = opened.expect(ADVICE);
    assert_eq!(opened.standing, Standing::Unvouched, "{ADVICE}");
    opened.node
}

/// A shard's digest covers all that it holds.
fn shards(folder: &Path) -> String {
    let line = |(_, applied, shard): (_, u64, &ledger::Shard)| {
        let (prefix, accounts, digest) = (shard.served().unwrap(), shard.accounts(), shard.digest());
        format!("shard {prefix} at entry {applied}: {accounts} accounts, digest {digest:016x}\n")
    };
    replay(folder).shards().map(line).collect()
}
