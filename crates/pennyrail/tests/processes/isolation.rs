//! One shard of two is out, and the other must not suffer for it (isolation of failures, promise 9).

use std::{
    fs,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use client::{Client, Credentials, Wait};
use ledger::{AccountId, Prefix, Transfer};
use server::{
    drill::{Faults, Nodes},
    local::Process,
};
use wire::{Failpoint, Grant, NodeStatus, ReplicaStatus, Role, Roster, Route, Stage};

use crate::harness::{Bench, TEST_TIMEOUT, assert_fails, currency, eventually, top_up};

/// The reserve's shard, and another that has no node in common with it.
struct Pair {
    bench: Bench,
    /// Each shard's nodes.
    healthy: Vec<usize>,
    doomed: Vec<usize>,
    /// An account of each, which nobody has paid.
    neighbour: AccountId,
    stranger: AccountId,
}

impl Pair {
    fn start() -> Pair {
        Pair::among(6)
    }

    fn among(nodes: usize) -> Pair {
        let mut bench = Bench::start(nodes);
        let reserve = AccountId::reserve(currency()).key();
        // A node that is slow to answer may be passed over. The shards then share a node, and the split is made again.
        let (prefix, [healthy, doomed]) = eventually(|| {
            bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
            let mut shards = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
            shards.sort_by_key(|shard| !shard.marker.prefix.contains(reserve));
            let [healthy, doomed] = [&shards[0], &shards[1]].map(|shard| {
                let votes =
                    |node: &usize| shard.roster.voters.iter().any(|it| it.addr == bench.cluster.nodes[*node].addr);
                Vec::from_iter((0..nodes).filter(votes))
            });
            if healthy.iter().any(|node| doomed.contains(node)) {
                _ = bench.runtime.block_on(bench.client.merge(shards[0].marker.prefix));
                return None;
            }
            Some((shards[0].marker.prefix, [healthy, doomed]))
        });
        let [neighbour, stranger] = [true, false].map(|is_near| {
            let account = (1..).map(AccountId::from).find(|it| prefix.contains(it.key()) == is_near).unwrap();
            bench.runtime.block_on(bench.client.open(account, currency())).unwrap();
            account
        });
        Pair { bench, healthy, doomed, neighbour, stranger }
    }

    fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.bench.cluster.nodes[node].kill());
    }

    fn start_again(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.bench.cluster.nodes[node].start().unwrap();
            eventually(|| self.bench.cluster.nodes[node].remote().status().ok());
        }
    }

    fn get(&self, path: &str) -> (u16, serde_json::Value) {
        self.bench.http(self.healthy[0], &self.bench.cluster.admin, &format!("GET {path}"), "")
    }

    fn wait_for_the_healthy_nodes(&self) {
        for &node in &self.healthy {
            eventually(|| can_serve(&self.bench, node).then_some(()));
        }
    }

    fn pay(&self, to: AccountId) {
        self.bench.runtime.block_on(self.bench.client.transfer(Transfer { to, ..top_up() }, Wait::Committed)).unwrap();
    }

    /// With the address of a node that is up.
    fn run(&self, args: &[&str]) -> std::process::Output {
        let node = self.bench.cluster.nodes[self.healthy[0]].addr.as_str();
        self.bench.run(args.iter().chain(&["--node", node]))
    }
}

#[test]
fn calls_that_wait_for_a_dead_shard_take_none_of_a_clients_room_for_others() {
    let mut pair = Pair::start();
    pair.kill(pair.doomed.clone());
    let (client, stranger) = (pair.bench.client.with_timeout(Duration::MAX), pair.stranger);
    pair.bench.runtime.spawn(async move { client.account_batch(&vec![stranger; 60_000]).await });
    thread::sleep(Duration::from_secs(1));
    pair.pay(pair.neighbour);
    // This is the count by which batches are refused over HTTP.
    eventually(|| (pair.bench.client.unanswered() == 0).then_some(()));
}

/// The token may make 200 requests a second, and offers 1,000.
#[test]
#[ignore = "long"]
fn transfers_that_are_refused_for_a_dead_shard_leave_the_tokens_rate_to_others() {
    let mut pair = Pair::start();
    let (token, _) = pair.bench.token(Grant { rate: Some(200), ..Grant::unlimited("app") });
    pair.kill(pair.doomed.clone());
    let transfer = || serde_json::json!({ "id": top_up().id.to_string(), "from": pair.stranger.to_string(), "to": pair.neighbour.to_string(), "amount": 1 });
    let batch = serde_json::json!({ "transfers": Vec::from_iter((0..100).map(|_| transfer())) }).to_string();
    let send = || pair.bench.http(pair.healthy[0], &token, "POST /v1/transfers/batch", &batch).0;
    eventually(|| {
        thread::scope(|scope| {
            let sent = [(); 10].map(|()| (thread::sleep(Duration::from_millis(100)), scope.spawn(send)).1);
            (sent.map(|it| it.join().unwrap()) == [503; 10]).then_some(())
        })
    });
}

/// Bug 2071. The token may make one request of each kind in a second, and makes ten in half of one. Another keeps the shard known to be down.
#[test]
#[ignore = "long"]
fn no_kind_of_request_for_a_dead_shard_uses_up_the_tokens_rate() {
    let mut pair = Pair::start();
    let (account, key) = (format!("/v1/accounts/{}", pair.stranger), top_up().id);
    let currency = format!(r#"{{"currency": "{}"}}"#, currency());
    let openings = format!(r#"{{"ids": ["{}"], {}"#, pair.stranger, &currency[1..]);
    let requests = [
        (1, format!("GET {account}"), ""),
        (1, format!("PUT {account}"), &currency[..]),
        (1, format!("DELETE {account}/holds/{key}"), ""),
        (1, format!("GET {account}/transfers/{key}"), ""),
        (1, "POST /v1/accounts/batch".into(), &openings[..]),
        (20, format!("GET {account}/entries"), ""),
        (1, format!("GET {account}/caps"), ""),
        (1, format!("PUT {account}/pockets/promo"), "{}"),
        (20, format!("GET {account}/holds"), ""),
    ];
    let tokens = requests
        .each_ref()
        .map(|(rate, ..)| pair.bench.token(Grant { rate: Some(*rate), ..Grant::unlimited("app") }).0);
    pair.kill(pair.doomed.clone());
    for ((_, request, body), token) in requests.iter().zip(tokens) {
        let (is_over, began) = (AtomicBool::new(false), Instant::now());
        let send = |token| pair.bench.http(pair.healthy[0], token, request, body).0;
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    while !is_over.load(Relaxed) && began.elapsed() < TEST_TIMEOUT {
                        send(&pair.bench.cluster.admin);
                        thread::sleep(Duration::from_millis(20));
                    }
                });
            }
            let is_free = || {
                thread::scope(|scope| {
                    let sent =
                        [(); 10].map(|()| (thread::sleep(Duration::from_millis(50)), scope.spawn(|| send(&token))).1);
                    sent.map(|it| it.join().unwrap()).iter().all(|status| [200, 503].contains(status))
                })
            };
            while !is_free() {
                assert!(began.elapsed() < TEST_TIMEOUT, "{request} uses up the rate");
                thread::sleep(Duration::from_secs(1));
            }
            is_over.store(true, Relaxed);
        });
    }
}

