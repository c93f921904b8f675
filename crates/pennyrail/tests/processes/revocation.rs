//! A revoked token is dead on every node that its revocation did not name, whatever that node has been through.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    process::Command,
    thread,
    time::Duration,
};

use client::{Client, Credentials, Error, PayError, Unknown, Wait};
use ledger::{AccountId, FeedAnswer, FeedQuery, FeedTime, Key, Prefix, ReceiptId, Stream, Stretch, Want};
use serde_json::{Value, json};
use server::{
    drill::{Faults, Nodes},
    local::ask,
};
use wire::{
    AdminOp, Answer, DataOp, Denial, Fingerprint, Grant, Hello, MAX_FRAME_BYTES, NodesDigest, Op, Request, Response,
    Token,
};

use crate::{
    backups::{archive, back_up, cluster_of, rehearse, said},
    harness::{Bench, TEST_TIMEOUT, assert_fails, currency, eventually, top_up},
    tokens::{expect, grant},
};

/// An admin's token that every node takes, and its id.
fn stolen_token(bench: &Bench) -> (Credentials, u64) {
    let (stolen, id) = bench.token(grant(&["admin"], None));
    expect(bench, &[(&stolen, 200)]);
    (stolen, id)
}

/// Takes the revocations from the archive, and keeps them out, so that a node can hear of them only from another.
fn block_the_archives_list(bench: &Bench) {
    let list = archive(bench).join("revoked");
    eventually(|| fs::remove_dir_all(&list).and_then(|()| fs::write(&list, "")).ok());
}

fn wait_until_archived(bench: &Bench) {
    let is_noted = |file: io::Result<fs::DirEntry>| file.unwrap().file_name().len() == 64;
    eventually(|| fs::read_dir(archive(bench).join("revoked")).ok()?.any(is_noted).then_some(()));
}

fn revoke(bench: &Bench, node: usize, id: u64) -> (u16, Value) {
    bench.http(node, &bench.cluster.admin, &format!("DELETE /v1/tokens/{id:016x}"), "")
}

/// Revokes until exactly these nodes are unconfirmed, since a busy machine can make any other late.
fn revoke_without(bench: &Bench, node: usize, id: u64, unconfirmed: &[usize]) {
    let addresses = json!(Vec::from_iter(unconfirmed.iter().map(|&node| &bench.cluster.nodes[node].addr)));
    eventually(|| (revoke(bench, node, id).1["unconfirmed"] == addresses).then_some(()));
}

#[track_caller]
fn assert_refused(bench: &Bench, node: usize, stolen: &Credentials) {
    eventually(|| bench.cluster.nodes[node].remote().status().ok()?.cluster_config);
    let answer = ask(&bench.cluster.nodes[node].addr, stolen, Op::Admin(AdminOp::TokensAfter(None)));
    assert!(matches!(answer, Ok(Answer::Retry(_) | Answer::Denied(_)) | Err(_)), "{answer:?}");
    for (request, body) in [("GET /v1/tokens", ""), ("POST /v1/tokens", r#"{"name": "thief", "scopes": ["admin"]}"#)] {
        let answer = bench.web(node, stolen).send(request, body);
        assert!(matches!(answer, None | Some((401 | 503, _))), "{request} got {answer:?}");
    }
}

/// The nodes that hold replicas, and those that hold none.
fn busy_and_idle(bench: &mut Bench) -> (Vec<usize>, Vec<usize>) {
    let roster = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster;
    let nodes = &bench.cluster.nodes;
    (0..nodes.len()).partition(|&node| roster.members().any(|member| member.addr == nodes[node].addr))
}

/// Makes those nodes drop the packets of these, and send them none.
fn shun(bench: &Bench, those: &[usize], these: &[usize]) {
    let far = Nodes::These(these.iter().map(|&node| bench.cluster.nodes[node].addr.clone()).collect());
    let faults = Faults { mute_to: far.clone(), deaf_to: far, ..Faults::default() };
    those.iter().for_each(|&node| bench.cluster.nodes[node].remote().set_faults(&faults).unwrap());
}

#[test]
#[ignore = "long"]
fn released_nodes_take_no_token_that_was_revoked_meanwhile_and_do_not_convince_each_other() {
    let mut bench = Bench::start(5);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    for node in &idle {
        let release = format!("POST /v1/nodes/n{}/release", node + 1);
        eventually(|| (bench.order(busy[0], &bench.cluster.admin, &release, "").0 == 200).then_some(()));
    }
    shun(&bench, &busy, &idle);
    // They must not find the revocation in the archive meanwhile.
    idle.iter().for_each(|&node| bench.cluster.nodes[node].pause().unwrap());
    revoke_without(&bench, busy[0], id, &[]);
    block_the_archives_list(&bench);
    idle.iter().for_each(|&node| bench.cluster.nodes[node].resume().unwrap());
    assert_refused(&bench, idle[0], &stolen);

    for (node, other) in [(idle[0], idle[1]), (idle[1], idle[0])] {
        let other = bench.cluster.nodes[other].addr.to_string();
        let node = &mut bench.cluster.nodes[node];
        node.kill();
        node.command.extend(["--join".into(), other]);
        node.start().unwrap();
    }
    idle.iter().for_each(|&node| assert_refused(&bench, node, &stolen));
    assert_eq!(bench.http(idle[0], &stolen, "GET /readyz", "").0, 503);

    shun(&bench, &busy, &[]);
    expect(&bench, &[(&stolen, 401)]);
    eventually(|| (bench.http(idle[0], &bench.cluster.admin, "GET /v1/tokens", "").0 == 200).then_some(()));
}

#[test]
#[ignore = "long"]
fn an_old_folder_and_a_node_that_missed_the_revocation_are_no_majority() {
    let mut bench = Bench::start(3);
    let (stolen, id) = stolen_token(&bench);
    let (data, old) = (bench.cluster.nodes[2].data.clone(), bench.dir.path().join("old"));
    bench.cluster.nodes[2].kill();
    assert!(Command::new("cp").arg("-a").args([&data, &old]).status().unwrap().success());
    bench.cluster.nodes[2].start().unwrap();
    bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    bench.await_every_replica();
    bench.cluster.nodes[1].kill();
    revoke_without(&bench, 0, id, &[1]);
    block_the_archives_list(&bench);

    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[2].lose_power().unwrap();
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&old, &data)).unwrap();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    [1, 2].into_iter().for_each(|node| assert_refused(&bench, node, &stolen));

    bench.cluster.nodes[0].start().unwrap();
    expect(&bench, &[(&stolen, 401)]);
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_node_that_joins_through_an_unconfirmed_one_takes_no_token() {
    let mut bench = Bench::start(5);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    let (sponsor, newcomer) = (idle[0], idle[1]);
    bench.cluster.nodes[newcomer].wipe().unwrap();
    let remove = format!("DELETE /v1/nodes/n{}", newcomer + 1);
    eventually(|| matches!(bench.order(busy[0], &bench.cluster.admin, &remove, "").0, 204 | 404).then_some(()));
    eventually(|| bench.cluster.statuses().iter().all(|status| status.known_nodes == 4).then_some(()));

    shun(&bench, &busy, &idle);
    let seed = bench.cluster.nodes[sponsor].addr.to_string();
    bench.cluster.nodes[newcomer].command.extend(["--join".into(), seed]);
    bench.cluster.nodes[newcomer].start().unwrap();
    let log = &bench.cluster.nodes[newcomer].log;
    eventually(|| (fs::read_to_string(log).unwrap().matches(&format!("{id:016x}")).count() == 2).then_some(()));
    bench.cluster.nodes[sponsor].kill();
    revoke_without(&bench, busy[0], id, &[sponsor]);
    assert_refused(&bench, newcomer, &stolen);
}

