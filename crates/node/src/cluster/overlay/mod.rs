//! Carries deliveries, payee checks and relayed payments between nodes, so that a node exchanges packets with a few neighbours however
//! large the cluster is. The neighbours forward them, gathered with everybody else's. `docs/internals/receipts.md` has more.
//!
//! **Invariant:** the overlay is only more network. It stores nothing, and may lose, delay or reorder what it carries, as
//! any packet may be. Only a call's first attempt goes this way, so a retry depends on no third node. A node forwards in its
//! own packets, which carry its own number of the audit's cut, so that number reaches a shard no later than the message.
//!
//! An envelope leaves with the next packet that goes to that neighbour anyway. Failing that, a link sends once a round, and
//! a round is longer the more neighbours a node has, so that its rate of packets is bounded.

mod graph;
mod link;

use std::{collections::BTreeMap, time::Duration};

use placement::Peers;
use wire::{Addr, Answer, Envelope, Op, Payload, PeerMessage, PeerOp, Request, Response};

use self::{
    graph::{Graph, Paths},
    link::Link,
};
use super::gossip::Hints;
use crate::env::Env;

/// A round takes this long for each neighbour.
const ROUND_PER_NEIGHBOUR: Duration = Duration::from_micros(750);
/// A link may send this many packets in a round for payee checks, since payments wait for those.
const URGENT_PACKETS_PER_ROUND: u32 = 4;
/// A request with more receipts or accounts than this fills a packet by itself, so it goes at once, and straight there.
const MAX_GATHERED_ITEMS: usize = 256;
/// Nodes whose routes differ can pass an envelope in a circle. After this many hops it goes straight to its destination.
const MAX_HOPS: u8 = 16;

#[derive(Default)]
pub(crate) struct Overlay {
    /// Empty while the cluster is small enough for every node to be a neighbour of every other.
    graph: Graph,
    paths: Paths,
    /// Neighbours that are slow or have stopped forwarding, and the paths that avoid them.
    avoided: Vec<Addr>,
    detours: Paths,
    links: BTreeMap<Addr, Link>,
    round: Duration,
    next_round: Duration,
    /// The id of the latest call. Ids rise, so a request with no higher id is a retry.
    latest_call: u64,
    /// The ids of the calls that this node has begun in this turn as a client's gateway or for a refund, in order.
    relayed: Vec<u64>,
}

impl Overlay {
    /// Follows changes in the routes. Nodes need not agree on them: a difference costs only extra hops.
    pub fn review(&mut self, hints: &Hints, peers: &impl Peers, env: &Env) {
        let own = &env.config.addr;
        let graph = Graph::new(hints.routes());
        let is_small = graph.len() <= env.config.limits.direct_nodes;
        let neighbours =
            if is_small { graph.len().min(hints.routes().spans().count()) } else { graph.neighbours(own).count() };
        self.round = ROUND_PER_NEIGHBOUR * neighbours.max(1) as u32;
        self.graph = if is_small { Graph::default() } else { graph };
        self.paths = self.graph.paths(own, &[]);
        let is_slow = |node: &&Addr| peers.report(node).is_some_and(|report| report.condition.is_slow());
        self.avoided = self.graph.neighbours(own).filter(is_slow).cloned().collect();
        self.detours = self.graph.paths(own, &self.avoided);
        self.links.retain(|node, link| !link.is_idle(env.now) && hints.nodes().contains(node));
    }

    /// When leaders may next make deliveries. Making them once a round lets each hold more receipts.
    pub fn next_round(&self) -> Duration {
        self.next_round
    }

    /// Marks a call that this node makes as a client's gateway or for a refund, so that its first attempt goes through the overlay.
    pub fn carry(&mut self, call: u64) {
        self.relayed.push(call);
    }

