//! What shards tell each other about receipts without making a call. Since [`Format::V4`](crate::Format::V4).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{AccountId, Currency, Delivery, Prefix, ReceiptId, Stream};

/// Each letter stands alone, so it does no harm if it is lost, repeated, late, or taken to the wrong node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Letter {
    Deliver(Arc<Delivery>),
    /// Every cursor of the stream under the prefix has reached `through`.
    Credited(DeliveryId),
    /// The delivery was not credited, or only in part.
    Returned(DeliveryId),
    /// A caller waits for this receipt to be credited.
    Awaited(ReceiptId),
    /// Asks for the payees that the node has often needed, from this place in its cache on.
    WhichPayees(u32),
    /// Those between two places in the cache. There is no `next` after the last.
    Payees {
        first: u32,
        next: Option<u32>,
        payees: Box<[(AccountId, Currency)]>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeliveryId {
    pub stream: Stream,
    pub prefix: Prefix,
    pub through: u64,
}

impl DeliveryId {
    pub fn of(&Delivery { stream, prefix, through, .. }: &Delivery) -> DeliveryId {
        DeliveryId { stream, prefix, through }
    }
}

/// A hash of a node's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeTag(pub [u8; 4]);

/// An [`Envelope`](crate::Envelope) with a letter and no detour. Two addresses would be longer than most letters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortEnvelope {
    pub from: NodeTag,
    pub to: NodeTag,
    pub hops: u8,
    pub letter: Letter,
}