/// Bug 2074. Its nodes have no zones. One that holds only the dead shard still reaches the other's majority.
#[test]
#[ignore = "long"]
fn a_node_refuses_greetings_only_while_it_reaches_no_majority_of_any_shard() {
    let mut pair = Pair::start();
    let (node, [first, second]) = (pair.doomed[0], [pair.healthy[0], pair.healthy[1]]);
    let greet =
        |pair: &Pair| pair.bench.http(node, &pair.bench.cluster.admin, "POST /v1/batch", r#"{"requests": []}"#).0;
    let mut caller = pair.bench.web(node, &pair.bench.cluster.admin);
    caller.send("GET /v1/shards", "");
    pair.kill(pair.doomed[1..].to_vec());
    thread::sleep(Duration::from_secs(5));
    eventually(|| (greet(&pair) == 200).then_some(()));
    pair.kill([first, second]);
    eventually(|| (greet(&pair) == 503).then_some(()));
    pair.start_again([first]);
    eventually(|| (greet(&pair) == 200).then_some(()));
}

#[test]
#[ignore = "long"]
fn changes_prints_the_healthy_shards_events_before_it_fails() {
    let mut pair = Pair::start();
    let cursor = pair.get("/v1/changes?cursor=now").1["cursor"].clone();
    pair.kill(pair.doomed.clone());
    pair.pay(pair.neighbour);
    let output = pair.run(&["changes", "--cursor", cursor.as_str().unwrap()]);
    assert_eq!((output.status.success(), String::from_utf8_lossy(&output.stdout).lines().count()), (false, 2));
}

/// Each would otherwise hold its connection, and its place among the transfers of batches, for five seconds.
#[test]
#[ignore = "long"]
fn requests_that_need_a_shard_which_is_known_to_be_down_are_refused_at_once_until_it_is_back() {
    let mut pair = Pair::start();
    pair.kill(pair.doomed.clone());
    let (reserve, stranger) = (AccountId::reserve(currency()), pair.stranger);
    let send = |pair: &Pair, [from, to]: [AccountId; 2]| {
        let transfer = format!(r#"{{"id": "{}", "from": "{from}", "to": "{to}", "amount": 1}}"#, top_up().id);
        let (body, sent) = (format!(r#"{{"wait": "committed", "transfers": [{transfer}]}}"#), Instant::now());
        let (status, answer) =
            pair.bench.http(pair.healthy[0], &pair.bench.cluster.admin, "POST /v1/transfers/batch", &body);
        (status, answer["outcomes"][0]["status"].as_u64(), sent.elapsed())
    };
    for accounts in [[stranger, reserve], [reserve, stranger]] {
        let (is_refused, began) = (AtomicBool::new(false), Instant::now());
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    while !is_refused.load(Relaxed) && began.elapsed() < TEST_TIMEOUT {
                        let (status, _, wait) = send(&pair, accounts);
                        is_refused.fetch_or(status == 503 && wait < Duration::from_secs(1), Relaxed);
                    }
                });
            }
        });
        assert!(is_refused.into_inner(), "no transfer of {accounts:?} was refused within a second");
    }
    pair.start_again(pair.doomed.clone());
    eventually(|| (send(&pair, [reserve, stranger]).1 == Some(201)).then_some(()));
    eventually(|| matches!(send(&pair, [stranger, reserve]).1, Some(201 | 422)).then_some(()));
}

#[test]
fn after_every_node_has_restarted_a_shard_without_a_majority_is_found_and_paid() {
    let mut pair = Pair::start();
    let applied_at = |node: &usize| {
        let replicas = pair.bench.cluster.nodes[*node].remote().status().map(|it| it.replicas).unwrap_or_default();
        replicas.iter().map(|replica| replica.applied).max()
    };
    // A restarted replica applies only what its own log says was committed, which trails by a write.
    let survivor = pair.doomed[0];
    for _ in 0..2 {
        let before = eventually(|| applied_at(&survivor));
        pair.bench.runtime.block_on(pair.bench.client.open(pair.stranger, currency())).unwrap();
        eventually(|| applied_at(&survivor).filter(|&applied| applied > before));
    }
    pair.bench.cluster.nodes[survivor].stop().unwrap();
    pair.kill(0..6);
    pair.start_again(pair.healthy.clone().into_iter().chain([survivor]));

    pair.wait_for_the_healthy_nodes();
    let shards = eventually(|| Some(pair.get("/v1/shards")).filter(|(status, _)| *status == 200)).1;
    assert_eq!(shards["shards"].as_array().map(Vec::len), Some(2), "{shards}");
    pair.pay(pair.stranger);
}

#[test]
#[ignore = "long"]
fn after_every_node_has_restarted_the_absent_nodes_of_a_lost_shard_are_not_disowned() {
    let mut pair = Pair::start();
    pair.kill(0..6);
    pair.start_again(pair.healthy.clone());
    pair.wait_for_the_healthy_nodes();
    pair.pay(pair.neighbour);

    let status = eventually(|| Some(pair.get("/v1/status")).filter(|(status, _)| *status == 200)).1;
    let findings = status["findings"].to_string();
    assert!(findings.contains("no_majority") && findings.contains("node_dead"), "{findings}");
    assert!(!findings.contains("node_off"), "{findings}");
    eventually(|| pair.run(&["nodes"]).status.success().then_some(()));
    let name = &pair.bench.cluster.nodes[pair.doomed[0]].name;
    assert_fails(&pair.run(&["remove", name]), "may hold a shard whose nodes are not known");
}

