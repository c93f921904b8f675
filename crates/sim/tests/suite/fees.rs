//! A transfer whose payee and fees lie on different shards.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Fee, Instruction, Prefix, Terms, Transfer, TransferId};
use sim::{Fault, World};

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
