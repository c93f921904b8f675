//! Puts an account's closing and its rebuilt debits in order.
//!
//! **Invariant:** a closed account pays only sweeps.

use super::{Provenance, Setback, pieces::Pieces};
use crate::{Amount, Closing, Effects, Instruction, Ruling, Timestamp, Transfer};

impl Pieces {
    /// A lost debit as it is recorded. No credit shows that it was a sweep, but a closed account can have paid nothing else.
    pub(super) fn as_sweep_if_closed<E>(&self, lost: &Instruction) -> Result<Instruction, Setback<E>> {
        let Transfer { id, from: account, to: sweep_to, amount } = lost.transfer;
        let piece = self.of(account.key());
        let is_closed = self.find(account).is_some_and(|it| piece.shard.store.restrictions(&it).closed);
        if is_closed && lost.terms.clone().with_effects(Effects::NONE).is_empty() {
            let closing = Instruction::from(Closing { id, account, sweep_to });
            let ruling = Ruling { unpaid: Amount::MAX.get() - amount.get(), ..Ruling::NONE };
            Ok(Instruction {
                transfer: lost.transfer,
                terms: closing.terms.ruled(ruling).with_effects(lost.terms.effects().clone()),
            })
        } else if is_closed && self.unproven_tails.contains(&piece.source) {
            // A sweep has no other terms, so the closing was never committed.
            Err(Setback::Demoted(piece.source, Provenance::Past))
        } else {
            Ok(lost.clone())
        }
    }

    /// It must come after the lost debits.
    pub(super) fn close_postponed(&mut self, now: Timestamp) {
        for id in std::mem::take(&mut self.postponed_closings) {
            self.find(id).into_iter().for_each(|account| self.books(id.key(), now).close_account(&account));
        }
    }
}
