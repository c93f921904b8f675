//! Many callers that each make few calls, at nodes that take time for each request. One such caller hears too little
//! to tell a slow node from a dead one, so together they could keep the nodes overloaded with copies for ever.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use routing::{Calls, Routes, Target};
use types::{Key, Marker, Prefix};
use wire::{Answer, DataOp, Op, Relay, Request, Response, Route};

use crate::world::{addr, route};

/// Each leads one shard, and follows the two before it.
const DEPTH: u8 = 5;
const NODES: usize = 1 << DEPTH;
/// In a millisecond, from all callers. The slowest node is then 70% busy, and the fastest 50%.
const CALLS: usize = 8;
/// Each makes 20 calls a second, as at the evening rush.
const CALLERS: usize = CALLS * 50;
const SLOWEST: f64 = CALLS as f64 / NODES as f64 / 0.7;

struct Node {
    /// Requests a millisecond, and what is left of that.
    speed: f64,
    credit: f64,
    /// Each request with its caller, the node that the caller sent it to, and when it joined the queue.
    queue: VecDeque<(usize, usize, Request, u64)>,
    /// How long the last request that it took up had waited, which is what it tells the other nodes.
    delay: u16,
}

struct Crowd {
    now: u64,
    rng: SmallRng,
    routes: Routes,
    callers: Vec<Calls<u64>>,
    nodes: Vec<Node>,
    /// When the last call that waited over 150 ms was answered.
    last_slow: u64,
}

impl Crowd {
    fn new(callers: usize, seed: u64) -> Crowd {
        let (mut rng, mut routes) = (SmallRng::seed_from_u64(seed), Routes::default());
        for node in 0..NODES {
            let led = route(1, [0, 1, 2].map(|step| (node + step) % NODES));
            let marker = Marker { prefix: Prefix::of(Key((node as u64) << (64 - DEPTH)), DEPTH), ..led.marker };
            routes.learn(Arc::new(Route { marker, ..Route::clone(&led) }));
        }
        let callers = (0..callers).map(|_| Calls::new(rng.random())).collect();
        let node =
            |_| Node { speed: SLOWEST * rng.random_range(1.0..1.4), credit: 0.0, queue: VecDeque::new(), delay: 0 };
        Crowd { now: 0, nodes: (0..NODES).map(node).collect(), rng, routes, callers, last_slow: 0 }
    }

    /// The first `slowed` nodes work at `share` of their speed.
    fn run(&mut self, span: u64, slowed: usize, share: f64) {
        for _ in 0..span {
            self.now += 1;
            self.call();
            (0..NODES).for_each(|node| self.serve(node, if node < slowed { share } else { 1.0 }));
        }
    }

    fn call(&mut self) {
        let now = Duration::from_millis(self.now);
        for _ in 0..CALLS {
            let (caller, op) =
                (self.rng.random_range(..self.callers.len()), Op::Data(DataOp::Read(self.rng.random::<u128>().into())));
            self.callers[caller].start(now, &self.routes, op, Target::Owner, Duration::MAX, self.now);
        }
        for (caller, calls) in self.callers.iter_mut().enumerate() {
            calls.tick(now, &self.routes);
            for (node, request) in calls.drain() {
                let node: usize = node.as_str().parse().unwrap();
                self.nodes[node].queue.push_back((caller, node, request, self.now));
            }
        }
    }

    fn serve(&mut self, index: usize, share: f64) {
        let node = &mut self.nodes[index];
        node.credit = node.credit.min(1.0) + node.speed * share;
        let served = (node.credit as usize).min(node.queue.len());
        node.credit -= served as f64;
        for (caller, asked, request, queued) in Vec::from_iter(node.queue.drain(..served)) {
            self.nodes[index].delay = (self.now - queued) as u16;
            let key =
                if let Op::Data(DataOp::WhoLeads { key, .. }) = request.op { key } else { request.op.key().unwrap() };
            let route = self.routes.get(key).unwrap().clone();
            let leader: usize = route.leader().unwrap().addr.as_str().parse().unwrap();
            if leader != index && request.relay != Relay::No {
                self.nodes[leader].queue.push_back((caller, asked, request, self.now));
                continue;
            }
            let answer = match request.op {
                Op::Data(DataOp::WhoLeads { .. }) => {
                    Answer::StillLeads { queueing_ms: self.nodes[leader].delay, jitter_ms: 0 }
                }
                _ if leader == index => Answer::Done,
                _ => Answer::Redirect(route),
            };
            let response = Response::new(request.id, answer);
            let ended =
                self.callers[caller].handle(Duration::from_millis(self.now), &mut self.routes, &addr(asked), response);
            if ended.is_some_and(|(started, _)| self.now - started > 150) {
                self.last_slow = self.now;
            }
        }
    }
}

#[test]
#[ignore = "long"]
fn a_crowd_lets_slow_nodes_catch_up() {
    for (slowed, share, span) in [(NODES, 0.0, 400), (NODES, 0.4, 3000), (NODES / 2, 0.4, 3000), (1, 0.4, 3000)] {
        let mut crowd = Crowd::new(CALLERS, 1);
        crowd.run(2000, 0, 1.0);
        crowd.run(span, slowed, share);
        let relief = crowd.now;
        crowd.run(8000, 0, 1.0);
        // With no copy at all, the queues take up to 2.5 s to drain.
        let recovery = crowd.last_slow - relief;
        assert!(recovery < 6000, "{slowed} nodes at {share} of their speed needed {recovery} ms or more");
    }
}

#[test]
#[ignore = "long"]
fn the_busiest_node_catches_up_and_so_do_half_of_them_under_a_thin_crowd() {
    for (callers, seed, slowed, most) in [(CALLERS, 3, 1, 5_000), (5 * CALLERS, 1, NODES / 2, 15_000)] {
        let mut crowd = Crowd::new(callers, seed);
        crowd.run(2000, 0, 1.0);
        crowd.run(3000, slowed, 0.4);
        let relief = crowd.now;
        crowd.run(most + 2000, 0, 1.0);
        let recovery = crowd.last_slow - relief;
        assert!(recovery < most, "with {callers} callers it needed {recovery} ms or more");
    }
}

/// Of 2,000 callers, after 3 s in which so many nodes were slow. Load shedding (promise 12) allows 10 s.
fn thin_crowds_recovery(slowed: usize, seed: u64) -> u64 {
    let mut crowd = Crowd::new(5 * CALLERS, seed);
    crowd.run(2000, 0, 1.0);
    crowd.run(3000, slowed, 0.4);
    let relief = crowd.now;
    crowd.run(12_000, 0, 1.0);
    crowd.last_slow - relief
}

#[test]
#[ignore = "long"]
fn one_slow_node_catches_up_within_ten_seconds_under_a_thin_crowd() {
    let recovery = thin_crowds_recovery(1, 1);
    assert!(recovery < 10_000, "it needed {recovery} ms or more");
}

/// It misses narrowly, and not under every seed, so seeds are tried until one shows it.
#[test]
#[ignore = "long"]
#[should_panic(expected = "they needed")]
fn known_bug_37_half_of_the_nodes_catch_up_within_ten_seconds_under_a_thin_crowd() {
    for seed in 1..=20 {
        let recovery = thin_crowds_recovery(NODES / 2, seed);
        assert!(recovery < 10_000, "they needed {recovery} ms or more");
    }
}
