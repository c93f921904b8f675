//! Salvage, by the commands that an operator runs.

use std::{
    collections::BTreeMap,
    fs,
    process::Output,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant, SystemTime},
};

use client::{Bulk, Commit, Wait};
use ledger::{
    AccountId, Cap, Hold, HoldTerm, Instruction, Lifetime, PaymentSearch, Prefix, Rules, SearchTerm, Terms, Transfer,
};
use serde_json::Value;
use tempfile::{TempDir, tempdir};
use wire::PolicyEdit;

use crate::{
    backups::{archive, back_up, backups, cluster_of, forget_at_once, forgetful, rehearse, replace_from, said},
    harness::{Bench, TEST_TIMEOUT, assert_fails, currency, eventually, top_up},
    rollback::wait_until_archived,
    tokens::grant,
};

pub const RIDERS: u64 = 200;
const FUNDS: u64 = 1_000_000;

pub fn words(bench: &Bench, lost: &str) -> Vec<String> {
    let nodes = Vec::from_iter(bench.cluster.nodes.iter().map(|node| node.addr.as_str())).join(",");
    ["salvage", "--timeout=2s", "--node", &nodes, "--lost", lost].map(String::from).into()
}

fn salvage(bench: &Bench, lost: &str) -> Output {
    bench.run_as_nodes(words(bench, lost))
}

/// Later waybills may be written, but they lead to no base.
fn lose_shipped_log(bench: &Bench) {
    fs::rename(archive(bench).join("log"), bench.dir.path().join("lost-log")).unwrap();
}

/// The report of the backup whose name is the output's last line.
pub fn report(bench: &Bench, output: Output) -> Value {
    let path = archive(bench).join("backups").join(said(output).lines().last().unwrap()).join("salvage.json");
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn may_be_lost(report: &Value, payer: AccountId, answered: SystemTime) -> bool {
    report["exposed"].as_array().unwrap().iter().any(|range| {
        let [prefix, since] = ["prefix", "since"].map(|field| range[field].as_str().unwrap());
        prefix.parse::<Prefix>().unwrap().contains(payer.key()) && answered >= humantime::parse_rfc3339(since).unwrap()
    })
}

pub fn rider(number: u64) -> AccountId {
    u128::from(2000 + number % RIDERS).into()
}

pub fn six_nodes_with_riders(is_secure: bool) -> Bench {
    with_riders(Bench::start_with_a_short_lease(6, is_secure))
}

fn with_riders(mut bench: Bench) -> Bench {
    let bulk = Bulk { accounts: 2000..2000 + RIDERS, currency: currency(), balance: Some(FUNDS.try_into().unwrap()) };
    bench.runtime.block_on(bench.client.load(bulk, |_| {})).unwrap();
    bench.cluster.set_policy(PolicyEdit { min_nodes: Some(6), ..PolicyEdit::default() }, TEST_TIMEOUT).unwrap();
    bench.cluster.split_to(8, TEST_TIMEOUT).unwrap();
    bench
}

#[test]
#[ignore = "long"]
fn a_salvage_under_load_keeps_what_healthy_shards_confirm_and_its_lost_nodes_cannot_spend() {
    let mut bench = six_nodes_with_riders(true);
    let ((shop, _), (revoked, id)) = (bench.token(grant(&["read"], None)), bench.token(grant(&["read"], None)));
    bench.runtime.block_on(bench.client.revoke_token(id)).unwrap();
    let first = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0);
    let survivor = first.roster.voters.iter().find(|voter| voter.addr != first.leader).unwrap();
    let lost = Vec::from_iter(first.roster.voters.iter().filter(|it| *it != survivor).map(|it| it.name.to_string()));

    let (client, runtime) = (bench.client.with_timeout(Duration::from_millis(300)), bench.runtime.handle().clone());
    let is_done = AtomicBool::new(false);
    let (output, sent) = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut sent = Vec::<(Transfer, Option<(Commit, SystemTime)>)>::new();
            for round in (0..).take_while(|_| !is_done.load(Relaxed)) {
                let pay = |payer| Transfer { from: rider(payer), to: rider(payer + 1 + round % 97), ..top_up() };
                let transfers = Vec::from_iter((0..RIDERS).filter(|payer| (payer + round) % 3 > 0).map(pay));
                let outcomes = runtime.block_on(client.transfer_batch(&transfers, Wait::Committed));
                sent.extend(
                    transfers.into_iter().zip(outcomes.into_iter().map(|it| Some((it.ok()?, SystemTime::now())))),
                );
                thread::sleep(Duration::from_millis(10));
            }
            sent
        });
        thread::sleep(Duration::from_millis(500));
        // The survivor misses the last payments of its shards.
        let lagging = bench.cluster.nodes.iter().position(|node| node.addr == survivor.addr).unwrap();
        bench.cluster.nodes[lagging].kill();
        thread::sleep(Duration::from_secs(1));
        bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.kill());
        bench.cluster.nodes[lagging].start().unwrap();
        thread::sleep(Duration::from_secs(1));
        // With the shipped log, there might be no debit left to rebuild.
        lose_shipped_log(&bench);
        let output = bench.run(words(&bench, &lost.join(",")));
        is_done.store(true, Relaxed);
        (output, load.join().unwrap())
    });
    let report = report(&bench, output);
    for (node, _) in bench.cluster.nodes.iter().enumerate().filter(|(_, node)| !lost.contains(&node.name)) {
        assert_eq!(bench.http(node, &bench.cluster.admin, "GET /healthz", "").0, 200, "a survivor seems dead");
    }
    assert!(!report["rebuilt"].as_array().unwrap().is_empty());
    assert!((0..RIDERS).any(|number| !may_be_lost(&report, rider(number), SystemTime::now())));

    // The lost nodes are a majority of the first shard, and no other node is left to tell them.
    for node in &mut bench.cluster.nodes {
        if lost.contains(&node.name) { node.start().unwrap() } else { assert!(node.stop().unwrap()) }
    }
    let late =
        Vec::from_iter((0..RIDERS).map(|payer| Transfer { from: rider(payer), to: rider(payer + 1), ..top_up() }));
    let hasty = bench.client_with(&bench.nodes_secret()).with_timeout(Duration::from_secs(3));
    assert!(runtime.block_on(hasty.transfer_batch(&late, Wait::Committed)).iter().all(Result::is_err));

    let _folder = replace_and_resume(&mut bench, &report);
    let (client, mut balances) = (bench.client_with(&bench.cluster.admin), BTreeMap::new());
    for sent in sent.chunks(500) {
        let transfers = Vec::from_iter(sent.iter().map(|(transfer, _)| *transfer));
        for ((transfer, first), retry) in
            sent.iter().zip(runtime.block_on(client.transfer_batch(&transfers, Wait::Settled)))
        {
            let retry = retry.unwrap();
            if let Some((first, _)) =
                first.as_ref().filter(|(_, answered)| !may_be_lost(&report, transfer.from, *answered))
            {
                assert_eq!((retry.replayed, retry.sequence, retry.balance), (true, first.sequence, first.balance));
            }
            *balances.entry(transfer.from).or_insert(FUNDS) -= 1;
            *balances.entry(transfer.to).or_insert(FUNDS) += 1;
        }
    }
    let shop = bench.client_with(&shop);
    for (account, balance) in balances {
        eventually(|| (runtime.block_on(shop.account(account)).unwrap().unwrap().balance == balance).then_some(()));
    }
    assert!(runtime.block_on(bench.client_with(&revoked).account(rider(0))).is_err());
    assert!(said(bench.run(["audit"])).contains("supply 1000000000 ="));
}

