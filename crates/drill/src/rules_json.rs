//! The rules on a payment, as the HTTP API writes them in an answer or an event.

use anyhow::{Context, Result};
use ledger::{Amount, Cap, Effects, Extras, Rules, Ruling};

/// The members of a JSON object that concern rules. A flattened struct would slow the reading of every plain transfer.
pub struct RuleMembers {
    pub if_sequence: Option<u64>,
    pub up_to: bool,
    pub asked: Option<u64>,
    pub cap: Option<Box<Cap>>,
    pub partial: bool,
    pub refundable: Option<u64>,
    pub closes: bool,
    pub owed: u64,
}

impl RuleMembers {
    /// The rules of a transfer that has `paid` this amount, with their ruling.
    #[inline]
    pub fn into_rules(self, paid: Amount) -> Result<Rules> {
        let RuleMembers { if_sequence, up_to, asked, cap, partial, refundable, closes, owed } = self;
        let asked = asked.unwrap_or(if closes { Amount::MAX } else { paid }.get());
        let unpaid = asked.checked_sub(paid.get()).context("more was paid than was asked")?;
        let ruling = Ruling { unpaid, refundable: refundable.unwrap_or(0), refunds: 0 };
        let extras =
            (owed > 0).then(|| Extras { effects: Effects { owed, ..Effects::NONE }, ..Extras::default() }.into());
        Ok(Rules { if_sequence, up_to, cap: cap.map(|cap| *cap), partial, closes, ruling, extras })
    }
}
