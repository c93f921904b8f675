//! The terms of one bucket's records, by position. They are apart from the records, so that the other records stay small.
//!
//! The limits on history are counted in records. Terms take more memory than their record does, so they have a **weight**:
//! the number of records that would take as much. The sums of the weights are derived, and never copied.

use std::{collections::BTreeMap, ops::RangeBounds};

use super::footprint::RECORD_BYTES;
use crate::{Breakdown, Cap, CapName, Extras, Fee, Labels, Opening, PocketName, Rules, Terms};

/// That of any terms: their box, and their place in a tree whose nodes are half full. It leaves out two words, so that all versions
/// give the same terms the same weight.
const TERMS_BYTES: usize = 128;
const _: () = assert!(size_of::<Terms>() + 2 * size_of::<(u64, Box<Terms>)>() <= TERMS_BYTES + 2 * size_of::<usize>());

/// It leaves out the traces, for the same reason.
const BREAKDOWN_BYTES: usize = size_of::<Breakdown>() - size_of::<crate::Traces>();

/// It leaves out the word for the extras, likewise.
const RULES_BYTES: usize = size_of::<Rules>() - size_of::<usize>() + CapName::MAX_BYTES;

#[derive(Default)]
pub(super) struct TermsTable {
    by_position: BTreeMap<u64, Box<Terms>>,
    /// The first position that is not in the archive.
    archived: u64,
    pub weight: u64,
    pub unarchived_weight: u64,
    /// The part of `weight` that is labels, in bytes.
    pub label_bytes: u64,
}

/// The most that a transfer with these terms adds to the history, in records: its payer's and its payees', and their terms.
#[inline]
pub fn max_records_of(terms: &Terms) -> u64 {
    if terms.is_empty() {
        2
    } else {
        let rules = terms.rules();
        let mark = u64::from(terms.refund_of.is_some()) + if rules.partial { weight(terms) } else { 0 };
        let has_breakdown = !terms.fees.is_empty()
            || terms.refund_of.is_some()
            || terms.captures_hold().is_some()
            || rules.extras.is_some()
            || rules.cap.is_some();
        let breakdowns = (usize::from(has_breakdown) + terms.fees.len())
            * (breakdown_bytes(&terms.fees) + cap_bytes(terms.caps())).div_ceil(RECORD_BYTES);
        (2 + terms.fees.len() as u64) * (1 + weight(terms)) + mark + u64::from(rules.closes) + breakdowns as u64
    }
}

/// What a change of labels adds to the history, in records.
pub(crate) fn max_records_of_labels(labels: &Labels) -> u64 {
    1 + (TERMS_BYTES + labels.bytes()).div_ceil(RECORD_BYTES) as u64
}

/// Likewise for a new pocket.
pub(crate) fn max_records_of_pocket(name: PocketName) -> u64 {
    1 + weight(&Terms::default().with_extras(Extras { into: Some(name), ..Extras::default() }))
}

fn cap_bytes(caps: &[Cap]) -> usize {
    caps.len() * (size_of::<Cap>() + CapName::MAX_BYTES)
}

fn breakdown_bytes(fees: &[Fee]) -> usize {
    BREAKDOWN_BYTES + size_of_val(fees)
}

pub(crate) fn weight(terms: &Terms) -> u64 {
    let reference = terms.reference.as_ref().map_or(0, |reference| reference.as_str().len());
    let rules = terms.rules.as_ref().map_or(0, |it| RULES_BYTES + it.extras.as_deref().map_or(0, Extras::bytes));
    let traces = terms.breakdown.as_ref().map_or(0, |it| {
        let effects = it.traces.effects.as_deref().map_or(0, |it| size_of_val(it) + it.share_bytes());
        let reference = |it: &Opening| it.reference.as_ref().map_or(0, |reference| reference.as_str().len());
        let opening = |it: &Opening| size_of::<Opening>() - size_of::<Extras>() + it.extras.bytes() + reference(it);
        let replaced: usize = it.traces.replaced.iter().map(opening).sum();
        effects + replaced + cap_bytes(&it.traces.caps) + it.traces.opening_extras.as_deref().map_or(0, Extras::bytes)
    });
    let fees = terms.fees.len() * size_of::<Fee>() + terms.breakdown.as_ref().map_or(0, |it| breakdown_bytes(&it.fees));
    (TERMS_BYTES + reference + rules + fees + traces + label_bytes(terms)).div_ceil(RECORD_BYTES) as u64
}

pub(super) fn label_bytes(terms: &Terms) -> usize {
    terms.labels.as_deref().map_or(0, Labels::bytes)
}

impl TermsTable {
    #[inline]
    pub fn get(&self, position: u64) -> Option<Box<Terms>> {
        self.by_position.get(&position).cloned()
    }

    pub fn range(&self, positions: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, &Terms)> {
        self.by_position.range(positions).map(|(&position, terms)| (position, &**terms))
    }

    /// Gives those that were there.
    pub fn insert(&mut self, position: u64, terms: Box<Terms>) -> Option<Box<Terms>> {
        self.weight += weight(&terms);
        self.label_bytes += label_bytes(&terms) as u64;
        self.unarchived_weight += if position >= self.archived { weight(&terms) } else { 0 };
        self.by_position.insert(position, terms).inspect(|old| self.subtract(position, old))
    }

    pub fn set_archived(&mut self, archived: u64) {
        let between = self.range(archived.min(self.archived)..archived.max(self.archived));
        let moved: u64 = between.map(|(_, terms)| weight(terms)).sum();
        if archived > self.archived {
            self.unarchived_weight -= moved;
        } else {
            self.unarchived_weight += moved;
        }
        self.archived = archived;
    }

    /// Drops the terms of the records before `position`, and gives them.
    pub fn take_before(&mut self, position: u64) -> BTreeMap<u64, Box<Terms>> {
        let kept = self.by_position.split_off(&position);
        let taken = std::mem::replace(&mut self.by_position, kept);
        taken.iter().for_each(|(&position, terms)| self.subtract(position, terms));
        taken
    }

    /// Frees one record's terms, if there are any. The table is of no more use.
    pub fn shed(&mut self) -> bool {
        self.by_position.pop_last().is_some()
    }

    fn subtract(&mut self, position: u64, terms: &Terms) {
        self.weight -= weight(terms);
        self.label_bytes -= label_bytes(terms) as u64;
        self.unarchived_weight -= if position >= self.archived { weight(terms) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mix;

    #[test]
    fn the_sums_follow_what_is_in_the_table() {
        let mut table = TermsTable::default();
        for step in 0..10_000 {
            let position = mix(step) % 100;
            let reference = "x".repeat(step as usize % 3).parse().ok();
            match step % 16 {
                0 => _ = table.take_before(position),
                1 | 2 => table.set_archived(position),
                _ => _ = table.insert(position, Box::new(Terms { reference, ..Terms::default() })),
            }
            let from = |first| table.range(first..).map(|(_, terms)| weight(terms)).sum::<u64>();
            assert_eq!((table.weight, table.unarchived_weight), (from(0), from(table.archived)));
        }
    }
}