#[test]
#[ignore = "long"]
fn a_salvage_that_is_not_called_for_changes_nothing() {
    let mut bench = Bench::start(3);
    assert_fails(&salvage(&bench, "n9"), "has no node n9");
    assert_fails(&salvage(&bench, "n2,n3"), "n2 is running");
    bench.cluster.nodes[2].kill();
    assert_fails(&salvage(&bench, "n3"), "no shard has lost its majority");
    bench.cluster.nodes[1].kill();
    assert_fails(&salvage(&bench, "n3"), "give up the disks of n2");
    assert_fails(&bench.run(words(&bench, "n2,n3")), "nodes' secret");
    let other = Bench::start(1);
    let elsewhere = words(&bench, "n2,n3").into_iter().chain([format!("--archive={}", archive(&other).display())]);
    assert_fails(&bench.run_as_nodes(elsewhere), "archive of another cluster");
    eventually(|| {
        String::from_utf8(bench.run_as_nodes(["status"]).stdout).ok().filter(|it| it.contains("pennyrail salvage"))
    });

    bench.cluster.nodes[1].start().unwrap();
    bench.pay(1);
    assert!(!archive(&bench).join("backups").exists());
}

#[test]
#[ignore = "long"]
fn a_salvage_halts_nothing_while_the_fences_second_place_is_away() {
    let mut bench = Bench::start(3);
    let [first, second, away] = ["first", "second", "away"].map(|name| bench.dir.path().join(name));
    let places = ["--move-to", first.to_str().unwrap(), "--second-place", second.to_str().unwrap()];
    eventually(|| crate::leases::fence(&archive(&bench), &places).status.success().then_some(()));
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    fs::rename(&second, &away).unwrap();
    assert_fails(&salvage(&bench, "n2,n3"), "this has changed nothing");
}

/// Bug 2146. A link to itself is no lost file, so the command fails at the first fork that it opens.
#[test]
#[ignore = "long"]
fn a_salvage_walks_the_history_from_before_its_backup_before_it_halts() {
    let mut bench = forgetful(3);
    let payments = pay_in_files(&bench, 11);
    back_up(&bench);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    for file in payments.into_iter().flat_map(|(_, files)| files) {
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();
    }
    assert_fails(&salvage(&bench, "n2,n3"), "this has changed nothing");
}

#[test]
#[ignore = "long"]
fn a_salvage_that_was_interrupted_can_be_run_again_after_a_reboot() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    eventually(|| {
        let applied = Vec::from_iter(bench.cluster.statuses().iter().map(|node| node.replicas[0].applied));
        (applied == [applied[0]; 3]).then_some(())
    });
    // The lost machines have been replaced with empty ones.
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.wipe().unwrap());
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    let operator = bench.client_with(&bench.nodes_secret());
    bench
        .cluster
        .nodes
        .iter()
        .for_each(|it| drop(bench.runtime.block_on(operator.status(Some(it.addr.clone()))).unwrap()));
    let obstacle = archive(&bench).join("backups");
    fs::write(&obstacle, "").unwrap();
    assert_fails(&salvage(&bench, "n2,n3"), "run the same command again");
    assert_fails(&bench.run(["status"]), "a salvage has ended this cluster");
    assert_eq!(["GET /servez", "GET /readyz"].map(|probe| bench.http(0, &bench.cluster.admin, probe, "").0), [503; 2]);

    fs::remove_file(&obstacle).unwrap();
    bench.cluster.nodes[0].lose_power().and_then(|()| bench.cluster.nodes[0].start()).unwrap();
    eventually(|| {
        String::from_utf8(bench.run_as_nodes(["status"]).stderr).ok().filter(|it| it.contains("a salvage has ended"))
    });
    let report = report(&bench, salvage(&bench, "n2,n3"));
    assert_eq!(rehearse(&bench, report["name"].as_str().unwrap(), 1).balance(), 5);
}

#[test]
#[ignore = "long"]
fn a_shard_with_no_replica_left_is_salvaged_from_its_backup_and_the_archive() {
    let mut bench = forgetful(4);
    bench.pay(3);
    back_up(&bench);
    let later = top_up();
    bench.runtime.block_on(bench.client.transfer_batch(&[later], Wait::Settled)).remove(0).unwrap();
    wait_until_archived(&bench);
    let voters = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster.voters;
    let lost = Vec::from_iter(voters.iter().map(|voter| voter.name.to_string()));
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.wipe().unwrap());

    let report = report(&bench, salvage(&bench, &lost.join(",")));
    let new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    assert!(new.runtime.block_on(new.client.transfer_batch(&[later], Wait::Settled)).remove(0).unwrap().replayed);
    assert_eq!(new.balance(), 4);
}

