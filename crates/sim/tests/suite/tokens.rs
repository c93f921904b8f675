//! A token expires by the cluster's clocks, and each outcome names the token that asked for it.

use std::time::Duration;

use client::{Ask, Error, PayError, Reply, Unknown, Wait};
use ledger::{AccountId, Amount, Prefix, Query, Transfer, TransferId};
use sim::{Fault, Parties, Party, Shape, World};
use wire::{Denial, Failpoint, Grant, Scope, Stage, Token};

use crate::{
    fixtures::crowd::shards,
    forks::isolate,
    hold_clocks::{HOUR_MS, SECOND, kill},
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

/// Bug 2120.
#[test]
fn a_fast_clock_that_starts_first_calls_no_token_expired() {
    let (mut world, [node, ..]) = cluster(0);
    let grant = Grant {
        scopes: [Scope::Read].into(),
        expires: Some(world.date().plus(3600 * SECOND)),
        ..Grant::unlimited("gate")
    };
    assert!(matches!(
        reply(&mut world, ADMIN, World::put_token(0, Token { grant, ..World::token(GATE, false) })),
        Reply::TokenPut(Ok(_))
    ));
    world.run_for(3 * SECOND).unwrap();
    let mut outages = Vec::from_iter((0..4).map(|node| world.inject(kill(node)).unwrap()));
    world.inject(Fault::Clock { node, skew_ms: 2 * HOUR_MS, rate: 100 }).unwrap();
    world.heal(outages.remove(node)).and_then(|()| world.run_for(SECOND)).unwrap();
    let alone = reply(&mut world, GATE, Ask::Read(1.into()));
    assert!(matches!(alone, Reply::Read(Err(Error::Unknown(_)))), "{alone:?}");
    outages.into_iter().try_for_each(|it| world.heal(it)).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    assert_eq!(reply(&mut world, GATE, Ask::Read(1.into())), Reply::Read(Ok(None)));
}

/// Bug 2100. For all that the giver's nodes know, the merge has ended, and the token has been revoked without them.
#[test]
fn the_giver_of_a_sealed_merge_speaks_for_no_token() {
    let mut world = World::new(Shape::plain(6), 0, 0).unwrap();
    world.require_tokens();
    world.run_for(5 * SECOND).and_then(|()| world.ask(0, Ask::Split(Prefix::ROOT))).unwrap();
    world.run_for(5 * SECOND).unwrap();
    let mut shards = shards(&world);
    shards.sort();
    let [(_, receivers), (giver, givers)] = &shards[..] else { panic!("{shards:?}") };
    assert!(givers.iter().all(|node| !receivers.contains(node)), "the shards share a node");
    world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Merge(*giver)).and_then(|_| world.run_for(SECOND)).unwrap();
    let shows_status = |world: &mut World| {
        matches!(reply(world, ADMIN, Ask::Status(Some(Party::Node(givers[0]).addr()))), Reply::Status(Ok(_)))
    };
    assert!(shows_status(&mut world));
    let rest = givers.iter().fold(Parties::NODES, |rest, &node| rest.without(Parties::node(node)));
    world.inject(Fault::Cut { from: rest, to: Parties::NODES.without(rest), both_ways: true }).unwrap();
    assert!(!shows_status(&mut world));
}

/// Bug 2101. It cannot tell this from having been paused while the token was revoked.
#[test]
fn a_leader_that_has_just_been_cut_off_gives_no_outcome_from_the_archive() {
    let (mut world, [leader, ..]) = cluster(0);
    let fare = Transfer { id: TransferId::new(world.date(), 1), from: 1.into(), to: 2.into(), amount: Amount::MIN };
    let is_told = |world: &mut World| {
        matches!(reply(world, ADMIN, Ask::Pay(fare, Wait::Committed)), Reply::Paid(Err(PayError::Rejected { .. })))
    };
    assert!(is_told(&mut world));
    world.run_for(100 * SECOND).unwrap();
    assert!(world.replicas(leader)[0].records == 0 && is_told(&mut world));
    let others = Parties::NODES.without(Parties::node(leader));
    world.inject(Fault::Cut { from: Parties::node(leader), to: others, both_ways: true }).unwrap();
    world.inject(Fault::Cut { from: Party::Client(0).into(), to: others, both_ways: true }).unwrap();
    assert!(!is_told(&mut world), "the token may have been revoked");
}

/// Bug 2430. The cluster has room for four tokens. The last node is cut off while one lapses, with a clock by which it has not expired.
#[test]
fn expired_tokens_make_room_and_neither_they_nor_revoked_ones_come_back() {
    const REVOKED: u8 = 1;
    let mut shape = Shape::plain(4);
    (shape.limits.tokens, shape.limits.log_bytes, shape.limits.replace_after) = (4, 4 << 10, 3600 * SECOND);
    let mut world = World::new(shape, 0, crate::fixtures::trace_level()).unwrap();
    world.require_tokens();
    world.run_for(5 * SECOND).unwrap();
    let idle = (0..4).find(|&node| world.replicas(node).is_empty()).unwrap();
    let gate = |world: &World, number| {
        let (scopes, expires) = ([Scope::Read].into(), Some(world.date().plus(LIFETIME)));
        Token { grant: Grant { scopes, expires, ..Grant::unlimited("gate") }, ..World::token(number, false) }
    };
    let busy = (idle + 1) % 4;
    let puts = |world: &mut World, token: &Token| {
        matches!(reply(world, ADMIN, World::put_token(busy, token.clone())), Reply::TokenPut(Ok(_)))
    };
    let reads = |world: &mut World, number| reply(world, number, Ask::Read(1.into())) == Reply::Read(Ok(None));
    let first = [REVOKED, 2, GATE, 4].map(|number| gate(&world, number));
    assert_eq!(first.each_ref().map(|token| puts(&mut world, token)), [true, true, true, false]);
    assert!(puts(&mut world, &Token { revoked: true, ..first[0].clone() }));
    world.run_for(SECOND).unwrap();
    let outage = world.inject(kill(idle)).unwrap();
    for number in 4..12 {
        world.run_for(LIFETIME).unwrap();
        let token = gate(&world, number);
        assert!(puts(&mut world, &token) && reads(&mut world, number), "token {number} has found no room");
    }
    assert!(!puts(&mut world, &first[2]), "a token that had lapsed was made again");

    world.inject(Fault::Clock { node: idle, skew_ms: -HOUR_MS, rate: 100 }).unwrap();
    world.heal(outage).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    let outages = Vec::from_iter((0..4).map(|node| world.inject(kill(node)).unwrap()));
    for outage in outages {
        world.heal(outage).unwrap();
    }
    for node in 0..4 {
        assert_eq!([REVOKED, GATE, 11].map(|it| world.is_revoked_at(node, it)), [Some(true), None, Some(false)]);
    }
    world.run_for(5 * SECOND).unwrap();
    assert_eq!([REVOKED, GATE, 11].map(|it| reads(&mut world, it)), [false, false, true]);
}
