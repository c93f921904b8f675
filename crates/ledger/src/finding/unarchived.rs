//! Looks for payments among the records that no file has yet. They are a few seconds' worth, so they are scanned, and a payment
//! keeps no index for this.
//!
//! **Invariant:** a record that a scan passes over unseen is in a durable file. So a search that scans every key first, and looks
//! in the archive afterwards, misses nothing that was committed before it began.

use super::{MAX_COST, PASSED_PER_COST};
use crate::{FindAnswer, Key, KeyRange, Matches, PaymentSearch, Prefix, RecordScan, SearchTerm, Shard};

/// The records of one bucket that are scanned between looks at the cost.
const STEP_RECORDS: u64 = 512;
/// What it costs to read the whole of a record that has the term.
const MATCH_COST: u32 = 2;

impl Shard {
    pub(super) fn scan_unarchived(
        &self,
        search: &PaymentSearch,
        RecordScan { keys, position }: RecordScan,
        served: Prefix,
        cost: &mut u32,
    ) -> FindAnswer {
        let (mut matches, last) = (Matches::new(search), keys.last.min(served.last()));
        let from = |first: Key, position| RecordScan { keys: KeyRange { first, ..keys }, position };
        let (mut next, mut passed) = (Some(keys.first), 0);
        while let Some((key, bucket)) = next.and_then(|next| self.store.first_bucket(served, next))
            && key <= last
        {
            let (history, end) = (&bucket.history, bucket.history.positions().end);
            let mut start = bucket.header.archived.max(if key <= keys.first { position } else { 0 });
            // Reaching a bucket costs a cache miss.
            passed += PASSED_PER_COST / 2;
            while start < end {
                if *cost + passed / PASSED_PER_COST >= MAX_COST {
                    *cost += passed / PASSED_PER_COST;
                    return FindAnswer::Unarchived(matches.into_all(), Some(from(key.max(keys.first), start)));
                }
                let step = start..end.min(start + STEP_RECORDS);
                let mut take = |position, stored| {
                    *cost += MATCH_COST;
                    matches.extend(search.judge(&history.record(position, &stored)));
                };
                match &search.term {
                    SearchTerm::Key(_) | SearchTerm::Rejected(_) => history
                        .range(step.clone())
                        .filter(|(_, stored, _)| match search.term {
                            SearchTerm::Key(id) => stored.id() == id,
                            _ => stored.is_rejection(),
                        })
                        .for_each(|(position, stored, _)| take(position, stored)),
                    SearchTerm::Reference(reference) => history
                        .with_reference(step.clone(), reference)
                        .filter_map(|position| history.near(position as u32))
                        .for_each(|(position, stored)| take(position, stored)),
                }
                (passed, start) = (passed + (step.end - step.start) as u32, step.end);
            }
            next = self.store.prefix_of(key).last().0.checked_add(1).map(Key).filter(|&next| next <= last);
        }
        *cost += passed / PASSED_PER_COST;
        FindAnswer::Unarchived(matches.into_all(), (last < keys.last).then(|| from(Key(last.0 + 1), 0)))
    }
}
