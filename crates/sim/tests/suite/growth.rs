//! What a node sends must grow neither with the square of the cluster nor with its past.
//!
//! Each test prints what it measured. To run them at another size:
//! `SHARDS=1024 cargo test --release -p sim --test suite growth:: -- --nocapture`

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Currency, Instruction, Key, Prefix, Terms, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Fault, Parties, Shape, World};
use wire::{Note, Stage};

const MS: Duration = Duration::from_millis(1);
/// At a peak, each shard pays into this many shards, or into all of them if there are fewer.
const MAX_PAYEES: usize = 256;

/// The depth of the shards at the peak.
fn peak_depth() -> u8 {
    std::env::var("SHARDS").map_or(64, |text| text.parse::<u32>().expect("SHARDS is a power of two")).ilog2() as u8
}

fn prefixes(depth: u8) -> impl Iterator<Item = Prefix> {
    (0..1u64 << depth).map(move |number| Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))
}

/// A cluster on links of 1 Gbit/s, with one funded account for each shard of the peak.
struct Cluster {
    world: World,
    accounts: Vec<AccountId>,
}

impl Cluster {
    fn new(nodes: usize) -> Cluster {
        Cluster::with_limits(nodes, Limits::default())
    }

    fn with_limits(nodes: usize, limits: Limits) -> Cluster {
        Cluster::with_latency(nodes, limits, MS / 10)
    }

    fn with_latency(nodes: usize, limits: Limits, network_latency: Duration) -> Cluster {
        let shape = Shape {
            max_depth: peak_depth(),
            limits,
            network_latency,
            event_cost: Duration::from_micros(1),
            capacity: Capacity { link_bandwidth: Some(125_000_000), ..Capacity::default() },
            ..Shape::plain(nodes)
        };
        let under = |prefix: Prefix| (1..).map(AccountId::from).find(|id| prefix.contains(id.key())).unwrap();
        let accounts: Vec<_> = prefixes(peak_depth()).map(under).collect();
        let mut cluster = Cluster { world: World::new(shape, 0, 0).unwrap(), accounts: accounts.clone() };
        let currency: Currency = "PNY".parse().unwrap();
        cluster.run([Ask::Issue(currency, 1_000_000_000.try_into().unwrap())]);
        cluster.run(accounts.iter().map(|&account| Ask::Open(account, currency)));
        accounts.iter().for_each(|&account| cluster.pay(AccountId::reserve(currency), account, 10_000));
        cluster.run([]);
        cluster
    }

    fn run(&mut self, asks: impl IntoIterator<Item = Ask>) {
        asks.into_iter().for_each(|ask| _ = self.world.ask(0, ask).unwrap());
        self.world.settle().unwrap();
    }

    fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) {
        self.pay_and(Wait::Committed, from, to, amount);
    }

    fn pay_and(&mut self, wait: Wait, from: AccountId, to: AccountId, amount: u64) {
        let id = TransferId::new(self.world.date(), self.world.calls().len() as u128);
        self.world.ask(0, Ask::Pay(Transfer { id, from, to, amount: amount.try_into().unwrap() }, wait)).unwrap();
    }

    /// Splits or merges a level at a time, until every shard has this depth.
    fn reshard(&mut self, depth: u8) {
        loop {
            let shards: Vec<_> = self.world.groups().values().filter_map(|group| Some(group.serving?.prefix)).collect();
            let splits = shards.iter().filter(|prefix| prefix.depth() < depth).map(|&prefix| Ask::Split(prefix));
            let deepest = shards.iter().map(|prefix| prefix.depth()).max().filter(|&deepest| deepest > depth);
            let givers = shards.iter().filter(|prefix| Some(prefix.depth()) == deepest && prefix.is_upper());
            let asks: Vec<_> = splits.chain(givers.map(|&prefix| Ask::Merge(prefix))).collect();
            if asks.is_empty() {
                return;
            }
            self.run(asks);
        }
    }

    /// Each account pays one other, a different one in each round.
    fn start_round(&mut self, round: usize) {
        let (accounts, stride) = (self.accounts.clone(), self.accounts.len().div_ceil(MAX_PAYEES));
        for (place, &from) in accounts.iter().enumerate() {
            self.pay(from, accounts[(place + round * stride) % accounts.len()], 1);
        }
    }

    /// Leaves every shard with a cursor for many streams, and neighbouring shards with different ones.
    fn peak(&mut self) {
        self.reshard(peak_depth());
        for round in 1..self.accounts.len().min(MAX_PAYEES) {
            self.start_round(round);
            self.world.run_for(10 * MS).unwrap();
        }
        self.run([]);
    }

    /// A cut of the link between the leaders of two accounts' shards, and of no other.
    fn cut_between(&self, accounts: [AccountId; 2]) -> Fault {
        let [from, to] = accounts.map(|account| {
            let mut groups = self.world.groups().values();
            let owner = groups.find(|group| group.serving.is_some_and(|it| it.prefix.contains(account.key())));
            Parties::node(owner.unwrap().leader.unwrap().1)
        });
        Fault::Cut { from, to, both_ways: true }
    }

    /// The bytes of these kinds that all nodes have sent since `count_traffic`.
    fn bytes(&self, kinds: &[&str]) -> u64 {
        let traffic = self.world.nodes().map(|node| self.world.traffic(node).unwrap());
        traffic.flat_map(|sent| kinds.iter().filter_map(|kind| sent.get(*kind))).map(|sent| sent.bytes).sum()
    }

    /// Whether a handoff has reached this stage since the notes were last taken.
    fn has_reached(&mut self, wanted: Stage) -> bool {
        self.world.take_notes().iter().any(|(_, note)| matches!(note, Note::Handoff { stage, .. } if *stage == wanted))
    }

    /// Splits a shard. Returns how long its upper half was sealed, and the bytes that were sent meanwhile.
    fn seal(&mut self, prefix: &str) -> (Duration, u64) {
        self.world.run_for(1_000 * MS).unwrap();
        self.world.take_notes();
        self.world.count_traffic();
        self.world.ask(0, Ask::Split(prefix.parse().unwrap())).unwrap();
        let deadline = self.world.now() + 10_000 * MS;
        let [sealed, activated] = [Stage::Sealed, Stage::Activated].map(|wanted| {
            while !self.has_reached(wanted) {
                assert!(self.world.step(deadline).unwrap(), "the split never reached {wanted}");
            }
            self.world.now()
        });
        self.run([]);
        (activated - sealed, self.bytes(&["request.sealed_import"]))
    }

    /// The bytes that one audit moves between nodes, and the money that it finds in flight.
    fn audit(&mut self) -> (u64, u64) {
        self.world.count_traffic();
        let call = self.world.ask(0, Ask::Audit).unwrap();
        self.run([]);
        let Some((_, Reply::Audited(Ok(totals)))) = &self.world.calls()[call].reply else { panic!("no audit") };
        assert_eq!(totals[0].excess(), 0);
        let direct = self.bytes(&["request.cut", "response.cut", "request.cursors", "response.cursors"]);
        (direct + self.bytes(&["forward.cut", "forward.cursors"]), totals[0].in_flight)
    }
}

