//! Carries deliveries and payee checks between shards, so that a node exchanges packets with a few neighbours however
//! large the cluster is. The neighbours forward them, gathered with everybody else's. `docs/internals/receipts.md` has more.
//!
//! **Invariant:** the overlay is only more network. It stores nothing, and may lose, delay or reorder what it carries, as
//! any packet may be. Only a call's first attempt goes this way, so a retry depends on no third node. A node forwards in its
//! own packets, which carry its own number of the audit's cut, so that number reaches a shard no later than the message.
//!
//! Packets go in rounds. The more neighbours a node has, the longer a round takes, so its rate of packets is the same at any
//! size. An envelope leaves sooner if a packet goes to that neighbour anyway, or if a payment waits for it.

mod link;
mod mesh;

use std::{collections::BTreeMap, time::Duration};

use wire::{Addr, Answer, Envelope, Intent, Op, Payload, PeerMessage, PeerOp, Request, Response};

use self::{link::Link, mesh::Mesh};
use super::gossip::Hints;
use crate::env::Env;

/// A round takes this long for each neighbour.
const ROUND_PER_NEIGHBOUR: Duration = Duration::from_micros(750);
/// A link may send this many packets in a round, for envelopes that a payment waits for.
const URGENT_PACKETS_PER_ROUND: u32 = 4;
/// A request with more receipts or accounts than this fills a packet by itself, so it goes at once, and straight there.
const MAX_GATHERED_ITEMS: usize = 256;

#[derive(Default)]
pub(crate) struct Overlay {
    mesh: Mesh,
    /// The other shards. If they are no more than a node's neighbours, forwarding would save nothing.
    other_shards: usize,
    links: BTreeMap<Addr, Link>,
    next_round: Duration,
    /// The id of the latest call. Ids rise, so a request with no higher id is a retry.
    latest_call: u64,
}

impl Overlay {
    /// Follows changes in the nodes and shards. Nodes need not agree: a difference costs only an extra hop.
    pub fn review(&mut self, hints: &Hints, env: &Env) {
        let serving = hints.current_node_records().filter(|node| node.intent == Intent::Serve);
        let nodes = Vec::from_iter(serving.map(|node| node.addr.clone()));
        if nodes != self.mesh.nodes() {
            self.mesh = Mesh::new(nodes, &env.config.addr, env.config.limits.mesh_side);
        }
        self.other_shards = hints.routes().spans().count().saturating_sub(1);
        self.links.retain(|node, link| !link.is_idle(env.now) && hints.nodes().contains(node));
    }

    /// When the next packets go. Leaders make their deliveries then, so that those hold all that they can.
    pub fn next_round(&self) -> Duration {
        self.next_round
    }

    /// Sends one of this node's own requests, through the overlay if it is a first attempt that can be gathered.
    pub fn send_request(&mut self, to: Addr, request: Request, env: &mut Env) {
        let is_first_attempt = request.id > self.latest_call;
        self.latest_call = self.latest_call.max(request.id);
        let items = match &request.op {
            Op::Peer(PeerOp::Deliver(delivery)) => Some(delivery.receipts.len()),
            Op::Peer(PeerOp::CurrenciesOf(accounts)) => Some(accounts.len()),
            _ => None,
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
        for (to, response) in env.output.take_overlay_responses() {
            self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Response(response)), env);
        }
        let round = ROUND_PER_NEIGHBOUR * self.other_shards.min(self.mesh.degree()).max(1) as u32;
        let next_round = self.next_round;
        for (node, link) in self.links.iter_mut().filter(|(_, link)| !link.queue.is_empty()) {
            let due = match link.is_urgent {
                true => next_round.min(link.last_packet + round / URGENT_PACKETS_PER_ROUND),
                false => next_round,
            };
            if env.output.has_messages_for(node) || env.is_due(due) {
                link.queue.drain(..).for_each(|envelope| env.output.send(node, PeerMessage::Forward(envelope)));
                link.is_urgent = false;
                link.last_packet = env.now;
                if env.now >= next_round {
                    self.next_round = env.now + round;
                }
            }
        }
    }

    fn enqueue(&mut self, envelope: Envelope, env: &Env) {
        let hop = self.choose_hop(&envelope, env).unwrap_or_else(|| envelope.to.clone());
        let link = self.links.entry(hop).or_default();
        link.is_urgent |= matches!(
            envelope.payload,
            Payload::Request(Request { op: Op::Peer(PeerOp::CurrenciesOf(_)), .. })
                | Payload::Response(Response { answer: Answer::Currencies { .. }, .. })
        );
        link.queue.push(envelope);
    }

    /// The first neighbour on the way that forwards. With none, the envelope goes straight to its destination.
    fn choose_hop(&mut self, envelope: &Envelope, env: &Env) -> Option<Addr> {
        let is_last_hop = u32::from(envelope.hops) + 1 >= self.mesh.dimensions();
        if is_last_hop || self.other_shards <= self.mesh.degree() || envelope.payload == Payload::Probe {
            return None;
        }
        for hop in self.mesh.hops_towards(&envelope.to).take_while(|&hop| *hop != envelope.to) {
            let link = self.links.entry(hop.clone()).or_default();
            if link.take_probe(env.now) {
                link.queue.push(Envelope::new(env.config.addr.clone(), env.config.addr.clone(), Payload::Probe));
            }
            if link.forwards(env.now) {
                return Some(hop.clone());
            }
        }
        None
    }
}