#[test]
#[ignore = "long"]
fn a_salvage_keeps_the_payments_that_only_the_shipped_log_has() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    eventually(|| bench.cluster.statuses().iter().all(|node| node.replicas.len() == 1).then_some(()));
    bench.cluster.nodes[2].kill();
    bench.pay(4);
    crate::roll::await_cut(&bench);
    bench.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[2].start().unwrap();
    let report = eventually(|| Some(salvage(&bench, "n1,n2")).filter(|it| it.status.success()));
    assert_eq!(rehearse(&bench, said(report).lines().last().unwrap(), 1).balance(), 5);
}

#[test]
#[ignore = "long"]
fn a_salvage_names_the_files_of_history_that_are_damaged_and_finishes() {
    assert_names_the_file_and_finishes(|file| fs::write(file, "damaged"));
}

#[test]
#[ignore = "long"]
fn a_salvage_finishes_though_every_read_of_one_file_fails() {
    assert_names_the_file_and_finishes(|file| {
        // A socket is listed like a file, and cannot be opened. It can be made only at a short path.
        let short = tempfile::tempdir_in(file.ancestors().nth(4).unwrap())?;
        std::os::unix::net::UnixListener::bind(short.path().join("s"))?;
        fs::rename(short.path().join("s"), file)
    });
}

fn assert_names_the_file_and_finishes(replace: fn(&std::path::Path) -> std::io::Result<()>) {
    let mut bench = forgetful(3);
    bench.pay(3);
    wait_until_archived(&bench);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let days = fs::read_dir(archive(&bench).join("history")).unwrap();
    let files = days.flat_map(|day| fs::read_dir(day.unwrap().path()).unwrap()).map(|file| file.unwrap().path());
    let file = { files }.find(|file| file.extension().is_some_and(|it| it == "parquet")).unwrap();
    fs::remove_file(&file).and_then(|()| replace(&file)).unwrap();

    let report = report(&bench, salvage(&bench, "n2,n3"));
    assert_eq!(report["unreadable_files"], Value::from_iter(file.file_stem().unwrap().to_str()));
}

#[test]
#[ignore = "long"]
fn a_salvage_needs_the_ancestors_archive_only_for_its_backup_and_finds_that_out_before_it_halts() {
    let old = Bench::start(3);
    let mut bench = rehearse(&old, &back_up(&old), 3);
    let (place, away) = (archive(&old), old.dir.path().join("away"));
    fs::rename(&place, &away).unwrap();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    assert_fails(&salvage(&bench, "n2,n3"), "this has changed nothing");

    fs::rename(&away, &place).unwrap();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    bench.pay(1);
    said(bench.run_as_nodes(["backup"]));
    fs::rename(&place, &away).unwrap();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    said(salvage(&bench, "n2,n3"));
}

#[test]
#[ignore = "long"]
fn a_salvage_names_a_missing_file_and_must_be_run_again_once_that_is_back() {
    let mut bench = forgetful(3);
    bench.pay(3);
    wait_until_archived(&bench);
    bench.pay(1);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let (place, away) = (archive(&bench).join("history"), bench.dir.path().join("away"));
    fs::rename(&place, &away).unwrap();
    let report = report(&bench, salvage(&bench, "n2,n3"));
    assert_ne!(report["unreadable_files"], Value::Array(Vec::new()));

    _ = fs::remove_dir_all(&place);
    fs::rename(&away, &place).unwrap();
    let (id, new) = (cluster_of(&archive(&bench)), tempdir().unwrap());
    let (output, _) = replace_from(&archive(&bench), &bench, report["name"].as_str().unwrap(), &id, &new, &[]);
    assert_fails(&output, "run the salvage again");
}

/// A salvaged cluster, and its successor of so many nodes, all of whose accounts are paused.
fn paused(nodes: usize) -> (Bench, Bench) {
    let mut bench = Bench::start(3);
    bench.pay(1);
    back_up(&bench);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let report = report(&bench, salvage(&bench, "n2,n3"));
    let new = rehearse(&bench, report["name"].as_str().unwrap(), nodes);
    (bench, new)
}

