//! What an operator is told during upkeep, while disks are slow or lost.

use std::time::Duration;

use client::{Ask, Error, Reply};
use sim::{Damage, Fault, FaultId, Parties, Party, Shape, World};
use wire::{Formats, Intent, NodeStatus, Policy, PolicyEdit};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One shard, on three of five nodes.
fn cluster(seed: u64) -> World {
    let mut world = World::new(Shape::plain(5), seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world
}

/// Stops at the very step at which the reply arrives.
fn await_reply(world: &mut World, call: usize, deadline: Duration) -> bool {
    while world.calls()[call].reply.is_none() && world.step(deadline).unwrap() {}
    world.calls()[call].reply.is_some()
}

fn ask(world: &mut World, ask: Ask) -> Reply {
    let call = world.ask(0, ask).unwrap();
    await_reply(world, call, world.now() + 5 * SECOND);
    world.calls()[call].reply.clone().expect("no reply").1
}

fn status(world: &mut World, node: usize) -> NodeStatus {
    match ask(world, Ask::Status(Some(Party::Node(node).addr()))) {
        Reply::Status(Ok(status)) => *status,
        other => panic!("{other:?}"),
    }
}

/// Gives the order to `taker`, which is cut off from the other nodes for the first 300 ms. As soon as the order is
/// confirmed, every node loses power, and the taker loses its disk. The others start again.
fn order_and_lose(world: &mut World, taker: usize, order: Ask) {
    // A client turns first to the node that it heard last.
    status(world, taker);
    let (from, to) = (Parties::node(taker), Parties::NODES);
    let cut_off = world.inject(Fault::Cut { from, to, both_ways: false }).unwrap();
    let (call, start) = (world.ask(0, order).unwrap(), world.now());
    if !await_reply(world, call, start + 300 * MS) {
        world.heal(cut_off).unwrap();
        assert!(await_reply(world, call, start + 5 * SECOND), "no reply");
    }
    assert!(matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(()))))));

    let others = Vec::from_iter(world.nodes().filter(|node| *node != taker));
    world.inject(Fault::Crash { node: taker, loses_power: true, damage: Some(Damage::Wipe) }).unwrap();
    let cut = |&node: &usize| world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    Vec::from_iter(others.iter().map(cut)).into_iter().for_each(|fault| world.heal(fault).unwrap());
    world.run_for(5 * SECOND).unwrap();
}

#[test]
fn a_confirmed_drain_or_release_outlasts_the_disk_of_the_node_that_took_it() {
    for (seed, intent) in (0..8).zip([Intent::Drain, Intent::Released].into_iter().cycle()) {
        let mut world = cluster(seed);
        let taker =
            world.nodes().find(|node| world.replicas(*node).is_empty() == (intent == Intent::Released)).unwrap();
        let addr = Party::Node(taker).addr();
        order_and_lose(&mut world, taker, Ask::Assign(addr.clone(), intent));
        let Reply::NodeRecords(Ok(records)) = ask(&mut world, Ask::NodeRecords) else { panic!("no records") };
        assert_eq!(records.iter().find(|record| record.addr == addr).unwrap().intent, intent, "seed {seed}");
    }
}

#[test]
fn a_drain_is_not_confirmed_until_another_node_has_synced_it() {
    let mut world = cluster(1);
    status(&mut world, 0);
    let faults = Vec::from_iter((1..5).map(|node| world.inject(Fault::HungDisk(node)).unwrap()));
    let (call, start) = (world.ask(0, Ask::Assign(Party::Node(0).addr(), Intent::Drain)).unwrap(), world.now());
    assert!(!await_reply(&mut world, call, start + 300 * MS));
    faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
    await_reply(&mut world, call, start + SECOND);
    assert!(matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(()))))));
}

/// Readiness rests on this. A node with a hung disk still answers heartbeats.
#[test]
fn a_leader_reports_the_voters_whose_syncs_hang() {
    for hangs_leader in [false, true] {
        let mut world = cluster(1);
        let mut voters = Vec::from_iter(world.nodes().filter(|node| !world.replicas(*node).is_empty()));
        voters.sort_by_key(|node| world.replicas(*node)[0].role != wire::Role::Leader);
        let (leader, hung) = (voters[0], if hangs_leader { &voters[..2] } else { &voters[1..] });
        let expected = Vec::from_iter(hung.iter().map(|node| world.replicas(*node)[0].replica));
        assert_eq!(status(&mut world, leader).replicas[0].missing, []);

        let faults = Vec::from_iter(hung.iter().map(|&node| world.inject(Fault::HungDisk(node)).unwrap()));
        world.ask(0, Ask::Issue("USD".parse().unwrap(), 100.try_into().unwrap())).unwrap();
        world.run_for(1200 * MS).unwrap();
        let missing = status(&mut world, leader).replicas.remove(0).missing;
        assert!(missing.len() == 2 && expected.iter().all(|it| missing.contains(it)), "{missing:?} of {expected:?}");

        faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
        world.run_for(200 * MS).unwrap();
        assert!(voters.iter().all(|node| status(&mut world, *node).replicas[0].missing.is_empty()));
    }
}

