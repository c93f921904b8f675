//! Memory is bounded: holds and terms count against the limits on accounts and on history, and no outage lifts a limit.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use check::{Outage, Time};
use client::{Ask, Wait};
use ledger::{AccountId, Fee, Hold, Instruction, Lifetime, Outcome, Prefix, Terms, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Fault, Parties, Party, Shape, World};
use wire::{Condition, Failpoint, Formats, Intent, ReplicaStatus, Stage};

const MS: Duration = Duration::from_millis(1);
const RIDERS: u128 = 10;

/// One shard, whose riders have money.
pub fn cluster(limits: Limits, capacity: Capacity) -> World {
    cluster_with_clients(1, limits, capacity)
}

fn cluster_with_clients(clients: usize, limits: Limits, capacity: Capacity) -> World {
    cluster_of_build(Formats::OF_THIS_BUILD, clients, limits, capacity)
}

fn cluster_of_build(formats: Formats, clients: usize, limits: Limits, capacity: Capacity) -> World {
    let shape = Shape {
        max_depth: 1,
        clients,
        limits,
        network_latency: MS / 10,
        disk_latency: MS / 10,
        event_cost: Duration::from_micros(1),
        capacity,
        ..Shape::plain(3)
    };
    let (mut world, currency) = (World::of_build(formats, shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1_000_000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    for rider in 0..RIDERS {
        let (id, from) = (TransferId::new(world.date(), rider), AccountId::reserve(currency));
        let top_up = Transfer { id, from, to: rider.into(), amount: 1000.try_into().unwrap() };
        for ask in [Ask::Open(rider.into(), currency), Ask::Pay(top_up, Wait::Committed)] {
            world.ask(0, ask).and_then(|_| world.settle()).unwrap();
        }
    }
    world
}

/// Asks, and says whether that is carried out within 100 ms.
fn succeeds(world: &mut World, ask: Ask) -> bool {
    let call = world.ask(0, ask).unwrap();
    world.run_for(100 * MS).unwrap();
    world.calls()[call].paid().is_some_and(|paid| !matches!(paid.outcome, Outcome::Rejected(_)))
}

fn pay(world: &World, number: u128, terms: Terms) -> Ask {
    let (id, amount) = (TransferId::new(world.date(), number), 1.try_into().unwrap());
    Ask::pay(Instruction { transfer: Transfer { id, from: 0.into(), to: 1.into(), amount }, terms }, Wait::Committed)
}

#[test]
fn a_full_node_opens_no_more_holds_until_some_are_closed_and_still_pays() {
    let mut world = cluster(Limits { max_accounts: 114, ..Limits::default() }, Capacity::default());
    let (date, amount) = (world.date(), 1.try_into().unwrap());
    let hold =
        |n| Hold { id: TransferId::new(date, n), account: (n % RIDERS).into(), amount, expires_in: Lifetime::MAX };

    let opened = (0..8 * RIDERS).take_while(|&n| succeeds(&mut world, Ask::Hold(hold(n)))).count();
    assert_eq!(opened, 19, "11 accounts leave 3,296 bytes. A first hold takes 272 of those, and a second 64");
    let refused = world.calls().len() - 1;
    assert!(succeeds(&mut world, Ask::Hold(hold(0))), "a retry takes no memory");
    let payment = pay(&world, 100, Terms::default());
    assert!(succeeds(&mut world, payment));
    assert_eq!(world.calls()[refused].paid(), None);

    world.ask(0, Ask::ReleaseHold(hold(0).account, hold(0).id)).and_then(|_| world.settle()).unwrap();
    assert!(matches!(world.calls()[refused].paid().unwrap().outcome, Outcome::Held { .. }));
}

#[test]
fn without_the_archive_a_shard_takes_fewer_transfers_the_more_terms_they_have() {
    let taken = |terms: &Terms| {
        let stuck = Capacity { archive_bandwidth: Some(1), ..Capacity::default() };
        let mut world =
            cluster_of_build(Formats::OF_THIS_BUILD, 1, Limits { unarchived_records: 152, ..Limits::default() }, stuck);
        let is_taken = |&number: &u128| {
            let payment = pay(&world, number, terms.clone());
            succeeds(&mut world, payment)
        };
        (0..100).take_while(is_taken).count()
    };
    let reference = Terms { reference: Some("x".repeat(64).parse().unwrap()), ..Terms::default() };
    let fees = Terms { fees: vec![Fee { to: 2.into(), amount: 1.try_into().unwrap() }], ..Terms::default() };
    // The openings, the top-ups and the issue have left room for 120 records.
    assert_eq!([&Terms::default(), &reference, &fees].map(taken), [60, 15, 9], "each credit keeps a breakdown");
}

/// Eight shards on three nodes, and a payer with money on each. The payers are in the order of their shards.
fn eight_shards(memory_bytes: u64, limits: Limits) -> (World, Vec<AccountId>) {
    eight_shards_of(Shape { memory_bytes, limits, ..Shape::plain(3) })
}

pub fn eight_shards_of(shape: Shape) -> (World, Vec<AccountId>) {
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    let mut run = |ask| world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    run(Ask::Issue(currency, 1_000_000.try_into().unwrap()));
    let by_shard = BTreeMap::from_iter((1..100).map(AccountId::from).map(|id| (Prefix::of(id.key(), 3).first(), id)));
    let payers = Vec::from_iter(by_shard.into_values());
    payers.iter().for_each(|&payer| run(Ask::Open(payer, currency)));
    ["", "0", "1", "00", "01", "10", "11"].into_iter().for_each(|prefix| run(Ask::Split(prefix.parse().unwrap())));
    for &payer in &payers {
        transfer(&mut world, AccountId::reserve(currency), payer, 10_000);
    }
    world.settle().unwrap();
    (world, payers)
}

pub fn transfer(world: &mut World, from: AccountId, to: AccountId, amount: u64) -> usize {
    let (id, amount) = (TransferId::new(world.date(), world.calls().len() as _), amount.try_into().unwrap());
    world.ask(0, Ask::Pay(Transfer { id, from, to, amount }, Wait::Committed)).unwrap()
}

/// Each replica alone may keep a tenth of the node's memory, and is sent more than that.
#[test]
fn the_log_that_is_kept_for_a_dead_node_is_an_eighth_of_the_memory_however_many_shards_there_are() {
    const MEMORY: usize = 1 << 20;
    let (mut world, payers) = eight_shards(MEMORY as u64, Limits { tail_bytes: MEMORY / 10, ..Limits::default() });
    world.inject(Fault::Stop(2)).unwrap();
    world.run_for(1000 * MS).unwrap();
    let mut most = 0;
    for _ in 0..600 {
        (0..8).for_each(|shard| _ = transfer(&mut world, payers[shard], payers[(shard + 1) % 8], 1));
        world.run_for(25 * MS).unwrap();
        most = most.max(world.log_bytes(0)).max(world.log_bytes(1));
    }
    // Entries that are not applied yet are outside the budget.
    assert!((MEMORY / 10..MEMORY / 8 + 8192).contains(&most), "a node kept {most} bytes of log");
    // The last entries are kept until they are known to be shipped.
    world.run_for(3000 * MS).unwrap();
    assert!(world.log_bytes(0) + world.log_bytes(1) < 16_384, "the log is of no more use to the dead node");
    world.finish(Vec::new()).unwrap();
}

/// No shard comes near its own budget. The last one is idle until the others have filled the node.
#[test]
fn without_the_archive_all_of_a_nodes_shards_together_stop_at_its_limit() {
    const LIMIT: u64 = 1000;
    let (mut world, payers) = eight_shards(1 << 30, Limits { max_unarchived: LIMIT, ..Limits::default() });
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    let first = world.calls().len();
    for _ in 0..120 {
        (0..7).for_each(|shard| _ = transfer(&mut world, payers[shard], payers[(shard + 1) % 7], 1));
        world.run_for(20 * MS).unwrap();
    }
    let held: u64 = world.replicas(0).iter().map(|replica| replica.unarchived).sum();
    assert!((LIMIT..LIMIT + LIMIT / 10).contains(&held), "a node holds {held} unarchived records");
    let shows_it = |node: wire::NodeStatus| {
        node.replicas.iter().any(|it| it.role == wire::Role::Leader && it.unarchived >= node.archive_budget)
    };
    assert!((0..3).filter_map(|node| world.status(node)).any(shows_it), "every status says that there is room");
    let quiet = transfer(&mut world, payers[7], payers[0], 1);
    world.run_for(200 * MS).unwrap();
    assert!(world.calls()[quiet].paid().is_some(), "a shard that holds little was stopped too");

    world.heal(outage).and_then(|()| world.run_for(4000 * MS)).unwrap();
    assert!(world.calls()[first..].iter().all(|call| call.paid().is_some()), "the shards are slow to serve again");
}

/// Each row weighs over 5 records, so a write may have 50 and the rest of a step.
#[test]
fn a_backlog_of_payments_with_fees_is_written_in_parts_that_a_node_has_memory_for() {
    let limits = Limits { max_unarchived: 2000, file_rows: 250, slice_records: 8, ..Limits::default() };
    let mut world = cluster(limits, Capacity::default());
    world.run_for(15_000 * MS).unwrap();
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    for number in 100..150 {
        let fees = Vec::from_iter((2..5).map(|to| Fee { to: to.into(), amount: 1.try_into().unwrap() }));
        let payment = pay(&world, number, Terms { fees, ..Terms::default() });
        assert!(succeeds(&mut world, payment));
    }
    world.heal(outage).and_then(|()| world.run_for(30_000 * MS)).unwrap();
    assert_eq!(world.replicas(0)[0].unarchived, 0);
    assert!(world.most_rows_in_a_file() < 100, "{}", world.most_rows_in_a_file());
}

/// The limit is three seconds of this load, as the least one is of a busy node's, and each write takes a tenth of a second.
#[test]
fn a_nodes_limit_delays_no_transfer_while_the_archive_works() {
    let (mut world, payers) = eight_shards(1 << 30, Limits { max_unarchived: 2400, ..Limits::default() });
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.0 }).unwrap();
    assert_eq!(delayed_transfers(&mut world, &payers), 0, "so many transfers were delayed");
}

