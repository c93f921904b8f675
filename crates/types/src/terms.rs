//! The optional parts of a transfer.
//!
//! They travel and are stored beside a [`Transfer`], never inside it, so that a plain transfer pays nothing for them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Effects, Extras, HoldTerm, Invalid, Lifetime, ReceiptId, Rules, Transfer, TransferId};

/// What a payer may add to a transfer. Terms are part of its contents: a retry with other terms is a conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Terms {
    pub reference: Option<Reference>,
    /// Further payees. The payer is debited once, for the transfer's amount and all of these, or not at all.
    pub fees: Vec<Fee>,
    /// The id of the payment that this transfer refunds. That payment's payer is this transfer's payee.
    pub refund_of: Option<TransferId>,
    pub hold: Option<HoldTerm>,
    /// [`Terms::with`] sets them, and [`Terms::rules()`] reads them. No payee is shown them, but for what its own pockets got.
    pub rules: Option<Box<Rules>>,
    /// Only the ledger sets it, and no caller is shown it.
    #[doc(hidden)]
    pub breakdown: Option<Box<Breakdown>>,
    /// No transfer has them. They are what the [record](crate::Record::labelling) of a change of labels keeps. Since format 6.
    #[doc(hidden)]
    pub labels: Option<Box<crate::Labels>>,
}

/// What each credit of a refund, a capture or a payment with fees keeps of the whole, so that a salvage can rebuild that from any
/// one. Since format 5.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Breakdown {
    /// The payment's own payee, and what that was paid.
    pub own: Fee,
    pub fees: Vec<Fee>,
    pub refund_of: Option<TransferId>,
    /// Since format 6, so they are written beside the rest.
    #[serde(skip)]
    pub traces: Traces,
}

crate::extensible! {
    /// What a salvage must know in order to make a debit's other changes to its payer again. Since format 6.
    #[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
    pub struct Traces {
        /// The amount of the payment that it refunds.
        pub refunded_amount: Option<Amount>,
        /// The hold that it captures.
        pub hold: Option<TransferId>,
        /// What that hold's opening asked for. None if its shard had forgotten that, so that the archive has it.
        pub opening: Option<(Amount, Lifetime)>,
        /// The other terms of that opening's record.
        pub opening_reference: Option<Reference>,
        pub opening_extras: Option<Box<Extras>>,
        /// The debit's own.
        pub effects: Option<Box<Effects>>,
        /// What that opening's caller was told.
        pub opening_expires: Option<crate::Timestamp>,
        /// The caps that have counted it. Since format 7.
        pub caps: Box<[crate::Cap]>,
        /// The hold that its own has replaced, the one that this had replaced, and so on, as far as its shard remembered them. Since format 7.
        pub replaced: Box<[Opening]>,
    }
}

/// The record of a hold's opening, without its account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Opening {
    pub id: TransferId,
    pub amount: Amount,
    pub lifetime: Lifetime,
    pub reference: Option<Reference>,
    /// With the date that its caller was told.
    pub extras: Extras,
}

impl Traces {
    /// The most `replaced` holds that are kept. It bounds the size of a credit.
    pub const MAX_REPLACED: usize = 8;

    /// The opening of the hold that it captures, and then those of the holds before that.
    pub fn openings(&self) -> impl DoubleEndedIterator<Item = Opening> {
        let own = self.hold.zip(self.opening).map(|(id, (amount, lifetime))| {
            let extras = Extras { expires: self.opening_expires, ..*self.opening_extras.clone().unwrap_or_default() };
            Opening { id, amount, lifetime, reference: self.opening_reference.clone(), extras }
        });
        own.into_iter().chain(self.replaced.iter().cloned())
    }
}

impl Opening {
    /// None for any other record.
    pub fn of(record: &crate::Record) -> Option<Opening> {
        let (Transfer { id, amount, .. }, terms) = (record.transfer, record.terms());
        let lifetime = terms.opens_hold().filter(|_| record.fact == crate::Fact::Held)?;
        let extras = Extras { expires: Some(terms.expiry(record.at)), ..terms.extras().clone() };
        Some(Opening { id, amount, lifetime, reference: terms.reference.clone(), extras })
    }
}

impl Instruction {
    /// A request that the record of this rebuilt debit answers as a replay. No credit shows the first one's rules, but its effects show
    /// the least that those allowed.
    pub fn as_sent_again(&self) -> Instruction {
        let (Instruction { transfer, terms }, effects) = (self.terms.request(self.transfer), self.terms.effects());
        let mut extras = Extras { keep_rest: effects.still_held > 0, ..terms.extras().clone() };
        if terms.refund_of.is_none() && !terms.rules().closes {
            extras.into = effects.credited.names().next();
            extras.draw = effects.drawn.names().filter(|_| terms.hold.is_none()).collect();
        }
        Instruction { transfer, terms: terms.with_extras(extras) }
    }
}

