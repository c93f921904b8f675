//! Tells a payer's shard that a caller waits for one of its receipts, which would otherwise take its time as a letter.
//! Only speed depends on this.

use std::{collections::VecDeque, time::Duration};

use ledger::{AccountId, ReceiptId, Shard};
use wire::Letter;

use super::timeouts::BUSY_REMINDER_DELAY;
use crate::context::Network;

/// Each with the time at which its caller began to wait.
#[derive(Default)]
pub(crate) struct Reminders(VecDeque<(Duration, AccountId, ReceiptId)>);

impl Reminders {
    pub fn push(&mut self, payee: AccountId, receipt: ReceiptId, now: Duration) {
        self.0.push_back((now, payee, receipt));
    }

    pub fn advance(&mut self, shard: &Shard, net: &mut Network) {
        if !net.overlay.takes_letters(net.env) {
            return self.0.clear();
        }
        let delay = if net.overlay.is_busy() { BUSY_REMINDER_DELAY } else { Duration::ZERO };
        while let Some((_, payee, receipt)) = self.0.pop_front_if(|(since, ..)| net.env.is_due(*since + delay)) {
            if !shard.is_credited(payee, receipt)
                && let Some(leader) = net.hints.routes().get(receipt.stream.0).and_then(|route| route.leader())
            {
                net.env.output.post(leader.addr.clone(), Letter::Awaited(receipt));
            }
        }
    }
}
