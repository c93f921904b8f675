//! What a node does for a payment must not grow with the cluster, and a large merchant must keep nobody else waiting.
//!
//! Each test prints what it measured. To count a node's work at another size or load:
//! `NODES=128 SHARDS=128 RATE=2500 cargo test --release -p sim --test suite among_many -- --nocapture`

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Currency, Hold, Key, Prefix, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Capacity, Sent, Shape, World};

const MS: Duration = Duration::from_millis(1);
const MICROSECOND: Duration = Duration::from_micros(1);
/// For each node.
const PAYERS: usize = 16;
const MERCHANTS: usize = 16;
/// One transfer in this many goes to an account that has never been paid, and waits to settle.
const FRIEND_EVERY: usize = 10;
/// What a packet takes besides its messages: its own fields, and the headers of TCP and IP.
const HEADER_BYTES: u64 = 100;

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect("a setting is a number"))
}

/// Small machines, on which a commit takes about 4 ms.
pub fn small_machines(nodes: usize, shards: usize) -> Shape {
    Shape {
        max_depth: shards.ilog2() as u8,
        network_latency: MS / 2,
        disk_latency: MS,
        event_cost: 20 * MICROSECOND,
        capacity: Capacity { packet_cost: 40 * MICROSECOND, ..Capacity::default() },
        ..Shape::plain(nodes)
    }
}

/// It has as many shards as its shape allows.
pub struct Cluster {
    pub world: World,
    pub rng: SmallRng,
    pub payers: Vec<AccountId>,
    merchants: Vec<AccountId>,
    pub friends: Vec<AccountId>,
    /// So many clients take turns to pay.
    pub callers: usize,
}

impl Cluster {
    pub fn new(shape: Shape, friends: usize) -> Cluster {
        Cluster::with_merchants(shape, MERCHANTS, friends)
    }

    /// It has so many `merchants` for each node.
    fn with_merchants(shape: Shape, merchants: usize, friends: usize) -> Cluster {
        let (nodes, depth) = (shape.nodes, shape.max_depth);
        let mut ids = (1..).map(AccountId::from);
        let [payers, merchants, friends] =
            [PAYERS * nodes, merchants * nodes, friends].map(|count| Vec::from_iter(ids.by_ref().take(count)));
        let accounts = [&payers[..], &merchants, &friends].concat();
        let (world, rng) = (World::new(shape, 0, 0).unwrap(), SmallRng::seed_from_u64(0));
        let mut cluster = Cluster { world, rng, payers, merchants, friends, callers: 1 };

        let currency: Currency = "PNY".parse().unwrap();
        cluster.run([Ask::Issue(currency, 1_000_000_000_000.try_into().unwrap())]);
        accounts.chunks(1_000).for_each(|some| cluster.run(some.iter().map(|&id| Ask::Open(id, currency))));
        for payer in cluster.payers.clone() {
            cluster.pay(AccountId::reserve(currency), payer, 1_000_000, Wait::Committed);
        }
        cluster.run([]);
        loop {
            let prefixes = cluster.world.groups().values().filter_map(|group| Some(group.serving?.prefix));
            let splits = Vec::from_iter(prefixes.filter(|prefix| prefix.depth() < depth).map(Ask::Split));
            if splits.is_empty() {
                break;
            }
            cluster.run(splits);
        }
        cluster.world.run_for(5_000 * MS).unwrap();
        cluster
    }

    pub fn run(&mut self, asks: impl IntoIterator<Item = Ask>) {
        asks.into_iter().for_each(|ask| _ = self.world.ask(0, ask).unwrap());
        self.world.settle().unwrap();
    }

    pub fn pay(&mut self, from: AccountId, to: AccountId, amount: u64, wait: Wait) {
        let id = TransferId::new(self.world.date(), self.world.calls().len() as u128);
        let client = self.world.calls().len() % self.callers;
        self.world.ask(client, Ask::Pay(Transfer { id, from, to, amount: amount.try_into().unwrap() }, wait)).unwrap();
    }

    fn hold(&mut self, account: AccountId) {
        let id = TransferId::new(self.world.date(), self.world.calls().len() as u128);
        let hold = Hold { id, account, amount: 1.try_into().unwrap(), expires_in: 5.try_into().unwrap() };
        self.world.ask(0, Ask::Hold(hold)).unwrap();
    }