#[test]
fn a_confirmed_policy_outlasts_the_disk_of_the_node_that_took_it() {
    for taker in 0..5 {
        let mut world = cluster(taker as u64);
        let policy = Policy { split_above: Some(12_345), ..world.shape().policy };
        order_and_lose(&mut world, taker, Ask::ReplacePolicy(policy));
        assert_eq!(status(&mut world, (taker + 1) % 5).policy, policy, "n{taker}");
    }
}

/// Several callers each set a field of their own at about the same time, while the leader is cut off from the other nodes
/// at some moment among them. Whichever leader takes an edit, none may undo another.
#[test]
fn edits_of_the_policy_that_overlap_all_take_effect() {
    let edits = [
        PolicyEdit { min_nodes: Some(3), ..PolicyEdit::default() },
        PolicyEdit { split_above: Some(Some(12_345)), ..PolicyEdit::default() },
        PolicyEdit { merge_below: Some(Some(7)), ..PolicyEdit::default() },
    ];
    for seed in 0..60 {
        let mut world = World::new(Shape { clients: edits.len(), ..Shape::plain(5) }, seed, 0).unwrap();
        world.run_for(3 * SECOND).unwrap();
        let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
        let edit = |client: usize, world: &mut World| {
            world.ask(client, Ask::EditPolicy(Box::new(edits[client]))).unwrap();
        };
        edit(0, &mut world);
        edit(1, &mut world);
        world.run_for(MS / 10 * seed as u32).unwrap();
        let cut = Fault::Cut { from: Parties::node(leader), to: Parties::NODES, both_ways: true };
        let cut = world.inject(cut).unwrap();
        edit(2, &mut world);
        world.run_for(3 * SECOND).and_then(|()| world.heal(cut)).and_then(|()| world.run_for(3 * SECOND)).unwrap();

        assert!(world.calls().iter().all(|call| matches!(call.reply, Some((_, Reply::Done(Ok(())))))), "seed {seed}");
        let wanted = edits.iter().fold(world.shape().policy, |policy, edit| edit.applied_to(policy));
        (0..5).for_each(|node| assert_eq!(status(&mut world, node).policy, wanted, "seed {seed}, n{node}"));
    }
}

/// The taker hears nothing of a drain and its undoing. The voters' answers to its own drain are the first that it hears.
#[test]
fn a_drain_that_a_stale_node_confirms_takes_effect() {
    for seed in 0..8 {
        let mut world = cluster(seed);
        let idle = Vec::from_iter(world.nodes().filter(|node| world.replicas(*node).is_empty()));
        let (stale, target) = (idle[0], Party::Node(idle[1]).addr());
        let voter = world.nodes().find(|node| !idle.contains(node)).unwrap();
        let deaf =
            world.inject(Fault::Cut { from: Parties::NODES, to: Parties::node(stale), both_ways: false }).unwrap();
        // A client turns first to the node that it heard last.
        for intent in [Intent::Drain, Intent::Serve] {
            status(&mut world, voter);
            assert_eq!(ask(&mut world, Ask::Assign(target.clone(), intent)), Reply::Done(Ok(())));
        }
        world.run_for(500 * MS).unwrap();
        status(&mut world, stale);
        world.heal(deaf).unwrap();
        assert_eq!(ask(&mut world, Ask::Assign(target.clone(), Intent::Drain)), Reply::Done(Ok(())));

        world.run_for(3 * SECOND).unwrap();
        let Reply::NodeRecords(Ok(records)) = ask(&mut world, Ask::NodeRecords) else { panic!("no records") };
        assert_eq!(records.iter().find(|record| record.addr == target).unwrap().intent, Intent::Drain, "seed {seed}");
    }
}