/// How many take over 50 ms, of 400 transfers a second for 20 s.
fn delayed_transfers(world: &mut World, payers: &[AccountId]) -> usize {
    transfers_slower_than(50 * MS, world, payers)
}

fn transfers_slower_than(limit: Duration, world: &mut World, payers: &[AccountId]) -> usize {
    let first = world.calls().len();
    for _ in 0..1000 {
        (0..8).for_each(|shard| _ = transfer(world, payers[shard], payers[(shard + 1) % 8], 1));
        world.run_for(20 * MS).unwrap();
    }
    world.settle().unwrap();
    let waits = world.calls()[first..].iter().map(|call| call.reply.as_ref().unwrap().0 - call.start);
    waits.filter(|wait| *wait > limit).count()
}

#[test]
fn without_the_archive_credits_wait_at_their_senders_once_a_shard_holds_twice_its_budget() {
    const BUDGET: u64 = 400;
    let (mut world, payers) = eight_shards(1 << 30, Limits { unarchived_records: BUDGET, ..Limits::default() });
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    for _ in 0..BUDGET * 3 / 4 {
        let calls = Vec::from_iter(payers[1..].iter().map(|&payer| transfer(&mut world, payer, payers[0], 1)));
        world.run_for(10 * MS).unwrap();
        assert!(calls.into_iter().all(|call| world.calls()[call].paid().is_some()));
    }
    world.run_for(2000 * MS).unwrap();
    let most = world.replicas(0).iter().map(|replica| replica.unarchived).max().unwrap();
    assert!((2 * BUDGET..2 * BUDGET + 8).contains(&most), "a shard holds {most} unarchived records");
    // Every credit arrives once the archive is back.
    world.finish(Vec::new()).unwrap();
}

