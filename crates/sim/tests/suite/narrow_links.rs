//! Credits that have waited through an outage settle though their links are narrow (promises 9 and 12).

use sim::{Capacity, Fault, Shape};

use crate::fixtures::crowd::{cluster, offer, shards};

#[test]
#[ignore = "long"]
fn a_backlog_of_credits_settles_over_a_narrow_link() {
    settle_after_an_outage(false);
}

#[test]
#[ignore = "long"]
fn a_backlog_of_credits_settles_over_a_narrow_link_from_a_new_leader() {
    settle_after_an_outage(true);
}

fn settle_after_an_outage(sender_restarts: bool) {
    let capacity = Capacity { link_bandwidth: Some(200_000), ..Capacity::default() };
    let mut world = cluster(Shape { capacity, clients: 100, ..crate::placement::shape(6) }, 1, &[""]);
    let [(payers, own), (_, others)] = shards(&world).try_into().unwrap();
    let mut kill = |node| world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
    let outage = [kill(others[0]), kill(others[1])];
    offer(&mut world, 2000, 20, |payer| payers.contains(payer.key()));
    if sender_restarts {
        let crash = world.inject(Fault::Crash { node: own[0], loses_power: false, damage: None }).unwrap();
        world.heal(crash).unwrap();
    }
    outage.into_iter().for_each(|fault| world.heal(fault).unwrap());
    let mut waiting = Vec::new();
    for _ in 0..10 {
        offer(&mut world, 2000, 1, |payer| payers.contains(payer.key()));
        waiting.push(world.replicas(own[1]).iter().map(|it| it.receipts).sum::<u64>());
    }
    assert!(waiting[9] < 100, "receipts in each second: {waiting:?}");
}
