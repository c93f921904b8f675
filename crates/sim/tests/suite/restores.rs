//! Each shard of a restored ledger is loaded on its own nodes, as their zones and their memory allow.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use node::Limits;
use placement::node_load::max_accounts;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use sim::{Capacity, Damage, Fault, Parties, Party, Shape, World};
use wire::{ReplicaStatus, Role};

use crate::fixtures::{ask_at_once, chosen_seeds, crowd};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const NODES: usize = 12;
/// Each node may hold 853 accounts, which is about four of the shards.
const MEMORY: u64 = 80 << 10;

/// Sixteen shards with 3,200 accounts in all, and a backup of them.
fn backed_up() -> World {
    let (mut world, currency) = (World::new(Shape::plain(3), 1, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    (0..3200).for_each(|account| _ = world.ask(0, Ask::Open(account.into(), currency)).unwrap());
    for depth in 0..4 {
        world.settle().unwrap();
        for number in 0..1u64 << depth {
            world.ask(0, Ask::Split(Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))).unwrap();
        }
    }
    world.settle().unwrap();
    world.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    world
}

/// Restores it, and starts all nodes but the first two `late`. Every shard must get its three voters, and no node
/// may ever hold more than its limit.
fn restore(old: &World, late: Duration, capacity: Capacity, seed: u64) {
    // A copy takes many slices, as a real shard's does.
    let limits = Limits { slice_records: 4, max_accounts: max_accounts(MEMORY), ..Limits::default() };
    let shape = Shape { memory_bytes: MEMORY, limits, capacity, ..Shape::plain(NODES) };
    let backup = old.backups().next().unwrap();
    let mut world = World::restore(old, backup, shape, &mut SmallRng::seed_from_u64(seed)).unwrap();
    let stops = Vec::from_iter((2..NODES).map(|node| world.inject(Fault::Stop(node)).unwrap()));
    world.run_for(late).unwrap();
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
    let mut most = 0;
    for _ in 0..1000 {
        world.run_for(20 * MS).unwrap();
        let held = (0..NODES).map(|node| world.replicas(node).iter().map(|replica| replica.accounts).sum::<u64>());
        most = held.fold(most, u64::max);
    }
    assert_loaded(&mut world);
    assert_eq!(Vec::from_iter(leaders(&mut world).iter().map(|(_, it)| it.roster.voters.len())), [3; 16]);
    assert!(most <= max_accounts(MEMORY), "a node was given {most} accounts, with seed {seed}");
}

fn leaders(world: &mut World) -> Vec<(usize, ReplicaStatus)> {
    let replicas = (0..NODES).flat_map(|node| world.replicas(node).into_iter().map(move |replica| (node, replica)));
    replicas.filter(|(_, replica)| replica.role == Role::Leader).collect()
}

fn assert_loaded(world: &mut World) {
    let unloaded = Vec::from_iter((0..NODES).flat_map(|node| world.replicas(node)).filter(|it| it.marker.is_none()));
    let loaded = Vec::from_iter(leaders(world).into_iter().map(|(_, it)| it).filter(|it| it.marker.is_some()));
    assert_eq!(Vec::from_iter(loaded.iter().map(|it| it.roster.voters.len().min(3))), [3; 16], "{unloaded:?}");
    assert_eq!(loaded.iter().map(|it| it.accounts).sum::<u64>(), 3201);
}

/// If all the copies go to one node, they take some seconds.
fn narrow_links() -> Capacity {
    Capacity { link_bandwidth: Some(30_000), ..Capacity::default() }
}

#[test]
fn shards_that_are_restored_together_do_not_all_find_room_on_one_spare() {
    let old = backed_up();
    chosen_seeds().unwrap_or(0..3).for_each(|seed| restore(&old, Duration::ZERO, narrow_links(), seed));
}

#[test]
fn copies_that_the_first_node_to_join_cannot_hold_go_to_later_nodes() {
    let old = backed_up();
    chosen_seeds().unwrap_or(0..3).for_each(|seed| restore(&old, SECOND, narrow_links(), seed));
}

#[test]
fn a_node_is_not_overfilled_though_it_stays_the_only_spare_for_seconds() {
    restore(&backed_up(), 5 * SECOND, Capacity::default(), 0);
}

#[test]
fn every_node_loads_its_share_and_no_more_and_every_shard_is_in_three_zones() {
    let old = backed_up();
    for seed in chosen_seeds().unwrap_or(0..4) {
        let (shape, rng) = (Shape { zones: 3, ..Shape::plain(NODES) }, &mut SmallRng::seed_from_u64(seed));
        let mut world = World::restore(&old, old.backups().next().unwrap(), shape, rng).unwrap();
        let mut held = vec![BTreeSet::new(); NODES];
        for _ in 0..400 {
            world.run_for(20 * MS).unwrap();
            for (node, held) in held.iter_mut().enumerate() {
                held.extend(world.replicas(node).iter().filter(|it| it.accounts > 0).map(|it| it.group));
            }
        }
        assert_loaded(&mut world);
        assert_eq!(Vec::from_iter(held.iter().map(BTreeSet::len)), [4; NODES], "seed {seed}");
        for zone in 0..3 {
            assert_eq!(BTreeSet::from_iter(held.iter().skip(zone).step_by(3).flatten()).len(), 16, "seed {seed}");
        }
    }
}

/// With two, the loss of either disk would stop it for good.
#[test]
fn a_restored_shard_never_has_two_voters() {
    let (old, rng) = (backed_up(), &mut SmallRng::seed_from_u64(0));
    let mut world = World::restore(&old, old.backups().next().unwrap(), Shape::plain(NODES), rng).unwrap();
    for _ in 0..1600 {
        world.run_for(5 * MS).unwrap();
        assert!(leaders(&mut world).iter().all(|(_, it)| it.roster.voters.len() != 2));
    }
    assert_loaded(&mut world);
}

/// Bug 2050. The machines that are down may have joined first.
#[test]
fn a_replacement_serves_with_a_majority_of_its_machines_and_gains_the_others_later() {
    for (replicas, zones, lost_after) in [(3, 0, 0), (3, 3, 0), (3, 3, 100), (5, 0, 0), (5, 3, 100)] {
        let shape = || Shape { replicas, zones, ..Shape::plain(replicas.into()) };
        let (mut old, currency) = (World::new(shape(), 1, 0).unwrap(), "PNY".parse().unwrap());
        old.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).and_then(|_| old.settle()).unwrap();
        old.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| old.settle()).unwrap();
        old.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| old.run_for(5 * SECOND)).unwrap();
        let rng = &mut SmallRng::seed_from_u64(0);
        let mut world = World::restore(&old, old.backups().next().unwrap(), shape(), rng).unwrap();
        let (majority, all) = (usize::from(replicas / 2 + 1), usize::from(replicas));
        let voters = |world: &World| {
            let replicas = (0..all).flat_map(|node| world.replicas(node));
            Vec::from_iter(
                replicas.filter(|it| it.role == Role::Leader && it.marker.is_some()).map(|it| it.roster.voters.len()),
            )
        };
        world.run_for(lost_after * MS).unwrap();
        let stops = Vec::from_iter((majority..all).map(|node| world.inject(Fault::Stop(node)).unwrap()));
        world.run_for(30 * SECOND).unwrap();
        assert_eq!(voters(&world), [majority; 2], "{replicas} replicas in {zones} zones");
        let opening = world.ask(0, Ask::Open(7.into(), currency)).unwrap();
        world.run_for(2 * SECOND).unwrap();
        let reply = &world.calls()[opening].reply;
        assert!(matches!(reply, Some((_, client::Reply::Opened(Ok(_))))), "{reply:?}");
        stops.into_iter().try_for_each(|stop| world.heal(stop)).and_then(|()| world.run_for(20 * SECOND)).unwrap();
        assert_eq!(voters(&world), [all; 2]);
    }
}

