//! A confirmed order reaches the first shard's later leaders and voters, and its backups, with no help from gossip.
//! A revocation reaches the later voters of every shard in the same way.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{Key, Prefix};
use rand::{SeedableRng, rngs::SmallRng};
use sim::{Damage, Fault, FaultId, Parties, Party, Shape, World};
use wire::{Fingerprint, Formats, Grant, Intent, NodesDigest, PolicyEdit, ReplicaStatus, Role, Token};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const ORDERED: Option<u32> = Some(12_345);

/// Six nodes. With an odd seed they write the older format.
fn cluster(seed: u64) -> World {
    let Formats { oldest, newest } = Formats::OF_THIS_BUILD;
    let formats = Formats { oldest, newest: if seed.is_multiple_of(2) { newest } else { oldest } };
    let mut shape = Shape { clients: 2, ..Shape::plain(6) };
    shape.limits.replace_after = 2 * SECOND;
    let mut world = World::of_build(formats, shape, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world
}

fn first_replica(world: &World, node: usize) -> Option<ReplicaStatus> {
    world.status(node)?.replicas.into_iter().find(|replica| replica.anchor == Key(0))
}

/// The running nodes that hold the first shard, with its leader first.
fn voters(world: &World) -> [usize; 3] {
    let mut nodes = Vec::from_iter(world.nodes().filter(|&node| first_replica(world, node).is_some()));
    nodes.sort_by_key(|&node| first_replica(world, node).unwrap().role != Role::Leader);
    nodes.try_into().unwrap()
}

fn order() -> Ask {
    Ask::EditPolicy(Box::new(PolicyEdit { split_above: Some(ORDERED), ..PolicyEdit::default() }))
}

fn has_order(world: &World, node: usize) -> bool {
    world.status(node).unwrap().policy.split_above == ORDERED
}

fn is_confirmed(world: &World, call: usize) -> bool {
    matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(())))))
}

#[track_caller]
fn confirm(world: &mut World, ask: Ask) {
    let (call, deadline) = (world.ask(0, ask).unwrap(), world.now() + 5 * SECOND);
    while world.calls()[call].reply.is_none() && world.step(deadline).unwrap() {}
    assert!(is_confirmed(world, call), "{:?}", world.calls()[call]);
}

/// Has an order confirmed that only the first two of the voters hear of.
fn confirm_at_two(world: &mut World) -> [usize; 3] {
    let [leader, voter, other] = voters(world);
    let rest = Parties::NODES.without(Parties::node(leader)).without(Parties::node(voter));
    world.inject(Fault::NoGossip(rest)).unwrap();
    let cut = world.inject(Fault::Cut { from: Parties::NODES, to: Parties::node(other), both_ways: false }).unwrap();
    confirm(world, order());
    // The leader goes on asking the third voter for a second.
    world.run_for(1100 * MS).and_then(|()| world.heal(cut)).and_then(|()| world.run_for(100 * MS)).unwrap();
    // The log brings it to the third voter.
    assert_eq!(world.nodes().filter(|&node| has_order(world, node)).count(), 3);
    [leader, voter, other]
}

fn kill(world: &mut World, node: usize) -> FaultId {
    world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap()
}

/// The last node that confirmed the order is lost, and its successor edits another field.
#[track_caller]
fn assert_outlasts(world: &mut World, last_voter: usize) {
    kill(world, last_voter);
    world.run_for(SECOND).unwrap();
    confirm(world, Ask::EditPolicy(Box::new(PolicyEdit { min_nodes: Some(3), ..PolicyEdit::default() })));
    let mut policies = world.nodes().filter_map(|node| Some(world.status(node)?.policy));
    let latest = policies.find(|policy| policy.min_nodes == 3).unwrap();
    assert_eq!(latest.split_above, ORDERED, "a confirmed order was undone");
}

#[test]
fn an_order_outlasts_the_replacement_of_its_voters_after_a_split_and_a_merge() {
    for seed in 0..6 {
        let mut world = cluster(seed);
        let [leader, voter, _] = confirm_at_two(&mut world);
        let handoffs = [Ask::Split(Prefix::ROOT), Ask::Merge(Prefix::of(Key(0), 1))];
        for (handoff, depth) in handoffs.into_iter().zip([1, 0]).take(seed as usize / 2) {
            world.ask(0, handoff).and_then(|_| world.run_for(3 * SECOND)).unwrap();
            assert_eq!(first_replica(&world, leader).unwrap().marker.unwrap().prefix.depth(), depth);
        }
        kill(&mut world, voter);
        world.run_for(5 * SECOND).unwrap();
        assert_outlasts(&mut world, leader);
    }
}

#[test]
fn an_order_outlasts_a_repair_by_a_leader_that_had_not_synced_it() {
    let mut met = 0;
    for seed in 0..8 {
        let mut world = cluster(seed);
        let [leader, voter, other] = confirm_at_two(&mut world);
        // The voter misses an entry, so it cannot win.
        let lag = world.inject(Fault::Lag(voter)).unwrap();
        world.ask(0, Ask::Issue("USD".parse().unwrap(), 100.try_into().unwrap())).unwrap();
        world.run_for(100 * MS).unwrap();
        kill(&mut world, leader);
        world.heal(lag).and_then(|()| world.run_for(5 * SECOND)).unwrap();
        met += usize::from(voters(&world)[0] == other);
        assert_outlasts(&mut world, voter);
    }
    assert!(met > 0, "the voter won every election");
}

