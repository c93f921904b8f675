//! A replica that needs a copy of its shard gets one, however narrow its link. A spare that never will gives way (promise 11).

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Fee, Instruction, Prefix, Terms, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Fault, Party, Shape, Weather, World};
use wire::{Failpoint, Note, Role, Stage};

use crate::fixtures::{ask_at_once, chosen_seeds, fund};

const MS: Duration = Duration::from_millis(1);
const RIDERS: u128 = 256;

struct Cluster {
    world: World,
    rng: SmallRng,
}

impl Cluster {
    fn new(shape: Shape, splits: &[&str]) -> Cluster {
        let mut world = World::new(shape, chosen_seeds().map_or(0, |seeds| seeds.start), 0).unwrap();
        fund(&mut world, 1..=RIDERS, 1_000_000, ask_at_once);
        splits.iter().for_each(|prefix| ask_at_once(&mut world, vec![Ask::Split(prefix.parse().unwrap())]));
        Cluster { world, rng: SmallRng::seed_from_u64(0) }
    }

    /// Makes `rate` payments, in twenty bursts.
    fn pay_for_a_second(&mut self, rate: u32) {
        for _ in 0..20 {
            for _ in 0..rate / 20 {
                let from = self.rng.random_range(1..=RIDERS);
                let (id, amount) =
                    (TransferId::new(self.world.date(), self.world.calls().len() as _), 1.try_into().unwrap());
                let transfer = Transfer { id, from: from.into(), to: (from % RIDERS + 1).into(), amount };
                self.world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
            }
            self.world.run_for(50 * MS).unwrap();
        }
    }

    fn leaders(&self) -> Vec<wire::ReplicaStatus> {
        self.world.nodes().flat_map(|node| self.world.replicas(node)).filter(|it| it.role == Role::Leader).collect()
    }
}

const EIGHT: &[&str] = &["", "0", "1", "00", "01", "10", "11"];

/// A node misses so many payments that it needs snapshots, and comes back behind a narrow link, under a light load. Gives
/// the seconds that it takes to catch up in every shard, and the snapshots that it takes meanwhile.
fn catch_up(splits: &[&str], bandwidth: u64) -> (Option<u32>, usize) {
    let limits = Limits { tail_bytes: 512 << 10, ..Limits::default() };
    let mut cluster = Cluster::new(Shape { memory_bytes: 1 << 20, limits, ..Shape::plain(3) }, splits);
    let stop = cluster.world.inject(Fault::Stop(2)).unwrap();
    (0..20).for_each(|_| cluster.pay_for_a_second(2_000));
    cluster.world.inject(Fault::Narrow { node: 2, bandwidth }).unwrap();
    cluster.world.heal(stop).unwrap();
    cluster.world.take_notes();
    let took = (1..=120).find(|_| {
        cluster.pay_for_a_second(100);
        let own = cluster.world.replicas(2);
        let is_level = |leader: &wire::ReplicaStatus| {
            own.iter().any(|it| it.group == leader.group && it.applied + 20 >= leader.applied)
        };
        cluster.leaders().iter().filter(|leader| is_level(leader)).count() == splits.len() + 1
    });
    let notes = cluster.world.take_notes();
    (took, notes.iter().filter(|(_, note)| matches!(note, Note::Restored { .. })).count())
}

/// The snapshots are about 3 MB in all, which take a minute at the lowest rate.
#[test]
#[ignore = "long"]
fn a_node_behind_a_narrow_link_catches_up_with_one_snapshot_of_each_shard() {
    for (splits, kilobytes, seconds) in [(EIGHT, 500, 15), (EIGHT, 50, 90), (&[], 500, 15), (&[], 50, 90)] {
        let (took, snapshots) = catch_up(splits, kilobytes * 1000);
        let is_prompt = took.is_some_and(|took| took <= seconds);
        assert!(is_prompt && snapshots == splits.len() + 1, "at {kilobytes} KB/s: {took:?} s, {snapshots} snapshots");
    }
}