#[test]
fn the_seal_after_a_peak_is_as_short_as_the_first() {
    let mut cluster = Cluster::new(16);
    let first = cluster.seal("");
    cluster.peak();
    cluster.reshard(2);
    let night = cluster.seal("00");
    cluster.reshard(0);
    let next = cluster.seal("");
    println!("first seal: {first:?}; after {} shards: {night:?} among four, {next:?} alone", cluster.accounts.len());
    // One number stays for each stream that there has ever been, and the steps of the few live ones that are silent.
    assert!(night.1.max(next.1) < first.1 + 12 * cluster.accounts.len() as u64);
    assert!(night.0.max(next.0) < first.0 + MS);
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
fn an_audit_moves_bytes_for_each_shard_and_open_receipt_and_not_for_each_pair_of_shards() {
    // With no forwarding, each message is counted once.
    let mut cluster = Cluster::with_limits(16, Limits { direct_nodes: 16, ..Limits::default() });
    cluster.peak();
    let (at_rest, _) = cluster.audit();
    cluster.start_round(1);
    let (under_load, in_flight) = cluster.audit();
    let shards = cluster.accounts.len() as u64;
    println!("an audit of {shards} shards: {at_rest} bytes at rest, {under_load} with {in_flight} receipts in flight");
    assert!(at_rest < 150 * shards && under_load < 300 * shards && in_flight > 0);
}

/// Every hop is counted, with its envelope. So this allows the bytes of the test above three times over.
#[test]
fn a_forwarded_audit_moves_those_bytes_a_few_times() {
    let mut cluster = Cluster::new(16);
    cluster.peak();
    let (at_rest, _) = cluster.audit();
    cluster.start_round(1);
    let (under_load, in_flight) = cluster.audit();
    let shards = cluster.accounts.len() as u64;
    println!("forwarded: {at_rest} bytes at rest, {under_load} with {in_flight} receipts in flight");
    assert!(cluster.bytes(&["forward.cut"]) > 0);
    assert!(at_rest < 3 * 150 * shards && under_load < 3 * 300 * shards && in_flight > 0);
}

#[test]
fn a_change_of_route_costs_a_node_a_few_copies_of_that_route_and_none_of_the_others() {
    let mut cluster = Cluster::new(1 << (peak_depth() - 1));
    cluster.reshard(peak_depth() - 1);
    cluster.world.run_for(3_000 * MS).unwrap();
    cluster.world.count_traffic();
    cluster.world.take_notes();
    for prefix in prefixes(peak_depth() - 1).take(32) {
        cluster.world.ask(0, Ask::Split(prefix)).unwrap();
        cluster.world.run_for(100 * MS).unwrap();
    }
    cluster.world.run_for(3_000 * MS).unwrap();

    let changes_a_route = |(_, note): &&(_, Note)| {
        matches!(note, Note::Leads { .. } | Note::Roster { .. } | Note::Handoff { stage: Stage::Sealed, .. })
    };
    let changes = cluster.world.take_notes().iter().filter(changes_a_route).count() as u64;
    let nodes = cluster.world.nodes().count() as u64;
    let bytes = cluster.bytes(&["gossip"]) / nodes / changes;
    println!("each of {nodes} nodes gossips {bytes} bytes for each of {changes} changes");
    // A route takes about 150 bytes, and is pushed to log n nodes.
    assert!(bytes < 200 * u64::from(nodes.ilog2()));
}

#[test]
#[ignore = "long"]
fn among_256_nodes_a_route_reaches_all_in_about_four_copies_for_each() {
    let mut cluster = Cluster::new(256);
    cluster.reshard(1);
    cluster.world.run_for(5_000 * MS).unwrap();
    let mut gossip_in_a_second = |ask: Option<Ask>| {
        cluster.world.count_traffic();
        ask.into_iter().for_each(|ask| _ = cluster.world.ask(0, ask).unwrap());
        cluster.world.run_for(1_000 * MS).unwrap();
        cluster.world.nodes().map(|node| cluster.world.traffic(node).unwrap()["gossip"].messages).sum::<u64>() / 256
    };
    let (idle, busy) = (gossip_in_a_second(None), gossip_in_a_second(Some(Ask::Merge("1".parse().unwrap()))));
    println!("a node sends {idle} messages at rest, and {busy} with a merge");
    assert!(busy <= idle + 5);
    let first = cluster.world.calls().len();
    cluster.run((0..256).map(|node| Ask::Routes(Some(format!("n{node}").as_str().into()))));
    let knows = |reply: &Reply| matches!(reply, Reply::Routes(Ok(routes)) if routes.len() == 1);
    assert!(cluster.world.calls()[first..].iter().all(|call| knows(&call.reply.as_ref().unwrap().1)));
}

#[test]
fn a_refund_looks_up_its_payment_through_the_overlay() {
    let mut cluster = Cluster::new(16);
    cluster.reshard(4);
    cluster.world.run_for(3_000 * MS).unwrap();
    let first = cluster.world.calls().len();
    cluster.start_round(cluster.accounts.len() / 2);
    cluster.run([]);
    let sales = Vec::from_iter(cluster.world.calls()[first..].iter().map(|call| call.ask.payment().unwrap().0));
    let (first, id) = (cluster.world.calls().len(), TransferId::new(cluster.world.date(), 0));
    cluster.world.count_traffic();
    cluster.run(sales.iter().map(|sale| {
        let terms = Terms { refund_of: Some(sale.id), ..Terms::default() };
        Ask::pay(
            Instruction { transfer: Transfer { id, from: sale.to, to: sale.from, ..*sale }, terms },
            Wait::Committed,
        )
    }));
    assert!(cluster.world.calls()[first..].iter().all(|call| matches!(call.reply, Some((_, Reply::Paid(Ok(_)))))));
    assert_eq!(cluster.bytes(&["request.search"]), 0);
}

#[test]
fn under_load_a_node_replicates_delivers_and_checks_payees_with_a_few_neighbours_at_any_size() {
    let mut cluster = Cluster::new(1 << peak_depth());
    cluster.reshard(peak_depth());
    cluster.world.run_for(3_000 * MS).unwrap();
    cluster.world.count_traffic();
    cluster.peak();

    let kinds = ["raft", "forward", "request.deliver", "request.currencies_of", "response.delivered"];
    let peers = cluster.world.nodes().map(|node| {
        let traffic = cluster.world.traffic(node).unwrap();
        BTreeSet::from_iter(kinds.iter().filter_map(|kind| traffic.get(*kind)).flat_map(|sent| &sent.peers)).len()
    });
    let most = peers.max().unwrap();
    println!("with {} nodes, each has {most} peers at most", cluster.accounts.len());
    assert!(most <= 12);
}

#[test]
#[ignore = "long"]
fn splits_a_failover_and_an_audit_do_not_make_every_leader_connect_to_one_node() {
    let mut cluster = Cluster::new(96);
    cluster.reshard(peak_depth() - 2);
    cluster.world.run_for(3_000 * MS).unwrap();
    cluster.world.count_traffic();
    let mut splits = prefixes(peak_depth() - 2).chain(prefixes(peak_depth() - 1));
    for round in 0..600 {
        cluster.start_round(1 + round % 60);
        match round {
            500 => _ = cluster.world.inject(Fault::Pause { node: 0, suspended: false }).unwrap(),
            590 => _ = cluster.world.ask(0, Ask::Audit).unwrap(),
            _ if round % 10 == 0 => {
                splits.next().into_iter().for_each(|it| _ = cluster.world.ask(0, Ask::Split(it)).unwrap())
            }
            _ => {}
        }
        cluster.world.run_for(5 * MS).unwrap();
    }

    let kinds = ["forward", "request.deliver", "request.currency_of", "request.who_leads", "request.cut"];
    let mut callers = vec![BTreeSet::new(); cluster.world.shape().nodes];
    for node in cluster.world.nodes() {
        let traffic = cluster.world.traffic(node).unwrap();
        let peers = kinds.iter().filter_map(|kind| traffic.get(*kind)).flat_map(|sent| &sent.peers);
        peers.for_each(|&peer| _ = callers[peer].insert(node));
    }
    let most = callers.iter().map(BTreeSet::len).max().unwrap();
    println!("while 16 shards became {}, each node heard from {most} others at most", cluster.world.groups().len());
    assert!(most <= 24);
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
#[ignore = "long"]
fn a_merchant_whom_every_shard_pays_gets_a_few_thousand_deliveries_a_second() {
    // A delivery makes about three.
    assert!((4_000..4 * 4_000).contains(&hops_to_a_merchant(Wait::Settled)));
}

#[test]
#[ignore = "long"]
fn a_merchant_whose_credits_nobody_awaits_gets_about_a_thousand_deliveries_a_second() {
    assert!((1_000..4 * 1_000).contains(&hops_to_a_merchant(Wait::Committed)));
}

fn hops_to_a_merchant(wait: Wait) -> u64 {
    let mut cluster = Cluster::new(64);
    cluster.reshard(peak_depth());
    cluster.world.run_for(3_000 * MS).unwrap();
    cluster.world.count_traffic();
    let accounts = cluster.accounts.clone();
    for _ in 0..250 {
        accounts[1..].iter().for_each(|&payer| cluster.pay_and(wait, payer, accounts[0], 1));
        cluster.world.run_for(4 * MS).unwrap();
    }
    let traffic = cluster.world.nodes().map(|node| cluster.world.traffic(node).unwrap());
    let hops: u64 = traffic.filter_map(|sent| Some(sent.get("forward.deliver")?.messages)).sum();
    println!("the deliveries of {} receipts made {hops} hops", 250 * (accounts.len() - 1));
    cluster.world.finish(Vec::new()).unwrap();
    hops
}

#[test]
#[ignore = "long"]
fn receipts_go_around_a_node_that_stops_forwarding() {
    let mut cluster = Cluster::new(64);
    cluster.peak();
    // The founder leads a shard too. Once that has a new leader, a receipt could wait for it only as a forwarder.
    let fault = cluster.world.inject(Fault::Pause { node: 0, suspended: false }).unwrap();
    let mut slowest = Vec::new();
    for round in 1..60 {
        let (accounts, first) = (cluster.accounts.clone(), cluster.world.calls().len());
        for (place, &from) in accounts.iter().enumerate() {
            cluster.pay_and(Wait::Settled, from, accounts[(place + round) % accounts.len()], 1);
        }
        while cluster.world.open_calls() > 0 {
            cluster.world.run_for(MS).unwrap();
        }
        slowest.extend(cluster.world.calls()[first..].iter().map(|call| call.settled.unwrap() - call.start).max());
    }
    println!("the slowest transfer of each round: {slowest:?}");
    // A retry would take over 100 ms.
    assert!(slowest[10..].iter().all(|&took| took < 100 * MS));
    cluster.world.heal(fault).unwrap();
    cluster.world.finish(Vec::new()).unwrap();
}

/// At first each shard pays only the next, so some of the stopped node's neighbours have had nothing for it to forward.
#[test]
#[ignore = "long"]
fn a_node_that_stops_forwarding_is_known_even_to_neighbours_that_seldom_need_it() {
    let mut cluster = Cluster::new(32);
    cluster.reshard(5);
    let slowest_of = |cluster: &mut Cluster, round: usize| {
        let (accounts, first) = (cluster.accounts.clone(), cluster.world.calls().len());
        for (place, &from) in accounts.iter().enumerate() {
            cluster.pay_and(Wait::Settled, from, accounts[(place + 2 * round) % accounts.len()], 1);
        }
        while cluster.world.open_calls() > 0 {
            cluster.world.run_for(MS).unwrap();
        }
        cluster.world.calls()[first..].iter().map(|call| call.settled.unwrap() - call.start).max().unwrap()
    };
    for node in 0..2 {
        cluster.world.inject(Fault::Pause { node, suspended: false }).unwrap();
        let since = cluster.world.now();
        while cluster.world.now() < since + 1_500 * MS {
            slowest_of(&mut cluster, 1);
        }
        let slowest = Vec::from_iter((2..32).map(|round| slowest_of(&mut cluster, round)));
        assert!(slowest.iter().all(|&took| took < 100 * MS), "with node {node} stopped: {slowest:?}");
        cluster.run([]);
        cluster.world.run_for(1_000 * MS).unwrap();
    }
}

/// Large deliveries go direct. The small ones behind them cross the overlay and are answered, so the leader is never silent.
#[test]
fn a_backlog_of_receipts_goes_around_a_cut_link_that_the_overlay_hides() {
    for payee in [9, 18, 27, 36] {
        let mut cluster = Cluster::new(16);
        cluster.reshard(3);
        cluster.world.run_for(3_000 * MS).unwrap();
        let (from, to) = (cluster.accounts[0], cluster.accounts[payee]);
        let cut = cluster.world.inject(cluster.cut_between([from, to])).unwrap();
        (0..1_000).for_each(|_| cluster.pay(from, to, 1));
        let last = cluster.world.calls().len();
        cluster.pay_and(Wait::Settled, from, to, 1);
        for _ in 0..100 {
            cluster.pay(from, to, 1);
            cluster.world.run_for(10 * MS).unwrap();
        }
        assert!(cluster.world.calls()[last].settled.is_some(), "a second has not been enough for payee {payee}");
        cluster.world.heal(cut).unwrap();
        cluster.world.finish(Vec::new()).unwrap();
    }
}

/// The payer's leader has no link to any node of the payee's shard, and other nodes have.
#[test]
fn a_backlog_of_receipts_goes_around_a_cut_from_a_whole_shard() {
    for payee in [9, 17, 25, 33] {
        let mut cluster = Cluster::new(16);
        cluster.reshard(3);
        cluster.world.run_for(3_000 * MS).unwrap();
        let (from, to) = (cluster.accounts[0], cluster.accounts[payee]);
        let Fault::Cut { from: leader, .. } = cluster.cut_between([from, to]) else { unreachable!() };
        let holds = |it: &wire::ReplicaStatus| it.marker.is_some_and(|marker| marker.prefix.contains(to.key()));
        for node in Vec::from_iter(cluster.world.nodes().filter(|&node| cluster.world.replicas(node).iter().any(holds)))
        {
            cluster.world.inject(Fault::Cut { from: leader, to: Parties::node(node), both_ways: true }).unwrap();
        }
        (0..1_000).for_each(|_| cluster.pay(from, to, 1));
        let last = cluster.world.calls().len();
        cluster.pay_and(Wait::Settled, from, to, 1);
        let has_settled = (0..2_000).any(|_| {
            cluster.pay(from, to, 1);
            cluster.world.run_for(10 * MS).unwrap();
            cluster.world.calls()[last].settled.is_some()
        });
        assert!(has_settled, "20 seconds have not been enough for payee {payee}");
    }
}

/// Parcels go direct. The giver's payee checks cross the overlay and are answered, so the receiver is never silent.
#[test]
fn a_merge_goes_around_a_cut_link_that_the_overlay_hides() {
    for giver in [8, 24, 40, 56] {
        let mut cluster = Cluster::new(16);
        cluster.reshard(3);
        cluster.world.run_for(3_000 * MS).unwrap();
        let (from, to) = (cluster.accounts[giver], cluster.accounts[giver - 8]);
        let cut = cluster.cut_between([from, to]);
        cluster.world.take_notes();
        cluster.world.ask(0, Ask::Merge(Prefix::of(from.key(), 3))).unwrap();
        let deadline = cluster.world.now() + 1_000 * MS;
        while !cluster.has_reached(Stage::Copying) {
            assert!(cluster.world.step(deadline).unwrap(), "the merge never began");
        }
        let cut = cluster.world.inject(cut).unwrap();
        let unknown = (1_000_000..).map(AccountId::from).filter(|id| Prefix::of(to.key(), 3).contains(id.key()));
        for payee in unknown.take(100) {
            cluster.pay(from, payee, 1);
            cluster.world.run_for(10 * MS).unwrap();
        }
        assert!(cluster.has_reached(Stage::Released), "a second has not been enough for giver {giver}");
        cluster.world.heal(cut).unwrap();
        cluster.world.finish(Vec::new()).unwrap();
    }
}

#[test]
#[ignore = "long"]
fn an_audit_is_answered_though_some_range_is_always_sealed() {
    let mut cluster = Cluster::with_latency(64, Limits::default(), 5 * MS);
    cluster.reshard(peak_depth() - 1);
    cluster.world.run_for(3_000 * MS).unwrap();
    let mut audits = Vec::new();
    for (round, prefix) in Vec::from_iter(prefixes(peak_depth() - 1)).into_iter().cycle().take(1_000).enumerate() {
        let is_whole = cluster.world.groups().values().any(|group| group.serving.is_some_and(|it| it.prefix == prefix));
        let change = if is_whole { Ask::Split(prefix) } else { Ask::Merge(prefix.halves().unwrap()[1]) };
        cluster.world.ask(0, change).unwrap();
        if round % 10 == 0 {
            cluster.start_round(1 + round % 60);
        }
        audits.extend((round % 450 == 90).then(|| cluster.world.ask(0, Ask::Audit).unwrap()));
        cluster.world.run_for(10 * MS).unwrap();
    }
    cluster.run([]);
    for call in audits.into_iter().map(|call| &cluster.world.calls()[call]) {
        let Some((end, Reply::Audited(Ok(_)))) = call.reply else { panic!("no audit: {call:?}") };
        println!("an audit took {:?}", end - call.start);
        assert!(end - call.start < 1_000 * MS);
    }
    cluster.world.finish(Vec::new()).unwrap();
}

/// No later delivery shows the gap, and no caller reminds the sender.
#[test]
fn a_lone_letter_that_is_lost_is_followed_by_a_call() {
    let mut cluster = Cluster::new(32);
    cluster.reshard(3);
    cluster.world.run_for(3_000 * MS).unwrap();
    let (from, to) = (cluster.accounts[0], cluster.accounts[40]);
    cluster.pay(from, to, 1);
    cluster.world.run_for(3_000 * MS).unwrap();
    let owner = cluster.world.groups().values().find(|it| it.serving.is_some_and(|it| it.prefix.contains(to.key())));
    let node = owner.unwrap().leader.unwrap().1;
    let crash = cluster.world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
    cluster.pay(from, to, 1);
    cluster.world.run_for(2_000 * MS).unwrap();
    let read = cluster.world.ask(0, Ask::Read(to)).unwrap();
    cluster.world.run_for(500 * MS).unwrap();
    let reply = &cluster.world.calls()[read].reply;
    assert!(matches!(reply, Some((_, Reply::Read(Ok(Some(account))))) if account.balance == 10_002), "{reply:?}");
    cluster.world.heal(crash).unwrap();
    cluster.world.finish(Vec::new()).unwrap();
}
