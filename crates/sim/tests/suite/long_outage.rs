//! One shard of four is out for two minutes, while a caller goes on sending it every kind of call, and retries them all.
//! The checker judges each call that needs only the other shards (isolation of failures, promise 9).
//!
//! The limits on open requests and on receipts are small, so that a light load would fill them.

use std::time::Duration;

use check::Outage;
use client::{Ask, Wait};
use disk::Sizes;
use ledger::{AccountId, Currency, Instruction, Prefix, Terms, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Fault, Shape, World};
use wire::Policy;

const MS: Duration = Duration::from_millis(1);
const DEAD: &str = "11";

fn account(prefix: &str, nth: usize) -> AccountId {
    let prefix: Prefix = prefix.parse().unwrap();
    (1..).map(AccountId::from).filter(|account| prefix.contains(account.key())).nth(nth).unwrap()
}

fn pay(world: &mut World, from: AccountId, to: AccountId, amount: u64, refund_of: Option<TransferId>) -> TransferId {
    let id = TransferId::new(world.date(), world.calls().len() as u128);
    let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
    let terms = Terms { refund_of, ..Terms::default() };
    world.ask(0, Ask::pay(Instruction { transfer, terms }, Wait::Committed)).unwrap();
    id
}

/// Each shard has three nodes of its own, and three accounts. The last account has never been paid.
fn cluster() -> World {
    let shape = Shape {
        nodes: 12,
        machines: 12,
        zones: 0,
        clients: 1,
        replicas: 3,
        max_depth: 2,
        policy: Policy { autoscale: false, ..Policy::default() },
        memory_bytes: 1 << 30,
        limits: Limits { open_requests: 256, outbox_receipts: 1024, ..Limits::default() },
        sizes: Sizes::default(),
        network_latency: MS / 5,
        disk_latency: MS / 5,
        event_cost: Duration::from_micros(1),
        capacity: Capacity::default(),
    };
    let (mut world, currency) = (World::new(shape, 1, 0).unwrap(), "PNY".parse::<Currency>().unwrap());
    let shards = ["00", "01", "10", DEAD];
    let accounts = |count| shards.into_iter().flat_map(move |shard| (0..count).map(move |nth| account(shard, nth)));
    let issue = Ask::Issue(currency, 1_000_000_000.try_into().unwrap());
    for ask in [issue].into_iter().chain(accounts(3).map(|account| Ask::Open(account, currency))) {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    accounts(2).for_each(|to| _ = pay(&mut world, AccountId::reserve(currency), to, 1_000_000, None));
    for prefix in ["", "0", "1"] {
        world.settle().and_then(|()| world.ask(0, Ask::Split(prefix.parse().unwrap()))).unwrap();
    }
    world.settle().unwrap();
    world
}

/// The nodes of the shard that is to die, its leader's last.
fn doomed(world: &World) -> Vec<usize> {
    let is_doomed = |group: &sim::Group| group.serving.is_some_and(|it| it.prefix == DEAD.parse().unwrap());
    let (id, group) = world.groups().iter().find(|(_, group)| is_doomed(group)).unwrap();
    let mut nodes = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node).iter().any(|it| it.group == *id)));
    nodes.sort_by_key(|&node| node == group.leader.unwrap().1);
    nodes
}

