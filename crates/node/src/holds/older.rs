//! Says what is left of a hold that was opened in format 5 or earlier, and so has a deadline or a timer in place of an end.
//!
//! **Invariant:** the answer is never less than what that format would have waited.

use std::time::Duration;

use ledger::{AccountId, OpenHold, Shard, Timestamp, TransferId};

use super::timeouts::MAX_CONFIRMATION_WAIT;
use crate::{
    payments::timeouts::FUTURE_TOLERANCE,
    time::{Clock, Standing, lead},
};

/// None while the node may yet learn that more time has passed than it has kept.
pub(super) fn time_left(account: AccountId, hold: &OpenHold, shard: &Shard, clock: &Clock) -> Option<Duration> {
    if clock.standing() == Standing::Unconfirmed && clock.ran_for() < MAX_CONFIRMATION_WAIT {
        return None;
    }
    let passed = clock.earliest()?.min(clock.kept().unwrap_or_default());
    let timer = shard.timed_holds(Some(account)).take_while(|it| it.account == account).find(|it| it.id == hold.id);
    let by_timer = timer.and_then(|it| Some(Duration::from_secs(it.lifetime?.seconds()).saturating_sub(it.age)));
    Some(by_timer.unwrap_or_else(|| left_at(passed, account, hold, shard, clock)))
}

/// The jumps that the kept time may have followed since a hold with this key was opened.
fn jumps_since(id: TransferId, clock: &Clock) -> Option<Duration> {
    clock.jumps().filter(|jumps| id.date().minus(FUTURE_TOLERANCE) <= jumps.last).map(|jumps| jumps.sum)
}

/// The kept time may also have followed a step back since the hold was opened, but no hold is much older than its key.
/// Nor has any more left than its lifetime, which only the record of its opening tells.
fn left_at(kept: Timestamp, account: AccountId, hold: &OpenHold, shard: &Shard, clock: &Clock) -> Duration {
    let counted = kept.minus(jumps_since(hold.id, clock).unwrap_or_default());
    let opened = shard.remembered_outcome(account, hold.id).map_or(hold.id.date().minus(FUTURE_TOLERANCE), |it| it.at);
    lead(hold.deadline(), counted).min(lead(hold.expires, opened))
}