    /// Their shares follow Zipf's law, with an exponent of 0.9. The largest of 32,000 gets a twentieth of the payments.
    fn merchant(&mut self) -> AccountId {
        let rank =
            self.rng.random_range(0.5f64.powf(0.1)..(500.0 * self.world.shape().nodes as f64).powf(0.1)).powi(10);
        self.merchants[rank.round() as usize % self.merchants.len()]
    }

    /// Makes this many transfers, at this rate a second.
    pub fn load(&mut self, transfers: usize, rate: usize) {
        for number in 0..transfers {
            let payer = self.payers[self.rng.random_range(0..self.payers.len())];
            let (payee, wait) = match number % FRIEND_EVERY {
                0 => (self.friends.pop().unwrap(), Wait::Settled),
                _ => (self.merchant(), Wait::Committed),
            };
            self.pay(payer, payee, 1, wait);
            self.world.run_for(Duration::from_secs(1) / rate as u32).unwrap();
        }
    }

    /// What an average node has done of one kind since `count_traffic`.
    pub fn mean(&self, kind: &str, of: fn(&Sent) -> u64) -> u64 {
        let counts = self.world.nodes().filter_map(|node| self.world.traffic(node)?.get(kind));
        counts.map(of).sum::<u64>() / self.world.shape().nodes as u64
    }

    /// The median and the p99 of the transfers from `first` on that waited for this.
    fn latency(&self, first: usize, wait: Wait) -> [Duration; 2] {
        let calls = self.world.calls()[first..].iter().filter(|call| matches!(call.ask, Ask::Pay(_, it) if it == wait));
        let mut times =
            Vec::from_iter(calls.map(|call| call.settled.unwrap_or(call.reply.as_ref().unwrap().0) - call.start));
        times.sort();
        [times[times.len() / 2], times[times.len() * 99 / 100]]
    }
}

/// An average node's turns, writes to the log and packets in a second, at a level load.
fn work(nodes: usize, shards: usize) -> [u64; 3] {
    let (rate, parts_of_a_second) = (nodes * setting("RATE", 1_000), 4);
    let transfers = rate / parts_of_a_second;
    let mut cluster = Cluster::new(small_machines(nodes, shards), 2 * transfers.div_ceil(FRIEND_EVERY));
    cluster.load(transfers, rate);
    let first = cluster.world.calls().len();
    cluster.world.count_traffic();
    cluster.load(transfers, rate);
    let each_second = |kind, of| cluster.mean(kind, of) * parts_of_a_second as u64;
    let [turns, writes, envelopes] = ["turn", "log", "forward"].map(|kind| each_second(kind, |it| it.messages));
    let (packets, bytes) = (each_second("all", |it| it.packets), each_second("all", |it| it.bytes));
    cluster.run([]);
    let [commit, settle] = [Wait::Committed, Wait::Settled].map(|wait| cluster.latency(first, wait));
    println!(
        "{nodes} nodes, each in a second: {turns} turns, {writes} writes, {packets} packets, {envelopes} envelopes, \
         {bytes} bytes; p50 and p99 of {commit:.1?} to commit and {settle:.1?} to settle"
    );
    [turns, writes, packets]
}

#[test]
#[ignore = "long"]
fn a_node_among_many_wakes_writes_and_sends_about_as_often_as_one_among_eight() {
    let nodes = setting("NODES", 32);
    let (small, large) = (work(8, 8), work(nodes, setting("SHARDS", nodes)));
    assert!(small.iter().zip(large).all(|(small, large)| large < small + small / 8));
}

