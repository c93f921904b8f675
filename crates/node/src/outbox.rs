//! Gathers one turn's effects, so that each other node gets one packet however many replicas wrote to it.

use std::{collections::BTreeMap, time::Duration};

use wire::{Addr, Answer, Note, Op, Packet, PeerMessage, Response};

use crate::{ClientId, Effect, SnapshotId, SnapshotWrite};

/// Who waits for an answer, and under which request id.
#[derive(Clone, Debug)]
pub(crate) enum Caller {
    Client(ClientId, u64),
    Node(Addr, u64),
}

/// Messages that carry entries, slices or parcels may be megabytes each. This many stay well within a frame.
const PACKET_BULKY_MESSAGES: usize = 8;

/// Clients' requests that are only passing through wait this long at most for a packet to share.
const FORWARD_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Outbox {
    pub effects: Vec<Effect>,
    messages: BTreeMap<Addr, Vec<PeerMessage>>,
    responses: Vec<Effect>,
    /// When the forwarded requests that wait in `messages` leave, with company or without.
    next_forward: Duration,
}

impl Outbox {
    pub fn send(&mut self, to: &Addr, message: PeerMessage) {
        match self.messages.get_mut(to) {
            Some(messages) => messages.push(message),
            None => _ = self.messages.insert(to.clone(), vec![message]),
        }
    }

    pub fn answer(&mut self, caller: Caller, answer: Answer) {
        match caller {
            Caller::Client(client, id) => self.responses.push(Effect::Respond(client, Response { id, answer })),
            Caller::Node(addr, id) => self.send(&addr, PeerMessage::Response(Response { id, answer })),
        }
    }

    pub fn note(&mut self, note: Note) {
        self.effects.push(Effect::Note(note));
    }

    pub fn write_snapshot(&mut self, file: SnapshotId, write: SnapshotWrite) {
        self.effects.push(Effect::Snapshot(file, write));
    }

    /// What the node has sent to itself, as when it leads both the payer's shard and the payee's.
    pub fn take_own(&mut self, own: &Addr) -> Vec<PeerMessage> {
        self.messages.remove(own).unwrap_or_default()
    }

    /// When `flush` must run again, for what it held back.
    pub fn next_flush(&self) -> Option<Duration> {
        (!self.messages.is_empty()).then_some(self.next_forward)
    }

    /// Clients come last: a write or a packet holds up a whole batch, and a response only one caller.
    pub fn flush(&mut self, now: Duration, packet: impl Fn(Vec<PeerMessage>) -> Packet) {
        let is_due = now >= self.next_forward;
        for (to, mut messages) in
            self.messages.extract_if(.., |_, messages| is_due || !messages.iter().all(is_forwarded))
        {
            if is_due && messages.iter().any(is_forwarded) {
                self.next_forward = now + FORWARD_INTERVAL;
            }
            while !messages.is_empty() {
                let mut bulky = messages.iter().enumerate().filter(|(_, message)| message.is_bulky());
                let end = bulky.nth(PACKET_BULKY_MESSAGES).map_or(messages.len(), |(position, _)| position);
                let rest = messages.split_off(end);
                self.effects.push(Effect::Send(to.clone(), packet(std::mem::replace(&mut messages, rest))));
            }
        }
        self.effects.append(&mut self.responses);
    }
}

fn is_forwarded(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Request(request) if !matches!(request.op, Op::Peer(_)))
}
