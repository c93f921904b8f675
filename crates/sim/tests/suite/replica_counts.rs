//! The number of replicas changes in service.

use std::time::Duration;

use client::{Ask, Error, Reply};
use rayon::prelude::*;
use sim::{
    Damage, Fault, Shape,
    seeded::{self, Faults},
};

use crate::placement::{Cluster, shape};

const SECOND: Duration = Duration::from_secs(1);

impl Cluster {
    fn answer(&mut self, ask: Ask) -> Reply {
        let call = self.world.ask(0, ask).unwrap();
        self.flood_until(200, 5 * SECOND, |it| !it.world.calls()[call].is_open());
        self.world.calls()[call].reply.clone().unwrap().1
    }

    pub fn set_replicas(&mut self, count: u8) -> Reply {
        let Reply::Done(Err(Error::OtherVersion(version))) = self.answer(Ask::PolicyVersion) else { panic!() };
        self.world.expect_replicas(3, 5);
        self.answer(Ask::SetReplicasIf(Box::default(), count, version))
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
    (0..200).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults replicas";
        seeded::run(Faults::Replicas, seed, 0)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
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
    for (zones, is_refused) in [(3, true), (4, false), (1, false)] {
        let mut cluster = Cluster::of(Shape { zones, ..shape(8) }, 1, 1).with_accounts();
        assert_eq!(matches!(cluster.set_replicas(4), Reply::Done(Err(Error::Conflict(_)))), is_refused);
    }
}

#[test]
#[should_panic(expected = "a zone's loss has stopped the shard")]
fn known_bug_264_a_shard_outlasts_any_zone_while_it_grows_to_five_replicas() {
    for zone in 0..3 {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 1, 1).with_accounts();
        let Reply::Done(Err(Error::OtherVersion(version))) = cluster.answer(Ask::PolicyVersion) else { panic!() };
        cluster.world.expect_replicas(3, 5);
        cluster.world.ask(0, Ask::SetReplicasIf(Box::default(), 5, version)).unwrap();
        let has_grown = |it: &Cluster| it.world.replicas(0).iter().any(|it| it.roster.voters.len() > 3);
        cluster.flood_until(1000, 10 * SECOND, has_grown);
        cluster.strike_zone(zone, |node| Fault::Crash { node, loses_power: false, damage: None });
        cluster.flood_until(10, 5 * SECOND, |_| false);
        assert!(cluster.world.open_calls() < 5, "a zone's loss has stopped the shard");
    }
}
