//! What ties a start of a node, as its log records it, to a witness.

use wire::Boot;

use crate::format;

/// One start of a node on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub nonce: u64,
    pub boot: Boot,
    /// The nonce of the witness that vouched for the disk when this run began; with none, its own.
    pub after: u64,
}

impl Run {
    pub fn encode(&self) -> Vec<u8> {
        [self.nonce, self.boot.0, self.after].map(u64::to_le_bytes).concat()
    }

    pub fn decode(body: &[u8]) -> Option<Run> {
        format::words(body).map(|[nonce, boot, after]| Run { nonce, boot: Boot(boot), after })
    }
}
