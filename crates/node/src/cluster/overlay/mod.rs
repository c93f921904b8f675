//! Carries deliveries, payee checks, audits, backups and relayed payments between nodes, so that a node exchanges packets with a few neighbours however
//! large the cluster is. The neighbours forward them, gathered with everybody else's. `docs/internals/receipts.md` has more.
//!
//! **Invariant:** the overlay is only more network. It stores nothing, and may lose, delay or reorder what it carries, as
//! any packet may be. Retries go direct to a node from which it has brought no answer for a while, so no call depends on a
//! third node for long. A node forwards in its own packets, which carry its own number of the audit's cut, so that number reaches a shard no later than the message.
//!
//! An envelope leaves with the next packet that goes to that neighbour anyway. Failing that, a link sends once a round, and
//! a round is longer the more neighbours a node has, so that its rate of packets is bounded. It sends on a beat, when a busy
//! node is awake and sending anyway. A few letters are not worth a packet, so they wait for the node's next *post*. A quiet node
//! posts nothing to its partners in replication, to which a heartbeat or its answer soon goes.

mod bypass;
mod graph;
mod link;
mod shortcuts;
mod tags;

use std::{collections::BTreeMap, time::Duration};

use ledger::Key;
use placement::Peers;
use wire::{Addr, Answer, DataOp, Envelope, Op, Payload, PeerMessage, PeerOp, Relay, Request, ShortEnvelope};

use self::{
    bypass::Bypasses,
    graph::{Graph, Paths},
    link::{LETTERS_PER_PACKET, OverlayLink},
    shortcuts::Shortcuts,
    tags::Tags,
};
use super::gossip::Hints;
use crate::{
    cluster::timeouts::{
        ANSWER_TIMEOUT, BUSY_POST_INTERVAL, GRAPH_LIFE_PER_SHARD, POST_INTERVAL, PROBE_INTERVAL, QUIET_PROBE_INTERVALS,
        ROUND_PER_NEIGHBOUR,
    },
    env::Env,
};

/// A request with more receipts or accounts than this fills a packet by itself, so it goes at once, and straight there.
const MAX_GATHERED_ITEMS: usize = 256;
/// The same, for the receipts in a shard's answer to an audit. The packets of one node bring it a thousand such answers.
const MAX_GATHERED_AUDIT_RECEIPTS: usize = 1024;
/// Nodes whose routes differ can pass an envelope in a circle. After this many hops it goes straight to its destination.
const MAX_HOPS: u8 = 16;
/// A graph that has carried less than one envelope for each shard is kept so many times as long.
const QUIET_GRAPH_LIVES: u32 = 4;
/// A busy node has a post each time that it has carried about this many envelopes, which fill a packet for each neighbour.
const ENVELOPES_PER_POST: usize = 6 * LETTERS_PER_PACKET;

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
    /// The envelopes, other than probes, that it has sent or forwarded since the last review.
    carried: usize,
    last_review: Duration,
    post_interval: Duration,
    next_post: Duration,
    tags: Tags,
    bypasses: Bypasses,
    shortcuts: Shortcuts,
    /// How many routes, and how many changes of nodes, had been learned when `graph` and `tags` were built.
    built_from: (u64, u64),
    built_at: Duration,
    graph_life: Duration,
    /// The envelopes that it has carried since then.
    carried_by_graph: usize,
    /// The ids of the calls that this node has begun in this turn as a client's gateway or for a refund, in order.
    relayed: Vec<u64>,
    /// Those of them for which a payment of this node's waits.
    awaited: Vec<u64>,
    /// The ids of this turn's calls that are not to wait for other envelopes.
    direct: Vec<u64>,
    /// For each node, when it was sent its first request this way since the last answer that came this way.
    #[expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]
    unanswered_since: rustc_hash::FxHashMap<Addr, Duration>,
}

