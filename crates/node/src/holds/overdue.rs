//! Keeps a payment out of the log while a hold that may be overdue would decide it.
//!
//! The ledger refuses such a payment too, by its entry's date. This spares the entry, and goes by the latest time that the clocks
//! may show, which can be a little after that date, or by all that a gap may have [hidden](Clock::hidden).

use ledger::{AccountId, Hold, Pocket, PocketName, Shard, Terms, Timestamp, Transfer};

use crate::{payments::proposals::Proposals, time::Clock};

/// Whether the payer has a hold that is open, or that has been given its date and is not applied yet.
#[inline]
pub(crate) fn has_holds(payer: AccountId, proposals: &Proposals, shard: &Shard) -> bool {
    !shard.open_holds(payer).is_empty() || proposals.first_unapplied_expiry(payer).is_some()
}

/// Whether the transfer might be rejected, paid, or paid in part, only because a hold is still open that may be overdue.
pub(crate) fn awaits_expiry(
    transfer: Transfer,
    terms: &Terms,
    proposals: &mut Proposals,
    shard: &Shard,
    clock: &Clock,
) -> bool {
    let may_have_come = |date, latest: Option<Timestamp>| latest.is_none_or(|time| time.plus(clock.hidden()) >= date);
    // A slow commit can outlast a short hold.
    if proposals.first_unapplied_expiry(transfer.from).is_some_and(|expires| may_have_come(expires, clock.latest())) {
        return true;
    }
    let holds = shard.open_holds(transfer.from);
    let Some(first) = holds.iter().map(|hold| hold.expires).min() else { return false };
    if !may_have_come(first, clock.latest_possible()) {
        return false;
    }
    if terms.rules().closes {
        return true;
    }
    let Ok(Some(payer)) = shard.account(transfer.from) else { return false };
    let mut needed = terms.total(transfer.amount);
    if let Some(id) = terms.uses_hold() {
        let Some(hold) = holds.iter().find(|hold| hold.id == id) else { return false };
        if may_have_come(hold.expires, clock.latest()) {
            return true;
        } else if needed <= hold.amount.get() && terms.opens_hold().is_none() {
            return false;
        }
        needed = needed.saturating_sub(hold.amount.get());
    }
    // What the whole balance cannot cover is rejected with or without the holds.
    let ahead = proposals.unapplied(transfer.from);
    if i128::from(terms.least_total(transfer.amount)) > i128::from(payer.balance) + ahead.credits {
        return false;
    }
    // The holds decide how much each pocket gives, and the payer's other requests that are ahead of this one may all succeed.
    let (pockets, draw, needed) = (shard.pockets(&payer), &terms.extras().draw, i128::from(needed) + ahead.debits);
    let is_decided = match pockets.first() {
        None => needed > payer.available().into(),
        Some(_) if terms.refund_of.is_some() || terms.extras().replaces.is_some() => true,
        Some(main) if draw.is_empty() => needed > main.available.into(),
        Some(_) => terms.uses_hold().is_some() || reaches_held_money(needed, draw, &pockets),
    };
    is_decided || terms.opens_hold().is_some() && holds.len() as i128 + ahead.new_holds >= Hold::MAX_OPEN as i128
}

/// Whether a draw of this amount asks any pocket for more than its holds have left.
fn reaches_held_money(mut needed: i128, draw: &[PocketName], pockets: &[Pocket]) -> bool {
    draw.iter().filter_map(|name| pockets.iter().find(|pocket| pocket.name == *name)).any(|pocket| {
        needed -= i128::from(pocket.available);
        needed > 0 && pocket.available < pocket.balance
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draw_waits_only_if_it_gets_as_far_as_held_money() {
        let pocket = |name: &str, balance, available| Pocket { name: name.parse().unwrap(), balance, available };
        let pockets = [pocket("main", 60, 30), pocket("gift", 6, 6)];
        let [main, gift] = [pockets[0].name, pockets[1].name];
        assert!(!reaches_held_money(36, &[gift, main], &pockets) && reaches_held_money(37, &[gift, main], &pockets));
        assert!(!reaches_held_money(30, &[main, gift], &pockets) && reaches_held_money(31, &[main, gift], &pockets));
        assert!(!reaches_held_money(100, &[gift], &pockets));
    }
}