#[test]
#[ignore = "long"]
fn http_names_a_pause_at_once() {
    let (_old, new) = paused(2);
    for node in 0..2 {
        let Transfer { id, from, to, .. } = top_up();
        let batch = format!(r#"{{"transfers": [{{"id": "{id}", "from": "{from}", "to": "{to}", "amount": 1}}]}}"#);
        let began = Instant::now();
        let (status, problem) = new.http(node, &new.cluster.admin, "POST /v1/transfers/batch", &batch);
        assert!(status == 503 && problem.to_string().contains("paused"), "{problem}");
        assert!(began.elapsed() < Duration::from_secs(4), "it was held until its deadline");
    }
}

#[test]
#[ignore = "long"]
fn the_payments_that_a_pause_refuses_take_no_entries() {
    let (_old, new) = paused(1);
    let applied = || new.cluster.statuses()[0].replicas[0].applied;
    let (before, began) = (applied(), Instant::now());
    for _ in 0..1000 {
        assert_eq!(over_http(&new, top_up(), "").0, 503);
    }
    // An idle shard makes a few entries of its own.
    assert!(applied() - before < 100 + 10 * began.elapsed().as_secs(), "{} entries", applied() - before);
}

/// The status and the body of a batch of one transfer, which has these further fields.
fn over_http(bench: &Bench, Transfer { id, from, to, .. }: Transfer, fields: &str) -> (u16, Value) {
    let batch = format!(r#"{{"transfers": [{{"id": "{id}", "from": "{from}", "to": "{to}", "amount": 1{fields}}}]}}"#);
    bench.http(0, &bench.cluster.admin, "POST /v1/transfers/batch", &batch)
}

/// A cluster that was restored from one of `old`, and has lost its only shard's replicas and that backup. Gives its salvage's report too.
fn salvaged_without_backup(old: &Bench, has_origin_links: bool) -> (Bench, Value) {
    salvaged_without_backup_after(old, |_| (), has_origin_links)
}

/// `meanwhile` is given the restored cluster, which still has its shard.
fn salvaged_without_backup_after(
    old: &Bench,
    meanwhile: impl FnOnce(&mut Bench),
    has_origin_links: bool,
) -> (Bench, Value) {
    // Otherwise the restored cluster might archive the last records, and the salvage would take them from there.
    wait_until_archived(old);
    let name = back_up(old);
    old.runtime.block_on(old.client.transfer(top_up(), Wait::Settled)).unwrap();
    wait_until_archived(old);
    let mut bench = rehearse(old, &name, 4);
    meanwhile(&mut bench);
    let voters = eventually(|| {
        // The first node has a replica until it has handed the shard on.
        let holders = bench.cluster.statuses().iter().filter(|node| !node.replicas.is_empty()).count();
        let roster = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster;
        ((holders, roster.members().count(), roster.voters.len()) == (3, 3, 3)).then_some(roster.voters)
    });
    let lost = Vec::from_iter(voters.iter().map(|voter| voter.name.to_string()));
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.wipe().unwrap());
    fs::remove_dir_all(archive(old).join("backups")).unwrap();
    if !has_origin_links {
        fs::remove_file(archive(&bench).join("origin-links")).unwrap();
    }
    let output = bench.run_as_nodes(words(&bench, &lost.join(",")).into_iter().chain(["--without-backup".into()]));
    let report = report(&bench, output);
    (bench, report)
}

#[test]
#[ignore = "long"]
fn pruning_makes_the_origin_links_that_an_earlier_versions_restore_has_not() {
    let old = forgetful(1);
    old.pay(3);
    wait_until_archived(&old);
    let new = rehearse(&old, &back_up(&old), 1);
    let path = archive(&new).join("origin-links");
    let links = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    back_up(&new);
    said(crate::backups::backups(&archive(&new), &["prune", "--keep", "1"]));
    assert_eq!(fs::read(&path).unwrap(), links);
}

#[test]
#[ignore = "long"]
fn a_restored_cluster_keeps_a_shard_whose_replicas_and_backups_are_all_gone() {
    let (old, paid) = (forgetful(1), top_up());
    let first = old.runtime.block_on(old.client.transfer(paid, Wait::Settled)).unwrap();
    let (bench, report) = salvaged_without_backup(&old, true);
    assert!(report["exposed"][0]["undecided_before"].is_null(), "{report}");
    assert_eq!(report["losses"], serde_json::json!([]));
    let new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    // The old cluster has archived a second payment, which came after the backup.
    assert_eq!((old.balance(), new.balance()), (2, 1));
    let retry = new.runtime.block_on(new.client.transfer(paid, Wait::Settled)).unwrap();
    assert_eq!((retry.replayed, retry.sequence, retry.balance), (true, first.sequence, first.balance));
    said(new.run(["audit"]));
}

/// A restore by an earlier version leaves no `origin-links`. An upgrade begins with the restart of a node. Gives what was there.
fn upgrade_without_origin_links(bench: &mut Bench) -> Vec<u8> {
    let path = archive(bench).join("origin-links");
    let links = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| path.exists().then_some(()));
    links
}

#[test]
#[ignore = "long"]
fn a_cluster_that_an_earlier_version_restored_keeps_such_a_shard_too() {
    let (old, paid) = (forgetful(1), top_up());
    old.runtime.block_on(old.client.transfer(paid, Wait::Settled)).unwrap();
    let (bench, report) = salvaged_without_backup_after(&old, |it| drop(upgrade_without_origin_links(it)), true);
    let new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    let account = new.runtime.block_on(new.client.account(paid.to)).unwrap();
    assert_eq!(account.map(|it| it.balance), Some(1), "the range has started empty");
}

