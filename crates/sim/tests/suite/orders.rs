//! An order, a token or a revocation that was confirmed rests on the same quorum as a payment.

use std::time::Duration;

use client::{Ask, Error, Reply};
use ledger::{AccountId, Key, Prefix};
use rand::{SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Fault, FaultId, Parties, Party, Shape, World};
use wire::{Denial, Intent, PolicyEdit, Role};

use crate::forks::isolate;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const ORDERED: Option<u32> = Some(12_345);
/// The numbers of the admin's token, of one that is stolen, and of one that is made later.
const ADMIN: u8 = 0;
const STOLEN: u8 = 1;
const NEW: u8 = 2;

/// One shard on three of four nodes, which take the stolen token. Gives its leader, its two followers, and the spare node.
pub fn cluster(seed: u64) -> (World, [usize; 4]) {
    let mut shape = Shape::plain(4);
    shape.limits.replace_after = 60 * SECOND;
    let mut world = World::new(shape, seed, crate::fixtures::trace_level()).unwrap();
    world.require_tokens();
    world.run_for(5 * SECOND).unwrap();
    assert!(puts(&mut world, ADMIN, 0, STOLEN, false));
    world.run_for(3 * SECOND).unwrap();
    let nodes = by_role(&world);
    (world, nodes)
}

fn by_role(world: &World) -> [usize; 4] {
    let mut nodes = [0, 1, 2, 3];
    nodes.sort_by_key(|&node| world.replicas(node).first().map_or(2, |it| u8::from(it.role != Role::Leader)));
    nodes
}

fn under_each_seed(story: impl Fn(u64) + Sync + Send) {
    (0..8).into_par_iter().for_each(story);
}

pub fn reply(world: &mut World, token: u8, ask: Ask) -> Reply {
    let call = world.ask_with_token(token, 0, ask, 4 * SECOND).unwrap();
    while world.calls()[call].reply.is_none() && world.step(Duration::MAX).unwrap() {}
    world.calls()[call].reply.clone().unwrap().1
}

fn puts(world: &mut World, caller: u8, node: usize, token: u8, revoked: bool) -> bool {
    matches!(reply(world, caller, World::put_token(node, World::token(token, revoked))), Reply::TokenPut(Ok(_)))
}

fn confirms(world: &mut World, order: Ask) -> bool {
    reply(world, ADMIN, order) == Reply::Done(Ok(()))
}

fn first_edit() -> Ask {
    Ask::EditPolicy(Box::new(PolicyEdit { split_above: Some(ORDERED), ..PolicyEdit::default() }))
}

fn second_edit() -> Ask {
    Ask::EditPolicy(Box::new(PolicyEdit { min_nodes: Some(3), ..PolicyEdit::default() }))
}

/// Something is confirmed without the laggard and the spare. The follower is then reverted, and they come back as the leader goes.
/// Gives the follower, the spare and the leader's absence.
fn forget(seed: u64, confirm: impl Fn(&mut World, [usize; 2])) -> (World, [usize; 2], FaultId) {
    let (mut world, [leader, follower, laggard, spare]) = cluster(seed);
    let lags = [laggard, spare].map(|node| isolate(&mut world, node));
    confirm(&mut world, [leader, spare]);
    let absence = isolate(&mut world, leader);
    world.revert_machine(follower, cluster(seed).0).unwrap();
    lags.into_iter().for_each(|lag| world.heal(lag).unwrap());
    world.run_for(3 * SECOND).unwrap();
    (world, [follower, spare], absence)
}

#[test]
fn a_reverted_follower_and_a_laggard_undo_no_edit_of_the_policy() {
    under_each_seed(|seed| {
        let (mut world, _, absence) = forget(seed, |world, _| assert!(confirms(world, first_edit())));
        assert!(
            !matches!(reply(&mut world, ADMIN, Ask::Policy), Reply::Policy(Ok(it)) if it.policy.split_above != ORDERED)
        );
        confirms(&mut world, second_edit());
        world.heal(absence).and_then(|()| world.run_for(10 * SECOND)).unwrap();
        assert!(
            world.nodes().all(|node| world.status(node).unwrap().policy.split_above == ORDERED),
            "an edit was undone"
        );
    });
}

