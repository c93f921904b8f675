//! Every folder goes back to an old copy. That is beyond the fault model, and only the archive can tell.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use node::Limits;
use rayon::prelude::*;
use sim::{Fault, Parties, Party, Shape, World};
use wire::{Failpoint, ReplicaStatus, Role, Stage};

const SECOND: Duration = Duration::from_secs(1);

/// Two shards with two accounts each, of which the first has 100. Everything is archived.
fn two_shards(nodes: usize, seed: u64) -> (World, [[AccountId; 2]; 2]) {
    let mut world = World::new(Shape::plain(nodes), seed, crate::fixtures::trace_level()).unwrap();
    let currency = "PNY".parse().unwrap();
    finish(&mut world, Ask::Issue(currency, 200.try_into().unwrap()));
    let accounts = Prefix::ROOT.halves().unwrap().map(|half| {
        let mut ids = (1..).map(AccountId::from).filter(|id| half.contains(id.key()));
        [(); 2].map(|()| ids.next().unwrap())
    });
    for pair in accounts {
        pair.into_iter().for_each(|account| finish(&mut world, Ask::Open(account, currency)));
        pay(&mut world, [AccountId::reserve(currency), pair[0]]);
    }
    finish(&mut world, Ask::Split(Prefix::ROOT));
    archive(&mut world);
    (world, accounts)
}

fn finish(world: &mut World, ask: Ask) {
    world.ask(0, ask).unwrap();
    world.settle().unwrap();
}

fn pay(world: &mut World, accounts: [AccountId; 2]) {
    assert!(is_paid(world, accounts));
}

fn is_paid(world: &mut World, [from, to]: [AccountId; 2]) -> bool {
    let id = TransferId::new(world.date(), world.calls().len() as u128);
    let call = world.ask(0, Ask::Pay(Transfer { id, from, to, amount: 100.try_into().unwrap() }, Wait::Committed));
    world.run_for(5 * SECOND).unwrap();
    matches!(world.calls()[call.unwrap()].reply, Some((_, Reply::Paid(Ok(_)))))
}

/// Runs for long enough that every shard which serves writes its files.
fn archive(world: &mut World) {
    world.run_for(30 * SECOND).unwrap();
}

/// None if there is no answer within 10 seconds.
fn balance(world: &mut World, account: AccountId) -> Option<u64> {
    let call = world.ask(0, Ask::Read(account)).unwrap();
    world.run_for(10 * SECOND).unwrap();
    match world.calls()[call].reply {
        Some((_, Reply::Read(Ok(Some(account))))) => Some(account.balance),
        _ => None,
    }
}

fn back_up(world: &mut World) {
    (0..world.shape().nodes).for_each(|node| world.back_up(node));
}

/// The nodes of the shard that has this account.
fn nodes_of(world: &World, account: AccountId) -> Vec<usize> {
    world.nodes().filter(|&node| world.replicas(node).iter().any(|it| has(it, account))).collect()
}

fn has(replica: &ReplicaStatus, account: AccountId) -> bool {
    replica.marker.is_some_and(|it| it.prefix.contains(account.key()))
}

fn replicas_of(world: &World, account: AccountId) -> Vec<ReplicaStatus> {
    world.nodes().flat_map(|node| world.replicas(node)).filter(|it| has(it, account)).collect()
}

fn exchange_folders(world: &mut World, loses_power: bool) {
    exchange_folders_of(world, &Vec::from_iter(world.nodes()), loses_power);
}

fn exchange_folders_of(world: &mut World, nodes: &[usize], loses_power: bool) {
    let stop = |&node| world.inject(Fault::Crash { node, loses_power, damage: None }).unwrap();
    let stops = Vec::from_iter(nodes.iter().map(stop));
    world.run_for(SECOND).unwrap();
    world.exchange_folders(nodes);
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
}

