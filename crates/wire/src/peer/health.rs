//! What nodes tell each other so that each can judge whether it is slower than the rest.

use serde::{Deserialize, Serialize};

/// The worst that a node has measured of itself in the last few tenths of a second. None means too little evidence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The percentage of time in which its process could not run.
    pub stalled_percent: Option<u8>,
    /// The percentage of packets lost on a typical link between it and another node. It is given only while some
    /// link is lossy.
    pub loss_percent: Option<u8>,
}

/// Counts of the network packets that one node has sent to another, as its transport saw them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    pub sent: u32,
    pub lost: u32,
}
