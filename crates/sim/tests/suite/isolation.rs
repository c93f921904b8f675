//! A shard that is down must not stop the others (isolation of failures, promise 9). Every limit is the default.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use disk::Sizes;
use ledger::{AccountId, Currency, FeedQuery, FeedTime, Prefix, Stretch, Transfer, TransferId, Want};
use node::Limits;
use sim::{Capacity, Fault, Shape, World};
use wire::{Failpoint, Policy, Stage};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn currency() -> Currency {
    "PNY".parse().unwrap()
}

/// The half of the keys that has the reserve, and the other.
fn halves() -> [Prefix; 2] {
    let mut halves = Prefix::ROOT.halves().unwrap();
    halves.sort_by_key(|half| !half.contains(AccountId::reserve(currency()).key()));
    halves
}

fn accounts_under(prefix: Prefix) -> impl Iterator<Item = AccountId> {
    (1..u128::MAX).map(AccountId::from).filter(move |account| prefix.contains(account.key()))
}

fn ask_all(world: &mut World, asks: impl IntoIterator<Item = Ask>) {
    for ask in asks {
        world.ask(0, ask).and_then(|_| world.run_for(MS / 20)).unwrap();
    }
    world.settle().unwrap();
}

/// Two shards, each on three nodes of its own.
fn cluster() -> World {
    cluster_with_depth(1)
}

fn cluster_with_depth(max_depth: u8) -> World {
    let shape = Shape {
        nodes: 6,
        machines: 6,
        zones: 0,
        clients: 1,
        replicas: 3,
        max_depth,
        policy: Policy { autoscale: false, ..Policy::default() },
        memory_bytes: 1 << 30,
        limits: Limits::default(),
        sizes: Sizes::default(),
        network_latency: MS / 5,
        disk_latency: MS / 5,
        event_cost: Duration::from_micros(1),
        capacity: Capacity::default(),
    };
    let mut world = World::new(shape, 1, 0).unwrap();
    ask_all(&mut world, [Ask::Issue(currency(), 1_000_000_000.try_into().unwrap())]);
    ask_all(&mut world, [Ask::Split(Prefix::ROOT)]);
    world
}

/// The nodes of this shard, its leader's first.
fn nodes_of(world: &World, shard: Prefix) -> Vec<usize> {
    let (id, group) = world.groups().iter().find(|(_, it)| it.serving.is_some_and(|it| it.prefix == shard)).unwrap();
    let mut nodes = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node).iter().any(|it| it.group == *id)));
    nodes.sort_by_key(|&node| node != group.leader.unwrap().1);
    nodes
}

fn unplug(world: &mut World, nodes: &[usize]) {
    for &node in nodes {
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    }
}

fn pay(world: &mut World, to: AccountId) -> usize {
    let (id, from) = (TransferId::new(world.date(), world.calls().len() as u128), AccountId::reserve(currency()));
    world.ask(0, Ask::Pay(Transfer { id, from, to, amount: 1.try_into().unwrap() }, Wait::Committed)).unwrap()
}

/// For 10 s the reserve tops up 7,500 riders a second, as at the rush. They are on the other shard, of which so many nodes
/// are down. Gives the longest wait of ten more payments a second that stay within the reserve's shard.
fn longest_wait_within_the_healthy_shard(down: usize) -> Duration {
    let (mut world, [healthy, other]) = (cluster(), halves());
    let riders = Vec::from_iter(accounts_under(other).take(75_000));
    let neighbour = accounts_under(healthy).next().unwrap();
    ask_all(&mut world, riders.iter().chain([&neighbour]).map(|&account| Ask::Open(account, currency())));
    let nodes = nodes_of(&world, other);
    unplug(&mut world, &nodes[..down]);

    let mut probes = Vec::new();
    for tenth in riders.chunks(750) {
        probes.push(pay(&mut world, neighbour));
        for &rider in tenth {
            pay(&mut world, rider);
            world.run_for(100 * MS / 750).unwrap();
        }
    }
    let calls = probes.iter().map(|&probe| &world.calls()[probe]);
    calls.map(|call| call.reply.as_ref().map_or(world.now(), |(end, _)| *end) - call.start).max().unwrap()
}

#[test]
#[ignore = "long"]
fn payments_within_a_healthy_shard_do_not_wait_for_one_that_has_lost_its_majority() {
    let longest = longest_wait_within_the_healthy_shard(2);
    assert!(longest < SECOND, "a payment within the healthy shard waited {longest:.1?}");
}

#[test]
#[ignore = "long"]
fn payments_within_a_healthy_shard_do_not_wait_for_one_that_has_lost_all_of_its_nodes() {
    let longest = longest_wait_within_the_healthy_shard(3);
    assert!(longest < SECOND, "a payment within the healthy shard waited {longest:.1?}");
}

