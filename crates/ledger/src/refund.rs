//! Refunds. A refund is a transfer from a payment's payee back to its payer, so the payee's shard alone decides it.
//!
//! **Invariant:** a payment is refunded at most once, ever. The step that debits a refund also appends a *mark* to the
//! refunder's history, which names the payment by its payer and id. A mark is filed like an outcome: it is indexed while
//! it is remembered, it raises the floor when it is forgotten, and from then on a refund of that payment needs an
//! [`Absence`] that covers it. So the argument of `history::look_up` holds for marks as it does for ids.
//!
//! The payment's own record is with its payer. It never changes, so the proposer looks it up, and the command carries it.

use serde::{Deserialize, Serialize};

use crate::{
    Absence, Amount, Fact, Findings, Record, Refusal, Rejection, Transfer, TransferId,
    books::Books,
    store::{StoredAccount, StoredRecord},
};

/// What the proposer knew of the payment that a refund names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Original {
    /// It paid this amount to the refunder, which stays true.
    Paid(Amount),
    /// A confirmed look-up, made after the refund arrived, found no such payment.
    Missing,
    /// Nobody answered, which is enough for a replay.
    Unchecked,
}

/// What look-ups in the archive have shown of a payment's mark. It stays true, and the greater of two says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    Absent(Absence),
    Found,
}

impl Original {
    /// `outcome` is what the refund's payee has under the id that the refund names.
    pub fn of(refund: Transfer, outcome: Option<&Record>) -> Original {
        match outcome {
            Some(Record { transfer, fact: Fact::Debited(..), .. }) if transfer.to == refund.from => {
                Original::Paid(transfer.amount)
            }
            _ => Original::Missing,
        }
    }
}

impl Books<'_> {
    /// Why `refunder` may not make this refund of that payment, if there is a reason.
    pub(crate) fn objection_to_refund(
        &self,
        refunder: StoredAccount,
        refund: Transfer,
        payment: TransferId,
        findings: &Findings,
    ) -> Result<Option<Rejection>, Refusal> {
        let paid = match findings.original {
            Some(Original::Paid(amount)) => amount,
            Some(Original::Missing) => return Ok(Some(Rejection::UnknownPayment)),
            Some(Original::Unchecked) | None => return Err(Refusal::PayeeUnchecked),
        };
        let is_remembered = self.store.refund_mark(refund.from, refund.to, payment).is_some();
        match findings.mark {
            Mark::Absent(absence) if !is_remembered => {
                if self.store.needs_look_up(refund.from.key(), Some(refunder), payment, absence) {
                    return Err(Refusal::MarkForgotten);
                }
                Ok((refund.amount > paid).then_some(Rejection::RefundExceedsPayment))
            }
            _ => Ok(Some(Rejection::AlreadyRefunded)),
        }
    }

    /// Only a refund that has been debited uses up its payment.
    pub(crate) fn mark_refunded(&mut self, refund: Transfer, payment: TransferId) {
        let mark = StoredRecord::new(self.at, Transfer { id: payment, ..refund }, Fact::Refunded, 0);
        self.store.edit(refund.from.key()).append(&mark);
    }
}