/// The first copy opened the link's window wide. The whole of the next would fit in it, and hold up all else for seconds.
#[test]
fn a_link_that_has_narrowed_since_its_last_copy_is_not_filled_by_the_next() {
    let limits = Limits { tail_bytes: 512 << 10, ..Limits::default() };
    let mut cluster = Cluster::new(Shape { limits, ..Shape::plain(3) }, &[]);
    let [wide, narrow] = [100_000_000, 50_000].map(|bandwidth| {
        let stop = cluster.world.inject(Fault::Stop(2)).unwrap();
        (0..20).for_each(|_| cluster.pay_for_a_second(2_000));
        let link = cluster.world.inject(Fault::Narrow { node: 2, bandwidth }).unwrap();
        cluster.world.heal(stop).unwrap();
        cluster.world.count_traffic();
        (0..3).for_each(|_| cluster.pay_for_a_second(100));
        cluster.world.heal(link).unwrap();
        (0..2).filter_map(|node| Some(cluster.world.traffic(node)?.get("snapshot")?.bytes)).sum::<u64>()
    });
    assert!(wide > 1_000_000 && (1..400_000).contains(&narrow), "the copies sent {wide} and {narrow} bytes in 3 s");
}

/// Its answers come late once the copy has begun, as a busy node's do, which keeps the link's window small.
#[test]
fn a_node_that_answers_late_catches_up_under_a_heavy_load() {
    let limits = Limits { tail_bytes: 256 << 10, ..Limits::default() };
    let mut cluster = Cluster::new(Shape { limits, ..Shape::plain(3) }, &[]);
    let stop = cluster.world.inject(Fault::Stop(2)).unwrap();
    (0..5).for_each(|_| cluster.pay_for_a_second(8_000));
    cluster.world.heal(stop).unwrap();
    cluster.world.take_notes();
    cluster.world.count_traffic();
    while cluster.world.traffic(2).unwrap().get("snapshot_ack").is_none() {
        assert!(cluster.world.step(Duration::from_secs(60)).unwrap(), "no copy began");
    }
    cluster.world.inject(Fault::Distant { node: 2, delay: 210 * MS }).unwrap();
    let is_restored = (0..20).any(|_| {
        cluster.pay_for_a_second(8_000);
        cluster.world.take_notes().iter().any(|(_, note)| matches!(note, Note::Restored { .. }))
    });
    assert!(is_restored);
}

/// A follower dies, and the first spare's writes each take `delay`. Another spare is away until that one has been chosen.
/// Gives the seconds until the dead node is replaced, and whether the slow spare then votes.
fn repair(limits: Limits, delay: Duration) -> Option<(u32, bool)> {
    repair_among(5, limits, delay, 100)
}

fn repair_among(nodes: usize, limits: Limits, delay: Duration, seconds: u32) -> Option<(u32, bool)> {
    let mut cluster = Cluster::new(Shape { limits, ..Shape::plain(nodes) }, &[]);
    let world = &mut cluster.world;
    let role = |node| world.replicas(node).first().map(|replica| replica.role);
    let [spare, lost] = [None, Some(Role::Follower)].map(|it| world.nodes().find(|node| role(*node) == it).unwrap());
    let other = world.nodes().find(|node| role(*node).is_none() && *node != spare);
    let mut pause = other.map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap());
    world.inject(Fault::SlowDisk { node: spare, delay }).unwrap();
    world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();
    (1..=seconds).find_map(|second| {
        cluster.pay_for_a_second(400);
        let roster = cluster.leaders().pop()?.roster;
        pause.take_if(|_| !roster.learners.is_empty()).into_iter().for_each(|it| cluster.world.heal(it).unwrap());
        let votes = |node| roster.voters.iter().any(|voter| Party::node_at(&voter.addr) == node);
        (!votes(lost)).then(|| (second, votes(spare)))
    })
}

/// Small slices stand for a shard so busy that it grows faster than the spare writes.
#[test]
fn a_spare_whose_copy_is_outgrown_by_the_shard_gives_way_to_another() {
    let repaired = repair(Limits { slice_records: 16, ..Limits::default() }, 3000 * MS);
    assert!(matches!(repaired, Some((_, false))), "{repaired:?}");
}