/// Four machines can spare one. Two nodes are each asked to drain themselves, while one of them hears nothing for a time.
/// Gives the replies, and the intents that the nodes are left with.
fn drain_two_at_once(seed: u64) -> [(Reply, Intent); 2] {
    let mut world = World::new(Shape { clients: 2, ..Shape::plain(4) }, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let nodes = [seed as usize % 4, (seed as usize + 1) % 4];
    // A client turns first to the node that it heard last.
    for (client, node) in nodes.into_iter().enumerate() {
        world.ask(client, Ask::Status(Some(Party::Node(node).addr()))).and_then(|_| world.run_for(50 * MS)).unwrap();
    }
    let cut = world.inject(Fault::Cut { from: Parties::node(nodes[1]), to: Parties::NODES, both_ways: true }).unwrap();
    let drain = |client: usize| Ask::Assign(Party::Node(nodes[client]).addr(), Intent::Drain);
    let calls = [0, 1].map(|client| world.ask(client, drain(client)).unwrap());
    world.run_for(50 * MS * (seed as u32 / 4 % 3).pow(3)).and_then(|()| world.heal(cut)).unwrap();
    world.run_for(3 * SECOND).unwrap();
    [0, 1].map(|client| (world.calls()[calls[client]].reply.clone().unwrap().1, intent_of(&mut world, nodes[client])))
}

#[test]
fn of_two_drains_that_together_leave_too_few_machines_one_is_refused() {
    for seed in 0..24 {
        let mut ends = drain_two_at_once(seed);
        ends.sort_by_key(|(_, intent)| *intent == Intent::Serve);
        assert!(
            matches!(
                ends,
                [(Reply::Done(Ok(())), Intent::Drain), (Reply::Done(Err(Error::Conflict(_))), Intent::Serve)]
            ),
            "seed {seed}: {ends:?}"
        );
    }
}

/// Two clients read the policy at any two nodes, and write the whole of it back.
#[test]
fn of_two_clients_that_write_the_whole_policy_from_one_reading_one_is_refused() {
    for seed in 0..25 {
        let mut world = World::new(Shape { clients: 2, ..Shape::plain(5) }, seed, 0).unwrap();
        world.run_for(3 * SECOND).unwrap();
        let read = world.shape().policy.as_read();
        let changes = [Policy { min_nodes: 3, ..read }, Policy { split_above: Some(12_345), ..read }];
        let nodes = [seed as usize % 5, seed as usize / 5];
        let read_and_wait = |world: &mut World, client: usize| {
            world.ask(client, Ask::Status(Some(Party::Node(nodes[client]).addr()))).unwrap();
            world.run_for(50 * MS).unwrap();
        };
        (0..2).for_each(|client| read_and_wait(&mut world, client));
        let first = world.ask(0, Ask::ReplacePolicy(changes[0])).unwrap();
        world.run_for(MS * (seed as u32 % 3).pow(8)).unwrap();
        let calls = [first, world.ask(1, Ask::ReplacePolicy(changes[1])).unwrap()];
        world.run_for(SECOND).unwrap();
        let is_done = |world: &World, call: usize| matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(())))));
        let refused = usize::from(is_done(&world, calls[0]));
        let reply = &world.calls()[calls[refused]].reply;
        assert!(matches!(reply, Some((_, Reply::Done(Err(Error::Conflict(_)))))), "seed {seed}: {reply:?}");
        assert!(is_done(&world, calls[1 - refused]), "seed {seed}");
        assert_eq!(status(&mut world, 0).policy, changes[1 - refused], "seed {seed}");

        // It may write as often as it likes, if it reads again each time.
        for wanted in [Policy { min_nodes: 3, ..changes[1] }, read] {
            let policy = Policy { basis: status(&mut world, nodes[refused]).policy.basis, ..wanted };
            let call = world.ask(refused, Ask::ReplacePolicy(policy)).unwrap();
            world.run_for(200 * MS).unwrap();
            assert!(is_done(&world, call), "seed {seed}");
        }
    }
}

/// What a client has edited may be another task's change, so only a write that is based on it may replace it.
#[test]
fn a_write_of_the_whole_policy_replaces_its_clients_own_edit_only_if_it_has_read_that() {
    for node in 0..5 {
        let mut world = cluster(0);
        let read = status(&mut world, node).policy;
        assert_eq!(ask(&mut world, Ask::EditPolicy(Box::new(min_nodes()))), Reply::Done(Ok(())));
        let reply = ask(&mut world, Ask::ReplacePolicy(read));
        assert!(matches!(reply, Reply::Done(Err(Error::Conflict(_)))), "at n{node}: {reply:?}");

        let edited = min_nodes().applied_to(read).as_read();
        let reply = ask(&mut world, Ask::ReplacePolicy(Policy { min_nodes: read.min_nodes, ..edited }));
        assert_eq!(reply, Reply::Done(Ok(())), "at n{node}");
    }
}

/// Two tasks share a client, and read at any two nodes. In most runs the leader fails while they write.
#[test]
fn of_two_writes_of_the_whole_policy_through_one_client_one_is_refused() {
    for seed in 0..54 {
        let (mut world, leader) = if seed % 2 == 0 { trio(seed) } else { trio_before_the_upgrade(seed) };
        let [first, second] = [seed / 2, seed / 6].map(|node| status(&mut world, node as usize % 3).policy);
        let changes = [Policy { min_nodes: 3, ..first }, Policy { split_above: Some(12_345), ..second }];
        let calls = changes.map(|policy| world.ask(0, Ask::ReplacePolicy(policy)).unwrap());
        world.run_for(MS / 6 * seed as u32).unwrap();
        let outage = kill(&mut world, leader, None);
        world.run_for(2 * SECOND).and_then(|()| world.heal(outage)).and_then(|()| world.run_for(3 * SECOND)).unwrap();

        let replies = calls.map(|call| world.calls()[call].reply.clone().expect("no reply").1);
        let done = replies.iter().position(|reply| *reply == Reply::Done(Ok(()))).expect("both were refused");
        assert!(matches!(replies[1 - done], Reply::Done(Err(Error::Conflict(_)))), "seed {seed}: {replies:?}");
        (0..3).for_each(|node| assert_eq!(status(&mut world, node).policy, changes[done], "seed {seed}, n{node}"));
    }
}

