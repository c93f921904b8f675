//! Carries deliveries, payee checks, audits and relayed payments between nodes, so that a node exchanges packets with a few neighbours however
//! large the cluster is. The neighbours forward them, gathered with everybody else's. `docs/internals/receipts.md` has more.
//!
//! **Invariant:** the overlay is only more network. It stores nothing, and may lose, delay or reorder what it carries, as
//! any packet may be. Retries go direct to a node from which it has brought no answer for a while, so no call depends on a
//! third node for long. A node forwards in its own packets, which carry its own number of the audit's cut, so that number reaches a shard no later than the message.
//!
//! An envelope leaves with the next packet that goes to that neighbour anyway. Failing that, a link sends once a round, and
//! a round is longer the more neighbours a node has, so that its rate of packets is bounded. It sends on a beat, when a busy
//! node is awake and sending anyway.

mod graph;
mod link;

use std::{collections::BTreeMap, time::Duration};

use placement::Peers;
use wire::{Addr, Answer, DataOp, Envelope, Op, Payload, PeerMessage, PeerOp, Relay, Request, Response};

use self::{
    graph::{Graph, Paths},
    link::OverlayLink,
};
use super::gossip::Hints;
use crate::{
    cluster::timeouts::{ANSWER_TIMEOUT, ROUND_PER_NEIGHBOUR},
    env::Env,
};

/// A request with more receipts or accounts than this fills a packet by itself, so it goes at once, and straight there.
const MAX_GATHERED_ITEMS: usize = 256;
/// The same, for the receipts in a shard's answer to an audit. The packets of one node bring it a thousand such answers.
const MAX_GATHERED_AUDIT_RECEIPTS: usize = 1024;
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
    links: BTreeMap<Addr, OverlayLink>,
    round: Duration,
    /// Whether it has sent or forwarded more than probes since the last review.
    has_carried: bool,
    /// The id of the latest call. Ids rise, so a request with no higher id is a retry.
    latest_call: u64,
    /// The ids of the calls that this node has begun in this turn as a client's gateway or for a refund, in order.
    relayed: Vec<u64>,
    /// For each node, when it was sent its first request this way since the last answer that came this way.
    #[expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]
    unanswered_since: rustc_hash::FxHashMap<Addr, Duration>,
}

impl Overlay {
    /// Follows changes in the routes. Nodes need not agree on them: a difference costs only extra hops.
    pub fn review(&mut self, hints: &Hints, peers: &impl Peers, holds_replicas: bool, env: &Env) {
        let own = &env.config.addr;
        let graph = Graph::new(hints.routes(), own);
        let is_small = graph.holders() <= env.config.limits.direct_nodes;
        let neighbours =
            if is_small { graph.holders().min(hints.routes().spans().count()) } else { graph.neighbours(own).count() };
        self.round = ROUND_PER_NEIGHBOUR * neighbours.max(1) as u32;
        self.graph = if is_small { Graph::default() } else { graph };
        self.paths = self.graph.paths(own, &[]);
        let is_slow = |node: &&Addr| peers.report(node).is_some_and(|report| report.condition.is_slow());
        self.avoided = self.graph.neighbours(own).filter(is_slow).cloned().collect();
        self.detours = self.graph.paths(own, &self.avoided);
        let is_in_use = std::mem::take(&mut self.has_carried);
        self.links.retain(|node, link| !link.is_idle(env.now) && hints.nodes().contains(node));
        self.unanswered_since.retain(|node, _| hints.nodes().contains(node));
        // A new shard's first payments all check their payees, so its connections are opened while it is being copied.
        let is_unheard = |node: &Addr| holds_replicas && peers.report(node).is_none();
        // A neighbour that seldom lies on a path would otherwise be found to have stopped only by losing an envelope.
        let to_probe = self.graph.neighbours(own).filter(|node| is_in_use || is_unheard(node));
        for neighbour in Vec::from_iter(to_probe.cloned()) {
            self.forwards(&neighbour, env);
        }
    }

    /// How often a link sends a packet of its own, at most.
    pub fn round(&self) -> Duration {
        self.round
    }

    /// Marks a call that this node makes as a client's gateway or for a refund, so that its first attempt goes through the overlay.
    pub fn carry(&mut self, call: u64) {
        self.relayed.push(call);
    }