/// The guide says to delete a node's folder once its drain has returned.
#[test]
#[ignore = "long"]
fn an_absent_node_of_a_lost_shard_is_not_called_empty() {
    let mut pair = Pair::start();
    // An order needs the first key's shard.
    if pair.stranger.key() < pair.neighbour.key() {
        std::mem::swap(&mut pair.healthy, &mut pair.doomed);
    }
    pair.kill(0..6);
    pair.start_again(pair.healthy.clone());
    pair.wait_for_the_healthy_nodes();
    let name = &pair.bench.cluster.nodes[pair.doomed[0]].name;
    assert_fails(&pair.run(&["drain", name]), "may hold a shard whose nodes are not known");
}

/// A node's HTTP server is a client, whose route is from before the seal. It refuses at once what needs a shard that is down.
#[test]
#[ignore = "long"]
fn over_http_the_half_that_stays_is_served_while_requests_wait_for_the_frozen_half() {
    let bench = Bench::start(3);
    let [staying, frozen] = Prefix::ROOT
        .halves()
        .unwrap()
        .map(|half| (1..).map(AccountId::from).find(|account| half.contains(account.key())).unwrap());
    let read = |account| bench.http(0, &bench.cluster.admin, &format!("GET /v1/accounts/{account}"), "").0;
    // The first answer may come before the route does.
    (0..3).for_each(|_| eventually(|| (read(staying) == 404).then_some(())));
    let holds = [Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed }];
    bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(&holds).unwrap());
    eventually(|| bench.runtime.block_on(bench.client.split(Prefix::ROOT)).ok());
    eventually(|| (stage_of_the_split(&bench) == Some(Stage::Sealed)).then_some(()));

    thread::scope(|scope| {
        let waiting = scope.spawn(|| read(frozen));
        thread::sleep(Duration::from_secs(3));
        assert_eq!(read(staying), 404);
        assert_eq!(waiting.join().unwrap(), 503);
    });
}

/// No route leads to a split's receiver until it serves, and after the seal no other group can take its keys.
#[test]
#[ignore = "long"]
fn an_absent_node_of_a_sealed_splits_receiver_is_not_disowned() {
    let mut bench = Bench::start(6);
    let hold = |bench: &Bench, holds: &[Failpoint]| {
        bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(holds).unwrap())
    };
    let giver = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0);
    let is_giver = |addr| giver.roster.voters.iter().any(|voter| voter.addr == addr);
    let (givers, others): (Vec<_>, Vec<_>) = (0..6).partition(|&node| is_giver(bench.cluster.nodes[node].addr.clone()));
    hold(&bench, &[Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed }]);
    eventually(|| bench.runtime.block_on(bench.client.split(Prefix::ROOT)).ok());
    let seed = bench.cluster.nodes[givers[0]].addr.clone();
    let has_sealed = |routes: Vec<Arc<Route>>| routes.iter().any(|route| route.marker.prefix != Prefix::ROOT);
    eventually(|| bench.runtime.block_on(bench.client.routes(Some(seed.clone()))).is_ok_and(has_sealed).then_some(()));
    let holds_one = |&&node: &&usize| !bench.cluster.nodes[node].remote().status().unwrap().replicas.is_empty();
    let name = bench.cluster.nodes[*eventually(|| others.iter().find(holds_one))].name.clone();
    others.iter().for_each(|&node| bench.cluster.nodes[node].kill());

    let run = |args: &[&str]| bench.run(args.iter().chain(&["--node", seed.as_str(), "--timeout", "2s"]));
    let status = String::from_utf8(run(&["status"]).stdout).unwrap();
    assert!(status.contains("No answer from") && !status.contains("No shard counts on such a node"), "{status}");
    assert_fails(&run(&["drain", &name]), "may hold a shard whose nodes are not known");
    assert_fails(&run(&["remove", &name]), "may hold a shard whose nodes are not known");
}

/// The only route to the shard comes from a member that was replaced while it was away, and does not name its replacement.
#[test]
#[ignore = "long"]
fn after_every_node_has_restarted_a_former_members_roster_disowns_nobody() {
    let mut pair = Pair::start();
    if pair.stranger.key() < pair.neighbour.key() {
        std::mem::swap(&mut pair.healthy, &mut pair.doomed);
    }
    let former = pair.doomed[0];
    let order = |pair: &Pair, node: usize, flags: &[&str]| {
        pair.run(&[&["drain", pair.bench.cluster.nodes[node].name.as_str()], flags].concat())
    };
    pair.bench.cluster.nodes[former].stop().unwrap();
    eventually(|| order(&pair, former, &[]).status.success().then_some(()));
    eventually(|| order(&pair, former, &["--undo"]).status.success().then_some(()));
    let holds_both = |node: &usize| pair.bench.cluster.nodes[*node].remote().status().unwrap().replicas.len() == 2;
    let replacement = pair.healthy.iter().copied().find(holds_both).unwrap();
    pair.kill(0..6);
    pair.healthy.retain(|&node| node != replacement);
    pair.start_again(pair.healthy.clone().into_iter().chain([former]));

    // Its replica of the shard that serves is moved away, and the other cannot be.
    let drained = eventually(|| Some(order(&pair, replacement, &[])).filter(|output| !output.stdout.is_empty()));
    assert_fails(&drained, "may hold a shard whose nodes are not known");
    let findings = pair.get("/v1/status").1["findings"].to_string();
    assert!(findings.contains("node_dead") && !findings.contains("node_off"), "{findings}");
}

#[test]
#[ignore = "long"]
fn a_node_whose_volume_is_not_mounted_is_not_called_empty() {
    let mut pair = Pair::start();
    // An order needs the first key's shard.
    if pair.stranger.key() < pair.neighbour.key() {
        std::mem::swap(&mut pair.healthy, &mut pair.doomed);
    }
    pair.kill(0..6);
    pair.start_again(pair.healthy.clone());
    pair.wait_for_the_healthy_nodes();
    let late = pair.doomed[0];
    let node = &pair.bench.cluster.nodes[late];
    std::fs::rename(&node.data, node.data.with_extension("volume")).unwrap();
    pair.start_again([late]);
    let node = &pair.bench.cluster.nodes[late];
    eventually(|| pair.bench.runtime.block_on(pair.bench.client.status(Some(node.addr.clone()))).ok());

    let status = String::from_utf8(pair.run(&["status"]).stdout).unwrap();
    assert!(status.contains("No majority") && !status.contains("Nothing is kept"), "{status}");
    assert_fails(&pair.run(&["drain", &node.name]), "may hold a shard whose nodes are not known");
}

