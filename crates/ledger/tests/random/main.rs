//! Several shards against a plain model of the money. Commands are made from committed state, as a leader would
//! make them, and then arrive late, twice, damaged or at the wrong group. Each group also has a second replica,
//! again and again restored from a snapshot taken while all this goes on, which must behave exactly alike.
//! History is archived and forgotten within moments, by walks that go on across handoffs.

mod archive;
mod group;
mod model;
mod world;

use std::collections::BTreeMap;

#[test]
#[ignore = "long"]
fn money_and_ownership_survive_any_order_of_commands() {
    let seeds = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().expect("SEEDS is a number"));
    let mut reached = BTreeMap::new();
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = world::World::new(seed, &mut reached);
        (0..3000).for_each(|_| world.stir());
        world.settle();
    }
    println!("{reached:?}");
    for event in world::EVENTS {
        assert!(reached.get(event).is_some_and(|&times| times >= seeds / 2), "too few of {event}: {reached:?}");
    }
}

#[test]
fn each_key_has_one_outcome_while_fingerprints_come_and_go() {
    let (seeds, mut reached) = (20, BTreeMap::new());
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = world::World::new(seed, &mut reached);
        for _ in 0..100 {
            (0..30).for_each(|_| world.stir());
            world.review_fingerprints();
        }
        world.settle();
    }
    for event in ["fingerprints", "split", "merge", "restore", "forgotten outcome"] {
        assert!(reached.get(event).is_some_and(|&times| times >= seeds / 2), "too few of {event}: {reached:?}");
    }
}
