//! Counts of what each node sends to other nodes, by kind of message. A packet counts whether or not it arrives.

use std::collections::{BTreeMap, BTreeSet};

use node::{ArchiveTask, Effect};
use wire::{Envelope, Op, Packet, Payload, PeerMessage, PeerOp, Request};

use super::World;

/// What one node has sent of one kind.
#[derive(Clone, Debug, Default)]
pub struct Sent {
    /// Those that held at least one such message.
    pub packets: u64,
    /// Those that had to open a connection first, if [that has a cost](super::Capacity::connect_cost).
    pub cold_packets: u64,
    pub messages: u64,
    /// Of those messages, encoded.
    pub bytes: u64,
    pub peers: BTreeSet<usize>,
}

/// By kind. Each message counts under `all`, under its own name, such as `request`, and for some under a closer one, such
/// as `request.import`. The node's turns are the messages of the kind `turn`, its writes to the log those of `log`, and its looks at the fence those of `look`.
/// Each letter counts as a message of the kind `forward`. Frames to clients are the packets of `answer`, and not of `all`.
pub type Traffic = BTreeMap<String, Sent>;

impl World {
    /// Starts to count, from zero.
    pub fn count_traffic(&mut self) {
        self.traffic = Some(vec![Traffic::new(); self.hosts.len()]);
    }

    /// What the node has sent since [`World::count_traffic`]. None if that was never called.
    pub fn traffic(&self, node: usize) -> Option<&Traffic> {
        self.traffic.as_ref().map(|nodes| &nodes[node])
    }

    pub(super) fn count_turn(&mut self, node: usize, effects: &[Effect]) {
        let Some(nodes) = &mut self.traffic else { return };
        nodes[node].entry("turn".into()).or_default().messages += 1;
        for effect in effects {
            if let Effect::Respond(_, responses) = effect {
                let answers = nodes[node].entry("answer".into()).or_default();
                answers.packets += 1;
                answers.messages += responses.len() as u64;
            }
            if let Effect::Archive(_, ArchiveTask::LookAtFence { .. }) = effect {
                nodes[node].entry("look".into()).or_default().messages += 1;
            }
            let Effect::Log(write) = effect else { continue };
            let log = nodes[node].entry("log".into()).or_default();
            log.messages += 1;
            log.bytes += write.bytes.len() as u64;
        }
    }

    pub(super) fn count_packet(&mut self, from: usize, to: usize, packet: &Packet, is_cold: bool) {
        let Some(nodes) = &mut self.traffic else { return };
        let mut messages = BTreeMap::<String, (u64, u64)>::new();
        let mut add = |kinds: Vec<String>, size: usize| {
            for kind in kinds.into_iter().chain(["all".to_owned()]) {
                let (count, bytes) = messages.entry(kind).or_default();
                *count += 1;
                *bytes += size as u64;
            }
        };
        for message in &packet.messages {
            if let PeerMessage::Mail(envelopes) = message {
                for envelope in envelopes {
                    let size = postcard::to_allocvec(envelope).expect("a letter could not be encoded").len();
                    add(vec![format!("forward.{}", <&str>::from(&envelope.letter)), "forward".into()], size);
                }
            } else {
                let mut encoded = Vec::new();
                wire::encode(message, &mut encoded);
                add(kinds(message).collect(), encoded.len());
            }
        }
        for (kind, (count, bytes)) in messages {
            let sent = nodes[from].entry(kind).or_default();
            sent.packets += 1;
            sent.cold_packets += u64::from(is_cold);
            sent.messages += count;
            sent.bytes += bytes;
            sent.peers.insert(to);
        }
    }
}

fn kinds(message: &PeerMessage) -> impl Iterator<Item = String> + use<> {
    let name: &str = message.into();
    let detail: Option<&str> = match message {
        PeerMessage::Raft(raft) | PeerMessage::RaftWithBoots(raft, _) => {
            (!raft.entries.is_empty()).then_some("entries")
        }
        PeerMessage::Request(Request {
            op: Op::Peer(PeerOp::Import { is_sealed: true, .. } | PeerOp::CheckedImport { is_sealed: true, .. }),
            ..
        }) => Some("sealed_import"),
        PeerMessage::Request(request) => Some(request.op.name()),
        PeerMessage::Forward(Envelope { payload: Payload::Request(Request { op: Op::Peer(op), .. }), .. }) => {
            Some(op.into())
        }
        PeerMessage::Forward(Envelope { payload: Payload::Response(response), .. }) => Some((&response.answer).into()),
        PeerMessage::Response(response) => Some((&response.answer).into()),
        _ => None,
    };
    detail.map(|detail| format!("{name}.{detail}")).into_iter().chain([name.to_owned()])
}
