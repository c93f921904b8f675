//! One shard on three of five pretend nodes, and a caller that starts a call now and then, on a fake clock.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use routing::{Calls, Routes, Target};
use types::{Epoch, GroupId, Key, Marker, Prefix};
use wire::{
    Addr, Answer, Boot, DataOp, DiskId, Member, Op, Relay, ReplicaId, Request, Response, Roster, Route, RouteVersion,
    Unavailable,
};

#[derive(Clone)]
pub enum Mood {
    /// Serves if it leads, relays if asked and the leader is alive, and otherwise redirects.
    Well,
    /// Refuses connections.
    Killed,
    Paused,
    /// Only other nodes reach it.
    CutOffFromCaller,
    /// It hears everybody, but can write only to the caller. So it redirects, and what it should relay is lost.
    MuteToNodes,
    Says(Answer),
}

pub struct World {
    /// In milliseconds, like every number here.
    pub now: u64,
    pub round_trip: u64,
    /// The part of that for which the leader's input queues, as it tells the other nodes.
    pub queueing: u16,
    /// The pause that each node asks for with its answers.
    pub pauses: [u16; 5],
    pub calls: Calls<u64>,
    pub routes: Routes,
    pub truth: Arc<Route>,
    /// How often the shard has been split all over. Every part has the same nodes.
    pub depth: u8,
    pub moods: [Mood; 5],
    /// Every request, and the node that it went to.
    pub sent: Vec<(usize, Request)>,
    /// How long each answered call took.
    pub latencies: Vec<u64>,
    pub expired: Vec<Option<Unavailable>>,
    /// Of the next requests, this many are lost.
    pub losses: u32,
    relays: Vec<(usize, u64)>,
    /// Each with its node, the route that it asks about, and when the node gives up on it.
    inquiries: Vec<(usize, u64, Key, RouteVersion, u64)>,
    /// None stands for a refused connection.
    arriving: BTreeMap<u64, Vec<(usize, Option<Response>)>>,
}

pub fn addr(node: usize) -> Addr {
    node.to_string().as_str().into()
}

/// The first voter leads.
pub fn route(term: u64, voters: [usize; 3]) -> Arc<Route> {
    let member = |node: usize| Member {
        replica: ReplicaId(node as u64 + 1),
        name: addr(node).as_str().into(),
        addr: addr(node),
        domain: addr(node).as_str().into(),
        disk: DiskId(0),
        boot: Boot(0),
    };
    let roster = Roster::of(voters.map(member).into());
    let marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };
    Arc::new(Route { marker, term, leader: roster.voters[0].replica, roster })
}

impl World {
    /// Node 0 leads, and the caller knows it. Node 4 is its seed.
    pub fn new(entropy: u64) -> World {
        let mut world = World {
            now: 0,
            round_trip: 1,
            queueing: 0,
            pauses: [0; 5],
            calls: Calls::new(entropy),
            routes: Routes::default(),
            truth: route(1, [0, 1, 2]),
            depth: 0,
            moods: std::array::from_fn(|_| Mood::Well),
            sent: Vec::new(),
            latencies: Vec::new(),
            expired: Vec::new(),
            losses: 0,
            relays: Vec::new(),
            inquiries: Vec::new(),
            arriving: BTreeMap::new(),
        };
        world.calls.set_seeds(vec![addr(4)]);
        world.routes.learn(world.truth.clone());
        world
    }

    pub fn time(&self) -> Duration {
        Duration::from_millis(self.now)
    }

    pub fn deadline(&self) -> Duration {
        self.time() + Duration::from_secs(5)
    }

    pub fn call(&mut self, target: Target) {
        self.calls.start(
            self.time(),
            &self.routes,
            Op::Data(DataOp::Read(1.into())),
            target,
            self.deadline(),
            self.now,
        );
    }

    /// Runs for `span`, starting a call every `gap`.
    pub fn load(&mut self, span: u64, gap: u64) {
        for _ in 0..span / gap {
            self.call(Target::Owner);
            self.run(gap);
        }
    }

