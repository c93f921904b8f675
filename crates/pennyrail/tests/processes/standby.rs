//! A standby in another region, its promotion, and the switch-over and back.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant, SystemTime},
};

use archive::StandbyReport;
use client::{Bulk, Client, Commit, Wait};
use drill::{SlowStore, StoreConditions};
use ledger::{AccountId, Prefix, Transfer};
use server::{
    drill::Faults,
    local::{Plan, Process, Reservation, reserve_any},
};
use wire::Addr;

use crate::{
    backups::{archive, forget_at_once, said},
    feed::catch_up,
    harness::{Bench, PROGRAM, Running, TEST_TIMEOUT, assert_fails, currency, eventually, run, top_up, wallet},
    leases::{fence, pays},
    tokens::grant,
};

const LEASE: Duration = Duration::from_secs(3);
const PAYERS: u64 = 200;

/// A standby and its empty nodes.
struct Region {
    nodes: Vec<Process>,
    copy: PathBuf,
    /// Of the cluster that it becomes.
    archive: PathBuf,
    _ports: Reservation,
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Gives the fence two places outside this archive.
fn protect(archive: &Path) -> [PathBuf; 2] {
    let places = ["first", "second"].map(|place| archive.with_extension(place));
    // A second place needs a shipped log.
    let args = ["--move-to", text(&places[0]), "--second-place", text(&places[1])];
    eventually(|| fence(archive, &args).status.success().then_some(()));
    places
}

/// Its shards forget at once, so that old keys and statements need the history.
fn primary(nodes: usize) -> (Bench, [PathBuf; 2]) {
    let mut bench = Bench::start_with_a_short_lease(nodes, false);
    forget_at_once(&mut bench);
    let bulk = Bulk { accounts: 2000..2000 + PAYERS, currency: currency(), balance: 1_000_000.try_into().ok() };
    bench.runtime.block_on(bench.client.load(bulk, |_| {})).unwrap();
    let places = protect(&archive(&bench));
    (bench, places)
}

impl Region {
    /// It has as many nodes as the bench, with their credentials.
    fn follow(bench: &Bench, from: &Path, name: &str) -> Region {
        let places = ["copy", "archive"].map(|it| bench.dir.path().join(format!("{name}-{it}")));
        Region::follow_with(bench, from, name, bench.cluster.nodes.len() as u16, places, &["--lease=3s"])
    }

    fn follow_with(bench: &Bench, from: &Path, name: &str, count: u16, places: [PathBuf; 2], more: &[&str]) -> Region {
        let ((port, _ports), [copy, archive]) = (reserve_any(2 * count).unwrap(), places);
        let program = &*bench.cluster.nodes[0].command[0];
        let seeds = Vec::from_iter((0..count).map(|node| Addr::from(&*format!("127.0.0.1:{}", port + 2 * node))));
        let make = |node: u16| {
            let mut process = bench.cluster.nodes[0].successor(format!("{name}{node}"), port + 2 * node, &[]);
            let own = process.command.iter().position(|word| word == "--data").unwrap();
            let mut options = process.command.split_off(own);
            for flag in ["--join", "--cluster", "--archive"] {
                while let Some(at) = options.iter().position(|word| word == flag) {
                    options.drain(at..at + 2);
                }
            }
            options.extend(seeds.iter().map(|seed| format!("--join={seed}")));
            let follow = [&["standby", "follow", "--from", text(from), "--copy", text(&copy)], more].concat();
            let words = [program].into_iter().chain(if node == 0 { follow } else { vec!["node"] });
            process.command = words.chain(["--archive", text(&archive)]).map(String::from).chain(options).collect();
            process.start().map(|()| process).unwrap()
        };
        Region { nodes: (0..count).map(make).collect(), copy, archive, _ports }
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(&self.nodes[0].command[0]);
        command
            .arg("standby")
            .args(args)
            .arg("--copy")
            .arg(&self.copy)
            .stdin(Stdio::null())
            .envs(SlowStore::variables());
        command
    }

    fn run(&self, args: &[&str]) -> Output {
        self.command(args).output().unwrap()
    }

    fn await_report(&self, is_awaited: impl Fn(&StandbyReport) -> bool) {
        eventually(|| serde_json::from_slice(&self.run(&["status", "--json"]).stdout).ok().filter(&is_awaited));
    }

    /// Waits until it is ready, and has all that has been confirmed.
    fn await_all(&self, bench: &Bench) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        eventually(|| {
            // An idle ledger ships no later cut.
            bench.runtime.block_on(bench.client.open(u128::from(rand::random::<u64>()).into(), currency())).unwrap();
            let output = Some(self.run(&["status", "--json"])).filter(|it| it.status.success())?;
            serde_json::from_slice::<StandbyReport>(&output.stdout).unwrap().held.filter(|held| held.began.0 > now)
        });
    }

    fn client(&self, bench: &Bench) -> Client {
        let _inside = bench.runtime.enter();
        let seeds = self.nodes.iter().map(|node| node.addr.clone()).collect();
        Client::new(seeds, bench.cluster.admin.clone()).with_timeout(TEST_TIMEOUT)
    }

    /// The bench is of the promoted cluster from now on, and this region has the old nodes.
    fn swap(&mut self, bench: &mut Bench) {
        bench.client = self.client(bench);
        std::mem::swap(&mut self.nodes, &mut bench.cluster.nodes);
    }

    /// After a promotion, which may have lost requests.
    fn swap_and_resume(&mut self, bench: &mut Bench) {
        self.swap(bench);
        bench.runtime.block_on(bench.client.resume()).unwrap();
    }

    fn restart(&mut self) {
        self.nodes[0].kill();
        self.nodes[0].start().unwrap();
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        for node in &self.nodes {
            if thread::panicking() {
                eprintln!("{}:\n{}", node.name, fs::read_to_string(&node.log).unwrap_or_default());
            }
            _ = node.remove_witness();
        }
    }
}

fn destroy(bench: &mut Bench) {
    bench.cluster.nodes.iter_mut().for_each(|node| node.wipe().unwrap());
    fs::remove_dir_all(archive(bench)).unwrap();
}

fn round() -> Vec<Transfer> {
    (2000..2000 + PAYERS).map(|id| Transfer { from: AccountId::from(u128::from(id)), ..top_up() }).collect()
}

