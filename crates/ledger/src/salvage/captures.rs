//! Ends the hold of a rebuilt capture, or leaves what that had kept of it.
//!
//! **Invariant:** a hold that a surviving credit names reserves no more afterwards than its capture left, and no duplicate can open it: its key has an outcome,
//! or is undecided.

use super::{
    Evidence, Setback,
    pairing::Orphan,
    pieces::{Pieces, Recorded},
};
use crate::{Extras, Hold, HoldEnd, Instruction, Terms, Timestamp};

impl Pieces {
    /// It must come before the lost debit is funded, which may then spend what was held.
    pub(super) fn end_captured_hold<E: Evidence>(
        &mut self,
        Orphan { instruction, currency, traces, .. }: &Orphan,
        now: Timestamp,
        evidence: &mut E,
    ) -> Result<(), Setback<E::Error>> {
        let (Some(id), account) = (traces.hold, instruction.transfer.from) else { return Ok(()) };
        match (self.look_up((account, id), evidence)?, traces.opening) {
            (Recorded::Yes(_), _) => {}
            (Recorded::No, Some((amount, expires_in))) => {
                let Instruction { transfer, terms } = Hold { id, account, amount, expires_in }.into();
                let extras =
                    Extras { expires: traces.opening_expires, ..*traces.opening_extras.clone().unwrap_or_default() };
                let terms = Terms { reference: traces.opening_reference.clone(), ..terms }.with_extras(extras);
                // No duplicate may open the hold that this one has replaced.
                if let Some(replaced) = terms.extras().replaces
                    && !matches!(self.look_up((account, replaced), evidence)?, Recorded::Yes(_))
                {
                    self.leave_undecided((account, replaced));
                }
                let payer = self.open(account, *currency, now)?;
                let opened = self.books(payer.key, now).open_hold(&payer, transfer, &terms, expires_in);
                opened.expect("a hold with no start was refused");
                self.books(payer.key, now).give_timer(account, id, expires_in);
            }
            // Its opening is, or may be, in a file that is lost.
            (Recorded::No | Recorded::Unknown, _) => self.leave_undecided((account, id)),
        }
        self.books(account.key(), now).follow_capture(account, &instruction.terms);
        // The lost ends of other holds may have left no place for this one.
        let is_extra = self.of(account.key()).shard.open_holds(account).len() > Hold::MAX_OPEN;
        self.books(account.key(), now).close_holds(account, HoldEnd::Released, |hold| is_extra && hold.id == id);
        Ok(())
    }
}