#[test]
#[ignore = "long"]
fn a_shard_that_is_owed_more_credits_than_it_can_apply_keeps_no_payer_waiting() {
    let mut shape = small_machines(16, 16);
    shape.capacity.record_cost = 100 * MICROSECOND;
    shape.limits = Limits { batch_commands: 256, delivery_receipts: 256, ..shape.limits };
    let mut cluster = Cluster::new(shape, 0);
    let (first, transfers) = (cluster.world.calls().len(), 48_000);
    cluster.world.count_traffic();
    for payer in cluster.payers.clone().into_iter().cycle().take(transfers) {
        cluster.pay(payer, cluster.merchants[0], 1, Wait::Committed);
        cluster.world.run_for(MS / 16).unwrap();
    }
    cluster.run([]);
    let [_, p99] = cluster.latency(first, Wait::Committed);
    let bytes = cluster.mean("forward.deliver", |it| it.bytes) + cluster.mean("request.deliver", |it| it.bytes);
    let bytes = bytes * 16 / transfers as u64;
    println!("a payer's p99 is {p99:?}, and deliveries move {bytes} bytes for each receipt");
    // A sixteenth of the payers are on the merchant's shard. A receipt that is sent once moves about 50 bytes.
    assert!(p99 < 300 * MS && bytes < 100);
    cluster.world.finish(Vec::new()).unwrap();
}

#[test]
#[ignore = "long"]
fn a_transfer_does_not_wait_to_settle_behind_the_receipts_of_a_large_merchant() {
    let mut cluster = Cluster::new(small_machines(16, 256), 4_096);
    let (merchant, shard) = (cluster.merchants[0], Prefix::of(cluster.merchants[0].key(), 8));
    let neighbours = Vec::from_iter(cluster.friends.iter().copied().filter(|friend| shard.contains(friend.key())));
    let mut first = 0;
    for (number, payer) in cluster.payers.clone().into_iter().take(16).cycle().take(2_000).enumerate() {
        match number {
            1_000 => first = cluster.world.calls().len(),
            _ if number % 17 == 0 => cluster.pay(payer, neighbours[number % neighbours.len()], 1, Wait::Settled),
            _ => cluster.pay(payer, merchant, 1, Wait::Committed),
        }
        cluster.world.run_for(MS).unwrap();
    }
    cluster.run([]);
    let [_, p99] = cluster.latency(first, Wait::Settled);
    println!("the slowest took {p99:?} to settle");
    // The merchant's deliveries are 64 ms apart.
    assert!(p99 < 40 * MS);
}

#[test]
fn a_delivery_gets_an_entry_of_its_own_only_if_a_caller_waits_for_it() {
    let mut cluster = Cluster::new(small_machines(8, 8), 0);
    let (payer, shard) = (cluster.payers[0], Prefix::of(cluster.payers[0].key(), 3));
    let merchant = *cluster.merchants.iter().find(|merchant| !shard.contains(merchant.key())).unwrap();
    let [alone, awaited] = [Wait::Committed, Wait::Settled].map(|wait| {
        let first = cluster.world.calls().len();
        cluster.world.count_traffic();
        for _ in 0..200 {
            cluster.pay(payer, merchant, 1, wait);
            cluster.world.run_for(6 * MS).unwrap();
        }
        cluster.run([]);
        (cluster.mean("raft.entries", |it| it.messages), cluster.latency(first, wait)[1])
    });
    println!("appends and p99: {alone:?} if nobody waits, and {awaited:?} if everybody does");
    assert!(alone.0 < awaited.0 - awaited.0 / 8 && awaited.1 < alone.1 + 10 * MS);
}

/// An average node's turns, packets and bytes in a second, when it is paid 20 times and opens two holds.
fn quiet_work(nodes: usize) -> [u64; 3] {
    const SECONDS: usize = 3;
    const WARM_UP: usize = 500;
    let tenths = 2 * nodes * SECONDS;
    let mut cluster = Cluster::new(small_machines(nodes, nodes), tenths + WARM_UP * nodes / FRIEND_EVERY);
    // A node learns of a shard's merchants when it first asks that shard about a payee.
    cluster.load(WARM_UP * nodes, 2_000 * nodes);
    cluster.run([]);
    // Leads go on being balanced for a while after hundreds of splits.
    while cluster.world.take_notes().iter().any(|(_, note)| matches!(note, wire::Note::Leads { .. })) {
        assert!(cluster.world.now() < 60_000 * MS, "the leads never come to rest");
        cluster.world.run_for(3_000 * MS).unwrap();
    }
    let first = cluster.world.calls().len();
    cluster.world.count_traffic();
    for tenth in 0..tenths {
        cluster.load(FRIEND_EVERY, 20 * nodes);
        cluster.hold(cluster.payers[tenth % cluster.payers.len()]);
    }
    let each_second = |kind: &str, of| cluster.mean(kind, of) / SECONDS as u64;
    for kind in BTreeSet::from_iter(cluster.world.nodes().flat_map(|node| cluster.world.traffic(node).unwrap().keys()))
    {
        let counts: [fn(&Sent) -> u64; 3] = [|it| it.messages, |it| it.packets, |it| it.bytes];
        println!("{nodes} nodes: messages, packets and bytes of {kind}: {:?}", counts.map(|of| each_second(kind, of)));
    }
    let packets = each_second("all", |it| it.packets);
    let work =
        [each_second("turn", |it| it.messages), packets, each_second("all", |it| it.bytes) + HEADER_BYTES * packets];
    cluster.run([]);
    let [commit, settle] = [Wait::Committed, Wait::Settled].map(|wait| cluster.latency(first, wait));
    println!("{nodes} nodes: {work:?}; p50 and p99 of {commit:.1?} to commit and {settle:.1?} to settle");
    work
}

