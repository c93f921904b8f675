//! What freezes and holds may not leave behind: money that its owner can never spend.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::{Account, SetFrozen};

use crate::{Failure, World};

/// A hold that is due within this time is left to expire. The others are released.
const EXPIRES_SOON: Duration = Duration::from_secs(5);
/// It leaves time for the nodes to notice that their clocks have been put right.
const EXPIRED_WITHIN: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_secs(1);

impl World {
    /// Thaws every account, and sees every hold closed. The world must be at rest, and these accounts just read.
    pub(crate) fn lift_restrictions(&mut self, accounts: &[Account]) -> Result<(), Failure> {
        for &Account { id: account, version, .. } in accounts.iter().filter(|account| account.frozen) {
            self.ask(0, Ask::SetFrozen(SetFrozen { account, frozen: false, version, nonce: 0 }))?;
        }
        let mut holding = BTreeSet::from_iter(accounts.iter().filter(|it| it.held > 0).map(|it| it.id));
        let lasting = self.calls().iter().filter_map(|call| match (&call.ask, &call.reply) {
            (Ask::Hold(hold) | Ask::HoldWith(hold, _), Some((_, Reply::Held(Ok(held)))))
                if holding.contains(&hold.account) =>
            {
                // Clocks that were behind date a hold early, and it lasts its lifetime all the same.
                let first = self.calls().iter().find(|it| it.ask == call.ask)?;
                let lives_on = first.start + Duration::from_secs(hold.expires_in.seconds()) > self.now() + EXPIRES_SOON;
                (lives_on || held.expires > self.date().plus(EXPIRES_SOON)).then_some((hold.account, hold.id))
            }
            _ => None,
        });
        for (account, id) in BTreeSet::from_iter(lasting) {
            self.ask(0, Ask::ReleaseHold(account, id))?;
        }
        self.settle()?;

        let deadline = self.now() + EXPIRED_WITHIN;
        while let Some(account) = holding.first() {
            if self.now() > deadline {
                return Err(Failure::Stuck(format!("account {account} has a hold that is never closed")));
            }
            self.run_for(POLL)?;
            holding = self.read_all(&holding)?.iter().filter(|it| it.held > 0).map(|it| it.id).collect();
        }
        Ok(())
    }
}
