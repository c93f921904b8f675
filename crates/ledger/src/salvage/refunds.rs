//! Counts a rebuilt refund against its payment.
//!
//! **Invariant:** the refunds that a payment can still get come to no more than is left after the rebuilt ones. No credit says whether
//! its refund was partial. So it is taken for a partial one, which rules out a whole one just as well.

use super::{
    Evidence, Provenance, Setback,
    pairing::Orphan,
    pieces::{Pieces, Recorded},
};
use crate::{Instruction, Mark, Original, Progress, Query, Rules, Ruling};

/// The rules for the mark of a lost debit, if it is a refund. Its payment may be among the `orphans` too.
pub(super) fn rules_of_mark<E: Evidence>(
    pieces: &Pieces,
    Orphan { instruction: Instruction { transfer: refund, terms }, traces, .. }: &Orphan,
    orphans: &[Orphan],
    evidence: &mut E,
) -> Result<Rules, Setback<E::Error>> {
    let (Some(id), piece) = (terms.refund_of, pieces.of(refund.from.key())) else { return Ok(Rules::default()) };
    let uncounted =
        Rules { partial: true, ruling: Ruling { refunds: Mark::UNCOUNTED, ..Ruling::NONE }, ..Rules::default() };
    let (refunds, left) = match pieces
        .search(Query::RefundMark { refunder: refund.from, payer: refund.to, id }, evidence)?
    {
        None
        | Some(Progress::Undecided(_) | Progress::PartlyRefunded(Mark::Partial { refunds: Mark::UNCOUNTED, .. })) => {
            return Ok(uncounted);
        }
        Some(Progress::PartlyRefunded(Mark::Partial { refunds, refundable, .. })) => (refunds, refundable),
        Some(Progress::Absent(_)) if let Some(paid) = traces.refunded_amount => (0, paid.get()),
        // Before format 6 the credits did not keep that, so a payment that is lost is taken to have been as large as its refund.
        Some(Progress::Absent(_)) => {
            let mut lost = orphans.iter().map(|orphan| orphan.instruction.transfer);
            let payment = match pieces.look_up((refund.to, id), evidence)? {
                Recorded::Unknown => return Ok(uncounted),
                known => known.record(),
            };
            let paid = match Original::of(*refund, payment.as_ref()) {
                Original::Paid(amount) => Some(amount),
                _ => lost.find(|it| (it.id, it.from, it.to) == (id, refund.to, refund.from)).map(|it| it.amount),
            };
            (0, paid.unwrap_or(refund.amount).max(refund.amount).get())
        }
        Some(_) => (0, 0),
    };
    let refundable = match left.checked_sub(refund.amount.get()) {
        // This refund was committed, so one that leaves it no room was not.
        None if pieces.unproven_tails.contains(&piece.source) => {
            return Err(Setback::Demoted(piece.source, Provenance::Past));
        }
        refundable => refundable.unwrap_or(0),
    };
    let ruling = Ruling { refundable, refunds: refunds.saturating_add(1), ..Ruling::NONE };
    // Era 0 may be of format 3, which has no rules.
    Ok(if piece.shard.present().era() > 0 {
        Rules { partial: true, ruling, ..Rules::default() }
    } else {
        Rules::default()
    })
}
