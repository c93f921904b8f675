//! Currencies. Each has a fixed supply, which starts in its reserve account.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Invalid;

/// A code of 3 to 6 capital letters and digits, packed into the four bytes that every account carries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Currency(u32);

const ALPHABET: &[u8; 36] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
const BAD_CODE: Invalid = Invalid("a currency code is 3 to 6 capital letters or digits, such as PNY");

impl Currency {
    /// The code's characters, last first. The packing is bijective base 36, so leading zeros count.
    fn characters(self) -> impl Iterator<Item = char> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            let digits = rest.checked_sub(1)?;
            rest = digits / 36;
            Some(char::from(ALPHABET[(digits % 36) as usize]))
        })
    }
}

impl From<Currency> for u32 {
    fn from(currency: Currency) -> u32 {
        currency.0
    }
}

impl TryFrom<u32> for Currency {
    type Error = Invalid;

    #[inline]
    fn try_from(packed: u32) -> Result<Self, Invalid> {
        const SHORTEST: u32 = (36u32.pow(3) - 1) / 35; // "000"
        const LONGEST: u32 = ((36u64.pow(7) - 1) / 35 - 1) as u32; // "ZZZZZZ"
        (SHORTEST..=LONGEST).contains(&packed).then_some(Currency(packed)).ok_or(BAD_CODE)
    }
}

impl FromStr for Currency {
    type Err = Invalid;

    fn from_str(code: &str) -> Result<Self, Invalid> {
        let packed = code.bytes().try_fold(0u32, |packed, character| {
            let digit = ALPHABET.iter().position(|&known| known == character)?;
            packed.checked_mul(36)?.checked_add(digit as u32 + 1)
        });
        packed.ok_or(BAD_CODE)?.try_into()
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut code = [0; 6];
        let length = code.iter_mut().rev().zip(self.characters()).map(|(place, it)| *place = it as u8).count();
        f.pad(str::from_utf8(&code[code.len() - length..]).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_survives_packing() {
        for code in ["000", "0000", "PNY", "0PNY", "ZZZ", "EUR2", "ZZZZZZ"] {
            assert_eq!(code.parse::<Currency>().unwrap().to_string(), code);
        }
    }

    #[test]
    fn other_codes_are_refused() {
        for code in ["", "ZZ", "pny", "P-Y", "PÑY", "0000000", "ZZZZZZZZZZZZZZ"] {
            assert_eq!(code.parse::<Currency>(), Err(BAD_CODE), "{code}");
        }
    }
}
