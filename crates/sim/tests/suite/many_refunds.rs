//! A refund holds a place among its token's open requests while its payment is looked up, and that look-up needs one too.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{Instruction, Outcome, Terms, Transfer, TransferId};
use node::Limits;
use sim::{Shape, World};

use crate::fixtures::one_shard;

const SECOND: Duration = Duration::from_secs(1);
const RIDER: u128 = 1;
const SHOP: u128 = 2;
const SALES: u128 = 50_000;

/// One healthy shard, with the shipped limits on requests.
fn cluster() -> World {
    let shape = Shape { limits: Limits { retry_window: SECOND, ..Limits::default() }, ..one_shard::shape(3) };
    one_shard::with_accounts(World::new(shape, 0, 0).unwrap(), RIDER, SHOP, 1_000_000)
}

/// The shop pays back its old sales, so many at a time. Gives how many are paid after each second, for 30 seconds at most.
fn pay_back(as_refunds: bool, at_a_time: usize) -> Vec<usize> {
    let mut world = cluster();
    let (date, amount) = (world.date(), 1.try_into().unwrap());
    for number in 0..SALES {
        let sale = Transfer { id: TransferId::new(date, number), from: RIDER.into(), to: SHOP.into(), amount };
        world.ask(0, Ask::Pay(sale, Wait::Committed)).unwrap();
    }
    world.settle().and_then(|()| world.run_for(5 * SECOND)).unwrap();

    let (first, mut unsent, mut paid) = (world.calls().len(), 0..SALES, Vec::new());
    while paid.len() < 30 && paid.last() != Some(&(SALES as usize)) {
        for number in unsent.by_ref().take(at_a_time - world.open_calls()) {
            let id = TransferId::new(world.date(), number);
            let transfer = Transfer { id, from: SHOP.into(), to: RIDER.into(), amount };
            let terms = Terms { refund_of: as_refunds.then(|| TransferId::new(date, number)), ..Terms::default() };
            world.ask(0, Ask::pay(Instruction { transfer, terms }, Wait::Committed)).unwrap();
        }
        world.run_for(SECOND).unwrap();
        let outcomes = world.calls()[first..].iter().filter_map(|call| call.paid());
        paid.push(outcomes.filter(|paid| matches!(paid.outcome, Outcome::Committed { .. })).count());
    }
    paid
}

fn assert_all_paid(paid: Vec<usize>) {
    println!("paid after each second: {paid:?}");
    assert!(paid.windows(2).all(|pair| pair[0] < pair[1]), "for a whole second a healthy shard paid none");
    assert_eq!(paid.last(), Some(&(SALES as usize)));
}

#[test]
fn as_many_plain_payments_at_once_are_paid() {
    assert_all_paid(pay_back(false, SALES as usize));
}

#[test]
#[ignore = "long"]
fn refunds_that_leave_room_in_their_tokens_share_are_paid() {
    assert_all_paid(pay_back(true, 10_000));
}

#[test]
#[ignore = "long"]
fn refunds_that_fill_their_tokens_share_are_paid() {
    assert_all_paid(pay_back(true, SALES as usize));
}