#[test]
#[ignore = "long"]
fn an_undecided_key_its_look_up_and_its_refund_are_each_told_so_and_refills_go_on() {
    let old = forgetful(1);
    let paid @ Transfer { id, from, to, .. } = top_up();
    old.runtime.block_on(old.client.transfer(paid, Wait::Settled)).unwrap();
    let (bench, report) = salvaged_without_backup(&old, false);
    assert!(report["exposed"][0]["undecided_before"].is_string(), "a replica has survived: {report}");
    let new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    said(new.run(["resume"]));
    new.runtime.block_on(new.client.issue(currency(), FUNDS.try_into().unwrap())).unwrap();
    new.runtime.block_on(new.client.open(to, currency())).unwrap();

    let assert_undecided = |answer: &Value| {
        let problem = answer.pointer("/outcomes/0/problem").unwrap_or(answer);
        assert_eq!(
            (&problem["code"], &problem["detail"]),
            (&"conflict".into(), &Transfer::UNDECIDED.into()),
            "{answer}"
        );
    };
    assert_undecided(&over_http(&new, paid, "").1);
    assert_undecided(&new.http(0, &new.cluster.admin, &format!("GET /v1/accounts/{from}/transfers/{id}"), "").1);
    // The keys of the next few seconds are undecided too.
    eventually(|| new.runtime.block_on(new.client.transfer(top_up(), Wait::Settled)).ok());
    let (_, refunded) =
        over_http(&new, Transfer { from: to, to: from, ..top_up() }, &format!(r#", "refund_of": "{id}""#));
    assert_undecided(&refunded);
    said(new.run(["cashiers", &currency().to_string(), "1"]));
    said(new.run(["load", "100", &currency().to_string(), "--first", "5000", "--balance", "1"]));
}

fn admit(bench: &Bench, Transfer { from, id, .. }: Transfer) {
    let list = bench.dir.path().join("lost.txt");
    fs::write(&list, format!("{from} {id}\n")).unwrap();
    said(bench.run(["resume", "--only", list.to_str().unwrap()]));
}

#[test]
#[ignore = "long"]
fn an_admitted_capture_is_paid_though_its_hold_has_ended_and_been_forgotten() {
    capture_a_forgotten_hold(|_| String::new());
}

#[test]
#[ignore = "long"]
fn so_is_one_that_is_a_refund() {
    capture_a_forgotten_hold(|sale| format!(r#", "refund_of": "{}""#, sale.id));
}

/// The reserve has been paid a sale, from which `fields` makes the other fields of its capture.
fn capture_a_forgotten_hold(fields: fn(Transfer) -> String) {
    let ((_old, mut new), opening @ Transfer { id, from: account, amount, .. }) = (paused(1), top_up());
    let [unopened, capture, sale] = [top_up(), top_up(), Transfer { from: opening.to, to: account, ..top_up() }];
    admit(&new, sale);
    new.runtime.block_on(new.client.transfer(sale, Wait::Settled)).unwrap();
    admit(&new, opening);
    new.runtime.block_on(new.client.hold(Hold { id, account, amount, expires_in: Lifetime::MAX })).unwrap();
    said(new.run(["release-hold", &account.to_string(), &id.to_string()]));
    forget_at_once(&mut new);
    eventually(|| (new.cluster.statuses()[0].replicas[0].records == 0).then_some(()));

    admit(&new, capture);
    let is_refused = |hold| {
        let fields = format!(r#", "hold": "{hold}"{}"#, fields(sale));
        let answer = || Some(over_http(&new, capture, &fields).1.to_string()).filter(|it| !it.contains(":503"));
        eventually(answer).contains("holds are in its way")
    };
    assert!(is_refused(unopened.id) && is_refused(capture.id));
    assert!(!is_refused(id), "the capture is refused");
    assert_eq!(new.balance(), 1);
}

#[test]
#[ignore = "long"]
fn listed_requests_get_the_answers_in_a_spreadsheets_list() {
    let ((_old, new), [fare, hold, closing]) = (paused(1), [(); 3].map(|()| top_up()));
    let (reserve, card, list) = (fare.from, fare.to, new.dir.path().join("confirmed.csv"));
    let send = |line: String| new.run(line.split(' ').chain(["--json", "--timeout=2s"]));
    let pay = || send(format!("pay {reserve} {card} 50 --up-to --key {}", fare.id));
    let close = || send(format!("close {card} --sweep-to {reserve} --key {}", closing.id));
    admit(&new, fare);
    assert_fails(&pay(), "in the column `paid`");

    let lines = format!("{};;20;{reserve}\r\n{};Released;;{card}\r\n{};;6;{card}\r\n", fare.id, hold.id, closing.id);
    fs::write(&list, format!("Key;Ended;Paid;Payer\r\n{lines}")).unwrap();
    said(new.run(["resume", "--only", list.to_str().unwrap()]));
    assert_eq!(said(pay()).parse::<Value>().unwrap()["amount"], 20);
    said(send(format!("hold {card} 1000 --expires-in 1h --key {}", hold.id)));
    said(close());
    let account = new.runtime.block_on(new.client.account(card)).unwrap().unwrap();
    assert_eq!((account.balance, account.held, account.closed), (1 + 20 - 6, 0, true));
}

#[test]
#[ignore = "long"]
fn an_exposed_account_pays_nothing_new_until_it_is_resumed() {
    let (_old, mut new) = paused(1);
    new.cluster.split_to(4, TEST_TIMEOUT).unwrap();

    let (payment, hasty) = ([top_up()], new.client.with_timeout(Duration::from_secs(2)));
    assert!(new.runtime.block_on(hasty.transfer_batch(&payment, Wait::Settled))[0].is_err());
    assert_eq!(new.balance(), 1);
    let shows_pause = || String::from_utf8(new.run(["status"]).stdout).unwrap().contains("has paused accounts");
    eventually(|| shows_pause().then_some(()));

    let lost = [top_up()];
    // A new leader must be told again.
    eventually(|| {
        admit(&new, lost[0]);
        new.runtime.block_on(hasty.transfer_batch(&lost, Wait::Settled)).remove(0).ok().filter(|it| it.settled)
    });
    assert!(new.runtime.block_on(hasty.transfer_batch(&payment, Wait::Settled))[0].is_err());
    assert_eq!(new.balance(), 2);

    said(new.run(["resume"]));
    new.runtime.block_on(new.client.transfer_batch(&payment, Wait::Settled)).remove(0).unwrap();
    assert_eq!((new.balance(), shows_pause()), (3, false));
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "the salvage has stopped a healthy shard")]
fn known_bug_k1_a_healthy_shard_serves_through_the_salvage_of_another() {
    let mut bench = six_nodes_with_riders(false);
    let (lost, [_, healthy]) = two_shards_apart(&mut bench);
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.kill());
    bench.runtime.block_on(bench.client.account(healthy)).unwrap();
    said(salvage(&bench, &lost.join(",")));
    let read = bench.runtime.block_on(bench.client.with_timeout(Duration::from_secs(3)).account(healthy));
    assert!(read.is_ok(), "the salvage has stopped a healthy shard");
}

#[test]
#[ignore = "long"]
fn a_salvage_does_not_end_a_cluster_that_is_only_loading() {
    let mut bench = Bench::start_with_a_short_lease(3, false);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    let (output, command) = replace_from(&archive(&bench), &bench, &name, &id, &new, &["--nodes", "6"]);
    said(output);
    bench.cluster.nodes[0].command = command;
    bench.cluster.nodes[0].start().unwrap();
    let operator = bench.client_with(&bench.nodes_secret());
    eventually(|| {
        let status = bench.runtime.block_on(operator.status(None)).ok()?;
        status.replicas.iter().any(|it| it.leads_a_load()).then_some(())
    });
    let refusal = bench.runtime.block_on(operator.plan_salvage(&[])).unwrap_err();
    assert!(refusal.to_string().contains("still loading"), "{refusal}");
}

#[test]
#[ignore = "long"]
fn a_cap_counts_a_rebuilt_payment_that_is_sent_again_after_its_shard_has_forgotten_it() {
    let mut bench = six_nodes_with_riders(false);
    back_up(&bench);
    let (lost, [from, to]) = two_shards_apart(&mut bench);
    let cap = Cap { name: "day".parse().unwrap(), period: 1, max: 2.try_into().unwrap() };
    let terms = Terms::default().with(Rules { cap: Some(cap), ..Rules::default() });
    let fare = || Instruction { transfer: Transfer { from, to, ..top_up() }, terms: terms.clone() };
    let first = fare();
    bench.runtime.block_on(bench.client.transfer(first.clone(), Wait::Settled)).unwrap();
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.kill());

    let report = report(&bench, salvage(&bench, &lost.join(",")));
    let mut new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    forget_at_once(&mut new);
    eventually(|| new.cluster.statuses().first()?.replicas.iter().all(|it| it.records == 0).then_some(()));
    said(new.run(["resume"]));
    let pay = |fare| new.runtime.block_on(new.client.transfer(fare, Wait::Settled)).ok().map(|it| it.replayed);
    assert_eq!([first.clone(), first, fare(), fare()].map(pay), [Some(true), Some(true), Some(false), None]);
}

#[test]
#[ignore = "long"]
fn a_rebuilt_capture_ends_its_hold_whatever_is_sent_again() {
    assert!((0..5).any(|_| capture_again_after_a_salvage()), "no salvage has rebuilt the capture");
}

/// False if the shard happened to archive the capture before it was lost.
fn capture_again_after_a_salvage() -> bool {
    let mut bench = six_nodes_with_riders(false);
    back_up(&bench);
    let (lost, [from, to]) = two_shards_apart(&mut bench);
    let [opening, capture] = [(); 2].map(|()| Transfer { from, to, ..top_up() });
    let hold = format!("hold {from} 1 --expires-in 1h --key {}", opening.id);
    let pay = format!("pay {from} {to} 1 --hold {} --key {}", opening.id, capture.id);
    let run = |bench: &Bench, line: &str| bench.run(line.split(' '));
    // An idle shard archives its first payment at once.
    let first = format!("pay {from} {to} 1");
    [&first, &first, &hold, &pay].into_iter().for_each(|line| drop(said(run(&bench, line))));
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.kill());

    let report = report(&bench, salvage(&bench, &lost.join(",")));
    let mut new = rehearse(&bench, report["name"].as_str().unwrap(), 1);
    let account = |new: &Bench| new.runtime.block_on(new.client.account(from)).unwrap().unwrap();
    let before = account(&new).balance;
    said(new.run(["resume"]));
    said(run(&new, &hold));
    assert_fails(&run(&new, &format!("pay {from} {to} 1 --hold {}", opening.id)), "hold");
    assert!(said(run(&new, &pay)).contains("already paid"));
    assert_eq!((account(&new).balance, account(&new).held), (before, 0));

    forget_at_once(&mut new);
    eventually(|| new.cluster.statuses().first()?.replicas.iter().all(|it| it.records == 0).then_some(()));
    assert!(said(run(&new, &pay)).contains("already paid"));
    report["rebuilt"].to_string().contains(&capture.id.to_string())
}

/// The nodes of one shard, a rider there, and a rider in a shard that has none of those nodes.
fn two_shards_apart(bench: &mut Bench) -> (Vec<String>, [AccountId; 2]) {
    let routes = eventually(|| {
        let routes = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        let is_shared = |node| routes[0].roster.members().any(|it| it.addr == node);
        let other = routes.iter().find(|it| !it.roster.members().any(|member| is_shared(member.addr.clone())))?;
        Some([routes[0].clone(), other.clone()])
    });
    let lost = Vec::from_iter(routes[0].roster.voters.iter().map(|voter| voter.name.to_string()));
    (lost, routes.map(|route| (0..RIDERS).map(rider).find(|it| route.marker.prefix.contains(it.key())).unwrap()))
}

#[test]
fn prune_keeps_the_backup_of_a_replacement_until_that_has_one_of_its_own() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    let ([origin, _], old, new) = ([(); 2].map(|()| back_up(&bench)), archive(&bench), tempdir().unwrap());
    let id = cluster_of(&old);
    bench.cluster.nodes[0].kill();
    let (output, command) = replace_from(&old, &bench, &origin, &id, &new, &[]);
    said(output);
    let prune = || said(backups(&old, &["prune", "--keep", "1"])).contains(&format!("deleted {origin}"));
    assert!(!prune());
    let cut =
        || std::collections::BTreeSet::from_iter(said(backups(&old, &["cut", &origin])).lines().map(String::from));
    let before = cut();
    bench.cluster.nodes[0].command = command;
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| bench.run(["backup"]).status.success().then_some(()));
    assert!(prune());
    // Analysts need that to leave out the lost entries.
    assert!(before.len() > 2 && cut() == before);
}

