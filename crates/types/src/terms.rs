//! The optional parts of a transfer.
//!
//! They travel and are stored beside a [`Transfer`], never inside it, so that a plain transfer pays nothing for them.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Invalid, Transfer};

/// What a payer may add to a transfer. Terms are part of its contents: a retry with other terms is a conflict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Terms {
    pub reference: Option<Reference>,
}

/// A transfer with its terms.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Instruction {
    pub transfer: Transfer,
    pub terms: Terms,
}

/// The caller's own text about a transfer, such as an invoice number. The ledger only keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(Box<str>);

impl Terms {
    /// Those of a plain transfer.
    pub const NONE: &Terms = &Terms { reference: None };

    #[inline]
    pub fn is_empty(&self) -> bool {
        self == Terms::NONE
    }

    /// As a record or a receipt keeps them.
    #[inline]
    pub fn boxed(&self) -> Option<Box<Terms>> {
        (!self.is_empty()).then(|| Box::new(self.clone()))
    }

    /// The part of them that the payee's entry shows.
    pub fn for_payee(&self) -> Terms {
        Terms { reference: self.reference.clone() }
    }

    /// What the types alone cannot rule out, for a transfer with these terms.
    pub fn validate(&self, transfer: Transfer) -> Result<(), Invalid> {
        transfer.validate()
    }
}

impl From<Transfer> for Instruction {
    fn from(transfer: Transfer) -> Instruction {
        Instruction { transfer, terms: Terms::default() }
    }
}

impl Reference {
    /// In UTF-8.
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
}