#[test]
fn a_spare_whose_every_copy_comes_too_late_for_the_log_gives_way_to_another() {
    let repaired = repair(Limits { tail_bytes: 16 << 10, ..Limits::default() }, 1000 * MS);
    assert!(matches!(repaired, Some((_, false))), "{repaired:?}");
}

#[test]
fn a_slow_spare_that_gains_on_the_shard_is_kept() {
    let repaired = repair(Limits { slice_records: 16, ..Limits::default() }, 200 * MS);
    assert!(matches!(repaired, Some((_, true))), "{repaired:?}");
}

/// Its first copy is outgrown, though it gains on the shard.
#[test]
fn a_slow_spare_is_given_longer_when_there_is_no_other() {
    let repaired = repair_among(4, Limits { slice_records: 16, ..Limits::default() }, 600 * MS, 200);
    assert!(matches!(repaired, Some((_, true))), "{repaired:?}");
}

/// One copy takes two minutes. A second would find a larger shard, and take twice as long.
#[test]
fn the_only_spares_copy_is_not_begun_again_though_the_shard_outgrows_it() {
    let repaired = repair_among(4, Limits { slice_records: 16, ..Limits::default() }, 1000 * MS, 160);
    assert!(matches!(repaired, Some((_, true))), "{repaired:?}");
}

/// Pays until this node has been replaced, for 300 seconds at most. Gives how many learners were seen, at a look each second.
fn learners_until_replaced(cluster: &mut Cluster, lost: usize, rate: u32) -> Option<usize> {
    let mut learners = BTreeSet::new();
    (0..300).find_map(|_| {
        cluster.pay_for_a_second(rate);
        let roster = cluster.leaders().pop()?.roster;
        let is_replaced = roster.voters.iter().all(|voter| Party::node_at(&voter.addr) != lost);
        learners.extend(roster.learners.iter().filter(|it| Party::node_at(&it.addr) != lost).map(|it| it.replica));
        is_replaced.then_some(learners.len())
    })
}

fn nodes_with(world: &World, role: Option<Role>) -> Vec<usize> {
    world.nodes().filter(|&node| world.replicas(node).first().map(|replica| replica.role) == role).collect()
}

/// Forgetting a transfer raises its payer's floor. So when a burst of them leaves the retry window, the copy has more
/// changes at once than the link carries in `abort_after`.
#[test]
#[ignore = "long"]
fn a_burst_of_changes_does_not_end_a_copy_behind_a_narrow_link() {
    let limits = Limits { retry_window: Duration::from_secs(30), ..Limits::default() };
    let mut cluster = Cluster::new(Shape { limits, ..Shape::plain(4) }, &[]);
    let world = &mut cluster.world;
    let (currency, amount, payers) = ("PNY".parse().unwrap(), 1.try_into().unwrap(), 1000..41_000);
    payers.clone().for_each(|payer: u128| _ = world.ask(0, Ask::Open(payer.into(), currency)).unwrap());
    world.settle().unwrap();
    for payer in payers {
        let transfer = Transfer { id: TransferId::new(world.date(), payer), from: payer.into(), to: 1.into(), amount };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
    }
    world.settle().unwrap();
    let [spare, lost] = [None, Some(Role::Follower)].map(|role| nodes_with(world, role)[0]);
    world.inject(Fault::Narrow { node: spare, bandwidth: 50_000 }).unwrap();
    world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();
    assert_eq!(learners_until_replaced(&mut cluster, lost, 20), Some(1));
}

/// After ten seconds of `first_rate` payments, a follower dies, and the only spare is behind a narrow link.
fn learners_behind_a_link(bandwidth: u64, first_rate: u32, rate: u32) -> Option<usize> {
    let mut cluster = Cluster::new(Shape::plain(4), &[]);
    (0..10).for_each(|_| cluster.pay_for_a_second(first_rate));
    let world = &mut cluster.world;
    let [spare, lost] = [None, Some(Role::Follower)].map(|role| nodes_with(world, role)[0]);
    world.inject(Fault::Narrow { node: spare, bandwidth }).unwrap();
    world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();
    learners_until_replaced(&mut cluster, lost, rate)
}

