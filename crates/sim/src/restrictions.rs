//! What freezes and holds may not leave behind: money that its owner can never spend.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::{Account, SetFrozen};
use wire::{Intent, NodeRecord};

use crate::{Failure, Party, World};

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
            (Ask::Hold(hold), Some((_, Reply::Held(Ok(held))))) if held.expires > self.date().plus(EXPIRES_SOON) => {
                holding.contains(&hold.account).then_some((hold.account, hold.id))
            }
            _ => None,
        });
        for (account, id) in BTreeSet::from_iter(lasting) {
            self.ask(0, Ask::ReleaseHold(account, id))?;
        }
        self.settle()?;

        if !holding.is_empty() {
            self.remove_a_destroyed_half()?;
        }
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

    /// While half of the nodes or machines are gone, the rest may be unable to tell that any time has passed (bug 55).
    /// Then, and only then, the operator removes those that were destroyed, as the guide says.
    fn remove_a_destroyed_half(&mut self) -> Result<(), Failure> {
        if self.nodes().count() == self.shape().nodes {
            return Ok(());
        }
        let call = self.ask(0, Ask::NodeRecords)?;
        self.settle()?;
        let Some((_, Reply::NodeRecords(Ok(records)))) = self.calls()[call].reply.clone() else { return Ok(()) };
        let on = records.iter().filter(|record| record.intent.is_on());
        let (up, gone): (Vec<_>, Vec<_>) = on.clone().partition(|it| self.is_running(Party::node_at(&it.addr)));
        let machines = |records: &[&NodeRecord]| BTreeSet::from_iter(records.iter().map(|it| &it.machine)).len();
        if up.len() <= gone.len() || 2 * machines(&up) <= machines(&Vec::from_iter(on)) {
            for record in gone {
                self.ask(0, Ask::Assign(record.addr.clone(), Intent::Removed))?;
            }
        }
        self.settle()
    }
}