#[test]
#[ignore = "long"]
fn a_narrow_token_releases_no_large_hold_by_repeating_a_rebuilt_payment() {
    let mut bench = six_nodes_with_riders(true);
    let (gate, _) = bench.token(wire::Grant { max_amount: 10.try_into().ok(), ..grant(&["pay"], None) });
    let (lost, [from, to]) = two_shards_apart(&mut bench);
    let hold = Hold { id: top_up().id, account: from, amount: 11.try_into().unwrap(), expires_in: Lifetime::MAX };
    bench.runtime.block_on(bench.client.hold(hold)).unwrap();
    back_up(&bench);
    // An idle shard archives its first payment at once.
    let fares = [(); 3].map(|()| Transfer { from, to, ..top_up() });
    fares.iter().for_each(|&fare| _ = bench.runtime.block_on(bench.client.transfer(fare, Wait::Settled)).unwrap());
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.kill());

    let report = report(&bench, salvage(&bench, &lost.join(",")));
    let _folder = replace_and_resume(&mut bench, &report);
    let terms = Terms { hold: Some(HoldTerm::Capture(hold.id)), ..Terms::default() };
    let repeat = Instruction { transfer: fares[2], terms };
    assert!(bench.runtime.block_on(bench.client_with(&gate).transfer(repeat, Wait::Settled)).is_err());
    let payer = bench.runtime.block_on(bench.client_with(&bench.cluster.admin).account(from));
    assert_eq!(payer.unwrap().unwrap().held, 11);
}

