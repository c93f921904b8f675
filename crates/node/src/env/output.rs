//! Collects one turn's effects. Messages are coalesced, so each other node gets one packet however many replicas wrote
//! to it.

use std::collections::BTreeMap;

use wire::{Addr, Answer, DeliveryId, Letter, Note, Op, Packet, PeerMessage, PeerOp, Request, Response, TokenId};

use crate::{ClientId, Effect, SnapshotId, SnapshotWrite};

/// Who waits for an answer, and under which request id.
#[derive(Clone, Debug, Hash)]
pub(crate) enum Caller {
    Client(ClientId, TokenId, u64),
    Node(Addr, u64),
    /// A node whose request came through the overlay. The answer returns that way.
    Overlay(Addr, u64),
    /// A node whose delivery came as a letter.
    Mail(Box<(Addr, DeliveryId)>),
}

/// A turn's answers to one client, for one token.
pub(crate) struct ClientFrame {
    pub client: ClientId,
    pub token: TokenId,
    pub responses: Vec<Response>,
}

/// The most bulky messages in one packet. Entries, slices and parcels may be megabytes each, and this many seldom need
/// more than one frame.
const PACKET_BULKY_MESSAGES: usize = 8;
/// The most messages of any kind. An envelope may be tens of kilobytes.
const PACKET_MESSAGES: usize = 1024;

/// The order in which a turn's packets leave.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    SealedParcel,
    Raft,
    Other,
}

impl Rank {
    fn of(message: &PeerMessage) -> Rank {
        match message {
            PeerMessage::Request(Request { op: Op::Peer(PeerOp::CheckedImport { is_sealed: true, .. }), .. }) => {
                Rank::SealedParcel
            }
            _ if message.raft().is_some() => Rank::Raft,
            _ => Rank::Other,
        }
    }
}

#[derive(Default)]
pub(crate) struct Output {
    pub effects: Vec<Effect>,
    /// Answers that leave whatever the node's state.
    pub ungated: Vec<Effect>,
    messages: BTreeMap<Addr, Vec<PeerMessage>>,
    pub frames: Vec<ClientFrame>,
    /// The place of each in `frames`, and of the one that was last added to.
    #[expect(clippy::disallowed_types, reason = "the node numbers its clients, and it makes their tokens")]
    frame_places: rustc_hash::FxHashMap<(ClientId, TokenId), usize>,
    last_frame: usize,
    overlay_responses: Vec<(Addr, Response)>,
    pub letters: Vec<(Addr, Letter)>,
}

impl Caller {
    /// That of a client. A node has none.
    pub fn token(&self) -> TokenId {
        if let Caller::Client(_, token, _) = self { *token } else { TokenId::NONE }
    }
}

impl Output {
    pub fn send(&mut self, to: &Addr, message: PeerMessage) {
        match self.messages.get_mut(to) {
            Some(messages) => messages.push(message),
            None => _ = self.messages.insert(to.clone(), vec![message]),
        }
    }

    pub fn send_all(&mut self, to: &Addr, messages: impl Iterator<Item = PeerMessage>) {
        self.messages.entry(to.clone()).or_default().extend(messages);
    }

    /// Makes room for so many answers to this client.
    pub fn expect_answers(&mut self, client: ClientId, token: TokenId, count: usize) {
        self.frame(client, token).reserve(count);
    }

    #[inline]
    fn frame(&mut self, client: ClientId, token: TokenId) -> &mut Vec<Response> {
        if self.frames.get(self.last_frame).is_none_or(|frame| (frame.client, frame.token) != (client, token)) {
            self.last_frame = *self.frame_places.entry((client, token)).or_insert_with(|| {
                self.frames.push(ClientFrame { client, token, responses: Vec::new() });
                self.frames.len() - 1
            });
        }
        &mut self.frames[self.last_frame].responses
    }