/// A node could start among the silent ones, and enrol with them.
#[test]
#[ignore = "long"]
fn a_revocation_takes_effect_but_is_not_confirmed_while_any_shard_lacks_its_majority() {
    revoke_beside_a_dead_shard(Bench::start(6));
}

fn revoke_beside_a_dead_shard(mut bench: Bench) {
    let (stolen, id) = stolen_token(&bench);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let lost = eventually(|| {
        let shards = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        let holds = |shard: usize, node: usize| {
            shards[shard].roster.members().any(|member| member.addr == bench.cluster.nodes[node].addr)
        };
        let mut holders = Vec::from_iter((0..6).filter(|&node| holds(0, node)));
        holders.sort_by_key(|&node| holds(1, node));
        (!holds(1, holders[0])).then(|| [holders[0], holders[1]])
    });
    lost.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    let asked = (0..6).find(|node| !lost.contains(node)).unwrap();
    eventually(|| {
        let (status, problem) = revoke(&bench, asked, id);
        assert_eq!(status, 503, "{problem}");
        problem["detail"].as_str().unwrap().contains(bench.cluster.nodes[lost[0]].addr.as_str()).then_some(())
    });
    eventually(|| (bench.http(asked, &stolen, "GET /v1/tokens", "").0 == 401).then_some(()));

    lost.iter().for_each(|&node| bench.cluster.nodes[node].start().unwrap());
    revoke_without(&bench, asked, id, &[]);
}

#[test]
#[ignore = "long"]
fn after_a_power_cut_the_nodes_secret_shows_status_and_a_token_does_nothing_until_trust() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes[..2].iter_mut().for_each(|node| node.start().unwrap());
    eventually(|| {
        String::from_utf8(bench.run_as_nodes(["status"]).stdout).ok().filter(|said| said.contains("pennyrail trust"))
    });
    assert_only_the_secret_sees_status(&bench, 0, &bench.cluster.admin);
    assert_refused(&bench, 0, &bench.cluster.admin);

    eventually(|| (bench.trust(&["--lost=n3"]).status.success() && bench.is_readable()).then_some(()));
    said(bench.run(["token", "list", "--timeout", "60s"]));
}

#[test]
#[ignore = "long"]
fn while_a_minority_is_up_after_a_power_cut_the_operator_is_told_why_a_token_is_not_enough() {
    let mut bench = Bench::start(4);
    let (busy, idle) = busy_and_idle(&mut bench);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    let all = format!("--node={}", Vec::from_iter(bench.cluster.nodes.iter().map(|node| node.addr.as_str())).join(","));
    let await_words = |bench: &Bench, command: &[&str], words: &str| {
        eventually(|| {
            let output = bench.run(command.iter().chain([&all.as_str()]));
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            text.contains(words).then_some(text)
        })
    };

    bench.cluster.nodes[idle[0]].start().unwrap();
    await_words(&bench, &["status"], "put the nodes' secret");
    let as_nodes = |bench: &Bench| String::from_utf8(bench.run_as_nodes(["status", &all]).stdout).unwrap();
    eventually(|| as_nodes(&bench).contains("1 of 4 up").then_some(()));

    bench.cluster.nodes[busy[0]].start().unwrap();
    let silent = format!("No answer from n{} and n{}.", busy[1] + 1, busy[2] + 1);
    let status = eventually(|| Some(as_nodes(&bench)).filter(|status| status.contains(&silent)));
    await_words(&bench, &["status"], "put the nodes' secret");
    assert!(status.contains("No majority"), "{status}");
    await_words(&bench, &["trust", "--timeout=2s"], "the nodes' secret");
}

fn start_and_wait(bench: &mut Bench) {
    bench.cluster.nodes[0].start().unwrap();
    eventually(|| TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).ok());
}

