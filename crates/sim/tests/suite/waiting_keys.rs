//! A backlog at the callers must not make each payment cost more (load shedding, promise 12).

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{Prefix, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Fault, Path, Shape, World};

use crate::{archive_access::leader, fixtures::one_shard};

const SECOND: Duration = Duration::from_secs(1);
const RETRY_WINDOW: Duration = Duration::from_secs(2);
const RATE: u32 = 2000;

/// For ten seconds, keys arrive as they do in an overload: each after a random wait, and the waits grow.
fn work_off_a_backlog(limits: Limits, halfway: impl Fn(&mut World)) {
    let shape = Shape { limits: Limits { retry_window: RETRY_WINDOW, ..limits }, ..one_shard::shape(3) };
    let mut world = one_shard::with_accounts(World::new(shape, 0, 0).unwrap(), 1, 2, 1_000_000);
    let (began, mut rng) = (world.now(), SmallRng::seed_from_u64(0));
    for number in 0..10 * RATE {
        let waited = (world.now() - began).mul_f64(rng.random());
        let id = TransferId::new(world.date().minus(waited), number.into());
        let transfer = Transfer { id, from: 1.into(), to: 2.into(), amount: 1.try_into().unwrap() };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).and_then(|_| world.run_for(SECOND / RATE)).unwrap();
        if number == 6 * RATE {
            halfway(&mut world);
        }
    }
    world.run_for(3 * RETRY_WINDOW).unwrap();
    assert_eq!(world.coverage()[Path::FileRead], 0, "keys that had waited were looked up");
    let replicas = world.nodes().filter(|&node| world.is_running(node)).flat_map(|node| world.replicas(node));
    assert_eq!((world.open_calls(), replicas.map(|it| it.records).max()), (0, Some(0)));
}

fn lose_leader(world: &mut World) {
    world.inject(Fault::Crash { node: leader(world), loses_power: false, damage: None }).unwrap();
}

#[test]
fn keys_that_wait_for_longer_than_the_retry_window_need_no_look_up() {
    work_off_a_backlog(Limits::default(), |_| {});
}

#[test]
fn nor_do_they_at_a_new_leader() {
    work_off_a_backlog(Limits::default(), lose_leader);
}

#[test]
fn nor_do_they_at_a_shard_that_has_no_room_to_remember() {
    work_off_a_backlog(Limits { remembered_records: 10_000, ..Limits::default() }, |_| {});
}

#[test]
fn nor_do_they_once_such_a_shard_has_split() {
    work_off_a_backlog(Limits { remembered_records: 10_000, file_rows: 1_000, ..Limits::default() }, |world| {
        world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    });
}
