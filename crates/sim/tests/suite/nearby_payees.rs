//! A payee is checked at its replica in the payer's leader's own zone.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Fault, Parties, Party, Shape, World};
use wire::Role;

use crate::placement::{Cluster, shape};

const MS: Duration = Duration::from_millis(1);
const ZONE_DELAY: Duration = Duration::from_millis(4);

/// Nine nodes in three distant zones. The reserve's leader has no replica of the `payees`, and their leader is in another zone.
struct Far {
    world: World,
    payees: Vec<AccountId>,
    /// The node in the reserve's leader's zone that has them.
    neighbour: usize,
}

fn reserve() -> AccountId {
    AccountId::reserve("PNY".parse().unwrap())
}

impl Far {
    fn new() -> Far {
        let cluster = Cluster::of(Shape { zones: 3, ..shape(9) }, 8, 1).with_accounts();
        let (shards, mut world) = (cluster.shards(), cluster.world);
        let role = |node, shard: Prefix| {
            let mut replicas = world.replicas(node).into_iter();
            replicas.find(|it| it.marker.is_some_and(|marker| marker.prefix == shard)).map(|it| it.role)
        };
        let leader = |shard| world.nodes().find(|&node| role(node, shard) == Some(Role::Leader)).unwrap();
        let asker = leader(*shards.iter().find(|shard| shard.contains(reserve().key())).unwrap());
        let is_far = |&shard: &Prefix| role(asker, shard).is_none() && world.zone(leader(shard)) != world.zone(asker);
        let shard = shards.iter().copied().find(is_far).unwrap();
        let neighbours = world.nodes_in(world.zone(asker).unwrap());
        let neighbour = neighbours.into_iter().find(|&node| role(node, shard).is_some()).unwrap();

        let payees = Vec::from_iter((1 << 20..).map(AccountId::from).filter(|id| shard.contains(id.key())).take(3));
        for &payee in &payees {
            world.ask(0, Ask::Open(payee, "PNY".parse().unwrap())).unwrap();
        }
        for node in Vec::from_iter(world.nodes().filter(|&node| world.zone(node) != world.zone(asker))) {
            world.inject(Fault::Distant { node, delay: ZONE_DELAY }).unwrap();
        }
        world.run_for(1000 * MS).unwrap();
        Far { world, payees, neighbour }
    }

    /// Returns how long the payment took to commit.
    fn pay(&mut self, nth: usize) -> Duration {
        let (world, to) = (&mut self.world, self.payees[nth]);
        let id = TransferId::new(world.date(), 1 << 20 | world.calls().len() as u128);
        let transfer = Transfer { id, from: reserve(), to, amount: 1.try_into().unwrap() };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).and_then(|_| world.run_for(500 * MS)).unwrap();
        let call = world.calls().last().unwrap();
        let Some((at, Reply::Paid(Ok(_)))) = call.reply else { panic!("it was not paid: {:?}", call.reply) };
        at - call.start
    }
}

#[test]
fn a_first_payment_to_a_payee_takes_no_more_trips_between_zones_than_the_next() {
    let mut far = Far::new();
    far.pay(0);
    let [first, next] = [1, 1].map(|nth| far.pay(nth));
    assert!(first < next + ZONE_DELAY, "{first:?} against {next:?}");
}

#[test]
fn a_neighbour_that_has_gone_silent_delays_one_check_a_little_and_no_other() {
    let mut far = Far::new();
    let usual = far.pay(0);
    let from = Parties::from_iter([Party::Node(far.neighbour)]);
    let zone = far.world.parties_in(far.world.zone(far.neighbour).unwrap());
    far.world.inject(Fault::Cut { from, to: zone.without(from), both_ways: true }).unwrap();
    let [first, next] = [1, 2].map(|nth| far.pay(nth) - usual);
    assert!(first < 60 * MS && next < 3 * ZONE_DELAY, "{first:?} and {next:?} more than usual");
}
