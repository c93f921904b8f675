//! While a place exists, a shard regains its voters, and a wanted split succeeds.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::Prefix;
use node::Limits;
use sim::{Capacity, Damage, Fault, FaultId, Parties, Party, Shape};
use wire::{Failpoint, Intent, Stage};

use crate::placement::{Cluster, shape};

const SECOND: Duration = Duration::from_secs(1);

fn kill(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

impl Cluster {
    fn nodes_in_use(&self) -> Vec<usize> {
        self.world.nodes().filter(|&node| self.held(node) > 0).collect()
    }

    fn run_with_full_disks(&mut self, nodes: &[usize], seconds: u32) {
        for _ in 0..seconds * 200 {
            nodes.iter().for_each(|&node| _ = self.world.measure_disk(node, 0));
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

/// One of the followers has missed so much that it needs a copy. Gives its node too.
fn with_a_voter_far_behind(shape: Shape) -> (Cluster, usize) {
    let limits = Limits { tail_bytes: 10_000, slice_records: 16, ..shape.limits };
    let capacity = Capacity { link_bandwidth: Some(5_000_000), ..Capacity::default() };
    let mut cluster = Cluster::of(Shape { limits, capacity, ..shape }, 1, 1).with_accounts();
    let full = cluster.nodes_in_use().into_iter().find(|&node| cluster.leads(node) == 0).unwrap();
    let outage = cluster.world.inject(kill(full)).unwrap();
    cluster.flood_until(2000, 5 * SECOND, |_| false);
    cluster.world.heal(outage).unwrap();
    (cluster, full)
}

#[test]
fn a_shard_that_shrinks_does_not_keep_a_voter_that_has_no_room_for_its_snapshot() {
    let (mut cluster, full) = with_a_voter_far_behind(Shape { replicas: 5, ..shape(5) });
    cluster.run_with_full_disks(&[full], 5);
    cluster.order_replicas(3);
    cluster.run_with_full_disks(&[full], 15);
    assert_eq!((cluster.held(full), cluster.nodes_in_use().len()), (0, 3));
}

#[test]
fn a_voter_that_has_no_room_for_its_snapshot_is_replaced() {
    let (mut cluster, full) = with_a_voter_far_behind(shape(4));
    cluster.run_with_full_disks(&[full], 15);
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
    for (nodes, full, attempts) in (3..7).map(|node| (7, vec![node], 2)).chain([(9, vec![3, 6], 12)]) {
        let limits = Limits { slice_records: 16, ..shape(7).limits };
        let mut cluster = Cluster::of(Shape { limits, ..shape(nodes) }, 1, 1).with_accounts();
        cluster.flood_until(2000, SECOND, |_| false);
        assert!(full.iter().all(|&node| cluster.held(node) == 0));
        for _ in 0..attempts {
            if cluster.shards().len() > 1 {
                break;
            }
            cluster.world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
            cluster.run_with_full_disks(&full, 7);
        }
        assert_eq!(cluster.shards().len(), 2, "{full:?} are full");
    }
}

#[test]
fn a_repair_does_not_wait_for_the_return_of_a_zone_that_was_never_out() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 4, 1).with_accounts();
    [1, 4].into_iter().for_each(|node| _ = cluster.world.inject(kill(node)).unwrap());
    cluster.run(12 * SECOND);
    assert_eq!(cluster.held(7), 4);
}

#[test]
fn a_repair_does_not_wait_once_most_of_a_zone_is_back_from_a_brief_outage() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 4, 1).with_accounts();
    let outage = cluster.strike_zone(1, kill);
    cluster.run(3 * SECOND);
    outage[1..].iter().for_each(|&fault| cluster.world.heal(fault).unwrap());
    cluster.run(9 * SECOND);
    assert_eq!(cluster.held(4) + cluster.held(7), 4);
}

#[test]
fn a_shard_splits_while_the_last_live_node_of_a_zone_drains() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 1, 1).with_accounts();
    let [voter, spare] = if cluster.held(2) > 0 { [2, 5] } else { [5, 2] };
    cluster.world.inject(kill(spare)).unwrap();
    cluster.world.ask(0, Ask::Assign(Party::Node(voter).addr(), Intent::Drain)).unwrap();
    cluster.run(3 * SECOND);
    cluster.split_all();
    cluster.world.finish(Vec::new()).unwrap();
}