impl Overlay {
    /// Follows changes in the routes. Nodes need not agree on them: a difference costs only extra hops.
    pub fn review(&mut self, hints: &Hints, peers: &impl Peers, holds_replicas: bool, env: &Env) {
        let shards = hints.routes().spans().len();
        self.carried_by_graph += self.carried;
        let lives = if self.carried_by_graph < shards { QUIET_GRAPH_LIVES } else { 1 };
        if env.now >= self.built_at + self.graph_life * lives
            && self.built_from != (hints.routes_learned(), hints.nodes_learned())
        {
            self.build(hints, env);
        }
        let own = &env.config.addr;
        let is_slow = |node: &&Addr| peers.report(node).is_some_and(|report| report.condition.is_slow());
        let max_lag = self.max_lag(env);
        let lags = |node: &&Addr| self.links.get(*node).is_some_and(|link| link.lag(env.now) > max_lag);
        self.avoided = self.graph.neighbours(own).filter(|node| is_slow(node) || lags(node)).cloned().collect();
        if !self.avoided.is_empty() {
            self.detours = self.graph.paths(own, &self.avoided);
        }
        let elapsed = env.now - std::mem::replace(&mut self.last_review, env.now);
        let filling_time = elapsed * ENVELOPES_PER_POST as u32 / self.carried.max(1) as u32;
        self.post_interval = filling_time.max(self.round).min(POST_INTERVAL);
        let is_in_use = std::mem::take(&mut self.carried) > 0;
        self.links.retain(|node, link| !link.is_idle(env.now) && hints.nodes().contains(node));
        self.bypasses.review(env.now);
        self.shortcuts.review(shards, elapsed, env.now);
        self.unanswered_since.retain(|node, _| hints.nodes().contains(node));
        // A new shard's first payments all check their payees, so its connections are opened while it is being copied.
        let is_unheard = |node: &Addr| holds_replicas && peers.report(node).is_none();
        // A neighbour that seldom lies on a path would otherwise be found to have stopped only by losing an envelope.
        let to_probe = self.graph.neighbours(own).filter(|node| is_in_use || is_unheard(node));
        for neighbour in Vec::from_iter(to_probe.cloned()) {
            let interval = if self.is_quiet() { QUIET_PROBE_INTERVALS[1] } else { PROBE_INTERVAL };
            self.links.entry(neighbour).or_default().probe(interval, env);
        }
    }

    /// A neighbour whose probes take longer than this is gone round. It is measured against the median neighbour, so that slowness which
    /// they share moves nothing. In a quiet overlay a probe mostly waits for a post, and says nothing of speed.
    fn max_lag(&self, env: &Env) -> Duration {
        let links = self.graph.neighbours(&env.config.addr).filter_map(|node| self.links.get(node));
        let mut lags = Vec::from_iter(links.map(|link| link.lag(env.now)));
        lags.sort_unstable();
        let median = lags.get(lags.len() / 2).filter(|_| self.is_busy());
        median.map_or(Duration::MAX, |&median| 2 * median + BUSY_POST_INTERVAL)
    }

    fn build(&mut self, hints: &Hints, env: &Env) {
        let (own, shards) = (&env.config.addr, hints.routes().spans().len());
        let graph = Graph::new(hints.routes(), own);
        let is_small = graph.holders() <= env.config.limits.direct_nodes;
        let neighbours = if is_small { graph.holders().min(shards) } else { graph.neighbours(own).count() };
        self.round = ROUND_PER_NEIGHBOUR * neighbours.max(1) as u32;
        self.graph = if is_small { Graph::default() } else { graph };
        self.paths = self.graph.paths(own, &[]);
        if self.built_from.1 != hints.nodes_learned() {
            self.tags = Tags::new(hints.nodes());
        }
        self.built_from = (hints.routes_learned(), hints.nodes_learned());
        (self.built_at, self.graph_life, self.carried_by_graph) = (env.now, GRAPH_LIFE_PER_SHARD * shards as u32, 0);
    }

    /// Whether nodes forward for each other. In a small cluster a delivery takes one hop, and mostly shares a packet as it is.
    pub fn is_large(&self) -> bool {
        !self.graph.is_empty()
    }

    /// Whether letters fill packets so fast that they hardly wait.
    pub fn is_busy(&self) -> bool {
        self.post_interval <= BUSY_POST_INTERVAL
    }

    /// Whether it carries too little to fill any post.
    fn is_quiet(&self) -> bool {
        self.post_interval == POST_INTERVAL
    }

    pub fn lengthen(&self, envelope: ShortEnvelope) -> Option<Envelope> {
        self.tags.lengthen(envelope)
    }

    /// How often a link sends a packet of its own, at most.
    pub fn round(&self) -> Duration {
        self.round
    }

    /// Marks a call that this node makes as a client's gateway, so that its first attempt goes through the overlay.
    pub fn carry(&mut self, call: u64) {
        self.relayed.push(call);
    }

    /// Marks a call whose first attempt is to go at once, and straight to its node.
    pub fn pass_by(&mut self, call: u64) {
        self.direct.push(call);
    }

    /// The same, for a look-up that a payment waits for. It takes a [shortcut](shortcuts) if it can.
    pub fn hurry(&mut self, call: u64) {
        self.carry(call);
        self.awaited.push(call);
    }