#[test]
fn an_order_outlasts_a_power_cut_that_puts_a_voters_folder_back() {
    for seed in 0..6 {
        let mut world = cluster(seed);
        let voter = voters(&world)[1];
        world.back_up(voter);
        let [leader, _, other] = confirm_at_two(&mut world);
        // The leader has an entry that the others lack, so it wins again, and casts no vote.
        let lags = [voter, other].map(|node| world.inject(Fault::Lag(node)).unwrap());
        world.ask(0, Ask::Issue("USD".parse().unwrap(), 100.try_into().unwrap())).unwrap();
        world.run_for(50 * MS).unwrap();
        let cuts = [(leader, None), (voter, Some(Damage::Rollback)), (other, None)]
            .map(|(node, damage)| world.inject(Fault::Crash { node, loses_power: true, damage }).unwrap());
        world.inject(Fault::NoGossip(Parties::node(voter))).unwrap();
        lags.into_iter().chain(cuts).for_each(|fault| world.heal(fault).unwrap());
        world.run_for(5 * SECOND).unwrap();
        assert_outlasts(&mut world, leader);
    }
}

/// At each moment of an order, the leader is left with one other node, which has lost its replica.
#[test]
fn a_node_without_its_replica_confirms_no_order() {
    for (seed, step) in (0..2).flat_map(|seed| (0..16).map(move |step| (seed, step))) {
        let mut world = cluster(seed);
        let [leader, moved, _] = voters(&world);
        let rest = Parties::NODES.without(Parties::node(leader)).without(Parties::node(moved));
        let call = world.ask(1, order()).unwrap();
        world.run_for(MS / 4 * step).unwrap();
        let was_made = world.nodes().any(|node| has_order(&world, node));
        world
            .inject(Fault::Cut {
                from: Party::Client(1).into(),
                to: Parties::NODES.without(Parties::node(leader)),
                both_ways: true,
            })
            .unwrap();
        world.inject(Fault::Cut { from: Parties::node(leader), to: rest, both_ways: true }).unwrap();
        world.inject(Fault::NoGossip(Parties::node(moved))).unwrap();
        let wipe = world.inject(Fault::Crash { node: moved, loses_power: false, damage: Some(Damage::Wipe) }).unwrap();
        world.heal(wipe).and_then(|()| world.run_for(3 * SECOND)).unwrap();
        assert!(was_made || !is_confirmed(&world, call), "step {step}: an order was confirmed by one voter");
    }
}

#[test]
fn a_restore_has_the_policy_that_was_confirmed_before_its_backup() {
    for seed in 0..2 {
        let mut world = cluster(seed);
        let voters = confirm_at_two(&mut world);
        let spare = world.nodes().find(|node| !voters.contains(node)).unwrap();
        world.ask(0, Ask::Backup(Party::Node(spare).addr(), 1)).and_then(|_| world.run_for(3 * SECOND)).unwrap();
        let (name, rng) = (world.backups().last().unwrap(), &mut SmallRng::seed_from_u64(seed));
        let mut restored = World::restore(&world, name, Shape::plain(3), rng).unwrap();
        restored.run_for(3 * SECOND).unwrap();
        assert!(restored.nodes().all(|node| has_order(&restored, node)), "a confirmed order was undone");
    }
}

const STOLEN: Fingerprint = Fingerprint([7; 32]);

fn has_revocation(world: &mut World, node: usize) -> bool {
    let call = world.ask(0, Ask::TokenAt(Party::Node(node).addr(), STOLEN.id())).unwrap();
    world.run_for(50 * MS).unwrap();
    matches!(&world.calls()[call].reply, Some((_, Reply::Tokens(Ok(tokens)))) if !tokens.is_empty())
}

/// Two of the voters have a revocation, and nobody can ask for it. Then the first of the two is the subject of a change.
fn assert_every_later_quorum_has_the_revocation(change: fn(usize) -> Ask) {
    for (seed, places) in [[0, 1], [1, 0], [1, 2], [2, 1]].into_iter().enumerate() {
        let mut world = cluster(seed as u64);
        let before = voters(&world);
        let holders = places.map(|place| before[place]);
        world.ask(1, change(holders[0])).unwrap();
        world.inject(Fault::NoTokenRequests).unwrap();
        for node in holders {
            let token = Token { fingerprint: STOLEN, grant: Grant::unlimited("stolen"), revoked: true };
            world.ask(0, Ask::PutTokenAt(Party::Node(node).addr(), token.into(), NodesDigest::default())).unwrap();
        }
        world.run_for(8 * SECOND).unwrap();

        let leaders = world.nodes().flat_map(|node| world.replicas(node)).filter(|it| it.role == Role::Leader);
        let nodes =
            |it: ReplicaStatus| Vec::from_iter(it.roster.voters.iter().map(|voter| Party::node_at(&voter.addr)));
        let rosters = Vec::from_iter(leaders.map(nodes));
        assert!(rosters.iter().flatten().any(|node| !before.contains(node)), "seed {seed}: no voter is new");
        for roster in rosters {
            let lacking = roster.iter().filter(|&&node| !has_revocation(&mut world, node)).count();
            assert!(2 * lacking < roster.len(), "seed {seed}: most of {roster:?} lack a confirmed revocation");
        }
    }
}

#[test]
fn a_revocation_passes_to_the_voter_that_replaces_one_of_its_holders() {
    assert_every_later_quorum_has_the_revocation(|holder| Ask::Assign(Party::Node(holder).addr(), Intent::Drain));
}

#[test]
fn a_revocation_passes_to_the_voters_of_a_splits_new_shard() {
    assert_every_later_quorum_has_the_revocation(|_| Ask::Split(Prefix::ROOT));
}