    /// Sends one of this node's own requests, through the overlay if it can be gathered.
    pub fn send_request(&mut self, to: Addr, request: Request, env: &mut Env) {
        let is_first_attempt = request.id > self.latest_call;
        self.latest_call = self.latest_call.max(request.number().unwrap_or(0));
        let is_large = !self.graph.is_empty();
        let can_be_gathered = match &request.op {
            Op::Peer(PeerOp::Deliver(delivery)) => delivery.receipts.len() <= MAX_GATHERED_ITEMS,
            Op::Peer(PeerOp::CurrenciesOf(accounts)) => accounts.len() <= MAX_GATHERED_ITEMS,
            Op::Peer(PeerOp::CurrencyOf(_) | PeerOp::Cut { .. } | PeerOp::Cursors { .. })
            | Op::Data(DataOp::WhoLeads { .. }) => is_large,
            _ if is_first_attempt => self.relayed.binary_search(&request.id).is_ok(),
            op => op.is_routine(),
        };
        let answers = || self.unanswered_since.get(&to).is_none_or(|&sent| env.now < sent + ANSWER_TIMEOUT);
        if can_be_gathered && (is_first_attempt || is_large && answers()) && to != env.config.addr {
            self.unanswered_since.entry(to.clone()).or_insert(env.now);
            // A former leader passes a payment on in one hop. A redirect would cost it another trip through the overlay.
            let relay =
                if is_large && is_first_attempt && request.op.is_routine() { Relay::Detour } else { request.relay };
            let request = Request { relay, ..request };
            self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Request(request)), env);
        } else {
            env.output.send(&to, PeerMessage::Request(request));
        }
    }

    /// Sends a request by way of a given node, whatever the graph is. No call waits for its answer.
    pub fn send_through(via: &Addr, to: Addr, op: Op, env: &mut Env) {
        let payload = Payload::Request(Request::new(0, true, op));
        let envelope = Envelope { detour: vec![to.clone()], ..Envelope::new(env.config.addr.clone(), to, payload) };
        env.output.send(via, PeerMessage::Forward(envelope));
    }

    /// Takes an envelope from a neighbour. Returns it if it is for this node, and forwards it if not.
    pub fn receive(&mut self, neighbour: &Addr, envelope: Envelope, env: &Env) -> Option<Envelope> {
        if envelope.to != env.config.addr {
            self.enqueue(Envelope { hops: envelope.hops.saturating_add(1), ..envelope }, env);
            return None;
        }
        match envelope.payload {
            Payload::Probe => self.links.get_mut(neighbour).into_iter().for_each(OverlayLink::probe_returned),
            Payload::Response(_) => _ = self.unanswered_since.remove(&envelope.from),
            Payload::Request(_) => {}
        }
        Some(envelope)
    }

    /// Ends a turn: sends the envelopes that are due.
    pub fn flush(&mut self, env: &mut Env) {
        self.relayed.clear();
        for (to, response) in env.output.take_overlay_responses() {
            if matches!(&response.answer, Answer::Cut { sums: Some(sums), .. } if sums.receipts.len() > MAX_GATHERED_AUDIT_RECEIPTS)
            {
                env.output.send(&to, PeerMessage::Response(response));
            } else {
                self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Response(response)), env);
            }
        }
        for (node, link) in self.links.iter_mut().filter(|(_, link)| !link.queue.is_empty()) {
            if env.output.has_messages_for(node) || link.is_due(self.round, env) {
                env.output.send_all(node, link.queue.drain(..).map(PeerMessage::Forward));
                link.is_urgent = false;
                link.last_packet = env.now;
            }
        }
    }

    fn enqueue(&mut self, mut envelope: Envelope, env: &Env) {
        let hop = self.choose_hop(&mut envelope, env).unwrap_or_else(|| envelope.to.clone());
        self.has_carried |= envelope.payload != Payload::Probe;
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
        let known = envelope.detour.pop().or_else(|| self.graph.first_hop(&self.paths, &envelope.to).cloned());
        let mut hop = known.unwrap_or_else(|| follow(self.graph.path_back_from(&self.paths, &envelope.to), envelope));
        // Other nodes may not know of the failure, so the envelope carries the whole way round it (source routing).
        while hop != envelope.to && !self.forwards(&hop, env) {
            if !self.avoided.contains(&hop) {
                self.avoided.push(hop);
                self.detours = self.graph.paths(&env.config.addr, &self.avoided);
            }
            hop = follow(self.graph.path_back_from(&self.detours, &envelope.to), envelope);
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

/// Writes a path into the envelope, and returns its first hop. `path_back` has the nodes between, the last first.
fn follow(mut path_back: Vec<Addr>, envelope: &mut Envelope) -> Addr {
    path_back.insert(0, envelope.to.clone());
    envelope.detour = path_back;
    envelope.detour.pop().expect("a path has its destination")
}
