//! 10,000 clients, on four of the machines of `crowd.rs`, while some shards are without their majority (promise 9).

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use sim::{Call, Fault, Parties};

use crate::fixtures::crowd::{ACCOUNTS, assert_prompt, cluster, offer, shape, shards};

const SECOND: Duration = Duration::from_secs(1);

/// Two of the four nodes lose their power. Half of the shards keep their majority, and have ample room for their own load.
/// The others' callers try for so many seconds. Five is the library's timeout.
fn serve_beside_dead_shards(seed: u64, are_called: bool, seconds: u32, limit: Duration) {
    let mut world = cluster(shape(4), seed, &["", "0", "1", "00", "01", "10", "11"]);
    let lost_with = |pair: [usize; 2]| {
        let lost = shards(&world).into_iter().filter(|(_, nodes)| pair.iter().all(|node| nodes.contains(node)));
        Vec::from_iter(lost.map(|(prefix, _)| prefix))
    };
    let mut pairs = (0..4).flat_map(|other| (0..other).map(move |one| [one, other]));
    let pair = pairs.find(|&pair| lost_with(pair).len() == 4).expect("no two nodes share half of the shards");
    let dead = lost_with(pair);
    let is_served = |account: AccountId| !dead.iter().any(|prefix| prefix.contains(account.key()));
    for node in pair {
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    }
    let first = world.calls().len();
    offer(&mut world, 8000, seconds, |payer| are_called || is_served(payer));
    let needs_no_dead_shard =
        |call: &&Call| call.ask.payment().is_some_and(|(it, ..)| is_served(it.from) && is_served(it.to));
    assert_prompt(&world, world.calls()[first..].iter().filter(needs_no_dead_shard), limit);
}

#[test]
#[ignore = "long"]
fn the_other_shards_serve_while_nobody_calls_the_dead_ones() {
    serve_beside_dead_shards(1, false, 5, SECOND);
}

#[test]
#[ignore = "long"]
fn the_other_shards_serve_while_the_dead_ones_are_called_too() {
    serve_beside_dead_shards(1, true, 5, 2 * SECOND);
}

/// The survivors have little time to spare, and each of the crowd must find out that each shard is lost. What that costs
/// depends on which of them lead which shards. It is most if they have led the lost ones.
#[test]
#[ignore = "long"]
fn saturated_survivors_answer_within_a_second_while_a_crowd_calls_the_dead_shards() {
    (1..=10).for_each(|seed| serve_beside_dead_shards(seed, true, 10, SECOND));
}

/// Every node is up, and tells the crowd that the shard is lost. Then they can reach each other again.
#[test]
fn a_crowd_soon_finds_a_shard_whose_nodes_had_all_called_it_lost() {
    let mut world = cluster(shape(3), 1, &[]);
    let cut = world.inject(Fault::Cut { from: Parties::NODES, to: Parties::NODES, both_ways: true }).unwrap();
    offer(&mut world, 100, 4, |_| true);
    world.heal(cut).unwrap();
    let healed = world.now();
    world.settle().unwrap();
    let last = world.calls().iter().filter_map(|call| Some(call.reply.as_ref()?.0)).max().unwrap() - healed;
    assert!(last < 3 * SECOND / 2, "the last payment was answered {last:.1?} after the healing");
}

/// The crowd reaches only the node that is left, and leaves it alone for 9 s once it has called the shard lost.
#[test]
fn a_crowd_that_reaches_only_the_last_node_soon_hears_that_the_shard_is_back() {
    for last in 0..3 {
        let mut world = cluster(shape(3), 1, &[]);
        let away = Vec::from_iter((0..3).filter(|&node| node != last).map(|node| {
            world.inject(Fault::Cut { from: Parties::CLIENTS, to: Parties::node(node), both_ways: true }).unwrap();
            world.inject(Fault::Pause { node, suspended: false }).unwrap()
        }));
        offer(&mut world, 500, 3, |_| true);
        away.into_iter().for_each(|pause| world.heal(pause).unwrap());
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(world.open_calls(), 0, "payments still wait, with node {last} left");
    }
}

/// The dead nodes led two shards that outlive them. A caller that had to ask who leads the second would wait 120 ms first.
#[test]
#[ignore = "long"]
fn a_crowd_that_asks_about_one_shard_in_an_outage_learns_the_new_leaders_of_others() {
    let mut world = cluster(shape(4), 1, &["", "0", "1", "00", "01", "10", "11"]);
    let shards = shards(&world);
    let is_lost = |nodes: &[usize], dead: [usize; 2]| dead.iter().all(|node| nodes.contains(node));
    let moved = |dead: [usize; 2]| {
        Vec::from_iter(shards.iter().filter(|(_, nodes)| dead.contains(&nodes[0]) && !is_lost(nodes, dead)))
    };
    let pairs = (0..4).flat_map(|one| (0..one).map(move |other| [one, other]));
    let dead = pairs.max_by_key(|&dead| moved(dead).len()).unwrap();
    for node in dead {
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    }
    let is_out = |it: AccountId| shards.iter().any(|(prefix, nodes)| is_lost(nodes, dead) && prefix.contains(it.key()));
    let mut first = 0;
    offer(&mut world, 2000, 1, is_out);
    for (prefix, _) in &moved(dead)[..2] {
        let account = (1..=ACCOUNTS).map(AccountId::from).find(|it| prefix.contains(it.key())).unwrap();
        first = world.calls().len();
        (0..20).for_each(|client| _ = world.ask(client, Ask::Read(account)).unwrap());
        offer(&mut world, 2000, 1, is_out);
    }
    let waits = world.calls()[first..][..20].iter().map(|call| call.reply.as_ref().unwrap().0 - call.start);
    assert!(waits.filter(|&wait| wait < SECOND / 10).count() >= 3);
}
