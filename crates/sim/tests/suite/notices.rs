//! Machines that leave on a termination notice.

use std::time::Duration;

use client::Ask;
use ledger::{Key, Prefix};
use rayon::prelude::*;
use sim::{
    Damage, Fault, Shape,
    seeded::{self, Faults},
};
use wire::{Condition, Failpoint, Intent, Role, Stage};

use crate::placement::{Cluster, shape};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn in_three_zones(nodes: usize, shards: usize, seed: u64) -> Cluster {
    Cluster::of(Shape { zones: 3, ..shape(nodes) }, shards, seed).with_accounts()
}

fn kill(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

impl Cluster {
    fn holders(&self, anchor: Key) -> Vec<usize> {
        self.world.nodes().filter(|&node| self.world.replicas(node).iter().any(|it| it.anchor == anchor)).collect()
    }

    /// Gives the nodes notice under load, and returns whether all of them leave within three seconds.
    fn leave(&mut self, nodes: &[usize]) -> bool {
        nodes.iter().for_each(|&node| self.world.set_notice(node, true));
        (0..300).any(|_| {
            self.flood_until(200, 10 * MS, |_| false);
            nodes.iter().all(|&node| self.world.has_left(node).unwrap())
        })
    }

    fn destroy_all(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Destroy) }).unwrap();
        }
    }

    fn says_it_leaves(&self, node: usize) -> bool {
        self.world.status(node).unwrap().condition == Condition::Leaving
    }
}

#[test]
#[ignore = "long"]
fn seeds_in_which_machines_are_taken_back_pass() {
    (0..200).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults notices";
        seeded::run(Faults::Notices, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
fn all_three_nodes_of_a_shard_leave_at_once_and_no_payment_waits() {
    for seed in 0..3 {
        let mut cluster = in_three_zones(6, 8, seed);
        let (nodes, first) = (cluster.holders(Key(0)), cluster.world.calls().len());
        assert!(cluster.leave(&nodes));
        cluster.flood_until(200, SECOND, |_| false);
        cluster.destroy_all(&nodes);
        cluster.flood_until(200, SECOND, |_| false);
        cluster.world.settle().unwrap();
        let longest = cluster.world.calls()[first..].iter().map(|it| it.reply.as_ref().unwrap().0 - it.start).max();
        assert!(longest < Some(300 * MS), "{longest:?}");
        cluster.world.finish(Vec::new()).unwrap();
    }
}

#[test]
fn a_node_leaves_while_the_shard_of_the_first_key_is_down() {
    let (mut cluster, scribes) = without_the_first_shard();
    let has_part_in_another =
        |node: &usize| cluster.world.is_running(*node) && !cluster.world.replicas(*node).is_empty();
    let node = cluster.world.nodes().filter(has_part_in_another).find(|node| !scribes.contains(node)).unwrap();
    assert!(cluster.leave(&[node]));
}

/// Its page may be all that shows whether a survivor of that shard is complete.
#[test]
fn a_scribe_of_a_shard_that_is_down_does_not_leave() {
    let (mut cluster, scribes) = without_the_first_shard();
    assert!(!cluster.leave(&scribes[..1]));
}

/// Kills the nodes of the first key's shard, and gives its scribes.
fn without_the_first_shard() -> (Cluster, Vec<usize>) {
    let mut cluster = in_three_zones(9, 4, 1);
    let first = cluster.holders(Key(0));
    let is_of_first = |node: &usize| cluster.world.scribing(*node).unwrap().posts.iter().any(|it| it.anchor == Key(0));
    let scribes = Vec::from_iter(cluster.world.nodes().filter(is_of_first));
    first.into_iter().for_each(|node| _ = cluster.world.inject(kill(node)).unwrap());
    (cluster, scribes)
}

#[test]
fn a_node_leaves_while_another_zone_is_out() {
    let mut cluster = in_three_zones(6, 1, 1);
    cluster.world.nodes_in(1).into_iter().for_each(|node| _ = cluster.world.inject(kill(node)).unwrap());
    cluster.run(cluster.world.shape().limits.replace_after + 2 * SECOND);
    let node = cluster.holders(Key(0)).into_iter().find(|&node| cluster.world.zone(node) == Some(0)).unwrap();
    assert!(cluster.leave(&[node]));
    cluster.destroy_all(&[node]);
    cluster.flood_until(200, 2 * SECOND, |_| false);
    assert!(cluster.p99(SECOND / 4) < 300 * MS);
}

#[test]
fn nodes_of_both_groups_leave_while_a_handoff_stands_still() {
    for (shards, stage) in [1, 2].into_iter().flat_map(|it| [(it, Stage::Copying), (it, Stage::Sealed)]) {
        let mut cluster = in_three_zones(9, shards, 1);
        cluster.world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage })).unwrap();
        let prefix = cluster.shards()[0];
        cluster.world.ask(0, if shards == 1 { Ask::Split(prefix) } else { Ask::Merge(prefix) }).unwrap();
        cluster.run(SECOND);
        let nodes = [Key(0), Key(1 << 63)].map(|anchor| cluster.holders(anchor)).concat();
        nodes.iter().for_each(|&node| cluster.world.set_notice(node, true));
        // The nodes of a sealed split's new group are replaced too, but no route tells them so before its activation.
        let told = if (shards, stage) == (1, Stage::Sealed) { &nodes[..3] } else { &nodes };
        assert!(cluster.leave(told), "{shards} shards, at {stage:?}");
        cluster.run(SECOND);
        cluster.destroy_all(&nodes);
        cluster.world.settle().unwrap();
    }
}