#[derive(Clone, Copy)]
enum Half {
    Lower,
    Upper,
}

/// Whether this client's payment between two riders of that half of the keys is answered within 250 ms.
fn pays_in(world: &mut World, half: Half, client: usize) -> bool {
    let is_in_half = |id: &AccountId| Prefix::of(id.key(), 1).is_upper() == matches!(half, Half::Upper);
    let riders = Vec::from_iter((0..RIDERS).map(AccountId::from).filter(is_in_half));
    let (id, amount) = (TransferId::new(world.date(), world.calls().len() as _), 1.try_into().unwrap());
    let call =
        world.ask(client, Ask::Pay(Transfer { id, from: riders[0], to: riders[1], amount }, Wait::Committed)).unwrap();
    world.run_for(250 * MS).unwrap();
    world.calls()[call].paid().is_some()
}

/// Without the archive the upper half takes payments until it refuses. It is then given away, and the handoff stops after its seal.
/// `expected` is how many payments the upper half takes, and then the lower half before and after the archive's return, of 100 each.
fn pay_beside_a_stuck_handoff(limits: Limits, is_merge: bool, expected: [usize; 3]) {
    let mut world = cluster_with_clients(2, limits, Capacity::default());
    // Each half has its own client, so that only the shard's budget can hold a payment back.
    let taken = |world: &mut World, half: Half| (0..100).take_while(|_| pays_in(world, half, half as usize)).count();
    if is_merge {
        world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle()).unwrap();
    }
    world.run_for(15_000 * MS).unwrap();
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    let moving = taken(&mut world, Half::Upper);

    let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(0, if is_merge { Ask::Merge("1".parse().unwrap()) } else { Ask::Split(Prefix::ROOT) }).unwrap();
    world.run_for(2000 * MS).unwrap();
    assert!(world.groups().values().any(|group| group.is_sealed));
    let in_outage = taken(&mut world, Half::Lower);

    world.heal(outage).and_then(|()| world.run_for(5000 * MS)).unwrap();
    let shown = held(&world, 0, |replica| replica.unarchived);
    assert_eq!([moving, in_outage, taken(&mut world, Half::Lower)], expected);
    assert!(shown < 10, "status blames the archive for the handoff's wait");
    world.heal(hold).unwrap();
    world.finish(vec![Outage { prefix: Prefix::ROOT, from: Time(0), until: world.now().into(), total: true }]).unwrap();
}