/// Bug 2471. Of two voters, the follower fails once it has acknowledged the last step of a third's promotion, and hears no more.
/// The other two confirm an opening. The leader is then put back to before that, and the third is away.
#[test]
fn two_voters_do_not_serve_alone_once_their_logs_have_a_third() {
    let (mut old, currency) = (World::new(Shape::plain(3), 1, 0).unwrap(), "PNY".parse().unwrap());
    old.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).and_then(|_| old.settle()).unwrap();
    old.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| old.run_for(5 * SECOND)).unwrap();
    for seed in 0..6 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut world = World::restore(&old, old.backups().next().unwrap(), Shape::plain(3), rng).unwrap();
        let opens = |world: &mut World, account: u128| {
            let call = world.ask(0, Ask::Open(account.into(), currency)).unwrap();
            world.run_for(4 * SECOND).unwrap_or_else(|failure| panic!("with seed {seed}: {failure}"));
            matches!(world.calls()[call].reply, Some((_, client::Reply::Opened(Ok(_)))))
        };
        let crash = |world: &mut World, node, loses_power, damage| {
            world.inject(Fault::Crash { node, loses_power, damage }).unwrap()
        };
        let late = world.inject(Fault::Stop(2)).unwrap();
        world.run_for(30 * SECOND).unwrap();
        let leader = (0..2).find(|&node| world.replicas(node)[0].role == Role::Leader).unwrap();
        let distance = world.inject(Fault::Distant { node: 1 - leader, delay: 10 * MS }).unwrap();
        world.heal(late).unwrap();
        let is_promoted = (0..20_000).any(|_| {
            world.run_for(MS).unwrap();
            let roster = &world.replicas(leader)[0].roster;
            roster.voters.len() == 3 && roster.joint.is_none()
        });
        assert!(is_promoted, "with seed {seed}");
        let failure = crash(&mut world, 1 - leader, true, None);
        world.heal(distance).and_then(|()| world.run_for(2 * SECOND)).unwrap();
        world.back_up(leader);
        assert!(opens(&mut world, 7), "with seed {seed} the leader and the third do not serve");

        let [cut, away] =
            [(leader, Some(Damage::Rollback)), (2, None)].map(|(node, damage)| crash(&mut world, node, true, damage));
        world.heal(cut).and_then(|()| world.heal(failure)).unwrap();
        assert!(!opens(&mut world, 8), "with seed {seed} they serve without the opening");
        world.heal(away).and_then(|()| world.run_for(5 * SECOND)).unwrap();
        assert!(opens(&mut world, 9), "with seed {seed} the three do not serve");
    }
}

