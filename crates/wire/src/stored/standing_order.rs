//! What a shard's log keeps for the cluster as a whole. Since [`Format::V6`](crate::Format::V6).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use types::Timestamp;

use crate::{Addr, ClusterId, Fingerprint, NodeRecord, Settings, Token};

/// A restored shard still has the orders of the cluster that it was copied from. So those that end with a cluster name it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StandingOrder {
    Settings(ClusterId, Settings),
    Node(ClusterId, NodeRecord),
    Token(Arc<Token>),
    /// The tokens that expire by this time, and are not revoked, are forgotten. Since [`Format::V7`](crate::Format::V7).
    Lapsed(Timestamp),
}

/// What a standing order is about. It replaces any earlier one with the same subject.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Settings(ClusterId),
    Node(ClusterId, Addr),
    Token(Fingerprint),
    /// It is apart from its token, so that nothing replaces it.
    Revocation(Fingerprint),
    Lapsed,
}

impl StandingOrder {
    pub fn subject(&self) -> Subject {
        match self {
            StandingOrder::Settings(cluster, _) => Subject::Settings(*cluster),
            StandingOrder::Node(cluster, record) => Subject::Node(*cluster, record.addr.clone()),
            StandingOrder::Token(token) if token.revoked => Subject::Revocation(token.fingerprint),
            StandingOrder::Token(token) => Subject::Token(token.fingerprint),
            StandingOrder::Lapsed(_) => Subject::Lapsed,
        }
    }

    pub fn text(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an order could not be encoded").into()
    }

    pub fn from_text(text: &[u8]) -> postcard::Result<StandingOrder> {
        postcard::from_bytes(text)
    }
}

impl Subject {
    pub fn bytes(&self) -> Bytes {
        postcard::to_stdvec(self).expect("an order's subject could not be encoded").into()
    }
}