#[test]
fn the_frozen_records_of_a_split_take_nothing_from_the_budget_of_the_half_that_stays() {
    let limits = Limits { unarchived_records: 80, ..Limits::default() };
    pay_beside_a_stuck_handoff(limits, false, [40, 40, 100]);
}

#[test]
fn the_staged_records_of_a_merge_take_nothing_from_the_budget_of_its_receiver_while_the_archive_works() {
    let limits = Limits { unarchived_records: 80, ..Limits::default() };
    pay_beside_a_stuck_handoff(limits, true, [40, 0, 100]);
}

#[test]
fn a_merge_that_waits_after_its_seal_keeps_to_one_budget() {
    let mut world =
        cluster_with_clients(2, Limits { unarchived_records: 80, ..Limits::default() }, Capacity::default());
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(20_000 * MS)).unwrap();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    assert!((0..30).all(|_| pays_in(&mut world, Half::Upper, 1)));
    let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Merge("1".parse().unwrap())).and_then(|_| world.run_for(2000 * MS)).unwrap();
    let taken = (0..30).filter(|_| pays_in(&mut world, Half::Lower, 0)).count();
    world.heal(hold).and_then(|()| world.run_for(3000 * MS)).unwrap();
    assert!(world.replicas(0).iter().all(|replica| replica.unarchived <= 80), "a merge exceeded the budget");
    assert_eq!(taken, 10, "the receiver stopped short of the budget");
}

/// The node has the receiver's replica too, so an even part is 40 records.
#[test]
fn frozen_records_that_fill_a_node_leave_the_half_that_stays_an_even_part_and_no_more() {
    let limits = Limits { max_unarchived: 80, ..Limits::default() };
    pay_beside_a_stuck_handoff(limits, false, [40, 20, 100]);
}

/// The client's route is from before the seal, so it could take both halves for one shard that is down.
#[test]
fn a_client_that_waits_for_a_frozen_half_still_pays_in_the_half_that_stays() {
    let mut world = cluster_with_clients(2, Limits::default(), Capacity::default());
    world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(1, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(1000 * MS)).unwrap();
    assert!(!pays_in(&mut world, Half::Upper, 0));
    world.run_for(5000 * MS).unwrap();
    assert!(pays_in(&mut world, Half::Lower, 1));
    assert!(pays_in(&mut world, Half::Lower, 0), "a payment waits behind one for the frozen half");
}

/// Node 2 starts again with these limits, and the others keep theirs.
fn shrink_a_node(world: &mut World, limits: Limits) {
    let usual = world.shape().limits.clone();
    world.set_limits(limits);
    restart(world, 2);
    world.set_limits(usual);
}

fn restart(world: &mut World, node: usize) {
    let stop = world.inject(Fault::Stop(node)).unwrap();
    world.run_for(1000 * MS).and_then(|()| world.heal(stop)).and_then(|()| world.run_for(2000 * MS)).unwrap();
}

pub fn held(world: &World, node: usize, count: fn(&ReplicaStatus) -> u64) -> u64 {
    world.replicas(node).iter().map(count).sum()
}

pub fn open_accounts(world: &mut World, accounts: Range<u128>) {
    for account in accounts {
        world.ask(0, Ask::Open(account.into(), "PNY".parse().unwrap())).and_then(|_| world.run_for(50 * MS)).unwrap();
    }
}

