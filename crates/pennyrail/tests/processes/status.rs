//! `pennyrail status` and the metrics, on clusters that really are ill.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use client::{Wait, new_transfer_id};
use ledger::{AccountId, Prefix, Transfer};
use serde_json::{Value, json};
use server::{
    drill::{Faults, Nodes},
    local::Plan,
};
use wire::{AdminOp, Answer, Failpoint, Op, Stage};

use crate::harness::{Bench, PROGRAM, Running, TEST_TIMEOUT, currency, eventually, run, top_up};

pub const ALERTS: &str = include_str!("../../../../docs/guides/alerts.yml");

/// The last node is the one that these tests keep up. In most of them no majority is left that could check a token.
fn status(bench: &Bench, flags: &[&str]) -> (bool, String) {
    let node = bench.cluster.nodes.last().unwrap().addr.as_str();
    let output = bench.run_as_nodes(["status", "--node", node].iter().chain(flags));
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// Waits until exactly these things need attention.
#[track_caller]
pub fn expect(bench: &Bench, codes: &[&str]) -> Value {
    eventually(|| {
        let (succeeded, text) = status(bench, &["--json"]);
        let status: Value = serde_json::from_str(&text).unwrap();
        let findings = status["findings"].as_array()?.iter().filter(|finding| finding["severity"] != "ok");
        let found: Vec<_> = findings.map(|finding| finding["code"].as_str().unwrap()).collect();
        println!("{found:?}");
        assert_eq!(succeeded, found.is_empty());
        (found == codes).then(|| status.clone())
    })
}

fn get(bench: &Bench, node: usize, path: &str) -> String {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = format!("{}{path}", bench.cluster.nodes[node].http);
    let bearer = format!("Bearer {}", bench.nodes_secret().secret().reveal());
    agent.get(url).header("Authorization", bearer).call().unwrap().body_mut().read_to_string().unwrap()
}

/// The sum, over the whole cluster, of the series that start so.
pub fn total(bench: &Bench, series: &str) -> f64 {
    let pages: String = (0..bench.cluster.nodes.len()).map(|node| get(bench, node, "/metrics")).collect();
    let lines = pages.lines().filter(|line| line.starts_with(&format!("pennyrail_{series}")));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn set_holds(bench: &Bench, holds: &[Failpoint]) {
    bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(holds).unwrap());
}

#[test]
#[ignore = "long"]
fn it_names_dead_nodes_and_tells_a_lost_copy_from_a_lost_majority() {
    let mut bench = Bench::start(3);
    assert_eq!(expect(&bench, &[])["accounts"], 2);
    bench.cluster.nodes[0].kill();
    let ill = expect(&bench, &["node_dead", "short_of_replicas"]);
    assert_eq!((&ill["health"], &ill["shards"][0]["missing"]), (&json!("warning"), &json!(["n1"])));
    assert!(ill["findings"][1]["advice"].as_str().unwrap().contains("Bring back n1, or add a machine"));

    bench.cluster.nodes[1].kill();
    expect(&bench, &["no_majority", "node_dead"]);
    let (_, text) = status(&bench, &[]);
    assert!(
        text.contains("1 of 3 up") && text.contains("No answer from n1 and n2") && text.contains("back n1 and n2"),
        "{text}"
    );
    let by_http: Value = serde_json::from_str(&get(&bench, 2, "/v1/status")).unwrap();
    assert_eq!(by_http["health"], "critical");

    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    expect(&bench, &[]);
}

#[test]
fn it_does_not_ask_for_nodes_that_are_back_without_their_disks() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[0].wipe().and_then(|()| bench.cluster.nodes[0].start()).unwrap();
    let advice = || expect(&bench, &["no_majority", "node_dead"])["findings"][0]["advice"].to_string();
    eventually(|| advice().contains("Bring back n2,").then_some(()));

    bench.cluster.nodes[1].wipe().and_then(|()| bench.cluster.nodes[1].start()).unwrap();
    let lost = expect(&bench, &["disks_lost"]);
    assert_eq!((&lost["health"], &lost["shards"][0]["wiped"]), (&json!("critical"), &json!(["n1", "n2"])));
}

