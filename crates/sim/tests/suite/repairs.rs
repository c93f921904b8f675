//! While a place exists, a shard regains its voters, and a wanted split succeeds.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::Prefix;
use node::Limits;
use sim::{Capacity, Fault, Shape};

use crate::placement::{Cluster, shape};

const SECOND: Duration = Duration::from_secs(1);

fn kill(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

impl Cluster {
    fn nodes_in_use(&self) -> Vec<usize> {
        self.world.nodes().filter(|&node| self.held(node) > 0).collect()
    }

    fn run_with_a_full_disk(&mut self, node: usize, seconds: u32) {
        for _ in 0..seconds * 200 {
            self.world.measure_disk(node, 0);
            self.flood_until(200, SECOND / 200, |_| false);
        }
    }
}

#[test]
fn a_shard_splits_while_a_zone_is_leaving_on_notice_and_after_it_has_gone() {
    for has_gone in [true, false] {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 1, 1).with_accounts();
        let zone = cluster.world.nodes_in(2);
        zone.iter().for_each(|&node| cluster.world.set_notice(node, true));
        cluster.run(3 * SECOND);
        zone.iter().filter(|_| has_gone).for_each(|&node| _ = cluster.world.inject(kill(node)).unwrap());
        cluster.run(3 * SECOND);
        cluster.split_all();
        zone.iter().for_each(|&node| cluster.world.set_notice(node, false));
        cluster.world.finish(Vec::new()).unwrap();
    }
}

#[test]
fn a_voter_that_has_no_room_for_its_snapshot_is_replaced() {
    let limits = Limits { tail_bytes: 10_000, slice_records: 16, ..shape(4).limits };
    let capacity = Capacity { link_bandwidth: Some(5_000_000), ..Capacity::default() };
    let mut cluster = Cluster::of(Shape { limits, capacity, ..shape(4) }, 1, 1).with_accounts();
    let full = cluster.nodes_in_use().into_iter().find(|&node| cluster.leads(node) == 0).unwrap();
    let outage = cluster.world.inject(kill(full)).unwrap();
    cluster.flood_until(2000, 5 * SECOND, |_| false);
    cluster.world.heal(outage).unwrap();
    cluster.run_with_a_full_disk(full, 15);
    assert_eq!(cluster.world.replicas(full), []);
    assert_eq!(cluster.nodes_in_use().len(), 3);
}

#[test]
fn a_node_leaves_while_a_zone_is_out_and_the_policy_asks_for_fewer_replicas() {
    let mut cluster = Cluster::of(Shape { replicas: 5, zones: 3, ..shape(9) }, 1, 1).with_accounts();
    let in_zone = |zone| Vec::from_iter(cluster.nodes_in_use().into_iter().filter(|node| node % 3 == zone));
    let least = (0..3).min_by_key(|&zone| in_zone(zone).len()).unwrap();
    let leaver = in_zone((least + 1) % 3)[0];
    cluster.strike_zone(least, kill);
    cluster.run(SECOND);
    assert_eq!(cluster.set_replicas(3), Reply::Done(Ok(())));
    cluster.run(12 * SECOND);
    cluster.world.set_notice(leaver, true);
    cluster.run(10 * SECOND);
    assert!(cluster.world.has_left(leaver).unwrap());
    cluster.world.set_notice(leaver, false);
    cluster.settle_at(3);
}

#[test]
fn a_split_that_a_full_disk_has_failed_goes_elsewhere() {
    for full in 3..7 {
        let limits = Limits { slice_records: 16, ..shape(7).limits };
        let mut cluster = Cluster::of(Shape { limits, ..shape(7) }, 1, 1).with_accounts();
        cluster.flood_until(2000, SECOND, |_| false);
        assert_eq!(cluster.held(full), 0);
        for _ in 0..2 {
            cluster.world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
            cluster.run_with_a_full_disk(full, 7);
        }
        assert_eq!(cluster.shards().len(), 2, "n{full} is full");
    }
}

#[test]
fn a_repair_does_not_wait_for_the_return_of_a_zone_that_was_never_out() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 4, 1).with_accounts();
    [1, 4].into_iter().for_each(|node| _ = cluster.world.inject(kill(node)).unwrap());
    cluster.run(12 * SECOND);
    assert_eq!(cluster.held(7), 4);
}
