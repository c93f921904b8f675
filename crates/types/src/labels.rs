//! An account's labels: a few named texts, such as its owner's customer number. The ledger only keeps them.

use std::{collections::BTreeMap, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{AccountId, Invalid};

/// Values by their names. Every replica holds them in memory, so they are few and short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "BTreeMap<String, String>", into = "BTreeMap<String, String>")]
pub struct Labels(Box<[Label]>);

/// One name and its value. As text it is `name=value`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label {
    name: Box<str>,
    value: Box<str>,
}

/// An account's labels, as one change has left them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labelling {
    pub labels: Labels,
    /// Each change raises it. It is apart from the version of the account's freezes.
    pub version: u64,
}

/// Replaces all of an account's labels, by compare-and-set on their version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetLabels {
    pub account: AccountId,
    pub labels: Labels,
    /// The version that they must have. The change raises it, so a delayed duplicate changes nothing.
    pub version: u64,
    /// Random, and the same in each retry of one call. It tells a retry whose answer was lost from a rival's change.
    pub nonce: u64,
}

impl Label {
    pub const MAX_NAME_BYTES: usize = 32;
    pub const MAX_VALUE_BYTES: usize = 128;

    pub fn new(name: &str, value: &str) -> Result<Label, Invalid> {
        let is_plain = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-' | b'.');
        let starts_well = name.starts_with(|first: char| first.is_ascii_lowercase());
        if !(starts_well && name.len() <= Label::MAX_NAME_BYTES && name.bytes().all(is_plain)) {
            return Err(Invalid("a label's name is up to 32 of a-z, 0-9, '_', '-' and '.', and starts with a letter"));
        }
        if value.len() > Label::MAX_VALUE_BYTES {
            return Err(Invalid("a label's value is text of at most 128 bytes"));
        }
        Ok(Label { name: name.into(), value: value.into() })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn value(&self) -> &str {
        &self.value
    }
}

impl FromStr for Label {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Label, Invalid> {
        let (name, value) = text.split_once('=').ok_or(Invalid("a label is written name=value, such as tier=gold"))?;
        Label::new(name, value)
    }
}

impl Labels {
    /// The most that one account may have.
    pub const MAX: usize = 8;

    pub fn new(labels: impl IntoIterator<Item = Label>) -> Result<Labels, Invalid> {
        let mut labels = Vec::from_iter(labels);
        labels.sort();
        if labels.len() > Labels::MAX {
            Err(Invalid("an account has at most 8 labels"))
        } else if labels.windows(2).any(|pair| pair[0].name == pair[1].name) {
            Err(Invalid("two labels have the same name"))
        } else {
            Ok(Labels(labels.into()))
        }
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Label> {
        self.0.iter()
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find(|label| label.name() == name).map(Label::value)
    }

    pub fn has(&self, label: &Label) -> bool {
        self.0.contains(label)
    }

    /// Roughly the memory that they take, with the allocator's own.
    pub fn bytes(&self) -> usize {
        self.iter().map(|label| 2 * size_of::<Label>() + label.name.len() + label.value.len()).sum()
    }
}

impl TryFrom<BTreeMap<String, String>> for Labels {
    type Error = Invalid;

    fn try_from(labels: BTreeMap<String, String>) -> Result<Labels, Invalid> {
        Labels::new(labels.iter().map(|(name, value)| Label::new(name, value)).collect::<Result<Vec<_>, _>>()?)
    }
}

impl From<Labels> for BTreeMap<String, String> {
    fn from(Labels(labels): Labels) -> Self {
        labels.into_iter().map(|Label { name, value }| (name.into(), value.into())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_few_and_short_and_have_plain_names() {
        let long = |name: usize, value: usize| format!("{}={}", "n".repeat(name), "é".repeat(value));
        for good in ["tier=gold", "a.b-c_1=", "sum==1+1", &long(32, 64)] {
            assert!(good.parse::<Label>().is_ok(), "{good}");
        }
        for bad in ["tier", "=gold", "Tier=gold", "1st=x", "a b=c", &long(33, 1), &long(1, 65)] {
            assert!(bad.parse::<Label>().is_err(), "{bad}");
        }
        let many = |count: usize, names: usize| {
            Labels::new((0..count).map(|n| Label::new(&format!("n{}", n % names), &n.to_string()).unwrap())).is_ok()
        };
        assert_eq!([many(8, 8), many(9, 9), many(2, 1)], [true, false, false]);
    }
}