#[test]
#[ignore = "long"]
fn it_names_a_wrong_clock_and_sees_them_all_step_at_once() {
    let bench = Bench::start(3);
    let skew = |node: usize, skew_ms| {
        bench.cluster.nodes[node].remote().set_faults(&Faults { skew_ms, ..Faults::default() }).unwrap()
    };
    // A node trusts a time once it has held still for 3 seconds.
    std::thread::sleep(Duration::from_secs(5));
    skew(0, -3_600_500);
    let wrong = expect(&bench, &["clock_wrong"]);
    assert!(wrong["findings"][0]["summary"].as_str().unwrap().contains("on n1 is up to 3600 s behind"), "{wrong}");

    (0..3).for_each(|node| skew(node, 365 * 86_400_000));
    eventually(|| status(&bench, &[]).1.contains("The clock on n1, n2 and n3 is").then_some(()));
    (0..3).for_each(|node| skew(node, 0));
    expect(&bench, &[]);
}

#[test]
fn it_sees_a_copy_that_is_up_but_cut_off() {
    let bench = Bench::start(3);
    bench.cluster.nodes[0].remote().set_faults(&Faults { mute_to: Nodes::All, ..Faults::default() }).unwrap();
    assert_eq!(expect(&bench, &["short_of_replicas"])["shards"][0]["missing"], json!(["n1"]));
    eventually(|| (total(&bench, "shard_missing_voters") == 1.0).then_some(()));
}

/// Whoever restarts the nodes in turn goes on to the next as soon as all is well.
#[test]
#[ignore = "long"]
fn all_is_not_well_while_a_copy_answers_but_is_far_behind() {
    let mut bench = Bench::start(3);
    let follower = (bench.leader() + 1) % 3;
    let set = |faults| bench.cluster.nodes[follower].remote().set_faults(&faults).unwrap();
    set(Faults { hold_replication: true, ..Faults::default() });
    (0..600).for_each(|_| bench.pay(1));
    assert_eq!(expect(&bench, &["short_of_replicas"])["shards"][0]["missing"], json!([format!("n{}", follower + 1)]));
    set(Faults::default());
    expect(&bench, &[]);
}

#[test]
#[ignore = "long"]
fn it_asks_for_trust_after_a_power_cut_and_trust_helps() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    let stranded = expect(&bench, &["needs_trust", "node_dead"]);
    assert!(stranded["findings"][0]["advice"].as_str().unwrap().contains("`pennyrail trust`"));
    eventually(|| {
        bench.trust(&["--lost=n1"]);
        bench.is_readable().then_some(())
    });
    expect(&bench, &["node_dead", "short_of_replicas"]);
}

#[test]
fn no_keys_count_as_served_while_their_leader_waits_for_the_archive() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    let (archive, away) = (bench.dir.path().join("archive"), bench.dir.path().join("away"));
    std::fs::rename(&archive, &away).unwrap();
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    let leads = |status: &wire::NodeStatus| status.replicas.iter().any(|replica| replica.role == wire::Role::Leader);
    eventually(|| bench.cluster.statuses().iter().any(leads).then_some(()));
    assert_eq!(total(&bench, "served_keys_ratio"), 0.0);
    std::fs::rename(&away, &archive).unwrap();
    eventually(|| (total(&bench, "served_keys_ratio") == 1.0).then_some(()));
}

#[test]
#[ignore = "long"]
fn it_names_a_log_that_ended_in_a_broken_record_which_only_the_stronger_word_trusts() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    // A stray byte stands for a torn write, so that nothing is really lost.
    let files = fs::read_dir(&bench.cluster.nodes[1].data).unwrap().map(|file| file.unwrap().path());
    let segments = files.filter(|path| path.file_name().unwrap().to_string_lossy().starts_with("log-"));
    for segment in segments {
        let mut bytes = fs::read(&segment).unwrap();
        bytes.push(1);
        fs::write(segment, bytes).unwrap();
    }
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    let stranded = expect(&bench, &["needs_trust", "node_dead"]);
    let advice = stranded["findings"][0]["advice"].as_str().unwrap();
    assert!(advice.contains("passes over n2,") && advice.contains("`pennyrail trust --broken-logs`"), "{advice}");

    assert!(bench.trust(&["--lost=n1"]).status.success());
    assert!(!bench.is_readable());
    eventually(|| {
        bench.trust(&["--lost=n1", "--broken-logs"]);
        bench.is_readable().then_some(())
    });
}

