//! Nodes that could write the next format log none of its commands until the cluster is upgraded. The simulator checks each packet.

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Fee, Hold, Instruction, Terms, Transfer, TransferId};
use sim::{Fault, World};
use wire::Formats;

use crate::fixtures::one_shard;

#[test]
fn payments_and_holds_take_no_new_command_before_the_upgrade() {
    let old = Formats { newest: Formats::OF_THIS_BUILD.oldest, ..Formats::OF_THIS_BUILD };
    let mut world = one_shard::with_accounts(World::of_build(old, one_shard::shape(3), 0, 0).unwrap(), 1, 2, 1000);
    for node in 0..3 {
        world.install(node, Formats::OF_THIS_BUILD);
        let stop = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        world.heal(stop).and_then(|()| world.settle()).unwrap();
    }
    let (from, amount) = (AccountId::reserve("PNY".parse().unwrap()), 1.try_into().unwrap());
    let transfer = Transfer { id: TransferId::new(world.date(), 1), from, to: 2.into(), amount };
    let terms = Terms { fees: vec![Fee { to: 1.into(), amount }], ..Terms::default() };
    let hold =
        Hold { id: TransferId::new(world.date(), 2), account: 1.into(), amount, expires_in: 1.try_into().unwrap() };
    for ask in [Ask::pay(Instruction { transfer, terms }, Wait::Committed), Ask::Hold(hold)] {
        let call = world.ask(0, ask).unwrap();
        world.settle().unwrap();
        let reply = &world.calls()[call].reply;
        assert!(matches!(reply, Some((_, Reply::Paid(Ok(_)) | Reply::Held(Ok(_))))), "{reply:?}");
    }
    world.run_for(std::time::Duration::from_secs(3)).unwrap();
}
