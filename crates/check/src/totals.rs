//! Money is neither made nor lost: not between the opening and the final reads, and not in any audit.

use std::collections::BTreeMap;

use types::{Account, Currency};

use crate::{Audit, Promise, Run, Verdict, Violation};

/// What the touched accounts have gained in each currency. The others have not changed.
#[derive(Default)]
pub struct Gains(BTreeMap<Currency, i128>);

impl Gains {
    pub fn add(&mut self, opening: Account, last: Account) {
        *self.0.entry(opening.currency).or_default() += i128::from(last.balance) - i128::from(opening.balance);
    }

    pub fn absorb(&mut self, other: Gains) {
        other.0.into_iter().for_each(|(currency, gain)| *self.0.entry(currency).or_default() += gain);
    }

    pub fn judge(self, verdict: &mut Verdict) {
        for (currency, gain) in self.0.into_iter().filter(|(_, gain)| *gain != 0) {
            let what = format!("the final balances in {currency} differ from the opening ones by {gain}");
            verdict.report(Violation { promise: Promise::Conserved, what, operations: Vec::new() });
        }
    }
}

pub fn judge_audits(audits: &[Audit], run: &Run, verdict: &mut Verdict) {
    for audit in audits {
        let issued = run.supplies.contains(&(audit.currency, audit.supply));
        if !issued || audit.balances.checked_add(audit.in_flight) != Some(audit.supply) {
            let what = "an audit's balances and receipts do not add up to the supply that was issued".into();
            verdict.report(Violation::new(Promise::Conserved, what, [audit]));
        }
    }
}
