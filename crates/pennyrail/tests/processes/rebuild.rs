//! `rebuild`, by the commands that an operator runs.

use std::{
    process::Output,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use client::Wait;
use ledger::Transfer;
use server::drill::{Faults, Nodes};
use wire::Stage;

use crate::{
    backups::said,
    harness::{Bench, TEST_TIMEOUT, assert_fails, eventually, top_up},
    isolation::{await_finding, nodes_of_the_new_group, with_a_split_held_at},
    salvage::{RIDERS, rider, six_nodes_with_riders},
    status::expect,
    tokens::grant,
};

fn rebuild(bench: &Bench, from: &str) -> Output {
    let nodes = Vec::from_iter(bench.cluster.nodes.iter().map(|node| node.addr.as_str())).join(",");
    bench.run_as_nodes(["rebuild", "--node", &nodes, "--from", from])
}

/// The nodes that the advice of this finding says to rebuild from.
fn advised_survivors(bench: &Bench, node: usize, code: &str) -> String {
    let advice = await_finding(bench, node, code);
    let (_, rest) = advice.split_once("`pennyrail rebuild --from ").unwrap_or_else(|| panic!("{advice}"));
    rest.split_once('`').unwrap().0.into()
}

fn replace_disk(bench: &mut Bench, node: usize) {
    let node = &mut bench.cluster.nodes[node];
    node.wipe().and_then(|()| node.start()).unwrap();
}

#[test]
fn a_secured_cluster_is_rebuilt_from_one_rebooted_disk_as_status_says() {
    let mut bench = Bench::start_with(3, true);
    let (revoked, id) = bench.token(grant(&["read"], None));
    bench.runtime.block_on(bench.client.revoke_token(id)).unwrap();
    bench.cluster.nodes[1].kill();
    bench.pay(5);
    bench.cluster.nodes[2].kill();
    assert!(bench.cluster.nodes[0].stop().unwrap());
    bench.cluster.nodes[0].lose_power().and_then(|()| bench.cluster.nodes[0].start()).unwrap();
    [1, 2].into_iter().for_each(|node| replace_disk(&mut bench, node));
    assert!(expect(&bench, &["disks_lost"]).to_string().contains("`pennyrail rebuild --from n1`"));

    assert_fails(&bench.run(["rebuild", "--from=n1"]), "the nodes' secret");
    assert_fails(&rebuild(&bench, "n9"), "no node that answers is called `n9`");
    assert!(String::from_utf8(rebuild(&bench, "n2").stdout).unwrap().contains("its survivors, which are on n1"));
    assert!(said(rebuild(&bench, " n1,")).contains("it has a majority again"));
    bench.pay(1);
    assert_eq!(bench.balance(), 6);
    expect(&bench, &[]);
    assert!(said(rebuild(&bench, "n1")).contains("nothing has been changed"));
    (0..3).for_each(|node| {
        assert_eq!(eventually(|| Some(bench.http(node, &revoked, "GET /v1/status", "").0).filter(|&it| it != 503)), 401)
    });
}

#[test]
#[ignore = "long"]
fn a_survivor_that_was_late_is_refused_and_its_shard_is_left_as_it_was() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[0].kill();
    bench.pay(5);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[0].start().unwrap();
    assert!(!bench.is_readable());
    let refusal = rebuild(&bench, "n1");
    assert_fails(&refusal, "have not been rebuilt");
    // If it led, the mark that recorded it as out has no entry that it lacks.
    let said = String::from_utf8(refusal.stdout).unwrap();
    assert!(
        ["late", "recorded as out"].iter().any(|why| said.contains(&format!("is refused, because it was {why}"))),
        "{said}"
    );

    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    assert_eq!(bench.balance(), 5);
}

#[test]
#[ignore = "long"]
fn a_rebuild_that_has_no_second_node_says_so_and_goes_on_by_itself() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[1].kill();
    bench.pay(5);
    bench.cluster.nodes[0].kill();
    assert!(String::from_utf8(rebuild(&bench, "n3").stdout).unwrap().contains("found no node for another replica"));
    expect(&bench, &["rebuilding", "node_dead"]);
    assert!(!bench.is_readable());
    replace_disk(&mut bench, 1);
    assert_eq!(bench.balance(), 5);
}