/// Six nodes, of which a split has chosen the three that held nothing. It is held at this stage. Gives one of those.
pub fn with_a_split_held_at(stage: Stage) -> (Bench, usize) {
    with_a_split_held_among(6, stage)
}

fn with_a_split_held_among(nodes: usize, stage: Stage) -> (Bench, usize) {
    loop {
        let mut bench = Bench::start(nodes);
        let giver = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0);
        let holds = [Failpoint { prefix: Prefix::ROOT, stage }];
        bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(&holds).unwrap());
        eventually(|| bench.runtime.block_on(bench.client.split(Prefix::ROOT)).ok());
        eventually(|| (stage_of_the_split(&bench) == Some(stage)).then_some(()));
        let is_chosen = |it: &NodeStatus| it.replicas.iter().any(|it| it.group != giver.marker.group);
        let is_giver = |it: &NodeStatus| it.replicas.iter().any(|it| it.group == giver.marker.group);
        let chosen = eventually(|| Some(bench.cluster.statuses()).filter(|all| all.iter().any(is_chosen)));
        // Nodes that are slow to answer may be passed over.
        if let Some(chosen) = chosen.iter().find(|it| is_chosen(it) && !is_giver(it)) {
            let node = bench.cluster.nodes.iter().position(|node| node.addr == chosen.addr).unwrap();
            return (bench, node);
        }
    }
}

fn stage_of_the_split(bench: &Bench) -> Option<Stage> {
    let replicas = bench.cluster.statuses().into_iter().flat_map(|node| node.replicas);
    replicas.filter(|it| it.marker.is_some()).filter_map(|it| Some(it.handoff?.1)).max()
}

#[test]
#[ignore = "long"]
fn a_silent_node_is_not_called_empty_while_a_split_that_has_chosen_it_goes_on() {
    let (mut bench, chosen) = with_a_split_held_at(Stage::Copying);
    bench.cluster.nodes[chosen].kill();
    let seed = bench.cluster.nodes[(chosen + 1) % 6].addr.clone();
    let drained = bench.run(["drain", &bench.cluster.nodes[chosen].name, "--node", seed.as_str()]);
    let leaders =
        bench.cluster.statuses().into_iter().flat_map(|node| node.replicas).filter(|it| it.role == Role::Leader);
    let goes_on = leaders.filter(|it| it.marker.is_some()).any(|it| it.handoff.is_some());
    assert!(!(drained.status.success() && goes_on), "{}", String::from_utf8_lossy(&drained.stdout));
}

/// Otherwise the node would pass for ready, and the loss of the next disk in a rolling round would end the new shard.
#[test]
#[ignore = "long"]
fn a_split_is_not_sealed_once_one_of_its_nodes_has_come_back_without_its_replica() {
    for harm in [Process::wipe, Process::lose_power] {
        let (mut bench, chosen) = with_a_split_held_at(Stage::Copying);
        harm(&mut bench.cluster.nodes[chosen]).unwrap();
        bench.cluster.nodes[chosen].start().unwrap();
        eventually(|| stage_of_the_split(&bench).is_none().then_some(()));
        assert_eq!(bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().len(), 1);
    }
}

#[test]
#[ignore = "long"]
fn a_split_is_not_sealed_on_to_a_node_that_has_been_removed() {
    let (mut bench, chosen) = with_a_split_held_at(Stage::Copying);
    bench.cluster.nodes[chosen].kill();
    let seed = bench.cluster.nodes[(chosen + 1) % 6].addr.clone();
    let run = |args: &[&str]| bench.run(args.iter().chain(&["--node", seed.as_str()]));
    let status = String::from_utf8(run(&["status"]).stdout).unwrap();
    assert!(!status.contains("No shard counts on such a node"), "{status}");
    eventually(|| run(&["remove", &bench.cluster.nodes[chosen].name]).status.success().then_some(()));
    eventually(|| stage_of_the_split(&bench).is_none().then_some(()));
}

/// Gives a node of a sealed split's new group, which has come back on a new disk.
fn with_a_receiver_that_has_lost_a_disk() -> (Bench, usize) {
    let (mut bench, chosen) = with_a_split_held_at(Stage::Sealed);
    let node = &mut bench.cluster.nodes[chosen];
    node.wipe().unwrap();
    node.start().unwrap();
    let addr = node.addr.clone();
    eventually(|| bench.runtime.block_on(bench.client.status(Some(addr.clone()))).ok());
    (bench, chosen)
}

#[test]
fn status_warns_of_a_copy_that_a_splits_new_group_has_lost() {
    let (bench, _) = with_a_receiver_that_has_lost_a_disk();
    let warns =
        || String::from_utf8(bench.run(["status"]).stdout).unwrap().contains("Too few copies of a shard that a split");
    eventually(|| warns().then_some(()));
}

/// The routes name only the giver's nodes, whose disks are not enough for the half that it has sealed.
#[test]
fn status_asks_for_the_nodes_of_a_sealed_splits_new_group_beside_those_of_its_giver() {
    let (mut bench, chosen) = with_a_split_held_at(Stage::Sealed);
    let others = Vec::from_iter(nodes_of_the_new_group(&bench).into_iter().filter(|&node| node != chosen));
    (0..6).filter(|&node| node != chosen).for_each(|node| bench.cluster.nodes[node].kill());
    let [one, other] = [others[0], others[1]].map(|node| &bench.cluster.nodes[node].name);
    let advice = format!("The shard that a split is making needs {one} and {other}");
    let status = || bench.run_as_nodes(["status", "--node", bench.cluster.nodes[chosen].addr.as_str()]).stdout;
    eventually(|| String::from_utf8(status()).unwrap().contains(&advice).then_some(()));
}

/// Waits until status has a finding with this code, and gives its summary and advice.
pub fn await_finding(bench: &Bench, node: usize, code: &str) -> String {
    eventually(|| {
        let printed = bench.run(["status", "--json", "--node", bench.cluster.nodes[node].addr.as_str()]).stdout;
        let status: serde_json::Value = serde_json::from_slice(&printed).ok()?;
        let finding = status["findings"].as_array()?.iter().find(|it| it["code"] == code)?;
        Some(format!("{} {}", finding["summary"].as_str()?, finding["advice"].as_str()?))
    })
}

