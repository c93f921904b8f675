//! The overlay's link to one node: the envelopes that wait for a packet, and whether the node forwards.

use std::time::Duration;

use wire::{Addr, Answer, Envelope, Letter, Op, Payload, PeerMessage, PeerOp, Request, Response};

use super::tags::Tags;
use crate::{
    cluster::timeouts::{POST_INTERVAL, PROBE_TIMEOUT, QUIET_PROBE_INTERVALS},
    env::Env,
};

/// A link may send this many packets in a round for payee checks, since payments wait for those. In a large cluster a packet counts
/// once for each envelope in it, so a busy link, which always has others' checks to forward, sends once a round.
const URGENT_PACKETS_PER_ROUND: u32 = 4;
/// So many letters are worth a packet of their own.
pub(super) const LETTERS_PER_PACKET: usize = 12;

/// How soon an envelope gets a packet of its own.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    #[default]
    NextPost,
    NextRound,
    /// A payment waits for it before it can commit.
    Urgent,
}

#[derive(Default)]
pub(super) struct OverlayLink {
    queue: Vec<Envelope>,
    /// The highest in the queue.
    urgency: Urgency,
    last_packet: Duration,
    /// How many envelopes that held.
    last_length: u32,
    /// When the oldest envelope in the queue joined it.
    first_queued: Duration,
    /// When it last sent a probe, or the end of time while one is queued.
    last_probe: Option<Duration>,
    /// When it sent the first probe since the last came back.
    probe_out_since: Option<Duration>,
    /// A moving average of how long its probes have taken.
    round_trip: Duration,
}

impl OverlayLink {
    pub fn push(&mut self, envelope: Envelope, env: &Env) {
        self.urgency = self.urgency.max(match envelope.payload {
            Payload::Request(Request { op: Op::Peer(PeerOp::CurrenciesOf(_)), .. })
            | Payload::Response(Response { answer: Answer::Currencies { .. }, .. }) => Urgency::Urgent,
            _ if self.queue.len() >= LETTERS_PER_PACKET => Urgency::NextRound,
            Payload::Letter(Letter::Deliver(_) | Letter::Credited(_)) | Payload::Probe => Urgency::NextPost,
            _ => Urgency::NextRound,
        });
        if self.queue.is_empty() {
            self.first_queued = env.now;
        }
        self.queue.push(envelope);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// When its letters stop waiting for one of Raft's packets, if the node is a partner in replication.
    pub fn end_of_wait(&self) -> Duration {
        self.first_queued + POST_INTERVAL
    }

    /// Whether it may send a packet of its own. A payee check goes in any turn, but does not wake a busy node before its beat.
    pub fn is_due(&mut self, is_post: bool, round: Duration, is_large: bool, env: &mut Env) -> bool {
        if is_post {
            self.urgency = self.urgency.max(Urgency::NextRound);
        }
        match self.urgency {
            Urgency::NextPost => false,
            _ if is_post && (!is_large || self.last_packet + round <= env.now) => true,
            Urgency::NextRound => env.is_due_on_beat(self.last_packet + round),
            Urgency::Urgent => {
                let counted = if is_large { self.last_length.clamp(1, URGENT_PACKETS_PER_ROUND) } else { 1 };
                let due = self.last_packet + round * counted / URGENT_PACKETS_PER_ROUND;
                due <= env.now || env.is_due_on_beat(due)
            }
        }
    }

    pub fn send(&mut self, to: &Addr, tags: &Tags, env: &mut Env) {
        self.last_length = self.queue.len() as u32;
        let mut mail = Vec::new();
        self.queue.retain(|envelope| tags.shorten(envelope).map(|short| mail.push(short)).is_none());
        if !mail.is_empty() {
            env.output.send(to, PeerMessage::Mail(mail));
        }
        if self.queue.iter().any(|it| it.payload == Payload::Probe && it.from == env.config.addr) {
            self.probe_out_since.get_or_insert(env.now);
            self.last_probe = Some(env.now);
        }
        env.output.send_all(to, self.queue.drain(..).map(PeerMessage::Forward));
        (self.urgency, self.last_packet) = (Urgency::NextPost, env.now);
    }

    /// Queues a probe, if one is due.
    pub fn probe(&mut self, interval: Duration, env: &Env) {
        if self.last_probe.is_none_or(|last| env.now >= last.saturating_add(interval)) {
            self.last_probe = Some(Duration::MAX);
            self.push(Envelope::new(env.config.addr.clone(), env.config.addr.clone(), Payload::Probe), env);
        }
    }

    pub fn probe_returned(&mut self, now: Duration) {
        if let Some(sent) = self.probe_out_since.take() {
            self.round_trip = (7 * self.round_trip + (now - sent)) / 8;
        }
    }

    /// How long its probes have lately taken, or the one that is out, if that is longer.
    pub fn lag(&self, now: Duration) -> Duration {
        self.probe_out_since.map_or(self.round_trip, |sent| self.round_trip.max(now - sent))
    }

    pub fn forwards(&self, now: Duration) -> bool {
        self.probe_out_since.is_none_or(|sent| now < sent + POST_INTERVAL + PROBE_TIMEOUT)
    }

    /// Whether it holds nothing that a new link would not.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.queue.is_empty() && self.probe_out_since.is_none() && now >= self.last_packet + QUIET_PROBE_INTERVALS[1]
    }
}