/// The pair hears no other node and no archive, and elects a leader. The operator reaches every node.
#[test]
#[ignore = "long"]
fn the_pair_that_a_rebuild_has_done_without_is_not_let_serve_without_the_archive() {
    let mut bench = Bench::start(5);
    let voters = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().remove(0).roster.voters;
    let pair =
        Vec::from_iter((0..5).filter(|&node| voters[1..].iter().any(|it| it.addr == bench.cluster.nodes[node].addr)));
    let isolate = |node: usize, from: &[usize]| {
        let others = || Nodes::These(from.iter().map(|&it| bench.cluster.nodes[it].addr.clone()).collect());
        let faults = Faults { mute_to: others(), deaf_to: others(), without_archive: true, ..Faults::default() };
        bench.cluster.nodes[node].remote().set_faults(&faults).unwrap()
    };
    let rest = Vec::from_iter((0..5).filter(|node| !pair.contains(node)));
    isolate(pair[0], &[&rest[..], &pair[1..]].concat());
    bench.pay(5);
    isolate(pair[1], &rest);
    isolate(pair[0], &rest);
    // While they answer, the command would see a majority.
    pair.iter().for_each(|&node| bench.cluster.nodes[node].pause().unwrap());
    let nodes = Vec::from_iter(rest.iter().map(|&node| bench.cluster.nodes[node].addr.as_str())).join(",");
    said(bench.run_as_nodes(["rebuild", "--node", &nodes, "--from", &voters[0].name]));
    pair.iter().for_each(|&node| bench.cluster.nodes[node].resume().unwrap());

    eventually(|| {
        let output = bench.trust(&["--without-archive"]);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!said.contains("1 replica may now serve"), "{said}");
        said.contains("has gone on without it").then_some(())
    });
}

/// The first key's shard loses two disks, one after the other, so that no survivor is late. Their nodes then wake up.
#[test]
#[ignore = "long"]
fn a_rebuild_under_load_keeps_every_payment_and_stops_no_other_shard() {
    let mut bench = six_nodes_with_riders(false);
    let (routes, lost, healthy) = eventually(|| {
        let routes = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        let holds = |route: usize, node: &usize| {
            routes[route].roster.members().any(|it| it.addr == bench.cluster.nodes[*node].addr)
        };
        let lost = Vec::from_iter((0..6).filter(|node| holds(0, node)).take(2));
        let healthy = (1..routes.len()).find(|&route| !lost.iter().all(|node| holds(route, node)))?;
        Some((routes.clone(), lost, healthy))
    });
    let bystander = (0..RIDERS).map(rider).find(|it| routes[healthy].marker.prefix.contains(it.key())).unwrap();
    let (client, runtime, is_done) = (bench.client.clone(), bench.runtime.handle().clone(), AtomicBool::new(false));
    let paid = thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut paid = Vec::new();
            for round in (0..).take_while(|_| !is_done.load(Relaxed)) {
                let pay = |payer| Transfer { from: rider(payer), to: rider(payer + 1 + round % 97), ..top_up() };
                let transfers = Vec::from_iter((0..RIDERS).map(pay));
                let hasty = client.with_timeout(Duration::from_millis(300));
                let outcomes = runtime.block_on(hasty.transfer_batch(&transfers, Wait::Committed));
                paid.extend(transfers.into_iter().zip(outcomes).filter_map(|(sent, it)| Some((sent, it.ok()?))));
                thread::sleep(Duration::from_millis(20));
            }
            paid
        });
        // The load must end even if this panics.
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            bench.cluster.nodes[lost[0]].kill();
            (0..RIDERS).for_each(|it| _ = runtime.block_on(client.account(rider(it))).unwrap());
            bench.cluster.nodes[lost[1]].kill();
            let from = advised_survivors(&bench, (0..6).find(|node| !lost.contains(node)).unwrap(), "no_majority");
            runtime.block_on(client.account(bystander)).unwrap();
            said(rebuild(&bench, &from));
            (0..RIDERS).for_each(|it| _ = runtime.block_on(client.account(rider(it))).unwrap());
            lost.iter().for_each(|&node| bench.cluster.nodes[node].start().unwrap());
            bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        }));
        is_done.store(true, Relaxed);
        outcome.map(|()| load.join().unwrap()).unwrap()
    });

    for chunk in paid.chunks(1000) {
        let transfers = Vec::from_iter(chunk.iter().map(|(transfer, _)| *transfer));
        for ((_, first), again) in chunk.iter().zip(runtime.block_on(client.transfer_batch(&transfers, Wait::Settled)))
        {
            let again = again.unwrap();
            assert_eq!((again.replayed, again.sequence, again.balance), (true, first.sequence, first.balance));
        }
    }
    assert!(!paid.is_empty());
    said(bench.run(["audit"]));
}

#[test]
#[ignore = "long"]
fn the_new_group_of_a_sealed_split_is_rebuilt_and_then_serves() {
    let (mut bench, _) = with_a_split_held_at(Stage::Sealed);
    let members = nodes_of_the_new_group(&bench);
    // Once one member is gone, the others have the same log.
    bench.cluster.nodes[members[1]].kill();
    eventually(|| {
        let statuses = [0, 2].map(|place| bench.cluster.nodes[members[place]].remote().status().unwrap());
        let [first, second] = statuses.map(|it| it.replicas.into_iter().find(|it| it.marker.is_none()).unwrap());
        (first.applied == second.applied && [first.role, second.role].contains(&wire::Role::Leader)).then_some(())
    });
    bench.cluster.nodes[members[2]].kill();
    members[1..].iter().for_each(|&node| replace_disk(&mut bench, node));
    said(rebuild(&bench, &advised_survivors(&bench, members[0], "disks_lost")));
    bench.cluster.nodes.iter().for_each(|node| eventually(|| node.remote().set_holds(&[]).ok()));
    eventually(|| (bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap().len() == 2).then_some(()));
    bench.pay(5);
    assert_eq!(bench.balance(), 5);
}
