//! Sums up, for each account, a leader's commands that are not applied yet.
//!
//! Only a payer with an overdue hold needs that, so the sums are kept only while they are asked for. Making them takes one walk
//! over the commands. They are dropped once as many have been applied unasked, so each command costs constant work on average.

use std::collections::BTreeMap;

use ledger::AccountId;

use super::waiter::Waiter;

/// What those commands do to one account, if they all succeed.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sums {
    pub credits: i128,
    pub debits: i128,
    pub new_holds: i128,
}

#[derive(Default)]
pub(super) struct Unapplied {
    sums: Option<BTreeMap<AccountId, Sums>>,
    /// For how many more commands they are kept.
    kept_for: usize,
}

impl Unapplied {
    /// `waiters` are those of all the unapplied commands, of which there are at most `count`.
    pub fn of<'a>(&mut self, account: AccountId, waiters: impl Iterator<Item = &'a Waiter>, count: usize) -> Sums {
        self.kept_for = count;
        let sums = self.sums.get_or_insert_with(|| {
            let mut sums = BTreeMap::new();
            waiters.for_each(|waiter| count_in(&mut sums, waiter, 1));
            sums
        });
        sums.get(&account).copied().unwrap_or_default()
    }

    pub fn add(&mut self, waiter: &Waiter) {
        self.sums.iter_mut().for_each(|sums| count_in(sums, waiter, 1));
    }

    pub fn remove(&mut self, waiter: &Waiter) {
        self.kept_for = self.kept_for.saturating_sub(waiter.commands());
        match &mut self.sums {
            Some(sums) if self.kept_for > 0 => count_in(sums, waiter, -1),
            sums => *sums = None,
        }
    }
}

fn count_in(all: &mut BTreeMap<AccountId, Sums>, waiter: &Waiter, sign: i128) {
    let mut add = |account, column: fn(&mut Sums) -> &mut i128, amount: u64| {
        let sums = all.entry(account).or_default();
        *column(sums) += sign * i128::from(amount);
        if *sums == Sums::default() {
            all.remove(&account);
        }
    };
    for (transfer, terms) in waiter.payments() {
        add(transfer.from, |it| &mut it.debits, terms.total(transfer.amount));
        add(transfer.from, |it| &mut it.new_holds, terms.opens_hold().is_some().into());
        terms.legs(transfer).for_each(|leg| add(leg.to, |it| &mut it.credits, leg.amount.get()));
    }
    waiter.receipts().iter().for_each(|receipt| add(receipt.to, |it| &mut it.credits, receipt.amount.get()));
}
