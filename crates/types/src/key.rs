//! The key space, and the prefixes that shards own.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Invalid;

/// Where a record is filed. It never changes, whichever shard holds it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub u64);

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Every key that starts with some bits. Two prefixes are either disjoint or one covers the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u64, u8)", into = "(u64, u8)")]
pub struct Prefix {
    first: Key,
    depth: u8,
}

impl Prefix {
    pub const ROOT: Prefix = Prefix { first: Key(0), depth: 0 };

    /// The first `depth` bits of `key`.
    pub fn of(key: Key, depth: u8) -> Prefix {
        assert!(depth <= 64);
        Prefix { first: Key(key.0 & !free_bits(depth)), depth }
    }

    pub fn depth(self) -> u8 {
        self.depth
    }

    pub fn first(self) -> Key {
        self.first
    }

    pub fn last(self) -> Key {
        Key(self.first.0 | free_bits(self.depth))
    }

    pub fn contains(self, key: Key) -> bool {
        key.0 & !free_bits(self.depth) == self.first.0
    }

    pub fn covers(self, other: Prefix) -> bool {
        self.depth <= other.depth && self.contains(other.first)
    }

    pub fn overlaps(self, other: Prefix) -> bool {
        self.covers(other) || other.covers(self)
    }

    /// The keys under both prefixes.
    pub fn intersection(self, other: Prefix) -> Option<Prefix> {
        self.overlaps(other).then_some(if self.depth > other.depth { self } else { other })
    }

    /// The fewest prefixes that hold its keys which none of `covered` reaches.
    pub fn without(self, covered: &[Prefix]) -> Vec<Prefix> {
        let inside: Vec<_> = covered.iter().filter_map(|other| other.intersection(self)).collect();
        if inside.is_empty() {
            vec![self]
        } else if inside.contains(&self) {
            Vec::new()
        } else {
            self.halves().into_iter().flatten().flat_map(|half| half.without(&inside)).collect()
        }
    }

    /// The 0-half and the 1-half.
    pub fn halves(self) -> Option<[Prefix; 2]> {
        (self.depth < 64).then(|| [self.first, self.last()].map(|key| Prefix::of(key, self.depth + 1)))
    }

    pub fn parent(self) -> Option<Prefix> {
        self.depth.checked_sub(1).map(|depth| Prefix::of(self.first, depth))
    }

    pub fn sibling(self) -> Option<Prefix> {
        self.parent()?.halves()?.into_iter().find(|half| *half != self)
    }

    /// Whether the last bit is 1. In a merge, this is the sibling that gives.
    pub fn is_upper(self) -> bool {
        self.parent().is_some_and(|parent| parent.first != self.first)
    }
}

/// Serializes the first key of a prefix with its bits reversed, so that it takes two bytes as a varint rather than ten.
pub(crate) mod boundary {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Key;

    pub fn serialize<S: Serializer>(key: &Key, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(key.0.reverse_bits())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        u64::deserialize(deserializer).map(|bits| Key(bits.reverse_bits()))
    }
}

fn free_bits(depth: u8) -> u64 {
    u64::MAX.checked_shr(depth.into()).unwrap_or(0)
}

impl From<Prefix> for (u64, u8) {
    fn from(prefix: Prefix) -> Self {
        (prefix.first.0.reverse_bits(), prefix.depth)
    }
}

impl TryFrom<(u64, u8)> for Prefix {
    type Error = Invalid;

    fn try_from((bits, depth): (u64, u8)) -> Result<Self, Invalid> {
        let first = Key(bits.reverse_bits());
        let valid = depth <= 64 && first.0 & free_bits(depth) == 0;
        valid
            .then_some(Prefix { first, depth })
            .ok_or(Invalid("a prefix is too deep, or has bits set beyond its depth"))
    }
}

impl FromStr for Prefix {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let prefix =
            text.chars().try_fold(Prefix::ROOT, |prefix, bit| Some(prefix.halves()?[bit.to_digit(2)? as usize]));
        prefix.ok_or(Invalid("a prefix is a string of up to 64 bits, such as \"01\"; \"\" is every key"))
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:064b}", self.first.0)[..self.depth.into()])
    }
}

impl fmt::Debug for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}*")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn prefix(text: &str) -> Prefix {
        text.parse().unwrap()
    }

    #[test]
    fn a_prefix_spans_the_keys_that_start_with_it() {
        let prefix = prefix("01");
        assert_eq!((prefix.first(), prefix.last()), (Key(1 << 62), Key((1 << 63) - 1)));
        assert!(prefix.contains(prefix.first()) && prefix.contains(prefix.last()));
        assert!(!prefix.contains(Key((1 << 62) - 1)) && !prefix.contains(Key(1 << 63)));
        assert_eq!(Prefix::ROOT.last(), Key(u64::MAX));
    }

    #[test]
    fn prefixes_are_disjoint_or_nested() {
        assert_eq!(prefix("0").intersection(prefix("001")), Some(prefix("001")));
        assert_eq!(prefix("001").intersection(prefix("0")), Some(prefix("001")));
        assert_eq!(prefix("00").intersection(prefix("01")), None);
        assert!(!prefix("00").covers(prefix("0")));
    }

    #[test]
    fn the_tree_ends_at_the_root_and_at_single_keys() {
        assert_eq!(prefix("10").halves(), Some([prefix("100"), prefix("101")]));
        assert_eq!(prefix("101").sibling(), Some(prefix("100")));
        assert!(prefix("01").is_upper() && !prefix("10").is_upper() && !Prefix::ROOT.is_upper());
        assert_eq!((Prefix::ROOT.parent(), Prefix::ROOT.sibling()), (None, None));
        assert_eq!(Prefix::of(Key(5), 64).halves(), None);
    }

    #[test]
    fn only_real_prefixes_are_read() {
        for text in ["", "0", "0010", &"1".repeat(64)] {
            assert_eq!(prefix(text).to_string(), text);
            assert_eq!(Prefix::try_from(<(u64, u8)>::from(prefix(text))), Ok(prefix(text)));
        }
        assert!("012".parse::<Prefix>().is_err() && "1".repeat(65).parse::<Prefix>().is_err());
        assert!(Prefix::try_from((0b100, 2)).is_err() && Prefix::try_from((0, 65)).is_err());
    }
}