#[test]
#[ignore = "long"]
fn status_asks_for_trust_in_a_sealed_splits_new_group() {
    let (mut bench, _) = with_a_split_held_at(Stage::Sealed);
    let members = nodes_of_the_new_group(&bench);
    members.iter().for_each(|&node| bench.cluster.nodes[node].lose_power().unwrap());
    members[1..].iter().for_each(|&node| bring_back(&mut bench, node));
    let awaited = format!("Bring back {}.", bench.cluster.nodes[members[0]].name);
    let is_asked = |said: String| said.contains("1*") && said.contains(&awaited);
    eventually(|| is_asked(await_finding(&bench, members[1], "needs_trust")).then_some(()));
    let status = bench.run(["status", "--node", bench.cluster.nodes[members[1]].addr.as_str()]).stdout;
    assert!(!String::from_utf8(status).unwrap().contains("mends by itself"));
}

/// With all three gone, only the giver can say where they were.
#[test]
fn status_asks_for_the_folders_of_a_sealed_splits_new_group() {
    let (mut bench, members) = loop {
        let (bench, _) = with_a_split_held_at(Stage::Sealed);
        if bench.cluster.statuses().iter().all(|node| node.replicas.len() == 1) {
            let members = nodes_of_the_new_group(&bench);
            break (bench, members);
        }
    };
    let giver = (0..6).find(|node| !members.contains(node)).unwrap();
    let seed = bench.cluster.nodes[giver].addr.to_string();
    for lost in [&members[..2], &members[2..]] {
        lost.iter().for_each(|&node| bench.cluster.nodes[node].kill());
        for &node in lost {
            bench.cluster.nodes[node].wipe().unwrap();
            bench.cluster.nodes[node].command.extend(["--join".into(), seed.clone()]);
            bring_back(&mut bench, node);
        }
        let is_named = |said: String| lost.iter().all(|&node| said.contains(&bench.cluster.nodes[node].name));
        eventually(|| is_named(await_finding(&bench, giver, "disks_lost")).then_some(()));
    }
}

/// Their disks are the right ones, so nothing but the absence of the replicas shows it.
#[test]
fn status_names_the_nodes_of_a_sealed_splits_new_group_that_are_on_copies_from_before_it() {
    let (mut bench, copied) = loop {
        let mut bench = Bench::start(6);
        let giver = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster;
        let is_idle = |node: &usize| giver.members().all(|it| it.addr != bench.cluster.nodes[*node].addr);
        let copied = Vec::from_iter((0..6).filter(is_idle).take(2));
        for &node in &copied {
            bench.cluster.nodes[node].kill();
            let data = &bench.cluster.nodes[node].data;
            assert!(Command::new("cp").arg("-a").arg(data).arg(data.with_extension("old")).status().unwrap().success());
            bring_back(&mut bench, node);
            eventually(|| is_ready(&bench, node).then_some(()));
        }
        let holds = [Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed }];
        bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(&holds).unwrap());
        eventually(|| bench.runtime.block_on(bench.client.split(Prefix::ROOT)).ok());
        eventually(|| (stage_of_the_split(&bench) == Some(Stage::Sealed)).then_some(()));
        // A node that is slow to answer may be passed over.
        if copied.iter().all(|node| nodes_of_the_new_group(&bench).contains(node)) {
            break (bench, copied);
        }
    };
    copied.iter().for_each(|&node| bench.cluster.nodes[node].lose_power().unwrap());
    for &node in &copied {
        let data = &bench.cluster.nodes[node].data;
        fs::remove_dir_all(data).and_then(|()| fs::rename(data.with_extension("old"), data)).unwrap();
        bring_back(&mut bench, node);
    }
    let said = await_finding(&bench, copied[0], "no_majority");
    let is_named = |&node: &usize| said.contains(&bench.cluster.nodes[node].name);
    assert!(said.contains("1*") && said.contains("with the same data folder") && copied.iter().all(is_named), "{said}");
}

#[test]
#[ignore = "long"]
fn the_last_node_of_a_sealed_splits_new_group_is_not_ready_until_that_group_is_whole() {
    // The giver must keep its own majority, so that the node reaches some shard.
    let (mut bench, chosen) = loop {
        let (bench, chosen) = with_a_split_held_at(Stage::Sealed);
        if bench.cluster.statuses().iter().all(|node| node.replicas.len() == 1) {
            break (bench, chosen);
        }
    };
    eventually(|| is_ready(&bench, chosen).then_some(()));
    let others = Vec::from_iter(nodes_of_the_new_group(&bench).into_iter().filter(|&node| node != chosen));
    others.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    assert_is_counted_on(&bench, chosen);
    bring_back(&mut bench, others[0]);
    assert_is_counted_on(&bench, chosen);
    bring_back(&mut bench, others[1]);
    eventually(|| is_ready(&bench, chosen).then_some(()));
}

fn is_ready(bench: &Bench, node: usize) -> bool {
    bench.http(node, &Credentials::default(), "GET /readyz", "").0 == 200
}

fn can_serve(bench: &Bench, node: usize) -> bool {
    bench.http(node, &Credentials::default(), "GET /servez", "").0 == 200
}

/// Starts a node that has been stopped.
fn bring_back(bench: &mut Bench, node: usize) {
    bench.cluster.nodes[node].start().unwrap();
    eventually(|| bench.cluster.nodes[node].remote().status().ok());
}

/// Asks until the node has three times given the reason that a shard lacks a copy.
fn assert_is_counted_on(bench: &Bench, node: usize) {
    for _ in 0..3 {
        eventually(|| {
            thread::sleep(Duration::from_millis(100));
            let (status, problem) = bench.http(node, &Credentials::default(), "GET /readyz", "");
            assert_ne!(status, 200, "a node that has lost its replica was ready");
            problem.to_string().contains("not known to have all its copies").then_some(())
        });
    }
}

/// The nodes that hold a replica of a split's new group.
pub fn nodes_of_the_new_group(bench: &Bench) -> Vec<usize> {
    let takes = |node: &Process| node.remote().status().unwrap().replicas.iter().any(|it| it.marker.is_none());
    Vec::from_iter((0..bench.cluster.nodes.len()).filter(|&node| takes(&bench.cluster.nodes[node])))
}