/// It can neither split nor merge while it has a voter there.
#[test]
fn a_shard_leaves_a_full_disk_for_one_that_has_room() {
    let mut cluster = Cluster::of(shape(5), 1, 1).with_accounts();
    cluster.run_with_full_disks(&[1, 3], 5);
    assert_eq!(cluster.nodes_in_use(), [0, 2, 4]);
}

#[test]
fn two_full_disks_do_not_keep_passing_a_shard_between_them() {
    let mut cluster = Cluster::of(shape(4), 1, 1).with_accounts();
    cluster.world.take_notes();
    cluster.run_with_full_disks(&[1, 3], 40);
    let copies = cluster.world.take_notes().iter().filter(|(_, it)| matches!(it, wire::Note::Created { .. })).count();
    assert!(copies <= 3, "{copies}");
}

#[test]
fn a_zone_is_not_evened_out_onto_a_full_disk_that_its_shards_have_just_left() {
    let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 2, 1).with_accounts();
    let full = cluster.nodes_in_use().into_iter().find(|&node| cluster.leads(node) == 0).unwrap();
    cluster.world.take_notes();
    cluster.run_with_full_disks(&[full], 20);
    let notes = cluster.world.take_notes();
    let returns = notes.iter().filter(|(node, it)| *node == full && matches!(it, wire::Note::Created { .. })).count();
    // The other shard has never been there, so it may try once.
    assert!(returns <= 1 && cluster.held(full) == 0, "{returns} replicas went to the full disk");
}

/// A disk is short only once it has held the shard for a second or two.
#[test]
fn a_shard_does_not_circle_among_disks_that_are_all_too_small_for_it() {
    let mut cluster = Cluster::of(shape(7), 1, 1).with_accounts();
    let mut holders = cluster.nodes_in_use();
    let [_, copies] = [70, 50].map(|seconds| {
        for _ in 0..seconds {
            let mut full = std::mem::replace(&mut holders, cluster.nodes_in_use());
            full.retain(|node| holders.contains(node));
            (0..7).for_each(|node| _ = cluster.world.measure_disk(node, 1 << 40));
            cluster.run_with_full_disks(&full, 1);
        }
        cluster.world.take_notes().iter().filter(|(_, it)| matches!(it, wire::Note::Created { .. })).count()
    });
    assert!(copies <= 1, "the shard was still copied {copies} times in 50 s");
}

#[test]
fn a_shard_leaves_its_leaders_full_disk_too() {
    let mut cluster = Cluster::of(shape(6), 1, 1).with_accounts();
    let full = cluster.nodes_in_use();
    cluster.run_with_full_disks(&full, 30);
    assert!(cluster.nodes_in_use().iter().all(|node| !full.contains(node)));
}

#[test]
fn a_leader_leaves_its_full_disk_for_one_that_has_been_enlarged() {
    let mut cluster = Cluster::of(shape(4), 1, 1).with_accounts();
    let leader = crate::archive_access::leader(&cluster.world);
    let follower = cluster.nodes_in_use().into_iter().find(|&node| node != leader).unwrap();
    cluster.run_with_full_disks(&[follower], 10);
    assert!(!cluster.nodes_in_use().contains(&follower));
    _ = cluster.world.measure_disk(follower, 1 << 40);
    cluster.run_with_full_disks(&[leader], 30);
    assert!(!cluster.nodes_in_use().contains(&leader), "it stays on the full disk");
}

#[test]
fn no_split_chooses_an_idle_node_whose_disk_hangs() {
    let mut cluster = Cluster::of(shape(9), 1, 1).with_accounts();
    cluster.world.inject(Fault::HungDisk(7)).unwrap();
    cluster.run(5 * SECOND);
    // It finds that out when this split surveys it.
    cluster.split_all();
    cluster.run(6 * SECOND);
    cluster.split_all();
    assert!(cluster.world.handoffs().iter().all(|it| !it.aborted));
}

/// A split whose new group names a placeholder on a leaving node, since the rest of that zone is out.
struct SplitBesideLeaver {
    cluster: Cluster,
    leaver: usize,
    spares: Vec<usize>,
    outages: Vec<FaultId>,
    receivers: Vec<usize>,
    hold: FaultId,
}

fn hold(stage: Stage) -> Fault {
    Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage })
}