/// Four machines can spare only one.
#[test]
fn a_reverted_follower_and_a_laggard_confirm_no_drain_that_an_earlier_one_forbids() {
    under_each_seed(|seed| {
        let drain = |node| Ask::Assign(Party::Node(node).addr(), Intent::Drain);
        let (mut world, [follower, _], _) = forget(seed, |world, [_, spare]| assert!(confirms(world, drain(spare))));
        assert!(!confirms(&mut world, drain(follower)), "two drains have left two machines");
    });
}

#[test]
fn a_reverted_follower_and_a_laggard_give_a_revoked_token_nothing() {
    under_each_seed(|seed| {
        let (mut world, nodes, _) =
            forget(seed, |world, [leader, _]| assert!(puts(world, ADMIN, leader, STOLEN, true)));
        let node = nodes[seed as usize % 2];
        let status = reply(&mut world, STOLEN, Ask::Status(Some(Party::Node(node).addr())));
        assert_eq!(status, Reply::Status(Err(Error::Denied(Denial::Revoked))));
    });
}

/// Nothing in their reach knows of the revocation.
#[test]
fn without_the_archive_and_the_fence_they_give_it_nothing_either() {
    under_each_seed(|seed| {
        let (mut world, [follower, _], absence) = forget(seed, |world, [leader, _]| {
            assert!(puts(world, ADMIN, leader, STOLEN, true));
            world.keep_fence_in_the_archive();
            world.inject(archive_away()).unwrap();
        });
        let node = Some(Party::Node(follower).addr());
        assert!(matches!(reply(&mut world, STOLEN, Ask::Status(node.clone())), Reply::Status(Err(_))));
        assert!(matches!(reply(&mut world, STOLEN, Ask::Routes(node)), Reply::Routes(Err(_))));
        assert!(!puts(&mut world, STOLEN, follower, ADMIN, true));
        assert_eq!(world.is_revoked_at(follower, ADMIN), Some(false), "a revoked token has revoked another");
        assert!(!puts(&mut world, STOLEN, follower, NEW, false));
        assert_ne!(reply(&mut world, STOLEN, first_edit()), Reply::Done(Ok(())));
        world.heal(absence).and_then(|()| world.run_for(10 * SECOND)).unwrap();
        assert!(world.nodes().all(|node| world.is_revoked_at(node, NEW).is_none()), "a revoked token has made another");
    });
}

/// The reverted machine led at its snapshot, and still takes itself for the leader. Nothing else is asked of it.
#[test]
fn nor_does_a_reverted_leader_beside_a_laggard_while_only_the_fence_is_away() {
    under_each_seed(|seed| {
        let (mut world, [leader, follower, laggard, spare]) = cluster(seed);
        let lags = [laggard, spare].map(|node| isolate(&mut world, node));
        assert!(puts(&mut world, ADMIN, leader, STOLEN, true));
        isolate(&mut world, follower);
        world.allow_forks();
        world.fence_refuses_revocations = true;
        world.revert_machine(leader, cluster(seed).0).and_then(|()| world.heal(lags[0])).unwrap();
        let status = reply(&mut world, STOLEN, Ask::Status(Some(Party::Node(leader).addr())));
        assert!(matches!(status, Reply::Status(Err(_))), "a revoked token was shown the status");
    });
}

#[test]
fn without_a_voter_and_the_fence_an_idle_shard_shows_a_token_its_status_and_takes_a_revocation() {
    let (mut world, [leader, follower, laggard, spare]) = cluster(0);
    isolate(&mut world, laggard);
    world.fence_refuses_revocations = true;
    world.run_for(3 * SECOND).unwrap();
    for node in [leader, follower, spare] {
        let asked = world.now();
        assert!(matches!(reply(&mut world, ADMIN, Ask::Status(Some(Party::Node(node).addr()))), Reply::Status(Ok(_))));
        assert!(world.now() - asked < 500 * MS);
    }
    assert!(!puts(&mut world, ADMIN, follower, STOLEN, true), "it was confirmed without the fence");
    assert!([leader, follower, spare].iter().all(|&node| world.is_revoked_at(node, STOLEN) == Some(true)));
}