/// Among 32 nodes a hold waits for a look at the fence, which spares it the second entry that it has among 256. So only the bytes
/// miss the limit, and they may not pass what it was with that entry.
#[test]
#[ignore = "long"]
#[should_panic(expected = "too many bytes")]
fn known_bug_1734_a_quiet_node_among_256_sends_at_most_a_quarter_more_than_one_among_32() {
    let (small, large) = (quiet_work(32), quiet_work(setting("NODES", 256)));
    assert!(large[2] <= 70_145, "the large cluster has become dearer: {large:?}");
    for ((what, small), large) in ["turns", "packets", "bytes"].into_iter().zip(small).zip(large) {
        assert!(large <= small + small / 4, "too many {what}: {large} against {small}");
    }
}

/// A few application servers pay a cluster that has yet to learn its merchants. Gives an average node's frames of answers, its
/// packets to other nodes and its envelopes, for each hundred payments.
fn gathered_work(nodes: usize) -> [u64; 3] {
    let (rate, callers) = (setting("RATE", 6_000), setting("CALLERS", 13));
    let transfers = nodes * rate * setting("MILLIS", 400) / 1_000;
    let mut shape = Shape { clients: callers, network_latency: MS, ..small_machines(nodes, nodes) };
    (shape.event_cost, shape.capacity.frame_cost) = (5 * MICROSECOND, 40 * MICROSECOND);
    let mut cluster = Cluster::with_merchants(shape, 100, 2 * transfers.div_ceil(FRIEND_EVERY));
    (0..callers).for_each(|client| _ = cluster.world.ask(client, Ask::Routes(None)).unwrap());
    cluster.run([]);
    (cluster.callers, cluster.world.clients_linger) = (callers, true);
    cluster.load(transfers, nodes * rate);
    let first = cluster.world.calls().len();
    cluster.world.count_traffic();
    cluster.load(transfers, nodes * rate);
    let share = |kind: &str, of| cluster.mean(kind, of) * 100 * nodes as u64 / transfers as u64;
    for kind in cluster.world.traffic(0).unwrap().keys() {
        let counts: [fn(&Sent) -> u64; 3] = [|it| it.messages, |it| it.packets, |it| it.bytes];
        println!("{nodes} nodes: messages, packets and bytes of {kind}: {:?}", counts.map(|of| share(kind, of)));
    }
    let work = [share("answer", |it| it.packets), share("all", |it| it.packets), share("forward", |it| it.messages)];
    cluster.run([]);
    let [commit, settle] = [Wait::Committed, Wait::Settled].map(|wait| cluster.latency(first, wait));
    println!("{nodes} nodes: {work:?}; p50 and p99 of {commit:.1?} to commit and {settle:.1?} to settle");
    work
}

#[test]
#[ignore = "long"]
fn the_payments_of_busy_callers_share_frames_and_letters_among_many_nodes() {
    let [frames, packets, envelopes] = gathered_work(setting("NODES", 32));
    assert!(
        frames < 46 && packets < 44 && envelopes < 220,
        "{frames} frames, {packets} packets, {envelopes} envelopes"
    );
}