/// A group that has never had all its voters cannot vouch for itself after a power cut, which may also tear its log. No other is helped.
fn trust_unformed_groups(world: &mut World) {
    for node in 0..NODES {
        for replica in world.replicas(node).iter().filter(|it| !it.vouched && it.roster.voters.len() < 3) {
            let trust = world.trust(node, Prefix::of(replica.anchor, 4), true);
            world.ask(0, trust).unwrap();
        }
    }
}

#[test]
#[ignore = "long"]
fn a_load_goes_on_after_a_fault_in_the_middle_of_it() {
    let old = backed_up();
    for seed in chosen_seeds().unwrap_or(0..15) {
        // Checkpoints are taken of shards that are half loaded, and a portion is shorter than a slice.
        let limits = Limits { slice_records: 4, log_bytes: 32 << 10, ..Limits::default() };
        let (shape, rng) = (Shape { limits, ..Shape::plain(NODES) }, &mut SmallRng::seed_from_u64(seed));
        let mut world = World::restore(&old, old.backups().next().unwrap(), shape, rng).unwrap();
        let portions = rng.random_range(5..20);
        let node = loop {
            world.run_for(MS).unwrap();
            assert!(world.now() < 20 * SECOND, "no shard was seen half loaded, with seed {seed}");
            let loading =
                leaders(&mut world).into_iter().filter(|(_, it)| it.marker.is_none() && it.commands > portions);
            // The shards that stay on the founder begin first, while others are still being formed.
            if let Some((node, _)) = loading.filter(|&(node, _)| node > 0 || seed % 20 < 10).choose(rng) {
                break node;
            }
        };
        let crash = |node, damage| Fault::Crash { node, loses_power: true, damage };
        let faults = match seed % 5 {
            0 => vec![crash(node, None)],
            1 => vec![crash(node, Some(Damage::Wipe).filter(|_| node > 0))],
            2 => Vec::from_iter((0..NODES).map(|node| crash(node, None))),
            3 => vec![Fault::Pause { node, suspended: false }],
            _ => vec![crash(node, None), Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }],
        };
        let faults = Vec::from_iter(faults.into_iter().map(|fault| world.inject(fault).unwrap()));
        world.run_for(3 * SECOND).unwrap();
        faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
        world.run_for(SECOND).unwrap();
        trust_unformed_groups(&mut world);
        world.run_for(19 * SECOND).unwrap();
        assert_loaded(&mut world);
    }
}

#[test]
fn a_restored_shard_delivers_the_receipts_that_it_had_from_a_merge() {
    sim::seeded::run(sim::seeded::Faults::Disaster, 50121, 0).unwrap();
}

fn under(prefix: &str) -> impl Iterator<Item = AccountId> + use<> {
    let prefix: Prefix = prefix.parse().unwrap();
    (1..=crowd::ACCOUNTS).map(AccountId::from).filter(move |account| prefix.contains(account.key()))
}

