//! `pennyrail backups roll`, after every node has been lost.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant, SystemTime},
};

use client::{Bulk, Commit, Wait};
use ledger::{AccountId, Prefix, Transfer};

use crate::{
    backups::{archive, back_up, backups, contents, forgetful, rehearse, said},
    harness::{Bench, TEST_TIMEOUT, assert_fails, currency, eventually, top_up},
    leases::copy,
    rollback::{history, wait_until_archived},
    tokens::grant,
};

/// Gives the backup's name, and the time from which requests may be lost.
fn roll(archive: &Path, args: &[&str]) -> (String, SystemTime) {
    let said = said(backups(archive, &[&["roll"], args].concat()));
    let from = said.split("Requests from ").nth(1).and_then(|rest| rest.split(' ').next()).unwrap();
    (said.lines().last().unwrap().into(), humantime::parse_rfc3339(from).unwrap())
}

/// Waits until the archive has a whole cut with all that has been confirmed, and then gives the time.
pub fn await_cut(bench: &Bench) -> String {
    let began = SystemTime::now();
    eventually(|| {
        let asked = began.elapsed().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&bench.run(["status", "--json"]).stdout).ok()?;
        (Duration::from_millis(status["cut_age_ms"].as_u64()? + 1) < asked).then_some(())
    });
    thread::sleep(Duration::from_millis(10));
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    thread::sleep(Duration::from_millis(10));
    now
}

fn wipe(bench: &mut Bench) {
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter().for_each(|node| fs::remove_dir_all(&node.data).unwrap());
}

fn waybills(archive: &Path) -> Vec<PathBuf> {
    let paths = contents(&archive.join("log/waybills")).into_iter().map(|(path, _)| path);
    paths.filter(|path| path.file_name().unwrap().len() == 12).collect()
}

#[test]
#[ignore = "long"]
fn the_loss_of_every_node_under_load_and_handoffs_costs_only_the_last_seconds() {
    const PAYERS: u64 = 500;
    const FUNDS: u64 = 1_000_000;
    let mut old = forgetful(3);
    let bulk = Bulk { accounts: 2000..2000 + PAYERS, currency: currency(), balance: Some(FUNDS.try_into().unwrap()) };
    old.runtime.block_on(old.client.load(bulk, |_| {})).unwrap();
    old.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let payers = Vec::from_iter((2000..2000 + PAYERS).map(|id| AccountId::from(u128::from(id))));

    let (is_done, hasty) = (AtomicBool::new(false), old.client.with_timeout(Duration::from_secs(2)));
    let (runtime, cluster) = (&old.runtime, &mut old.cluster);
    let (sent, wiped) = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut sent: Vec<(Transfer, Option<(Commit, SystemTime)>)> = Vec::new();
            while !is_done.load(Relaxed) {
                let round = Vec::from_iter(payers.iter().map(|&from| Transfer { from, ..top_up() }));
                let outcomes = runtime.block_on(hasty.transfer_batch(&round, Wait::Committed));
                let now = SystemTime::now();
                sent.extend(round.into_iter().zip(outcomes.into_iter().map(|it| Some((it.ok()?, now)))));
                thread::sleep(Duration::from_millis(100));
            }
            sent
        });
        scope.spawn(|| {
            let upper: Prefix = "1".parse().unwrap();
            while !is_done.load(Relaxed) {
                _ = runtime.block_on(hasty.split(upper));
                thread::sleep(Duration::from_millis(300));
                _ = runtime.block_on(hasty.merge(upper.halves().unwrap()[1]));
            }
        });
        thread::sleep(Duration::from_millis(rand::random_range(7000..8000)));
        let wiped = SystemTime::now();
        cluster.nodes.iter_mut().for_each(|node| node.kill());
        is_done.store(true, Relaxed);
        (load.join().unwrap(), wiped)
    });
    wipe(&mut old);

    // The cluster has never taken a backup.
    let (name, lost_from) = roll(&archive(&old), &[]);
    let window = wiped.duration_since(lost_from).unwrap();
    assert!(window <= Duration::from_secs(5), "the last {window:?} may be lost");
    assert!(said(backups(&archive(&old), &["check", &name])).contains("is sound"));
    let new = rehearse(&old, &name, 3);
    assert!(said(new.run(["audit"])).contains("supply 1000000000 ="));
    let accounts = new.runtime.block_on(new.client.account_batch(&payers));
    let sequences = Vec::from_iter(accounts.into_iter().map(|it| it.unwrap().unwrap().sequence));
    let mut kept = 0;
    for round in sent.chunks(PAYERS as usize) {
        let transfers = Vec::from_iter(round.iter().map(|(transfer, _)| *transfer));
        let retries = new.runtime.block_on(new.client.transfer_batch(&transfers, Wait::Committed));
        for (((transfer, first), retry), &at_cut) in round.iter().zip(retries).zip(&sequences) {
            let (retry, Some((first, confirmed))) = (retry.unwrap(), first) else { continue };
            assert!(first.sequence <= at_cut || *confirmed >= lost_from, "{transfer:?} is lost");
            if first.sequence <= at_cut {
                assert_eq!((retry.replayed, retry.sequence, retry.balance), (true, first.sequence, first.balance));
                kept += 1;
            }
        }
    }
    assert!(kept >= PAYERS, "only {kept} payments were judged");
    // Each has now been paid once, whether it was kept, lost, or in flight between two shards.
    eventually(|| (new.balance() == sent.len() as u64).then_some(()));
    let left = FUNDS - sent.len() as u64 / PAYERS;
    assert!(
        new.runtime
            .block_on(new.client.account_batch(&payers))
            .iter()
            .all(|it| it.as_ref().unwrap().unwrap().balance == left)
    );
}

