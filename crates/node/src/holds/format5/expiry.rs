//! Proposes the expiry of holds whose date has come.
//!
//! **Invariant:** the leader's clock only prompts a command, so every replica agrees on whether a capture or the expiry came
//! first. The command closes what is due by its entry's date, so it has an entry of its own. That is dated by a time which
//! has passed both by the wall clocks and by the count of the nodes.

use ledger::{Command, Shard, Timestamp};

use super::timers::time_left;
use crate::{
    holds::older::jumps_since,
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
