//! One bad machine among 32 may cost a payment a failover, and no more.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::AccountId;
use rand::Rng;
use sim::{Fault, Parties, Party, Shape};

use crate::work::{Cluster, small_machines};

const MS: Duration = Duration::from_millis(1);
const NODES: usize = 32;
const BAD: usize = 5;
/// Payments a second. That keeps a shortcut open between any two leaders.
const RATE: usize = 40 * NODES;
const WARM_UP: usize = 5;

/// Each node is `distance` away from the middle of the network. It has strangers for so many seconds.
fn cluster(distance: Duration, seconds: usize) -> Cluster {
    let mut shape = Shape { clients: 50, zones: 3, ..small_machines(NODES, NODES) };
    shape.capacity.connect_cost = 2 * MS;
    let mut cluster = Cluster::new(shape, RATE * (WARM_UP + seconds));
    cluster.callers = 50;
    (0..NODES).for_each(|node| _ = cluster.world.inject(Fault::Distant { node, delay: distance }).unwrap());
    pay_strangers(&mut cluster, WARM_UP);
    cluster
}

/// Returns each payment's payee and wait. One that is still open counts as ending now.
fn pay_strangers(cluster: &mut Cluster, seconds: usize) -> Vec<(AccountId, Duration)> {
    let first = cluster.world.calls().len();
    for _ in 0..RATE * seconds {
        let payer = cluster.payers[cluster.rng.random_range(0..cluster.payers.len())];
        let stranger = cluster.friends.pop().unwrap();
        cluster.pay(payer, stranger, 1, Wait::Committed);
        cluster.world.run_for(Duration::from_secs(1) / RATE as u32).unwrap();
    }
    let waits = cluster.world.calls()[first..].iter().map(|call| {
        let Ask::Pay(transfer, _) = call.ask else { unreachable!() };
        (transfer.to, call.reply.as_ref().map_or(cluster.world.now(), |reply| reply.0) - call.start)
    });
    waits.collect()
}

/// A payment takes 0.35 s here, and a trip across the overlay and back as long again.
#[test]
#[ignore = "long"]
fn a_leader_that_only_its_partners_reach_goes_on_paying_strangers_though_every_link_is_slow() {
    let mut cluster = cluster(35 * MS, 8);
    let voters = cluster.world.replicas(BAD).into_iter().flat_map(|replica| replica.roster.voters);
    let partners = Parties::from_iter(voters.map(|voter| Party::Node(Party::node_at(&voter.addr))));
    let to = Parties::NODES.without(partners);
    cluster.world.inject(Fault::Cut { from: Parties::node(BAD), to, both_ways: true }).unwrap();
    let longest = pay_strangers(&mut cluster, 8).into_iter().map(|(_, wait)| wait).max().unwrap();
    assert!(longest < 3_000 * MS, "a payment waited {longest:?}");
}

#[test]
#[ignore = "long"]
fn a_paused_leader_hardly_delays_payments_to_its_accounts_and_afterwards_every_check_takes_a_shortcut() {
    let mut cluster = cluster(2 * MS, 12);
    let led = cluster.world.groups().values().find(|group| group.leader.is_some_and(|(_, node)| node == BAD));
    let shard = led.unwrap().serving.unwrap().prefix;
    cluster.payers.retain(|payer| !shard.contains(payer.key()));
    let pause = cluster.world.inject(Fault::Pause { node: BAD, suspended: false }).unwrap();
    let waits = pay_strangers(&mut cluster, 1).into_iter().filter(|(payee, _)| shard.contains(payee.key()));
    let longest = waits.map(|(_, wait)| wait).max().unwrap();
    assert!(longest < 120 * MS, "a payment waited {longest:?}");

    cluster.world.heal(pause).unwrap();
    pay_strangers(&mut cluster, 9);
    cluster.world.count_traffic();
    pay_strangers(&mut cluster, 2);
    let [straight, hops] =
        ["request", "forward"].map(|way| cluster.mean(&format!("{way}.currencies_of"), |it| it.messages));
    assert!(hops < straight / 10, "{straight} checks went straight, and the others made {hops} hops");
}

/// Without zones, no node finds itself slow for being far away.
#[test]
#[ignore = "long"]
fn a_busy_overlay_goes_round_a_node_that_forwards_everything_but_late() {
    let (rate, delay) = (4_000 * NODES, 40 * MS);
    let mut cluster = Cluster::new(small_machines(NODES, NODES), rate / 5);
    let held = Vec::from_iter(cluster.world.replicas(BAD).into_iter().map(|replica| replica.marker.unwrap().prefix));
    let is_elsewhere = |account: &AccountId| held.iter().all(|shard| !shard.contains(account.key()));
    cluster.payers.retain(is_elsewhere);
    cluster.friends.retain(is_elsewhere);
    cluster.world.inject(Fault::Distant { node: BAD, delay }).unwrap();
    cluster.load(rate, rate);
    let first = cluster.world.calls().len();
    cluster.load(rate / 2, rate);
    cluster.run([]);
    let mut waits = Vec::from_iter(cluster.world.calls()[first..].iter().filter_map(|it| Some(it.settled? - it.start)));
    waits.sort();
    let [median, p99] = [50, 99].map(|rank| waits[waits.len() * rank / 100]);
    println!("the median payment settles in {median:.1?}, and the p99 is {p99:.1?}");
    assert!(p99 < median + delay);
}
