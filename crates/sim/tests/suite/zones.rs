//! Clusters in several zones. The simulator checks every roster against the rule for zones, so each test here checks that too.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{AccountId, Hold, Key, Prefix, TransferId};
use rayon::prelude::*;
use sim::{
    Damage, Fault, FaultId, Parties, Party, Shape,
    seeded::{self, Faults},
};
use wire::{Condition, Intent, Policy, RebuildProgress};

use crate::{
    hold_clocks::held_of,
    placement::{Cluster, shape},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn in_three_zones(nodes: usize, shards: usize, seed: u64) -> Cluster {
    Cluster::of(Shape { zones: 3, ..shape(nodes) }, shards, seed).with_accounts()
}

fn stop(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

fn power_cut(node: usize) -> Fault {
    Fault::Crash { node, loses_power: true, damage: None }
}

fn wipe(node: usize) -> Fault {
    Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) }
}

impl Cluster {
    pub fn strike_zone(&mut self, zone: usize, fault: impl Fn(usize) -> Fault) -> Vec<FaultId> {
        self.world.nodes_in(zone).into_iter().map(|node| self.world.inject(fault(node)).unwrap()).collect()
    }

    /// Callers still reach it.
    fn isolate_zone(&mut self, zone: usize) -> Vec<FaultId> {
        let from = self.world.parties_in(zone);
        vec![self.world.inject(Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true }).unwrap()]
    }

    pub fn heal(&mut self, faults: &[FaultId]) {
        faults.iter().for_each(|&fault| self.world.heal(fault).unwrap());
    }

    pub fn held(&self, node: usize) -> usize {
        self.world.replicas(node).len()
    }

    pub fn split_all(&mut self) {
        let before = self.shards();
        before.iter().for_each(|&prefix| _ = self.world.ask(0, Ask::Split(prefix)).unwrap());
        self.flood_until(100, 5 * SECOND, |it| it.shards().len() == 2 * before.len());
        let splits = Vec::from_iter(self.world.calls().iter().filter(|call| matches!(call.ask, Ask::Split(_))));
        assert_eq!(self.shards().len(), 2 * before.len(), "{splits:?}");
        self.flood_until(100, SECOND, |_| false);
    }
}

/// Opens a hold of five seconds on each of eight shards, and cuts a zone off. Gives how many are open after seven.
fn holds_left_without_a_zone(seed: u64, nodes: usize, zone: usize) -> usize {
    let mut world = in_three_zones(nodes, 8, seed).world;
    let first_of = |prefix: Prefix| (1..).find(|&id| prefix.contains(AccountId::from(id).key())).unwrap();
    let accounts = Vec::from_iter((0..8).map(|bits| first_of(Prefix::of(Key(bits << 61), 7))));
    for &account in &accounts {
        let (id, amount) = (TransferId::new(world.date(), account), 1.try_into().unwrap());
        let hold = Hold { id, account: account.into(), amount, expires_in: 5.try_into().unwrap() };
        world.ask(0, Ask::Hold(hold)).unwrap();
    }
    world.run_for(3 * SECOND).unwrap();
    assert!(accounts.iter().all(|&account| held_of(&mut world, account) == 1));
    let from = world.parties_in(zone);
    world.inject(Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true }).unwrap();
    world.run_for(4 * SECOND).unwrap();
    accounts.into_iter().filter(|&account| held_of(&mut world, account) > 0).count()
}

/// Bug 1890.
#[test]
#[ignore = "long"]
fn holds_end_on_time_though_a_zone_is_cut_off() {
    let cases =
        Vec::from_iter([12, 30].into_iter().flat_map(|nodes| (0..24).map(move |turn| (turn / 3, nodes, turn % 3))));
    let fails = |&(seed, nodes, zone): &(u64, usize, u64)| holds_left_without_a_zone(seed, nodes, zone as usize) > 0;
    assert_eq!(Vec::from_par_iter(cases.into_par_iter().filter(fails)), []);
}

