//! The number of replicas changes in service.

use std::time::Duration;

use client::{Ask, Error, Reply};
use rayon::prelude::*;
use sim::{
    Damage, Fault, Party, Shape,
    seeded::{self, Faults},
};
use wire::Roster;

use crate::placement::{Cluster, shape};

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    fn answer(&mut self, call: usize) -> Reply {
        self.flood_until(200, 5 * SECOND, |it| !it.world.calls()[call].is_open());
        self.world.calls()[call].reply.clone().unwrap().1
    }

    pub fn order_replicas(&mut self, count: u8) -> usize {
        let call = self.world.ask(0, Ask::PolicyVersion).unwrap();
        let Reply::Done(Err(Error::OtherVersion(version))) = self.answer(call) else { panic!() };
        let present = self.world.shape().replicas;
        self.world.expect_replicas(present.min(3), present.max(count).max(5));
        self.world.ask(0, Ask::SetReplicasIf(Box::default(), count, version)).unwrap()
    }

    pub fn set_replicas(&mut self, count: u8) -> Reply {
        let call = self.order_replicas(count);
        self.answer(call)
    }

    fn latest_roster(&self) -> Roster {
        let replicas = self.world.nodes().flat_map(|node| self.world.replicas(node));
        replicas.map(|it| it.roster).max_by_key(|roster| roster.version).unwrap()
    }

    pub fn settle_at(&mut self, count: u8) {
        self.flood_until(200, 2 * SECOND, |_| false);
        self.world.settle().unwrap();
        self.world.expect_replicas(count, count);
        self.world.settle().unwrap();
    }
}

#[test]
#[ignore = "long"]
fn seeds_in_which_the_number_of_replicas_changes_pass() {
    (0..200).into_par_iter().for_each(assert_seed_passes);
}

fn assert_seed_passes(seed: u64) {
    let hint = "to see why: cargo run --release -p sim -- trace --faults replicas";
    seeded::run(Faults::Replicas, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
}

#[test]
fn shards_gain_replicas_as_they_split_and_lose_them_as_they_merge_and_no_payment_waits() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 2, 1).with_accounts();
    let (first, prefix) = (cluster.world.calls().len(), cluster.shards()[0]);
    for (count, reshard, shards) in [(5, Ask::Split(prefix), 3), (3, Ask::Merge(prefix.halves().unwrap()[0]), 2)] {
        cluster.world.ask(0, reshard).unwrap();
        assert_eq!(cluster.set_replicas(count), Reply::Done(Ok(())));
        cluster.settle_at(count);
        assert_eq!(cluster.shards().len(), shards);
    }
    let payments = cluster.world.calls()[first..].iter().filter(|call| matches!(call.ask, Ask::Pay(..)));
    let longest = payments.map(|call| call.reply.as_ref().unwrap().0 - call.start).max();
    assert!(longest < Some(SECOND * 3 / 10), "{longest:?}");
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn a_cluster_that_has_fewer_replicas_than_at_its_founding_recovers_from_a_power_cut_unaided() {
    let mut cluster = Cluster::of(Shape { replicas: 5, ..shape(5) }, 2, 1).with_accounts();
    assert_eq!(cluster.set_replicas(3), Reply::Done(Ok(())));
    cluster.settle_at(3);
    (0..5).for_each(|node| _ = cluster.world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap());
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn a_shard_keeps_its_surplus_voters_while_one_that_it_needs_is_lost() {
    let mut cluster = Cluster::of(Shape { replicas: 5, zones: 3, ..shape(6) }, 1, 1).with_accounts();
    for node in cluster.world.nodes_in(1) {
        cluster.world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) }).unwrap();
    }
    cluster.run(SECOND);
    assert_eq!(cluster.set_replicas(3), Reply::Done(Ok(())));
    cluster.run(cluster.world.shape().limits.replace_after + 2 * SECOND);
    assert!(cluster.world.nodes().flat_map(|node| cluster.world.replicas(node)).all(|it| it.roster.voters.len() == 5));
    cluster.settle_at(3);
}

#[test]
fn shards_go_on_serving_if_fewer_replicas_are_asked_for_just_after_a_zone_has_died() {
    for (zone, seed) in (0..3).flat_map(|zone| (0..3).map(move |seed| (zone, seed))) {
        let mut cluster = Cluster::of(Shape { replicas: 5, zones: 3, ..shape(6) }, 2, seed).with_accounts();
        for node in cluster.world.nodes_in(zone) {
            cluster.world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        }
        assert_eq!(cluster.set_replicas(3), Reply::Done(Ok(())));
        cluster.run(2 * SECOND);
        assert!(cluster.p99(SECOND) < SECOND, "zone {zone}, seed {seed}");
    }
}