/// Makes the first node a cluster that replaces the salvaged one, and returns its folder.
fn replace_and_resume(bench: &mut Bench, report: &Value) -> TempDir {
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    let (id, new) = (cluster_of(&archive(bench)), tempdir().unwrap());
    let (output, command) = replace_from(&archive(bench), bench, report["name"].as_str().unwrap(), &id, &new, &[]);
    said(output);
    bench.cluster.nodes[0].command = command;
    bench.cluster.nodes[0].start().unwrap();
    bench.runtime.block_on(bench.client_with(&bench.cluster.admin).resume()).unwrap();
    new
}

/// The cluster has made these requests and archived them, and is salvaged without any file of history. Gives it, and its successor.
pub fn salvaged_without_history(requests: impl FnOnce(&Bench)) -> (Bench, Bench) {
    let mut old = forgetful(3);
    requests(&old);
    wait_until_archived(&old);
    let is_forgotten = |status: &wire::NodeStatus| status.replicas.iter().all(|replica| replica.records == 0);
    eventually(|| old.cluster.statuses().iter().all(is_forgotten).then_some(()));
    old.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    fs::rename(archive(&old).join("history"), old.dir.path().join("away")).unwrap();
    let report = report(&old, salvage(&old, "n2,n3"));
    let new = crate::backups::rehearse_with(&old, report["name"].as_str().unwrap(), 1, true);
    said(new.run(["resume"]));
    (old, new)
}

#[test]
#[ignore = "long"]
fn a_later_backup_is_sound_without_the_files_that_a_salvage_has_given_up_but_not_without_another() {
    let (_old, new) = salvaged_without_history(|old| old.pay(3));
    new.pay(3);
    wait_until_archived(&new);
    let name = crate::backups::back_up(&new);
    let check = || crate::backups::backups(&archive(&new), &["check", &name]);
    said(check());
    crate::backups::rehearse(&new, &name, 1);
    fs::rename(archive(&new).join("history"), new.dir.path().join("away")).unwrap();
    assert_fails(&check(), "lacks history");
}

#[test]
#[ignore = "long"]
fn loads_and_refills_need_no_file_that_a_salvage_has_given_up_and_pay_no_account_twice() {
    let load = |bench: &Bench, accounts| {
        let bulk = client::Bulk { accounts, currency: currency(), balance: Some(1.try_into().unwrap()) };
        let load = async { tokio::time::timeout(TEST_TIMEOUT, bench.client.load(bulk, |_| {})).await };
        bench.runtime.block_on(load).expect("a load has not ended").unwrap();
    };
    let refill = |bench: &Bench, balance| drop(said(bench.run(["cashiers", &currency().to_string(), balance])));
    let (_old, new) = salvaged_without_history(|old| {
        load(old, 2000..2100);
        refill(old, "1");
    });
    let balance = |id| new.runtime.block_on(new.client.account(id)).unwrap().unwrap().balance;
    let before = balance(AccountId::reserve(currency()));
    load(&new, 5000..5100);
    load(&new, 2000..2200);
    refill(&new, "2");
    assert!((2000..2200).chain(5000..5100).all(|id: u128| balance(id.into()) == 1));
    assert_eq!(before - balance(AccountId::reserve(currency())), 200 + 1024);
}

#[test]
#[ignore = "long"]
fn a_key_in_a_file_that_a_salvage_has_given_up_is_undecided_unless_the_file_is_back() {
    let paid @ Transfer { id, from, to, .. } = top_up();
    let (old, new) =
        salvaged_without_history(|old| _ = old.runtime.block_on(old.client.transfer(paid, Wait::Settled)).unwrap());
    let get = |path: String| new.http(0, &new.cluster.admin, &format!("GET /v1/accounts/{path}"), "").1.to_string();
    for answer in [over_http(&new, paid, "").1.to_string(), get(format!("{from}/transfers/{id}"))] {
        assert!(answer.contains(Transfer::UNDECIDED), "{answer}");
    }
    let statement = get(format!("{to}/entries"));
    assert!(statement.contains("a salvage has given up"), "{statement}");

    let away = old.dir.path().join("away");
    for (path, bytes) in crate::backups::contents(&away) {
        let path = archive(&old).join("history").join(path.strip_prefix(&away).unwrap());
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, bytes)).unwrap();
    }
    assert!(eventually(|| new.runtime.block_on(new.client.transfer(paid, Wait::Settled)).ok()).replayed);
    assert_eq!(new.balance(), 1);
}

#[test]
#[ignore = "long"]
fn origin_links_are_made_from_a_clusters_own_backup_if_the_restored_one_is_gone() {
    let old = forgetful(1);
    pay_in_files(&old, 3);
    let mut new = rehearse(&old, &back_up(&old), 1);
    forget_at_once(&mut new);
    pay_in_files(&new, 10);
    back_up(&new);
    fs::remove_dir_all(archive(&old).join("backups")).unwrap();
    let links = upgrade_without_origin_links(&mut new);
    assert_eq!(fs::read(archive(&new).join("origin-links")).unwrap(), links);
}

/// Makes each payment once the last is in the archive. Gives them, each with the files that came with it.
pub fn pay_in_files(bench: &Bench, count: usize) -> Vec<(Transfer, Vec<std::path::PathBuf>)> {
    let files = || {
        wait_until_archived(bench);
        let list = |folder| fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        let all = list(archive(bench).join("history")).flat_map(list);
        Vec::from_iter(all.filter(|path| path.extension().is_some_and(|it| it == "parquet")))
    };
    let pay = |_| {
        let (before, payment) = (files(), top_up());
        bench.runtime.block_on(bench.client.transfer(payment, Wait::Settled)).unwrap();
        (payment, files().into_iter().filter(|it| !before.contains(it)).collect())
    };
    (0..count).map(pay).collect()
}

/// Some of the lost files hold forks, in the cluster's own archive and in its ancestor's.
#[test]
#[ignore = "long"]
fn a_file_that_a_salvage_has_given_up_hides_no_key_of_an_intact_one() {
    assert_no_intact_key_is_hidden(true);
}

/// An earlier version's restore leaves none, and they can be made only from a backup.
#[test]
#[ignore = "long"]
fn a_given_up_file_hides_no_key_of_an_intact_one_without_origin_links() {
    assert_no_intact_key_is_hidden(false);
}