    /// Sends one of this node's own requests, through the overlay if it is a first attempt that can be gathered.
    pub fn send_request(&mut self, to: Addr, request: Request, env: &mut Env) {
        let is_first_attempt = request.id > self.latest_call;
        self.latest_call = self.latest_call.max(request.id);
        let items = match &request.op {
            Op::Peer(PeerOp::Deliver(delivery)) => Some(delivery.receipts.len()),
            Op::Peer(PeerOp::CurrenciesOf(accounts)) => Some(accounts.len()),
            _ => self.relayed.binary_search(&request.id).ok().map(|_| 1),
        };
        if is_first_attempt && items.is_some_and(|items| items <= MAX_GATHERED_ITEMS) && to != env.config.addr {
            self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Request(request)), env);
        } else {
            env.output.send(&to, PeerMessage::Request(request));
        }
    }

    /// Takes an envelope from a neighbour. Returns it if it is for this node, and forwards it if not.
    pub fn receive(&mut self, neighbour: &Addr, envelope: Envelope, env: &Env) -> Option<Envelope> {
        if envelope.to != env.config.addr {
            self.enqueue(Envelope { hops: envelope.hops.saturating_add(1), ..envelope }, env);
            return None;
        }
        if envelope.payload == Payload::Probe
            && let Some(link) = self.links.get_mut(neighbour)
        {
            link.probe_returned();
        }
        Some(envelope)
    }

    /// Ends a turn: sends the envelopes that are due.
    pub fn flush(&mut self, env: &mut Env) {
        self.relayed.clear();
        for (to, response) in env.output.take_overlay_responses() {
            self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Response(response)), env);
        }
        if env.now >= self.next_round && self.links.values().any(|link| !link.queue.is_empty()) {
            self.next_round = env.now + self.round;
        }
        for (node, link) in self.links.iter_mut().filter(|(_, link)| !link.queue.is_empty()) {
            let interval = if link.is_urgent { self.round / URGENT_PACKETS_PER_ROUND } else { self.round };
            if env.output.has_messages_for(node) || env.is_due(link.last_packet + interval) {
                link.queue.drain(..).for_each(|envelope| env.output.send(node, PeerMessage::Forward(envelope)));
                link.is_urgent = false;
                link.last_packet = env.now;
            }
        }
    }

    fn enqueue(&mut self, mut envelope: Envelope, env: &Env) {
        let hop = self.choose_hop(&mut envelope, env).unwrap_or_else(|| envelope.to.clone());
        let link = self.links.entry(hop).or_default();
        link.is_urgent |= matches!(
            envelope.payload,
            Payload::Request(Request { op: Op::Peer(PeerOp::CurrenciesOf(_)), .. })
                | Payload::Response(Response { answer: Answer::Currencies { .. }, .. })
        );
        link.queue.push(envelope);
    }

    /// The next node on the envelope's way. With none, it goes straight to its destination.
    fn choose_hop(&mut self, envelope: &mut Envelope, env: &Env) -> Option<Addr> {
        if envelope.hops >= MAX_HOPS || envelope.payload == Payload::Probe {
            return None;
        }
        let mut hop = envelope.detour.pop().or_else(|| self.graph.first_hop(&self.paths, &envelope.to).cloned())?;
        // Other nodes may not know of the failure, so the envelope carries the whole way round it (source routing).
        while hop != envelope.to && !self.forwards(&hop, env) {
            if !self.avoided.contains(&hop) {
                self.avoided.push(hop);
                self.detours = self.graph.paths(&env.config.addr, &self.avoided);
            }
            envelope.detour = self.graph.path_back_from(&self.detours, &envelope.to);
            hop = envelope.detour.pop()?;
        }
        Some(hop)
    }

    /// Whether a neighbour can be relied on to forward. Asking is what has it probed.
    fn forwards(&mut self, neighbour: &Addr, env: &Env) -> bool {
        let link = self.links.entry(neighbour.clone()).or_default();
        if link.take_probe(env.now) {
            link.queue.push(Envelope::new(env.config.addr.clone(), env.config.addr.clone(), Payload::Probe));
        }
        link.forwards(env.now) && !self.avoided.contains(neighbour)
    }
}