/// The link could carry the shard's log twice over.
#[test]
#[ignore = "long"]
#[should_panic(expected = "the repair never ended")]
fn known_bug_118_a_repair_ends_behind_a_link_that_is_too_narrow_for_the_shards_changes() {
    learners_behind_a_link(40_000, 260, 260).expect("the repair never ended");
}

#[test]
#[should_panic(expected = "a copy was thrown away")]
fn known_bug_118_a_copy_that_gets_on_is_kept_though_its_first_window_takes_seconds() {
    let learners = learners_behind_a_link(10_000, 1_000, 0).expect("the repair never ended");
    assert_eq!(learners, 1, "a copy was thrown away");
}

/// The last slice is sent again until the snapshot is installed, and a member that has installed it answers that it has no such
/// copy. With some of these delays, its leader hears both in one tick.
#[test]
fn a_copy_that_has_arrived_is_not_taken_for_lost() {
    assert_no_copy_is_wasted((320..360).step_by(2));
}

/// With some of these delays, the last slice comes again while the member's report still waits for its log.
#[test]
#[ignore = "long"]
fn a_copy_that_is_installed_and_not_yet_reported_is_not_taken_for_lost() {
    assert_no_copy_is_wasted(100..900);
}

/// Replaces a voter with a spare whose disk has each of these delays, in milliseconds.
fn assert_no_copy_is_wasted(delays: impl Iterator<Item = u32>) {
    let is_wasted = |&delay: &u32| {
        let mut cluster = Cluster::new(Shape::plain(4), &[]);
        let world = &mut cluster.world;
        let [spare, lost] = [None, Some(Role::Follower)].map(|role| nodes_with(world, role)[0]);
        world.inject(Fault::SlowDisk { node: spare, delay: delay * MS }).unwrap();
        world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();
        learners_until_replaced(&mut cluster, lost, 20).is_none_or(|learners| learners > 1)
    };
    assert_eq!(Vec::from_iter(delays.filter(is_wasted)), [0; 0]);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "a copy was thrown away")]
fn known_bug_31_a_copy_that_gets_on_is_not_given_up_for_a_spare_that_is_no_faster() {
    let limits = Limits { slice_records: 16, ..Limits::default() };
    let mut cluster = Cluster::new(Shape { limits, ..Shape::plain(5) }, &[]);
    let world = &mut cluster.world;
    let lost = nodes_with(world, Some(Role::Follower))[0];
    for node in nodes_with(world, None) {
        world.inject(Fault::SlowDisk { node, delay: 600 * MS }).unwrap();
    }
    world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();
    let learners = learners_until_replaced(&mut cluster, lost, 400).expect("the repair never ended");
    assert_eq!(learners, 1, "a copy was thrown away");
}