/// Every node has restarted during a sealed split, whose two groups do not hear each other. Gives a node of the giver.
fn restart_a_sealed_split_that_waits_for_a_link() -> (Bench, usize) {
    // A node that is slow to answer may be passed over for one of the giver's.
    let mut bench = loop {
        let (bench, _) = with_a_split_held_at(Stage::Sealed);
        if bench.cluster.statuses().iter().all(|node| node.replicas.len() == 1) {
            break bench;
        }
    };
    let members = nodes_of_the_new_group(&bench);
    let givers = Vec::from_iter((0..6).filter(|node| !members.contains(node)));
    // A restarted replica applies only what its own log says was committed, which trails by a write.
    let applied = |node: &usize| bench.cluster.nodes[*node].remote().status().unwrap().replicas[0].applied;
    for account in (1..).map(AccountId::from).filter(|it| Prefix::ROOT.halves().unwrap()[0].contains(it.key())).take(3)
    {
        let before = givers.iter().map(applied).max().unwrap();
        eventually(|| bench.runtime.block_on(bench.client.open(account, currency())).ok());
        eventually(|| givers.iter().all(|node| applied(node) > before).then_some(()));
    }
    bench.cluster.nodes.iter_mut().for_each(Process::kill);
    let others = Nodes::These(givers.iter().map(|&node| bench.cluster.nodes[node].addr.clone()).collect());
    let cut = Faults { mute_to: others.clone(), deaf_to: others, ..Faults::default() };
    for node in members {
        bring_back(&mut bench, node);
        bench.cluster.nodes[node].remote().set_faults(&cut).unwrap();
    }
    givers.iter().for_each(|&node| bring_back(&mut bench, node));
    (bench, givers[0])
}

#[test]
#[ignore = "long"]
fn the_shards_are_listed_after_a_restart_during_a_sealed_split() {
    let (bench, giver) = restart_a_sealed_split_that_waits_for_a_link();
    let get = |request| bench.http(giver, &bench.cluster.admin, request, "");
    eventually(|| (get("GET /v1/status").1["shards"][1]["state"] == "sealed").then_some(()));
    assert_eq!(get("GET /v1/shards").0, 200, "the shards were not listed");
}

/// The latest roster that a replica of a split's new group has.
fn roster_of_the_new_group(bench: &Bench) -> Option<Roster> {
    let replicas = bench.cluster.statuses().into_iter().flat_map(|node| node.replicas);
    replicas.filter(|it| it.marker.is_none()).map(|it| it.roster).max_by_key(|roster| roster.version)
}

/// The group replaces that replica after ten seconds, while the split stays sealed.
#[test]
#[ignore = "long"]
fn a_node_is_not_ready_until_a_splits_new_group_does_without_its_lost_replica() {
    let (bench, chosen) = with_a_receiver_that_has_lost_a_disk();
    let own = eventually(|| bench.cluster.nodes[chosen].remote().status().ok());
    eventually(|| is_ready(&bench, chosen).then_some(()));
    let voters = eventually(|| roster_of_the_new_group(&bench)).voters;
    let is_lost = voters.iter().any(|voter| voter.addr == own.addr && voter.disk != own.disk);
    assert!(!is_lost, "a node that has lost its replica was ready");
    assert_eq!(stage_of_the_split(&bench), Some(Stage::Sealed));
}

/// Only the giver's leader knows of the replacement. The member that it has replaced is up, and has the first roster.
#[test]
#[ignore = "long"]
fn a_replacement_in_a_splits_new_group_is_not_ready_without_its_disk() {
    let (mut bench, former) = with_a_split_held_among(7, Stage::Sealed);
    let first = nodes_of_the_new_group(&bench);
    let split = bench.cluster.statuses().iter().flat_map(|it| &it.replicas).find_map(|it| it.handoff).unwrap().0;
    bench.cluster.nodes[former].kill();
    let addrs = Vec::from_iter(bench.cluster.nodes.iter().map(|node| node.addr.clone()));
    let ask = |node: usize| bench.runtime.block_on(bench.client.receiver_roster(addrs[node].clone(), split)).ok()?;
    let has_moved = |roster: &Roster| roster.members().all(|member| member.addr != addrs[former]);
    let present = eventually(|| (0..7).filter(|&node| node != former).filter_map(ask).find(has_moved));
    let members = Vec::from_iter((0..7).filter(|&node| present.voters.iter().any(|it| it.addr == addrs[node])));
    let replacement = *members.iter().find(|node| !first.contains(node)).unwrap();

    let seed = (0..7).find(|node| *node != former && !members.contains(node)).unwrap();
    members.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    bring_back(&mut bench, former);
    bench.cluster.nodes[replacement].wipe().unwrap();
    bench.cluster.nodes[replacement].command.extend(["--join".into(), addrs[seed].to_string()]);
    bring_back(&mut bench, replacement);
    assert_is_counted_on(&bench, replacement);
}

#[test]
#[ignore = "long"]
fn a_rebooted_node_of_a_sealed_splits_new_group_is_ready_once_that_group_is_whole() {
    let (mut bench, chosen) = with_a_split_held_at(Stage::Sealed);
    bench.cluster.nodes[chosen].stop().unwrap();
    bring_back(&mut bench, chosen);
    eventually(|| is_ready(&bench, chosen).then_some(()));
    bench.cluster.nodes[chosen].lose_power().unwrap();
    bring_back(&mut bench, chosen);
    assert_is_counted_on(&bench, chosen);

    bench.cluster.nodes.iter().for_each(|node| node.remote().set_holds(&[]).unwrap());
    eventually(|| is_ready(&bench, chosen).then_some(()));
    let is_new = |it: &ReplicaStatus| it.role == Role::Leader && it.anchor.0 > 0;
    let leader = eventually(|| bench.cluster.statuses().into_iter().flat_map(|node| node.replicas).find(is_new));
    let votes = |it: &ReplicaStatus| it.vouched && leader.roster.voters.iter().any(|voter| voter.replica == it.replica);
    assert!(bench.cluster.statuses().iter().flat_map(|node| &node.replicas).filter(|it| votes(it)).count() >= 3);
}