/// The receiver's own keys lack nothing, so it is soon in no doubt, and would serve whatever it was then given.
#[test]
fn old_copies_of_a_sealed_merge_serve_no_key_that_the_archive_has_seen_change() {
    for seed in 0..5 {
        let (mut world, [_, upper]) = two_shards(3, seed);
        let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
        world.ask(0, Ask::Merge("1".parse().unwrap())).unwrap();
        world.run_for(SECOND).unwrap();
        assert!(world.groups().values().any(|group| group.is_sealed));
        back_up(&mut world);
        world.heal(hold).unwrap();
        world.settle().unwrap();
        finish(&mut world, Ask::Split(Prefix::ROOT));
        pay(&mut world, upper);
        archive(&mut world);

        world.inject(Fault::Archive { nodes: Parties::NODES, delay: SECOND, failing: 0.0 }).unwrap();
        exchange_folders(&mut world, true);
        assert_eq!(balance(&mut world, upper[0]), None, "seed {seed}");

        exchange_folders(&mut world, false);
        assert_eq!(balance(&mut world, upper[0]), Some(0), "seed {seed}");
    }
}

/// The giver's old copies stay down, so the new group's hear of no later marker, and only the archive knows that the split has ended.
#[test]
fn old_copies_of_a_splits_new_group_are_not_repaired_once_the_archive_has_seen_its_keys_change() {
    let (mut world, [_, upper]) = two_shards(9, 0);
    let depth = (1..).find(|&depth| is_in_upper_half(upper[0], depth));
    let depth = depth.unwrap();
    (1..depth).for_each(|depth| finish(&mut world, Ask::Split(Prefix::of(upper[0].key(), depth))));
    let givers = nodes_of(&world, upper[0]);
    let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Split(Prefix::of(upper[0].key(), depth))).unwrap();
    world.run_for(SECOND).unwrap();
    let waiting = |world: &World| {
        let replicas = world.nodes().flat_map(|node| world.replicas(node).into_iter().map(move |it| (node, it)));
        Vec::from_iter(replicas.filter(|(_, it)| it.marker.is_none()).map(|(node, it)| (node, it.roster.version)))
    };
    let first = waiting(&world);
    assert!(first.len() == 3 && first.iter().all(|(node, _)| !givers.contains(node)));
    back_up(&mut world);
    world.heal(hold).unwrap();
    world.settle().unwrap();
    pay(&mut world, upper);
    archive(&mut world);

    let stop = |world: &mut World, node| world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    let mut stops = Vec::from_iter(givers.iter().map(|&node| stop(&mut world, node)));
    exchange_folders(&mut world, true);
    world.run_for(5 * SECOND).unwrap();
    let absence = world.inject(Fault::Pause { node: first[0].0, suspended: true }).unwrap();
    world.run_for(15 * SECOND).unwrap();
    assert_eq!(waiting(&world), first, "the old copies have changed their roster");

    stops.push(absence);
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
    assert_eq!(balance(&mut world, upper[0]), None);
    exchange_folders(&mut world, true);
    assert_eq!(balance(&mut world, upper[0]), Some(0));
}

fn is_in_upper_half(account: AccountId, depth: u8) -> bool {
    Prefix::of(account.key(), depth).halves().is_some_and(|[_, upper]| upper.contains(account.key()))
}

/// Only the upper shard has a payment between the copy and its return. No caller's payment is confirmed and then lost.
fn assert_the_cure_loses_nothing(mut world: World, [lower, upper]: [[AccountId; 2]; 2], outage: Option<Fault>) {
    back_up(&mut world);
    let outage = outage.map(|fault| world.inject(fault).unwrap());
    pay(&mut world, upper);
    archive(&mut world);

    exchange_folders(&mut world, true);
    outage.into_iter().for_each(|fault| world.heal(fault).unwrap());
    let was_confirmed = is_paid(&mut world, lower);
    archive(&mut world);

    exchange_folders(&mut world, false);
    assert_eq!(balance(&mut world, upper[0]), Some(0));
    let left = balance(&mut world, lower[0]);
    assert!(left.is_some(), "the latest folders are outdated too");
    assert!(!was_confirmed || left == Some(0), "a confirmed payment is lost");
}

