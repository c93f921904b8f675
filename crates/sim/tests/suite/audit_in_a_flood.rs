//! The audit shows that money is constant at any time while every shard can be reached (conservation, promise 5).

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Fault, Parties, Party, Shape, World};

use crate::fixtures::chosen_seeds;

const MS: Duration = Duration::from_millis(1);

/// The reserve, and a merchant on the other shard.
struct Stadium {
    world: World,
    from: AccountId,
    to: AccountId,
    merchants_nodes: Vec<usize>,
}

impl Stadium {
    fn new(seed: u64) -> Stadium {
        let shape = Shape {
            clients: 2,
            max_depth: 1,
            network_latency: MS / 5,
            disk_latency: MS / 5,
            event_cost: Duration::from_micros(1),
            ..Shape::plain(6)
        };
        let (mut world, currency) = (World::new(shape, seed, 0).unwrap(), "PNY".parse().unwrap());
        let from = AccountId::reserve(currency);
        let is_elsewhere = |id: &AccountId| Prefix::of(id.key(), 1) != Prefix::of(from.key(), 1);
        let (to, supply) = ((1..).map(AccountId::from).find(is_elsewhere).unwrap(), 1_000_000.try_into().unwrap());
        for ask in [Ask::Issue(currency, supply), Ask::Open(to, currency), Ask::Split(Prefix::ROOT)] {
            world.ask(0, ask).and_then(|_| world.settle()).unwrap();
        }
        let serves_it = |marker: ledger::Marker| marker.prefix.contains(to.key());
        let (&group, _) = world.groups().iter().find(|(_, it)| it.serving.is_some_and(serves_it)).unwrap();
        let merchants_nodes =
            world.nodes().filter(|&node| world.replicas(node).iter().any(|it| it.group == group)).collect();
        Stadium { world, from, to, merchants_nodes }
    }

    /// The reserve pays the merchant so many times in a second.
    fn pay(&mut self, rate: u32) {
        self.pay_every(1000 * MS / rate, rate);
    }

    fn pay_every(&mut self, gap: Duration, times: u32) {
        let Stadium { world, from, to, .. } = self;
        for _ in 0..times {
            let id = TransferId::new(world.date(), world.calls().len() as u128);
            let transfer = Transfer { id, from: *from, to: *to, amount: 1.try_into().unwrap() };
            world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
            world.run_for(gap).unwrap();
        }
    }

    fn reply(&self, call: usize) -> Reply {
        self.world.calls()[call].reply.clone().unwrap().1
    }
}

/// The merchant is paid 20,000 times a second for 5 s, while each write to its shard's disks takes up to so much longer. There is an
/// audit in each second.
fn assert_audited(seed: u64, delay: Duration) {
    let mut stadium = Stadium::new(seed);
    for &node in &stadium.merchants_nodes {
        stadium.world.inject(Fault::SlowDisk { node, delay }).unwrap();
    }
    let audits = [(); 5].map(|()| {
        stadium.pay(20_000);
        stadium.world.ask(1, Ask::Audit).unwrap()
    });
    stadium.world.run_for(3000 * MS).unwrap();
    for reply in audits.map(|audit| stadium.reply(audit)) {
        let Reply::Audited(Ok(totals)) = reply else { panic!("an audit was refused: {reply:?}") };
        assert_eq!(totals[0].excess(), 0);
    }
}

#[test]
#[ignore = "long"]
fn a_flood_stops_no_audit() {
    chosen_seeds().unwrap_or(1..2).for_each(|seed| assert_audited(seed, 400 * MS));
}

/// Every shard can be reached, and the payer's is under its soft limit for receipts, so it goes on taking transfers.
/// But a commit there can take longer than a node waits for another's answer.
#[test]
#[ignore = "long"]
#[should_panic(expected = "an audit was refused")]
fn known_bug_37_nor_does_one_whose_credits_take_two_seconds() {
    [800, 1200, 1600].into_iter().for_each(|sync| assert_audited(1, sync * MS));
}