fn assert_no_intact_key_is_hidden(has_origin_links: bool) {
    let first = forgetful(1);
    let mut payments = pay_in_files(&first, 11);
    let name = back_up(&first);
    let undone = pay_in_files(&first, 1)[0].0;
    let mut old = rehearse(&first, &name, 3);
    forget_at_once(&mut old);
    payments.extend(pay_in_files(&old, 8));
    old.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    // The first two of each cluster's payments are below a fork.
    let kept = [0, 1, 11, 12];
    let lost = payments.iter().enumerate().filter(|(place, _)| !kept.contains(place));
    lost.flat_map(|(_, (_, files))| files).for_each(|file| fs::remove_file(file).unwrap());
    fs::remove_dir_all(archive(&first).join("backups")).unwrap();
    if !has_origin_links {
        fs::remove_file(archive(&old).join("origin-links")).unwrap();
    }
    let output = old.run_as_nodes(words(&old, "n2,n3").into_iter().chain(["--without-backup".into()]));
    let new = crate::backups::rehearse_with(&old, report(&old, output)["name"].as_str().unwrap(), 1, true);

    let look_up = |it: Transfer| new.runtime.block_on(new.client.look_up(it.from, it.id));
    for (place, &(payment, _)) in payments.iter().enumerate() {
        match look_up(payment) {
            Ok(found) => assert!(found.is_some(), "the key of payment {place} is called unused"),
            Err(error) => {
                assert!(error.to_string().contains(Transfer::UNDECIDED), "payment {place}: {error}");
                assert!(!kept.contains(&place), "the key of an intact file is undecided: payment {place}")
            }
        }
    }
    assert!(!matches!(look_up(undone), Ok(Some(_))), "a payment that the restore had lost is back");
}

/// A healthy shard leads to a file from before a split. The lost shard's payments in it cannot be replayed, as their last ones are gone.
#[test]
#[ignore = "long"]
fn a_search_after_a_salvage_shows_just_the_payments_that_the_ledger_has() {
    let mut bench = Bench::start_with_a_short_lease(6, false);
    let bulk = Bulk { accounts: 2000..2000 + RIDERS, currency: currency(), balance: Some(FUNDS.try_into().unwrap()) };
    bench.runtime.block_on(bench.client.load(bulk, |_| {})).unwrap();
    let files = |bench: &Bench| {
        wait_until_archived(bench);
        crate::backups::contents(&archive(bench).join("history")).into_iter().map(|(path, _)| path).collect::<Vec<_>>()
    };
    let terms = Terms { reference: Some("fare".parse().unwrap()), ..Terms::default() };
    let all_pay = |bench: &Bench, terms: &Terms| {
        let transfers = (0..RIDERS).map(|payer| Transfer { from: rider(payer), to: rider(payer + 1), ..top_up() });
        let fares = Vec::from_iter(transfers.map(|transfer| Instruction { transfer, terms: terms.clone() }));
        assert!(bench.runtime.block_on(bench.client.transfer_batch(&fares, Wait::Settled)).iter().all(Result::is_ok));
        fares
    };
    let before = files(&bench);
    back_up(&bench);
    all_pay(&bench, &Terms::default());
    let gone = Vec::from_iter(files(&bench).into_iter().filter(|file| !before.contains(file)));
    let fares = all_pay(&bench, &terms);
    wait_until_archived(&bench);
    bench.cluster.set_policy(PolicyEdit { min_nodes: Some(6), ..PolicyEdit::default() }, TEST_TIMEOUT).unwrap();
    bench.cluster.split_to(8, TEST_TIMEOUT).unwrap();
    let (lost, _) = two_shards_apart(&mut bench);
    bench.cluster.nodes.iter_mut().filter(|node| lost.contains(&node.name)).for_each(|node| node.wipe().unwrap());
    gone.iter().for_each(|file| fs::remove_file(file).unwrap());
    lose_shipped_log(&bench);
    let report = report(&bench, salvage(&bench, &lost.join(",")));
    let new = crate::backups::rehearse_with(&bench, report["name"].as_str().unwrap(), 1, true);
    let look_up = |it: Transfer| new.runtime.block_on(new.client.look_up(it.from, it.id)).ok().flatten();
    let kept = fares.iter().filter_map(|fare| look_up(fare.transfer)).map(|it| (it.record.at, it.record.transfer));
    let mut kept = Vec::from_iter(kept.map(|(at, it)| (at, it.from, it.id)));
    kept.sort_by(|one, other| other.cmp(one));
    assert!((1..fares.len()).contains(&kept.len()), "the salvage has kept {}", kept.len());

    let mut search = PaymentSearch { limit: 3, ..PaymentSearch::new(SearchTerm::Reference(terms.reference.unwrap())) };
    let mut found = Vec::new();
    loop {
        let page = || new.runtime.block_on(new.client.find_payments(&search)).ok();
        let page = eventually(|| page().filter(|page| !page.unsearched.is_some_and(|it| it.is_indexing)));
        found.extend(page.payments.iter().map(|it| (it.at, it.transfer.from, it.transfer.id)));
        search.before = page.next;
        if page.next.is_none() {
            break;
        }
    }
    assert!(found == kept, "a search shows {} payments, and the ledger has {}", found.len(), kept.len());
}

/// Bug 2372. The salvage has paused nothing for the sake of the cluster that was first restored from it.
#[test]
#[ignore = "long"]
fn a_salvages_backup_holds_keys_back_if_it_replaces_a_later_cluster() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let (report, from) = (report(&bench, salvage(&bench, "n2,n3")), archive(&bench));
    bench.cluster.nodes[0].kill();
    let (name, folders) = (report["name"].as_str().unwrap(), [(); 2].map(|()| tempdir().unwrap()));
    let holds_back = |replaced: &std::path::Path, folder| {
        let (output, _) = crate::backups::replace_with_only(&from, &bench, name, &cluster_of(replaced), folder, &[]);
        said(output).contains("gets \"try again\" until")
    };
    assert!(!holds_back(&from, &folders[0]));
    assert!(holds_back(&folders[0].path().join("archive"), &folders[1]));
}
