//! What a vote, an append or a heartbeat says about its sender's doubt.
//!
//! It travels in the message's context, of which Raft makes nothing in those three kinds. No other file knows the bytes.

use bytes::Bytes;
use raft::eraftpb::{Message, MessageType};

use crate::env::wal::Caveat;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Assurance {
    /// From a voter that is vouched for outright, or from a leader that vouches outright for whoever follows it.
    Outright(Caveat),
    /// From a provisional voter, or from a leader whose votes leave it in doubt. It does not tell of an overruling.
    Provisional { is_deferred: bool },
}

impl Assurance {
    /// What an empty context says.
    pub const PLAIN: Assurance = Assurance::Outright(Caveat::None);

    pub fn new(is_provisional: bool, caveat: Caveat) -> Assurance {
        match is_provisional {
            true => Assurance::Provisional { is_deferred: caveat == Caveat::Deferred },
            false => Assurance::Outright(caveat),
        }
    }

    pub fn is_outright(self) -> bool {
        matches!(self, Assurance::Outright(_))
    }

    pub fn caveat(self) -> Caveat {
        match self {
            Assurance::Outright(caveat) => caveat,
            Assurance::Provisional { is_deferred: true } => Caveat::Deferred,
            Assurance::Provisional { is_deferred: false } => Caveat::None,
        }
    }

    pub fn encode(self) -> Bytes {
        Bytes::from_static(match self {
            Assurance::Outright(Caveat::None) => b"",
            Assurance::Outright(Caveat::Overruled) => b"!",
            Assurance::Outright(Caveat::Deferred) => b"~",
            Assurance::Provisional { is_deferred: false } => b"?",
            Assurance::Provisional { is_deferred: true } => b"?~",
        })
    }

    /// Returns `None` for bytes that no node sends. In other kinds of message the context is Raft's own, and counts as empty.
    pub fn decode(message: &Message) -> Option<Assurance> {
        use MessageType::*;
        if !matches!(message.msg_type, MsgAppend | MsgHeartbeat | MsgRequestVoteResponse) {
            return Some(Assurance::PLAIN);
        }
        Some(match &message.context[..] {
            b"" => Assurance::Outright(Caveat::None),
            b"!" => Assurance::Outright(Caveat::Overruled),
            b"~" => Assurance::Outright(Caveat::Deferred),
            b"?" => Assurance::Provisional { is_deferred: false },
            b"?~" => Assurance::Provisional { is_deferred: true },
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The samples of a format hold a context as opaque bytes, so they would not notice a change.
    #[test]
    fn each_assurance_has_the_bytes_of_format_3() {
        let read =
            |context| Assurance::decode(&Message { msg_type: MessageType::MsgAppend, context, ..Message::default() });
        for (is_provisional, contexts) in [(false, ["", "!", "~"]), (true, ["?", "?", "?~"])] {
            for (caveat, context) in [Caveat::None, Caveat::Overruled, Caveat::Deferred].into_iter().zip(contexts) {
                let assurance = Assurance::new(is_provisional, caveat);
                assert_eq!(assurance.encode(), context);
                assert_eq!(read(context.into()), Some(assurance));
            }
        }
        assert_eq!(read("?!".into()), None);
    }
}
