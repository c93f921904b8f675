//! The rules on a payment, as the HTTP API writes them in an answer or an event.

use anyhow::{Context, Result};
use ledger::{Amount, Cap, Rules, Ruling};

/// The members of a JSON object that concern rules. A flattened struct would slow the reading of every plain transfer.
pub struct RuleMembers {
    pub if_sequence: Option<u64>,
    pub up_to: bool,
    pub asked: Option<u64>,
    pub cap: Option<Box<Cap>>,
    pub partial: bool,
    pub refundable: Option<u64>,
    pub closes: bool,
}

impl RuleMembers {
    /// The rules of a transfer that has `paid` this amount, with their ruling.
    #[inline]
    pub fn into_rules(self, paid: Amount) -> Result<Rules> {
        let RuleMembers { if_sequence, up_to, asked, cap, partial, refundable, closes } = self;
        let asked = asked.unwrap_or(if closes { Amount::MAX } else { paid }.get());
        let unpaid = asked.checked_sub(paid.get()).context("more was paid than was asked")?;
        let ruling = Ruling { unpaid, refundable: refundable.unwrap_or(0), refunds: 0 };
        Ok(Rules { if_sequence, up_to, cap: cap.map(|cap| *cap), partial, closes, ruling })
    }
}
