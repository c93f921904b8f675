//! The check of a payer's funds, pockets, holds, freeze and closure.

use crate::{
    Hold, HoldTerm, PocketName, Rejection, TransferId,
    store::{Restrictions, StoredAccount},
};

/// Whether the payer may spend, or hold, this `total` from the pockets in `draw`. None stands for `main`.
#[inline(always)]
pub(crate) fn judge_spending(
    payer: &StoredAccount,
    restrictions: &Restrictions,
    total: u64,
    term: Option<HoldTerm>,
    draw: &[PocketName],
) -> Result<(), Rejection> {
    if restrictions.closed {
        return Err(Rejection::AccountClosed);
    }
    let captured = match term {
        Some(HoldTerm::Capture(id)) => restrictions.hold(id).ok_or(Rejection::HoldNotOpen)?.amount.get(),
        Some(HoldTerm::Open(_)) | None => 0,
    };
    let (sequence, balance) = (payer.sequence, payer.balance);
    if restrictions.frozen && total > captured {
        Err(Rejection::AccountFrozen)
    } else if balance < total {
        Err(Rejection::InsufficientFunds { sequence, balance })
    } else if balance - total < restrictions.held() - captured + restrictions.out_of_reach(balance, draw) {
        Err(Rejection::FundsHeld { sequence, balance })
    } else if matches!(term, Some(HoldTerm::Open(_))) && restrictions.holds.len() >= Hold::MAX_OPEN {
        Err(Rejection::TooManyHolds)
    } else {
        Ok(())
    }
}

/// The greatest total that [`judge_spending`] allows a payment which captures this hold, if it allows any.
pub(crate) fn spendable(
    payer: &StoredAccount,
    restrictions: &Restrictions,
    hold: Option<TransferId>,
    draw: &[PocketName],
) -> u64 {
    let captured = hold.and_then(|id| restrictions.hold(id)).map_or(0, |hold| hold.amount.get());
    let available = payer.balance - (restrictions.held() - captured) - restrictions.out_of_reach(payer.balance, draw);
    if restrictions.frozen { available.min(captured) } else { available }
}