#[test]
#[ignore = "long"]
fn seeds_in_which_zones_fail_pass() {
    (0..200).into_par_iter().for_each(assert_seed_passes);
}

fn assert_seed_passes(seed: u64) {
    let hint = "to see why: cargo run --release -p sim -- trace --faults zones";
    seeded::run(Faults::Zones, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
}

#[test]
fn a_cluster_is_founded_and_splits_in_any_number_of_zones() {
    for (zones, replicas) in (1..=5).flat_map(|zones| [(zones, 3), (zones, 5)]) {
        Cluster::of(Shape { zones, replicas, ..shape(10) }, 4, zones as u64).world.settle().unwrap();
    }
}

#[test]
fn a_founder_waits_for_zones_that_start_a_moment_later() {
    let mut world = sim::World::new(Shape { zones: 3, ..shape(9) }, 1, 0).unwrap();
    [1, 2]
        .map(|zone| world.nodes_in(zone))
        .concat()
        .into_iter()
        .for_each(|it| _ = world.inject(power_cut(it)).unwrap());
    world.run_for(2 * SECOND).unwrap();
    world.settle().unwrap();
}

#[test]
fn a_cluster_that_gains_zones_spreads_its_replicas() {
    let mut cluster = Cluster::of(shape(12), 8, 1).with_accounts();
    cluster.world.set_zones(3);
    // Neighbours share a copyset, and are put in one zone.
    for node in 0..12 {
        cluster.world.relabel(node, node % 4 * 3 + node / 4);
        let stop = cluster.world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        cluster.heal(&[stop]);
        cluster.flood_until(100, SECOND, |_| false);
    }
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn a_returning_zone_gets_its_share_of_shards_that_split_and_merged_without_it() {
    for replicas in [3, 5] {
        let mut cluster = Cluster::of(Shape { zones: 3, replicas, ..shape(12) }, 2, 1).with_accounts();
        let outage = cluster.strike_zone(0, power_cut);
        cluster.run(SECOND);
        (0..3).for_each(|_| cluster.split_all());
        cluster.world.ask(0, Ask::Merge("1111".parse().unwrap())).unwrap();
        cluster.run(10 * SECOND);
        assert_eq!(cluster.shards().len(), 15);
        cluster.heal(&outage);
        cluster.run(30 * SECOND);
        let [held, led] = [Cluster::held, Cluster::leads].map(|count| [0, 3, 6, 9].map(|node| count(&cluster, node)));
        assert!(held.iter().sum::<usize>() >= 15 && led.iter().sum::<usize>() >= 3, "{held:?}, {led:?}");
        assert!(replicas == 5 || held.iter().all(|held| (3..=5).contains(held)), "{held:?}");
        cluster.world.settle().unwrap();
    }
}

/// A shard splits while the first zone's node is stopped. That node returns just after the `next` fault.
fn assert_a_placeholder_stands_in(after_power_cuts: usize, next: Fault) {
    for seed in 1..9 {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(3) }, 1, seed).with_accounts();
        for _ in 0..after_power_cuts {
            let cut = Vec::from_iter((0..3).flat_map(|zone| cluster.strike_zone(zone, power_cut)));
            cluster.heal(&cut);
            cluster.run(5 * SECOND);
        }
        let outage = cluster.strike_zone(0, stop);
        cluster.run(SECOND);
        cluster.split_all();
        cluster.world.inject(next).unwrap();
        cluster.heal(&outage);
        cluster.run(3 * SECOND);
        let reads = Vec::from_iter((1..20).map(|account| cluster.world.ask(0, Ask::Read(account.into())).unwrap()));
        cluster.run(2 * SECOND);
        for read in reads {
            let reply = &cluster.world.calls()[read].reply;
            assert!(matches!(reply, Some((_, Reply::Read(Ok(_))))), "seed {seed}: a shard waits: {reply:?}");
        }
    }
}

/// Bugs 618 and 801.
#[test]
fn a_shard_made_while_a_zone_was_out_serves_without_the_archive_once_that_zone_is_back() {
    (0..3).for_each(|cuts| assert_a_placeholder_stands_in(cuts, crate::archive_access::cut(Parties::NODES)));
}