/// On six nodes the two shards share none.
#[test]
fn the_latest_folders_serve_again_though_a_shard_has_been_idle_since_the_copy() {
    for (nodes, seed) in [(3, 0), (3, 1), (6, 0), (6, 1)] {
        let (world, accounts) = two_shards(nodes, seed);
        assert_the_cure_loses_nothing(world, accounts, None);
    }
}

/// The lower shard has stored no mark since the copy, so to it the old folders are the latest, and it serves.
#[test]
#[should_panic(expected = "the latest folders are outdated too")]
fn beyond_the_fault_model_old_copies_of_a_shard_that_has_stored_no_mark_since_outdate_the_latest_folders() {
    // A write that fails is stored all the same in half of the cases, so it takes a few runs to have one without a mark.
    for seed in 0..10 {
        let (world, accounts) = two_shards(6, seed);
        let nodes = nodes_of(&world, accounts[0][0]).into_iter().map(Party::Node).collect();
        assert_the_cure_loses_nothing(world, accounts, Some(Fault::Archive { nodes, delay: SECOND, failing: 1.0 }));
    }
}

/// An idle shard's mark calls for no other, or old copies of a cluster that has done nothing since would be outdated.
#[test]
fn old_copies_of_an_idle_cluster_serve() {
    let (mut world, [lower, upper]) = two_shards(3, 0);
    back_up(&mut world);
    archive(&mut world);
    exchange_folders(&mut world, true);
    pay(&mut world, lower);
    pay(&mut world, upper);
}

/// The upper shard's nodes go back, and are let serve without the archive. The lower shard's stay up, and keep every route.
#[test]
fn old_copies_that_are_let_serve_publish_no_route_that_deletes_the_latest_replicas() {
    let (mut world, [_, upper]) = two_shards(6, 0);
    let nodes = nodes_of(&world, upper[0]);
    back_up(&mut world);
    pay(&mut world, upper);
    archive(&mut world);

    let cut = nodes.iter().copied().map(Party::Node).collect();
    let outage = world.inject(Fault::Archive { nodes: cut, delay: SECOND, failing: 1.0 }).unwrap();
    exchange_folders_of(&mut world, &nodes, true);
    world.run_for(3 * SECOND).unwrap();
    for &node in &nodes {
        world.ask(0, Ask::TrustWithoutArchive(Party::Node(node).addr(), Prefix::ROOT)).unwrap();
    }
    assert_eq!(balance(&mut world, upper[0]), Some(100));

    // Neither a restart of them all nor a long absence of the leader gets a roster changed, or a handoff begun.
    let stop = |world: &mut World, node| world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
    let stops = Vec::from_iter(nodes.iter().map(|&node| stop(&mut world, node)));
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
    assert_eq!(balance(&mut world, upper[0]), Some(100));
    let leader = nodes.iter().copied().find(|&node| world.replicas(node).iter().any(|it| it.role == Role::Leader));
    let absence = stop(&mut world, leader.unwrap());
    world.run_for(15 * SECOND).unwrap();
    world.heal(absence).unwrap();
    for ask in [Ask::Merge("1".parse().unwrap()), Ask::Split("1".parse().unwrap())] {
        world.ask(0, ask).unwrap();
        world.run_for(10 * SECOND).unwrap();
    }

    exchange_folders_of(&mut world, &nodes, false);
    world.heal(outage).unwrap();
    assert_eq!(balance(&mut world, upper[0]), Some(0));
}

