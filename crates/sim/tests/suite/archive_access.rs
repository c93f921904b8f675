//! Nodes that cannot reach the archive, or only through a narrow link.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Capacity, Fault, Parties, Party, Shape, World};
use wire::{BackupProgress, Note, PolicyEdit, Role};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One shard, with a reserve and one account.
fn cluster(shape: Shape) -> World {
    open_account(World::new(shape, 1, 0).unwrap())
}

pub fn open_account(mut world: World) -> World {
    let currency = "PNY".parse().unwrap();
    for ask in [Ask::Issue(currency, 1_000_000.try_into().unwrap()), Ask::Open(1.into(), currency)] {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    world.run_for(3 * SECOND).unwrap();
    world
}

pub fn pay(world: &mut World) {
    let (id, from) = (TransferId::new(world.date(), world.calls().len() as _), "PNY".parse().unwrap());
    let transfer = Transfer { id, from: AccountId::reserve(from), to: 1.into(), amount: 1.try_into().unwrap() };
    world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
}

pub fn leader(world: &World) -> usize {
    world.nodes().find(|&node| world.replicas(node).iter().any(|replica| replica.role == Role::Leader)).unwrap()
}

pub fn cut(nodes: Parties) -> Fault {
    Fault::Archive { nodes, delay: MS, failing: 1.0 }
}

/// Pays once a second for so many seconds, and counts the handovers meanwhile.
fn handovers_in(seconds: u32, world: &mut World) -> usize {
    world.take_notes();
    for _ in 0..seconds {
        pay(world);
        world.run_for(SECOND).unwrap();
    }
    let is_handover = |note: &Note| matches!(note, Note::Decided { reason, .. } if reason.starts_with("hand the lead"));
    world.take_notes().iter().filter(|(_, note)| is_handover(note)).count()
}

#[test]
fn history_is_archived_and_backups_are_taken_though_the_leaders_node_is_cut_off_from_the_archive() {
    let mut world = cluster(Shape::plain(3));
    let edit = PolicyEdit { backup_every: Some(Some(10 * SECOND)), ..PolicyEdit::default() };
    world.ask(0, Ask::EditPolicy(Box::new(edit))).unwrap();
    world.inject(cut(Party::Node(leader(&world)).into())).unwrap();
    assert_eq!(handovers_in(45, &mut world), 1);
    world.run_for(15 * SECOND).unwrap();
    assert_eq!(world.replicas(leader(&world))[0].unarchived, 0);
    assert!(world.take_notes().iter().any(|(_, note)| matches!(note, Note::BackedUp { trouble: None, .. })));
}

#[test]
fn an_outage_of_the_archive_moves_no_lead_though_the_leader_is_the_first_to_lose_it_and_the_last_to_find_it() {
    let mut world = cluster(Shape::plain(3));
    let leader = leader(&world);
    let first = world.inject(cut(Party::Node(leader).into())).unwrap();
    world.supervise(leader).unwrap();
    let mut handovers = handovers_in(8, &mut world);
    let all = world.inject(cut(Parties::NODES)).unwrap();
    (0..3).for_each(|node| world.supervise(node).unwrap());
    handovers += handovers_in(90, &mut world);
    world.heal(all).unwrap();
    handovers += handovers_in(8, &mut world);
    world.heal(first).unwrap();
    assert_eq!(handovers + handovers_in(40, &mut world), 0);
}

/// As with a store that is full or read-only, a node finds out only when it has something to write.
#[test]
fn each_voter_is_tried_once_in_an_outage_that_only_leaders_notice() {
    let mut world = cluster(Shape::plain(3));
    world.inject(cut(Parties::NODES)).unwrap();
    assert!(handovers_in(240, &mut world) <= 2);
}

/// The link carries 300 KB in the time that an upload is given.
fn behind_a_narrow_link() -> World {
    let capacity = Capacity { archive_bandwidth: Some(10_000), ..Capacity::default() };
    cluster(Shape { capacity, limits: Limits::default(), ..Shape::plain(3) })
}

#[test]
fn an_archive_behind_a_narrow_link_catches_up_after_an_outage() {
    let mut world = behind_a_narrow_link();
    let outage = world.inject(cut(Parties::NODES)).unwrap();
    (0..3).for_each(|node| world.supervise(node).unwrap());
    for _ in 0..60 {
        (0..100).for_each(|_| pay(&mut world));
        world.settle().unwrap();
    }
    assert!(world.replicas(0)[0].unarchived >= 12_000, "the link needs 48 s for these");
    world.heal(outage).and_then(|()| world.run_for(100 * SECOND)).unwrap();
    assert_eq!(world.replicas(0)[0].unarchived, 0);
}

#[test]
fn a_backup_is_completed_through_a_narrow_link() {
    let mut world = behind_a_narrow_link();
    // Random ids cannot be compressed.
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..300 {
        for _ in 0..100 {
            let account = rng.random::<u128>() >> 8;
            world.ask(0, Ask::Open(account.into(), "PNY".parse().unwrap())).unwrap();
        }
        world.settle().unwrap();
    }
    // The records of the openings take the same link, and leave the shard a retry window later.
    while world.replicas(leader(&world))[0].records > 0 {
        assert!(world.now() < 400 * SECOND, "the openings never leave the shard");
        world.run_for(SECOND).unwrap();
    }
    let began = world.now();
    loop {
        let call = world.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).unwrap();
        world.run_for(SECOND).unwrap();
        match &world.calls()[call].reply {
            Some((_, Reply::Backup(Ok(BackupProgress::Done(_))))) => break,
            Some((_, Reply::Backup(Ok(BackupProgress::Copying { .. })))) if world.now() < began + 200 * SECOND => {}
            other => panic!("no backup was completed: {other:?}"),
        }
    }
    assert!(world.now() > began + 30 * SECOND, "the shard would have fitted in one upload");
}

#[test]
#[ignore = "long"]
fn a_backup_ends_beside_a_slow_follower_and_a_slow_archive() {
    let limits = Limits { slice_records: 64, ..Limits::default() };
    let mut world = crate::placement::Cluster::of(Shape { limits, ..crate::placement::shape(3) }, 1, 1).with_accounts();
    world.world.inject(Fault::Archive { nodes: Parties::NODES, delay: 4 * SECOND, failing: 0.0 }).unwrap();
    let back_up = |it: &mut crate::placement::Cluster, number| {
        (1..300).find(|_| {
            let call = it.world.ask(0, Ask::Backup(Party::Node(leader(&it.world)).addr(), number)).unwrap();
            it.flood_until(100, SECOND, |_| false);
            matches!(it.world.calls()[call].reply, Some((_, Reply::Backup(Ok(BackupProgress::Done(_))))))
        })
    };
    let usual = back_up(&mut world, 1).unwrap();
    let node = (leader(&world.world) + 1) % 3;
    world.world.inject(Fault::SlowDisk { node, delay: 240 * MS }).unwrap();
    let seconds = back_up(&mut world, 2);
    assert!(seconds.is_some_and(|it| it <= 3 * usual), "the backup is starved: {seconds:?} s, for {usual}");
    for _ in 0..120 {
        world.flood_until(100, SECOND, |_| false);
        let unarchived = world.world.replicas(leader(&world.world))[0].unarchived;
        assert!(unarchived < 30 * 200, "archiving is starved: {unarchived} records wait");
    }
}