/// A cluster whose nodes are all stopped, on copies of their folders from before that token's revocation.
fn roll_back_a_revocation(nodes: usize, is_archived: bool) -> (Bench, Credentials) {
    let mut bench = Bench::start(nodes);
    let (stolen, id) = stolen_token(&bench);
    for node in &mut bench.cluster.nodes {
        node.kill();
        let old = node.data.with_extension("old");
        assert!(Command::new("cp").arg("-a").args([&node.data, &old]).status().unwrap().success());
        node.start().unwrap();
    }
    expect(&bench, &[(&stolen, 200)]);
    revoke_without(&bench, 0, id, &[]);
    if is_archived {
        wait_until_archived(&bench);
    } else {
        block_the_archives_list(&bench);
    }
    for node in &mut bench.cluster.nodes {
        node.lose_power().unwrap();
        fs::remove_dir_all(&node.data).and_then(|()| fs::rename(node.data.with_extension("old"), &node.data)).unwrap();
    }
    (bench, stolen)
}

#[test]
#[ignore = "long"]
fn old_folders_that_await_the_archive_take_no_token_and_then_learn_its_revocation_there() {
    for nodes in [1, 3] {
        let (mut bench, stolen) = roll_back_a_revocation(nodes, true);
        let (here, away) = (archive(&bench), bench.dir.path().join("away"));
        fs::rename(&here, &away).unwrap();
        bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        let status = || String::from_utf8(bench.run_as_nodes(["status", "--json"]).stdout).ok();
        eventually(|| status().filter(|status| status.contains("awaits_archive")));
        assert_only_the_secret_sees_status(&bench, 0, &stolen);
        assert_refused(&bench, 0, &stolen);
        fs::rename(&away, &here).unwrap();
        expect(&bench, &[(&stolen, 401)]);
    }
}

#[test]
#[ignore = "long"]
fn only_the_nodes_secret_trusts_an_old_folder_whether_or_not_the_archive_has_a_revocation() {
    for is_archived in [false, true] {
        let (mut bench, stolen) = roll_back_a_revocation(1, is_archived);
        start_and_wait(&mut bench);
        for kind in ["--json", "--broken-logs", "--without-archive"] {
            let command = ["trust", "--timeout=60s", kind];
            assert!(!bench.run_as(stolen.secret().reveal(), command).status.success(), "a revoked token ran trust");
            assert_fails(&bench.run(command), "the nodes' secret");
        }
        bench.cluster.nodes[0].kill();

        fs::rename(archive(&bench), bench.dir.path().join("away")).unwrap();
        start_and_wait(&mut bench);
        for command in [["trust", "--timeout=60s", "--json"], ["trust", "--timeout=60s", "--without-archive"]] {
            assert_fails(&bench.run(command), "the nodes' secret");
            assert!(bench.run_as_nodes(command).status.success());
        }
    }
}

/// Its followers cannot elect another, so it could commit the token's payment when it wakes.
#[test]
#[ignore = "long"]
fn a_revocation_is_not_confirmed_until_a_paused_leader_has_been_replaced() {
    revoke_behind_a_paused_leader(Bench::start(3));
}

fn revoke_behind_a_paused_leader(mut bench: Bench) {
    let ((stolen, id), leader) = (stolen_token(&bench), bench.leader());
    let [one, other] = [1, 2].map(|step| (leader + step) % 3);
    let seed = vec![bench.cluster.nodes[one].addr.clone()];
    let revoker = bench.runtime.block_on(async { Client::new(seed, bench.nodes_secret()) });
    let revoke = || bench.runtime.block_on(revoker.with_timeout(TEST_TIMEOUT).revoke_token(id));
    let thief = bench.client_with(&stolen);
    bench.runtime.block_on(thief.transfer(top_up(), Wait::Committed)).unwrap();
    shun(&bench, &[one], &[other]);
    bench.cluster.nodes[leader].pause().unwrap();
    let revoked = revoke();
    if revoked.is_err() {
        shun(&bench, &[one], &[]);
        eventually(|| revoke().ok());
    }
    let theft = bench.runtime.spawn(async move { thief.transfer(top_up(), Wait::Committed).await });
    thread::sleep(Duration::from_millis(20));
    bench.cluster.nodes[leader].resume().unwrap();
    let theft = bench.runtime.block_on(theft).unwrap();
    assert_eq!(bench.balance(), 1, "a revoked token has paid: {theft:?}");
    assert!(matches!(revoked, Err(Error::Unconfirmed(_))), "{revoked:?}");
}

/// It cannot tell this from having been frozen, with its clocks, while the token was revoked.
#[test]
fn a_leader_that_has_just_been_cut_off_gives_no_events() {
    let mut bench = Bench::start(3);
    let ((stolen, _), leader) = (stolen_token(&bench), bench.leader());
    let node = bench.cluster.nodes[leader].addr.clone();
    let cluster = u64::from_str_radix(&cluster_of(&archive(&bench)), 16).unwrap();
    let mut call = connect(&node, &stolen);
    let mut query = |until, want| {
        let stretch = Stretch { keys: Prefix::ROOT.into(), since: FeedTime::START, until, head: None };
        let op = Op::Data(DataOp::Feed(FeedQuery { cluster, stretch, want }.into()));
        if let Some(Answer::Feed(answer)) = call(op) { Some(*answer) } else { None }
    };
    let has_events = |answer| matches!(answer, Some(FeedAnswer::Events { events, .. }) if !events.is_empty());
    let until = eventually(|| {
        bench.pay(1);
        let FeedAnswer::Present(present) = query(FeedTime::START, Want::Present)? else { return None };
        has_events(query(present.time, Want::Events { limit: 1 })).then_some(present.time)
    });
    isolate(&bench, leader, false);
    assert!(!has_events(query(until, Want::Events { limit: 1 })), "the token may have been revoked");
}