    #[inline]
    pub fn answer(&mut self, caller: Caller, mut answer: Answer) {
        match caller {
            Caller::Client(client, token, id) => {
                answer.leave_out_tokens(id);
                self.frame(client, token).push(Response::new(id, answer))
            }
            Caller::Node(addr, id) => self.send(&addr, PeerMessage::Response(Response::new(id, answer))),
            Caller::Overlay(addr, id) => self.overlay_responses.push((addr, Response::new(id, answer))),
            Caller::Mail(sender) => {
                let (addr, delivery) = *sender;
                let is_credited = matches!(answer, Answer::Delivered(part) if part == delivery.prefix);
                self.post(addr, if is_credited { Letter::Credited(delivery) } else { Letter::Returned(delivery) })
            }
        }
    }

    /// The overlay takes it at the end of the turn.
    pub fn post(&mut self, to: Addr, letter: Letter) {
        self.letters.push((to, letter));
    }

    /// Answers an operator who is reviving or salvaging these very nodes, and must hear of a `Conflict` though they have no lease.
    pub fn answer_in_any_state(&mut self, caller: Caller, answer: Answer) {
        match caller {
            Caller::Client(client, _, id) => {
                self.ungated.push(Effect::Respond(client, vec![Response::new(id, answer)]))
            }
            node => self.answer(node, answer),
        }
    }

    pub fn take_overlay_responses(&mut self) -> Vec<(Addr, Response)> {
        std::mem::take(&mut self.overlay_responses)
    }

    /// Whether a packet will go to this node at the end of the turn.
    pub fn has_messages_for(&self, node: &Addr) -> bool {
        self.messages.contains_key(node)
    }

    pub fn note(&mut self, note: Note) {
        self.effects.push(Effect::Note(note));
    }

    pub fn write_snapshot(&mut self, file: SnapshotId, write: SnapshotWrite) {
        self.effects.push(Effect::Snapshot(file, write));
    }

    /// Takes the messages that the node has sent to itself, as when it leads both the payer's shard and the payee's.
    pub fn take_own(&mut self, own: &Addr) -> Vec<PeerMessage> {
        self.messages.remove(own).unwrap_or_default()
    }

    /// Turns the queued messages into packets. Those that a commit or a seal waits for go first, which counts on a slow machine.
    /// Responses to clients go last, since a delayed write or packet holds up a whole batch and a delayed response only one caller.
    pub fn flush(&mut self, packet: impl Fn(&Addr, Vec<PeerMessage>) -> Packet) {
        let mut queues = Vec::from_iter(std::mem::take(&mut self.messages));
        queues.sort_by_key(|(_, messages)| messages.iter().map(Rank::of).min());
        for (to, mut messages) in queues {
            while !messages.is_empty() {
                let mut bulky = messages.iter().enumerate().filter(|(_, message)| message.is_bulky());
                let end = bulky.nth(PACKET_BULKY_MESSAGES).map_or(messages.len(), |(position, _)| position);
                let rest = messages.split_off(end.min(PACKET_MESSAGES));
                self.effects.push(Effect::Send(to.clone(), packet(&to, std::mem::replace(&mut messages, rest))));
            }
        }
        self.frame_places.clear();
        let frames = self.frames.drain(..).filter(|frame| !frame.responses.is_empty());
        self.effects.extend(frames.map(|frame| Effect::Respond(frame.client, frame.responses)));
    }
}

#[cfg(test)]
mod tests {
    use ledger::{Key, Stream};

    use super::*;

    /// Its sender would otherwise drop the receipts for the half that a split has taken elsewhere.
    #[test]
    fn a_letter_is_returned_unless_its_whole_prefix_was_credited() {
        let delivery = DeliveryId { stream: Stream(Key(0)), prefix: "1".parse().unwrap(), through: 7 };
        for (part, reply) in [("1", Letter::Credited(delivery)), ("10", Letter::Returned(delivery))] {
            let (mut output, sender) = (Output::default(), Addr::from("a"));
            output.answer(Caller::Mail(Box::new((sender.clone(), delivery))), Answer::Delivered(part.parse().unwrap()));
            assert_eq!(output.letters, [(sender, reply)]);
        }
    }
}
