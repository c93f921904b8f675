//! Ends the hold of a rebuilt capture.
//!
//! **Invariant:** a hold that a surviving credit names is not open afterwards, and no duplicate can open it: its key has an outcome,
//! or is undecided.

use super::{
    Evidence, Setback,
    pairing::Orphan,
    pieces::{Pieces, Recorded},
};
use crate::{Hold, HoldEnd, Instruction, Timestamp};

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
                let payer = self.open(account, *currency, now)?;
                let opened = self.books(payer.key, now).open_hold(&payer, transfer, &terms, expires_in);
                opened.expect("a hold with no start was refused");
            }
            // Its opening is, or may be, in a file that is lost.
            (Recorded::No | Recorded::Unknown, _) => self.leave_undecided((account, id)),
        }
        self.books(account.key(), now).close_holds(account, HoldEnd::Captured, |hold| hold.id == id);
        Ok(())
    }
}
