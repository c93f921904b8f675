//! Proposes the expiry of holds whose time has come.
//!
//! **Invariant:** the leader's clock only prompts a command. A hold stays open, and can be captured, until that command is
//! applied, so every replica agrees on which came first.

use ledger::{Command, Shard};

use super::proposals::{Proposals, Waiter};
use crate::context::Context;

/// Accounts in one command: about a millisecond's work, so that many holds which expire together delay no payment.
const MAX_ACCOUNTS: usize = 1024;

#[derive(Default)]
pub(super) struct Expiry {
    is_outstanding: bool,
}

impl Expiry {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, cx: &Context) {
        if self.is_outstanding {
            return;
        }
        let accounts = Vec::from_iter(shard.with_expired_holds(cx.peers.time(cx.env.now)).take(MAX_ACCOUNTS));
        if !accounts.is_empty() {
            self.is_outstanding = true;
            proposals.push(Command::ExpireHolds(accounts), Waiter::Expiry);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}