/// It had passed a check just before the snapshot.
#[test]
fn a_machine_that_is_reverted_with_its_clocks_tells_a_revoked_token_no_routes() {
    let checked = || {
        let (mut world, [leader, .., spare]) = cluster(0);
        assert!(matches!(
            reply(&mut world, STOLEN, Ask::Routes(Some(Party::Node(spare).addr()))),
            Reply::Routes(Ok(_))
        ));
        (world, leader, spare)
    };
    let (mut world, leader, spare) = checked();
    assert!(puts(&mut world, ADMIN, leader, STOLEN, true));
    isolate(&mut world, spare);
    world.revert_machine(spare, checked().0).unwrap();
    let routes = reply(&mut world, STOLEN, Ask::Routes(Some(Party::Node(spare).addr())));
    assert!(matches!(routes, Reply::Routes(Err(_))), "a revoked token was told the routes");
}

/// Each redirect waits for a check of its token, which must cost about a round trip.
#[test]
fn a_healthy_cluster_tells_the_routes_within_a_few_round_trips() {
    under_each_seed(|seed| {
        let (mut world, nodes) = cluster(seed);
        let mut time = |ask: Ask| {
            let asked = world.now();
            assert!(matches!(reply(&mut world, STOLEN, ask), Reply::Routes(Ok(_))));
            world.now() - asked
        };
        let routes = |node| Ask::Routes(Some(Party::Node(node).addr()));
        let slowest = (0..20).map(|turn| time(routes(nodes[turn % 4]))).max().unwrap();
        assert!(slowest < 10 * MS, "the routes took {slowest:?}");
    });
}

fn archive_away() -> Fault {
    Fault::Archive { nodes: Parties::NODES, delay: 10 * MS, failing: 1.0 }
}

/// Its followers still take it for their leader, and no payment has been made since its snapshot.
#[test]
fn a_reverted_leader_of_any_shard_serves_no_revoked_token() {
    under_each_seed(|seed| {
        let key = Key(if seed % 2 == 0 { 0 } else { u64::MAX });
        let split = || {
            let mut world = cluster(seed).0;
            world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(10 * SECOND)).unwrap();
            assert!(matches!(reply(&mut world, STOLEN, Ask::Read(AccountId::with_key(key))), Reply::Read(Ok(_))));
            world
        };
        let mut world = split();
        let leads = |it: &wire::ReplicaStatus| it.role == Role::Leader && it.marker.unwrap().prefix.contains(key);
        let leader = world.nodes().find(|&node| world.replicas(node).iter().any(leads)).unwrap();
        assert!((0..4).all(|node| puts(&mut world, ADMIN, node, STOLEN, true)));
        world.allow_forks();
        world.inject(Fault::NoTokenRequests).and_then(|_| world.revert_machine(leader, split())).unwrap();
        let read = reply(&mut world, STOLEN, Ask::Read(AccountId::with_key(key)));
        assert!(matches!(read, Reply::Read(Err(_))), "a revoked token was told {read:?}");
    });
}

/// Each is judged by the other, though both arrive while an earlier order is on its way.
#[test]
fn of_two_drains_that_wait_for_the_same_entry_one_is_refused() {
    let (mut world, [leader, follower, laggard, _]) = cluster(0);
    assert!(confirms(&mut world, first_edit()));
    let stall = world.inject(Fault::Stall { from: Parties::node(leader), to: Parties::NODES }).unwrap();
    world.ask(0, Ask::PolicyVersion).and_then(|_| world.run_for(5 * MS)).unwrap();
    let drain = |node| Ask::AssignIf(Party::Node(node).addr(), Intent::Drain, 1);
    let calls = [follower, laggard].map(|node| world.ask_with_token(ADMIN, 0, drain(node), SECOND).unwrap());
    world.run_for(30 * MS).and_then(|()| world.heal(stall)).and_then(|()| world.run_for(SECOND)).unwrap();
    let replies = calls.map(|call| world.calls()[call].reply.clone().unwrap().1);
    assert_eq!(replies.iter().filter(|it| **it == Reply::Done(Ok(()))).count(), 1, "{replies:?}");
}

