//! A rehearsal of `scenarios/million-a-second.toml`: a load that doubles every 15 s, on a network where a hop takes
//! milliseconds and a new connection far longer. It takes minutes, and prints every fifth second.
//!
//! `NODES=225 RATE=110 CAPACITY=170 cargo test --release -p sim --test suite rehearsal:: -- --ignored --nocapture`
//!
//! `RATE` is the peak for each node, and `CAPACITY` is each node's `--capacity`.

use std::{collections::BTreeMap, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Capacity, Fault, Shape, World};
use wire::Policy;

const MS: Duration = Duration::from_millis(1);
const CLIENTS: usize = 16;
const ACCOUNTS_PER_NODE: u128 = 64;
const DOUBLING: f64 = 15.0;
const PLATEAU: u32 = 25;

fn setting(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a setting is a whole number"))
}

/// Eight shards, and their funded accounts.
fn night(nodes: usize) -> World {
    let shape = Shape {
        clients: CLIENTS,
        max_depth: 14,
        limits: Limits { capacity: Some(setting("CAPACITY", 170)), ..Limits::default() },
        network_latency: setting("HOP_MS", 9) * MS,
        disk_latency: MS,
        event_cost: Duration::from_micros(1),
        capacity: Capacity { connect_cost: 10 * MS, ..Capacity::default() },
        ..Shape::plain(nodes)
    };
    let (mut world, currency) = (World::new(shape, setting("SEED", 1).into(), 0).unwrap(), "PNY".parse().unwrap());
    world.set_seeds(&[0, 1]);
    world.run_for(35_000 * MS).unwrap();
    let mut ask_all = |asks: Vec<Ask>| {
        asks.into_iter().for_each(|ask| world.ask(0, ask).and_then(|_| world.run_for(MS / 20)).unwrap());
        world.settle().unwrap();
        world.date()
    };
    let accounts = 1..=ACCOUNTS_PER_NODE * nodes as u128;
    ask_all(vec![Ask::Issue(currency, 1_000_000_000_000.try_into().unwrap())]);
    let date = ask_all(accounts.clone().map(|id| Ask::Open(id.into(), currency)).collect());
    let (from, amount) = (AccountId::reserve(currency), 1_000_000.try_into().unwrap());
    let top_up = |to: u128| Transfer { id: TransferId::new(date, to), from, to: to.into(), amount };
    ask_all(accounts.map(|to| Ask::Pay(top_up(to), Wait::Settled)).collect());
    for depth in 0..3 {
        let prefix = |number: u64| Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth);
        ask_all((0..1 << depth).map(|number| Ask::Split(prefix(number))).collect());
    }
    ask_all(vec![Ask::ReplacePolicy(Policy { merge_after: 10_000 * MS, ..Policy::default() })]);
    world
}

/// Pays for a second. Payees follow Zipf's law, roughly.
fn offer(world: &mut World, rate: u32, rng: &mut SmallRng) {
    let accounts = ACCOUNTS_PER_NODE * world.shape().nodes as u128;
    for _ in 0..rate {
        let (from, to) = (rng.random_range(1..=accounts), (accounts as f64).powf(rng.random()) as u128);
        let id = TransferId::new(world.date(), world.calls().len() as _);
        let transfer = Transfer { id, from: from.into(), to: to.into(), amount: 1.try_into().unwrap() };
        if from != to {
            world.ask(rng.random_range(0..CLIENTS), Ask::Pay(transfer, Wait::Committed)).unwrap();
        }
        world.run_for(1_000 * MS / rate).unwrap();
    }
}

/// Prints the calls from `first` on, the connections that were opened meanwhile, and what each node leads.
fn report(world: &World, first: usize, rate: u32) {
    let payments = world.calls()[first..].iter().filter(|call| call.ask.payment().is_some());
    let mut waits = Vec::from_iter(payments.map(|it| it.reply.as_ref().map_or(world.now(), |it| it.0) - it.start));
    waits.sort();
    let [p50, p99, longest] = [50, 99, 100].map(|rank| waits[(waits.len() - 1) * rank / 100].as_millis());

    let (mut led, mut shards) = (vec![0.0; world.shape().nodes], 0);
    for (marker, (_, node)) in world.groups().values().filter_map(|group| group.serving.zip(group.leader)) {
        led[node] += f64::from(rate) / f64::from(1 << marker.prefix.depth());
        shards += 1;
    }
    let mut loads = BTreeMap::<u32, usize>::new();
    led.iter().for_each(|&load| *loads.entry(load as u32).or_default() += 1);
    println!("{rate:6} a second: {p50} / {p99} / {longest} ms; {shards} shards; nodes by load {loads:?}");

    let traffic = || world.nodes().map(|node| world.traffic(node).unwrap());
    let mut cold = BTreeMap::<&str, u64>::new();
    traffic().flatten().for_each(|(kind, sent)| *cold.entry(kind).or_default() += sent.cold_packets);
    cold.retain(|kind, count| *count >= 20 && !matches!(*kind, "request" | "response"));
    let most = |kind| traffic().filter_map(|sent| Some(sent.get(kind)?.peers.len())).max().unwrap_or(0);
    println!("       most peers {}, for Raft {}; new connections {cold:?}", most("all"), most("raft"));
}