/// The zone that was out has never heard of the new shards. Its vote is needed all the same. An operator steps in only if the
/// second zone has lost its disks, since the first was recorded as out.
#[test]
fn shards_made_while_a_zone_is_out_outlast_the_loss_of_a_second() {
    for first_loses_power in [false, true] {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 2, 1).with_accounts();
        let first = if first_loses_power { cluster.strike_zone(0, power_cut) } else { cluster.isolate_zone(0) };
        cluster.run(SECOND);
        (0..2).for_each(|_| cluster.split_all());
        let second = cluster.strike_zone(1, if first_loses_power { power_cut } else { wipe });
        cluster.run(SECOND);
        cluster.heal(&first);
        cluster.run(2 * SECOND);
        // Its placeholders have been made by now, and must outlast a restart.
        let restarts = cluster.strike_zone(0, |node| Fault::Crash { node, loses_power: false, damage: None });
        cluster.heal(&[restarts, second].concat());
        if !first_loses_power {
            cluster.run(2 * SECOND);
            cluster.world.rebuild_after_crews(4 * SECOND).unwrap();
        } else {
            cluster.run(4 * SECOND);
        }
        assert!(cluster.p99(SECOND) < SECOND);
        cluster.world.settle().unwrap();
    }
}

#[test]
fn a_rebooted_zone_can_be_trusted_for_shards_that_were_made_without_it() {
    let mut cluster = in_three_zones(6, 2, 1);
    cluster.strike_zone(0, power_cut);
    cluster.run(SECOND);
    cluster.split_all();
    cluster.run(SECOND);
    cluster.strike_zone(1, wipe);
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn the_first_node_back_in_a_zone_gets_only_its_own_replicas() {
    for (outage_seconds, early) in [(15, 1), (5, 1), (15, 3)] {
        let mut cluster = in_three_zones(12, 16, 1);
        let outage = cluster.strike_zone(2, power_cut);
        cluster.run(outage_seconds * SECOND);
        cluster.heal(&outage[..early]);
        cluster.run(20 * SECOND);
        assert_eq!(cluster.range(Cluster::held), (4, 4));
        cluster.world.settle().unwrap();
        assert_eq!([Cluster::held, Cluster::partners].map(|figure| cluster.range(figure)), [(4, 4), (2, 2)]);
    }
}

#[test]
fn the_first_node_back_in_a_zone_of_two_gets_only_its_own_replicas() {
    let mut cluster = in_three_zones(6, 8, 1);
    let outage = cluster.strike_zone(2, power_cut);
    cluster.run(15 * SECOND);
    cluster.heal(&outage[..1]);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.range(Cluster::held), (4, 4));
}

#[test]
fn nodes_that_return_to_their_zone_very_late_get_their_share() {
    let mut cluster = in_three_zones(9, 8, 1);
    let outage = cluster.strike_zone(2, power_cut);
    cluster.heal(&outage[..1]);
    cluster.run(50 * SECOND);
    assert_eq!(cluster.held(2), 8);
    cluster.heal(&outage);
    cluster.run(30 * SECOND);
    assert_eq!(cluster.range(Cluster::held), (2, 3));
}

#[test]
fn one_lost_machine_is_replaced_in_its_zone_without_a_longer_wait() {
    for nodes in [6, 12] {
        let mut cluster = in_three_zones(nodes, 8, 1);
        cluster.world.inject(Fault::Crash { node: 1, loses_power: true, damage: Some(Damage::Destroy) }).unwrap();
        cluster.run(12 * SECOND);
        assert_eq!(cluster.world.nodes_in(1).into_iter().map(|node| cluster.held(node)).sum::<usize>(), 8);
    }
}