/// Each with its answer, and a time by which that had come.
type Sent = Vec<(Transfer, Option<(Commit, SystemTime)>)>;

/// Pays through this client, and splits and merges a shard if there are two, until `work` has ended.
fn under_load<T>(runtime: &tokio::runtime::Runtime, client: &Client, work: impl FnOnce() -> T) -> (T, Sent) {
    let (is_done, hasty) = (AtomicBool::new(false), client.with_timeout(Duration::from_secs(1)));
    thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut sent = Sent::new();
            while !is_done.load(Relaxed) {
                let round = round();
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
                thread::sleep(Duration::from_millis(700));
                _ = runtime.block_on(hasty.merge(upper.halves().unwrap()[1]));
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        is_done.store(true, Relaxed);
        (result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)), load.join().unwrap())
    })
}

/// Sends all again. Each that was confirmed before `lost_from` must get its first answer, and then each has paid once.
fn assert_kept(bench: &Bench, sent: &Sent, lost_from: SystemTime) {
    let mut kept = 0;
    for round in sent.chunks(PAYERS as usize) {
        let transfers = Vec::from_iter(round.iter().map(|(transfer, _)| *transfer));
        let retries = bench.runtime.block_on(bench.client.transfer_batch(&transfers, Wait::Committed));
        for ((transfer, first), retry) in round.iter().zip(retries.into_iter().map(Result::unwrap)) {
            if let Some((first, _)) = first.clone().filter(|(_, confirmed)| *confirmed < lost_from) {
                let answers =
                    [retry, Commit { replayed: true, ..first }].map(|it| (it.replayed, it.sequence, it.balance));
                assert_eq!(answers[0], answers[1], "{transfer:?}");
                kept += 1;
            }
        }
    }
    assert!(kept >= PAYERS, "only {kept} payments were judged");
    eventually(|| (bench.balance() == sent.len() as u64).then_some(()));
    let page = |from| bench.runtime.block_on(bench.client.statement(sent[0].0.from, 1000, from)).unwrap().unwrap();
    let pages = std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next?))));
    assert_eq!(pages.map(|it| it.entries.len()).sum::<usize>(), 1 + sent.len() / PAYERS as usize);
    assert!(said(bench.run(["audit"])).contains("supply 1000000000 ="));
}

fn lost_from(said: &str) -> SystemTime {
    let from = said.split("Requests from ").nth(1).and_then(|rest| rest.split(' ').next());
    humantime::parse_rfc3339(from.expect(said)).unwrap()
}

fn last_confirmed(sent: &Sent) -> SystemTime {
    sent.iter().filter_map(|(_, answer)| Some(answer.as_ref()?.1)).max().unwrap()
}

#[test]
#[ignore = "long"]
fn a_region_that_is_lost_under_load_and_handoffs_costs_only_its_last_seconds() {
    let (mut bench, _) = primary(3);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let (client, runtime) = (bench.client.clone(), tokio::runtime::Runtime::new().unwrap());
    let ((mut region, [kept, stolen], lost), sent) = under_load(&runtime, &client, || {
        // It begins late, so it must find the history that is already there.
        thread::sleep(Duration::from_secs(3));
        let mut region = Region::follow(&bench, &archive(&bench), "b");
        let [(kept, _), (stolen, id)] = [(); 2].map(|()| bench.token(grant(&["admin"], None)));
        region.await_all(&bench);
        region.restart();
        region.await_all(&bench);
        said(bench.run(["token", "revoke", &format!("{id:016x}")]));
        let lost = SystemTime::now();
        destroy(&mut bench);
        (region, [kept, stolen], lost)
    });

    let refusal = region.run(&["promote"]);
    assert_fails(&refusal, "give --yes");
    assert!(
        String::from_utf8_lossy(&refusal.stdout).contains("A promotion loses whatever the primary has confirmed since")
    );
    let lost_from = lost_from(&said(region.run(&["promote", "--yes"])));
    assert!(lost_from + Duration::from_secs(10) > lost, "the last {:?} may be lost", lost.duration_since(lost_from));
    region.swap_and_resume(&mut bench);
    assert_kept(&bench, &sent, lost_from);
    assert_eq!([&kept, &stolen].map(|it| bench.http(0, it, "GET /v1/tokens", "").0), [200, 401]);
    let backup = crate::backups::back_up(&bench);
    said(run(["backups", "check", &backup, "--from", text(&region.archive)]));
}

#[test]
#[ignore = "long"]
fn a_primary_that_is_cut_off_and_still_called_has_stopped_when_the_standby_begins() {
    let (bench, _) = primary(1);
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let (first_answer, sent) = under_load(&bench.runtime, &bench.client, || {
        thread::scope(|scope| {
            let promotion = scope.spawn(|| said(region.run(&["promote", "--yes"])));
            // It takes a lease up to the last moment.
            eventually(|| fs::read_to_string(region.copy.join("standby/order")).ok());
            bench.cluster.nodes[0].remote().set_faults(&Faults { without_archive: true, ..Faults::default() }).unwrap();
            let new = region.client(&bench).with_timeout(Duration::from_millis(200));
            eventually(|| bench.runtime.block_on(new.account(wallet())).ok());
            let first_answer = SystemTime::now();
            assert!(!pays(&bench), "the old ledger pays beside the new one");
            promotion.join().map(|_| first_answer).unwrap()
        })
    });
    assert!(last_confirmed(&sent) < first_answer);
}