/// Bug 2101. Each of these is a fact that it could tell from its memory.
#[test]
fn nor_does_it_tell_of_a_credit_a_missing_account_or_news() {
    let mut bench = Bench::start(3);
    let ((stolen, _), leader) = (stolen_token(&bench), bench.leader());
    let questions = [
        DataOp::AwaitCredit { payee: top_up().to, receipt: ReceiptId { stream: Stream(Key(0)), number: 0 } },
        DataOp::ProbeOpen { account: 777.into(), currency: currency() },
        news_since(&bench, FeedTime::START),
        news_since(&bench, FeedTime(1 << 60)),
    ];
    let is_fact = |answer| matches!(answer, Some(Answer::Done | Answer::NotOpen { .. } | Answer::Feed(_)));
    let mut askers = questions.map(|question| {
        let mut call = connect(&bench.cluster.nodes[leader].addr, &stolen);
        move || is_fact(call(Op::Data(question.clone())))
    });
    eventually(|| {
        let is_leader = bench.leader() == leader;
        (!is_leader || askers.iter_mut().all(|ask| ask())).then_some(())
    });
    isolate(&bench, leader, false);
    let told = thread::scope(|scope| askers.map(|ask| scope.spawn(ask)).map(|it| it.join().unwrap()));
    assert_eq!(told, [false; 4], "the token may have been revoked");
}

/// Bug 2101. Nothing that the leader sends after the question arrives, so it hears only answers to earlier packets. One must come in
/// its short wait for news, which a busy machine can prevent, so there are several attempts.
#[test]
#[ignore = "long"]
fn nor_does_it_say_no_news_on_the_word_of_delayed_packets() {
    let mut bench = Bench::start(3);
    let ((stolen, _), question) = (stolen_token(&bench), Op::Data(news_since(&bench, FeedTime(1 << 60))));
    let late = Faults { delay: Duration::from_millis(100), ..Faults::default() };
    for _ in 0..5 {
        bench.cluster.nodes.iter().for_each(|node| node.remote().set_faults(&late).unwrap());
        let leader = bench.leader();
        let leader = &bench.cluster.nodes[leader];
        let mut call = connect(&leader.addr, &stolen);
        bench.pay(1);
        leader.remote().set_faults(&Faults { mute_to: Nodes::All, ..Faults::default() }).unwrap();
        let answer = call(question.clone());
        assert!(!matches!(answer, Some(Answer::Feed(_))), "delayed packets have vouched for a token");
    }
}

fn news_since(bench: &Bench, since: FeedTime) -> DataOp {
    let cluster = u64::from_str_radix(&cluster_of(&archive(bench)), 16).unwrap();
    let stretch = Stretch { keys: Prefix::ROOT.into(), since, until: FeedTime(1 << 60), head: None };
    DataOp::Feed(FeedQuery { cluster, stretch, want: Want::News }.into())
}

/// Makes a node deaf and mute to all others.
fn isolate(bench: &Bench, node: usize, deaf_to_clients: bool) {
    let faults = Faults { mute_to: Nodes::All, deaf_to: Nodes::All, deaf_to_clients, ..Faults::default() };
    bench.cluster.nodes[node].remote().set_faults(&faults).unwrap();
}

/// The last busy node gives its place to the second idle one, while the first is cut off. Gives a client of the first.
fn replace_a_voter_unseen(bench: &Bench, busy: &[usize], idle: &[usize]) -> Client {
    let (stale, spare) = (bench.cluster.nodes[idle[0]].addr.clone(), bench.cluster.nodes[idle[1]].addr.clone());
    let seeded = || bench.runtime.block_on(async { Client::new(vec![stale.clone()], bench.nodes_secret()) });
    eventually(|| {
        let routes = bench.runtime.block_on(seeded().routes(Some(stale.clone()))).ok()?;
        (routes.first()?.roster.voters.len() == 3 && !routes[0].roster.is_changing()).then_some(())
    });
    isolate(bench, idle[0], false);
    let (client, drain) = (seeded(), format!("POST /v1/nodes/n{}/drain", busy[2] + 1));
    eventually(|| (bench.order(busy[0], &bench.cluster.admin, &drain, "").0 == 202).then_some(()));
    eventually(|| {
        let roster = bench.cluster.nodes[busy[0]].remote().status().ok()?.replicas.pop()?.roster;
        (!roster.is_changing() && roster.voters.iter().any(|voter| voter.addr == spare)).then_some(())
    });
    client
}