#[test]
fn a_roll_to_an_earlier_time_undoes_payments_and_new_tokens_but_no_revocation() {
    let mut old = Bench::start(1);
    let [(kept, _), (stolen, id)] = [(); 2].map(|()| old.token(grant(&["read"], None)));
    old.pay(3);
    let earlier = await_cut(&old);
    let (later, _) = old.token(grant(&["read"], None));
    said(old.run(["token", "revoke", &format!("{id:016x}")]));
    old.pay(4);
    await_cut(&old);
    wipe(&mut old);

    for (args, balance, later_gets) in [(&["--until", &earlier][..], 3, 401), (&[], 7, 200)] {
        let (name, _) = roll(&archive(&old), args);
        assert_eq!(roll(&archive(&old), args).0, name);
        let new = rehearse(&old, &name, 1);
        assert_eq!(new.balance(), balance);
        assert_eq!(
            [&kept, &stolen, &later].map(|it| new.http(0, it, "GET /v1/accounts/1001", "").0),
            [200, 401, later_gets]
        );
    }
    assert_fails(&backups(&archive(&old), &["roll", "--until", "2020-01-01T00:00:00Z"]), "no whole cut as early as");
}

#[test]
fn a_copy_of_the_archive_is_rolled_and_damage_names_the_time_that_can_be_reached() {
    let mut old = Bench::start(1);
    let mut counts = Vec::new();
    for _ in 0..3 {
        old.pay(1);
        await_cut(&old);
        counts.push(waybills(&archive(&old)).len());
    }
    wipe(&mut old);
    roll(&copy(&archive(&old)), &[]);

    let paths = waybills(&archive(&old));
    let newest = fs::read(paths.last().unwrap()).unwrap();
    fs::write(paths.last().unwrap(), "damaged").unwrap();
    assert!(said(backups(&archive(&old), &["roll"])).contains("is damaged, and has been passed over"));
    fs::remove_file(&paths[counts[0]]).unwrap();
    fs::write(paths.last().unwrap(), newest).unwrap();
    let refusal = backups(&archive(&old), &["roll"]);
    assert_fails(&refusal, "the shipped log lacks log/waybills/");
    let advice = String::from_utf8(refusal.stderr).unwrap();
    let (name, _) = roll(&archive(&old), &["--until", advice.trim().rsplit(' ').next().unwrap()]);
    assert_eq!(rehearse(&old, &name, 1).balance(), 1);
}