#[test]
#[ignore = "long"]
fn it_does_not_ask_for_trust_that_would_pass_over_a_known_old_copy() {
    let mut bench = Bench::start(3);
    let cut_the_power = |bench: &mut Bench| {
        bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
        bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    };
    cut_the_power(&mut bench);
    let (data, old) = (bench.cluster.nodes[1].data.clone(), bench.cluster.nodes[1].data.with_extension("old"));
    assert!(Command::new("cp").arg("-a").arg(&data).arg(&old).status().unwrap().success());
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    bench.pay(1);

    cut_the_power(&mut bench);
    bench.cluster.nodes[1].wipe().unwrap();
    fs::rename(old, data).unwrap();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    expect(&bench, &["no_majority", "node_dead"]);
    bench.cluster.nodes[0].start().unwrap();
    assert_eq!(eventually(|| bench.is_readable().then(|| bench.balance())), 1);
}

#[test]
#[ignore = "long"]
fn it_says_that_trust_takes_a_replacement_alone_whose_node_lost_power_before_the_repair_was_over() {
    let mut bench = Bench::start(3);
    let replicas_at =
        |bench: &Bench, node: usize| eventually(|| bench.cluster.nodes[node].remote().status().ok()).replicas;
    // The node must be killed within a few milliseconds of the promotion, which may take several tries.
    loop {
        let before = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap()[0].roster.version;
        bench.cluster.nodes[1].kill();
        bench.cluster.nodes[1].lose_power().unwrap();
        bench.cluster.nodes[1].start().unwrap();
        let (deadline, promotion) = (Instant::now() + TEST_TIMEOUT, before + 2);
        while replicas_at(&bench, 1).iter().all(|it| it.roster.version < promotion) {
            assert!(Instant::now() < deadline, "the replica was not replaced");
        }
        bench.cluster.nodes[1].kill();
        eventually(|| replicas_at(&bench, 2).iter().any(|it| it.roster.version >= promotion + 2).then_some(()));
        bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
        bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
        bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
        let twins = replicas_at(&bench, 1);
        if twins.len() == 2 && twins.iter().all(|it| it.roster.version <= promotion) {
            break;
        }
        bench.cluster.nodes[0].start().unwrap();
        eventually(|| bench.is_readable().then_some(()));
    }
    eventually(|| status(&bench, &["--json"]).1.contains("on n2 `trust` takes only the replacement").then_some(()));
    eventually(|| {
        bench.trust(&["--lost=n1", "--broken-logs"]);
        bench.is_readable().then_some(())
    });
}

/// Copies the folder of an idle node, and then moves a replica there. Gives that node, and the copy.
fn with_a_copy_from_before_a_replica() -> (Bench, usize, PathBuf) {
    let mut bench = Bench::start(4);
    let nodes = expect(&bench, &[])["nodes"].as_array().unwrap().clone();
    let idle = nodes.iter().position(|node| node["state"] == "idle").unwrap();
    let node = &mut bench.cluster.nodes[idle];
    let (addr, old) = (node.addr.clone(), node.data.with_extension("old"));
    node.kill();
    assert!(Command::new("cp").arg("-a").arg(&node.data).arg(&old).status().unwrap().success());
    node.start().unwrap();
    let drained = format!("n{}", (idle + 1) % 4 + 1);
    eventually(|| bench.run(["drain", &drained]).status.success().then_some(()));
    let has_moved =
        |it: &wire::ReplicaStatus| !it.roster.is_changing() && it.roster.voters.iter().any(|it| it.addr == addr);
    eventually(|| {
        let replicas = Vec::from_iter(bench.cluster.statuses().into_iter().flat_map(|node| node.replicas));
        (replicas.len() == 3 && replicas.iter().all(has_moved)).then_some(())
    });
    (bench, idle, old)
}