#[test]
#[ignore = "long"]
fn a_sealed_split_whose_new_group_is_silent_keeps_every_node_from_being_ready_and_none_from_serving() {
    // A node that is slow to answer may be passed over for one of the giver's.
    let (mut bench, chosen, members) = loop {
        let (bench, chosen) = with_a_split_held_at(Stage::Sealed);
        if bench.cluster.statuses().iter().all(|node| node.replicas.len() == 1) {
            let members = nodes_of_the_new_group(&bench);
            break (bench, chosen, members);
        }
    };
    members.iter().for_each(|&node| bench.cluster.nodes[node].kill());
    let outsider = (0..6).find(|node| !members.contains(node)).unwrap();
    eventually(|| can_serve(&bench, outsider).then_some(()));
    assert!(!is_ready(&bench, outsider));
    bench.cluster.nodes[chosen].wipe().unwrap();
    bring_back(&mut bench, chosen);
    assert_is_counted_on(&bench, chosen);
}

/// The half that it has given keeps the route from before the split, which names the old leader.
#[test]
fn a_givers_nodes_are_ready_after_its_leader_has_changed_during_a_sealed_split() {
    let (mut bench, _) = with_a_split_held_at(Stage::Sealed);
    let leads = |it: &ReplicaStatus| it.role == Role::Leader && it.marker.is_some();
    let leader = |bench: &Bench| {
        let has_it = |node: &Process| node.remote().status().is_ok_and(|it| it.replicas.iter().any(leads));
        eventually(|| bench.cluster.nodes.iter().position(has_it))
    };
    let old = leader(&bench);
    bench.cluster.nodes[old].stop().unwrap();
    let new = leader(&bench);
    eventually(|| can_serve(&bench, new).then_some(()));
    bring_back(&mut bench, old);
    eventually(|| is_ready(&bench, new).then_some(()));
}

/// To that node it is only a dead shard, which may never have chosen it.
#[test]
#[ignore = "long"]
fn a_node_is_not_ready_while_every_other_node_of_its_split_is_silent() {
    let (mut pair, members) = loop {
        let pair = Pair::among(9);
        let Bench { cluster, runtime, client, .. } = &pair.bench;
        let prefix = Prefix::ROOT.halves().unwrap().into_iter().find(|it| it.contains(pair.stranger.key())).unwrap();
        let holds = [Failpoint { prefix, stage: Stage::Sealed }];
        cluster.nodes.iter().for_each(|node| node.remote().set_holds(&holds).unwrap());
        eventually(|| runtime.block_on(client.split(prefix)).ok());
        eventually(|| (stage_of_the_split(&pair.bench) == Some(Stage::Sealed)).then_some(()));
        let members = nodes_of_the_new_group(&pair.bench);
        // A node that is slow to answer may be passed over.
        let is_apart = members.iter().all(|node| !pair.healthy.contains(node));
        if is_apart && members.iter().any(|node| !pair.doomed.contains(node)) {
            break (pair, members);
        }
    };
    pair.kill([&pair.doomed[..], &members].concat());
    let seed = pair.bench.cluster.nodes[pair.healthy[0]].addr.to_string();
    let chosen = *members.iter().find(|node| !pair.doomed.contains(node)).unwrap();
    pair.bench.cluster.nodes[chosen].wipe().unwrap();
    pair.bench.cluster.nodes[chosen].command.extend(["--join".into(), seed]);
    pair.start_again([chosen]);
    assert_is_counted_on(&pair.bench, chosen);
}

/// That leader may have chosen the node. It is also the last to answer the command, which then asks it for the node's record.
#[test]
#[ignore = "long"]
fn a_node_is_not_called_empty_while_a_leader_has_not_heard_of_its_drain() {
    let mut pair = Pair::among(7);
    // An order needs the first key's shard.
    if pair.stranger.key() < pair.neighbour.key() {
        std::mem::swap(&mut pair.healthy, &mut pair.doomed);
    }
    let nodes = &pair.bench.cluster.nodes;
    let spare = (0..7).find(|node| !pair.healthy.contains(node) && !pair.doomed.contains(node)).unwrap();
    let others = Nodes::These(pair.healthy.iter().chain([&spare]).map(|&node| nodes[node].addr.clone()).collect());
    let cut = Faults { mute_to: others.clone(), deaf_to: others, ..Faults::default() };
    pair.doomed.iter().for_each(|&node| nodes[node].remote().set_faults(&cut).unwrap());

    let order = format!("POST /v1/nodes/{}/drain", nodes[spare].name);
    let confirmed =
        || Some(pair.bench.order(pair.healthy[0], &pair.bench.cluster.admin, &order, "")).filter(|it| it.0 == 202);
    assert_eq!(eventually(confirmed).1["state"], "draining");
    assert_fails(&pair.run(&["drain", &nodes[spare].name]), "may hold a shard whose nodes are not known");
}

/// Four nodes, of which the one that holds nothing is cut off from the others, but not from callers.
fn cut_off_the_idle_node() -> (Bench, usize) {
    let mut bench = Bench::start(4);
    let roster = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster;
    let nodes = &bench.cluster.nodes;
    let idle = nodes.iter().position(|node| roster.members().all(|member| member.addr != node.addr)).unwrap();
    eventually(|| (bench.http(idle, &bench.cluster.admin, "GET /readyz", "").0 == 200).then_some(()));
    let others = Nodes::These(roster.members().map(|member| member.addr.clone()).collect());
    nodes[idle].remote().set_faults(&Faults { mute_to: others.clone(), deaf_to: others, ..Faults::default() }).unwrap();
    (bench, idle)
}

/// A node that is cut off tells only the nodes' secret where the others are, so a token needs a second seed.
fn clients_of_the_cut_off(bench: &Bench, node: usize) -> [Client; 2] {
    let (_inside, addr) = (bench.runtime.enter(), |node: usize| bench.cluster.nodes[node % 4].addr.clone());
    let callers =
        [(vec![addr(node)], bench.nodes_secret()), (vec![addr(node), addr(node + 1)], bench.cluster.admin.clone())];
    callers.map(|(seeds, credentials)| {
        let client = Client::new(seeds, credentials).with_timeout(TEST_TIMEOUT);
        // A client turns first to the node that it heard last.
        _ = bench.runtime.block_on(client.with_timeout(Duration::from_secs(1)).status(Some(addr(node))));
        client
    })
}

#[test]
#[ignore = "long"]
fn an_audit_passes_over_a_node_that_is_cut_off() {
    let (bench, idle) = cut_off_the_idle_node();
    clients_of_the_cut_off(&bench, idle).iter().for_each(|it| _ = bench.runtime.block_on(it.audit()).unwrap());
}

