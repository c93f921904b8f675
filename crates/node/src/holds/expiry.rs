//! Proposes the expiry of holds whose date has come, and keeps a hold that may be overdue from deciding any outcome.
//!
//! **Invariant:** the leader's clock only prompts a command, so every replica agrees on whether a capture or the expiry came
//! first. The command closes what is due by its entry's date, so it has an entry of its own. That is dated by a time which
//! has passed both by the wall clocks and by the count of the nodes.

use ledger::{AccountId, Command, Hold, Shard, Terms, Timestamp, Transfer};

use super::timers::{jumps_since, time_left};
use crate::{
    payments::proposals::{Proposals, Waiter},
    time::{Clock, MAX_SKEW},
};

/// Accounts in one command: about a millisecond's work, so that many holds which expire together delay no payment.
const MAX_ACCOUNTS: usize = 1024;

#[derive(Default)]
pub(crate) struct Expiry {
    is_outstanding: bool,
}

impl Expiry {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, clock: &mut Clock) {
        let Some(kept) = clock.kept() else { return };
        if self.is_outstanding || shard.with_expired_holds(kept.plus(MAX_SKEW)).next().is_none() {
            return;
        }
        clock.want_check();
        let Some(passed) = clock.earliest().map(|time| time.min(kept)) else { return };
        if let Some(command) = time_older_holds(passed, shard, clock) {
            self.is_outstanding = true;
            return proposals.push(command, Waiter::Expiry);
        }
        let accounts = Vec::from_iter(shard.with_expired_holds(passed).take(MAX_ACCOUNTS));
        if !accounts.is_empty() {
            self.is_outstanding = true;
            proposals.expire_holds(accounts, passed);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}

/// Gives timers to the next holds that seem due, if they may be older than a jump that the kept time has followed.
/// Such a hold has none yet if its shard had no leader then, or one that was cut off.
fn time_older_holds(passed: Timestamp, shard: &Shard, clock: &Clock) -> Option<Command> {
    clock.jumps()?;
    let beyond = shard.with_expired_holds(passed).nth(MAX_ACCOUNTS);
    let due = shard.expired_holds(passed).take_while(|&(account, _)| Some(account) != beyond);
    let older = due.filter(|(_, hold)| jumps_since(hold.id, clock).is_some());
    let timings = Vec::from_iter(
        older.map(|(account, hold)| (account, hold.id, time_left(account, &hold, passed, shard, clock))),
    );
    (!timings.is_empty()).then_some(Command::TimeHolds(timings))
}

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
    // A slow commit can outlast a short hold.
    if let Some(expires) = proposals.first_unapplied_expiry(transfer.from)
        && clock.latest().is_none_or(|time| time >= expires)
    {
        return true;
    }
    let holds = shard.open_holds(transfer.from);
    let Some(first) = holds.iter().map(|hold| hold.expires).min() else { return false };
    let latest = clock.latest_possible();
    if latest.is_some_and(|time| time < first) {
        return false;
    }
    if terms.rules().closes {
        return true;
    }
    let Ok(Some(payer)) = shard.account(transfer.from) else { return false };
    let mut needed = terms.total(transfer.amount);
    if let Some(id) = terms.captures_hold() {
        let Some(hold) = holds.iter().find(|hold| hold.id == id) else { return false };
        if clock.latest().is_none_or(|time| time >= hold.expires) {
            return true;
        } else if needed <= hold.amount.get() {
            return false;
        }
        needed -= hold.amount.get();
    }
    // What the whole balance cannot cover is rejected with or without the holds.
    let ahead = proposals.unapplied(transfer.from);
    if i128::from(terms.least_total(transfer.amount)) > i128::from(payer.balance) + ahead.credits {
        return false;
    }
    // The payer's other requests that are ahead of this one may all succeed.
    i128::from(needed) + ahead.debits > i128::from(payer.balance - payer.held)
        || terms.opens_hold().is_some() && holds.len() as i128 + ahead.new_holds >= Hold::MAX_OPEN as i128
}