#[test]
fn a_revocation_is_not_confirmed_while_any_shard_cannot_log_it() {
    let mut world = World::new(Shape::plain(6), 0, 0).unwrap();
    world
        .run_for(3 * SECOND)
        .and_then(|()| world.ask(0, Ask::Split(Prefix::ROOT)))
        .and_then(|_| world.settle())
        .unwrap();
    let holds_first = |node: &usize| world.replicas(*node).iter().any(|it| it.anchor == Key(0));
    let (first, second): (Vec<_>, Vec<_>) = world.nodes().partition(holds_first);
    let cuts = Vec::from_iter(second.into_iter().map(|node| isolate(&mut world, node)));
    assert!(puts(&mut world, ADMIN, first[0], STOLEN, false) && !puts(&mut world, ADMIN, first[0], STOLEN, true));
    assert!(first.iter().all(|&node| world.is_revoked_at(node, STOLEN) == Some(true)));
    cuts.into_iter().for_each(|cut| world.heal(cut).unwrap());
    assert!(puts(&mut world, ADMIN, first[0], STOLEN, true));
}

/// A payment would wait too.
#[test]
fn without_a_voter_and_the_archive_a_revocation_takes_effect_and_nothing_is_confirmed() {
    let (mut world, [leader, follower, laggard, spare]) = cluster(0);
    isolate(&mut world, laggard);
    let outage = world.inject(archive_away()).unwrap();
    assert!(!puts(&mut world, ADMIN, follower, STOLEN, true));
    assert!([leader, follower, spare].iter().all(|&node| world.is_revoked_at(node, STOLEN) == Some(true)));
    assert!(!puts(&mut world, ADMIN, follower, NEW, false) && !confirms(&mut world, first_edit()));

    world.heal(outage).and_then(|()| world.run_for(10 * SECOND)).unwrap();
    assert!(puts(&mut world, ADMIN, follower, STOLEN, true) && puts(&mut world, ADMIN, follower, NEW, false));
}

#[test]
fn a_node_that_is_cut_off_tells_no_token_the_routes_or_redirects_it() {
    let (mut world, [.., spare]) = cluster(0);
    let node = Party::Node(spare);
    assert!(matches!(reply(&mut world, STOLEN, Ask::Status(Some(node.addr()))), Reply::Status(Ok(_))));

    isolate(&mut world, spare);
    let others = Parties::NODES.without(node.into());
    world.inject(Fault::Cut { from: Party::Client(0).into(), to: others, both_ways: true }).unwrap();
    reply(&mut world, STOLEN, Ask::Read(1.into()));
    assert_eq!(world.client(0).routes().spans().len(), 0, "it was redirected");
    assert!(matches!(reply(&mut world, STOLEN, Ask::Routes(Some(node.addr()))), Reply::Routes(Err(_))));
}

/// The backup's node has not heard of the token, so its manifest lacks it.
#[test]
fn a_restore_has_the_tokens_in_the_first_shards_log_and_not_the_old_nodes() {
    let mut world = World::new(Shape::plain(4), 0, 0).unwrap();
    world.run_for(5 * SECOND).and_then(|()| world.inject(Fault::NoTokenRequests)).unwrap();
    let [leader, .., spare] = by_role(&world);
    assert!(puts(&mut world, ADMIN, leader, NEW, false));
    assert!(confirms(&mut world, Ask::Assign(Party::Node(spare).addr(), Intent::Drain)));
    world.ask(0, Ask::Backup(Party::Node(spare).addr(), 1)).and_then(|_| world.run_for(3 * SECOND)).unwrap();

    assert_eq!(world.is_revoked_at(spare, NEW), None);

    let (name, rng) = (world.backups().last().unwrap(), &mut SmallRng::seed_from_u64(0));
    let mut restored = World::restore(&world, name, Shape::plain(4), rng).unwrap();
    restored.run_for(5 * SECOND).unwrap();
    assert!(restored.nodes().all(|node| restored.is_revoked_at(node, NEW) == Some(false)), "a token was lost");
    let Reply::NodeRecords(Ok(records)) = reply(&mut restored, ADMIN, Ask::NodeRecords) else { panic!("no records") };
    assert!(records.iter().all(|record| record.intent == Intent::Serve), "{records:?}");
}
