//! Whatever a caller can make a node hold is refused before the node's memory or disk is full, and the rest goes on.

use std::time::Duration;

use client::{AccountList, Ask, Wait};
use ledger::{
    AccountId, FindQuery, Instruction, Label, Labels, Prefix, SetFrozen, SetLabels, Terms, Transfer, TransferId,
};
use node::Limits;
use sim::{Capacity, Fault, Parties, Shape, World};
use wire::{Condition, Formats, Note};

use crate::{
    fixtures::both_formats,
    heavy_handoffs::run,
    memory::{cluster, eight_shards_of, held, open_accounts, transfer},
};

const MS: Duration = Duration::from_millis(1);

fn is_answered(world: &mut World, ask: Ask) -> bool {
    let call = world.ask(0, ask).unwrap();
    world.run_for(100 * MS).unwrap();
    world.calls()[call].reply.is_some()
}

fn label(account: AccountId, version: u64) -> Ask {
    let labels = Labels::new((0..8).map(|n| Label::new(&format!("note{n}"), &"v".repeat(128)).unwrap())).unwrap();
    Ask::SetLabels(SetLabels { account, labels, version, nonce: 1 }.into())
}

fn freeze(account: u128, version: u64) -> Ask {
    Ask::SetFrozen(SetFrozen { account: account.into(), frozen: true, version, nonce: 1 })
}

fn pays(world: &mut World, from: AccountId, to: AccountId) -> bool {
    let call = transfer(world, from, to, 1);
    world.run_for(200 * MS).unwrap();
    world.calls()[call].paid().is_some()
}

/// Each receipt weighs four records. The limit on their number is a hundred times what the memory allows, and 100 may always wait.
#[test]
fn the_receipts_for_a_dead_shard_stop_at_the_memory_of_their_senders_nodes() {
    const LIMIT: u64 = 2000;
    let limits = Limits { max_unarchived: LIMIT, outbox_receipts: 51_200, ..Limits::default() };
    let (mut world, payers) = eight_shards_of(Shape { limits, clients: 2, ..Shape::plain(6) });
    let nodes_of = |payer: AccountId| {
        let has =
            |node| world.replicas(node).iter().any(|it| it.marker.is_some_and(|it| it.prefix.contains(payer.key())));
        Vec::from_iter(world.nodes().filter(|&node| has(node)))
    };
    let (shop, dead) = (payers[0], nodes_of(payers[0]));
    let healthy =
        Vec::from_iter(payers.iter().copied().filter(|&it| nodes_of(it).iter().all(|it| !dead[..2].contains(it))));
    let (rider, sender) = (healthy[0], nodes_of(healthy[0])[0]);
    assert!(pays(&mut world, rider, shop));
    let stops = [dead[0], dead[1]].map(|node| world.inject(Fault::Stop(node)).unwrap());
    for number in 0..1500 {
        let (id, amount) = (TransferId::new(world.date(), number), 1.try_into().unwrap());
        let terms = Terms { reference: "trip 4711".parse().ok(), ..Terms::default() };
        let fare = Instruction { transfer: Transfer { id, from: rider, to: shop, amount }, terms };
        world.ask(1, Ask::pay(fare, Wait::Committed)).and_then(|_| world.run_for(4 * MS)).unwrap();
    }
    let receipts = held(&world, sender, |replica| replica.receipts);
    assert!((LIMIT / 6..LIMIT * 3 / 10).contains(&receipts), "a node holds {receipts} receipts");
    assert!(pays(&mut world, rider, healthy[1]), "the dead shard has stopped a healthy one");

    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
    world.settle().unwrap();
    assert!(world.calls().iter().all(|call| call.reply.is_some()));
    assert_eq!(held(&world, sender, |replica| replica.receipts), 0);
}

/// What the first node holds once the archive has been away for so many of these changes that one has been refused.
fn records_left_by(change: impl Fn(u64) -> Ask) -> u64 {
    let mut world = cluster(Limits { max_unarchived: 100, ..Limits::default() }, Capacity::default());
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    (0..400).take_while(|&version| is_answered(&mut world, change(version))).count();
    let records = held(&world, 0, |replica| replica.unarchived);
    world.heal(outage).and_then(|()| world.settle()).unwrap();
    records
}

#[test]
fn without_the_archive_labels_stop_at_a_nodes_limit_and_freezes_at_three_times_that() {
    let records = [records_left_by(|version| label(0.into(), version)), records_left_by(|version| freeze(0, version))];
    assert!((100..130).contains(&records[0]) && records[1] == 300, "a node holds {records:?} unarchived records");
}

/// An account's first freeze takes as much as four and a half accounts.
#[test]
fn a_full_node_takes_first_freezes_until_it_holds_twice_its_limit() {
    let mut world = cluster(Limits { max_accounts: 20, ..Limits::default() }, Capacity::default());
    let frozen = (0..10).take_while(|&account| is_answered(&mut world, freeze(account, 0))).count();
    assert_eq!(frozen, 7);
    assert!(is_answered(&mut world, freeze(0, 1)), "a later change takes no memory");
}