/// The lower shard's nodes go back to copies that lack only a payment of the last moment, and nobody pays there. A node that
/// stayed up still has the last round, for which their new leader stores a mark.
#[test]
#[should_panic(expected = "the latest folders are outdated")]
fn beyond_the_fault_model_copies_that_are_a_moment_old_outdate_the_latest_folders() {
    let (mut world, [[from, to], _]) = two_shards(6, 0);
    let nodes = nodes_of(&world, from);
    let pay_at_once = |world: &mut World| {
        let id = TransferId::new(world.date(), world.calls().len() as u128);
        let call = world.ask(0, Ask::Pay(Transfer { id, from, to, amount: 50.try_into().unwrap() }, Wait::Committed));
        world.run_for(SECOND / 10).unwrap();
        assert!(matches!(world.calls()[call.unwrap()].reply, Some((_, Reply::Paid(Ok(_))))));
    };
    // The first goes into a file at once, and the second waits for the next.
    pay_at_once(&mut world);
    back_up(&mut world);
    pay_at_once(&mut world);

    exchange_folders_of(&mut world, &nodes, true);
    assert_eq!(balance(&mut world, from), Some(50));
    exchange_folders_of(&mut world, &nodes, false);
    assert_eq!(balance(&mut world, from), Some(0), "the latest folders are outdated");
}

/// The idle shard's latest folders have a new account, which makes no record. Its old copies then make one of their own.
#[test]
fn old_copies_that_have_gone_their_own_way_are_outdated_by_an_idle_mark() {
    let (mut world, [lower, upper]) = two_shards(3, 0);
    back_up(&mut world);
    let newcomer =
        (1000..).map(AccountId::from).find(|id| Prefix::of(id.key(), 1) == Prefix::of(lower[0].key(), 1)).unwrap();
    finish(&mut world, Ask::Open(newcomer, "PNY".parse().unwrap()));
    pay(&mut world, upper);
    archive(&mut world);

    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: SECOND, failing: 1.0 }).unwrap();
    exchange_folders(&mut world, true);
    world.run_for(3 * SECOND).unwrap();
    for node in world.nodes().collect::<Vec<_>>() {
        world.ask(0, Ask::TrustWithoutArchive(Party::Node(node).addr(), Prefix::ROOT)).unwrap();
    }
    assert_eq!(balance(&mut world, lower[0]), Some(100));
    pay(&mut world, lower);
    world.heal(outage).unwrap();
    archive(&mut world);
    assert_eq!(balance(&mut world, lower[0]), None, "the old copies go on serving");

    exchange_folders(&mut world, false);
    assert_eq!(balance(&mut world, newcomer), Some(0));
}

/// Bug 502. The old copies have committed an election and a comparison, but they have confirmed nothing.
#[test]
fn the_latest_folders_are_not_contradicted_by_outdated_copies_that_still_run() {
    let (mut world, [lower, _]) = two_shards(3, 0);
    back_up(&mut world);
    pay(&mut world, lower);
    archive(&mut world);
    exchange_folders(&mut world, true);
    assert_eq!(balance(&mut world, lower[0]), None);
    for node in 0..3 {
        exchange_folders_of(&mut world, &[node], true);
        world.run_for(3 * SECOND).unwrap();
    }
    assert_eq!(balance(&mut world, lower[0]), Some(0));
}

/// Bug 503. Both sets of folders have elected a leader in the same term, so their logs seem to match.
#[test]
fn an_old_copy_that_has_answered_reads_is_replaced_when_it_meets_the_latest_folders() {
    assert_diverged_copy_is_replaced(Shape::plain(3).limits);
}

#[test]
fn so_is_one_whose_log_is_all_in_a_snapshot() {
    assert_diverged_copy_is_replaced(Limits { log_bytes: 0, ..Shape::plain(3).limits });
}