#[test]
fn too_few_replicas_and_more_than_there_are_machines_are_refused() {
    let mut cluster = Cluster::of(shape(4), 1, 1).with_accounts();
    for count in [1, 2, 5] {
        assert!(matches!(cluster.set_replicas(count), Reply::Done(Err(Error::Conflict(_)))));
    }
}

#[test]
fn a_number_of_which_one_of_three_zones_would_hold_half_is_refused() {
    for (zones, founded, count) in [(3, 3, 4), (4, 3, 4), (1, 3, 4), (1, 1, 2), (0, 3, 4), (0, 1, 2)] {
        let mut cluster = Cluster::of(Shape { zones, replicas: founded, ..shape(8) }, 1, 1).with_accounts();
        assert_eq!(matches!(cluster.set_replicas(count), Reply::Done(Err(Error::Conflict(_)))), zones > 0);
    }
}

fn crash(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

/// Each zone dies at each of the rosters on the way.
fn outlasts_any_zone(from: u8, to: u8) {
    let cases = Vec::from_iter((0..3).flat_map(|zone| (1..=3).map(move |steps| (zone, steps))));
    cases.into_par_iter().for_each(|(zone, steps)| {
        // A cluster keeps a majority of the number that it was founded with.
        let founded = if 2 * to > from { from } else { to };
        let mut cluster = Cluster::of(Shape { replicas: founded, zones: 3, ..shape(9) }, 1, 1).with_accounts();
        if founded != from {
            assert_eq!(cluster.set_replicas(from), Reply::Done(Ok(())));
            cluster.settle_at(from);
        }
        let first = cluster.latest_roster().version;
        cluster.order_replicas(to);
        cluster.flood_until(10_000, SECOND, |it| it.latest_roster().version >= first + steps);
        assert_eq!(cluster.latest_roster().version, first + steps);
        cluster.strike_zone(zone, crash);
        cluster.run(2 * SECOND);
        assert!(cluster.p99(SECOND) < SECOND, "zone {zone} has stopped the shard after {steps} steps");
        cluster.settle_at(to);
        cluster.world.finish(Vec::new()).unwrap();
    });
}

#[test]
fn a_shard_outlasts_any_zone_while_it_grows_to_five_replicas() {
    outlasts_any_zone(3, 5);
}

#[test]
fn a_shard_outlasts_any_zone_while_it_shrinks_to_three_replicas() {
    outlasts_any_zone(5, 3);
}

#[test]
#[ignore = "long"]
fn a_shard_outlasts_any_zone_between_any_two_numbers_of_replicas() {
    for (from, to) in [(3, 7), (7, 3), (5, 7), (7, 5), (3, 6), (9, 5)] {
        outlasts_any_zone(from, to);
    }
}

/// The simulator's operator does not ask first whether the machines answer.
#[test]
fn shards_keep_three_replicas_and_split_while_a_machine_for_the_fifth_is_dead() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(5) }, 1, 1).with_accounts();
    let spare = cluster.world.nodes().find(|&node| cluster.held(node) == 0).unwrap();
    cluster.world.inject(crash(spare)).unwrap();
    assert_eq!(cluster.set_replicas(5), Reply::Done(Ok(())));
    cluster.run(3 * SECOND);
    cluster.split_all();
    assert_eq!(cluster.world.nodes().map(|node| cluster.held(node)).sum::<usize>(), 6);
    cluster.settle_at(5);
}

#[test]
fn a_learner_is_given_up_if_the_other_dies_and_has_no_successor() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(5) }, 1, 1).with_accounts();
    let spare = cluster.world.nodes().find(|&node| cluster.held(node) == 0).unwrap();
    cluster.order_replicas(5);
    cluster.flood_until(10_000, SECOND, |it| it.latest_roster().is_changing());
    cluster.world.inject(crash(spare)).unwrap();
    cluster.run(cluster.world.shape().limits.replace_after + 5 * SECOND);
    assert_eq!(cluster.latest_roster().members().count(), 3);
    cluster.settle_at(5);
}

#[test]
fn a_voter_that_is_lost_while_its_shard_grows_is_replaced_by_the_learner_that_is_further_on() {
    for slow in 0..2 {
        let mut cluster = Cluster::of(shape(5), 1, 1).with_accounts();
        cluster.order_replicas(5);
        cluster.flood_until(10_000, SECOND, |it| it.latest_roster().learners.len() == 2);
        let Roster { voters, learners, .. } = cluster.latest_roster();
        cluster.world.inject(Fault::Pause { node: Party::node_at(&learners[slow].addr), suspended: false }).unwrap();
        cluster.run(SECOND / 2);
        let node = voters.iter().map(|it| Party::node_at(&it.addr)).find(|&node| cluster.leads(node) == 0).unwrap();
        let wipe = cluster.world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) }).unwrap();
        cluster.world.heal(wipe).unwrap();
        cluster.run(2 * SECOND);
        assert!(cluster.latest_roster().voters.contains(&learners[1 - slow]), "learner {slow} was waited for");
    }
}