#[test]
#[ignore = "long"]
fn a_switch_over_and_the_way_back_lose_nothing_and_the_feed_goes_on() {
    let (mut bench, _) = primary(3);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let (mut from, mut sent, mut regions) = (archive(&bench), Sent::new(), Vec::new());
    let (mut events, mut cursor) = catch_up(&bench, "limit=1000", "");
    for name in ["b", "a"] {
        let mut region = Region::follow(&bench, &from, name);
        region.await_all(&bench);
        let (output, more) = under_load(&bench.runtime, &bench.client, || {
            thread::scope(|scope| {
                let switch = scope.spawn(|| region.run(&["switch"]));
                // A consumer reads up to the last moment.
                let request = |cursor: &str| format!("GET /v1/changes?limit=1000&cursor={cursor}");
                let mut web = bench.web(0, &bench.cluster.admin);
                while let Some((status, page)) = web.send(&request(&cursor), "").filter(|_| !switch.is_finished()) {
                    if status == 200 {
                        events.extend(page["events"].as_array().unwrap().iter().cloned());
                        cursor = page["cursor"].as_str().unwrap().into();
                    }
                    thread::sleep(Duration::from_millis(20));
                }
                switch.join().unwrap()
            })
        });
        assert!(said(output).contains("nothing has been lost"));
        sent.extend(more);
        region.swap(&mut bench);
        // Nothing may be needed of the region that was left.
        region.nodes.iter_mut().for_each(Process::kill);
        fs::remove_dir_all(std::mem::replace(&mut from, region.archive.clone())).unwrap();
        regions.last().into_iter().for_each(|earlier: &Region| fs::remove_dir_all(&earlier.copy).unwrap());
        assert_kept(&bench, &sent, SystemTime::now());
        protect(&from);
        regions.push(region);
    }
    eventually(|| {
        let more;
        (more, cursor) = catch_up(&bench, "limit=1000", &cursor);
        events.extend(more);
        let credits = events.iter().filter(|it| it["account"] == "1001" && it["type"] == "entry");
        (std::collections::BTreeSet::from_iter(credits.map(|it| it["id"].to_string())).len() == sent.len())
            .then_some(())
    });
}

#[test]
#[ignore = "long"]
fn an_idle_ledger_is_switched_over_with_its_last_payment() {
    let (mut bench, _) = primary(1);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    bench.pay(1);
    said(region.run(&["switch"]));
    region.swap(&mut bench);
    assert_eq!(bench.balance(), 1);
}

/// Bug 1784. The fence is in a folder, whose clock is the kernel's.
#[test]
#[ignore = "long"]
fn a_standby_whose_clock_is_ahead_is_switched_to() {
    let (mut bench, _) = primary(3);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    let library = crate::faulty_disk::compile_library(bench.dir.path(), "clock_ahead");
    region.nodes[0].command.splice(..0, ["env".into(), format!("LD_PRELOAD={}", library.display())]);
    region.restart();
    region.nodes[0].command.drain(..2);
    region.await_all(&bench);
    bench.pay(1);
    said(region.run(&["switch"]));
    region.swap(&mut bench);
    assert_eq!(bench.balance(), 1);
}

