//! Ends the hold of a rebuilt capture, or leaves what that had kept of it.
//!
//! **Invariant:** a hold that a surviving credit names reserves no more afterwards than its capture left, and no duplicate can open
//! it: its key has an outcome, or is undecided. Nor can one open a hold that it had replaced, as far as the credit names those.

use std::collections::BTreeSet;

use super::{
    Evidence, Setback,
    pairing::Orphan,
    pieces::{PaymentKey, Pieces, Recorded},
};
use crate::{Hold, HoldEnd, Instruction, Invalid, Opening, Terms, Timestamp, store::Restrictions};

impl Pieces {
    /// Gives the captured holds whose openings must be written again. It leaves those undecided of which too little is known.
    pub(super) fn lost_openings<E: Evidence>(
        &mut self,
        orphans: &[Orphan],
        evidence: &mut E,
    ) -> Result<BTreeSet<PaymentKey>, Setback<E::Error>> {
        let mut lost = BTreeSet::new();
        for Orphan { instruction, traces, .. } in orphans {
            let account = instruction.transfer.from;
            let Some(key) = traces.hold.map(|id| (account, id)).filter(|key| !lost.contains(key)) else { continue };
            match (self.look_up(key, evidence)?, traces.opening) {
                (Recorded::Yes(_), _) => {}
                (Recorded::No, Some(_)) => {
                    lost.insert(key);
                    for earlier in traces.replaced.iter().map(|it| (account, it.id)) {
                        let Recorded::No = self.look_up(earlier, evidence)? else { break };
                        lost.insert(earlier);
                    }
                }
                // Its opening is, or may be, in a file that is lost.
                (Recorded::No | Recorded::Unknown, _) => self.leave_undecided(key),
            }
        }
        Ok(lost)
    }

    /// Opens the hold that the lost debit has captured, and those that it had replaced, if they are among the `lost`. It takes them out of that.
    pub(super) fn reopen_hold(
        &mut self,
        Orphan { instruction, currency, traces, .. }: &Orphan,
        lost: &mut BTreeSet<PaymentKey>,
        now: Timestamp,
    ) -> Result<(), Invalid> {
        let account = instruction.transfer.from;
        // Each ends the one before it.
        for Opening { id, amount, lifetime, reference, extras } in
            traces.openings().rev().filter(|it| lost.remove(&(account, it.id)))
        {
            let Instruction { transfer, terms } = Hold { id, account, amount, expires_in: lifetime }.into();
            let (terms, payer) =
                (Terms { reference, ..terms }.with_extras(extras), self.open(account, *currency, now)?);
            let mut books = self.books(payer.key, now);
            books.open_hold(&payer, transfer, &terms, lifetime).expect("a hold with no start was refused");
            books.give_timer(account, id, lifetime);
        }
        Ok(())
    }

    /// The payer's restrictions as this lost debit will leave them. It may spend what its hold has reserved.
    pub(super) fn after_capture(&self, Instruction { transfer, terms }: &Instruction) -> Restrictions {
        let mut restrictions = self.of(transfer.from.key()).shard.store.restrictions_of(transfer.from).clone();
        terms.captures_hold().into_iter().for_each(|id| restrictions.draw_down(id, terms.effects().still_held));
        restrictions
    }

    /// It must come after the lost debit. The lost ends of other holds may have left no place for the rest of its own.
    pub(super) fn release_if_extra(&mut self, Instruction { transfer, terms }: &Instruction, now: Timestamp) {
        let account = transfer.from;
        if self.of(account.key()).shard.open_holds(account).len() > Hold::MAX_OPEN {
            let is_own = |hold: &crate::OpenHold| Some(hold.id) == terms.captures_hold();
            self.books(account.key(), now).close_holds(account, HoldEnd::Released, is_own);
        }
    }
}