#[test]
#[ignore = "it takes minutes"]
fn by_hand_a_steep_climb_with_faults_keeps_every_promise() {
    let nodes = setting("NODES", 225);
    let (mut world, mut rng) = (night(nodes as usize), SmallRng::seed_from_u64(1));
    let (peak, doublings) = (f64::from(nodes * setting("RATE", 110)), (f64::from(nodes) / 4.0).log2());
    let climb = (doublings * DOUBLING) as u32;
    let (mut first, mut fault) = (0, None);
    for second in 0..(climb + PLATEAU + setting("NIGHT", 0)).next_multiple_of(5) {
        if second % 5 == 0 {
            first = world.calls().len();
            world.count_traffic();
        }
        if second % 2 == 0 {
            world.ask(0, Ask::Audit).unwrap();
        }
        if second % 3 == 0 {
            fault.into_iter().for_each(|fault| world.heal(fault).unwrap());
            let node = rng.random_range(0..nodes as usize);
            let kinds =
                [Fault::Pause { node, suspended: false }, Fault::Crash { node, loses_power: false, damage: None }];
            fault = Some(world.inject(kinds[second as usize % 2]).unwrap());
        }
        let away = climb.saturating_sub(second) + 3 * second.saturating_sub(climb + PLATEAU);
        let rate = (peak / (f64::from(away) / DOUBLING).min(doublings).exp2()) as u32;
        offer(&mut world, rate, &mut rng);
        if second % 5 == 4 {
            report(&world, first, rate);
        }
    }
    let audits = || world.calls().iter().filter(|call| matches!(call.ask, Ask::Audit));
    let answered = audits().filter(|call| matches!(call.reply, Some((_, client::Reply::Audited(Ok(_))))));
    println!("{} of {} audits were answered", answered.count(), audits().count());
    world.finish(Vec::new()).unwrap();
}

/// Prints what an average node and the busiest have sent of each kind, if that is much.
fn report_traffic(world: &World) {
    let mut kinds = BTreeMap::<&str, [u64; 4]>::new();
    for (kind, sent) in world.nodes().flat_map(|node| world.traffic(node).unwrap()) {
        let [packets, bytes, peers, most] = kinds.entry(kind).or_default();
        (*packets, *bytes, *most) = (*packets + sent.packets, *bytes + sent.bytes, sent.bytes.max(*most));
        *peers += sent.peers.len() as u64;
    }
    for (kind, [sums @ .., most]) in kinds.into_iter().filter(|(_, counts)| counts[3] > 1_000) {
        let [packets, bytes, peers] = sums.map(|sum| sum / world.shape().nodes as u64);
        println!("{kind}: {packets} packets and {bytes} bytes to {peers} peers; {most} bytes at most");
    }
}

#[test]
#[ignore = "long"]
fn a_large_cluster_serves_audits_and_backs_up_soon_after_a_power_cut() {
    let nodes = setting("NODES", 64);
    let (mut world, mut rng) = (night(nodes as usize), SmallRng::seed_from_u64(1));
    world.ask(0, Ask::ReplacePolicy(Policy { autoscale: false, ..Policy::default() })).unwrap();
    loop {
        let prefixes = world.groups().values().filter_map(|group| Some(group.serving?.prefix));
        let splits = Vec::from_iter(prefixes.filter(|prefix| 2 << prefix.depth() < nodes).map(Ask::Split));
        if splits.is_empty() {
            break;
        }
        splits.into_iter().for_each(|split| _ = world.ask(0, split).unwrap());
        world.settle().unwrap();
    }
    offer(&mut world, 4 * nodes, &mut rng);
    let from = world.now().into();
    let cuts = Vec::from_iter(world.nodes().map(|node| Fault::Crash { node, loses_power: true, damage: None }));
    let cuts = Vec::from_iter(cuts.into_iter().map(|cut| world.inject(cut).unwrap()));
    world.count_traffic();
    for cut in cuts {
        world.heal(cut).unwrap();
        world.run_for(2_000 * MS / nodes).unwrap();
    }
    let outage = check::Outage { prefix: Prefix::ROOT, from, until: world.now().into(), total: true };
    let first = world.calls().len();
    (0..5).for_each(|_| offer(&mut world, 4 * nodes, &mut rng));
    report(&world, first, 4 * nodes);
    report_traffic(&world);

    world.count_traffic();
    let [audit, _] = [Ask::Audit, Ask::Backup("n1".into(), 1)].map(|ask| world.ask(0, ask).unwrap());
    (0..3).for_each(|_| offer(&mut world, 4 * nodes, &mut rng));
    report_traffic(&world);
    assert!(matches!(world.calls()[audit].reply, Some((_, client::Reply::Audited(Ok(_))))));
    assert!(world.take_notes().iter().any(|(_, note)| matches!(note, wire::Note::BackedUp { trouble: None, .. })));
    assert!(
        world.calls()[first..audit]
            .iter()
            .all(|it| it.reply.as_ref().is_some_and(|(end, _)| *end < it.start + 5_000 * MS))
    );
    world.finish(vec![outage]).unwrap();
}
