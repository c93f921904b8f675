//! A transfer whose payee and fees lie on different shards.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Fee, Instruction, Prefix, Terms, Transfer, TransferId};
use sim::{Fault, Parties, Shape, World};

use crate::fixtures::{
    crowd::shards,
    riders::{RIDERS, cluster},
};

fn rider_under(prefix: &str) -> AccountId {
    let prefix: Prefix = prefix.parse().unwrap();
    (0..RIDERS).map(AccountId::from).find(|id| prefix.contains(id.key())).unwrap()
}

#[test]
fn a_transfer_is_not_settled_while_the_shard_of_any_of_its_payees_is_away() {
    let (mut world, amount) = (cluster(12, 2, 1), 1.try_into().unwrap());
    let (from, payees) = (rider_under("00"), ["01", "10", "11"].map(rider_under));
    let pay = |world: &mut World| {
        let id = TransferId::new(world.date(), world.calls().len() as u128);
        let terms = Terms { fees: payees[1..].iter().map(|&to| Fee { to, amount }).collect(), ..Terms::default() };
        let instruction = Instruction { transfer: Transfer { id, from, to: payees[0], amount }, terms };
        world.ask(0, Ask::pay(instruction, Wait::Settled)).unwrap()
    };
    // The payer's leader must have checked the payees before any of them is away.
    pay(&mut world);
    world.settle().unwrap();
    for payee in payees {
        let (_, nodes) = shards(&world).into_iter().find(|(prefix, _)| prefix.contains(payee.key())).unwrap();
        let pause = |node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
        let pauses = Vec::from_iter(nodes.into_iter().map(pause));
        let call = pay(&mut world);
        world.run_for(Duration::from_secs(1)).unwrap();
        assert!(world.calls()[call].paid().is_some(), "the transfer was not committed");
        assert_eq!(world.calls()[call].settled, None, "it was settled without a credit to {payee}");
        pauses.into_iter().try_for_each(|pause| world.heal(pause)).and_then(|()| world.settle()).unwrap();
        assert!(world.calls()[call].settled.is_some());
    }
}

/// Such a key waits for a check of the clocks, as a hold's opening does. Only a hold may get a timer if that check is slow.
#[test]
fn a_payment_with_a_fee_and_a_key_that_is_ahead_is_paid_beside_a_slow_store() {
    let second = Duration::from_secs(1);
    for seed in 0..5 {
        let mut world = World::new(Shape { max_depth: 1, ..Shape::plain(3) }, seed, 0).unwrap();
        let (currency, amount) = ("PNY".parse().unwrap(), 1.try_into().unwrap());
        let from = AccountId::reserve(currency);
        let [near, far] = if "0".parse::<Prefix>().unwrap().contains(from.key()) { ["0", "1"] } else { ["1", "0"] };
        let (to, fee) = (rider_under(far), rider_under(near));
        let issue = Ask::Issue(currency, 1000.try_into().unwrap());
        for ask in [issue, Ask::Open(to, currency), Ask::Open(fee, currency), Ask::Split(Prefix::ROOT)] {
            world.ask(0, ask).and_then(|_| world.settle()).unwrap();
        }
        world.run_for(10 * second).unwrap();
        world.keep_fence_in_the_archive();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 3 * second, failing: 0.0 }).unwrap();
        let transfer = Transfer { id: TransferId::new(world.date().plus(8 * second), 77), from, to, amount };
        let terms = Terms { fees: vec![Fee { to: fee, amount }], ..Terms::default() };
        let call = world.ask(0, Ask::pay(Instruction { transfer, terms }, Wait::Committed)).unwrap();
        world.run_for(second).unwrap();
        assert!(world.calls()[call].paid().is_some(), "with seed {seed} it was not paid within a second");
    }
}