#[test]
fn a_new_shard_on_idle_nodes_knows_the_merchants_that_its_giver_knew() {
    let mut cluster = Cluster::new(small_machines(56, 16), 0);
    let upper = Prefix::of(Key(u64::MAX), 4);
    cluster.run([Ask::Merge(upper)]);
    cluster.world.run_for(5_000 * MS).unwrap();
    let payer = *cluster.payers.iter().find(|payer| upper.contains(payer.key())).unwrap();
    let merchants = Vec::from_iter(cluster.merchants.iter().copied().filter(|it| it.key() < Key(7 << 61)).take(100));
    let checks = |cluster: &mut Cluster| {
        cluster.world.count_traffic();
        merchants.iter().for_each(|&merchant| cluster.pay(payer, merchant, 1, Wait::Committed));
        cluster.run([]);
        cluster.world.nodes().any(|node| cluster.world.traffic(node).unwrap().contains_key("forward.currencies_of"))
    };
    assert!(checks(&mut cluster) && !checks(&mut cluster));
    cluster.run([Ask::Split(Prefix::of(payer.key(), 3))]);
    cluster.world.run_for(500 * MS).unwrap();
    assert!(!checks(&mut cluster));
}

#[test]
fn a_payee_check_waits_for_no_whole_round_in_a_busy_cluster_that_does_not_forward() {
    let mut cluster = Cluster::new(small_machines(12, 16), 4_000);
    let first = cluster.world.calls().len();
    for (payer, payee) in cluster.payers.clone().into_iter().cycle().zip(cluster.friends.clone()) {
        cluster.pay(payer, payee, 1, Wait::Committed);
        cluster.world.run_for(25 * MICROSECOND).unwrap();
    }
    cluster.run([]);
    let [median, p99] = cluster.latency(first, Wait::Committed);
    println!("with a check, the median commit takes {median:?}, and the p99 is {p99:?}");
    assert!(p99 < 14 * MS);
}

/// Busy enough, and for long enough, that each leader has a shortcut to every other.
fn with_shortcuts(nodes: usize, friends: usize) -> Cluster {
    let (rate, seconds) = (40 * nodes, 3 + nodes / 12);
    let mut cluster = Cluster::new(small_machines(nodes, nodes), friends + rate * seconds);
    for _ in 0..rate * seconds {
        let (payer, friend) =
            (cluster.payers[cluster.rng.random_range(0..PAYERS * nodes)], cluster.friends.pop().unwrap());
        cluster.pay(payer, friend, 1, Wait::Committed);
        cluster.world.run_for(Duration::from_secs(1) / rate as u32).unwrap();
    }
    cluster.run([]);
    cluster
}

#[test]
#[ignore = "long"]
fn a_payment_to_a_stranger_commits_nearly_as_soon_as_one_to_a_merchant() {
    let nodes = setting("NODES", 64);
    let (rate, transfers) = (nodes * setting("RATE", 2_500), nodes * 500);
    let mut cluster = with_shortcuts(nodes, 2 * transfers / FRIEND_EVERY);
    cluster.load(transfers, rate);
    let first = cluster.world.calls().len();
    cluster.world.count_traffic();
    cluster.load(transfers, rate);
    let [packets, envelopes] = [cluster.mean("all", |it| it.packets), cluster.mean("forward", |it| it.messages)];
    cluster.run([]);
    let calls = &cluster.world.calls()[first..];
    let [merchants, strangers, all] = [Some(Wait::Committed), Some(Wait::Settled), None].map(|wait| {
        let calls =
            calls.iter().filter(|call| matches!(call.ask, Ask::Pay(_, it) if wait.is_none_or(|wait| it == wait)));
        let mut times = Vec::from_iter(calls.map(|call| call.reply.as_ref().unwrap().0 - call.start));
        times.sort();
        [times[times.len() / 2], times[times.len() * 99 / 100]]
    });
    let settle = cluster.latency(first, Wait::Settled);
    println!(
        "p50 and p99 of commits to merchants {merchants:.1?}, to strangers {strangers:.1?}, and of all {all:.1?}; {settle:.1?} to \
         settle; {packets} packets and {envelopes} envelopes for 500 payments"
    );
    assert!(strangers[0] < merchants[0] + 4 * MS && all[1] < merchants[1] + 4 * MS);
}