/// A bucket's replica gets its objects in any order.
#[test]
#[ignore = "long"]
fn a_roll_that_lacks_a_file_of_history_names_the_last_cut_before_that() {
    let mut old = Bench::start(1);
    wait_until_archived(&old);
    await_cut(&old);
    let before = history(&old);
    old.pay(1);
    wait_until_archived(&old);
    await_cut(&old);
    wipe(&mut old);
    history(&old).iter().filter(|file| !before.contains(file)).for_each(|file| fs::remove_file(file).unwrap());

    let refusal = backups(&archive(&old), &["roll"]);
    assert_fails(&refusal, "lacks history that it needs");
    let advice = String::from_utf8(refusal.stderr).unwrap();
    let until = advice.split_whitespace().skip_while(|word| *word != "--until").nth(1).expect(&advice);
    rehearse(&old, &roll(&archive(&old), &["--until", until.trim_end_matches('.')]).0, 1);
}

#[test]
fn a_restored_cluster_ships_a_log_of_its_own() {
    let old = Bench::start(1);
    old.pay(2);
    let mut new = rehearse(&old, &back_up(&old), 1);
    new.pay(3);
    await_cut(&new);
    wipe(&mut new);
    assert_eq!(rehearse(&new, &roll(&archive(&new), &[]).0, 1).balance(), 5);
}

/// Bug 2370.
#[test]
fn a_roll_before_the_upgrade_has_the_format_that_the_previous_version_restores() {
    let bench = Bench::start_before_the_upgrade(1);
    await_cut(&bench);
    let name = roll(&archive(&bench), &[]).0.parse().unwrap();
    let read = async { archive::Archive::open(archive::Location::Folder(archive(&bench))).await?.manifest(name).await };
    assert_eq!(bench.runtime.block_on(read).unwrap().format, wire::Formats::OF_THIS_BUILD.oldest);
}

/// Bug 2149.
#[test]
#[ignore = "long"]
fn a_roll_of_an_idle_ledger_names_a_time_from_after_its_last_waybill() {
    let bench = Bench::start(1);
    eventually(|| {
        await_cut(&bench);
        let named = roll(&archive(&bench), &[]).1;
        let blocks = fs::read_dir(archive(&bench).join("log/waybills")).unwrap();
        let last = blocks.map(|block| block.unwrap().metadata().unwrap().modified().unwrap()).max().unwrap();
        (named > last + Duration::from_secs(1)).then_some(())
    });
    // A roll to an earlier time claims nothing beyond that.
    let until = await_cut(&bench);
    bench.pay(1);
    assert!(roll(&archive(&bench), &["--until", &until]).1 <= humantime::parse_rfc3339(&until).unwrap());
}

/// Bug 929.
#[test]
#[ignore = "long"]
fn the_log_begins_afresh_once_it_has_lost_a_segment() {
    let bench = Bench::start(1);
    bench.pay(3);
    await_cut(&bench);
    fs::remove_dir_all(archive(&bench).join("log/segments")).unwrap();
    assert_fails(&backups(&archive(&bench), &["roll"]), "lacks log/segments");
    let waited = Instant::now();
    while !backups(&archive(&bench), &["roll"]).status.success() {
        assert!(waited.elapsed() < 2 * TEST_TIMEOUT, "no roll gets past the lost segment");
        thread::sleep(Duration::from_secs(1));
    }
    assert_eq!(rehearse(&bench, &roll(&archive(&bench), &[]).0, 1).balance(), 3);
}

/// Bug 2375. An earlier version forgot the numbers of cuts at a restart. The roll is written last, and has the first name.
#[test]
fn prune_keeps_the_newest_backup_though_an_earlier_roll_has_a_higher_cut() {
    let bench = Bench::start(1);
    let [newest, higher] = [(); 2].map(|()| back_up(&bench));
    let place = archive::Location::Folder(archive(&bench));
    bench.runtime.block_on(crate::backups::redate(place, &higher, |time| time.minus(Duration::from_mins(10))));
    fs::remove_dir_all(archive(&bench).join("backups").join(higher)).unwrap();
    said(backups(&archive(&bench), &["prune", "--keep", "1"]));
    assert!(said(backups(&archive(&bench), &["list"])).contains(&newest));
}