/// A cluster with a backup in which a merged shard has yet to deliver two streams of receipts. None if the backup's coordinator has
/// passed them on before the cut.
fn backed_up_with_receipts(limits: &Limits, seed: u64) -> Option<World> {
    let mut old = crowd::cluster(Shape { limits: limits.clone(), ..Shape::plain(NODES) }, seed, &["", "0"]);
    let (to, amount) = (under("1").next().unwrap(), 1.try_into().unwrap());
    let payments = |date| {
        let transfers = under("0").map(move |from| Transfer { id: TransferId::new(date, 1), from, to, amount });
        Vec::from_iter(transfers.map(|transfer| Ask::Pay(transfer, Wait::Committed)))
    };
    let first = payments(old.date());
    ask_at_once(&mut old, first);

    // The payee's shard hears from nobody until the backup has begun, and then only from its coordinator.
    let shards = crowd::shards(&old);
    let (_, nodes) = shards.iter().find(|(prefix, _)| prefix.contains(to.key())).unwrap();
    let cut = |node| Fault::Cut { from: Parties::node(node), to: Parties::NODES, both_ways: true };
    let cuts = Vec::from_iter(nodes.iter().map(|&node| old.inject(cut(node)).unwrap()));
    let coordinator = (0..NODES).find(|node| shards.iter().all(|(_, nodes)| !nodes.contains(node))).unwrap();
    for asks in [
        payments(old.date()),
        vec![Ask::Merge("01".parse().unwrap())],
        vec![Ask::Backup(Party::Node(coordinator).addr(), 1)],
    ] {
        asks.into_iter().for_each(|ask| _ = old.ask(0, ask).unwrap());
        old.run_for(SECOND).unwrap();
    }
    let from = Parties::NODES.without(Parties::node(coordinator));
    let from = nodes.iter().fold(from, |others, &node| others.without(Parties::node(node)));
    nodes
        .iter()
        .for_each(|&node| _ = old.inject(Fault::Cut { from, to: Parties::node(node), both_ways: true }).unwrap());
    cuts.into_iter().for_each(|cut| old.heal(cut).unwrap());
    while old.backups().next().is_none() {
        assert!(old.now() < 20 * SECOND, "the backup does not end");
        old.run_for(MS).unwrap();
    }
    let waiting: u64 = leaders(&mut old).iter().map(|(_, it)| it.receipts).sum();
    (waiting as usize == under("0").count()).then_some(old)
}

/// The story of that seed, which fails if it no longer comes to the point.
#[test]
fn a_restored_shard_delivers_receipts_of_both_streams_though_it_led_while_they_were_loaded() {
    let (limits, to) = (Limits { slice_records: 4, ..Limits::default() }, under("1").next().unwrap());
    let old = (1..20).find_map(|seed| backed_up_with_receipts(&limits, seed)).expect("no backup has the receipts");

    // A new leader or a new route would make the streams known anyway. Slow disks let both come before the load ends.
    let shape = Shape { limits, disk_latency: 10 * MS, ..Shape::plain(NODES) };
    let mut world =
        World::restore(&old, old.backups().next().unwrap(), shape, &mut SmallRng::seed_from_u64(1)).unwrap();
    let mut await_leader = |what: &str, is_wanted: &dyn Fn(&ReplicaStatus) -> bool| loop {
        if let Some((_, found)) = leaders(&mut world).into_iter().find(|(_, it)| is_wanted(it)) {
            break (found, world.now());
        }
        world.run_for(MS).unwrap();
        assert!(world.now() < 60 * SECOND, "no leader {what}");
    };
    let (loading, _) = await_leader("was loading receipts", &|it| it.marker.is_none() && it.receipts > 0);
    let (shard, _) = await_leader("ended the load", &|it| it.replica == loading.replica && it.marker.is_some());
    assert_eq!(shard.receipts as usize, under("0").count());
    let (_, loaded) = await_leader("serves the payee", &|it| it.marker.is_some_and(|it| it.prefix.contains(to.key())));
    let (_, delivered) = await_leader("delivered all", &|it| it.replica == loading.replica && it.receipts == 0);
    assert!(delivered - loaded < SECOND);
}

#[test]
fn the_first_machine_may_reboot_before_the_others_start() {
    let old = backed_up();
    let backup = old.backups().next().unwrap();
    let mut world = World::restore(&old, backup, Shape::plain(NODES), &mut SmallRng::seed_from_u64(0)).unwrap();
    let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
    let cuts = Vec::from_iter((0..NODES).map(|node| world.inject(unplug(node)).unwrap()));
    cuts.into_iter().try_for_each(|cut| world.heal(cut)).and_then(|()| world.run_for(20 * SECOND)).unwrap();
    assert_loaded(&mut world);
}