/// A split's receiver stalls while payments with many fees go on. Then the giver loses a follower, and the other needs a snapshot,
/// whose last slice holds the whole backlog. It must catch up within so many seconds, despite the fault on its `link`.
fn lose_a_givers_follower(link: Option<fn(usize) -> Fault>, seconds: u32) {
    let limits = Limits { tail_bytes: 512 << 10, ..Limits::default() };
    let mut world = Cluster::new(Shape { limits, ..Shape::plain(6) }, &[]).world;
    let (currency, amount, upper) = ("PNY".parse().unwrap(), 1.try_into().unwrap(), "1".parse::<Prefix>().unwrap());
    // Their ids are as long as UUIDs.
    let moving = (0..).map(|nth| AccountId::from((1 << 126) + nth)).filter(|account| upper.contains(account.key()));
    let moving = Vec::from_iter(moving.take(2 + Terms::MAX_FEES));
    moving.iter().for_each(|&account| _ = world.ask(0, Ask::Open(account, currency)).unwrap());
    world.settle().unwrap();
    let (id, from) = (TransferId::new(world.date(), 0), AccountId::reserve(currency));
    let top_up = Transfer { id, from, to: moving[0], amount: 1_000_000.try_into().unwrap() };
    world.ask(0, Ask::Pay(top_up, Wait::Settled)).and_then(|_| world.settle()).unwrap();

    let [leaders, followers, spares] =
        [Some(Role::Leader), Some(Role::Follower), None].map(|it| nodes_with(&world, it));
    world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Copying })).unwrap();
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(500 * MS)).unwrap();
    let away = world.inject(Fault::Stop(followers[0])).unwrap();
    spares.into_iter().for_each(|node| _ = world.inject(Fault::Pause { node, suspended: false }).unwrap());
    let fees = moving[2..].iter().map(|&to| Fee { to, amount }).collect();
    let terms = Terms { fees, reference: Some("x".repeat(64).parse().unwrap()), ..Terms::default() };
    for _ in 0..4 {
        for _ in 0..11_000 {
            let id = TransferId::new(world.date(), world.calls().len() as _);
            let transfer = Transfer { id, from: moving[0], to: moving[1], amount };
            world.ask(0, Ask::pay(Instruction { transfer, terms: terms.clone() }, Wait::Committed)).unwrap();
        }
        world.run_for(500 * MS).unwrap();
    }
    if let Some(fault) = link {
        world.inject(fault(followers[0])).unwrap();
    }
    world.heal(away).unwrap();
    world.inject(Fault::Crash { node: followers[1], loses_power: true, damage: None }).unwrap();
    world.count_traffic();
    let (until, mut bytes, mut packets) = (world.now() + seconds * 1000 * MS, 0, 0);
    while world.step(until).unwrap() {
        let Some(sent) = world.traffic(leaders[0]).unwrap().get("snapshot") else { continue };
        let frame = (sent.bytes - bytes) / (sent.packets - packets).max(1);
        assert!(frame <= wire::MAX_FRAME_BYTES as u64, "no node would read a frame of {frame} bytes");
        (bytes, packets) = (sent.bytes, sent.packets);
    }
    assert!(packets > 0, "no snapshot was sent");
    let is_level = |it: &wire::ReplicaStatus| {
        world.replicas(followers[0]).iter().any(|own| own.group == it.group && own.applied + 20 >= it.applied)
    };
    assert!(world.replicas(leaders[0]).iter().all(is_level), "the follower has not caught up");
}

#[test]
#[ignore = "long"]
fn a_givers_snapshot_fits_in_frames() {
    lose_a_givers_follower(None, 5);
}

/// The backlog takes 6 s on this link, and a leader steps down if its only follower is silent for a tenth of that.
#[test]
#[ignore = "long"]
fn a_givers_backlog_does_not_hold_up_the_heartbeats_of_the_follower_that_it_needs() {
    lose_a_givers_follower(Some(|node| Fault::Narrow { node, bandwidth: 12_500_000 }), 15);
}

#[test]
#[ignore = "long"]
fn fragments_are_joined_in_order_though_some_are_lost_repeated_or_overtaken() {
    const WEATHER: Weather = Weather { loss: 0.02, duplication: 0.2, lateness: 0.02, delay: Duration::from_millis(20) };
    lose_a_givers_follower(Some(|_| Fault::Weather(WEATHER)), 20);
}

/// Bug 1801. Without its digest, the snapshot's last entry would pass for any rival of it.
#[test]
fn a_snapshot_waits_until_its_sender_has_named_its_end() {
    let Cluster { mut world, .. } = Cluster::new(Shape::plain(4), &[]);
    let holder = world.nodes().find(|&node| !world.replicas(node).is_empty()).unwrap();
    let loss = world.inject(Fault::NoSnapshotEnds).unwrap();
    world.take_notes();
    world.ask(0, Ask::Assign(Party::Node(holder).addr(), wire::Intent::Drain)).unwrap();
    let is_installed_within = |span, world: &mut World| {
        world.run_for(span).unwrap();
        world.take_notes().iter().any(|(_, note)| matches!(note, Note::Restored { .. }))
    };
    assert!(!is_installed_within(1500 * MS, &mut world), "a snapshot was installed with no digest");
    world.heal(loss).unwrap();
    assert!(is_installed_within(1000 * MS, &mut world), "the snapshot was never installed");
}
