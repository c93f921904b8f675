//! A large cluster seldom reads its fence, and still notices as soon that it was frozen or replaced.

use std::time::Duration;

use sim::{Fault, Parties, World};

use crate::{
    archive_access::{cut, pay},
    fixtures::one_shard,
    hold_clocks::{GATE, MS, RIDER, SECOND, kill, leader},
};

const NODES: usize = 40;

fn cluster(seed: u64, lease: Option<Duration>) -> World {
    let mut world = World::new(one_shard::shape(NODES), seed, 0).unwrap();
    world.keep_fence_in_the_archive();
    lease.into_iter().for_each(|lease| world.set_lease(lease));
    let mut world = one_shard::with_accounts(world, RIDER, GATE, 1000);
    world.run_for(5 * SECOND + 137 * MS * seed as u32).unwrap();
    world
}

/// Of each node, in this span.
fn looks(world: &mut World, span: Duration) -> Vec<u64> {
    world.count_traffic();
    world.run_for(span).unwrap();
    world.nodes().map(|node| world.traffic(node).unwrap().get("look").map_or(0, |it| it.messages)).collect()
}

fn scouts(world: &mut World) -> Vec<usize> {
    (0..).zip(looks(world, 5 * SECOND)).filter(|(_, looks)| *looks > 4).map(|(node, _)| node).collect()
}

/// Two scouts make 170 in a minute, and the others 80. Without scouts there would be 2,400.
#[test]
fn a_large_cluster_seldom_looks_at_its_fence_however_short_the_lease_and_though_its_scouts_die() {
    // A simulated uptime is a tenth slow, so the clocks of peers that are seldom heard cut a short lease down, and cause looks.
    for (lease, most) in [(None, 280), (Some(20 * SECOND), 420)] {
        let mut world = cluster(0, lease);
        let healthy = looks(&mut world, 60 * SECOND);
        for scout in scouts(&mut world) {
            world.inject(kill(scout)).unwrap();
        }
        let bereft = looks(&mut world, 60 * SECOND);
        assert!(
            healthy.iter().sum::<u64>() < most && bereft.iter().sum::<u64>() < most + 200,
            "{lease:?}: {healthy:?}, {bereft:?}"
        );
        let mut leases = world.nodes().filter_map(|node| world.status(node)?.facts.lease);
        assert!(leases.all(|lease| !lease.left.is_zero() && !lease.is_running_out()));
    }
}

#[test]
fn a_large_cluster_that_was_frozen_whole_dates_nothing_a_second_later_with_or_without_its_scouts() {
    for (seed, scouts_wake) in (0..6).zip([true, false].into_iter().cycle()) {
        let mut world = cluster(seed, None);
        let scouts = scouts(&mut world);
        if scouts.contains(&leader(&world)) {
            let outage = world.inject(kill(leader(&world))).unwrap();
            world.run_for(SECOND).and_then(|()| world.heal(outage)).unwrap();
            // Its party then comes back to it.
            world.run_for(35 * SECOND).unwrap();
        }
        let leader = leader(&world);
        assert!(looks(&mut world, 4 * SECOND)[leader] <= 1, "the leader goes by no scout");
        world.freeze_all(&Vec::from_iter(world.nodes()), 60 * SECOND).unwrap();
        for &node in scouts.iter().filter(|_| !scouts_wake) {
            world.inject(Fault::Pause { node, suspended: true }).unwrap();
        }
        world.run_for(1100 * MS).unwrap();
        let id = ledger::TransferId::new(world.date().minus(60 * SECOND), 7);
        let transfer = ledger::Transfer { id, from: RIDER.into(), to: GATE.into(), amount: 1.try_into().unwrap() };
        let call = world.ask(0, client::Ask::Pay(transfer, client::Wait::Committed)).unwrap();
        world.run_for(2 * SECOND).unwrap();
        assert!(world.calls()[call].paid().is_none(), "seed {seed}: it was dated by clocks that had stood still");
    }
}

#[test]
fn no_report_lengthens_a_lease_once_the_fence_is_out_of_reach() {
    let mut world = cluster(0, Some(10 * SECOND));
    let stall = world.inject(Fault::Stall { from: Parties::NODES, to: sim::Party::Node(NODES - 1).into() }).unwrap();
    world.run_for(SECOND).unwrap();
    let outage = world.inject(cut(Parties::NODES)).unwrap();
    world.run_for(5 * SECOND).and_then(|()| world.heal(stall)).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    assert!(world.nodes().all(|node| world.status(node).unwrap().facts.lease.unwrap().left.is_zero()));
    world.heal(outage).unwrap();
    pay(&mut world);
    world.run_for(3 * SECOND).unwrap();
    assert!(world.calls().last().unwrap().paid().is_some());
}
