//! Takes requests back to `dispatch`, once their payees have been checked.

use std::collections::BTreeMap;

use ledger::Payee;

use super::Node;
use crate::context::{Check, network};

/// A payment that is rejected writes no receipt, so nothing else removes its payee from those that were just checked.
const MAX_CHECKED: usize = 256;

impl Node {
    pub(super) fn check_payees(&mut self) {
        self.payees.fill_cache(&mut self.cx.seen_payees, &mut self.cx.env);
        // A transfer with fees comes back for each of its payees.
        while !self.payees.unchecked.is_empty() {
            let mut by_owner: BTreeMap<_, Vec<Check>> = BTreeMap::new();
            for ((account, mut request), known) in self.payees.take_unchecked(&self.replicas) {
                if let Some(currency) = known {
                    request.learn(account, Payee::Holds(currency));
                    self.dispatch(request);
                } else {
                    by_owner.entry(self.cx.hints.owner(account.key())).or_default().push((account, request));
                }
            }
            self.payees.ask_owners(by_owner, &mut self.cx.waits, &self.cx.peers, network!(self.cx));
        }
    }

    pub(super) fn conclude_check(&mut self, check: Check, finding: Option<Payee>) {
        if self.cx.overlay.is_large() && matches!(finding, Some(Payee::Holds(_))) {
            let checked = &mut self.cx.seen_payees.checked;
            if checked.len() == MAX_CHECKED {
                checked.clear();
            }
            checked.insert(check.0);
        }
        if let Some(request) = self.payees.conclude(check, finding, &mut self.cx.waits, network!(self.cx)) {
            self.dispatch(request);
        }
    }
}
