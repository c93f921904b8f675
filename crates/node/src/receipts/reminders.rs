//! Tells a payer's shard that a caller waits for one of its receipts, which would otherwise take its time as a letter.
//! Only speed depends on this.

use std::collections::BTreeMap;

use ledger::{AccountId, ReceiptId, Shard, Stream};
use wire::Letter;

use crate::context::Network;

#[derive(Default)]
pub(crate) struct Reminders {
    /// The number and the payee of each stream's latest awaited receipt. Its delivery brings the earlier ones.
    awaited: BTreeMap<Stream, (u64, AccountId)>,
}

impl Reminders {
    pub fn push(&mut self, payee: AccountId, ReceiptId { stream, number }: ReceiptId) {
        let latest = self.awaited.entry(stream).or_insert((number, payee));
        *latest = (number, payee).max(*latest);
    }

    pub fn advance(&mut self, shard: &Shard, net: &mut Network) {
        if !net.overlay.is_large() {
            return self.awaited.clear();
        }
        while let Some((stream, (number, payee))) = self.awaited.pop_first() {
            let receipt = ReceiptId { stream, number };
            if !shard.is_credited(payee, receipt)
                && let Some(leader) = net.hints.routes().get(stream.0).and_then(|route| route.leader())
            {
                net.env.output.post(leader.addr.clone(), Letter::Awaited(receipt));
            }
        }
    }
}