#[test]
fn a_copy_goes_on_when_its_notice_is_cut_short() {
    let mut cluster = in_three_zones(6, 1, 1);
    let node = cluster.holders(Key(0)).into_iter().find(|&node| cluster.leads(node) == 0).unwrap();
    let spare = cluster.world.nodes_in(cluster.world.zone(node).unwrap()).into_iter().find(|it| *it != node).unwrap();
    cluster.world.set_notice(node, true);
    cluster.flood_until(1000, SECOND, |it| !it.world.replicas(spare).is_empty());
    cluster.destroy_all(&[node]);
    cluster.run(SECOND / 2);
    assert_ne!(cluster.world.replicas(spare)[0].role, Role::Learner);
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn a_node_that_nobody_can_replace_goes_on_voting_and_stays_if_its_notice_is_taken_back() {
    let mut cluster = in_three_zones(4, 2, 1);
    assert!(!cluster.leave(&[1]));
    assert_eq!(cluster.world.replicas(1).len(), 2);
    cluster.world.set_notice(1, false);
    cluster.run(SECOND);
    assert!(!cluster.says_it_leaves(1));
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn a_notice_outlasts_a_restart_and_ends_with_its_disk_but_a_drain_does_not() {
    for is_drained in [false, true] {
        let mut cluster = in_three_zones(6, 2, 1);
        if is_drained {
            cluster.world.ask(0, Ask::Assign(sim::Party::Node(1).addr(), Intent::Drain)).unwrap();
            cluster.run(SECOND);
        }
        assert!(cluster.leave(&[1]));
        for damage in [None, Some(Damage::Wipe)] {
            let fault = cluster.world.inject(Fault::Crash { node: 1, loses_power: true, damage }).unwrap();
            cluster.world.heal(fault).unwrap();
            cluster.run(3 * SECOND);
            assert_eq!(cluster.says_it_leaves(1), is_drained || damage.is_none());
        }
    }
}

#[test]
fn a_node_that_has_left_is_forgotten_once_it_has_gone() {
    let mut cluster = in_three_zones(6, 2, 1);
    assert!(cluster.leave(&[1, 2]));
    cluster.destroy_all(&[1]);
    cluster.run(65 * SECOND);
    assert_eq!(cluster.world.status(0).unwrap().known_nodes, 5);
}

#[test]
fn a_drain_outlasts_the_removal_of_a_node_that_had_left_and_returns() {
    let wipe = Some(Damage::Wipe);
    let cases = [(true, false, None), (true, true, None), (false, true, None), (true, true, wipe), (false, true, wipe)];
    for (is_drained, undoes_while_off, damage) in cases {
        let mut cluster = in_three_zones(6, 2, 1);
        if is_drained {
            cluster.world.ask(0, Ask::Assign(sim::Party::Node(1).addr(), Intent::Drain)).unwrap();
            cluster.run(SECOND);
        }
        assert!(cluster.leave(&[1]));
        let fault = cluster.world.inject(Fault::Crash { node: 1, loses_power: damage.is_some(), damage }).unwrap();
        cluster.run(70 * SECOND);
        assert_eq!(cluster.world.status(0).unwrap().known_nodes, 5);
        cluster.world.set_notice(1, !undoes_while_off);
        cluster.world.heal(fault).unwrap();
        cluster.run(5 * SECOND);
        cluster.world.set_notice(1, false);
        cluster.run(5 * SECOND);
        assert_eq!((cluster.world.status(0).unwrap().known_nodes, cluster.says_it_leaves(1)), (6, is_drained));
    }
}

#[test]
fn an_operators_removal_ends_the_drain_of_a_node_that_has_left() {
    for wait in [SECOND, 70 * SECOND] {
        let (mut cluster, addr) = (in_three_zones(6, 2, 1), sim::Party::Node(1).addr());
        cluster.world.ask(0, Ask::Assign(addr.clone(), Intent::Drain)).unwrap();
        cluster.run(SECOND);
        assert!(cluster.leave(&[1]));
        let fault =
            cluster.world.inject(Fault::Crash { node: 1, loses_power: true, damage: Some(Damage::Wipe) }).unwrap();
        cluster.run(wait);
        cluster.world.ask(0, Ask::Assign(addr, Intent::Removed)).unwrap();
        cluster.run(SECOND);
        cluster.world.heal(fault).unwrap();
        cluster.run(5 * SECOND);
        assert_eq!((cluster.world.status(0).unwrap().known_nodes, cluster.says_it_leaves(1)), (6, false));
    }
}