    /// Notes a request or an answer that has come in no envelope.
    pub fn hear_directly(&mut self, from: &Addr, message: &PeerMessage, now: Duration) {
        match message {
            PeerMessage::Response(_) => self.shortcuts.hear_answer(from, now),
            PeerMessage::Request(request) if is_payee_check(&request.op) => self.shortcuts.hear_question(from, now),
            _ => {}
        }
    }

    pub fn disconnected(&mut self, node: &Addr, now: Duration) {
        self.shortcuts.close(node, now);
    }

    /// Sends one of this node's own requests, through the overlay if it can be gathered.
    pub fn send_request(&mut self, to: Addr, request: Request, is_first_attempt: bool, env: &mut Env) {
        let is_large = self.is_large();
        let can_be_gathered = match &request.op {
            _ if self.direct.binary_search(&request.id).is_ok() => false,
            // The policy comes in the same packet as the first shard's answer.
            Op::Peer(PeerOp::Copy { key: Key(0), .. }) => false,
            Op::Peer(PeerOp::Deliver(delivery)) => delivery.receipts.len() <= MAX_GATHERED_ITEMS,
            Op::Peer(PeerOp::CurrenciesOf(accounts)) => accounts.len() <= MAX_GATHERED_ITEMS,
            Op::Peer(PeerOp::CurrencyOf(_) | PeerOp::Cut { .. } | PeerOp::Cursors { .. })
            | Op::Peer(PeerOp::Lull(_) | PeerOp::Copy { .. } | PeerOp::EndCopy { .. } | PeerOp::Poll(_))
            | Op::Data(DataOp::WhoLeads { .. }) => is_large,
            _ if is_first_attempt => self.relayed.binary_search(&request.id).is_ok(),
            op => op.is_routine(),
        };
        let is_awaited = is_payee_check(&request.op) || self.awaited.binary_search(&request.id).is_ok();
        let may_cut = is_large && is_awaited && to != env.config.addr;
        let can_be_gathered = can_be_gathered && !(may_cut && self.shortcuts.take(&to, env));
        let mut answers = || {
            self.unanswered_since.get(&to).is_none_or(|&sent| env.now < sent + ANSWER_TIMEOUT)
                || !self.bypasses.admit(&to, env.now)
        };
        if can_be_gathered && (is_first_attempt || is_large && answers()) && to != env.config.addr {
            self.unanswered_since.entry(to.clone()).or_insert(env.now);
            // A former leader passes a payment on in one hop. A redirect would cost it another trip through the overlay.
            let relay =
                if is_large && is_first_attempt && request.op.is_routine() { Relay::Detour } else { request.relay };
            let request = Request { relay, ..request };
            self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Request(request)), None, env);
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
            self.enqueue(Envelope { hops: envelope.hops.saturating_add(1), ..envelope }, Some(neighbour), env);
            return None;
        }
        match envelope.payload {
            Payload::Probe => {
                self.shortcuts.hear_answer(neighbour, env.now);
                self.links.get_mut(neighbour).into_iter().for_each(|link| link.probe_returned(env.now))
            }
            Payload::Response(_) => _ = self.unanswered_since.remove(&envelope.from),
            Payload::Request(_) | Payload::Letter(_) => {}
        }
        Some(envelope)
    }

    /// Ends a turn: sends the envelopes that are due.
    pub fn flush(&mut self, env: &mut Env) {
        self.relayed.clear();
        self.awaited.clear();
        self.direct.clear();
        for (to, response) in env.output.take_overlay_responses() {
            if matches!(&response.answer, Answer::Cut { sums: Some(sums), .. } if sums.receipts.len() > MAX_GATHERED_AUDIT_RECEIPTS)
                || matches!(&response.answer, Answer::FullCut(cut) if cut.sums.receipts.len() > MAX_GATHERED_AUDIT_RECEIPTS)
            {
                env.output.send(&to, PeerMessage::Response(response));
            } else {
                self.enqueue(Envelope::new(env.config.addr.clone(), to, Payload::Response(response)), None, env);
            }
        }
        for (to, letter) in std::mem::take(&mut env.output.letters) {
            let envelope = Envelope::new(env.config.addr.clone(), to, Payload::Letter(letter));
            if envelope.to == env.config.addr {
                env.output.send(&env.config.addr, PeerMessage::Forward(envelope));
            } else {
                self.enqueue(envelope, None, env);
            }
        }
        let (is_quiet, is_large) = (self.is_quiet(), self.is_large());
        let (partners, slack) =
            if is_quiet { (&self.graph.partners[..], POST_INTERVAL / 3) } else { Default::default() };
        let is_post = self.links.iter().any(|(node, link)| !link.is_empty() && !partners.contains(node))
            && env.is_due_within(self.next_post, slack);
        if is_post {
            self.next_post = env.now + self.post_interval;
        }
        for (node, link) in self.links.iter_mut().filter(|(_, link)| !link.is_empty()) {
            let is_post = if partners.contains(node) { env.is_due_within(link.end_of_wait(), slack) } else { is_post };
            if env.output.has_messages_for(node) || link.is_due(is_post, self.round, is_large, env) {
                link.send(node, &self.tags, env);
            }
        }
    }

    fn enqueue(&mut self, mut envelope: Envelope, came_from: Option<&Addr>, env: &Env) {
        let Some(hop) = self.choose_hop(&mut envelope, came_from, env) else { return };
        self.carried += usize::from(envelope.payload != Payload::Probe);
        self.links.entry(hop).or_default().push(envelope, env);
    }

    /// The next node on the envelope's way. With none, it is dropped.
    fn choose_hop(&mut self, envelope: &mut Envelope, came_from: Option<&Addr>, env: &Env) -> Option<Addr> {
        if envelope.payload == Payload::Probe {
            return Some(envelope.to.clone());
        }
        if envelope.hops >= MAX_HOPS {
            return self.bypasses.admit(&envelope.to, env.now).then(|| envelope.to.clone());
        }
        // A neighbour whose graph differs would pass it straight back, unless it is given the whole way.
        let first_hop = || self.graph.first_hop(&self.paths, &envelope.to).filter(|&hop| Some(hop) != came_from);
        // The link to its destination may be cut too. Only one node goes round that, since the destination may as well be dead.
        let is_cut = |link: &OverlayLink| envelope.detour.is_empty() && !link.forwards(env.now);
        let mut is_last_hop_cut = self.links.get(&envelope.to).is_some_and(is_cut);
        let known = envelope.detour.pop().or_else(|| first_hop().cloned());
        let mut hop = known.unwrap_or_else(|| follow(self.graph.path_back_from(&self.paths, &envelope.to), envelope));
        // Other nodes may not know of the failure, so the envelope carries the whole way round it (source routing).
        while if hop == envelope.to { std::mem::take(&mut is_last_hop_cut) } else { !self.forwards(&hop, env) } {
            if !self.avoided.contains(&hop) {
                self.avoided.push(hop);
                self.detours = self.graph.paths(&env.config.addr, &self.avoided);
            }
            hop = follow(self.graph.path_back_from(&self.detours, &envelope.to), envelope);
            if hop == envelope.to && !self.bypasses.admit(&hop, env.now) {
                return Some(follow(self.graph.path_back_from(&self.paths, &envelope.to), envelope));
            }
        }
        Some(hop)
    }

    /// Whether a neighbour can be relied on to forward. Asking is what has it probed.
    fn forwards(&mut self, neighbour: &Addr, env: &Env) -> bool {
        let interval = if self.is_quiet() { QUIET_PROBE_INTERVALS[0] } else { PROBE_INTERVAL };
        let link = self.links.entry(neighbour.clone()).or_default();
        link.probe(interval, env);
        link.forwards(env.now) && !self.avoided.contains(neighbour)
    }
}