impl Breakdown {
    /// The payment as far as its credits show it, given the transfer and the terms of any one.
    pub fn payment(&self, leg: Transfer, terms: &Terms) -> Instruction {
        let Breakdown { own: Fee { to, amount }, ref fees, refund_of, ref traces } = *self;
        let (reference, hold) = (terms.reference.clone(), traces.hold.map(HoldTerm::Capture));
        let terms = Terms { reference, fees: fees.clone(), refund_of, hold, ..Terms::default() };
        let effects = traces.effects.as_deref().cloned().unwrap_or_default();
        Instruction { transfer: Transfer { to, amount, ..leg }, terms: terms.with_effects(effects) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fee {
    pub to: AccountId,
    pub amount: Amount,
}

/// A transfer with its terms.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Instruction {
    pub transfer: Transfer,
    pub terms: Terms,
}

/// The caller's own text about a transfer, such as an invoice number. The ledger only keeps it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(Box<str>);

impl Terms {
    /// The terms of a plain transfer.
    pub const NONE: &Terms = &Terms {
        reference: None,
        fees: Vec::new(),
        refund_of: None,
        hold: None,
        rules: None,
        breakdown: None,
        labels: None,
    };

    /// The most fees of one transfer. With its own payee, that makes eight payees.
    pub const MAX_FEES: usize = 7;

    #[inline]
    pub fn is_empty(&self) -> bool {
        let Terms { reference, fees, refund_of, hold, rules, breakdown, labels } = self;
        fees.is_empty()
            && matches!((reference, refund_of, hold, rules, breakdown, labels), (None, None, None, None, None, None))
    }

    /// The terms as a record or a receipt keeps them: None if they are empty.
    #[inline]
    pub fn boxed(&self) -> Option<Box<Terms>> {
        (!self.is_empty()).then(|| Box::new(self.clone()))
    }

    /// What the payer is debited for a transfer of this amount.
    #[inline]
    pub fn total(&self, amount: Amount) -> u64 {
        self.fees.iter().fold(amount.get(), |sum, fee| sum.saturating_add(fee.amount.get()))
    }

    /// What each payee gets: first the transfer itself, and then each fee as a transfer with the same id and payer.
    #[inline]
    pub fn legs(&self, transfer: Transfer) -> impl Iterator<Item = Transfer> + Clone {
        let fees = self.fees.iter().map(move |&Fee { to, amount }| Transfer { to, amount, ..transfer });
        std::iter::once(transfer).chain(fees)
    }

    /// Each leg, with the terms that its payee's entry shows. No payee learns of the others.
    #[inline]
    pub fn credits(&self, transfer: Transfer) -> impl Iterator<Item = (Transfer, Terms)> {
        self.legs(transfer).enumerate().map(|(place, leg)| {
            let refund_of = self.refund_of.filter(|_| place == 0);
            let credited = if place == 0 { self.effects().credited.clone() } else { crate::Shares::NONE };
            let terms = Terms { reference: self.reference.clone(), refund_of, ..Terms::default() };
            (leg, terms.with_effects(Effects { credited, ..Effects::NONE }))
        })
    }

    /// None if the one credit shows all.
    pub fn breakdown_of(&self, transfer: Transfer, traces: Traces) -> Option<Box<Breakdown>> {
        let own = Fee { to: transfer.to, amount: transfer.amount };
        (!self.fees.is_empty() || traces != Traces::default())
            .then(|| Breakdown { own, fees: self.fees.clone(), refund_of: self.refund_of, traces }.into())
    }

    /// Each payee with the receipt that carries its credit. If the first leg has one then all do, numbered in turn.
    pub fn receipts(&self, transfer: Transfer, first: ReceiptId) -> impl Iterator<Item = (AccountId, ReceiptId)> {
        self.legs(transfer).zip(first.number..).map(move |(leg, number)| (leg.to, ReceiptId { number, ..first }))
    }

    /// What the types alone cannot rule out, for a transfer with these terms.
    pub fn validate(&self, transfer: Transfer) -> Result<(), Invalid> {
        if let Some(rules) = &self.rules {
            rules.validate(transfer, self)?;
        }
        if self.breakdown.is_some() {
            Err(Invalid("only the ledger fills in a breakdown"))
        } else if self.labels.is_some() {
            Err(Invalid("labels belong to an account, not to a transfer"))
        } else if let Some(lifetime) = self.opens_hold() {
            self.validate_opening(transfer, lifetime)
        } else if self.fees.len() > Terms::MAX_FEES {
            Err(Invalid("a transfer has at most 7 fees, which makes 8 payees"))
        } else if self.fees.iter().any(|fee| fee.to == transfer.from) {
            Err(Invalid("the payer cannot pay a fee to itself"))
        } else if self.total(transfer.amount) > Amount::MAX.get() {
            Err(Invalid("the amount and the fees must add up to less than 2^53"))
        } else {
            transfer.validate()
        }
    }
}

impl From<Transfer> for Instruction {
    fn from(transfer: Transfer) -> Instruction {
        Instruction { transfer, terms: Terms::default() }
    }
}

impl Reference {
    /// The longest reference, in bytes of UTF-8.
    pub const MAX_BYTES: usize = 64;

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Reference {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        let invalid = Invalid("a reference is text of at most 64 bytes");
        (text.len() <= Reference::MAX_BYTES).then(|| Reference(text.into())).ok_or(invalid)
    }
}

impl FromStr for Reference {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_is_measured_in_bytes() {
        let fits = [("x", 0), ("x", 64), ("x", 65), ("é", 32), ("é", 33)]
            .map(|(letter, times)| letter.repeat(times).parse::<Reference>().is_ok());
        assert_eq!(fits, [true, true, false, true, false]);
    }

    #[test]
    fn fees_are_few_go_to_others_and_add_up_to_an_amount() {
        let transfer = Transfer { id: 1.into(), from: 1.into(), to: 2.into(), amount: 1.try_into().unwrap() };
        let is_valid = |(count, to, units): (usize, u128, u64)| {
            let fees = vec![Fee { to: to.into(), amount: units.try_into().unwrap() }; count];
            Terms { fees, ..Terms::default() }.validate(transfer).is_ok()
        };
        assert_eq!([(7, 3, 1), (1, 2, 1), (1, 3, Amount::MAX.get() - 1)].map(is_valid), [true; 3]);
        assert_eq!([(8, 3, 1), (1, 1, 1), (1, 3, Amount::MAX.get())].map(is_valid), [false; 3]);
    }
}