#[test]
#[ignore = "long"]
fn it_names_the_old_folder_that_lacks_a_member_of_the_crew_and_trust_frees_the_shard() {
    let (mut bench, member, old) = with_a_copy_from_before_a_replica();
    let out = (member + 2) % 4;
    bench.cluster.nodes[out].kill();
    let record = format!(r#"nodes="{}""#, bench.cluster.nodes[out].name);
    let is_record = |line: &str| line.contains("recorded_out") && line.contains(&record);
    let logs = || (1..=4).flat_map(|n| fs::read_to_string(bench.dir.path().join(format!("n{n}.log"))));
    eventually(|| logs().any(|log| log.lines().any(is_record)).then_some(()));
    bench.pay(5);

    let node = &mut bench.cluster.nodes[member];
    node.lose_power().and_then(|()| node.wipe()).unwrap();
    fs::rename(old, &node.data).unwrap();
    let advice = format!("The folder of {} is an old copy", node.name);
    [member, out].into_iter().for_each(|node| bench.cluster.nodes[node].start().unwrap());
    eventually(|| status(&bench, &[]).1.contains(&advice).then_some(()));
    assert!(!bench.is_readable());
    let trust = bench.trust(&[]);
    assert!(trust.status.success(), "{trust:?}");
    assert_eq!(bench.balance(), 5);
    assert_eq!(bench.cluster.nodes[member].died(), None);
}

#[test]
#[ignore = "long"]
fn it_asks_for_trust_when_a_folder_is_older_than_its_replica_which_is_not_made_again() {
    let (mut bench, idle, old) = with_a_copy_from_before_a_replica();
    let addr = bench.cluster.nodes[idle].addr.clone();
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes[idle].wipe().unwrap();
    fs::rename(old, &bench.cluster.nodes[idle].data).unwrap();
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    // The others invite it with each campaign, of which there are several in this time.
    std::thread::sleep(std::time::Duration::from_secs(2));
    eventually(|| status(&bench, &[]).1.contains("`pennyrail trust`").then_some(()));
    assert!(bench.cluster.statuses().iter().all(|node| node.addr != addr || node.replicas.is_empty()));
    eventually(|| {
        bench.trust(&[]);
        bench.is_readable().then_some(())
    });
}

/// Founds a cluster of three, whose founder reboots before any other node has started.
fn reboot_a_founder(has_had_joiner: bool) -> (Bench, Running) {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.wipe().unwrap();
    let (addr, data) = (node.addr.to_string(), node.data.to_str().unwrap().to_owned());
    let http = node.http.trim_start_matches("http://").to_owned();
    let archive = bench.dir.path().join("archive").to_str().unwrap().to_owned();
    fs::remove_dir_all(&archive).unwrap();
    assert!(run(["init", "--data", &data, "--listen", &addr, "--archive", &archive]).status.success());
    node.lose_power().unwrap();
    if has_had_joiner {
        fs::write(format!("{archive}/leases/joined"), "").unwrap();
    }
    let command = ["node", "--data", &data, "--listen", &addr, "--http", &http, "--archive", &archive];
    (bench, Running::spawn(Command::new(PROGRAM).args(command).stderr(Stdio::null())))
}

#[test]
fn a_founder_that_has_rebooted_before_others_joined_needs_no_trust() {
    let (bench, _founder) = reboot_a_founder(false);
    expect(&bench, &["too_few_nodes"]);
}

/// Bug 2540. Two machines have booted one image of the founder's folder, and have both found the founding unclaimed. The other is joined first.
#[test]
fn nor_does_a_founder_grow_once_another_boot_of_its_folder_has() {
    let (bench, _founder) = reboot_a_founder(false);
    expect(&bench, &["too_few_nodes"]);
    let (archive, data) = (bench.dir.path().join("archive"), bench.dir.path().join("joiner"));
    fs::write(archive.join("leases/joined"), "0123456789abcdef\n").unwrap();
    let (port, _reservation) = server::local::reserve_any(2).unwrap();
    let [addr, http] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
    let mut joiner = Command::new(PROGRAM);
    joiner.args([
        "node",
        "--machine",
        "other",
        "--listen",
        &addr,
        "--http",
        &http,
        "--join",
        bench.cluster.nodes[0].addr.as_str(),
    ]);
    let _joiner = Running::spawn(joiner.arg("--data").arg(data).arg("--archive").arg(archive).stderr(Stdio::null()));
    let founder = eventually(|| {
        let status =
            server::local::ask(&bench.cluster.nodes[0].addr, &bench.nodes_secret(), Op::Admin(AdminOp::Status));
        let Ok(Answer::Status(mut status)) = status else { return None };
        status.replicas.pop().filter(|it| !it.vouched || it.roster.members().count() > 1)
    });
    assert_eq!(founder.roster.members().count(), 1, "both boots have taken in other nodes");
}

#[test]
fn it_asks_for_trust_when_a_founder_is_alone_though_another_node_may_have_joined() {
    let joined = |nodes| Bench::start(nodes).dir.path().join("archive/leases/joined").exists();
    assert_eq!([1, 2].map(joined), [false, true]);
    let (bench, _founder) = reboot_a_founder(true);
    expect(&bench, &["needs_trust"]);
    eventually(|| String::from_utf8(bench.run(["trust"]).stdout).ok().filter(|said| said.contains("1 replica may")));
    expect(&bench, &["too_few_nodes"]);
}

#[test]
fn a_node_that_holds_nothing_may_be_switched_off() {
    let mut bench = Bench::start(4);
    let nodes = expect(&bench, &[])["nodes"].as_array().unwrap().clone();
    let idle = nodes.iter().position(|node| node["state"] == "idle").unwrap();
    assert!(status(&bench, &[]).1.contains(&format!("Nothing is kept on n{}", idle + 1)));
    bench.cluster.nodes.swap(0, idle);
    bench.cluster.nodes[0].kill();
    assert!(expect(&bench, &[])["findings"].to_string().contains("node_off"));
}

#[test]
fn a_node_that_has_left_is_not_called_usable() {
    let bench = Bench::start(4);
    assert!(bench.cluster.nodes[3].leave_command().status().unwrap().success());
    let text = eventually(|| Some(status(&bench, &[]).1).filter(|text| text.contains("leave --undo")));
    assert!(!text.contains("repairs can use"), "{text}");
}

#[test]
fn a_first_node_says_what_it_waits_for() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    node.wipe().unwrap();
    let (addr, data) = (node.addr.to_string(), node.data.to_str().unwrap().to_owned());
    let http = node.http.trim_start_matches("http://").to_owned();
    let command = ["node", "--data", &data, "--listen", &addr, "--http", &http, "--join", "127.0.0.1:1"];
    let start = || Running::spawn(Command::new(PROGRAM).args(command).stderr(Stdio::null()));

    let unjoined = start();
    expect(&bench, &["not_joined"]);
    drop(unjoined);
    bench.cluster.nodes[0].wipe().unwrap();
    assert!(run(["init", "--data", &data, "--listen", &addr]).status.success());
    let _founder = start();
    expect(&bench, &["too_few_nodes"]);
}

