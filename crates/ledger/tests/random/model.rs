//! What the answers so far imply, with no notion of shards.

use std::collections::BTreeMap;

use ledger::*;

#[derive(Default)]
pub struct Model {
    /// With every committed transfer counted on both sides, whether or not its credit has arrived.
    pub accounts: BTreeMap<AccountId, Account>,
    pub outcomes: BTreeMap<(AccountId, TransferId), (Transfer, Outcome)>,
}

impl Model {
    pub fn looked_up(&self, Transfer { from, id, .. }: Transfer, first: Option<Record>) {
        let found = first.map(|record| (record.transfer, record.outcome().unwrap()));
        assert_eq!(found, self.outcomes.get(&(from, id)).copied());
    }

    pub fn paid(&mut self, transfer: Transfer, outcome: Outcome, replayed: bool) {
        if let Some(&(first, first_outcome)) = self.outcomes.get(&(transfer.from, transfer.id)) {
            let conflict = Outcome::Rejected(Rejection::IdempotencyConflict);
            assert_eq!((outcome, replayed), if first == transfer { (first_outcome, true) } else { (conflict, false) });
            return;
        }
        assert!(!replayed);
        self.outcomes.insert((transfer.from, transfer.id), (transfer, outcome));
        let amount = transfer.amount.get();
        match outcome {
            Outcome::Committed { .. } => {
                let payer = self.accounts.get_mut(&transfer.from).unwrap();
                payer.balance = payer.balance.checked_sub(amount).expect("no overdraft");
                payer.sequence += 1;
                let payee = self.accounts.get_mut(&transfer.to).unwrap();
                payee.balance += amount;
                payee.sequence += 1;
            }
            Outcome::Rejected(Rejection::UnknownPayer) => assert!(!self.accounts.contains_key(&transfer.from)),
            Outcome::Rejected(Rejection::InsufficientFunds { balance, .. }) => assert!(balance < amount),
            // The check of the payee may be as old as the command.
            Outcome::Rejected(Rejection::UnknownPayee) => {}
            other => panic!("{other:?} for {transfer:?}"),
        }
    }
}