fn intent_of(world: &mut World, node: usize) -> Intent {
    let Reply::NodeRecords(Ok(records)) = ask(world, Ask::NodeRecords) else { panic!("no records") };
    records.iter().find(|record| record.addr == Party::Node(node).addr()).unwrap().intent
}

fn assign(world: &mut World, node: usize, intent: Intent) {
    assert_eq!(ask(world, Ask::Assign(Party::Node(node).addr(), intent)), Reply::Done(Ok(())));
}

fn kill(world: &mut World, node: usize, damage: Option<Damage>) -> FaultId {
    world.inject(Fault::Crash { node, loses_power: false, damage }).unwrap()
}

/// The node is off when the order is given. It returns with a new label, and publishes that before it hears of the order.
#[test]
fn a_node_that_returns_changed_does_not_undo_an_order_that_it_never_heard() {
    for (before, after, restarts) in [(Intent::Drain, Intent::Serve, 1), (Intent::Serve, Intent::Drain, 2)] {
        let mut world = cluster(0);
        let node = world.nodes().find(|node| world.replicas(*node).is_empty()).unwrap();
        assign(&mut world, node, before);
        world.run_for(SECOND).unwrap();
        let cut = world.inject(Fault::Cut { from: Parties::node(node), to: Parties::NODES, both_ways: true }).unwrap();
        let mut outage = kill(&mut world, node, None);
        assign(&mut world, node, after);
        for restart in 0..restarts {
            world.relabel(node, 10 + restart);
            world.heal(outage).and_then(|()| world.run_for(SECOND)).unwrap();
            outage = kill(&mut world, node, None);
        }
        world.heal(outage).and_then(|()| world.heal(cut)).and_then(|()| world.run_for(3 * SECOND)).unwrap();
        assert_eq!(intent_of(&mut world, node), after);
    }
}

/// Two voters keep a drain that no other node hears of. One stops, and the other loses its disk. The undoing must then wait
/// for the first, since the third voter and the empty one would both take it for done already.
#[test]
fn a_voter_that_has_lost_its_disk_vouches_for_no_order() {
    let mut world = cluster(0);
    let (voters, idle): (Vec<_>, Vec<_>) = world.nodes().partition(|node| !world.replicas(*node).is_empty());
    let rest = Parties::NODES.without(Parties::node(voters[0])).without(Parties::node(voters[1]));
    let cut = world.inject(Fault::Cut { from: Parties::NODES.without(rest), to: rest, both_ways: true }).unwrap();
    status(&mut world, voters[0]);
    assign(&mut world, idle[0], Intent::Drain);
    let (outage, wipe) = (kill(&mut world, voters[0], None), kill(&mut world, voters[1], Some(Damage::Wipe)));
    world.heal(wipe).and_then(|()| world.heal(cut)).and_then(|()| world.run_for(3 * SECOND)).unwrap();

    let call = world.ask(0, Ask::Assign(Party::Node(idle[0]).addr(), Intent::Serve)).unwrap();
    world.run_for(3 * SECOND).unwrap();
    assert!(!matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(()))))), "the undoing was confirmed");
    world.heal(outage).and_then(|()| world.run_for(10 * SECOND)).unwrap();
    assign(&mut world, idle[0], Intent::Serve);
    world.run_for(SECOND).unwrap();
    assert_eq!(intent_of(&mut world, idle[0]), Intent::Serve);
}

fn min_nodes() -> PolicyEdit {
    PolicyEdit { min_nodes: Some(3), ..PolicyEdit::default() }
}

fn split_above() -> PolicyEdit {
    PolicyEdit { split_above: Some(Some(12_345)), ..PolicyEdit::default() }
}