#[test]
#[ignore = "long"]
fn it_sees_a_stuck_seal_and_the_receipts_behind_it_and_then_the_gap() {
    let mut bench = Bench::start(3);
    let upper: Prefix = "1".parse().unwrap();
    let [payer, payee] = [false, true]
        .map(|is_upper| (1..).map(AccountId::from).find(|id| upper.contains(id.key()) == is_upper).unwrap());
    let pay = |from, to, amount: u64| Transfer { id: new_transfer_id(), from, to, amount: amount.try_into().unwrap() };
    let client = &bench.client;
    bench.runtime.block_on(async {
        client.open(payer, currency()).await.unwrap();
        client.open(payee, currency()).await.unwrap();
        client.transfer(pay(AccountId::reserve(currency()), payer, 5_000), Wait::Settled).await.unwrap();
    });
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();

    set_holds(&bench, &[Failpoint { prefix: upper, stage: Stage::Sealed }]);
    eventually(|| bench.runtime.block_on(bench.client.merge(upper)).ok());
    let stuck = expect(&bench, &["handoff_stuck"]);
    assert_eq!((&stuck["health"], &stuck["shards"][1]["state"]), (&json!("critical"), &json!("sealed")));
    assert_eq!(stuck["accounts"], 4, "the staged copy is not counted");
    eventually(|| (total(&bench, "served_keys_ratio") == 0.5).then_some(()));
    assert!(total(&bench, "shard_handoff_age_seconds") > 2.0);

    let transfers: Vec<_> = (0..2_000).map(|_| pay(payer, payee, 1)).collect();
    let outcomes = bench.runtime.block_on(bench.client.transfer_batch(&transfers, Wait::Committed));
    assert!(outcomes.iter().all(Result::is_ok));
    assert_eq!(expect(&bench, &["handoff_stuck", "receipts_piling_up"])["receipts"], 2_000);

    set_holds(&bench, &[]);
    bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    let merge = &expect(&bench, &[])["handoffs"][0];
    assert_eq!([&merge["kind"], &merge["stage"], &merge["reason"]], ["merge", "released", "an operator asked"]);
    assert!(merge["gap_ms"].as_f64().unwrap() > 2_000.0);
    assert_eq!(["split", "merged"].map(|end| total(&bench, &format!("handoffs_total{{outcome=\"{end}\""))), [1.0; 2]);
    assert!(total(&bench, "handoff_gap_seconds_sum") > 2.0);
}