#[test]
fn a_backup_passes_over_a_node_that_is_cut_off() {
    let (bench, idle) = cut_off_the_idle_node();
    clients_of_the_cut_off(&bench, idle)
        .iter()
        .for_each(|it| _ = bench.runtime.block_on(it.backup(|_, _| {})).unwrap());
}

#[test]
#[ignore = "long"]
fn a_running_node_that_cannot_check_the_token_is_not_listed_as_dead_nor_removed() {
    let (bench, idle) = cut_off_the_idle_node();
    let (name, asked) = (&bench.cluster.nodes[idle].name, (idle + 1) % 4);
    let printed = serde_json::from_slice(&bench.run(["nodes", "--json"]).stdout).unwrap();
    for list in [printed, bench.http(asked, &bench.cluster.admin, "GET /v1/nodes", "").1] {
        let listed = list["nodes"].as_array().unwrap().iter().find(|node| node["name"] == **name).unwrap();
        assert_eq!(listed["state"], "withheld");
    }
    assert_fails(&bench.run(["remove", name]), "is running");
}

/// What status says of nodes that are cut off, on the command line and over HTTP.
fn warnings_of_cuts(bench: &Bench, asked: usize) -> [Option<String>; 2] {
    let printed = bench.run(["status", "--json", "--node", bench.cluster.nodes[asked].addr.as_str()]).stdout;
    let served = bench.http(asked, &bench.cluster.admin, "GET /v1/status", "").1;
    [serde_json::from_slice(&printed).unwrap(), served].map(|status: serde_json::Value| {
        let finding = status["findings"].as_array().unwrap().iter().find(|it| it["code"] == "node_cut_off")?;
        assert_eq!(finding["severity"], "warning");
        Some(finding["summary"].as_str().unwrap().into())
    })
}

#[test]
#[ignore = "long"]
fn status_names_a_node_that_no_other_hears() {
    let (bench, idle) = cut_off_the_idle_node();
    let (node, asked) = (&bench.cluster.nodes[idle], (idle + 1) % 4);
    let warning = Some(format!("Running, but cut off from the nodes that serve: {}.", node.name));
    let is_named = || warnings_of_cuts(&bench, asked).iter().all(|it| *it == warning).then_some(());
    thread::sleep(Duration::from_secs(5));
    assert!(is_named().is_some(), "status does not warn of a node that is cut off");

    node.remote().set_faults(&Faults::default()).unwrap();
    eventually(|| (warnings_of_cuts(&bench, asked) == [None, None]).then_some(()));

    // It still hears their gossip.
    let others = bench.cluster.nodes.iter().map(|it| it.addr.clone()).filter(|it| *it != node.addr);
    node.remote().set_faults(&Faults { mute_to: Nodes::These(others.collect()), ..Faults::default() }).unwrap();
    eventually(is_named);
}

#[test]
#[ignore = "long"]
fn a_node_that_reaches_one_of_those_that_serve_is_not_called_cut_off() {
    let (bench, idle) = cut_off_the_idle_node();
    let nodes = &bench.cluster.nodes;
    let others = Nodes::These([2, 3].map(|step| nodes[(idle + step) % 4].addr.clone()).into_iter().collect());
    nodes[idle].remote().set_faults(&Faults { mute_to: others.clone(), deaf_to: others, ..Faults::default() }).unwrap();
    assert_eq!(warnings_of_cuts(&bench, (idle + 1) % 4), [None, None]);
}

#[test]
#[ignore = "long"]
fn status_says_when_the_network_parts_two_shards() {
    let pair = Pair::start();
    let nodes = &pair.bench.cluster.nodes;
    let summaries = || {
        let printed = serde_json::from_slice(&pair.run(&["status", "--json"]).stdout).unwrap();
        [printed, pair.get("/v1/status").1].map(|status: serde_json::Value| {
            let finding = status["findings"].as_array()?.iter().find(|it| it["code"] == "shards_parted")?;
            Some(finding["summary"].as_str().unwrap().to_string())
        })
    };
    let others = Nodes::These(pair.healthy.iter().map(|&node| nodes[node].addr.clone()).collect());
    let mute = Faults { mute_to: others, ..Faults::default() };
    pair.doomed[1..].iter().for_each(|&node| nodes[node].remote().set_faults(&mute).unwrap());
    assert_eq!(summaries(), [None, None]);

    nodes[pair.doomed[0]].remote().set_faults(&mute).unwrap();
    let names_all =
        |summary: Option<String>| summary.is_some_and(|it| nodes.iter().all(|node| it.contains(&node.name)));
    eventually(|| summaries().into_iter().all(names_all).then_some(()));

    pair.doomed.iter().for_each(|&node| nodes[node].remote().set_faults(&Faults::default()).unwrap());
    eventually(|| (summaries() == [None, None]).then_some(()));
}

#[test]
fn a_node_reports_the_shard_that_its_payments_cannot_reach() {
    let pair = Pair::start();
    let nodes = &pair.bench.cluster.nodes;
    let mute_to = Nodes::These(pair.healthy.iter().map(|&node| nodes[node].addr.clone()).collect());
    let mute = Faults { mute_to, ..Faults::default() };
    pair.doomed.iter().for_each(|&node| nodes[node].remote().set_faults(&mute).unwrap());
    let (runtime, client) = (&pair.bench.runtime, pair.bench.client.with_timeout(Duration::from_secs(1)));
    _ = runtime.block_on(client.transfer(Transfer { to: pair.stranger, ..top_up() }, Wait::Committed));
    let reports = |&node: &usize| {
        let status = runtime.block_on(client.status(Some(nodes[node].addr.clone())));
        status.is_ok_and(|it| it.facts.unreached.iter().any(|shard| shard.contains(pair.stranger.key())))
    };
    eventually(|| pair.healthy.iter().any(reports).then_some(()));
}

/// It would show the nodes' secret to whoever listens there.
#[test]
fn a_node_cannot_be_made_to_call_a_stranger() {
    let (bench, stranger) = (Bench::start(3), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let others = [bench.cluster.nodes[1].addr.clone(), stranger.local_addr().unwrap().to_string().as_str().into()];
    let client = bench.client.with_timeout(Duration::from_millis(500));
    let ask = || bench.runtime.block_on(client.reach(&bench.cluster.nodes[0].addr, &others));
    assert!(eventually(|| Some(ask()).filter(|answers| answers[0] == Ok(true)))[1].is_err());
    stranger.set_nonblocking(true).unwrap();
    assert!(stranger.accept().is_err());
}