#[test]
#[ignore = "long"]
fn the_backlog_of_an_outage_is_audited_as_soon_as_the_shard_is_back() {
    let mut stadium = Stadium::new(1);
    stadium.pay(1);
    let pause = |&node| stadium.world.inject(Fault::Pause { node, suspended: false }).unwrap();
    let pauses = Vec::from_iter(stadium.merchants_nodes.iter().map(pause));
    (0..10).for_each(|_| stadium.pay(20_000));
    // Its disks are slow enough that the backlog outlasts every round of an audit.
    for (&node, pause) in stadium.merchants_nodes.iter().zip(pauses) {
        stadium
            .world
            .inject(Fault::SlowDisk { node, delay: 100 * MS })
            .and_then(|_| stadium.world.heal(pause))
            .unwrap();
    }
    stadium.world.run_for(1000 * MS).unwrap();
    let audit = stadium.world.ask(1, Ask::Audit).unwrap();
    stadium.world.run_for(3000 * MS).unwrap();
    let Reply::Audited(Ok(totals)) = stadium.reply(audit) else { panic!("{:?}", stadium.reply(audit)) };
    assert!(totals[0].excess() == 0 && (100_000..200_000).contains(&totals[0].in_flight), "{totals:?}");
}

/// The near node takes dozens of cuts during each of the far one's round trips.
#[test]
fn audits_at_one_node_refuse_none_at_a_distant_one() {
    let mut stadium = Stadium::new(1);
    let leads_nothing = |&node: &usize| stadium.world.replicas(node).iter().all(|it| it.role != wire::Role::Leader);
    let [near, far] = *Vec::from_iter(stadium.world.nodes().filter(leads_nothing)).first_chunk().unwrap();
    stadium.world.inject(Fault::Distant { node: far, delay: 60 * MS }).unwrap();
    stadium.pay_every(10 * MS, 200);
    let ask = |world: &mut World, node| world.ask(1, Ask::AuditAt(Party::Node(node).addr())).unwrap();
    let mut audits = [near, far].map(|node| (node, ask(&mut stadium.world, node), 0));
    for _ in 0..5000 {
        stadium.pay_every(MS, 1);
        for (node, call, count) in &mut audits {
            if let Some((_, reply)) = &stadium.world.calls()[*call].reply {
                let Reply::Audited(Ok(totals)) = reply else { panic!("n{node} refused an audit: {reply:?}") };
                assert_eq!(totals[0].excess(), 0);
                (*call, *count) = (ask(&mut stadium.world, *node), *count + 1);
            }
        }
    }
    let [near, far] = audits.map(|(.., count)| count);
    assert!(far >= 5 && near > 10 * far, "{near} audits ended at the near node, and {far} at the far one");
}

/// The auditor's question is held up on its way to the merchant, and the receipts from after the reserve's cut are not.
#[test]
fn an_audit_adds_up_though_credits_overtake_its_question() {
    let mut stadium = Stadium::new(1);
    stadium.pay(1);
    let to = stadium.merchants_nodes.iter().copied().map(Party::Node).collect();
    let auditors = Vec::from_iter(stadium.world.nodes().filter(|node| !stadium.merchants_nodes.contains(node)));
    // At some of these moments the round that chooses the cut's number is under way, and the cut has not been asked for.
    for (auditor, after) in auditors.into_iter().flat_map(|node| (1..8).map(move |step| (node, MS * step / 4))) {
        let audit = stadium.world.ask(1, Ask::AuditAt(Party::Node(auditor).addr())).unwrap();
        stadium.world.run_for(after).unwrap();
        let stall = stadium.world.inject(Fault::Stall { from: Parties::node(auditor), to }).unwrap();
        stadium.pay_every(2 * MS, 25);
        stadium.world.heal(stall).and_then(|()| stadium.world.settle()).unwrap();
        let Reply::Audited(Ok(totals)) = stadium.reply(audit) else { panic!("n{auditor} refused the audit") };
        assert_eq!(totals[0].excess(), 0);
    }
}