#[test]
#[ignore = "long"]
fn either_place_gives_leases_and_a_promotion_waits_for_both() {
    let (mut bench, places) = primary(1);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    let away = bench.dir.path().join("away");
    for place in &places {
        region.await_all(&bench);
        fs::rename(place, &away).unwrap();
        bench.cluster.nodes[0].kill();
        bench.cluster.nodes[0].start().unwrap();
        let promotion = Running::spawn(&mut region.command(&["promote", "--yes"]));
        eventually(|| {
            String::from_utf8(region.run(&["status"]).stdout)
                .ok()
                .filter(|it| it.contains("being promoted: waiting for the fence"))
        });
        let began = Instant::now();
        while began.elapsed() < 2 * LEASE {
            bench.pay(1);
        }
        // The restarted node ships its log too.
        let paid = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        bench.pay(1);
        region.await_report(|it| it.held.is_some_and(|held| held.ended.0 > paid));
        // The order of a command that has been killed is not carried out when the place returns.
        drop(promotion);
        region.await_report(|it| matches!(it.stage, archive::StandbyStage::Refused { .. }));
        fs::rename(&away, place).unwrap();
    }
    region.await_all(&bench);
    let balance = bench.balance();

    // Nor is one that a standby finds when it wakes.
    region.nodes[0].pause().unwrap();
    fs::write(region.copy.join("standby/order"), r#"{"id": 1, "beat": 1, "drained_link": null}"#).unwrap();
    thread::sleep(2 * LEASE);
    region.nodes[0].resume().unwrap();
    (0..2).for_each(|_| region.await_all(&bench));

    fs::rename(&places[1], &away).unwrap();
    let promotion = region.command(&["promote", "--yes"]).stdout(Stdio::piped()).spawn().unwrap();
    region.await_report(|it| matches!(it.stage, archive::StandbyStage::Promoting(_)));
    fs::rename(&away, &places[1]).unwrap();
    said(promotion.wait_with_output().unwrap());
    region.swap_and_resume(&mut bench);
    assert_eq!(bench.balance(), balance);
}

#[test]
#[ignore = "long"]
fn a_standby_that_has_lagged_catches_up_and_restarts_without_its_primary() {
    let (mut bench, _) = primary(1);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    region.nodes[0].kill();
    let (refusal, sent) = under_load(&bench.runtime, &bench.client, || region.run(&["promote", "--yes"]));
    assert_fails(&refusal, "the standby is not running");
    region.nodes[0].start().unwrap();
    region.await_all(&bench);
    destroy(&mut bench);
    region.restart();
    let unseen = top_up();
    assert!(lost_from(&said(region.run(&["promote", "--yes"]))) > last_confirmed(&sent));
    // The primary may have confirmed that key.
    let new = region.client(&bench).with_timeout(Duration::from_secs(1));
    eventually(|| {
        let outcome = bench.runtime.block_on(new.transfer_batch(&[unseen], Wait::Committed)).remove(0);
        outcome.expect_err("it was judged afresh").to_string().contains("paused").then_some(())
    });

    // Its command now runs the node.
    region.restart();
    region.swap_and_resume(&mut bench);
    assert_kept(&bench, &sent, SystemTime::now());
    // It may have been killed before it could report that.
    let status = region.copy.join("standby/status");
    fs::write(&status, fs::read_to_string(&status).unwrap().replace("promoted", "following")).unwrap();
    assert!(said(region.run(&["promote"])).contains("It serves"));
}

#[test]
#[ignore = "long"]
fn while_a_shard_is_down_a_switch_over_is_called_off_and_a_promotion_says_what_it_would_lose() {
    let dir = tempfile::tempdir().unwrap();
    let plan = Plan { replicas: 1, lease: Some(LEASE), ..Plan::new(PROGRAM, dir.path().into(), 2) };
    let mut bench = Bench::start_as(&plan, dir);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    protect(&archive(&bench));
    let upper = eventually(|| {
        let mut shards = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        shards.sort_by_key(|shard| shard.marker.prefix.first());
        (shards[0].leader != shards[1].leader).then(|| shards[1].leader.clone())
    });
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let mut lower = (5000..).map(AccountId::from).filter(|id: &AccountId| id.key().0 >> 63 == 0);
    // A shard with no account must ask another whether the currency exists, and the only other is about to die.
    bench.runtime.block_on(bench.client.open(lower.next().unwrap(), currency())).unwrap();
    bench.cluster.nodes.iter_mut().filter(|node| node.addr == upper).for_each(Process::kill);

    assert_fails(&region.run(&["switch"]), "called off, and the primary serves again");
    let (late, hasty) = (lower.next().unwrap(), bench.client.with_timeout(Duration::from_secs(1)));
    bench.runtime.block_on(bench.client.open(late, currency())).unwrap();
    eventually(|| {
        _ = bench.runtime.block_on(hasty.open(lower.next().unwrap(), currency()));
        String::from_utf8(region.run(&["status"]).stdout).ok().filter(|it| it.contains("A shard is down there"))
    });
    assert_fails(&region.run(&["promote", "--yes"]), "give --despite-gap");
    said(region.run(&["promote", "--yes", "--despite-gap"]));
    region.swap_and_resume(&mut bench);
    assert_eq!(bench.runtime.block_on(bench.client.account(late)).unwrap(), None);
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_log_that_just_ends_while_the_primary_serves_is_a_gap_and_an_idle_one_is_none() {
    let (mut bench, [first, _]) = primary(1);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    // A clock that is an hour ahead for a while must leave no lasting trust.
    let (node, hour) = (bench.cluster.nodes[0].remote(), 3_600_000);
    node.set_faults(&Faults { skew_ms: hour, ..Faults::default() }).unwrap();
    thread::sleep(Duration::from_secs(8));
    node.set_faults(&Faults::default()).unwrap();
    thread::sleep(Duration::from_secs(25));
    said(region.run(&["status"]));

    // The archive moves, and nobody tells the standby.
    ship_elsewhere(&mut bench, text(&first));
    eventually(|| {
        bench.pay(1);
        Some(region.run(&["status"]))
            .filter(|it| String::from_utf8_lossy(&it.stdout).contains("does not reach the standby"))
    });
    // The standby must know that after a restart too, when the primary has been lost.
    bench.cluster.nodes[0].kill();
    region.await_report(|it| it.troubles.iter().any(|it| it.contains("leave no sign")));
    region.restart();
    assert_fails(&region.run(&["promote", "--yes"]), "give --despite-gap");
    said(region.run(&["promote", "--yes", "--despite-gap"]));
}

/// From now on the nodes ship their log to a folder that the standby does not follow.
fn ship_elsewhere(bench: &mut Bench, first_place: &str) {
    bench.cluster.nodes[0].kill();
    let moved = crate::leases::copy(&archive(bench));
    said(fence_in_buckets(&moved, &["--move-to", first_place]));
    crate::leases::give_archive(bench, &moved);
}

fn fence_in_buckets(archive: &Path, args: &[&str]) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(["fence", "--archive", text(archive)]).args(args).envs(SlowStore::variables()).output().unwrap()
}

#[test]
#[ignore = "long"]
fn nodes_that_can_write_at_neither_place_stop_so_a_promotion_loses_only_seconds() {
    let dir = tempfile::tempdir().unwrap();
    let stores =
        ["first", "second"].map(|it| SlowStore::start(dir.path().join(it), StoreConditions::steady(0)).unwrap());
    let [first, second] = stores.each_ref().map(|it| it.location().to_string());
    let plan =
        Plan { variables: SlowStore::variables(), lease: Some(LEASE), ..Plan::new(PROGRAM, dir.path().into(), 1) };
    let mut bench = Bench::start_as(&plan, dir);
    let args = ["--move-to", &first, "--second-place", &second];
    eventually(|| fence_in_buckets(&archive(&bench), &args).status.success().then_some(()));
    let region = Region::follow(&bench, &archive(&bench), "b");
    let read_only = |line: &str| line.starts_with("PUT").then_some(403);

    // One place that takes no writes ends no lease.
    for store in &stores {
        store.refuse(read_only);
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(16) {
            bench.pay(1);
            thread::sleep(Duration::from_millis(200));
        }
        store.refuse(|_| None);
    }
    region.await_all(&bench);

    ship_elsewhere(&mut bench, &first);
    bench.pay(1);
    stores.iter().for_each(|store| store.refuse(read_only));
    let (began, mut served) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < Duration::from_secs(40) {
        let asked = began.elapsed();
        served = if pays(&bench) { asked } else { served };
        thread::sleep(Duration::from_millis(200));
    }
    assert!(served < Duration::from_secs(10) + LEASE, "nodes that wrote nowhere have served for {served:?}");
    assert!(fs::read_to_string(&bench.cluster.nodes[0].log).unwrap().contains("takes this node's sign of life"));
    stores[1].refuse(|_| None);
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_promotion_needs_despite_gap_if_the_fence_cannot_show_how_long_the_primary_has_served() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    let (from, [first, second]) = (archive(&bench), ["first", "second"].map(|it| bench.dir.path().join(it)));
    said(fence(&from, &["--move-to", text(&first)]));
    let region = Region::follow(&bench, &from, "b");
    region.await_report(|it| it.held.is_some());
    ship_elsewhere(&mut bench, text(&first));
    bench.pay(1);
    bench.cluster.nodes[0].kill();
    assert_fails(&region.run(&["promote", "--yes"]), "only a fence with a second place would show that");
    // One that comes too late shows nothing either.
    said(fence(&from.with_extension("copy"), &["--second-place", text(&second)]));
    assert_fails(&region.run(&["promote", "--yes"]), "give --despite-gap");
    let promoted = said(region.run(&["promote", "--yes", "--despite-gap"]));
    let backup = promoted.split("from backup ").nth(1).and_then(|it| it.split(".\n").next()).unwrap();
    assert_fails(&run(["backups", "lost", backup, "--from", text(&region.copy)]), "this list is incomplete");
}

#[test]
#[ignore = "long"]
fn a_standby_is_not_ready_while_it_accepts_a_secret_that_the_primary_has_retired() {
    let (mut bench, _) = primary(1);
    let other = bench.dir.path().join("credentials/node/other-secret");
    fs::write(&other, access::new_secret().reveal()).unwrap();
    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[0].start().unwrap();
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);

    fs::remove_file(other).unwrap();
    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[0].start().unwrap();
    region.await_report(|it| it.troubles.iter().any(|it| it.contains("other credentials")));
    assert_fails(&region.run(&["status"]), "not ready");
    assert_fails(&region.run(&["switch"]), "other credentials");
    assert_fails(&region.run(&["promote", "--yes", "--despite-gap"]), "--despite-credentials");
    bench.pay(1);
    region.restart();
    region.await_all(&bench);
}