    pub fn run(&mut self, span: u64) {
        for _ in 0..span {
            for (node, request) in self.calls.drain().collect::<Vec<_>>() {
                self.receive(node.as_str().parse().unwrap(), request);
            }
            if self.is_leader_alive() {
                std::mem::take(&mut self.relays).into_iter().for_each(|(node, id)| self.answer(node, id, Answer::Done));
            }
            self.answer_inquiries();
            self.now += 1;
            for (node, response) in self.arriving.remove(&self.now).unwrap_or_default() {
                match response {
                    Some(response) => {
                        let ended = self.calls.handle(self.time(), &mut self.routes, &addr(node), response);
                        self.latencies.extend(ended.map(|(started, _)| self.now - started));
                    }
                    None => self.calls.unreachable(self.time(), &self.routes, &addr(node)),
                }
            }
            let expired = self.calls.tick(self.time(), &self.routes);
            self.expired.extend(expired.into_iter().map(|(_, reason)| reason));
        }
    }

    pub fn lose_answers(&mut self) {
        self.arriving.clear();
    }

    /// Lets every call end, and requires that each was answered.
    pub fn max_latency(&mut self) -> u64 {
        self.run(5000);
        assert_eq!((self.calls.len(), self.calls.next_tick(), &self.expired[..]), (0, None, &[][..]));
        self.latencies.drain(..).max().expect("there were calls")
    }

    fn leader(&self) -> usize {
        self.truth.leader.0 as usize - 1
    }

    fn is_leader_alive(&self) -> bool {
        matches!(self.moods[self.leader()], Mood::Well | Mood::CutOffFromCaller)
    }

    fn route_to(&self, key: Key) -> Arc<Route> {
        let Marker { prefix, epoch, group } = self.truth.marker;
        let prefix = if self.depth == 0 { prefix } else { Prefix::of(key, self.depth) };
        let marker = Marker { prefix, epoch: Epoch(epoch.0 + u64::from(self.depth)), group };
        Arc::new(Route { marker, ..(*self.truth).clone() })
    }

    fn answer_inquiries(&mut self) {
        for (node, id, key, known, until) in std::mem::take(&mut self.inquiries) {
            if self.route_to(key).version() > known {
                self.answer(node, id, Answer::Redirect(self.route_to(key)));
            } else if self.route_to(key).version() == known && self.is_leader_alive() {
                self.answer(node, id, Answer::StillLeads { queueing_ms: self.queueing, jitter_ms: 0 });
            } else if self.now >= until {
                self.answer(node, id, Answer::Retry(Unavailable::NoOwner));
            } else {
                self.inquiries.push((node, id, key, known, until));
            }
        }
    }

    fn receive(&mut self, node: usize, request: Request) {
        self.sent.push((node, request.clone()));
        if self.losses > 0 {
            self.losses -= 1;
            return;
        }
        match self.moods[node].clone() {
            Mood::Well | Mood::MuteToNodes if let Op::Data(DataOp::WhoLeads { key, known }) = request.op => {
                self.inquiries.push((node, request.id, key, known, self.now + 100))
            }
            Mood::Well if request.op == Op::Data(DataOp::Routes) => {
                let routes = (0..1u64 << self.depth).map(|shard| self.route_to(Key(shard.reverse_bits())));
                self.answer(node, request.id, Answer::Routes(routes.collect()))
            }
            Mood::Well if node == self.leader() => self.answer(node, request.id, Answer::Done),
            Mood::Well if request.relay != Relay::No => self.relays.push((node, request.id)),
            Mood::MuteToNodes if request.relay != Relay::No => {}
            Mood::Well | Mood::MuteToNodes => {
                self.answer(node, request.id, Answer::Redirect(self.route_to(request.op.key().unwrap_or(Key(0)))))
            }
            Mood::Says(answer) => self.answer(node, request.id, answer),
            Mood::Killed => self.arriving.entry(self.now + self.round_trip).or_default().push((node, None)),
            Mood::Paused | Mood::CutOffFromCaller => {}
        }
    }

    fn answer(&mut self, node: usize, id: u64, answer: Answer) {
        let response = Response { pause_ms: self.pauses[node], ..Response::new(id, answer) };
        self.arriving.entry(self.now + self.round_trip).or_default().push((node, Some(response)));
    }
}
