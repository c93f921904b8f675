//! Takes and answers [bundles](crate::payments::bundle) of plain payments and reads.

use ledger::{Absence, Applied, Refusal, Terms};
use wire::Answer;

use super::answers::answer;
use crate::{
    context::{Context, PendingRequest},
    group::Group,
    leader::Leader,
    payments::bundle::{Bundle, Call, Pay, Read},
};

impl Leader {
    /// Queues the payments that need nothing but an entry, and adds the others to `singles`.
    pub fn take_payments(
        &mut self,
        mut payments: Bundle<Pay>,
        singles: &mut Vec<PendingRequest>,
        group: &Group,
        cx: &Context,
    ) {
        payments.retain(singles, |&mut Pay { transfer, .. }| {
            // Whether a hold defers a payment depends on the payer's others, so each of those must be queued before the next is judged.
            group.shard.open_holds(transfer.from).is_empty()
                && transfer.id.validate().is_ok()
                && self.reason_to_defer(transfer, Terms::NONE, Absence::default(), group, cx).is_none()
        });
        self.proposals.push_payments(payments);
    }

    pub fn take_reads(&mut self, reads: Bundle<Read>) {
        for call in &reads.calls {
            self.placement.count_read(call.ask.0.key(), &reads.origin.caller(call));
        }
        self.proposals.push_reads(reads);
    }

    /// Takes one result for each payment.
    pub(super) fn answer_payments(
        &mut self,
        Bundle { mut origin, calls, .. }: Bundle<Pay>,
        results: &mut impl Iterator<Item = Result<Applied, Refusal>>,
        group: &Group,
        cx: &mut Context,
    ) {
        let latency = cx.env.now - origin.arrival;
        let whole_wait = cx.callers_wait() + latency;
        for frame in calls.chunk_by(|one, next| one.client == next.client) {
            cx.env.output.expect_answers(frame[0].client, origin.token, frame.len());
            for (call, result) in frame.iter().zip(&mut *results) {
                let Ok(Applied::Paid { outcome, replayed }) = result else {
                    answer(origin.single_out(*call), result, group, cx);
                    continue;
                };
                if !replayed {
                    self.placement.load.count_transfer(call.ask.transfer.from.key(), origin.arrival);
                }
                cx.load.record_payment(whole_wait);
                cx.env.metrics.paid(outcome, replayed, latency);
                cx.env.output.answer(origin.caller(call), Answer::Paid { outcome, replayed });
            }
        }
    }
}

pub(super) fn answer_reads(Bundle { mut origin, calls, .. }: Bundle<Read>, group: &Group, cx: &mut Context) {
    for call @ Call { ask: Read(account), .. } in calls {
        match group.shard.account(account) {
            Ok(account) => cx.env.output.answer(origin.caller(&call), Answer::Account(account)),
            Err(_) => cx.returned.push(origin.single_out(call)),
        }
    }
}