/// So many nodes of the reserve's shard are down, and the other shard has just changed its leader.
fn opens_an_account(down: usize) -> bool {
    let (mut world, [other, healthy]) = (cluster(), halves());
    let mut accounts = accounts_under(healthy).map(|account| Ask::Open(account, currency()));
    ask_all(&mut world, accounts.next());
    let (doomed, leader) = (nodes_of(&world, other), nodes_of(&world, healthy)[0]);
    unplug(&mut world, &doomed[..down]);
    unplug(&mut world, &[leader]);
    let call = world.ask(0, accounts.next().unwrap()).unwrap();
    world.run_for(60 * SECOND).unwrap();
    world.calls()[call].reply.is_some()
}

#[test]
fn a_healthy_shard_opens_accounts_while_the_reserves_has_lost_its_majority() {
    assert!(opens_an_account(2));
}

#[test]
fn a_healthy_shard_opens_accounts_while_the_reserves_has_lost_all_of_its_nodes() {
    assert!(opens_an_account(3), "the healthy shard opened no account in a minute");
}

/// The other shard's split is held after its seal. Gives ten accounts of the half that stays, and ten of the frozen half.
/// The first five of each have been paid. The client's route to both is from before the seal.
fn beside_a_sealed_split() -> (World, [Vec<AccountId>; 2]) {
    let (mut world, [_, giver]) = (cluster_with_depth(2), halves());
    let accounts = giver.halves().unwrap().map(|half| Vec::from_iter(accounts_under(half).take(10)));
    ask_all(&mut world, accounts.concat().into_iter().map(|account| Ask::Open(account, currency())));
    accounts.iter().flat_map(|half| &half[..5]).for_each(|&account| _ = pay(&mut world, account));
    world.settle().unwrap();
    world.inject(Fault::Hold(Failpoint { prefix: giver, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Split(giver)).and_then(|_| world.run_for(SECOND)).unwrap();
    assert!(world.groups().values().any(|group| group.is_sealed));
    (world, accounts)
}

/// For five seconds `ask` is made about the accounts of the frozen half. It must then be answered promptly for the other half.
fn assert_only_the_frozen_half_waits(
    (mut world, [staying, frozen]): (World, [Vec<AccountId>; 2]),
    ask: impl Fn(&World, AccountId) -> Ask,
) {
    for (accounts, is_served) in [(frozen, false), (staying, true)] {
        for account in accounts {
            let call = world.ask(0, ask(&world, account)).unwrap();
            world.run_for(500 * MS).unwrap();
            let call = &world.calls()[call];
            let is_done = call.settled.is_some() || matches!(call.reply, Some((_, Reply::Read(Ok(_)))));
            assert_eq!(is_done, is_served, "{:?}", call.ask);
        }
    }
}

#[test]
fn a_stale_client_reads_in_the_half_that_stays_though_the_sealed_giver_has_lost_its_leader() {
    let (mut world, accounts) = beside_a_sealed_split();
    let leader = world.groups().values().find(|group| group.is_sealed).unwrap().leader.unwrap().1;
    unplug(&mut world, &[leader]);
    assert_only_the_frozen_half_waits((world, accounts), |_, account| Ask::Read(account));
}

/// This takes a node's own calls: deliveries, and checks of payees that it has not met.
#[test]
fn transfers_to_the_half_that_stays_settle_while_those_to_the_frozen_half_wait() {
    assert_only_the_frozen_half_waits(beside_a_sealed_split(), |world, to| {
        let (id, from) = (TransferId::new(world.date(), world.calls().len() as u128), AccountId::reserve(currency()));
        Ask::Pay(Transfer { id, from, to, amount: 1.try_into().unwrap() }, Wait::Settled)
    });
}

/// The simulator fails if a caller's circuit breaker opens meanwhile.
#[test]
fn no_call_that_must_wait_makes_a_serving_shard_seem_down() {
    let mut world = World::new(Shape { clients: 4, ..Shape::plain(3) }, 1, 0).unwrap();
    let (from, to, amount) = (AccountId::reserve(currency()), 1.into(), 1.try_into().unwrap());
    ask_all(&mut world, [Ask::Issue(currency(), 100.try_into().unwrap())]);
    ask_all(&mut world, [Ask::Open(to, currency())]);
    let pay =
        |date, number| Ask::Pay(Transfer { id: TransferId::new(date, number), from, to, amount }, Wait::Committed);
    let long_ago = world.date();
    ask_all(&mut world, [pay(long_ago, 2)]);
    world.run_for(90 * SECOND).unwrap();
    world.inject(Fault::Archive { nodes: sim::Parties::NODES, delay: MS, failing: 1.0 }).unwrap();

    let stretch = Stretch { keys: Prefix::ROOT.into(), since: FeedTime::START, until: FeedTime(1 << 60), head: None };
    let cluster = world.status(0).unwrap().cluster_config.unwrap().cluster.0;
    let beyond_the_present = Ask::Feed(FeedQuery { cluster, stretch, want: Want::Events { limit: 1 } }.into());
    let odd = [pay(long_ago, 1), pay(world.date().plus(600 * SECOND), 3), beyond_the_present];
    for _ in 0..50 {
        for (client, ask) in odd.iter().cloned().chain([Ask::Read(to)]).enumerate() {
            world.ask(client, ask).unwrap();
        }
        world.run_for(100 * MS).unwrap();
    }
}