/// The latest folders pay, and they and then the old copies answer this many reads. Two nodes get their latest folders back, and
/// the third, whose limits these are, keeps its old copy. Gives how far each set had got, or none if they have led in different terms.
fn meet_diverged_copy(seed: u64, limits: &Limits, reads: [usize; 2]) -> Option<(World, [AccountId; 2], [u64; 2])> {
    let (mut world, [lower, _]) = two_shards(3, seed);
    back_up(&mut world);
    let restart = |world: &mut World, nodes: &[usize]| {
        // Under odd seeds, a witness vouches for the folder that stays.
        let loses_power = |node| nodes.contains(&node) || nodes.is_empty() || seed.is_multiple_of(2);
        let stop = |node| world.inject(Fault::Crash { node, loses_power: loses_power(node), damage: None }).unwrap();
        let stops = [0, 1, 2].map(stop);
        world.exchange_folders(nodes);
        for (node, stop) in stops.into_iter().enumerate() {
            world.set_limits(if node == 2 { limits.clone() } else { Shape::plain(3).limits });
            world.heal(stop).unwrap();
        }
        world.run_for(3 * SECOND).unwrap();
        Vec::from_iter(world.replicas(0).iter().map(|it| it.term))
    };
    let hang = Fault::Archive { nodes: Parties::NODES, delay: 100_000 * SECOND, failing: 1.0 };
    let [latest, old] = [(true, reads[0]), (false, reads[1])].map(|(is_latest, reads)| {
        let terms = restart(&mut world, if is_latest { &[] } else { &[0, 1, 2] });
        let outage = world.inject(hang).unwrap();
        if is_latest {
            pay(&mut world, lower);
        }
        (0..reads).for_each(|_| assert!(balance(&mut world, lower[0]).is_some()));
        let applied = replicas_of(&world, lower[0]).iter().map(|it| it.applied).max().unwrap();
        world.heal(outage).map(|()| (terms, applied)).unwrap()
    });
    (latest.0 == old.0).then(|| {
        restart(&mut world, &[0, 1]);
        (world, lower, [latest.1, old.1])
    })
}

/// Reads make the old copies' log as long as the latest, or longer. Nothing then shows which is the latest, and the shard may
/// stop, as in bug 615. Status must say so, and the third node's latest folder must cure it.
#[test]
fn diverged_logs_of_one_length_pay_nothing_twice_and_the_last_latest_folder_ends_their_stop() {
    let play = |seed, reads| {
        let (mut world, lower, lengths) = meet_diverged_copy(seed, &Shape::plain(3).limits, [1, reads])?;
        let case = format!("with seed {seed} and logs of {lengths:?}");
        let left = balance(&mut world, lower[0]);
        assert!(matches!(left, None | Some(0)), "{case} a read misses a confirmed payment");
        assert!(!is_paid(&mut world, lower), "{case} a balance was spent twice");
        if left.is_none() {
            assert!(replicas_of(&world, lower[0]).iter().any(|it| it.outdated), "{case} status hides the stop");
            exchange_folders_of(&mut world, &[2], true);
        }
        assert_eq!(lower.map(|account| balance(&mut world, account)), [Some(0), Some(100)], "{case}");
        Some(lengths)
    };
    let seeds = crate::fixtures::chosen_seeds().unwrap_or(0..20).into_par_iter();
    let lengths: Vec<_> = seeds.flat_map_iter(|seed| (1..=5).filter_map(move |reads| play(seed, reads))).collect();
    assert!(lengths.iter().any(|[latest, old]| latest == old), "no seed has led to two logs of one length");
}

fn assert_diverged_copy_is_replaced(limits: Limits) {
    let mut has_matched = false;
    for seed in crate::fixtures::chosen_seeds().unwrap_or(0..20) {
        // The reads keep the latest log the longer.
        let Some((mut world, lower, _)) = meet_diverged_copy(seed, &limits, [5, 1]) else { continue };
        has_matched = true;
        assert_eq!(balance(&mut world, lower[0]), Some(0));
        world.run_for(3 * SECOND).unwrap();
        for latest in world.replicas(0) {
            let third = world.replicas(2).into_iter().find(|it| it.group == latest.group).unwrap();
            // If the idle shard's old copy has the longest log, the others refuse it, and status must say so.
            let is_idle = !latest.marker.unwrap().prefix.contains(lower[0].key());
            let is_same = third.commands == latest.commands && third.vouched && !third.outdated;
            assert!(
                is_same || is_idle && third.outdated,
                "with seed {seed} the third replica has skipped a payment: {third:?} {latest:?}"
            );
        }
    }
    assert!(has_matched, "the terms differ under every seed");
}
