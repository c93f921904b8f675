//! What wrong clocks may not leave behind: an account that cannot pay, or a key that pays twice when its date comes.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply, Wait};
use ledger::{Account, AccountId, Transfer, TransferId};

use crate::{Failure, Path, World, calm::OPERATOR_WAITS};

/// After the faults are healed, every account must pay without the archive within this time.
const PAYS_WITHIN: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl World {
    /// Has each open account that holds money pay 1 to another, with a fresh key and with no read of the archive.
    pub(crate) fn check_all_can_pay(&mut self, accounts: &[Account], healed: Duration) -> Result<(), Failure> {
        for payer in accounts.iter().filter(|account| account.balance > 0 && !account.closed) {
            let payee =
                accounts.iter().find(|other| other.currency == payer.currency && other.id != payer.id && !other.closed);
            let Some(payee) = payee else { continue };
            // Each try that needed the archive has spent 1, so the payee returns it.
            while !self.pays_without_the_archive(payer.id, payee.id)? {
                if self.now() > healed + PAYS_WITHIN {
                    return Err(Failure::Stuck(format!("{payer:?} cannot pay without the archive")));
                }
                self.pays_without_the_archive(payee.id, payer.id)?;
                self.run_for(RETRY_INTERVAL)?;
            }
        }
        Ok(())
    }

    fn pays_without_the_archive(&mut self, from: AccountId, to: AccountId) -> Result<bool, Failure> {
        let id = TransferId::new(self.date(), self.calls().len() as u128);
        let transfer = Transfer { id, from, to, amount: 1.try_into().expect("a positive amount") };
        let reads = self.coverage()[Path::FileRead];
        // All its money may be in other pockets than `main`.
        let made = self.calls().iter().filter_map(|call| match call.ask {
            Ask::MakePocket(account, name) if account == from => Some(name),
            _ => None,
        });
        let mut draw = Vec::from_iter(BTreeSet::from_iter(made));
        draw.extend((!draw.is_empty()).then_some(ledger::PocketName::MAIN));
        let terms = ledger::Terms::default().with_extras(ledger::Extras { draw, ..Default::default() });
        let call = self.ask(0, Ask::pay(ledger::Instruction { transfer, terms }, Wait::Settled))?;
        self.await_call(call)?;
        let is_committed = matches!(self.calls()[call].reply, Some((_, Reply::Paid(Ok(_)))));
        Ok(is_committed && self.coverage()[Path::FileRead] == reads)
    }

    /// Skips to the date of each key that was sent too early, and sends it again.
    pub(crate) fn retry_early_keys(&mut self) -> Result<(), Failure> {
        let early = self.calls().iter().enumerate().filter_map(|(number, call)| {
            call.ask.payment().filter(|_| call.is_early).map(|(transfer, ..)| (transfer.id.date(), number))
        });
        for (date, mut call) in BTreeSet::from_iter(early) {
            self.skip_to(date)?;
            if self.calls()[call].paid().is_some() {
                call = self.ask(0, self.calls()[call].ask.clone())?;
            } else {
                self.resume(call)?;
            }
            self.await_call(call)?;
        }
        Ok(())
    }

    fn await_call(&mut self, call: usize) -> Result<(), Failure> {
        let (operator_due, deadline) = (self.now() + OPERATOR_WAITS, self.now() + PAYS_WITHIN);
        while self.calls()[call].is_open() && self.step(operator_due)? {}
        // A cluster with no call open settles before the operator has looked at it, even if some clocks are tied.
        if self.calls()[call].is_open() {
            self.set_tied_clocks()?;
        }
        while self.calls()[call].is_open() && self.step(deadline)? {}
        Ok(())
    }
}
