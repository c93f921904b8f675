//! A token expires by the cluster's clocks, and each outcome names the token that asked for it.

use std::time::Duration;

use client::{Ask, PayError, Reply, Unknown, Wait};
use ledger::{AccountId, Amount, Query, Transfer, TransferId};
use sim::World;
use wire::{Denial, Grant, Scope, Token};

use crate::{
    forks::isolate,
    orders::{cluster, reply},
};

const LIFETIME: Duration = Duration::from_secs(20);
const ADMIN: u8 = 0;
const GATE: u8 = 3;

#[test]
fn a_token_asks_until_it_expires_at_any_leader_and_another_gets_its_outcome() {
    for seed in 0..4 {
        let (mut world, [leader, ..]) = cluster(seed);
        let expires = world.date().plus(LIFETIME);
        let grant =
            Grant { scopes: [Scope::Pay, Scope::Read].into(), expires: Some(expires), ..Grant::unlimited("gate") };
        let gate = Token { grant, ..World::token(GATE, false) };
        assert!(matches!(reply(&mut world, ADMIN, World::put_token(0, gate.clone())), Reply::TokenPut(Ok(_))));
        world.run_for(LIFETIME / 4).unwrap();

        // Nobody has opened the payer, so each is rejected, which is an outcome like any other.
        let (from, to) = (AccountId::from(777_001), AccountId::from(777_002));
        let fare = |world: &World| Transfer { id: TransferId::new(world.date(), 1), from, to, amount: Amount::MIN };
        let pay = |world: &mut World, token, fare| match reply(world, token, Ask::Pay(fare, Wait::Committed)) {
            Reply::Paid(Err(PayError::Rejected { replayed, .. })) => Some(replayed),
            Reply::Paid(Err(PayError::Unknown(Unknown::Denied(Denial::Expired)))) => None,
            other => panic!("seed {seed}: {other:?}"),
        };
        let early = fare(&world);
        assert_eq!(pay(&mut world, GATE, early), Some(false));
        isolate(&mut world, leader);
        world.run_for(LIFETIME).unwrap();
        let late = fare(&world);
        assert_eq!([early, late].map(|it| pay(&mut world, GATE, it)), [None; 2]);
        assert_eq!([early, late].map(|it| pay(&mut world, ADMIN, it)), [Some(true), Some(false)]);
        for (fare, asker) in [(early, gate), (late, World::token(ADMIN, false))] {
            let found = reply(&mut world, ADMIN, Ask::Search(Query::Outcome { payer: from, id: fare.id }));
            assert!(
                matches!(&found, Reply::LookedUp(Ok(Some(it))) if it.token == asker.fingerprint.into()),
                "{found:?}"
            );
        }
    }
}