/// Three nodes and two clients. Gives the leader too.
fn trio(seed: u64) -> (World, usize) {
    let mut world = World::new(Shape { clients: 2, ..Shape::plain(3) }, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    (world, leader)
}

/// The same, founded by the version before. Every node now has this one, but the upgrade has not been ordered.
fn trio_before_the_upgrade(seed: u64) -> (World, usize) {
    let old = Formats { newest: Formats::OF_THIS_BUILD.oldest, ..Formats::OF_THIS_BUILD };
    let mut world = World::of_build(old, Shape { clients: 2, ..Shape::plain(3) }, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    for node in 0..3 {
        world.install(node, Formats::OF_THIS_BUILD);
        let outage = kill(&mut world, node, None);
        world.heal(outage).and_then(|()| world.run_for(SECOND)).unwrap();
    }
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    (world, leader)
}

fn assert_both_edits_took_effect(world: &mut World, seed: u64) {
    world.run_for(5 * SECOND).unwrap();
    assert!(world.calls().iter().all(|call| matches!(call.reply, Some((_, Reply::Done(Ok(())))))), "seed {seed}");
    let wanted = split_above().applied_to(min_nodes().applied_to(world.shape().policy));
    (0..3).for_each(|node| assert_eq!(world.status(node).unwrap().policy, wanted, "seed {seed}, n{node}"));
}

#[test]
fn a_new_leader_that_missed_an_edit_does_not_undo_it() {
    for seed in 0..20 {
        let (mut world, leader) = trio(seed);
        let deaf = Parties::node((leader + 1 + seed as usize % 2) % 3);
        let cut = world.inject(Fault::Cut { from: Parties::NODES, to: deaf, both_ways: false }).unwrap();
        assert_eq!(ask(&mut world, Ask::EditPolicy(Box::new(split_above()))), Reply::Done(Ok(())));
        world.run_for(20 * MS).and_then(|()| world.heal(cut)).unwrap();
        let outage = kill(&mut world, leader, None);
        assert_eq!(ask(&mut world, Ask::EditPolicy(Box::new(min_nodes()))), Reply::Done(Ok(())));
        world.heal(outage).unwrap();
        assert_both_edits_took_effect(&mut world, seed);
    }
}

/// At each moment of an edit, what its leader sends is held up. It arrives at each moment of the successor's edit, or after it.
#[test]
fn the_late_edit_of_a_deposed_leader_neither_undoes_nor_is_undone() {
    for seed in 0..24 * 24 {
        let (mut world, leader) = trio(seed % 20);
        world.ask(0, Ask::EditPolicy(Box::new(split_above()))).unwrap();
        world.run_for(MS / 2 * (seed % 24) as u32).unwrap();
        let old = world.inject(Fault::Stall { from: Parties::node(leader), to: Parties::NODES }).unwrap();
        let mute = Fault::Cut { from: Party::Client(0).into(), to: Parties::NODES, both_ways: false };
        let mute = world.inject(mute).and_then(|mute| world.run_for(SECOND).map(|()| mute)).unwrap();
        world.ask(1, Ask::EditPolicy(Box::new(min_nodes()))).unwrap();
        world.run_for(MS * (seed / 24).pow(2) as u32).unwrap();
        [old, mute].into_iter().for_each(|fault| world.heal(fault).and_then(|()| world.run_for(10 * MS)).unwrap());
        assert_both_edits_took_effect(&mut world, seed);
    }
}

/// The first client gives an order, and so long afterwards these messages begin to be held up. The second client's order is
/// confirmed three seconds later. The first client is not heard from again, but all that was held up then arrives.
fn overtake_an_order(world: &mut World, [first, second]: [Ask; 2], after: Duration, held: Parties) {
    let caller = Parties::from(Party::Client(0));
    // With no time between them, the stall must come first to catch the request.
    let mut first = Some(first);
    if let Some(first) = first.take_if(|_| !after.is_zero()) {
        world.ask(0, first).and_then(|_| world.run_for(after)).unwrap();
    }
    let stall = world.inject(Fault::Stall { from: held, to: Parties::NODES }).unwrap();
    first.into_iter().for_each(|first| _ = world.ask(0, first).unwrap());
    world.run_for(5 * MS).unwrap();
    world.inject(Fault::Cut { from: Parties::NODES, to: caller, both_ways: false }).unwrap();
    if held != caller {
        world.inject(Fault::Cut { from: caller, to: Parties::NODES, both_ways: false }).unwrap();
    }
    world.run_for(3 * SECOND).unwrap();
    let call = world.ask(1, second).and_then(|call| world.run_for(2 * SECOND).map(|()| call)).unwrap();
    assert!(matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(()))))), "{:?}", world.calls()[call]);
    world.heal(stall).and_then(|()| world.run_for(3 * SECOND)).unwrap();
}