/// How many accounts a node holds that has room for 40, after 100 were asked for.
fn accounts_on_a_small_node(mut world: World, is_down_meanwhile: bool) -> u64 {
    world.set_limits(Limits { max_accounts: 40, ..Limits::default() });
    restart(&mut world, 2);
    let stop = is_down_meanwhile.then(|| world.inject(Fault::Stop(2)).unwrap());
    world.run_for(1000 * MS).unwrap();
    open_accounts(&mut world, RIDERS..100);
    stop.into_iter().for_each(|stop| world.heal(stop).unwrap());
    world.run_for(2000 * MS).unwrap();
    held(&world, 2, |replica| replica.accounts)
}

#[test]
fn a_small_node_that_is_up_is_given_no_more_accounts_than_it_can_hold() {
    assert!((40..45).contains(&accounts_on_a_small_node(cluster(Limits::default(), Capacity::default()), false)));
}

#[test]
fn a_small_node_that_is_down_is_given_no_more_accounts_than_it_can_hold() {
    for world in [cluster(Limits::default(), Capacity::default()), eight_shards(1 << 30, Limits::default()).0] {
        let accounts = accounts_on_a_small_node(world, true);
        assert!((40..45).contains(&accounts), "the node holds {accounts} accounts, and its limit is 40");
    }
}

/// The others checkpoint all the time, so the record of its word is trimmed from their logs.
#[test]
fn a_small_nodes_limit_outlasts_restarts_of_the_others_and_rises_with_its_memory() {
    let (mut world, _) = eight_shards(1 << 30, Limits { log_bytes: 1, max_accounts: 1000, ..Limits::default() });
    shrink_a_node(&mut world, Limits { max_accounts: 40, ..Limits::default() });
    let stop = world.inject(Fault::Stop(2)).unwrap();
    open_accounts(&mut world, 100..120);
    (0..2).for_each(|node| restart(&mut world, node));
    open_accounts(&mut world, 120..200);
    assert!((40..45).contains(&held(&world, 0, |replica| replica.accounts)));

    world.heal(stop).and_then(|()| world.settle()).unwrap();
    // A follower learns of the last commit from the next heartbeat.
    world.run_for(60 * MS).unwrap();
    assert_eq!([0, 1, 2].map(|node| held(&world, node, |replica| replica.accounts)), [109; 3]);
}

/// The only spare is away, so the node keeps its replica.
#[test]
fn a_small_node_that_is_draining_is_given_no_more_accounts_than_it_can_hold() {
    let mut world = World::new(Shape::plain(4), 0, 0).unwrap();
    world.ask(0, Ask::Issue("PNY".parse().unwrap(), 1.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    let spare = world.nodes().find(|&node| world.replicas(node).is_empty()).unwrap();
    let small = world.nodes().filter(|&node| node != spare).last().unwrap();
    world.inject(Fault::Stop(spare)).unwrap();
    world.set_limits(Limits { max_accounts: 40, ..Limits::default() });
    restart(&mut world, small);
    world.ask(0, Ask::Assign(Party::Node(small).addr(), Intent::Drain)).and_then(|_| world.run_for(1000 * MS)).unwrap();
    open_accounts(&mut world, 0..100);
    assert_eq!(world.condition(small), Some(Condition::Leaving));
    let accounts = held(&world, small, |replica| replica.accounts);
    assert!((40..45).contains(&accounts), "the node holds {accounts} accounts, and its limit is 40");
}

#[test]
fn a_small_follower_is_given_no_more_unarchived_records_than_it_can_hold() {
    for is_down_meanwhile in [false, true] {
        let mut world = cluster(Limits::default(), Capacity::default());
        world.set_limits(Limits { max_unarchived: 50, ..Limits::default() });
        restart(&mut world, 2);
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
        world.discard_log_marks();
        let stop = is_down_meanwhile.then(|| world.inject(Fault::Stop(2)).unwrap());
        for _ in 0..100 {
            transfer(&mut world, 0.into(), 1.into(), 1);
            world.run_for(20 * MS).unwrap();
        }
        stop.into_iter().for_each(|stop| world.heal(stop).and_then(|()| world.run_for(1000 * MS)).unwrap());
        let held = held(&world, 2, |replica| replica.unarchived);
        assert!((50..60).contains(&held), "the node holds {held} unarchived records, and its limit is 50");
    }
}

/// Its leaders write their files early for its sake, as they do for their own nodes'.
#[test]
fn a_small_followers_limit_delays_no_transfer_while_the_archive_works() {
    // A transfer waits for the log mark that is on its way, and then for its own.
    for marks in [0, 2] {
        let (mut world, payers) = eight_shards(1 << 30, Limits::default());
        shrink_a_node(&mut world, Limits { max_unarchived: 2400, ..Limits::default() });
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.0 }).unwrap();
        if marks == 0 {
            world.discard_log_marks();
        }
        world.inject(Fault::Stop(2)).and_then(|_| world.run_for(2000 * MS)).unwrap();
        let delayed = transfers_slower_than(50 * MS + marks * 100 * MS, &mut world, &payers);
        assert_eq!(delayed, 0, "so many transfers were delayed by more than {marks} marks");
    }
}

