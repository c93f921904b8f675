//! Proposes the expiry of holds whose time has come.
//!
//! **Invariant:** the leader's clock only prompts a command. A hold stays open, and can be captured, until that command is
//! applied, so every replica agrees on which came first. The command closes what is due by its entry's date, so it has an
//! entry of its own, which is dated by the earliest that the time might be, or by what its [timers](super::timers) have shown.

use ledger::Shard;

use super::{proposals::Proposals, timers::UnloggedTimers};
use crate::context::Context;

/// Accounts in one command: about a millisecond's work, so that many holds which expire together delay no payment.
const MAX_ACCOUNTS: usize = 1024;

#[derive(Default)]
pub(super) struct Expiry {
    is_outstanding: bool,
    timers: UnloggedTimers,
}

impl Expiry {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, cx: &Context) {
        if self.is_outstanding {
            return;
        }
        let due_by = |passed| (Vec::from_iter(shard.with_expired_holds(passed).take(MAX_ACCOUNTS)), passed);
        let due = cx.clock.earliest_time(cx.env.now).map(due_by).filter(|(accounts, _)| !accounts.is_empty());
        if let Some((accounts, passed)) = due.or_else(|| self.timers.run(shard, cx)) {
            self.is_outstanding = true;
            proposals.expire_holds(accounts, passed);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}