#[test]
#[ignore = "long"]
fn a_promotion_keeps_what_the_primary_confirms_until_its_lease_ends_if_its_archive_answers() {
    let (mut bench, _) = primary(1);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let (output, sent) = under_load(&bench.runtime, &bench.client, || region.run(&["promote", "--yes"]));
    assert!(said(output).contains("nothing has been lost"));
    region.swap_and_resume(&mut bench);
    assert_kept(&bench, &sent, SystemTime::now());
}

#[test]
#[ignore = "long"]
fn an_old_folder_of_the_standby_joins_the_promoted_cluster_and_founds_nothing() {
    let (mut bench, _) = primary(3);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let founding = region.nodes[0].data.join("founding");
    let old = fs::read(&founding).unwrap();

    // No switch-over begins that would then wait for a machine.
    region.nodes[2].kill();
    region.await_report(|it| !it.obstacles.is_empty());
    assert_fails(&region.run(&["switch"]), "would lack the node at");
    region.nodes[2].start().unwrap();
    region.await_all(&bench);

    // Nor one whose new archive cannot be used.
    fs::remove_dir_all(&region.archive).and_then(|()| fs::write(&region.archive, "")).unwrap();
    region.restart();
    region.await_report(|it| it.held.is_some() && it.obstacles.iter().any(|it| it.contains("cannot be used")));
    assert_fails(&region.run(&["switch"]), "nothing has been changed");
    fs::remove_file(&region.archive).unwrap();
    region.await_all(&bench);

    said(region.run(&["switch"]));
    region.swap(&mut bench);
    bench.pay(1);
    let first = &mut bench.cluster.nodes[0];
    first.wipe().unwrap();
    fs::create_dir_all(&first.data).and_then(|()| fs::write(&founding, old)).unwrap();
    let backups = || fs::read_dir(region.copy.join("backups")).unwrap().count();
    let (logged, before) = (fs::read_to_string(&first.log).unwrap().len(), backups());
    first.start().unwrap();
    let log = eventually(|| fs::read_to_string(&first.log).ok().filter(|it| it[logged..].contains("serves on")));
    assert!(log[logged..].contains("this is a new node") && backups() == before, "{log}");
    assert_eq!(bench.balance(), 1);
}

#[test]
#[ignore = "long"]
fn a_standby_mends_a_copy_that_lacks_history_and_finishes_a_move_of_the_fence() {
    let (bench, [first, _]) = primary(1);
    let moving = first.join("leases/moving-from");
    fs::write(&moving, format!("{:?}", archive(&bench))).unwrap();
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    let file = eventually(|| {
        region.await_all(&bench);
        let day = fs::read_dir(region.copy.join("history")).ok()?.next()?.ok()?.path();
        fs::read_dir(day).ok()?.flatten().map(|it| it.path()).find(|file| text(file).ends_with(".parquet"))
    });
    assert_eq!(fs::read_to_string(moving).unwrap(), "null\n");
    // The held cut must name the file.
    (0..3).for_each(|_| region.await_all(&bench));

    // As an earlier version may have left it.
    region.nodes[0].kill();
    [&file, &region.copy.join("standby/checked")].into_iter().for_each(|it| fs::remove_file(it).unwrap());
    region.nodes[0].start().unwrap();
    region.await_all(&bench);
    assert!(file.exists(), "status has passed without {}", file.display());
}

#[test]
#[ignore = "long"]
fn a_promoted_cluster_serves_with_a_majority_of_its_machines() {
    let (mut bench, _) = primary(3);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    region.nodes[2].kill();
    destroy(&mut bench);
    let _promotion = Running::spawn(&mut region.command(&["promote", "--yes"]));
    region.await_report(|it| it.stage == archive::StandbyStage::Promoted);
    let new = region.client(&bench).with_timeout(crate::harness::TEST_TIMEOUT);
    assert!(bench.runtime.block_on(new.account(wallet())).is_ok(), "two machines of three do not serve");
}

#[test]
#[ignore = "long"]
fn a_rehearsal_gets_no_standby() {
    let live = Bench::start(1);
    let rehearsal = crate::backups::rehearse(&live, &crate::backups::back_up(&live), 1);
    let region = Region::follow(&rehearsal, &archive(&rehearsal), "b");
    eventually(|| fs::read_to_string(&region.nodes[0].log).ok().filter(|it| it.contains("is a rehearsal")));
    assert_fails(&region.run(&["switch"]), "the standby is not running");
    rehearsal.pay(1);
}