#[test]
fn a_node_that_is_pressed_for_memory_gets_nothing_that_lasts_and_its_shards_still_pay() {
    let limits = Limits { max_resident: 1600, max_accounts: 1000, max_unarchived: 1000, ..Limits::default() };
    for node in 0..3 {
        let mut world = cluster(limits.clone(), Capacity::default());
        world.measure_memory(node, 1600);
        world.run_for(1000 * MS).unwrap();
        assert_eq!(world.condition(node), Some(Condition::OutOfMemory));
        assert!(pays(&mut world, 0.into(), 1.into()));
        assert!(is_answered(&mut world, Ask::Find(FindQuery::Account(0.into(), None).into())));
        let split = world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
        for ask in [Ask::Open(99.into(), "PNY".parse().unwrap()), label(1.into(), 0)] {
            assert!(!is_answered(&mut world, ask.clone()), "it took {ask:?}");
        }
        world.measure_memory(node, 1750);
        world.run_for(1000 * MS).unwrap();
        assert!(!is_answered(&mut world, freeze(2, 0)), "it took a freeze at the end of its memory");
        let freeze = world.calls().len() - 1;
        world.measure_memory(node, 1550);
        world.run_for(2000 * MS).unwrap();
        assert!(world.calls()[split + 1..freeze].iter().all(|it| it.reply.is_none()), "it is hardly under its limit");
        assert_eq!(world.replicas(node).len(), 1);
        world.measure_memory(node, 1400);
        world.settle().unwrap();
    }
}

#[test]
fn a_node_that_is_pressed_for_memory_takes_freezes_and_reads_a_page_after_each_measure() {
    let limits = Limits { max_resident: 1600, max_accounts: 1000, max_unarchived: 1000, ..Limits::default() };
    let mut world = cluster(limits, Capacity::default());
    let measure = |world: &mut World| (0..3).for_each(|node| world.measure_memory(node, 1600));
    measure(&mut world);
    world.run_for(1000 * MS).unwrap();
    assert!(is_answered(&mut world, freeze(2, 0)));
    let page = || Ask::Find(FindQuery::Accounts(AccountList::default().scan(None)).into());
    assert!(is_answered(&mut world, page()) && !is_answered(&mut world, page()));
    measure(&mut world);
    world.run_for(2000 * MS).unwrap();
    assert!(world.calls().last().unwrap().reply.is_some());
}

#[test]
fn a_split_is_refused_once_its_nodes_have_as_many_replicas_as_their_memory_allows() {
    let limits = Limits { max_replicas: 3, ..Limits::default() };
    let mut world = World::new(Shape { limits, ..Shape::plain(3) }, 0, 0).unwrap();
    ["", "0", "1"].into_iter().for_each(|prefix| run(&mut world, Ask::Split(prefix.parse().unwrap())));
    let refusal = format!("{:?}", world.calls().last().unwrap().reply);
    assert!(refusal.contains("memory"), "{refusal}");
    assert_eq!([0, 1, 2].map(|node| world.replicas(node).len()), [3; 3]);

    // A node still gets back the replicas that it had.
    let crash = world.inject(Fault::Crash { node: 2, loses_power: true, damage: None }).unwrap();
    world.heal(crash).and_then(|()| world.run_for(5000 * MS)).unwrap();
    assert_eq!(world.replicas(2).iter().filter(|replica| replica.vouched).count(), 3);
}

#[test]
fn the_log_is_kept_short_enough_for_a_start_to_read_it_into_memory() {
    let checkpoints = [u64::MAX, 400_000].map(|max_resident| {
        let mut world = cluster(Limits { max_resident, ..Limits::default() }, Capacity::default());
        (0..200).for_each(|version| run(&mut world, label(0.into(), version)));
        world.take_notes().contains(&(0, Note::Checkpointed))
    });
    assert_eq!(checkpoints, [false, true]);
}

/// The giver has about 600 kB of labels, on as many accounts as would take 12 kB without.
#[test]
fn a_merge_of_labelled_accounts_is_aborted_before_it_fills_a_disk() {
    merge_onto_a_small_disk(Formats::OF_THIS_BUILD, false);
}

/// Bug 2035. So are all nodes that could take its replica, which therefore stays.
#[test]
fn so_is_one_onto_a_node_that_is_leaving() {
    both_formats().into_iter().for_each(|it| merge_onto_a_small_disk(it, true));
}

fn merge_onto_a_small_disk(formats: Formats, is_leaving: bool) {
    const DISK: u64 = 400_000;
    let limits = Limits { slice_records: 64, log_bytes: 100_000, retry_window: 1000 * MS, ..Limits::default() };
    let sizes = disk::Sizes { first_segment_bytes: 8192, largest_segment_bytes: 8192 };
    let mut world = World::of_build(formats, Shape { limits, sizes, ..Shape::plain(6) }, 0, 0).unwrap();
    run(&mut world, Ask::Issue("PNY".parse().unwrap(), 1.try_into().unwrap()));
    run(&mut world, Ask::Split(Prefix::ROOT));
    open_accounts(&mut world, 0..1000);
    let upper = (0..1000).map(AccountId::from).filter(|id| Prefix::of(id.key(), 1).is_upper());
    upper.for_each(|account| run(&mut world, label(account, 0)));
    world.run_for(5000 * MS).unwrap();

    let only_receives = |&node: &usize| world.replicas(node).iter().map(|it| it.anchor.0).eq([0]);
    let (node, before) = (world.nodes().find(only_receives).unwrap(), world.handoffs().len());
    if is_leaving {
        let others = Vec::from_iter(world.nodes().filter(|it| *it == node || !only_receives(it)));
        others.into_iter().for_each(|it| world.set_notice(it, true));
        world.run_for(500 * MS).unwrap();
    }
    world.ask(0, Ask::Merge("1".parse().unwrap())).unwrap();
    let used =
        (0..4000).map(|_| world.run_for(2 * MS).map(|()| world.measure_disk(node, DISK)).unwrap()).max().unwrap();
    assert!(used < DISK, "its files took {used} bytes");
    assert!(matches!(world.handoffs()[before..], [ref merge] if merge.aborted));
}