/// The small node has no part in the payer's shard, which therefore goes on taking transfers.
#[test]
fn credits_wait_at_their_senders_once_a_node_holds_twice_its_limit() {
    let (mut world, payers) = eight_shards_of(Shape::plain(6));
    let has = |node, payer: AccountId| {
        world.replicas(node).iter().any(|it| it.marker.is_some_and(|marker| marker.prefix.contains(payer.key())))
    };
    let small = world.nodes().find(|&node| has(node, payers[0])).unwrap();
    let payer = *payers.iter().find(|&&payer| !has(small, payer)).unwrap();
    world.set_limits(Limits { max_unarchived: 100, ..Limits::default() });
    restart(&mut world, small);
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    for _ in 0..400 {
        let call = transfer(&mut world, payer, payers[0], 1);
        world.run_for(20 * MS).unwrap();
        assert!(world.calls()[call].paid().is_some());
    }
    let held = held(&world, small, |replica| replica.unarchived);
    assert!((200..220).contains(&held), "the node holds {held} unarchived records, and its limit is 100");
    world.finish(Vec::new()).unwrap();
}

/// Promise 16 names a budget for each shard, whatever the memory of its nodes.
#[test]
#[should_panic(expected = "refused before its budget")]
fn known_bug_70_without_the_archive_a_shard_serves_to_its_own_budget() {
    let limits = Limits { max_unarchived: 1000, unarchived_records: 1000, ..Limits::default() };
    let (mut world, payers) = eight_shards(1 << 30, limits);
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    let first = world.calls().len();
    for _ in 0..120 {
        (0..8).for_each(|shard| _ = transfer(&mut world, payers[shard], payers[(shard + 1) % 8], 1));
        world.run_for(20 * MS).unwrap();
    }
    world.run_for(1000 * MS).unwrap();
    assert!(world.replicas(0).iter().all(|replica| replica.unarchived < 500));
    assert!(world.calls()[first..].iter().all(|call| call.paid().is_some()), "a shard refused before its budget");
}

/// Slices are a 160th of the usual, and the load is a 200th of a million transfers a second. Neither one file at a time nor
/// the node's slots alone would carry it.
#[test]
fn history_keeps_up_with_a_load_that_fills_several_files_while_one_is_written() {
    let limits = Limits { slice_records: 16, file_rows: 256, remembered_records: 3000, ..Limits::default() };
    let mut world = World::new(Shape { max_depth: 8, limits, ..Shape::plain(3) }, 0, 0).unwrap();
    world.ask(0, Ask::Issue("PNY".parse().unwrap(), 1.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.0 }).unwrap();
    let (mut unarchived, mut records) = (0, 0);
    for payer in 2..30_000 {
        // Its rejection is one record.
        transfer(&mut world, payer.into(), 1.into(), 1);
        if payer % 100 == 0 {
            world.run_for(10 * MS).unwrap();
            unarchived = unarchived.max(held(&world, 0, |replica| replica.unarchived));
            records = records.max(held(&world, 0, |replica| replica.records));
        }
    }
    assert!(world.calls().iter().filter(|call| call.paid().is_some()).count() > 29_000, "the load was not carried");
    assert!(unarchived < 4000 && records < 6000, "a replica held {records} records, and {unarchived} unarchived ones");
}

#[test]
fn a_shard_remembers_no_more_archived_records_than_its_smallest_voter_has_room_for() {
    let mut world = cluster(Limits { file_rows: 16, ..Limits::default() }, Capacity::default());
    world.set_limits(Limits { max_unarchived: 100, ..Limits::default() });
    restart(&mut world, 2);
    for _ in 0..200 {
        transfer(&mut world, 0.into(), 1.into(), 1);
        world.run_for(20 * MS).unwrap();
    }
    let held = held(&world, 2, |replica| replica.records);
    assert!((80..130).contains(&held), "the node holds {held} records, and has room for 100");
}