#[test]
fn it_says_how_much_of_the_budget_an_outage_of_the_archive_has_spent() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    node.command.extend(["--archive-budget".into(), "1000".into()]);
    node.start().unwrap();
    let faults = Faults { without_archive: true, ..Faults::default() };
    eventually(|| node.remote().set_faults(&faults).ok());

    bench.pay(200);
    assert_eq!(expect(&bench, &["archive_down"])["health"], "warning");
    assert_eq!(total(&bench, "archive_up"), 0.0);
    bench.pay(400);
    assert!(bench.pay_within(1, Duration::from_secs(1))[0].is_err());
    let full = &expect(&bench, &["archive_down"])["findings"][0];
    assert!(full["severity"] == "critical" && full["summary"].as_str().unwrap().contains("budget of 1000"), "{full}");
    assert!(total(&bench, "refusals_total{reason=\"archive_behind\"") >= 1.0);

    bench.cluster.nodes[0].remote().set_faults(&Faults::default()).unwrap();
    expect(&bench, &[]);
}

#[test]
#[ignore = "long"]
fn it_names_an_archive_file_that_is_missing_or_misnamed_until_it_is_restored() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    node.command.extend(["--retry-window".into(), "60ms".into()]);
    node.start().unwrap();
    let history =
        Path::new(node.command.iter().skip_while(|word| *word != "--archive").nth(1).unwrap()).join("history");
    let files = || -> BTreeSet<PathBuf> {
        let folders = fs::read_dir(&history).into_iter().flatten();
        folders.flat_map(|folder| fs::read_dir(folder.unwrap().path()).unwrap()).map(|it| it.unwrap().path()).collect()
    };
    let pay = |transfer| {
        bench.runtime.block_on(bench.client.with_timeout(Duration::from_secs(2)).transfer(transfer, Wait::Committed))
    };
    let pay_and_forget = |transfer| {
        let before = files();
        eventually(|| pay(transfer).ok());
        eventually(|| bench.cluster.statuses()[0].replicas.iter().all(|replica| replica.records == 0).then_some(()));
        files().difference(&before).cloned().collect::<Vec<_>>()
    };
    let (other, transfer) = (pay_and_forget(top_up()).remove(0), top_up());
    let newest = pay_and_forget(transfer);
    let contents = Vec::from_iter(newest.iter().map(|file| fs::read(file).unwrap()));

    newest.iter().for_each(|file| fs::remove_file(file).unwrap());
    assert!(pay(transfer).is_err());
    let summary = expect(&bench, &["archive_file_lost"])["findings"][0]["summary"].to_string();
    assert!(newest.iter().any(|file| summary.contains(file.file_stem().unwrap().to_str().unwrap())), "{summary}");

    newest.iter().for_each(|file| _ = fs::copy(&other, file).unwrap());
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(total(&bench, "archive_lost_files"), 1.0, "another file's contents are no restore");

    newest.iter().zip(contents).for_each(|(file, contents)| fs::write(file, contents).unwrap());
    expect(&bench, &[]);
    assert!(eventually(|| pay(transfer).ok()).replayed);
}

#[test]
fn a_node_whose_http_thread_is_full_is_shown_as_busy() {
    let mut bench = Bench::start(1);
    bench.restart_with_one_thread_for_callers();

    // A batch whose last transfer is malformed is all parsing, and never reaches the ledger.
    let transfer = json!({"id": new_transfer_id().to_string(), "from": "1", "to": "2", "amount": 1});
    let batch =
        json!({"transfers": Vec::from_iter((0..1000).map(|i| if i < 999 { transfer.clone() } else { json!({}) }))});
    let (batch, is_over) = (batch.to_string(), AtomicBool::new(false));
    let status = std::thread::scope(|scope| {
        for mut web in (0..16).map(|_| bench.web(0, &bench.cluster.admin)) {
            let (batch, is_over, began) = (&batch, &is_over, Instant::now());
            scope.spawn(move || {
                while !is_over.load(Relaxed) && began.elapsed() < TEST_TIMEOUT {
                    assert_eq!(web.send("POST /v1/transfers/batch", batch).unwrap().0, 400);
                }
            });
        }
        let status = expect(&bench, &["http_saturated"]);
        is_over.store(true, Relaxed);
        status
    });
    let node = &status["nodes"][0];
    assert!(node["busy"].as_f64() > Some(0.9) && node["http_busy"].as_f64() > Some(0.9), "{node}");
    expect(&bench, &[]);
    let refused = total(&bench, "http_responses_total{class=\"4xx\"");
    assert!(refused > 0.0 && total(&bench, "http_request_seconds_count") >= refused);
    assert_eq!(total(&bench, "http_threads"), 1.0);
}

