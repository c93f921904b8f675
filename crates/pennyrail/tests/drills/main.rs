//! Short drills on real processes, through the command line.

mod analyst;
#[path = "../common/known_bugs.rs"]
mod known_bugs;
mod one_core;
#[path = "../clients/python.rs"]
mod python;
mod restored;
#[path = "../../../ledger/tests/rules/support.rs"]
#[expect(dead_code, reason = "the ledger's own tests use the rest")]
mod shards;
mod slow_store;

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};
use server::local::{Cluster, Plan};

const PROGRAM: &str = env!("CARGO_BIN_EXE_pennyrail");
const SHORT: &str = include_str!("short.toml");

fn drill(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg("drill").args(arguments.split(' ')).current_dir(dir).env("TMPDIR", dir);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs a command that writes `report.json`, and gives that if it exits as `passes` says. A drill's own archive is a folder here.
fn report(dir: &Path, arguments: &str, passes: bool) -> Value {
    let store = if arguments.starts_with("judge") { "" } else { " --store folder" };
    report_of(dir, drill(dir, &format!("{arguments}{store}")), passes)
}

fn report_of(dir: &Path, mut command: Command, passes: bool) -> Value {
    let output = command.args(["--report", "report.json"]).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    assert_eq!(output.status.success(), passes, "{said}");
    serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).expect(&said)
}

#[test]
#[ignore = "long"]
fn a_drill_lands_its_faults_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let power_cut = "[[event]]\nat = 4\ndo = 'reboot'\non = 'all'\nwhen = 'sealed'\nfor = 1";
    fs::write(dir.path().join("short.toml"), format!("{SHORT}{power_cut}")).unwrap();
    let report = report(dir.path(), "short.toml", true);

    assert!(report["committed"].as_u64() > Some(1_000) && report["rejected"].as_u64() > Some(0), "{report}");
    assert!(report["longest_gap_ms"].as_f64() > Some(1_000.0), "the range was sealed through the power cut");
    assert!(report["majorities_lost"][0]["until"].as_f64() > Some(6.0), "{report}");
    assert_eq!((&report["shards_peak"], &report["shards_end"]), (&json!(3), &json!(2)));
    assert!(report["promises"].to_string().contains("stays_up"), "{report}");
    assert_eq!(not_exercised(&report), ["refunded_once", "frozen", "held"]);
    let in_use = report["series"].as_array().unwrap().iter().map(|second| second["nodes"].as_u64().unwrap());
    assert!(in_use.clone().all(|nodes| nodes >= 3) && report["node_seconds"] == in_use.sum::<u64>(), "{report}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2, "only the scenario and the report are left");
}

#[test]
#[ignore = "long"]
fn the_wallets_operations_keep_their_promises_through_faults_and_handoffs() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("wallet.toml"), include_str!("../../../../scenarios/wallet.toml")).unwrap();
    assert_eq!(not_exercised(&report(dir.path(), "wallet.toml", true)), [""; 0]);
}

#[test]
#[ignore = "long"]
fn the_wallets_operations_keep_their_promises_over_http_from_clients_that_gather() {
    let (dir, wallet) = (tempfile::tempdir().unwrap(), include_str!("../../../../scenarios/wallet.toml"));
    let wallet = wallet.replace("[clients]", "[clients]\ngather = true\nconnect = 'on-demand'");
    fs::write(dir.path().join("wallet.toml"), wallet).unwrap();
    assert_eq!(not_exercised(&report(dir.path(), "wallet.toml --http", true)), [""; 0]);
}

#[test]
#[ignore = "long"]
fn simultaneous_fares_never_break_a_cap_over_frames_or_http() {
    for options in ["", " --http"] {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("caps.toml"), include_str!("../../../../scenarios/fare-caps.toml")).unwrap();
        let promises = report(dir.path(), &format!("caps.toml{options}"), true)["promises"].to_string();
        assert!(
            ["capped", "conditional", "closed"].iter().all(|name| promises.contains(&format!("{name:?}"))),
            "{promises}"
        );
    }
}

