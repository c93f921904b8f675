//! Requests and responses. Every request is safe to send again, to any node.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use types::{FeedQuery, Instruction, Key, Opener, Terms, Transfer};

use crate::{AdminOp, Answer, DataOp, PeerOp, TokenId, Unavailable};

#[derive(Clone, Debug, PartialEq)]
pub struct Request {
    /// The response repeats it.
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

impl Request {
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

    /// Whether the payer is paused.
    #[inline]
    pub fn is_paused(&self) -> bool {
        matches!(self.answer, Answer::Retry(Unavailable::Paused))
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

    pub fn feed_query(&self) -> Option<FeedQuery> {
        if let Op::Data(DataOp::Feed(query) | DataOp::RehearsalFeed(query)) = self { Some(**query) } else { None }
    }

    /// The opening or the issue that follows this probe, by this call. Any other operation stays as it is.
    pub fn with_opener(self, opener: Opener) -> Op {
        match self {
            Op::Data(DataOp::ProbeOpen { account, currency }) => Op::Data(DataOp::OpenAs { account, currency, opener }),
            Op::Data(DataOp::ProbeIssue { currency, supply }) => Op::Data(DataOp::IssueAs { currency, supply, opener }),
            op => op,
        }
    }

    /// The order that follows this probe, for this version of the node's record or the policy. Any other operation stays as it is.
    pub fn with_version(self, version: u64) -> Op {
        match self {
            Op::Admin(AdminOp::ProbeAssign(node, intent)) => Op::Admin(AdminOp::AssignIf(node, intent, version)),
            Op::Admin(AdminOp::ProbeEdit(edit, known)) => Op::Admin(AdminOp::EditPolicyIf(edit, known, version)),
            op => op,
        }
    }

    /// Whether it is part of an ordinary payment, or of a bulk load. Such requests are small and many, so they are worth gathering.
    pub fn is_routine(&self) -> bool {
        use DataOp::*;
        matches!(self, Op::Data(Pay(_) | PayWith(_) | Read(_) | AwaitCredit { .. } | Open { .. }))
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