fn destroy(node: usize) -> Fault {
    Fault::Crash { node, loses_power: true, damage: Some(Damage::Destroy) }
}

impl SplitBesideLeaver {
    fn held_at(stage: Stage) -> SplitBesideLeaver {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 1, 1).with_accounts();
        let (leavers, spares): (Vec<_>, Vec<_>) = [2, 5, 8].into_iter().partition(|&node| cluster.held(node) > 0);
        let outages = Vec::from_iter(spares.iter().map(|&node| cluster.world.inject(kill(node)).unwrap()));
        cluster.world.set_notice(leavers[0], true);
        cluster.run(3 * SECOND);
        let givers = cluster.nodes_in_use();
        let hold = cluster.world.inject(hold(stage)).unwrap();
        cluster.world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
        cluster.run(5 * SECOND);
        let receivers = Vec::from_iter(cluster.nodes_in_use().into_iter().filter(|node| !givers.contains(node)));
        SplitBesideLeaver { cluster, leaver: leavers[0], spares, outages, receivers, hold }
    }
}

/// The new group's other voters are stopped before they can replace the placeholder.
fn lose_a_disk_beside_a_placeholder(may_leave: bool) {
    let SplitBesideLeaver { mut cluster, leaver, outages, receivers, hold, .. } =
        SplitBesideLeaver::held_at(Stage::Sealed);
    cluster.world.inject(destroy(receivers[0])).unwrap();
    let pause = cluster.world.inject(kill(receivers[1])).unwrap();
    outages.into_iter().filter(|_| may_leave).for_each(|outage| cluster.world.heal(outage).unwrap());
    cluster.run(10 * SECOND);
    if cluster.world.has_left(leaver).unwrap() {
        cluster.world.inject(destroy(leaver)).unwrap();
    }
    cluster.heal(&[pause, hold]);
    cluster.run(5 * SECOND);
    // The placeholder has been recorded as out, and the disk was lost before it was taken back.
    cluster.world.rebuild_after_crews(25 * SECOND).unwrap();
    assert_eq!(cluster.shards().len(), 2, "the range is served by nobody");
}

#[test]
fn a_new_shard_with_a_placeholder_outlasts_the_loss_of_a_disk() {
    lose_a_disk_beside_a_placeholder(false);
}

#[test]
fn so_it_does_though_the_placeholders_node_could_leave() {
    lose_a_disk_beside_a_placeholder(true);
}

/// The new group cannot reach the spares, so only the giver moves its voter there.
#[test]
fn a_split_is_not_sealed_once_its_placeholders_node_has_left() {
    let SplitBesideLeaver { mut cluster, leaver, spares, outages, receivers, hold: copying } =
        SplitBesideLeaver::held_at(Stage::Copying);
    for (&receiver, &spare) in receivers.iter().flat_map(|it| spares.iter().map(move |spare| (it, spare))) {
        let (from, to) = (Parties::node(receiver), Parties::node(spare));
        cluster.world.inject(Fault::Cut { from, to, both_ways: true }).unwrap();
    }
    cluster.heal(&outages);
    cluster.run(10 * SECOND);
    assert!(cluster.world.has_left(leaver).unwrap());
    cluster.world.inject(destroy(leaver)).unwrap();
    cluster.world.inject(hold(Stage::Sealed)).unwrap();
    cluster.heal(&[copying]);
    cluster.run(2 * SECOND);
    assert_eq!(cluster.shards(), [Prefix::ROOT], "the range has gone to a group that cannot lose a disk");
}

/// A placeholder has no log, so each of the new group's commits has a log mark.
#[test]
fn a_new_shard_that_has_lost_a_disk_and_its_placeholders_is_rebuilt() {
    let SplitBesideLeaver { mut cluster, leaver, outages, receivers, hold, .. } =
        SplitBesideLeaver::held_at(Stage::Sealed);
    [leaver, receivers[0]].into_iter().for_each(|node| _ = cluster.world.inject(destroy(node)).unwrap());
    cluster.heal(&[outages, vec![hold]].concat());
    cluster.run(5 * SECOND);
    assert_eq!(cluster.shards().len(), 1);
    cluster.world.rebuild(&receivers[1..], 0..9, 10 * SECOND).unwrap();
    cluster.run(SECOND);
    assert_eq!(cluster.shards().len(), 2, "the range is served by nobody");
}