/// Gives the one to hold up, which is the first client, the leader or a node that holds nothing, and another such node.
fn cluster_with_one_to_hold_up(seed: u64) -> (World, Parties, usize) {
    let mut world = World::new(Shape { clients: 2, ..Shape::plain(5) }, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    let idle = Vec::from_iter(world.nodes().filter(|node| world.replicas(*node).is_empty()));
    let held = [Party::Client(0), Party::Node(leader), Party::Node(idle[0])][seed as usize % 3];
    (world, held.into(), idle[1])
}

fn intent_told_to_the_second_client(world: &mut World, node: usize) -> Intent {
    let call = world.ask(1, Ask::NodeRecords).and_then(|call| world.run_for(SECOND).map(|()| call)).unwrap();
    let Some((_, Reply::NodeRecords(Ok(records)))) = &world.calls()[call].reply else { panic!("no records") };
    records.iter().find(|record| record.addr == Party::Node(node).addr()).unwrap().intent
}

#[test]
#[ignore = "long"]
fn an_order_about_a_node_that_timed_out_does_not_undo_a_later_one() {
    for seed in 0..96 {
        let (mut world, held, node) = cluster_with_one_to_hold_up(seed);
        let [wanted, late] =
            if seed / 3 % 2 == 0 { [Intent::Drain, Intent::Serve] } else { [Intent::Serve, Intent::Drain] };
        assign(&mut world, node, wanted);
        world.run_for(SECOND).unwrap();
        // A client turns first to the node that it heard last.
        if let Some(asked) = (0..5).find(|&it| Parties::node(it) == held) {
            status(&mut world, asked);
        }
        let orders = [late, wanted].map(|intent| Ask::Assign(Party::Node(node).addr(), intent));
        overtake_an_order(&mut world, orders, MS / 2 * (seed as u32 / 6), held);
        assert_eq!(intent_told_to_the_second_client(&mut world, node), wanted, "seed {seed}");
    }
}

#[test]
fn an_edit_of_the_policy_that_timed_out_does_not_undo_a_later_one() {
    for seed in 0..48 {
        let (mut world, held, node) = cluster_with_one_to_hold_up(seed);
        let edits =
            [2, 3].map(|it| Ask::EditPolicy(Box::new(PolicyEdit { min_nodes: Some(it), ..PolicyEdit::default() })));
        assert_eq!(ask(&mut world, edits[1].clone()), Reply::Done(Ok(())));
        overtake_an_order(&mut world, edits, MS / 2 * (seed as u32 / 3), held);
        assert_eq!(world.status(node).unwrap().policy.min_nodes, 3, "seed {seed}");
    }
}

/// The node agrees to its release while it is cut off, and is drained before the others hear of that.
#[test]
fn a_release_that_timed_out_does_not_undo_a_later_drain() {
    let (mut world, _, node) = cluster_with_one_to_hold_up(0);
    let orders = [Intent::Released, Intent::Drain].map(|intent| Ask::Assign(Party::Node(node).addr(), intent));
    overtake_an_order(&mut world, orders, Duration::ZERO, Parties::node(node));
    let outage = kill(&mut world, node, None);
    world.heal(outage).and_then(|()| world.run_for(3 * SECOND)).unwrap();
    assert_eq!(intent_told_to_the_second_client(&mut world, node), Intent::Drain);
}

/// The request is held up on its way from its client, until the node has been told to serve.
#[test]
fn a_late_request_to_release_a_node_does_not_undo_a_later_order() {
    for after in [Duration::ZERO, MS / 4] {
        let (mut world, _, node) = cluster_with_one_to_hold_up(0);
        let orders = [Intent::Released, Intent::Serve].map(|intent| Ask::Assign(Party::Node(node).addr(), intent));
        overtake_an_order(&mut world, orders, after, Party::Client(0).into());
        assert_eq!(intent_told_to_the_second_client(&mut world, node), Intent::Serve, "after {after:?}");
    }
}

/// A node is drained. The undoing is held up on its way from its client until a second drain has been confirmed.
fn assert_a_late_undoing_is_refused(mut world: World, after: Duration) {
    let node = world.nodes().find(|node| world.replicas(*node).is_empty()).unwrap();
    assign(&mut world, node, Intent::Drain);
    world.run_for(SECOND).unwrap();
    let orders = [Intent::Serve, Intent::Drain].map(|intent| Ask::Assign(Party::Node(node).addr(), intent));
    overtake_an_order(&mut world, orders, after, Party::Client(0).into());
    assert_eq!(intent_told_to_the_second_client(&mut world, node), Intent::Drain, "a confirmed drain was undone");
}

#[test]
fn a_late_undoing_of_a_drain_is_refused_at_each_moment() {
    for step in 0..8 {
        let mut world = World::new(Shape { clients: 2, ..Shape::plain(5) }, 0, 0).unwrap();
        world.run_for(3 * SECOND).unwrap();
        assert_a_late_undoing_is_refused(world, MS / 2 * step);
    }
}

/// The leader is held up at each moment of a drain. Where the others have not heard of that, they confirm a release.
fn assert_a_late_drain_undoes_no_release(cluster: fn() -> World) {
    let mut confirmed = 0;
    for step in 1..16 {
        let mut world = cluster();
        let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
        let node = world.nodes().filter(|node| world.replicas(*node).is_empty()).nth(1).unwrap();
        let (addr, caller) = (Party::Node(node).addr(), Party::Client(0).into());
        world.ask(0, Ask::Assign(addr.clone(), Intent::Drain)).and_then(|_| world.run_for(MS / 2 * step)).unwrap();
        let stall = world.inject(Fault::Stall { from: Parties::node(leader), to: Parties::NODES }).unwrap();
        world.inject(Fault::Cut { from: caller, to: Parties::NODES, both_ways: true }).unwrap();
        world.run_for(3 * SECOND).unwrap();
        let release = world.ask(1, Ask::Assign(addr, Intent::Released)).unwrap();
        world.run_for(2 * SECOND).unwrap();
        if is_confirmed(&world, release) {
            world.heal(stall).and_then(|()| world.run_for(3 * SECOND)).unwrap();
            let intent = intent_told_to_the_second_client(&mut world, node);
            assert_eq!(intent, Intent::Released, "a confirmed release was undone, at step {step}");
            confirmed += 1;
        }
    }
    assert!(confirmed > 0, "no release was confirmed");
}

fn is_confirmed(world: &World, call: usize) -> bool {
    matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(())))))
}