/// After 20 s the two shards that pay the dead one merge. After 60 s every other node is restarted.
fn serve_beside_a_shard_that_has_lost(nodes: usize) {
    let mut world = cluster();
    let [shop, other_shop, bystander, rider] = ["00", "01", "10", DEAD].map(|shard| account(shard, 0));
    let (neighbour, stranger) = (account("00", 1), account(DEAD, 2));
    let sale = pay(&mut world, rider, shop, 1, None);
    world.settle().unwrap();

    let (doomed, from) = (doomed(&world), world.now().into());
    let crash =
        |world: &mut World, node| world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
    let deaths = Vec::from_iter(doomed[..nodes].iter().map(|&node| crash(&mut world, node)));
    let mut outages = Vec::new();
    for tenth in 0..1200 {
        if tenth == 200 {
            world.ask(0, Ask::Merge("01".parse().unwrap())).unwrap();
        } else if tenth == 600 {
            let others = Vec::from_iter(world.nodes().filter(|node| !doomed[..nodes].contains(node)));
            let faults = Vec::from_iter(others.into_iter().map(|node| crash(&mut world, node)));
            faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
            let now = world.now().into();
            outages.push(Outage { prefix: Prefix::ROOT, from: now, until: now, total: true });
        }
        for _ in 0..3 {
            pay(&mut world, shop, stranger, 1, None);
            pay(&mut world, other_shop, stranger, 1, None);
            pay(&mut world, shop, rider, 1, Some(sale));
            pay(&mut world, rider, bystander, 1, None);
        }
        pay(&mut world, shop, neighbour, 1, None);
        pay(&mut world, other_shop, bystander, 1, None);
        world.ask(0, Ask::Read(neighbour)).and_then(|_| world.run_for(100 * MS)).unwrap();
    }
    assert!(world.handoffs().iter().any(|it| !it.handoff.is_split() && !it.aborted), "there was no merge");
    outages.push(Outage { prefix: DEAD.parse().unwrap(), from, until: world.now().into(), total: true });
    deaths.into_iter().for_each(|fault| world.heal(fault).unwrap());
    world.finish(outages).unwrap();
}

#[test]
fn the_others_answer_within_a_second_while_a_shard_has_only_its_leader() {
    serve_beside_a_shard_that_has_lost(2);
}

#[test]
fn the_others_answer_within_a_second_while_a_shard_has_no_node() {
    serve_beside_a_shard_that_has_lost(3);
}

/// A new leader learns the dead shard's accounts from the receipts that wait for them, however many those are.
#[test]
fn a_new_leader_at_once_pays_every_account_that_was_paid_in_the_outage() {
    let (mut world, currency) = (World::new(Shape::plain(6), 1, 0).unwrap(), "PNY".parse::<Currency>().unwrap());
    let reserve = AccountId::reserve(currency);
    let is_elsewhere = |key| Prefix::of(key, 1) != Prefix::of(reserve.key(), 1);
    let shops = Vec::from_iter((1..).map(AccountId::from).filter(|shop| is_elsewhere(shop.key())).take(60_000));
    for ask in [Ask::Issue(currency, 1_000_000.try_into().unwrap()), Ask::Split(Prefix::ROOT)] {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    let for_each_shop = |world: &mut World, call: &dyn Fn(&mut World, AccountId)| {
        for shops in shops.chunks(100) {
            shops.iter().for_each(|&shop| call(world, shop));
            world.run_for(5 * MS).unwrap();
        }
        world.run_for(500 * MS).unwrap();
    };
    for_each_shop(&mut world, &|world, shop| _ = world.ask(0, Ask::Open(shop, currency)).unwrap());
    let pay_each = |world: &mut World| for_each_shop(world, &|world, shop| _ = pay(world, reserve, shop, 1, None));
    pay_each(&mut world);

    let serves = |group: &sim::Group| group.serving.is_some_and(|it| it.prefix.contains(reserve.key()));
    let (&payers, group) = world.groups().iter().find(|(_, group)| serves(group)).unwrap();
    let (_, leader) = group.leader.unwrap();
    let crash = |world: &mut World, node| _ = world.inject(Fault::Crash { node, loses_power: false, damage: None });
    let others = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node).iter().all(|it| it.group != payers)));
    others.into_iter().for_each(|node| crash(&mut world, node));
    pay_each(&mut world);
    crash(&mut world, leader);

    let calls = world.calls().len();
    shops.iter().step_by(1000).for_each(|&shop| _ = pay(&mut world, reserve, shop, 1, None));
    world.run_for(1000 * MS).unwrap();
    let unpaid = world.calls()[calls..].iter().filter(|call| call.paid().is_none()).count();
    assert_eq!(unpaid, 0, "so many of 60 payments were not made within a second");
}