fn is_payee_check(op: &Op) -> bool {
    matches!(op, Op::Peer(PeerOp::CurrenciesOf(_) | PeerOp::CurrencyOf(_)))
}

/// Writes a path into the envelope, and returns its first hop. `path_back` has the nodes between, the last first.
fn follow(mut path_back: Vec<Addr>, envelope: &mut Envelope) -> Addr {
    path_back.insert(0, envelope.to.clone());
    envelope.detour = path_back;
    envelope.detour.pop().expect("a path has its destination")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{env::wal::Wal, testing};

    #[test]
    fn in_a_large_cluster_a_retry_goes_direct_only_once_the_overlay_has_long_brought_no_answer() {
        let mut env = Env::new(testing::config("a"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
        let graph = Graph::new(&routing::Routes::default(), &env.config.addr);
        let mut overlay = Overlay { paths: graph.paths(&env.config.addr, &[]), graph, ..Overlay::default() };
        let carried = [Duration::ZERO, ANSWER_TIMEOUT / 2, ANSWER_TIMEOUT].map(|now| {
            env.now = now;
            overlay.send_request(
                "b".into(),
                Request::new(1, false, Op::Peer(PeerOp::CurrencyOf(1.into()))),
                false,
                &mut env,
            );
            std::mem::take(&mut overlay.carried)
        });
        assert_eq!(carried, [1, 1, 0]);
    }
}
