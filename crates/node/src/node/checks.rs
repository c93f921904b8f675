//! Takes requests back to `dispatch`, once their payees have been checked.

use std::collections::BTreeMap;

use ledger::{AccountId, Payee};
use wire::Answer;

use super::Node;
use crate::{
    context::{Check, network},
    payments::payees::cold::{Thawed, payees_of},
};

/// A payment that is rejected writes no receipt, so nothing else removes its payee from those that were just checked.
const MAX_CHECKED: usize = 256;
/// A question about more payees than this is for a payout, whose receipts had better gather.
const MAX_AWAITED: usize = 16;

impl Node {
    pub(super) fn check_payees(&mut self) {
        self.payees.fill_cache(&mut self.cx.seen_payees, &mut self.cx.env);
        self.payees.nearby.review(&self.cx.peers);
        for request in self.payees.ask_for_bundles(&mut self.cx.waits, network!(self.cx)) {
            self.dispatch(request);
        }
        // A transfer with fees comes back for each of its payees.
        while !self.payees.unchecked.is_empty() {
            let mut by_owner: BTreeMap<_, Vec<Check>> = BTreeMap::new();
            for ((account, mut request), known) in self.payees.take_unchecked(&self.replicas) {
                if let Some(currency) = known {
                    request.learn(account, Payee::Holds(currency));
                    self.dispatch(request);
                } else {
                    self.payees.ask_ahead(account, &request, &self.replicas, network!(self.cx));
                    by_owner.entry(self.cx.hints.owner(account.key())).or_default().push((account, request));
                }
            }
            self.payees.ask_owners(by_owner, &mut self.cx.waits, network!(self.cx));
        }
    }

    pub(super) fn conclude_bundles(&mut self, question: u64, answer: Answer) {
        let Thawed { found, rest, finding } = self.payees.heard_of_bundles(question, answer);
        if payees_of(&found).nth(MAX_AWAITED).is_none() {
            payees_of(&found).for_each(|payee| self.note_checked(payee));
        }
        self.dispatch_checked(found);
        rest.into_iter().for_each(|check| self.conclude_check(check, finding));
    }

    fn note_checked(&mut self, payee: AccountId) {
        if self.cx.overlay.is_large() {
            let checked = &mut self.cx.seen_payees.checked;
            if checked.len() == MAX_CHECKED {
                checked.clear();
            }
            checked.insert(payee);
        }
    }

    pub(super) fn conclude_check(&mut self, check: Check, finding: Option<Payee>) {
        if let Some(Payee::Holds(_)) = finding {
            self.note_checked(check.0);
        }
        if let Some(request) = self.payees.conclude(check, finding, &mut self.cx.waits, network!(self.cx)) {
            self.dispatch(request);
        }
    }
}
