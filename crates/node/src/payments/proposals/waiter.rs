//! Who waits for a command, and what that command moves.

use ledger::{Receipt, Terms, Transfer};
use wire::{Op, PeerOp};

use crate::{
    context::PendingRequest,
    payments::bundle::{Bundle, Write},
};

/// Who is told the result of a command.
pub(crate) enum Waiter {
    Caller(PendingRequest),
    /// The callers of several commands in a row.
    Writers(Bundle<Write>),
    /// This leader's own step of a handoff or of a load. The result is read from the shard's state.
    Step,
    /// `Archiving` counts these two kinds, to limit how many are outstanding.
    Archived,
    Forget,
    /// The file that waits for this mark may be written.
    Mark,
    /// The verdict on a shard that seemed older than its archive.
    Compare,
    /// `Counting` counts its commands.
    Time,
    Nobody,
}

impl Waiter {
    /// How many commands it waits for.
    pub fn commands(&self) -> usize {
        if let Waiter::Writers(writes) = self { writes.calls.len() } else { 1 }
    }

    pub(super) fn payments(&self) -> impl Iterator<Item = (Transfer, &Terms)> {
        let (single, bundled) = match self {
            Waiter::Caller(request) => (request.op.payment(), &[][..]),
            Waiter::Writers(writes) => (None, &writes.calls[..]),
            _ => (None, &[][..]),
        };
        single.into_iter().chain(bundled.iter().filter_map(|call| Some((call.ask.transfer()?, Terms::NONE))))
    }

    pub(super) fn receipts(&self) -> &[Receipt] {
        match self {
            Waiter::Caller(PendingRequest { op: Op::Peer(PeerOp::Deliver(delivery)), .. }) => &delivery.receipts,
            _ => &[],
        }
    }
}