#[test]
fn the_metrics_count_each_transfer_once_and_have_all_that_the_alerts_name() {
    let mut bench = Bench::start(3);
    bench.pay(300);
    // One that is committed as its leader changes is answered by the next, as a replay.
    let [committed, replayed] =
        ["committed", "replayed"].map(|outcome| total(&bench, &format!("transfers_total{{outcome=\"{outcome}\"")));
    assert!(committed <= 300.0 && committed + replayed >= 300.0, "{committed} and {replayed}");
    assert!(total(&bench, "transfer_wait_seconds_bucket{le=\"+Inf\"") >= 300.0);

    let leader = bench.leader();
    let page = get(&bench, leader, "/metrics");
    let words = |text: &'_ str| -> BTreeSet<String> {
        let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
        lines.flat_map(|line| line.split(|c: char| c != '_' && !c.is_alphanumeric())).map(String::from).collect()
    };
    let (served, named) = (words(&page), words(ALERTS));
    let reasons = ALERTS.split("reason=~\"").skip(1).flat_map(|rest| rest.split('"').next().unwrap().split('|'));
    let named: Vec<_> = named.iter().map(String::as_str).filter(|word| word.starts_with("pennyrail_")).collect();
    assert!(named.len() > 10);
    named.into_iter().chain(reasons).for_each(|name| assert!(served.contains(name), "{name} is not in\n{page}"));
}

/// With three nodes there is nowhere to move a copy to, so the finding lasts until the label is mended.
#[test]
fn it_warns_while_one_machine_holds_two_copies() {
    let mut bench = Bench::start(3);
    let relabel = |bench: &mut Bench, machine: &str| {
        let node = &mut bench.cluster.nodes[1];
        node.kill();
        let flag = node.command.iter().position(|word| word == "--machine").unwrap();
        node.command[flag + 1] = machine.into();
        node.start().unwrap();
    };
    relabel(&mut bench, "n1");
    let ill = expect(&bench, &["shared_machine"]);
    assert_eq!(ill["findings"][0]["summary"], "Nodes with the same --machine hold two copies of shard *.");
    relabel(&mut bench, "n2");
    expect(&bench, &[]);
}

#[test]
fn a_dead_voter_that_had_been_renamed_is_not_taken_for_a_spare_node() {
    let mut bench = Bench::start(3);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let at = node.command.iter().position(|word| word == "--name").unwrap();
    node.command[at + 1] = "renamed".into();
    node.start().unwrap();
    let knows = |node: usize| get(&bench, node, "/v1/nodes").contains("renamed");
    eventually(|| (knows(1) && knows(2)).then_some(()));
    bench.cluster.nodes[0].kill();
    let ill = expect(&bench, &["node_dead", "short_of_replicas"]);
    assert_eq!(ill["shards"][0]["missing"], json!(["renamed"]));
}

#[test]
fn the_list_of_shards_has_a_renamed_voters_present_name() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let at = node.command.iter().position(|word| word == "--name").unwrap();
    node.command[at + 1] = "renamed".into();
    node.start().unwrap();
    let tree = || String::from_utf8(bench.run(["shards"]).stdout).unwrap();
    eventually(|| tree().contains("led by renamed, on renamed").then_some(()));
    let shard = &bench.http(0, &bench.cluster.admin, "GET /v1/shards", "").1["shards"][0];
    assert_eq!((&shard["leader"], &shard["replicas"]), (&json!("renamed"), &json!(["renamed"])));

    // A token that may not read the nodes' records still gets the list.
    let (payer, _) = bench.token(crate::tokens::grant(&["pay"], None));
    assert!(bench.run_as(payer.secret().reveal(), ["shards"]).status.success());
}

