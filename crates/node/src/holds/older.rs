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

#[cfg(test)]
mod tests {
    use ledger::{Command, GroupId, HashSecret, Hold, Manner, Payee};
    use wire::Jumps;

    use super::*;
    use crate::testing::{after_packets_at, at};

    const SECOND: Duration = Duration::from_secs(1);

    /// Of a hold of 30 seconds that is dated a minute ago, if the clocks have jumped by so much since.
    fn left(is_timed_hold: bool, jumped: Duration) -> Duration {
        let (opened, currency) = (at(0).wall.minus(60 * SECOND), "PNY".parse().unwrap());
        let (id, account, amount) = (TransferId::new(opened, 1), AccountId::reserve(currency), 5.try_into().unwrap());
        let hold = Hold { id, account, amount, expires_in: 30.try_into().unwrap() };
        let manner = Manner { is_timed_hold, ..Manner::default() };
        let opening = Command::pay_with(hold.into(), Payee::Unchecked, Default::default(), Default::default(), manner);
        let mut shard = Shard::root(GroupId(1), 8, HashSecret::new(0));
        shard.apply_all(opened, vec![Command::Issue { currency, supply: amount }, opening], |it| _ = it.unwrap());
        let mut node = after_packets_at(&[0, 20]);
        node.cx.clock.hear_jumps(Jumps { last: opened.plus(SECOND), sum: jumped, has_gone_back: false });
        time_left(account, &shard.open_holds(account)[0], &shard, &node.cx.clock).unwrap()
    }

    #[test]
    fn a_hold_with_a_timer_goes_by_that_and_not_by_its_date() {
        assert_eq!([false, true].map(|is_timed| left(is_timed, Duration::ZERO)), [Duration::ZERO, 30 * SECOND]);
    }

    #[test]
    fn a_jump_since_a_hold_was_opened_takes_nothing_off_its_lifetime() {
        let left = left(false, 50 * SECOND);
        assert!((19 * SECOND..=21 * SECOND).contains(&left), "{left:?}");
    }
}