#[test]
#[ignore = "long"]
fn a_majority_of_a_roster_that_has_since_changed_confirms_no_revocation() {
    let mut bench = Bench::start(5);
    let ((_, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    let client = replace_a_voter_unseen(&bench, &busy, &idle);

    // These two are now a majority, and could enrol a newcomer.
    [busy[1], idle[1]].into_iter().for_each(|node| bench.cluster.nodes[node].kill());
    let revoked = bench.runtime.block_on(client.with_timeout(TEST_TIMEOUT).revoke_token(id));
    assert!(matches!(revoked, Err(Error::Unconfirmed(_) | Error::Unknown(_))), "{revoked:?}");
}

/// The one node that is left has a route with a leader, from before the silent node became a voter.
#[test]
#[ignore = "long"]
fn a_roster_that_has_since_changed_shows_no_silent_node_to_be_empty() {
    let mut bench = Bench::start(5);
    let (busy, idle) = busy_and_idle(&mut bench);
    expect(&bench, &[(&bench.cluster.admin, 200)]);
    let client = replace_a_voter_unseen(&bench, &busy, &idle);
    busy.iter().chain(&idle[1..]).for_each(|&node| bench.cluster.nodes[node].kill());

    let found = eventually(|| bench.runtime.block_on(client.node(&bench.cluster.nodes[idle[1]].name)).ok()?);
    assert!(found.replicas > 0 || found.may_hold_more, "a voter was called empty");
    let (_, status) =
        eventually(|| Some(bench.http(idle[0], &bench.nodes_secret(), "GET /v1/status", "")).filter(|it| it.0 == 200));
    assert!(!status["findings"].to_string().contains("node_off"), "{status}");
}

#[test]
#[ignore = "long"]
fn the_http_port_of_an_unconfirmed_node_gives_a_revoked_token_no_power_over_the_others() {
    let mut bench = Bench::start(4);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    let (other, other_id) = stolen_token(&bench);
    let version = bench.runtime.block_on(bench.client.policy_version()).unwrap();
    eventually(|| (bench.http(idle[0], &stolen, "GET /v1/tokens", "").0 == 200).then_some(()));
    isolate(&bench, idle[0], true);
    revoke_without(&bench, busy[0], id, &[idle[0]]);
    isolate(&bench, idle[0], false);
    for (request, body) in [
        ("POST /v1/shards/split", r#"{"prefix": ""}"#),
        (&format!("PATCH /v1/policy?version={version:016x}"), r#"{"min_nodes": 4}"#),
        (&format!("DELETE /v1/tokens/{other_id:016x}"), ""),
    ] {
        let (status, answer) = bench.http(idle[0], &stolen, request, body);
        assert!(matches!(status, 401 | 503), "{request} got {status} {answer}");
    }
    eventually(|| (bench.http(busy[0], &other, "GET /v1/tokens", "").0 == 200).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_node_that_has_not_enrolled_shows_a_revoked_token_no_status() {
    let mut bench = Bench::start(4);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    let release = format!("POST /v1/nodes/n{}/release", idle[0] + 1);
    eventually(|| (bench.order(busy[0], &bench.cluster.admin, &release, "").0 == 200).then_some(()));
    shun(&bench, &busy, &idle);
    revoke_without(&bench, busy[0], id, &[]);
    let status = bench.http(idle[0], &stolen, "GET /metrics", "").0;
    assert!(status != 200, "a revoked token was shown the status");
    assert_ne!(bench.http(idle[0], &stolen, "GET /v1/status", "").0, 200);
}

/// The node cannot tell this token from its operator's. So it shows it nothing, and says what would do.
fn assert_only_the_secret_sees_status(bench: &Bench, node: usize, stolen: &Credentials) {
    let addr = &bench.cluster.nodes[node].addr;
    let secret = &bench.nodes_secret();
    eventually(|| bench.cluster.nodes[node].remote().status().ok());
    thread::scope(|scope| {
        for (control, body) in [("GET /drill/status", ""), ("PUT /drill/holds", "[]")] {
            scope.spawn(move || assert_ne!(bench.http(node, stolen, control, body).0, 200, "{control}"));
        }
        for op in [
            Op::Admin(AdminOp::Status),
            Op::Admin(AdminOp::NodeRecords),
            Op::Admin(AdminOp::Reach(addr.clone())),
            Op::Admin(AdminOp::Audit),
            Op::Admin(AdminOp::Backup(1)),
        ] {
            scope.spawn(move || {
                let answer = eventually(|| ask(addr, stolen, op.clone()).ok());
                assert!(
                    matches!(answer, Answer::Retry(_) | Answer::Unaudited(_)),
                    "a revoked token's {op:?} got {answer:?}"
                );
            });
        }
        for path in ["/metrics", "/v1/status", "/v1/fleet", "/v1/nodes", "/v1/shards", "/v1/policy"] {
            scope.spawn(move || {
                let (status, problem) = bench.http(node, stolen, &format!("GET {path}"), "");
                assert!(status == 503 || status == 401, "a revoked token was shown {path}");
                assert!(
                    status == 401 || problem["detail"].as_str().unwrap().contains("node/secret"),
                    "{path}: {problem}"
                );
                eventually(|| (bench.http(node, secret, &format!("GET {path}"), "").0 == 200).then_some(()));
            });
        }
    });
}

/// After a power cut only the first node of three starts, on a folder from before a token's revocation. The archive lacks it.
fn roll_one_voter_back_past_a_revocation() -> (Bench, Credentials) {
    let mut bench = Bench::start(3);
    let (stolen, id) = stolen_token(&bench);
    let (data, old) = (bench.cluster.nodes[0].data.clone(), bench.dir.path().join("old"));
    bench.cluster.nodes[0].kill();
    assert!(Command::new("cp").arg("-a").args([&data, &old]).status().unwrap().success());
    bench.cluster.nodes[0].start().unwrap();
    revoke_without(&bench, 1, id, &[]);
    block_the_archives_list(&bench);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    fs::remove_dir_all(&data).and_then(|()| fs::rename(&old, &data)).unwrap();
    start_and_wait(&mut bench);
    (bench, stolen)
}

#[test]
#[ignore = "long"]
fn a_voter_on_an_old_folder_shows_no_status_to_a_token_whose_revocation_never_reached_the_archive() {
    let (bench, stolen) = roll_one_voter_back_past_a_revocation();
    assert_only_the_secret_sees_status(&bench, 0, &stolen);
}

#[test]
#[ignore = "long"]
fn a_node_that_outlives_the_others_tells_its_operator_to_use_the_nodes_secret() {
    let mut bench = Bench::start(3);
    expect(&bench, &[(&bench.cluster.admin, 200)]);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    assert_fails(&bench.run(["status", "--timeout=2s"]), "node/secret");
    assert!(String::from_utf8(bench.run_as_nodes(["status"]).stdout).unwrap().contains("1 of 3 up"));
    assert_only_the_secret_sees_status(&bench, 0, &bench.cluster.admin);
}

/// A voter whose folder is old could otherwise be made to vote, and undo a payment.
#[test]
fn a_revoked_token_cannot_trust_one_old_folder_of_three_though_the_archive_never_had_the_revocation() {
    let (mut bench, stolen) = roll_one_voter_back_past_a_revocation();
    let trust = |bench: &Bench| ask(&bench.cluster.nodes[0].addr, &stolen, Op::Admin(AdminOp::MayTrust));
    for _ in 0..3 {
        let answer = trust(&bench);
        assert!(!matches!(answer, Ok(Answer::Trusted(_))), "a revoked token ran trust");
        thread::sleep(Duration::from_millis(100));
    }
    bench.cluster.nodes[1].start().unwrap();
    eventually(|| matches!(trust(&bench), Ok(Answer::Denied(Denial::Revoked))).then_some(()));
}

/// A cluster, a node that it has removed and that runs on cut off, and a token that was revoked after that.
fn revoke_behind_a_removed_node() -> (Bench, usize, Credentials) {
    let mut bench = Bench::start(4);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    eventually(|| (bench.http(idle[0], &stolen, "GET /readyz", "").0 == 200).then_some(()));
    isolate(&bench, idle[0], true);
    let remove = format!("DELETE /v1/nodes/n{}", idle[0] + 1);
    eventually(|| matches!(bench.order(busy[0], &bench.cluster.admin, &remove, "").0, 204 | 404).then_some(()));
    revoke_without(&bench, busy[0], id, &[]);
    isolate(&bench, idle[0], false);
    (bench, idle[0], stolen)
}

#[test]
#[ignore = "long"]
fn a_revoked_token_makes_and_revokes_no_token_at_a_removed_node_that_then_comes_back() {
    let (bench, removed, stolen) = revoke_behind_a_removed_node();
    let (admin, heir) = (&bench.cluster.admin, access::new_secret());
    let node = &bench.cluster.nodes[removed].addr;
    for (secret, revoked) in [(&heir, false), (admin.secret(), true)] {
        let token = Token { fingerprint: access::fingerprint(secret), grant: grant(&["admin"], None), revoked };
        _ = ask(node, &stolen, Op::Admin(AdminOp::PutTokenAt(node.clone(), token.into(), Default::default())));
    }
    bench.cluster.nodes[removed].remote().set_faults(&Faults::default()).unwrap();
    eventually(|| (bench.http(removed, &stolen, "GET /metrics", "").0 == 401).then_some(()));
    let heir = admin.with_token(heir.reveal());
    assert_ne!(bench.http(removed, &heir, "GET /metrics", "").0, 200, "a revoked token made one that works");
    expect(&bench, &[(admin, 200), (&heir, 401)]);
}

#[test]
#[ignore = "long"]
fn a_node_that_is_removed_while_it_runs_cut_off_shows_a_revoked_token_no_status() {
    let (bench, removed, stolen) = revoke_behind_a_removed_node();
    assert_only_the_secret_sees_status(&bench, removed, &stolen);
}

/// Neither side can tell a node that is cut off from one that has stopped.
#[test]
#[ignore = "long"]
fn a_node_that_is_removed_while_it_runs_cut_off_takes_no_revoked_token() {
    let mut bench = Bench::start(4);
    let ((stolen, id), (busy, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    let cut_off = Faults { mute_to: Nodes::All, deaf_to: Nodes::All, ..Faults::default() };
    let node = bench.cluster.nodes[idle[0]].remote();
    node.set_faults(&Faults { deaf_to_clients: true, ..cut_off.clone() }).unwrap();
    let remove = format!("DELETE /v1/nodes/n{}", idle[0] + 1);
    eventually(|| matches!(bench.order(busy[0], &bench.cluster.admin, &remove, "").0, 204 | 404).then_some(()));
    revoke_without(&bench, busy[0], id, &[]);
    node.set_faults(&cut_off).unwrap();
    let status = bench.http(idle[0], &stolen, "GET /v1/tokens", "").0;
    assert!(status != 200, "GET /v1/tokens was let in, and got {status}");
}

#[test]
fn a_client_whose_connections_were_closed_for_its_revoked_token_is_told_why() {
    let bench = Bench::start(3);
    let (stolen, id) = stolen_token(&bench);
    let client = bench.client_with(&stolen);
    let pay = || bench.runtime.block_on(client.transfer(top_up(), Wait::Settled));
    pay().and(pay()).unwrap();
    // A node closes these when it closes the client's.
    let watchers = Vec::from_iter(bench.cluster.nodes.iter().map(|node| {
        let (mut socket, mut bytes) = (TcpStream::connect(node.addr.as_str()).unwrap(), Vec::new());
        wire::encode(&Hello::Client(stolen.secret().clone()), &mut bytes);
        socket.set_read_timeout(Some(TEST_TIMEOUT)).and_then(|()| socket.write_all(&bytes)).unwrap();
        socket
    }));
    revoke_without(&bench, 0, id, &[]);
    watchers.into_iter().for_each(|mut socket| _ = socket.read_to_end(&mut Vec::new()).unwrap());
    for _ in 0..3 {
        assert_eq!(pay(), Err(PayError::Unknown(Unknown::Denied(Denial::Revoked))));
    }
}

#[test]
fn a_restore_does_not_bring_back_a_token_that_was_revoked_after_its_backup() {
    let old = Bench::start(1);
    // A rehearsal would revoke an admin's anyway.
    let [(stolen, id), (kept, _)] = [(); 2].map(|()| old.token(grant(&["read"], None)));
    let name = back_up(&old);
    revoke_without(&old, 0, id, &[]);
    wait_until_archived(&old);

    let new = rehearse(&old, &name, 1);
    assert_eq!(new.http(0, &stolen, "GET /v1/accounts/1001", "").0, 401);
    eventually(|| (new.http(0, &kept, "GET /v1/accounts/1001", "").0 == 200).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_node_that_is_passed_off_as_another_does_not_confirm_for_it() {
    let mut bench = Bench::start_with(3, true);
    let (_, id) = stolen_token(&bench);
    bench.cluster.nodes[2].kill();
    let relay = TcpListener::bind(bench.cluster.nodes[2].addr.as_str()).unwrap();
    let stand_in = bench.cluster.nodes[1].addr.clone();
    thread::spawn(move || {
        for caller in relay.incoming().map_while(Result::ok) {
            let Ok(callee) = TcpStream::connect(stand_in.as_str()) else { return };
            for (mut from, mut to) in [(caller.try_clone().unwrap(), callee.try_clone().unwrap()), (callee, caller)] {
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    let (_, answer) = eventually(|| Some(revoke(&bench, 0, id)).filter(|(status, _)| *status == 200));
    assert_eq!(answer["unconfirmed"], json!([bench.cluster.nodes[2].addr]));
}

#[test]
#[ignore = "long"]
fn only_a_majority_can_say_that_there_is_no_such_token() {
    let mut bench = Bench::start(3);
    eventually(|| (revoke(&bench, 0, 7).0 == 404).then_some(()));

    // The third node misses the making of a token, and is then the only one left.
    let deaf = Faults { mute_to: Nodes::All, deaf_to: Nodes::All, deaf_to_clients: true, ..Faults::default() };
    expect(&bench, &[(&bench.cluster.admin, 200)]);
    bench.cluster.nodes[2].remote().set_faults(&deaf).unwrap();
    let (_, id) = bench.token(grant(&["pay"], None));
    bench.cluster.nodes[..2].iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[2].remote().set_faults(&Faults::default()).unwrap();
    assert_eq!(revoke(&bench, 2, id).0, 503);
}

#[test]
fn a_thief_cannot_make_the_list_of_tokens_too_long_for_its_own_revocation() {
    const FRAMES: u64 = 30;
    const DECOYS_PER_FRAME: u64 = 400;
    let bench = Bench::start(1);
    let (stolen, id) = stolen_token(&bench);
    let payees = (0..Grant::MAX_ACCOUNTS as u128).map(|payee| AccountId::from(u128::MAX / 3 + payee));
    let wide = Grant { payees: Some(payees.collect()), ..grant(&["pay"], None) };
    let (mut socket, mut bytes) = (TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).unwrap(), Vec::new());
    wire::encode(&Hello::Client(stolen.secret().clone()), &mut bytes);
    for _ in 0..FRAMES {
        let decoy = |id| {
            let token = Token { fingerprint: Fingerprint(rand::random()), grant: wide.clone(), revoked: true };
            Request::new(
                id,
                false,
                Op::Admin(AdminOp::PutTokenAt(bench.cluster.nodes[0].addr.clone(), token.into(), Default::default())),
            )
        };
        wire::encode(&Vec::from_iter((1..=DECOYS_PER_FRAME).map(decoy)), &mut bytes);
        socket.write_all(&std::mem::take(&mut bytes)).unwrap();
        let (mut answered, mut unread, mut buffer) = (0, Vec::new(), [0; 1 << 16]);
        while answered < DECOYS_PER_FRAME {
            let count = socket.read(&mut buffer).unwrap();
            assert!(count > 0, "the node closed the connection");
            unread.extend_from_slice(&buffer[..count]);
            let mut rest = &unread[..];
            while let Some(frame) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).unwrap() {
                answered += frame.len() as u64;
            }
            unread = rest.to_vec();
        }
    }
    revoke_without(&bench, 0, id, &[]);
    assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401);
    assert_eq!(bench.runtime.block_on(bench.client.tokens()).unwrap().len(), 10_000);
}

/// Each attempt has a token of its own, since a busy machine can make any other node late.
#[test]
#[ignore = "long"]
fn a_token_that_revokes_itself_while_a_node_is_down_is_told_of_its_success() {
    let mut bench = Bench::start(4);
    let (busy, _) = busy_and_idle(&mut bench);
    let (dead, alive) = (bench.cluster.nodes[busy[2]].addr.clone(), busy[0]);
    bench.cluster.nodes[busy[2]].kill();
    bench.pay(1);
    let by_library = || {
        let (own, id) = bench.token(grant(&["admin"], None));
        let spread = bench.runtime.block_on(bench.client_with(&own).revoke_token(id)).ok()??;
        (spread.unconfirmed == [dead.clone()]).then_some(())
    };
    let over_http = || {
        let (own, id) = bench.token(grant(&["admin"], None));
        let mut web = bench.web(alive, &own);
        let (_, answer) = web.send(&format!("DELETE /v1/tokens/{id:016x}"), "").expect("the revocation got no answer");
        (answer["unconfirmed"] == json!([dead])).then_some(web)
    };
    thread::scope(|scope| {
        scope.spawn(|| eventually(by_library));
        let mut web = eventually(over_http);
        // Its connection is then closed like any other.
        eventually(|| {
            web.send("GET /v1/tokens", "").inspect(|(status, _)| assert_eq!(*status, 401)).is_none().then_some(())
        });
    });
}

#[test]
#[ignore = "long"]
fn a_token_that_revokes_itself_while_two_idle_nodes_are_down_is_told_of_its_success() {
    revoke_own_without_two_idle_nodes(Bench::start(5));
}

fn revoke_own_without_two_idle_nodes(mut bench: Bench) {
    let ((own, id), (_, idle)) = (stolen_token(&bench), busy_and_idle(&mut bench));
    idle.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    let revoked = bench.runtime.block_on(bench.client_with(&own).revoke_token(id));
    assert!(revoked.is_ok(), "every voter has the revocation, and it is not confirmed: {revoked:?}");
}

#[test]
#[ignore = "long"]
fn a_token_that_revokes_itself_is_not_told_of_success_while_a_shard_lacks_its_majority() {
    revoke_own_beside_a_dead_shard(Bench::start(6));
}

fn revoke_own_beside_a_dead_shard(mut bench: Bench) {
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
    let ((own, id), routes) = (stolen_token(&bench), bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap());
    let client = bench.client_with(&own);
    bench.runtime.block_on(client.shards()).unwrap();
    let mut doomed = routes[1].roster.voters.clone();
    doomed.sort_by_key(|voter| routes[0].roster.members().any(|member| member.addr == voter.addr));
    let is_doomed = |addr: &wire::Addr| doomed[..2].iter().any(|voter| voter.addr == *addr);
    bench.cluster.nodes.iter_mut().filter(|node| is_doomed(&node.addr)).for_each(|node| node.kill());
    let revoked = bench.runtime.block_on(client.revoke_token(id));
    assert!(matches!(revoked, Err(Error::Unconfirmed(_) | Error::Unknown(_))), "{revoked:?}");
}

/// The leader hears no client, so the library cannot tell by itself that no other node has been elected.
#[test]
#[ignore = "long"]
fn a_token_that_revokes_itself_is_told_of_its_success_though_two_nodes_are_down_and_the_leader_is_silent() {
    let mut bench = Bench::start(5);
    let ((own, id), (_, idle), leader) = (stolen_token(&bench), busy_and_idle(&mut bench), bench.leader());
    idle.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    let deaf = Faults { deaf_to_clients: true, ..Faults::default() };
    bench.cluster.nodes[leader].remote().set_faults(&deaf).unwrap();
    let spread = bench.runtime.block_on(bench.client_with(&own).revoke_token(id)).unwrap().unwrap();
    assert!(spread.unconfirmed.contains(&bench.cluster.nodes[leader].addr), "{spread:?}");
}

#[test]
#[ignore = "long"]
fn a_revocation_that_the_fence_cannot_store_takes_effect_and_names_no_node_that_has_it() {
    let bench = Bench::start(3);
    let ((stolen, id), list) = (stolen_token(&bench), archive(&bench).join("revoked"));
    fs::create_dir_all(&list).unwrap();
    block_the_archives_list(&bench);
    let revoke = || bench.runtime.block_on(bench.client.revoke_token(id));
    assert!(matches!(revoke(), Err(Error::Unconfirmed(_))));
    expect(&bench, &[(&stolen, 401)]);
    // A busy machine can make any node late.
    eventually(|| matches!(revoke(), Err(Error::Unconfirmed(nodes)) if nodes.is_empty()).then_some(()));
    fs::remove_file(&list).unwrap();
    eventually(|| revoke().ok());
}

/// Makes calls on one connection.
fn connect(node: &wire::Addr, token: &Credentials) -> impl FnMut(Op) -> Option<Answer> + use<> {
    let (mut socket, mut unread) = (TcpStream::connect(node.as_str()).unwrap(), Vec::new());
    wire::encode(&Hello::Client(token.secret().clone()), &mut unread);
    socket.write_all(&std::mem::take(&mut unread)).unwrap();
    move |op| {
        let mut bytes = Vec::new();
        wire::encode(&[Request::new(1, false, op)][..], &mut bytes);
        socket.write_all(&bytes).ok()?;
        loop {
            let mut buffer = [0; 1 << 12];
            let count = socket.read(&mut buffer).ok().filter(|&count| count > 0)?;
            unread.extend_from_slice(&buffer[..count]);
            if let Some(mut frame) = wire::decode::<Vec<Response>>(&mut &unread[..], MAX_FRAME_BYTES).unwrap() {
                unread.clear();
                return frame.pop().map(|response| response.answer);
            }
        }
    }
}

/// The connection is from before the revocation. Each attempt has a token of its own, since that is closed in half a second.
#[test]
fn a_node_that_has_heard_first_confirms_a_tokens_own_revocation_and_shows_it_nothing() {
    let bench = Bench::start(3);
    let node = bench.cluster.nodes[0].addr.clone();
    let answers = eventually(|| {
        let (own, id) = stolen_token(&bench);
        let tokens = bench.runtime.block_on(bench.client.tokens()).unwrap();
        let revocation = |is_own| {
            let token = tokens.iter().find(|token| (token.fingerprint.id() == id) == is_own).unwrap();
            Token { revoked: true, ..Token::clone(token) }
        };
        let nodes = NodesDigest::of(&bench.cluster.nodes.iter().map(|node| node.addr.clone()).collect());
        let mut decoy = revocation(true);
        decoy.fingerprint.0[31] ^= 1;

        let mut call = connect(&node, &own);
        call(Op::Data(DataOp::Cluster))?;
        revoke_without(&bench, 0, id, &[]);
        let own = revocation(true);
        let puts = [(&own, nodes), (&own, NodesDigest::default()), (&decoy, nodes), (&revocation(false), nodes)]
            .map(|(token, digest)| Op::Admin(AdminOp::PutTokenAt(node.clone(), token.clone().into(), digest)));
        puts.into_iter().chain([Op::Admin(AdminOp::Status)]).map(call).collect::<Option<Vec<_>>>()
    });
    assert_eq!(answers[0], Answer::TokenPut(Vec::new()));
    assert_eq!(answers[1..], [const { Answer::Denied(Denial::Revoked) }; 4]);
}

#[test]
#[ignore = "long"]
fn a_node_that_is_cut_off_tells_a_revoked_token_no_routes() {
    let (bench, node, stolen) = revoke_behind_a_removed_node();
    let answer = eventually(|| ask(&bench.cluster.nodes[node].addr, &stolen, Op::Data(DataOp::Routes)).ok());
    assert!(!matches!(answer, Answer::Routes(_)), "a revoked token was told the routes");
}