/// A machine that is made from another's image has its folder and its name, and another address.
#[test]
#[ignore = "long"]
fn a_clone_that_is_gone_does_not_make_its_original_dead() {
    let mut bench = Bench::start(4);
    let spare = eventually(|| bench.cluster.statuses().into_iter().find(|node| node.replicas.is_empty())).addr;
    let (twin, nodes) = (bench.cluster.nodes.iter().position(|it| it.addr == spare).unwrap(), &mut bench.cluster.nodes);
    // The first node is the original, and status is asked at the last.
    nodes.swap(twin, 1);
    let [original, twin, ..] = &mut nodes[..] else { unreachable!() };
    twin.kill();
    original.kill();
    fs::remove_dir_all(&twin.data).unwrap();
    assert!(Command::new("cp").arg("-r").args([&original.data, &twin.data]).status().unwrap().success());
    let at = twin.command.iter().position(|word| word == "--name").unwrap();
    twin.command[at + 1] = original.name.clone();
    original.start().and_then(|()| twin.start()).unwrap();
    let (name, address) = (original.name.clone(), twin.addr.clone());
    let twin_in =
        |status: &Value| status["nodes"].as_array()?.iter().find(|it| it["address"] == address.as_str()).cloned();
    eventually(|| twin_in(&serde_json::from_str(&status(&bench, &["--json"]).1).ok()?).filter(|it| it["name"] == name));

    bench.cluster.nodes[1].kill();
    let well = eventually(|| Some(expect(&bench, &[])).filter(|it| twin_in(it).unwrap()["state"] == "off"));
    assert_eq!(twin_in(&well).unwrap()["replicas"], 0);
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn it_names_clocks_that_nothing_decides_between() {
    let bench = Bench::start(4);
    let skew = |node: usize, skew_ms| {
        bench.cluster.nodes[node]
            .remote()
            .set_faults(&Faults { skew_ms, without_archive: skew_ms != 0, ..Faults::default() })
            .unwrap()
    };
    (0..4).for_each(|node| skew(node, (node as i64 + 1) * 3_600_000));
    eventually(|| status(&bench, &[]).1.contains("The clocks in reach of n1, n2, n3 and n4 differ").then_some(()));
    (0..4).for_each(|node| skew(node, 0));
    expect(&bench, &[]);
}

#[test]
#[ignore = "long"]
fn the_stores_clock_keeps_a_step_of_every_nodes_from_becoming_the_time() {
    let bench = Bench::start(3);
    std::thread::sleep(Duration::from_secs(5));
    let ahead = Faults { skew_ms: 8000, ..Faults::default() };
    bench.cluster.nodes.iter().for_each(|node| node.remote().set_faults(&ahead).unwrap());
    // With no witness, the nodes would follow this step after ten seconds.
    std::thread::sleep(Duration::from_secs(18));
    expect(&bench, &["clock_wrong"]);
}

/// Bug 2055.
#[test]
#[ignore = "long"]
fn status_and_readyz_see_a_cut_between_followers() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = Bench::start_as(&Plan { zones: 3, drill: true, ..Plan::new(PROGRAM, dir.path().into(), 3) }, dir);
    let is_ready = |bench: &Bench, node| bench.http(node, &bench.cluster.admin, "GET /readyz", "").0 == 200;
    // A starved leader may be replaced by one of the two, which then misses the other.
    let (leader, status) = eventually(|| {
        bench.cluster.nodes.iter().for_each(|node| node.remote().set_faults(&Faults::default()).unwrap());
        eventually(|| is_ready(&bench, 0).then_some(()));
        let leader = bench.leader();
        let [one, other] = [1, 2].map(|step| &bench.cluster.nodes[(leader + step) % 3]);
        one.remote()
            .set_faults(&Faults { mute_to: Nodes::These([other.addr.clone()].into()), ..Faults::default() })
            .unwrap();
        assert!(!(0..3).any(|node| is_ready(&bench, node)));
        let status: Value = serde_json::from_str(&status(&bench, &["--json"]).1).unwrap();
        let is_same = status["shards"][0]["leader"] == bench.cluster.nodes[leader].name;
        (is_same && status["shards"][0]["state"] == "serving").then_some((leader, status))
    });
    assert_eq!(status["findings"][0]["code"], "replicas_parted", "{status}");
    let stopped = [0, 1, 2].map(|zone| status["zones"][zone]["loss_stops_shards"] == 1);
    assert_eq!(stopped, [0, 1, 2].map(|zone| zone == leader));

    bench.cluster.nodes[leader].kill();
    assert_eq!(expect(&bench, &["no_leader", "zone_out", "node_dead", "replicas_parted"])["health"], "critical");
}
