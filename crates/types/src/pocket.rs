//! Pockets: named parts of one account's balance.

use std::{fmt, ops::Range, str::FromStr};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{MapAccess, Visitor},
};

use crate::{Account, Invalid};

/// Tells one of an account's pockets from the others. Since format 6.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PocketName([u8; PocketName::MAX_BYTES]);

impl PocketName {
    /// Every account has this one. It holds whatever the others do not.
    pub const MAIN: PocketName = PocketName(*b"main\0\0\0\0\0\0\0\0\0\0\0\0");
    /// The longest name.
    pub const MAX_BYTES: usize = 16;
    /// The most pockets that can be made in one account, besides `main`. They are all read for each of its payments.
    pub const MAX_POCKETS: usize = 8;

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a pocket's name is not ASCII").trim_end_matches('\0')
    }
}

impl FromStr for PocketName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let is_name = text.len() <= PocketName::MAX_BYTES
            && text.starts_with(|first: char| first.is_ascii_lowercase())
            && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'));
        let name = || PocketName(std::array::from_fn(|at| text.as_bytes().get(at).copied().unwrap_or(0)));
        is_name.then(name).ok_or(Invalid("a pocket's name is 1 to 16 of a-z, 0-9, _ and -, and begins with a letter"))
    }
}

impl TryFrom<String> for PocketName {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        text.parse()
    }
}

impl From<PocketName> for String {
    fn from(name: PocketName) -> String {
        name.as_str().into()
    }
}

impl fmt::Display for PocketName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for PocketName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A sum of money, divided among pockets in some order. Each pocket has one share at most, and no share is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shares(Vec<(PocketName, u64)>);

impl Shares {
    pub const NONE: Shares = Shares(Vec::new());

    pub fn iter(&self) -> impl Iterator<Item = (PocketName, u64)> + Clone {
        self.0.iter().copied()
    }

    pub fn names(&self) -> impl Iterator<Item = PocketName> + Clone {
        self.iter().map(|(name, _)| name)
    }

    /// The shares of the pockets other than `main`.
    pub fn named(&self) -> impl Iterator<Item = (PocketName, u64)> {
        self.iter().filter(|&(name, _)| name != PocketName::MAIN)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, pocket: PocketName) -> u64 {
        self.iter().find(|&(name, _)| name == pocket).map_or(0, |(_, share)| share)
    }

    pub fn total(&self) -> u64 {
        self.iter().fold(0, |sum, (_, share)| sum.saturating_add(share))
    }

    /// These units of the sum, counted from 0 in the order of the shares.
    pub fn slice(&self, units: Range<u64>) -> Shares {
        let mut end = 0u64;
        let overlap = |(name, share)| {
            let start = end;
            end = end.saturating_add(share);
            (name, end.min(units.end).saturating_sub(start.max(units.start)))
        };
        self.iter().map(overlap).collect()
    }

    /// What is left of each share once the `other`'s is taken from it.
    pub fn without(&self, other: &Shares) -> Shares {
        self.iter().map(|(name, share)| (name, share.saturating_sub(other.of(name)))).collect()
    }

    /// The same shares, with those of these pockets first, in this order.
    pub fn ordered(&self, first: impl Iterator<Item = PocketName>) -> Shares {
        let order = Shares::from_iter(first.chain(self.names()).map(|name| (name, 1)));
        order.names().map(|name| (name, self.of(name))).collect()
    }

    /// No shares, if all of them are `main`'s.
    pub fn unless_main(self) -> Shares {
        if self.named().next().is_some() { self } else { Shares::NONE }
    }

    /// These, or with none, this `total` in `main`.
    pub fn or_main(&self, total: u64) -> Shares {
        if self.is_empty() { Shares::from_iter([(PocketName::MAIN, total)]) } else { self.clone() }
    }
}

/// A pocket that comes again keeps its first place.
impl FromIterator<(PocketName, u64)> for Shares {
    fn from_iter<I: IntoIterator<Item = (PocketName, u64)>>(parts: I) -> Shares {
        let mut shares = Vec::<(PocketName, u64)>::new();
        for (pocket, part) in parts.into_iter().filter(|&(_, part)| part > 0) {
            match shares.iter_mut().find(|(name, _)| *name == pocket) {
                Some((_, share)) => *share = share.saturating_add(part),
                None => shares.push((pocket, part)),
            }
        }
        shares.shrink_to_fit();
        Shares(shares)
    }
}

/// As `promo=200 main=300`.
impl fmt::Display for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&Vec::from_iter(self.iter().map(|(name, share)| format!("{name}={share}"))).join(" "))
    }
}

impl FromStr for Shares {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        const INVALID: Invalid = Invalid("write each pocket's share as NAME=AMOUNT, such as promo=200 main=300");
        let share = |text: &str| {
            let (name, share) = text.split_once('=').ok_or(INVALID)?;
            Ok((name.parse()?, share.parse().map_err(|_| INVALID)?))
        };
        text.split_whitespace().map(share).collect()
    }
}

/// As a map, which keeps its order.
impl Serialize for Shares {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Shares {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct InOrder;
        impl<'de> Visitor<'de> for InOrder {
            type Value = Shares;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("an amount for each pocket")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Shares, A::Error> {
                // A salvage can leave an account with more pockets than can be made, but with far fewer than this.
                const MAX_SHARES: usize = 256;
                let shares = std::iter::from_fn(|| map.next_entry().transpose()).take(MAX_SHARES + 1);
                match shares.collect::<Result<Vec<(PocketName, u64)>, _>>()? {
                    shares if shares.len() > MAX_SHARES => Err(serde::de::Error::custom("there are too many pockets")),
                    shares => Ok(Shares::from_iter(shares)),
                }
            }
        }
        deserializer.deserialize_map(InOrder)
    }
}

/// One pocket, as its owner sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pocket {
    pub name: PocketName,
    pub balance: u64,
    /// The part of its balance that no hold reserves.
    pub available: u64,
}

/// An account with its pockets, as they were at one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wallet {
    pub account: Account,
    /// `main` and then the others by name. They add up to the balance. It is empty if no pocket has been made.
    pub pockets: Vec<Pocket>,
}

impl From<Account> for Wallet {
    fn from(account: Account) -> Wallet {
        Wallet { account, pockets: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_short_and_plain() {
        for name in ["main", "a", "gift-card_2027", "sixteen-letters1"] {
            assert_eq!(name.parse::<PocketName>().unwrap().as_str(), name);
        }
        assert_eq!("main".parse(), Ok(PocketName::MAIN));
        for name in ["", "Promo", "1st", "-x", "pro mo", "é", "a\0", "seventeen-letters"] {
            assert!(name.parse::<PocketName>().is_err(), "{name}");
        }
    }

    #[test]
    fn a_slice_follows_the_order_of_the_shares() {
        let shares: Shares = "promo=150 main=300 gift=0 promo=50".parse().unwrap();
        let slices = [0..500, 0..200, 199..201, 400..900, 7..7].map(|units| shares.slice(units).to_string());
        assert_eq!(slices, ["promo=200 main=300", "promo=200", "promo=1 main=1", "main=100", ""]);
    }
}
