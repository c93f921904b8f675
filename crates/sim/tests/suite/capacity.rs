//! Each limit on the simulated hardware has the effect that it claims, against a control without it.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Transfer, TransferId};
use sim::{Capacity, Fault, Shape, World};

const MS: Duration = Duration::from_millis(1);

/// One shard at rest, with a reserve and account 1.
fn cluster(nodes: u8, capacity: Capacity) -> World {
    let shape = Shape {
        replicas: nodes,
        max_depth: 1,
        network_latency: MS / 10,
        disk_latency: MS / 10,
        event_cost: Duration::from_micros(1),
        capacity,
        ..Shape::plain(nodes.into())
    };
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    for ask in [Ask::Issue(currency, 1_000_000.try_into().unwrap()), Ask::Open(1.into(), currency)] {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    world
}

/// Makes 100 payments, 7 ms apart, and returns their latencies in order of size.
fn pay(world: &mut World) -> Vec<Duration> {
    let (first, from) = (world.calls().len(), AccountId::reserve("PNY".parse().unwrap()));
    for n in 0..100 {
        let transfer =
            Transfer { id: TransferId::new(world.date(), n), from, to: 1.into(), amount: 1.try_into().unwrap() };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).and_then(|_| world.run_for(7 * MS)).unwrap();
    }
    world.settle().unwrap();
    let mut latencies = Vec::from_iter(world.calls()[first..].iter().map(|it| it.reply.as_ref().unwrap().0 - it.start));
    latencies.sort();
    latencies
}

fn pay_with(fault: Fault) -> Vec<Duration> {
    let mut world = cluster(1, Capacity::default());
    world.inject(fault).unwrap();
    pay(&mut world)
}

#[test]
fn packets_cost_time_and_so_do_their_bytes() {
    let fastest = |capacity| pay(&mut cluster(3, capacity))[0];
    assert!(fastest(Capacity::default()) < MS);
    // An append, its acknowledgement and the answer.
    assert!(fastest(Capacity { packet_cost: MS, ..Capacity::default() }) > 3 * MS);
    // The request and the append each hold a key of 16 bytes, and more.
    assert!(fastest(Capacity { link_bandwidth: Some(30_000), ..Capacity::default() }) > 3 * MS);
}

#[test]
fn a_narrow_archive_takes_longer_over_the_same_rows() {
    let written_at = |archive_bandwidth| {
        let mut world = cluster(1, Capacity { archive_bandwidth, ..Capacity::default() });
        pay(&mut world);
        while world.replicas(0)[0].unarchived > 0 {
            assert!(world.now() < 600_000 * MS);
            world.run_for(10 * MS).unwrap();
        }
        world.now()
    };
    assert!(written_at(Some(1_000)) > written_at(None) + 5_000 * MS);
}

#[test]
fn a_node_that_stutters_answers_only_between_its_stops() {
    let latencies = pay_with(Fault::Stutter { node: 0, stopped_ms: 80 });
    assert!(latencies[5] < 2 * MS && latencies[50] > 20 * MS, "{latencies:?}");
    assert!((70 * MS..90 * MS).contains(&latencies[99]), "{latencies:?}");
}

#[test]
fn a_lost_message_delays_itself_and_over_tcp_those_behind_it_too() {
    let delayed = |share, resend_after| {
        pay_with(Fault::Lossy { node: 0, share, resend_after }).iter().filter(|it| **it > 10 * MS).count()
    };
    assert_eq!(delayed(0.0, None), 0);
    assert!((5..50).contains(&delayed(0.1, None)));
    assert!(delayed(0.1, Some(200 * MS)) > 70);
}

#[test]
fn traffic_is_counted_by_sender_and_kind() {
    let mut world = cluster(3, Capacity::default());
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    world.count_traffic();
    pay(&mut world);
    let sent = world.traffic(leader).unwrap();
    let (appends, all) = (&sent["raft.entries"], &sent["all"]);
    assert!((200..all.packets).contains(&appends.packets) && appends.peers.len() == 2, "{sent:?}");
    let sent = world.traffic((leader + 1) % 3).unwrap();
    assert!(!sent.contains_key("raft.entries") && sent["raft"].peers == [leader].into(), "{sent:?}");
}
