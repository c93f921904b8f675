//! The cluster's *standing orders*, such as its policy and its tokens. The ledger keeps their text and never reads it.
//!
//! **Invariant:** a shard has the last text that its log has given for each subject, until that is withdrawn. The texts belong to the group and to no key, so
//! every snapshot and backup has them, and no handoff moves them. The first key never leaves its group either.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Shard;

/// Its revision is the last that has withdrawn anything. No order has this subject.
const WITHDRAWALS: Bytes = Bytes::new();

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    revision: u64,
    /// For each subject, the revision that last gave it a text, and that text.
    texts: BTreeMap<Bytes, (u64, Bytes)>,
}

impl Orders {
    /// How many [`Command::Order`](crate::Command::Order)s have been applied, with or without texts.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn get(&self, subject: &[u8]) -> Option<&Bytes> {
        self.texts.get(subject).map(|(_, text)| text)
    }

    /// The texts that are later than this revision.
    pub fn since(&self, revision: u64) -> impl Iterator<Item = &Bytes> {
        let orders = self.texts.iter().filter(|(subject, _)| **subject != WITHDRAWALS).map(|(_, order)| order);
        orders.filter(move |(given, _)| *given > revision).map(|(_, text)| text)
    }

    /// Whether one log can have given `earlier` and then these. A text that a later one has replaced or withdrawn cannot be compared.
    pub fn may_follow(&self, earlier: &Orders) -> bool {
        let is_kept = |(subject, given): (&Bytes, &(u64, Bytes))| {
            let own = self.texts.get(subject).or(self.texts.get(&WITHDRAWALS));
            own.is_some_and(|own| own == given || own.0 > earlier.revision)
        };
        self.revision >= earlier.revision && earlier.texts.iter().all(is_kept)
    }

    pub(crate) fn revise(&mut self, texts: BTreeMap<Bytes, Bytes>) {
        self.revision += 1;
        self.texts.extend(texts.into_iter().map(|(subject, text)| (subject, (self.revision, text))));
    }

    pub(crate) fn supersede(&mut self, texts: BTreeMap<Bytes, Option<Bytes>>) {
        self.texts.retain(|subject, _| !texts.contains_key(subject));
        let given = texts.into_iter().filter_map(|(subject, text)| Some((subject, text?)));
        self.revise(given.chain([(WITHDRAWALS, Bytes::new())]).collect());
    }
}

impl Shard {
    pub fn orders(&self) -> &Orders {
        &self.orders
    }
}

#[cfg(test)]
#[test]
fn a_withdrawn_order_is_gone_and_no_sign_of_another_log() {
    let [old, new] = ["old", "new"].map(Bytes::from);
    let mut orders = Orders::default();
    orders.revise([(old.clone(), old.clone())].into());
    let earlier = orders.clone();
    orders.supersede([(old.clone(), None), (new.clone(), Some(new.clone()))].into());
    assert!(orders.since(0).eq([&new]) && orders.may_follow(&earlier));
    let mut rival = orders.clone();
    rival.revise([(old.clone(), old)].into());
    orders.revise(BTreeMap::new());
    assert!(!orders.may_follow(&rival));
}
