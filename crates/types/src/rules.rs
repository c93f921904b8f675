//! Rules on a payment: conditions that the payer's shard judges in the same step as the debit.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, Extras, Instruction, Invalid, Outcome, Terms, Transfer, TransferId};

/// They are among a transfer's [terms](Terms::with), and so part of its contents. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rules {
    /// Pay only if this is the payer's sequence number.
    pub if_sequence: Option<u64>,
    /// Pay as much of the amount as the payer's available funds and the cap allow. Fees are paid in full.
    pub up_to: bool,
    pub cap: Option<Cap>,
    /// The refund is one of several, which add up to its payment's amount at most.
    pub partial: bool,
    /// It pays the whole balance, and closes the paying account. A [`Closing`] makes such a transfer.
    pub closes: bool,
    /// The ledger fills this in for the transfer's record. A request leaves it at the default.
    pub ruling: Ruling,
    /// [`Terms::with_extras`] sets them. Since format 6, so they are written beside the rest.
    #[serde(skip)]
    pub extras: Option<Box<Extras>>,
}

/// A limit on what one payer's payments under a name and a period add up to, with their fees.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cap {
    pub name: CapName,
    /// The caller numbers the periods, so no clock decides. An account keeps the two highest of each name.
    pub period: u64,
    pub max: Amount,
}

/// What an account has paid under one cap's name in one period, with the fees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapTotal {
    pub name: CapName,
    pub period: u64,
    pub paid: u64,
}

/// An admin's order to forget all that an account has paid under a cap's name, which frees that name. Since format 5.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClearCap {
    pub account: AccountId,
    pub name: CapName,
    /// The account must be at this sequence number, so a late copy of the order forgets no later payment.
    pub sequence: u64,
}

/// Tells one of a payer's caps from the others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CapName(Box<str>);

/// What the rules made of a transfer. All are zero for one that has no rules, or was rejected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ruling {
    /// The part of the amount that was asked for, and not paid.
    pub unpaid: u64,
    /// After a partial refund: how much of its payment may still be refunded.
    pub refundable: u64,
    /// After a partial refund: how many its payment has had.
    pub refunds: u16,
}

/// The answer to a transfer whose ruling is not the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ruled {
    pub outcome: Outcome,
    pub replayed: bool,
    pub ruling: Ruling,
}

/// A request to close an account, and to pay all that it has to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Closing {
    /// Its idempotency key. The account's payments, holds and closings share one set of keys.
    pub id: TransferId,
    pub account: AccountId,
    pub sweep_to: AccountId,
}

/// It asks for the most that any account can have.
impl From<Closing> for Instruction {
    fn from(Closing { id, account, sweep_to }: Closing) -> Instruction {
        let terms = Terms::default().with(Rules { closes: true, ..Rules::default() });
        Instruction { transfer: Transfer { id, from: account, to: sweep_to, amount: Amount::MAX }, terms }
    }
}

impl Rules {
    pub const NONE: &Rules = &Rules {
        if_sequence: None,
        up_to: false,
        cap: None,
        partial: false,
        closes: false,
        ruling: Ruling::NONE,
        extras: None,
    };

    /// The most partial refunds of one payment. A look-up in the archive reads the mark of each.
    pub const MAX_REFUNDS: u16 = 1000;

    pub(crate) fn validate(&self, transfer: Transfer, terms: &Terms) -> Result<(), Invalid> {
        let Transfer { id, from: account, to: sweep_to, .. } = transfer;
        let is_bare_closing =
            || Instruction::from(Closing { id, account, sweep_to }) == Instruction { transfer, terms: terms.clone() };
        terms.extras().validate(terms)?;
        Err(Invalid(if self.ruling != Ruling::NONE {
            "only the ledger fills in a ruling"
        } else if self.partial && terms.refund_of.is_none() {
            "only a refund can be partial, so give refund_of too"
        } else if self.if_sequence > Some(Amount::MAX.get()) {
            "if_sequence is a whole number from 0 to 2^53 - 1"
        } else if terms.caps().iter().any(|cap| cap.period > Amount::MAX.get()) {
            "a cap's period is a whole number from 0 to 2^53 - 1"
        } else if self.closes && account.serves_reserve() {
            "a reserve cannot be closed, nor can a cashier or any other account of the ledger's own"
        } else if self.closes && account == sweep_to {
            "an account must be swept to another one"
        } else if self.closes && !is_bare_closing() {
            "a closing has no amount of its own, and no other terms"
        } else {
            return Ok(());
        }))
    }
}

impl Ruling {
    pub const NONE: Ruling = Ruling { unpaid: 0, refundable: 0, refunds: 0 };
}

impl Ruled {
    /// None if the outcome says it all. A rejection does, even a conflict with a transfer that has a ruling.
    #[inline]
    pub fn new(outcome: Outcome, replayed: bool, ruling: Ruling) -> Option<Box<Ruled>> {
        let is_needed = ruling != Ruling::NONE && !matches!(outcome, Outcome::Rejected(_));
        is_needed.then(|| Box::new(Ruled { outcome, replayed, ruling }))
    }
}

impl Cap {
    /// The most names that one token may bring to one account, which keeps them in memory until it is closed.
    pub const MAX_NAMES: usize = 16;
    /// The most that all tokens together may.
    pub const MAX_NAMES_OF_ALL_TOKENS: usize = 4 * Cap::MAX_NAMES;
}

impl Terms {
    /// The same terms, with these rules in place of their own.
    #[inline]
    pub fn with(self, rules: Rules) -> Terms {
        Terms { rules: (rules != *Rules::NONE).then(|| Box::new(rules)), ..self }
    }

    #[inline]
    pub fn rules(&self) -> &Rules {
        self.rules.as_deref().unwrap_or(Rules::NONE)
    }

    /// The least that the payer is debited for a transfer of this amount, if it is debited at all.
    #[inline]
    pub fn least_total(&self, amount: Amount) -> u64 {
        self.total(if self.may_pay_less() { Amount::MIN } else { amount })
    }

    /// Whether the ledger may pay less than the transfer's amount.
    #[inline]
    pub fn may_pay_less(&self) -> bool {
        self.rules().up_to || self.rules().closes
    }

    /// What was asked for, if these terms have their ruling and the transfer has the amount that was `paid`.
    pub fn request(&self, paid: Transfer) -> Instruction {
        let amount = paid.amount.get().saturating_add(self.rules().ruling.unpaid).try_into().unwrap_or(Amount::MAX);
        Instruction { transfer: Transfer { amount, ..paid }, terms: self.ruled(Ruling::NONE).without_effects() }
    }

    /// The same terms, with this ruling.
    pub fn ruled(&self, ruling: Ruling) -> Terms {
        self.clone().with(Rules { ruling, ..self.rules().clone() })
    }
}

impl CapName {
    /// The longest name, in bytes of UTF-8.
    pub const MAX_BYTES: usize = 32;
}

impl TryFrom<String> for CapName {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        let invalid = Invalid("a cap's name is text of 1 to 32 bytes");
        (1..=CapName::MAX_BYTES).contains(&text.len()).then(|| CapName(text.into())).ok_or(invalid)
    }
}

impl FromStr for CapName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for CapName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}
