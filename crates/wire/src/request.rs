//! Requests and responses. Every request is safe to send again, to any node.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use types::{Instruction, Key, Opener, Terms, Transfer};

use crate::{AdminOp, Answer, DataOp, PeerOp, TokenId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The caller's own number, repeated in the response. It may have a [tag](Request::tag_id).
    pub id: u64,
    pub relay: Relay,
    /// Only a node is believed, when it passes on a request that came over HTTP or that it relays.
    pub token: TokenId,
    pub op: Op,
}

/// Whether a node that is not the leader should pass a request on, and why.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relay {
    /// It should redirect the caller.
    No,
    /// The caller cannot reach the leader, and has probably tried.
    Detour,
    /// It is a first attempt, which may wait a little to share packets with others.
    Gateway,
}

/// The top 16 bits of a tagged id. No release gives any other call an id so high.
const ID_TAG: u64 = 0xf0f0 << 48;
const ID_TAG_MASK: u64 = 0xffff << 48;

impl Request {
    /// A tagged id asks for what only this release can do, where the caller cannot tell a node's release. A node of the last
    /// one would close the connection on a new operation, but takes a tagged request for a plain one.
    ///
    /// - An `Open` or an `Issue` becomes a *probe*, which creates nothing, and gets `NotOpen` where it would have.
    /// - An `Assign` changes nothing, and gets `OtherVersion`.
    /// - A `Keep` is taken only from the leader of the first key. If it is of a node's record, gossip
    ///   of every node's comes before its answer.
    pub fn tag_id(id: u64) -> u64 {
        ID_TAG | id & !ID_TAG_MASK
    }

    pub fn is_tagged(id: u64) -> bool {
        id & ID_TAG_MASK == ID_TAG
    }

    pub fn new(id: u64, is_detour: bool, op: Op) -> Request {
        Request { id, relay: if is_detour { Relay::Detour } else { Relay::No }, token: TokenId::NONE, op }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Response {
    pub id: u64,
    pub answer: Answer,
    /// A congested node asks the caller to send it nothing for this long, and then all that has gathered in one frame.
    pub pause_ms: u16,
}

impl Response {
    /// The longest pause that a node asks for, or a caller keeps: what 10,000 callers need at 5,000 frames a second.
    pub const MAX_PAUSE: Duration = Duration::from_secs(2);

    pub fn new(id: u64, answer: Answer) -> Response {
        Response { id, answer, pause_ms: 0 }
    }
}

/// An operation, by its audience. `Redirect`, `Retry`, `Invalid` and `Denied` can answer any.
/// [`Grant::allows`](crate::Grant::allows) says who may ask it.
#[derive(Clone, PartialEq)]
pub enum Op {
    Data(DataOp),
    Admin(AdminOp),
    /// Refused from clients.
    Peer(PeerOp),
}

// A payment is moved a dozen times, and no rarer operation may make it larger.
const _: () = assert!(size_of::<Op>() == 64);

impl Op {
    /// The smaller of the two operations that can carry it.
    pub fn pay(instruction: Instruction) -> Op {
        if instruction.terms.is_empty() {
            Op::Data(DataOp::Pay(instruction.transfer))
        } else {
            Op::Data(DataOp::PayWith(Box::new(instruction)))
        }
    }

    /// The transfer that it asks for, and its terms.
    #[inline]
    pub fn payment(&self) -> Option<(Transfer, &Terms)> {
        if let Op::Data(op) = self { op.payment() } else { None }
    }

    /// The same `Open` or `Issue`, by this call. Any other operation stays as it is.
    pub fn with_opener(self, opener: Opener) -> Op {
        match self {
            Op::Data(DataOp::Open { account, currency }) => Op::Data(DataOp::OpenAs { account, currency, opener }),
            Op::Data(DataOp::Issue { currency, supply }) => Op::Data(DataOp::IssueAs { currency, supply, opener }),
            op => op,
        }
    }

    /// The same order about a node or the policy, for this version of it. Any other operation stays as it is.
    pub fn with_version(self, version: u64) -> Op {
        match self {
            Op::Admin(AdminOp::Assign(node, intent) | AdminOp::AssignIf(node, intent, _)) => {
                Op::Admin(AdminOp::AssignIf(node, intent, Some(version)))
            }
            Op::Admin(AdminOp::EditPolicyIf(edit, known, _)) => {
                Op::Admin(AdminOp::EditPolicyIf(edit, known, Some(version)))
            }
            op => op,
        }
    }

    /// Whether it is part of an ordinary payment. Such requests are small and many, so they are worth gathering.
    pub fn is_routine(&self) -> bool {
        matches!(self, Op::Data(DataOp::Pay(_) | DataOp::PayWith(_) | DataOp::Read(_) | DataOp::AwaitCredit { .. }))
    }

    /// The key whose owner must answer. With none, the request is for one node or one group, which the caller names.
    pub fn key(&self) -> Option<Key> {
        match self {
            Op::Data(op) => op.key(),
            Op::Admin(op) => op.key(),
            Op::Peer(op) => op.key(),
        }
    }

    /// The variant's name, in snake case.
    pub fn name(&self) -> &'static str {
        match self {
            Op::Data(op) => op.into(),
            Op::Admin(op) => op.into(),
            Op::Peer(op) => op.into(),
        }
    }
}

/// A client's operation prints without its audience, which keeps traces short.
impl fmt::Debug for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Op::Data(op) => op.fmt(f),
            Op::Admin(op) => op.fmt(f),
            Op::Peer(op) => f.debug_tuple("Peer").field(op).finish(),
        }
    }
}

#[cfg(test)]
mod tests {
    use types::{Receipt, Timestamp, TransferId};

    use super::*;

    /// The numbers are those of the build before transfers had terms.
    #[test]
    fn a_plain_transfer_and_its_receipt_are_no_longer_for_the_terms_that_others_have() {
        let (id, amount) = (TransferId::new(Timestamp(1_800_000_000_000), 0), 250.try_into().unwrap());
        let (from, to) = (1001.into(), 1002.into());
        let transfer = Transfer { id, from, to, amount };
        let receipt = Receipt { number: 1, transfer: id, from, to, amount, currency: "PNY".parse().unwrap() };
        assert_eq!(postcard::to_stdvec(&Op::pay(transfer.into())).unwrap().len(), 26);
        assert_eq!(postcard::to_stdvec(&receipt).unwrap().len(), 29);
    }
}
