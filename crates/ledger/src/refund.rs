//! Refunds. A refund is a transfer from a payment's payee back to its payer, so the payee's shard alone decides it.
//!
//! **Invariant:** a payment has one refund, or partial ones that come to its amount at most, ever. The step that debits a refund also appends a *mark* to the
//! refunder's history, which names the payment by its payer and id. A mark is filed like an outcome: it is indexed while
//! it is remembered, it raises the floor when it is forgotten, and from then on a refund of that payment needs an
//! [`Absence`] that covers it. So the argument of `history::look_up` holds for marks as it does for ids.
//!
//! The mark of a partial refund says what is left, so only a payment's newest mark counts. Records are forgotten oldest first:
//! if any mark is remembered, the newest is. Otherwise the refund needs the newest that a look-up has found, with an absence
//! that shows that no newer one has been forgotten since.
//!
//! The payment's own record is with its payer. It never changes, so the proposer looks it up, and the command carries it.

use serde::{Deserialize, Serialize};

use crate::{
    Absence, Amount, Fact, Findings, Record, Refusal, Rejection, Rules, Ruling, Terms, Transfer, TransferId,
    books::Books,
    store::{Found, StoredRecord},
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
    /// A salvage has left its key undecided, which is enough for a replay too. Since format 5.
    Undecided,
}

/// What look-ups in the archive have shown of a payment's mark. It stays true, and the greater of two says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    Absent(Absence),
    Found,
    /// The newest mark that the absence covers is that of a partial refund, with this ruling. Since format 4.
    Partial {
        refunds: u16,
        refundable: u64,
        absence: Absence,
    },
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

impl Mark {
    /// The number of refunds in the mark of a rebuilt one, if the salvage could not read what was left. Since format 5.
    pub(crate) const UNCOUNTED: u16 = u16::MAX;

    /// What one mark shows, if it is the newest that `absence` covers.
    pub(crate) fn of(mark: &Record, absence: Absence) -> Mark {
        let Rules { partial, ruling: Ruling { refunds, refundable, .. }, .. } = *mark.terms().rules();
        if partial { Mark::Partial { refunds, refundable, absence } } else { Mark::Found }
    }

    /// The records that need not be searched again.
    pub(crate) fn absence(self) -> Absence {
        match self {
            Mark::Absent(absence) | Mark::Partial { absence, .. } => absence,
            Mark::Found => Absence::NONE,
        }
    }

    /// What it shows once no newer mark has been found in all that `absence` covers.
    pub(crate) fn as_of(self, absence: Absence) -> Mark {
        match self {
            Mark::Partial { refunds, refundable, .. } => Mark::Partial { refunds, refundable, absence },
            Mark::Absent(_) | Mark::Found => Mark::Absent(absence),
        }
    }
}

impl From<Absence> for Mark {
    fn from(absence: Absence) -> Mark {
        Mark::Absent(absence)
    }
}

impl Books<'_> {
    /// If the transfer is a refund: how its payment's refunds stand before it, or else why it may not be made.
    pub(crate) fn judge_refund(
        &self,
        refunder: &Found,
        refund: Transfer,
        terms: &Terms,
        findings: &Findings,
    ) -> Result<Result<Ruling, Rejection>, Refusal> {
        let Some(payment) = terms.refund_of else { return Ok(Ok(Ruling::NONE)) };
        let paid = match findings.original {
            Some(Original::Paid(amount)) => amount,
            Some(Original::Missing) => return Ok(Err(Rejection::UnknownPayment)),
            Some(Original::Undecided) => return Err(Refusal::Undecided),
            Some(Original::Unchecked) | None => return Err(Refusal::PayeeUnchecked),
        };
        let is_stale = |absence| self.store.needs_look_up(refunder.key, Some(refunder.account), payment, absence);
        let newest = match self.store.refund_mark(refund.from, refund.to, payment) {
            Some(remembered) => Mark::of(&remembered, Absence::NONE),
            None if findings.mark != Mark::Found && is_stale(findings.mark.absence()) => {
                return Err(Refusal::MarkForgotten);
            }
            None => findings.mark,
        };
        let (refunds, refundable) = match newest {
            Mark::Absent(_) => (0, paid.get()),
            Mark::Partial { refunds: Mark::UNCOUNTED, .. } if terms.rules().partial => return Err(Refusal::Undecided),
            Mark::Partial { refunds, refundable, .. } if terms.rules().partial => (refunds, refundable),
            Mark::Partial { .. } | Mark::Found => return Ok(Err(Rejection::AlreadyRefunded)),
        };
        // An undecided key may have been a refund of this payment.
        if self.may_lack(refunder.key, payment) {
            return Err(Refusal::Undecided);
        }
        Ok(if refund.amount.get() > refundable {
            Err(Rejection::RefundExceedsPayment)
        } else if refunds >= Rules::MAX_REFUNDS {
            Err(Rejection::TooManyRefunds)
        } else {
            Ok(Ruling { refunds, refundable, ..Ruling::NONE })
        })
    }

    /// Only a refund that has been debited uses up its payment. `rules` are those of its record.
    pub(crate) fn mark_refunded(&mut self, refund: Transfer, payment: TransferId, rules: &Rules) {
        let mark = StoredRecord::new(self.at, Transfer { id: payment, ..refund }, Fact::Refunded, 0);
        let ruling = Ruling { unpaid: 0, ..rules.ruling };
        let terms = Terms::default().with(Rules { partial: rules.partial, ruling, ..Rules::default() });
        self.store.edit(refund.from.key()).append_with(&mark, &terms);
    }
}