#[test]
#[ignore = "long"]
fn a_commit_takes_a_round_trip_between_zones_and_an_event_can_hit_a_whole_zone() {
    let dir = tempfile::tempdir().unwrap();
    let (load, _) = SHORT.split_once("[[event]]").unwrap();
    let load = load.replace("duration = 12", "duration = 5").replace("splits = 1\nmerges = 1", "");
    let load = load.replace("nodes = 5", "nodes = 4\nzones = 3\nzone_round_trip_ms = 20");
    let load = load.replace("[clients]", "[clients]\nconnect = 'on-demand'");
    let isolate = "[[event]]\nat = 2\ndo = 'isolate'\non = 'zone:1'\nfor = 1";
    fs::write(dir.path().join("zones.toml"), load + isolate).unwrap();
    let report = report(dir.path(), "zones.toml", true);

    assert!(report["commit_ms"]["p50"].as_f64() > Some(20.0), "{report}");
    assert_eq!(report["events"][0]["detail"], "n1, n4");
}

#[test]
#[ignore = "long"]
fn a_cluster_that_has_lost_nodes_and_then_a_shard_is_judged_after_it_has_gone() {
    let temporary = tempfile::tempdir().unwrap();
    let (dir, (load, _)) = (temporary.path(), SHORT.split_once("[[event]]").unwrap());
    let load = load.replace("duration = 12", "duration = 2").replace("splits = 1\nmerges = 1", "");
    fs::write(dir.join("short.toml"), load).unwrap();
    let mut cluster = Cluster::start(&Plan { drill: true, ..Plan::new(PROGRAM, dir.join("nodes"), 7) }).unwrap();
    let voters = cluster.wait_until_serving(Duration::from_secs(30)).unwrap().remove(0).roster.voters;
    let urls: Vec<_> = cluster.nodes.iter().map(|node| node.http.as_str()).collect();
    let (scenario, token) = (format!("short.toml --nodes {}", urls.join(",")), cluster.admin.secret().clone());
    let step = |step: &str, flags: &str| {
        let mut command = drill(dir, format!("{step} {scenario} {flags}").trim());
        let output = command.env("PENNYRAIL_TOKEN", token.reveal()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(output.status.success() && said.contains("Passing over a node"), "{said}");
    };

    cluster.nodes.iter_mut().find(|node| voters.iter().all(|voter| voter.addr != node.addr)).unwrap().kill();
    step("prepare", "");
    step("play", &format!("--history 1 --start {}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4));
    let shards = cluster.wait_until_serving(Duration::from_secs(30)).unwrap();
    let has = |shard: usize, node: &wire::Addr| shards[shard].roster.voters.iter().any(|voter| voter.addr == *node);
    cluster.nodes.iter_mut().filter(|node| has(1, &node.addr) && !has(0, &node.addr)).for_each(|node| node.kill());
    step("balances", "--save balances");
    cluster.destroy().unwrap();

    let report = report(dir, "judge 1 --clock-error 0ms --balances balances", false);
    let [violation] = &report["violations"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(violation["what"].as_str().unwrap().contains("under [1*] could not be read"), "{violation}");
}

#[test]
#[ignore = "long"]
fn parts_wait_for_a_late_one_and_are_judged_though_the_first_is_killed_and_a_file_is_lost() {
    let temporary = tempfile::tempdir().unwrap();
    let (dir, (load, _)) = (temporary.path(), SHORT.split_once("[[event]]").unwrap());
    let load = load.replace("duration = 12", "duration = 8").replace("splits = 1\nmerges = 1", "");
    fs::write(dir.join("short.toml"), load).unwrap();
    let mut cluster = Cluster::start(&Plan { drill: true, ..Plan::new(PROGRAM, dir.join("nodes"), 3) }).unwrap();
    cluster.wait_until_serving(Duration::from_secs(30)).unwrap();
    let urls: Vec<_> = cluster.nodes.iter().map(|node| node.http.as_str()).collect();
    let (scenario, token) = (format!("short.toml --nodes {}", urls.join(",")), cluster.admin.secret().clone());
    let step = |step: &str, flags: &str| {
        drill(dir, format!("{step} {scenario} {flags}").trim()).env("PENNYRAIL_TOKEN", token.reveal()).spawn().unwrap()
    };
    // No test gives a node this address, so the port stays free.
    let meeting = std::net::TcpListener::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let play = |part, flags| step("play", &format!("--meet {meeting} --part {part}/3 --history {part}{flags}"));
    let written = || fs::metadata(dir.join("1")).map_or(0, |file| file.len());

    assert!(step("prepare", "").wait().unwrap().success());
    let (mut first, mut second) = (play(1, ""), play(2, ""));
    assert!(!play(3, " --seed 99").wait().unwrap().success());
    assert_eq!(written(), 0, "the load has started without the third part");
    let mut third = play(3, "");
    while written() < 20_000 {
        assert!(first.try_wait().unwrap().is_none(), "its history was not written as it was made");
        std::thread::sleep(Duration::from_millis(20));
    }
    first.kill().unwrap();
    assert_eq!([&mut first, &mut second, &mut third].map(|it| it.wait().unwrap().success()), [false, true, true]);
    assert!(step("balances", "--save balances").wait().unwrap().success());
    cluster.destroy().unwrap();

    for (files, unfinished) in [("1 2 3", &["part 1"][..]), ("1 3", &["part 1", "part 2"])] {
        let report = report(dir, &format!("judge {files} --clock-error 0ms --balances balances"), false);
        let violations = report["violations"].as_array().unwrap();
        assert!(violations.iter().all(|it| it["promise"] == "tidy"), "{violations:?}");
        let unmet = report["expectations_unmet"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        assert_eq!(Vec::from_iter(unmet.filter_map(|it| Some(it.split_once(" did not finish")?.0))), unfinished);
        assert!(report["committed"].as_u64() > Some(100) && report["unanswered"].as_u64() > Some(0), "{report}");
    }
}

fn not_exercised(report: &Value) -> Vec<&str> {
    let promises = report["promises"].as_array().unwrap().iter();
    promises.filter(|it| it["exercised"] != true).map(|it| it["promise"].as_str().unwrap()).collect()
}

#[test]
#[ignore = "long"]
fn backups_that_meet_a_seal_a_merge_and_dead_nodes_are_complete_and_sound() {
    let dir = tempfile::tempdir().unwrap();
    let backups = "[[event]]\nat = 1\nevery = 1\nuntil = 8\ndo = 'backup'\non = 'all'\n";
    let kill = "[[event]]\nat = 7\ndo = 'kill'\non = 'leader:1'\nfor = 1";
    fs::write(dir.path().join("short.toml"), format!("{SHORT}{backups}{kill}")).unwrap();
    let report = report(dir.path(), "short.toml --keep nodes", true);
    assert_eq!(report["backups"].as_array().unwrap().len(), 8);
    for backup in report["backups"].as_array().unwrap() {
        let mut check = Command::new(PROGRAM);
        check.args(["backups", "check", backup["name"].as_str().unwrap(), "--from", "nodes/archive"]);
        let output = check.current_dir(dir.path()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
#[ignore = "long"]
fn a_drill_holds_over_tls_through_a_power_cut() {
    let dir = tempfile::tempdir().unwrap();
    let power_cut = "[[event]]\nat = 4\ndo = 'reboot'\non = 'all'\nfor = 1";
    fs::write(dir.path().join("short.toml"), format!("{SHORT}{power_cut}")).unwrap();
    assert!(report(dir.path(), "short.toml --tls --keep nodes", true)["committed"].as_u64() > Some(1_000));
    assert!(dir.path().join("nodes/credentials/node/node.pem").exists());
}

#[test]
#[ignore = "long"]
fn a_drill_holds_over_http_through_a_power_cut_in_a_handoff() {
    for flags in ["--http", "--http --tls"] {
        let dir = tempfile::tempdir().unwrap();
        let power_cut = "[[event]]\nat = 4\ndo = 'reboot'\non = 'all'\nwhen = 'sealed'\nfor = 1";
        fs::write(dir.path().join("short.toml"), format!("{SHORT}{power_cut}")).unwrap();
        let report = report(dir.path(), &format!("short.toml {flags}"), true);
        assert!(report["committed"].as_u64() > Some(1_000) && report["rejected"].as_u64() > Some(0), "{report}");
        assert!(report["http"] == true && report["unanswered"] == 0, "{report}");
    }
}

#[test]
#[ignore = "long"]
fn a_stutter_delays_payments_for_as_long_as_it_lasts() {
    let dir = tempfile::tempdir().unwrap();
    let (load, _) = SHORT.split_once("[[event]]").unwrap();
    let load = load.replace("duration = 12", "duration = 6").replace("splits = 1\nmerges = 1", "");
    let stutter = "[[event]]\nat = 1\ndo = 'stutter'\non = 'all'\nshare = 0.8\nfor = 2";
    fs::write(dir.path().join("stutter.toml"), format!("{load}{stutter}")).unwrap();
    let report = report(dir.path(), "stutter.toml", true);

    // Half of all payments arrive with over 30 ms of a stop still to come.
    let median = |second: usize| report["series"][second]["fresh_ms"]["p50"].as_f64().unwrap();
    assert!(median(2) > 25.0 && median(5) < median(2), "{}", report["series"]);
    assert!(report["series"][2]["committed"].as_u64() > Some(0), "the nodes ran between their stops");
    assert_eq!(report["majorities_lost"], json!([]), "a stutter excuses no stall");
}

#[test]
#[ignore = "long"]
fn a_leader_that_stalls_or_loses_packets_is_named_and_gives_up_its_lead_within_3_s() {
    for (fault, share) in [("stutter", 0.8), ("lossy", 0.1)] {
        let dir = tempfile::tempdir().unwrap();
        let (load, _) = SHORT.split_once("[[event]]").unwrap();
        let load = load.replace("duration = 12", "duration = 7").replace("splits = 1\nmerges = 1", "slow_nodes = 1");
        let event = format!("[[event]]\nat = 2\ndo = '{fault}'\non = 'leader:0'\nshare = {share}");
        fs::write(dir.path().join("slow.toml"), format!("{load}{event}")).unwrap();
        let report = report(dir.path(), "slow.toml", true);

        let (event, slow) = (&report["events"][0], &report["slow_nodes"][0]);
        assert_eq!(slow["node"], event["detail"]);
        assert!(slow["leads_gone"].as_f64().unwrap() < event["fired"].as_f64().unwrap() + 3.0, "{fault}: {slow}");
    }
}

#[test]
fn a_missed_event_or_an_unmet_expectation_fails_the_drill() {
    let dir = tempfile::tempdir().unwrap();
    let idle = SHORT.replace("duration = 12", "duration = 2").replace("shard:0\"", "shard:1\"");
    fs::write(dir.path().join("idle.toml"), idle).unwrap();
    let report = report(dir.path(), "idle.toml", false);

    let missed: Vec<_> = report["events_missed"].as_array().unwrap().iter().map(|it| &it["event"]).collect();
    assert_eq!(missed, ["isolate leader:0 when sealed", "merge shard:01"]);
    assert_eq!((&report["expectations_unmet"], &report["violations"]), (&json!(["0 merges of 1"]), &json!([])));
}

#[test]
#[ignore = "long"]
fn a_drill_ends_when_a_shard_is_gone_for_good_and_calls_no_money_lost() {
    let dir = tempfile::tempdir().unwrap();
    let (load, _) = SHORT.split_once("[[event]]").unwrap();
    let load = load.replace("duration = 12", "duration = 4").replace("splits = 1\nmerges = 1", "");
    let scenario = load.replace("nodes = 5", "nodes = 6") + "[[event]]\nat = 2\ndo = 'kill'\non = 'followers:1'";
    fs::write(dir.path().join("gone.toml"), scenario).unwrap();
    let report = report(dir.path(), "gone.toml", false);

    assert!(report["violations"][0]["what"].as_str().unwrap().contains("could not be read"), "{report}");
    let promises = report["promises"].as_array().unwrap().iter();
    assert_eq!(promises.clone().find(|it| it["promise"] == "conserved").unwrap()["exercised"], false);
    let broken = Vec::from_iter(promises.filter(|it| it["held"] != true).map(|it| it["promise"].as_str().unwrap()));
    assert!(broken.iter().all(|promise| ["answered", "progress", "tidy"].contains(promise)), "{broken:?}");
}

#[test]
#[ignore = "long"]
fn a_failover_of_over_a_second_fails_a_drill_that_expects_better() {
    let dir = tempfile::tempdir().unwrap();
    let (load, _) = SHORT.split_once("[[event]]").unwrap();
    let load = load.replace("duration = 12", "duration = 5").replace("splits = 1\nmerges = 1", "failover = true");
    fs::write(dir.path().join("late.toml"), load + "[[event]]\nat = 1\ndo = 'pause'\non = 'all'\nfor = 1.5").unwrap();
    let unmet = report(dir.path(), "late.toml", false)["expectations_unmet"].to_string();
    assert!(unmet.contains("kept a payment waiting"), "{unmet}");
}

#[test]
fn more_clients_than_a_node_can_hold_are_refused_with_what_to_do() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("crowd.toml"), SHORT.replace("count = 20\n", "count = 700\n")).unwrap();
    let script = "ulimit -n 1024; exec \"$0\" drill crowd.toml";
    let output = Command::new("sh").args(["-c", script, PROGRAM]).current_dir(dir.path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("561 clients, not 700; raise `ulimit -Hn`"), "{said}");
}

#[test]
#[ignore = "long"]
fn two_parts_drive_a_secured_cluster_and_are_judged_together() {
    let temporary = tempfile::tempdir().unwrap();
    let dir = temporary.path();
    fs::write(dir.join("short.toml"), SHORT.replace("duration = 12", "duration = 7")).unwrap();
    let plan = Plan { drill: true, tls: true, ..Plan::new(PROGRAM, dir.join("nodes"), 4) };
    let mut cluster = Cluster::start(&plan).unwrap();
    cluster.wait_until_serving(Duration::from_secs(30)).unwrap();
    let urls: Vec<_> = cluster.nodes.iter().map(|node| node.http.as_str()).collect();
    let scenario = format!("short.toml --nodes {}", urls.join(","));

    let secret = std::fs::read_to_string(cluster.authority.node().join("secret")).unwrap();
    let (token, ca) = (secret.trim(), cluster.authority.ca());
    let drill = |dir, arguments: &str| {
        let mut command = drill(dir, arguments);
        command.env("PENNYRAIL_TOKEN", token).env("PENNYRAIL_CA", &ca);
        command
    };

    let prepare = || drill(dir, &format!("prepare {scenario}")).output().unwrap();
    let prepared = prepare();
    assert!(prepared.status.success(), "{}", String::from_utf8_lossy(&prepared.stderr));
    assert!(String::from_utf8_lossy(&prepare().stderr).contains("give another --seed"));
    assert!(drill(dir, &format!("balances {scenario} --save early")).output().unwrap().status.success());
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    let play = |part| drill(dir, &format!("play {scenario} --start {start} --part {part}/2 --history {part}")).spawn();
    for part in [1, 2].map(play) {
        let output = part.unwrap().wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    let alone = drill(dir, "judge 1 --clock-error 5ms").output().unwrap();
    assert!(!alone.status.success() && String::from_utf8_lossy(&alone.stdout).contains("part 2 did not finish"));
    let report = report_of(dir, drill(dir, "judge 1 2 --clock-error 5ms"), true);
    assert!((2_500..3_100).contains(&report["offered"].as_u64().unwrap()), "{report}");
    assert!(!report["promises"].to_string().contains("stays_up"), "it did not watch the processes");

    let saved = drill(dir, &format!("balances {scenario} --save balances")).output().unwrap();
    assert!(saved.status.success(), "{}", String::from_utf8_lossy(&saved.stderr));
    cluster.destroy().unwrap();
    let later = self::report(dir, "judge 1 2 --clock-error 5ms --balances balances", true);
    assert_eq!(later["promises"], report["promises"]);
    let early = self::drill(dir, "judge 1 2 --clock-error 5ms --balances early").output().unwrap();
    assert!(String::from_utf8_lossy(&early.stderr).contains("before the load had ended"));
}

#[test]
#[ignore = "long"]
fn a_benchmark_passes_its_own_checks_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let arguments = "bench --shards 2 --accounts 2000 --clients 4 --batch 50 --duration 1s".split(' ');
    let output = Command::new(PROGRAM).args(arguments).env("TMPDIR", dir.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let figures = String::from_utf8(output.stdout).unwrap();
    let transfers: u32 = figures.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert!(transfers >= 200, "{figures}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

/// Promise 31 allows 2 s, and a caller may then be in a pause of 1.5 s.
#[test]
#[ignore = "needs 32 idle cores"]
#[should_panic(expected = "a payment waited")]
fn by_hand_known_bug_352_no_payment_waits_long_after_a_zones_loss_at_the_peak() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("zone-out.toml"), include_str!("../../../../scenarios/zone-out.toml")).unwrap();
    let report = report(dir.path(), "zone-out.toml --tls --http --client-cores 22-31", true);
    assert!(report["longest_wait_ms"].as_f64() < Some(3500.0), "a payment waited {} ms", report["longest_wait_ms"]);
}

/// It has shown where the callers and the nodes share four cores, in the outage's first second and at its end.
#[test]
#[ignore = "takes two minutes, and fills four cores"]
fn by_hand_known_bug_1060_no_call_waits_for_the_start_or_the_end_of_another_shards_outage() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("dead.toml"), include_str!("../../../../scenarios/two-dead-shards.toml")).unwrap();
    let report = slow_store::assert_safe(dir.path(), "dead.toml --scale 0.17 --store folder");
    // The known issues give 11 s for this bug.
    slow_store::allow_lateness(&report, 11_000.0);
}