#[test]
fn the_night_leaves_one_node_in_each_zone() {
    let mut cluster = in_three_zones(12, 8, 1);
    cluster
        .world
        .ask(0, Ask::ReplacePolicy(Policy { merge_after: SECOND, merge_below: Some(0), ..Policy::default() }))
        .unwrap();
    let in_use = |it: &Cluster| it.world.nodes().filter(|&node| it.held(node) > 0).count();
    cluster.flood_until(5, 90 * SECOND, |it| in_use(it) == 3);
    assert_eq!(in_use(&cluster), 3);
}

#[test]
fn a_zones_last_node_is_drained_only_if_three_zones_do_not_become_two() {
    for (zones, is_allowed) in [(2, true), (3, false), (4, true)] {
        let mut cluster = Cluster::of(Shape { zones, ..shape(5) }, 1, 1);
        let mut last = 0;
        let nodes = cluster.world.nodes_in(zones - 1);
        // No node restarts, so this only tells the simulator what to expect.
        cluster.world.set_zones(if zones == 2 { 1 } else { zones });
        for node in nodes {
            last = cluster.world.ask(0, Ask::Assign(Party::Node(node).addr(), Intent::Drain)).unwrap();
            cluster.world.settle().unwrap();
        }
        assert_eq!(matches!(cluster.world.calls()[last].reply, Some((_, Reply::Done(Ok(()))))), is_allowed);
    }
}

#[test]
fn a_slow_zone_gives_up_its_leads_and_no_other_node_is_blamed() {
    let faults: [fn(usize) -> Fault; 3] = [
        |node| Fault::Distant { node, delay: 30 * MS },
        |node| Fault::Stutter { node, stopped_ms: 80 },
        |node| Fault::Lossy { node, share: 0.1, resend_after: Some(200 * MS) },
    ];
    faults.into_par_iter().for_each(|fault| {
        let mut cluster = in_three_zones(9, 8, 1);
        let normal = cluster.p99(SECOND);
        cluster.strike_zone(1, fault);
        cluster.flood_until(1_000, 5 * SECOND, |_| false);
        let slow = cluster.world.nodes().filter(|&node| cluster.world.condition(node).is_some_and(Condition::is_slow));
        assert_eq!(Vec::from_iter(slow), [1, 4, 7], "{:?}", fault(1));
        let p99 = cluster.p99(SECOND);
        assert!(p99 <= 2 * normal, "{p99:?} for {normal:?}, with {:?}", fault(1));
    });
}

#[test]
fn callers_soon_leave_a_zone_that_is_cut_off_from_the_others() {
    let mut cluster = in_three_zones(12, 16, 1);
    cluster.p99(SECOND);
    let first = cluster.world.calls().len();
    cluster.isolate_zone(0);
    cluster.p99(2 * SECOND);
    let waits = cluster.world.calls()[first..]
        .iter()
        .map(|it| it.reply.as_ref().map_or(Duration::MAX, |(at, _)| *at - it.start));
    let longest = waits.max().unwrap();
    assert!(longest < 300 * MS, "{longest:?}");
}

/// An ordinary repair would wait for the rest of that zone, so as not to fill its first node.
#[test]
fn shards_that_have_lost_two_zones_are_rebuilt_onto_the_first_node_that_returns() {
    let mut cluster = in_three_zones(9, 8, 1);
    let first = cluster.strike_zone(0, wipe);
    cluster.flood_until(100, SECOND, |_| false);
    cluster.run(SECOND);
    let second = cluster.strike_zone(1, wipe);
    let survivors = cluster.world.nodes_in(2);
    let ends = cluster.world.rebuild(&survivors, 0..9, 5 * SECOND).unwrap();
    assert!(ends.len() == 8 && ends.iter().all(|(_, end)| *end == Some(RebuildProgress::AwaitsPlace)), "{ends:?}");
    cluster.heal(&first[..1]);
    cluster.run(5 * SECOND);
    assert_eq!(cluster.world.wrecks(0..9).len(), 0);
    cluster.heal(&[&first[1..], &second].concat());
    cluster.run(60 * SECOND);
    let outage =
        check::Outage { prefix: ledger::Prefix::ROOT, from: check::Time(0), until: check::Time::NEVER, total: true };
    cluster.world.finish(vec![outage]).unwrap();
}
