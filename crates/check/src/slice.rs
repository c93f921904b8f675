//! A history that is too big for memory is checked a slice at a time, and passes only if the whole would.
//!
//! A slice is a share of the accounts, for the promises about money, and a stretch of time, for progress. Each id is
//! judged with all its attempts in its payer's slice. Its payee's slice sees only the attempts that name that payee,
//! and they show the same fate, unless the payer's slice finds the id's answers wrong or missing.

use types::AccountId;

use crate::{History, Payment, Run};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Slice {
    pub const WHOLE: Slice = Slice { index: 0, count: 1 };

    pub fn has_account(self, id: AccountId) -> bool {
        id.key().0 as u32 % self.count == self.index
    }

    /// Whether the slice cannot be checked without this payment.
    pub fn needs(self, payment: &Payment, run: &Run) -> bool {
        self.has_any_account(payment) || self.has_end(payment, run)
    }

    /// The accounts that need a final read, each once. Any that was opened may be a payee, whose currency counts.
    pub fn touched(self, history: &History) -> Vec<AccountId> {
        let paid = history.payments.iter().flat_map(Payment::accounts);
        let read = history.reads.iter().chain(&history.statements).map(|read| read.account);
        let frozen = history.freezes.iter().map(|freeze| freeze.change.account);
        let released = history.releases.iter().map(|release| release.account);
        let own = paid.chain(read).chain(frozen).chain(released).filter(|id| self.has_account(*id));
        let mut accounts: Vec<_> = own.chain(history.opens.iter().map(|open| open.account)).collect();
        crate::spread::sort_by_key(&mut accounts, |account| *account);
        accounts.dedup();
        accounts
    }

    pub(crate) fn has_any_account(self, payment: &Payment) -> bool {
        payment.accounts().any(|account| self.has_account(account))
    }

    /// The first slice has the last stretch.
    pub(crate) fn has_end(self, payment: &Payment, run: &Run) -> bool {
        let stretch = (run.end.0 / u64::from(self.count)).saturating_add(1);
        (run.end.0 - payment.answered().min(run.end).0) / stretch == self.index.into()
    }
}