#[test]
fn a_drain_that_timed_out_does_not_undo_a_later_release() {
    assert_a_late_drain_undoes_no_release(|| cluster_with_one_to_hold_up(1).0);
}

/// The only spare is asked to agree to its release before it has heard that a voter is drained.
fn assert_a_release_stalls_no_drain(deaf_for: Duration) {
    let mut world = World::new(Shape::plain(4), 0, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let (voters, idle): (Vec<_>, Vec<_>) = world.nodes().partition(|node| !world.replicas(*node).is_empty());
    let (from, to) = (Parties::NODES, Parties::node(idle[0]));
    let stall = world.inject(Fault::Stall { from, to }).unwrap();
    assign(&mut world, voters[0], Intent::Drain);
    world.ask(0, Ask::Assign(Party::Node(idle[0]).addr(), Intent::Released)).unwrap();
    world.run_for(deaf_for).and_then(|()| world.heal(stall)).and_then(|()| world.run_for(30 * SECOND)).unwrap();
    let last = &world.calls().last().unwrap().reply;
    assert!(world.replicas(voters[0]).is_empty(), "a confirmed drain cannot finish, after a release got {last:?}");
}

#[test]
fn a_release_that_crosses_a_drain_does_not_stall_it() {
    for deaf_for in [50 * MS, 1500 * MS, 20 * SECOND] {
        assert_a_release_stalls_no_drain(deaf_for);
    }
}

/// Gives four nodes with three clients, their leader, and the spare.
fn cluster_with_one_spare(seed: u64) -> (World, usize, usize) {
    with_one_spare(World::new(Shape { clients: 3, ..Shape::plain(4) }, seed, 0).unwrap())
}

fn with_one_spare(mut world: World) -> (World, usize, usize) {
    world.run_for(3 * SECOND).unwrap();
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    let spare = world.nodes().find(|node| world.replicas(*node).is_empty()).unwrap();
    (world, leader, spare)
}

/// At each moment of a release, its caller goes for good, and what the spare or the leader sends or is sent is held up or lost.
/// Meanwhile a second caller gives an order, and a third asks other nodes whether the spare is released. Gives their calls.
fn cross_a_release(world: &mut World, [leader, spare]: [usize; 2], seed: u64, order: Ask) -> [usize; 2] {
    let addr = Party::Node(spare).addr();
    let held = Parties::node(if seed.is_multiple_of(2) { spare } else { leader });
    world.ask(0, Ask::Assign(addr.clone(), Intent::Released)).unwrap();
    world.run_for(MS / 2 * (seed as u32 / 8)).unwrap();
    world.inject(Fault::Cut { from: Party::Client(0).into(), to: Parties::NODES, both_ways: true }).unwrap();
    world.inject(Fault::Cut { from: Party::Client(2).into(), to: Parties::node(spare), both_ways: true }).unwrap();
    let [from, to] = if seed % 4 < 2 { [held, Parties::NODES] } else { [Parties::NODES, held] };
    let fault = if seed % 8 < 4 { Fault::Stall { from, to } } else { Fault::Cut { from, to, both_ways: false } };
    let fault = world.inject(fault).unwrap();
    world.run_for(2 * SECOND).unwrap();
    let calls = [world.ask(1, order).unwrap(), world.ask(2, Ask::ConfirmRelease(addr)).unwrap()];
    world.run_for(2 * SECOND).and_then(|()| world.heal(fault)).and_then(|()| world.run_for(10 * SECOND)).unwrap();
    calls
}

#[test]
#[ignore = "long"]
fn a_release_that_is_held_up_undoes_no_drain_of_the_same_node() {
    let mut drains = 0;
    for seed in 0..96 {
        let (mut world, leader, spare) = cluster_with_one_spare(seed);
        let drain = Ask::Assign(Party::Node(spare).addr(), Intent::Drain);
        let [drain, release] = cross_a_release(&mut world, [leader, spare], seed, drain);
        if is_confirmed(&world, drain) {
            assert!(!is_confirmed(&world, release), "seed {seed}: both were confirmed");
            let outage = kill(&mut world, spare, None);
            world.heal(outage).and_then(|()| world.run_for(2 * SECOND)).unwrap();
            assert_eq!(intent_told_to_the_second_client(&mut world, spare), Intent::Drain, "seed {seed}");
            drains += 1;
        }
    }
    assert!(drains > 0);
}

/// A voter then loses its disk, so the spare is given a replica if it will take one.
#[test]
#[ignore = "long"]
fn a_node_whose_release_timed_out_takes_replicas_again_unless_it_is_released() {
    let mut ends = Vec::new();
    for seed in 0..96 {
        let (mut world, leader, spare) = cluster_with_one_spare(seed);
        let [_, release] = cross_a_release(&mut world, [leader, spare], seed, Ask::NodeRecords);
        let voter = world.nodes().find(|node| !world.replicas(*node).is_empty()).unwrap();
        kill(&mut world, voter, Some(Damage::Wipe));
        world.run_for(15 * SECOND).unwrap();
        let intent = intent_told_to_the_second_client(&mut world, spare);
        assert!(intent == Intent::Released || !is_confirmed(&world, release), "seed {seed}: a release was undone");
        assert_eq!(world.replicas(spare).is_empty(), intent == Intent::Released, "seed {seed}: {intent:?}");
        ends.push(intent);
    }
    assert!(ends.contains(&Intent::Released) && ends.contains(&Intent::Serve), "{ends:?}");
}

#[test]
#[ignore = "long"]
fn a_release_that_is_held_up_stalls_no_drain_that_is_confirmed_meanwhile() {
    let mut drains = 0;
    for seed in 0..96 {
        let (mut world, leader, spare) = cluster_with_one_spare(seed);
        let voter = world.nodes().find(|node| ![leader, spare].contains(node)).unwrap();
        let drain = Ask::Assign(Party::Node(voter).addr(), Intent::Drain);
        let [drain, release] = cross_a_release(&mut world, [leader, spare], seed, drain);
        if is_confirmed(&world, drain) {
            assert!(!is_confirmed(&world, release), "seed {seed}: both were confirmed");
            assert!(world.replicas(voter).is_empty(), "seed {seed}: a confirmed drain cannot finish");
            drains += 1;
        }
    }
    assert!(drains > 0);
}

/// The others hear of the deposed leader's release before the spare can withdraw its offer.
#[test]
fn a_release_that_only_a_deposed_leader_accepted_stalls_no_later_drain() {
    assert_a_deposed_leaders_release_stalls_no_drain(false);
}

#[test]
fn a_deposed_leaders_release_stalls_no_drain_though_it_is_repeated_while_its_node_is_cut_off() {
    assert_a_deposed_leaders_release_stalls_no_drain(true);
}

fn assert_a_deposed_leaders_release_stalls_no_drain(is_repeated: bool) {
    let crossings = count_releases_that_cross_a_drain(is_repeated);
    assert_eq!(crossings, 0, "a leader took up a release that was never committed");
}

fn count_releases_that_cross_a_drain(is_repeated: bool) -> usize {
    let mut crossings = 0;
    for step in 0..32 {
        let (mut world, leader, spare) =
            with_one_spare(World::new(Shape { clients: 3, ..Shape::plain(4) }, 0, 0).unwrap());
        let voter = world.nodes().find(|node| ![leader, spare].contains(node)).unwrap();
        world.ask(0, Ask::Assign(Party::Node(spare).addr(), Intent::Released)).unwrap();
        world.run_for(MS / 4 * step).unwrap();
        world.inject(Fault::Cut { from: Party::Client(0).into(), to: Parties::NODES, both_ways: true }).unwrap();
        let cuts = [leader, spare].map(|node| {
            world.inject(Fault::Cut { from: Parties::node(node), to: Parties::NODES, both_ways: true }).unwrap()
        });
        world.run_for(2 * SECOND).unwrap();
        let drain = world.ask(1, Ask::Assign(Party::Node(voter).addr(), Intent::Drain)).unwrap();
        let [leaders, spares] = cuts;
        let deposed = world.ask(2, Ask::NodeRecordsAt(Party::Node(leader).addr())).unwrap();
        world.run_for(2 * SECOND).and_then(|()| world.heal(leaders)).and_then(|()| world.run_for(2 * SECOND)).unwrap();
        if is_confirmed(&world, drain) {
            let Some((_, Reply::NodeRecords(Ok(records)))) = &world.calls()[deposed].reply else {
                panic!("no records")
            };
            crossings += usize::from(records.iter().any(|record| record.intent == Intent::Released));
            if is_repeated {
                world.ask(1, Ask::ConfirmRelease(Party::Node(spare).addr())).unwrap();
                world.run_for(2 * SECOND).unwrap();
            }
            world.heal(spares).and_then(|()| world.run_for(10 * SECOND)).unwrap();
            assert!(world.replicas(voter).is_empty(), "step {step}: a confirmed drain cannot finish");
        }
    }
    crossings
}

/// The second arrives during the first one's first round, while the version that both name is still the latest.
#[test]
fn of_two_edits_that_name_one_version_only_one_is_carried_out() {
    let (mut world, leader) = trio(1);
    let Reply::Done(Err(Error::OtherVersion(version))) = ask(&mut world, Ask::PolicyVersion) else {
        panic!("the policy's version is unknown")
    };
    status(&mut world, leader);
    let calls = [min_nodes(), split_above()]
        .map(|edit| (edit, world.ask(0, Ask::SetReplicasIf(Box::new(edit), 3, version)).unwrap()));
    world.run_for(5 * SECOND).unwrap();
    let confirmed = calls.into_iter().filter(|&(_, call)| is_confirmed(&world, call));
    let policies = Vec::from_iter(confirmed.map(|(edit, _)| edit.applied_to(world.shape().policy)));
    assert_eq!(policies, [world.status(leader).unwrap().policy]);
}