#[test]
#[ignore = "long"]
fn a_promotion_needs_despite_gap_if_a_primary_that_is_cut_off_could_serve_for_long() {
    let (bench, _) = primary(1);
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    said(fence(&archive(&bench), &["--lease", "1h"]));
    assert_fails(&region.run(&["promote", "--yes"]), "lease is so long");
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn the_standby_resumes_a_primary_whose_switch_over_has_been_killed() {
    let (bench, _) = primary(1);
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let is_suspended = || said(fence(&archive(&bench), &[])).contains("suspended");
    let switch = Running::spawn(&mut region.command(&["switch"]));
    eventually(|| is_suspended().then_some(()));
    drop(switch);
    eventually(|| (!is_suspended()).then_some(()));
    assert!(said(fence(&archive(&bench), &[])).contains("A lease lasts 3s"));
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_late_withdrawal_leaves_no_primary_suspended() {
    let (bench, _) = primary(1);
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    // With this lease the switch-over cannot end before it is killed.
    said(fence(&archive(&bench), &["--lease=60s"]));
    let is_suspended = || said(fence(&archive(&bench), &[])).contains("suspended");
    let switch = Running::spawn(&mut region.command(&["switch"]));
    region.await_report(|it| it.loose_end.is_some() && is_suspended());
    drop(switch);
    fs::write(region.copy.join("standby/order"), "null").unwrap();
    eventually(|| (!is_suspended()).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_promotion_whose_suspension_has_stalled_needs_despite_gap_for_what_was_paid_meanwhile() {
    let (bench, second) = primary_with_a_second_place_in_a_bucket();
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    second.refuse(|line| (line.starts_with("PUT") && line.contains("leases/bars")).then_some(503));
    let promotion =
        region.command(&["promote", "--yes"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    region.await_report(|it| it.loose_end.is_some());
    fs::rename(archive(&bench), bench.dir.path().join("away")).unwrap();
    eventually(|| {
        bench.pay(1);
        serde_json::from_slice::<StandbyReport>(&region.run(&["status", "--json"]).stdout).ok()?.gap
    });
    second.refuse(|_| None);
    assert_fails(&promotion.wait_with_output().unwrap(), "give --despite-gap");
    bench.pay(1);
}

#[test]
fn a_standby_takes_no_place_that_is_in_use_and_warns_of_a_fence_that_would_stop_it() {
    let bench = Bench::start(1);
    let (live, dir) = (archive(&bench), bench.dir.path());
    let (port, _ports) = reserve_any(2).unwrap();
    let (listen, http) = (format!("--listen=127.0.0.1:{port}"), format!("--http=127.0.0.1:{}", port + 1));
    let follow = |copy: &Path, new: &Path| {
        let places = ["--from", text(&live), "--copy", text(copy), "--archive", text(new)];
        run(["standby", "follow", &listen, &http, "--data", text(&dir.join("s"))].iter().chain(&places))
    };
    assert_fails(&follow(&live, &dir.join("new")), "is neither empty nor a standby's copy");
    assert_fails(&follow(&live.join("copy"), &dir.join("new")), "is neither empty nor a standby's copy");
    assert_fails(&follow(&dir.join("copy"), &live), "are for the cluster that a promotion founds");
    assert_fails(&run(["standby", "promote", "--yes", "--copy", text(&live)]), "there is no standby's copy");

    let region = Region::follow(&bench, &live, "b");
    region.await_report(|it| it.held.is_some() && it.troubles.len() == 3);
    let status = region.run(&["status"]);
    assert_fails(&status, "not ready");
    let warnings = String::from_utf8(status.stdout).unwrap();
    assert!(warnings.contains("the fence is in the primary's archive") && warnings.contains("would wait 16m 30s"));
    assert_fails(&region.run(&["switch"]), "pennyrail fence --lease 20s");
    assert_fails(&fence(&live, &["--move-to", text(&region.copy)]), "is a standby's copy");
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_second_standby_of_one_copy_is_refused_and_joins_as_a_node_after_the_promotion() {
    let (mut bench, _) = primary(1);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let mut twin =
        Region::follow_with(&bench, &archive(&bench), "c", 1, [region.copy.clone(), region.archive.clone()], &[]);
    eventually(|| fs::read_to_string(&region.nodes[0].log).ok().filter(|it| it.contains("another standby")));
    assert_fails(&region.run(&["status"]), "not ready");
    twin.nodes[0].wipe().unwrap();
    region.await_all(&bench);
    said(region.run(&["switch"]));
    twin.nodes[0].command.push(format!("--join={}", region.nodes[0].addr));
    twin.nodes[0].start().unwrap();
    region.swap(&mut bench);
    eventually(|| twin.nodes[0].remote().status().ok()?.cluster_config);
}

fn primary_with_a_second_place_in_a_bucket() -> (Bench, SlowStore) {
    let dir = tempfile::tempdir().unwrap();
    let second = SlowStore::start(dir.path().join("second"), StoreConditions::steady(0)).unwrap();
    let plan =
        Plan { variables: SlowStore::variables(), lease: Some(LEASE), ..Plan::new(PROGRAM, dir.path().into(), 1) };
    let bench = Bench::start_as(&plan, dir);
    let (from, first, bucket) = (archive(&bench), bench.dir.path().join("first"), second.location().to_string());
    let args = ["--move-to", text(&first), "--second-place", &bucket];
    eventually(|| fence_in_buckets(&from, &args).status.success().then_some(()));
    (bench, second)
}

/// The second place refuses the bar, which a restore tries again and again.
#[test]
#[ignore = "long"]
fn a_promotion_that_cannot_close_the_fence_ends_with_its_order_and_takes_a_later_cut() {
    let (mut bench, second) = primary_with_a_second_place_in_a_bucket();
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    let is_closing = |it: &StandbyReport| it.stage == archive::StandbyStage::Promoting("closing the fence".into());

    second.refuse(|line| (line.starts_with("PUT") && line.contains("leases/bars")).then_some(503));
    let promotion = Running::spawn(&mut region.command(&["promote", "--yes"]));
    region.await_report(is_closing);
    drop(promotion);
    thread::sleep(Duration::from_secs(8));
    second.refuse(|_| None);
    region.await_report(|it| !matches!(it.stage, archive::StandbyStage::Promoting(_)));
    region.await_all(&bench);

    second.refuse(|line| (line.starts_with("PUT") && line.contains("leases/bars")).then_some(503));
    let promotion = region.command(&["promote", "--yes"]).stdout(Stdio::piped()).spawn().unwrap();
    region.await_report(is_closing);
    bench.pay(1);
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(35) {
        bench.pay(1);
    }
    second.refuse(|_| None);
    said(promotion.wait_with_output().unwrap());
    region.swap_and_resume(&mut bench);
    assert!(bench.balance() > 1, "the promotion has used its first backup");
}

#[test]
fn a_fence_is_found_at_once_in_a_store_that_lists_late() {
    let (dir, conditions) =
        (tempfile::tempdir().unwrap(), StoreConditions { listing_lag_ms: 60_000, ..StoreConditions::steady(0) });
    let store = SlowStore::start(dir.path().into(), conditions).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let new = archive::Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap().patient();
        new.claim().await.unwrap();
        archive::Fence::found(&new, None, LEASE, Default::default()).await.unwrap();
        archive::Fence::find(&new).await.unwrap();
    });
}

#[test]
fn revocations_are_handed_on_through_a_store_that_lists_late() {
    let (dir, conditions) =
        (tempfile::tempdir().unwrap(), StoreConditions { listing_lag_ms: 1_000, ..StoreConditions::steady(0) });
    let store = SlowStore::start(dir.path().join("store"), conditions).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let places = [archive::Location::Folder(dir.path().join("fence")), store.location()];
        let [fence, copy] =
            places.map(|it| archive::Archive::with_variables(it, 1, SlowStore::variables()).unwrap().patient());
        fence.claim().await.and(copy.claim().await).unwrap();
        fence.write_revocations(&[wire::Fingerprint([7; 32])]).await.unwrap();
        copy.take_revocations(&fence).await.unwrap();
        assert_eq!(copy.own_revocations().await.unwrap().len(), 1);
    });
}

#[test]
#[ignore = "long"]
fn a_standby_keeps_up_with_a_primary_whose_bucket_lists_late() {
    let (dir, conditions) =
        (tempfile::tempdir().unwrap(), StoreConditions { listing_lag_ms: 2_500, ..StoreConditions::steady(0) });
    let store = SlowStore::start(dir.path().join("store"), conditions).unwrap();
    let plan = Plan {
        archive: Some(store.location()),
        variables: SlowStore::variables(),
        ..Plan::new(PROGRAM, dir.path().into(), 1)
    };
    let bench = Bench::start_as(&plan, dir);
    let region = Region::follow(&bench, Path::new(&store.location().to_string()), "b");
    region.await_report(|it| it.held.is_some());
    // It lists the log every ten seconds.
    under_load(&bench.runtime, &bench.client, || thread::sleep(Duration::from_secs(14)));
    assert!(!fs::read_to_string(&region.nodes[0].log).unwrap().contains("not the live archive"));
}

/// The client gives such a request up only after 30 seconds.
#[test]
fn a_standbys_write_does_not_wait_for_a_connection_that_has_fallen_silent() {
    let dir = tempfile::tempdir().unwrap();
    let store = SlowStore::start(dir.path().into(), StoreConditions::steady(0)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let copy = archive::Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap().patient();
        copy.write_order(None).await.unwrap();
        store.silence_connections();
        let write = tokio::time::timeout(Duration::from_secs(20), copy.write_order(None));
        write.await.expect("it has waited for the silent connection").unwrap();
    });
}

/// Times a promotion, or with `SWITCH=1` a switch-over. The primary's archive and the fence's places are 60 ms away, and the standby's
/// bucket has the delays of S3. `ACCOUNTS` and `FUNDED` are the ledger's size, `PENNYRAIL` may name an optimised program, and
/// `STORES` a folder for the buckets.
#[test]
#[ignore = "a measurement"]
fn by_hand_a_promotion_of_a_large_ledger() {
    let variable = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let [accounts, funded] = ["ACCOUNTS", "FUNDED"].map(|name| variable(name, "1000000").parse::<u64>().unwrap());
    let (dir, stores) = (tempfile::tempdir().unwrap(), tempfile::tempdir_in(variable("STORES", "/tmp")).unwrap());
    let far = StoreConditions::steady(60);
    let [old, first, second, near] =
        [("old", far), ("first", far), ("second", far), ("near", StoreConditions::default())]
            .map(|(name, conditions)| SlowStore::start(stores.path().join(name), conditions).unwrap());
    let at = |store: &SlowStore, prefix: &str| PathBuf::from(format!("{}{prefix}", store.location()));
    let plan = Plan {
        archive: Some(old.location()),
        variables: SlowStore::variables(),
        lease: Some(Duration::from_secs(20)),
        retry_window: Some(Duration::from_secs(5)),
        tls: true,
        ..Plan::new(variable("PENNYRAIL", PROGRAM), dir.path().into(), 1)
    };
    let (mut bench, began) = (Bench::start_as(&plan, dir), Instant::now());
    bench.cluster.split_to(8, TEST_TIMEOUT).unwrap();
    let (from, first_place, second_place) = (at(&old, ""), at(&first, "a"), at(&second, "a"));
    let mut protect = Command::new(PROGRAM);
    protect.args([
        "fence",
        "--archive",
        text(&from),
        "--move-to",
        text(&first_place),
        "--second-place",
        text(&second_place),
    ]);
    eventually(|| protect.envs(SlowStore::variables()).output().unwrap().status.success().then_some(()));
    for node in &mut bench.cluster.nodes {
        let memory = node.command.iter().position(|word| word == "--memory").unwrap();
        node.command[memory + 1] = "4GiB".into();
    }
    let (places, new_fence) = ([at(&near, "copy"), at(&near, "new")], format!("--fence={}", text(&at(&first, "b"))));
    let mut region = Region::follow_with(&bench, &from, "b", 6, places, &["--nodes=6", "--replicas=3", &new_fence]);
    let ranges =
        [(2000..2000 + PAYERS, 1_000_000), (10_000..10_000 + funded, 10), (10_000 + funded..10_000 + accounts, 0)];
    for (accounts, balance) in ranges {
        let bulk = Bulk { accounts, currency: currency(), balance: balance.try_into().ok() };
        bench.runtime.block_on(bench.client.load(bulk, |_| {})).unwrap();
    }
    println!("{accounts} accounts loaded after {:?}", began.elapsed());
    region.await_all(&bench);
    println!("the standby has them after {:?}", began.elapsed());

    let (client, runtime, is_planned) =
        (bench.client.clone(), tokio::runtime::Runtime::new().unwrap(), variable("SWITCH", "") == "1");
    let ((said, lost, serves), sent) = under_load(&runtime, &client, || {
        thread::sleep(Duration::from_secs(10));
        let lost = SystemTime::now();
        if !is_planned {
            bench.cluster.nodes[0].wipe().unwrap();
            drop(old);
        }
        let args: &[&str] = if is_planned { &["switch"] } else { &["promote", "--yes"] };
        let (mut command, began) = (region.command(args).stdout(Stdio::piped()).spawn().unwrap(), Instant::now());
        let new = region.client(&bench).with_timeout(Duration::from_secs(1));
        thread::scope(|scope| {
            let lines = BufReader::new(command.stdout.take().unwrap()).lines().map(Result::unwrap);
            let said =
                scope.spawn(move || Vec::from_iter(lines.inspect(|line| println!("{:6.1?} {line}", began.elapsed()))));
            while runtime
                .block_on(new.transfer_batch(&round_of_nothing(), Wait::Committed))
                .iter()
                .any(|it| matches!(it, Err(client::PayError::Unknown(_))))
            {
                assert!(
                    command.try_wait().unwrap().is_none_or(|it| it.success()) && began.elapsed() < 2 * TEST_TIMEOUT
                );
            }
            let serves = SystemTime::now();
            println!("{:6.1?} every shard has judged a payment", began.elapsed());
            assert!(command.wait().unwrap().success());
            (said.join().unwrap().join("\n"), lost, serves)
        })
    });
    let lost_from = if is_planned { SystemTime::now() } else { lost_from(&said) };
    match is_planned {
        true => println!("payments paused for {:?}", serves.duration_since(last_confirmed(&sent)).unwrap()),
        false => println!("the last {:?} may be lost", lost.duration_since(lost_from).unwrap()),
    }
    if is_planned {
        region.swap(&mut bench)
    } else {
        region.swap_and_resume(&mut bench)
    };
    assert_kept(&bench, &sent, lost_from);
}

/// Payments that every shard rejects, since their payers do not exist.
fn round_of_nothing() -> Vec<Transfer> {
    (0..PAYERS).map(|id| Transfer { from: AccountId::from(u128::from(u64::MAX - id)), ..top_up() }).collect()
}

/// Bug 2374.
#[test]
#[ignore = "long"]
fn no_switch_over_begins_while_a_machine_has_the_previous_program() {
    let (bench, _) = primary(3);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    region.nodes[2].kill();
    region.nodes[2].command.push(format!("--formats={0}-{0}", wire::Formats::OF_THIS_BUILD.oldest));
    region.nodes[2].start().unwrap();
    region.await_report(|it| it.obstacles.iter().any(|it| it.contains("lacks format")));
    assert_fails(&region.run(&["switch"]), "nothing has been changed");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "the way back is gone")]
fn known_bug_2564_a_switch_over_does_not_finish_an_upgrade() {
    let previous = format!("--formats={0}-{0}", wire::Formats::OF_THIS_BUILD.oldest);
    let mut bench = Bench::start_founded_with(1, &format!("{previous} --lease=3s"));
    protect(&archive(&bench));
    bench.pay(3);
    let mut region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    said(region.run(&["switch"]));
    region.swap(&mut bench);
    bench.pay(1);
    let format = || bench.runtime.block_on(bench.client.status(None)).unwrap().format;
    assert_eq!(bench.balance(), 4);
    assert_eq!(format(), wire::Formats::OF_THIS_BUILD.oldest, "the way back is gone");
    said(bench.run(["upgrade", "--timeout=60s"]));
    assert_eq!(format(), wire::Formats::OF_THIS_BUILD.newest);
}

/// Bug 2373. A backup is named for its cut.
#[test]
#[ignore = "long"]
fn a_promotion_names_the_roll_of_the_primarys_log_that_has_its_own_cut() {
    let (mut bench, _) = primary(1);
    let region = Region::follow(&bench, &archive(&bench), "b");
    region.await_all(&bench);
    bench.cluster.nodes[0].kill();
    let said_by_promotion = said(region.run(&["promote", "--yes", "--despite-gap"]));
    let until = said_by_promotion.split("--until ").nth(1).and_then(|rest| rest.split('`').next());
    let rolled = said(crate::backups::backups(&archive(&bench), &["roll", "--until", until.unwrap()]));
    let name = rolled.lines().last().unwrap();
    assert!(said_by_promotion.contains(&format!("from backup {name}.")), "{name} is not in: {said_by_promotion}");
}

/// Bug 2377. The cluster's time is an hour ahead of the clock of the fence's folder, and its log then stops reaching the standby.
#[test]
#[ignore = "long"]
fn the_standby_sees_its_gap_though_the_fences_clock_is_behind_the_logs_dates() {
    let (bench, _) = primary(1);
    let link = bench.dir.path().join("link");
    std::os::unix::fs::symlink(archive(&bench), &link).unwrap();
    let mut region = Region::follow(&bench, &link, "b");
    let ahead = Faults { skew_ms: 3_600_000, store_skew_ms: 3_600_000, ..Faults::default() };
    bench.cluster.nodes[0].remote().set_faults(&ahead).unwrap();
    let later = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_mins(30)).as_millis() as u64;
    region.await_report(|report| {
        bench.runtime.block_on(bench.client.open(u128::from(rand::random::<u64>()).into(), currency())).unwrap();
        report.held.is_some_and(|held| held.began.0 > later)
    });
    fs::remove_file(&link).unwrap();
    region.restart();
    bench.runtime.block_on(bench.client.open(7.into(), currency())).unwrap();
    region.await_report(|report| report.gap.is_some());
}

/// Bug 2660. The standby's machine is lost, and another of its region gets its command.
#[test]
#[ignore = "long"]
fn a_machine_whose_node_has_only_waited_can_become_the_standby() {
    let (bench, _) = primary(1);
    let places = ["copy", "successor"].map(|it| bench.dir.path().join(it));
    let mut region = Region::follow_with(&bench, &archive(&bench), "b", 2, places, &["--lease=3s"]);
    let successor = |region: &Region| {
        let report = serde_json::from_slice::<StandbyReport>(&region.run(&["status", "--json"]).stdout).ok()?;
        report.held.map(|_| report.successor)
    };
    let first = eventually(|| successor(&region).filter(|_| region.nodes[1].data.join("head").exists()));
    region.nodes.iter_mut().for_each(Process::kill);
    let follow = Vec::from_iter(region.nodes[0].command.iter().take_while(|word| *word != "--archive").cloned());
    region.nodes[1].command.splice(..2, follow);
    region.nodes[1].start().unwrap();
    eventually(|| successor(&region).filter(|&it| it != first));
}