#[test]
fn checks_go_round_a_shortcut_that_is_cut_one_way_and_no_stranger_is_taken_on_trust() {
    for is_answer_lost in [false, true] {
        let mut cluster = with_shortcuts(24, 2_000);
        let leader_of = |cluster: &Cluster, account: AccountId| {
            let serves = |group: &&sim::Group| group.serving.is_some_and(|it| it.prefix.contains(account.key()));
            cluster.world.groups().values().find(serves).unwrap().leader.unwrap().1
        };
        let payer = cluster.payers[0];
        let asker = leader_of(&cluster, payer);
        cluster.world.count_traffic();
        cluster.friends.split_off(1_900).into_iter().for_each(|friend| cluster.pay(payer, friend, 1, Wait::Committed));
        cluster.run([]);
        let owner = *cluster.world.traffic(asker).unwrap()["request.currencies_of"].peers.first().unwrap();
        let [from, to] = if is_answer_lost { [owner, asker] } else { [asker, owner] }.map(sim::Parties::node);
        cluster.world.inject(sim::Fault::Cut { from, to, both_ways: false }).unwrap();

        let is_there = |account: &AccountId| leader_of(&cluster, *account) == owner;
        let friends = Vec::from_iter(cluster.friends.iter().copied().filter(is_there).take(20));
        let unknown = Vec::from_iter((1 << 40..).map(AccountId::from).filter(is_there).take(20));
        let first = cluster.world.calls().len();
        for payees in friends.into_iter().zip(unknown) {
            [payees.0, payees.1].into_iter().for_each(|payee| cluster.pay(payer, payee, 1, Wait::Committed));
            cluster.world.run_for(100 * MS).unwrap();
        }
        cluster.run([]);
        assert_eq!(cluster.world.calls().len(), first + 40);
        for (number, call) in cluster.world.calls()[first..].iter().enumerate() {
            let is_rejected =
                call.paid().unwrap().outcome == ledger::Outcome::Rejected(ledger::Rejection::UnknownPayee);
            let took = call.reply.as_ref().unwrap().0 - call.start;
            assert!(
                is_rejected == (number % 2 == 1) && took < MS * if number < 20 { 1_000 } else { 60 },
                "{number}: {took:?}"
            );
        }
    }
}

/// At a low rate, some idle shard among so many wakes between any two polls.
#[test]
#[ignore = "long"]
fn the_shipped_log_of_many_shards_keeps_a_recent_cut_while_they_wake_split_and_merge() {
    let (nodes, seconds) = (setting("NODES", 64), 14);
    let (shards, rate) = (setting("SHARDS", 256), setting("RATE", 400));
    let mut cluster = Cluster::new(small_machines(nodes, shards), rate * seconds / FRIEND_EVERY + seconds * 10);
    cluster.world.await_whole_cut().unwrap();
    cluster.world.use_slow_store();
    cluster.world.count_traffic();
    let (start, first, mut ages) = (cluster.world.date(), cluster.world.waybills().len(), Vec::new());
    let pair = |number: usize| Prefix::of(Key((number as u64).reverse_bits()), shards.ilog2() as u8 - 1);
    for half_second in 0..2 * seconds {
        if let Some(number) = half_second.checked_sub(seconds) {
            let asks =
                [Some(Ask::Merge(pair(number).halves().unwrap()[1])), number.checked_sub(4).map(pair).map(Ask::Split)];
            asks.into_iter().flatten().for_each(|ask| _ = cluster.world.ask(0, ask).unwrap());
        }
        cluster.load(rate / 2, rate);
        let cut = cluster.world.waybills().last().unwrap().newest_cut.unwrap();
        ages.push(cluster.world.date().0.saturating_sub(cut.began.max(start).0));
    }
    let packets =
        ["forward.poll", "forward.logs", "all"].map(|kind| cluster.mean(kind, |it| it.packets) / seconds as u64);
    let waybills = cluster.world.waybills().len() - first;
    println!(
        "{waybills} waybills; a node's packets a second with polls, with answers, and in all: {packets:?}; ages in ms: {ages:?}"
    );
    assert!(ages.iter().all(|&age| age < 5_000));
}
