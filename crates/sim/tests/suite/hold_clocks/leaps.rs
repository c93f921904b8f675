//! Every node's clocks leap ahead, while the store's is right and answers, though slowly.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;

use super::*;

/// The store has lately been down and ahead, and some nodes restart or reboot around the leap.
/// Gives the milliseconds by which any entry is dated ahead.
fn leap_beside_a_slow_store(seed: u64) -> u64 {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let nodes = *[3, 5].choose(rng).unwrap();
    let mut world = cluster(seed % 2, nodes);
    let mut up_to = |most: u32| rng.random_range(0..=most);
    world.keep_fence_in_the_archive();
    if up_to(1) == 0 {
        let outage = cut_off_the_store(&mut world);
        world.run_for(up_to(35_000) * MS).and_then(|()| world.heal(outage)).unwrap();
        set_stores_clock(&mut world, 5000);
        world.run_for(up_to(35_000) * MS).unwrap();
        set_stores_clock(&mut world, 0);
        world.run_for(4 * SECOND).unwrap();
    }
    let delay = up_to(3000) * MS;
    let victims = Vec::from_iter((0..nodes).filter(|&node| up_to(if node == leader(&world) { 1 } else { 3 }) == 0));
    let (loses_power, is_before) = (up_to(1) == 0, up_to(1) == 0);
    world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 }).unwrap();
    let crash = |world: &mut World| {
        Vec::from_iter(
            victims.iter().map(|&node| world.inject(Fault::Crash { node, loses_power, damage: None }).unwrap()),
        )
    };
    let early = is_before.then(|| crash(&mut world));
    let (first, span) = (Parties::node(up_to(nodes as u32 - 1) as usize), (5000 + up_to(1) * 55_000) * MS);
    let leap = world.inject(Fault::Leap { first, span, store: false }).unwrap();
    world.run_for(up_to(1) * up_to(30) * MS).and_then(|()| world.heal(leap)).unwrap();
    world.run_for(up_to(200) * MS).unwrap();
    for outage in early.unwrap_or_else(|| crash(&mut world)) {
        world.run_for(up_to(300) * MS).and_then(|()| world.heal(outage)).unwrap();
    }
    let lead = |_| {
        keep_paying(&mut world, 1, 100 * MS);
        (0..nodes).map(|node| world.date_of_last_entry(node).0.saturating_sub(world.date().0)).max().unwrap()
    };
    (0..60).map(lead).max().unwrap()
}

fn assert_none_is_dated_by_its_leap(seeds: Vec<u64>) {
    let leads = seeds.into_par_iter().map(|seed| (seed, leap_beside_a_slow_store(seed)));
    let late: Vec<_> = leads.filter(|&(_, ms)| ms > 3000).collect();
    assert!(late.is_empty(), "these {} seeds have dated entries so many ms ahead: {late:?}", late.len());
}

#[test]
fn a_leap_dates_nothing_though_nodes_restart_and_the_store_is_slow() {
    assert_none_is_dated_by_its_leap(vec![180, 215, 393, 433, 444, 516]);
}

#[test]
#[ignore = "long"]
fn nor_does_it_in_many_more_runs() {
    assert_none_is_dated_by_its_leap(Vec::from_iter(0..1000));
}

/// Every uptime leaps too, so only the store tells it from an outage.
#[test]
fn nor_does_it_if_every_nodes_program_is_down_meanwhile() {
    assert_none_is_dated_by_its_leap(vec![253, 957]);
}
